# known-36: memory that the bound left out

**Found** by reviews, and by an hour's soak of a4ad8b87, in which memory rose by 9%.

| cause | fix | test |
|---|---|---|
| A validator started although its `memory_mib` had no room for claims. After a handover it started with any setting. | It refuses a setting that fits neither genesis nor the newest configuration. | `the_plan_of_a_validator_that_starts_is_within_its_bound`, which was marked |
| [Busy accounts](../compact-rows.md) were not counted, and anybody can make an account busy. | The bound has 48 bytes more for every account. | `the_bound_has_room_for_every_account_to_be_busy`, `a_busy_account_takes_at_most_48_bytes_more` |
| Gets rose by 22% in the soak. The scrub rested for a minute after each round, and a longer history has fewer rounds. | Rounds begin at least a minute apart, with no rest between longer ones. | `the_scrub_reads_no_more_in_an_hour_as_history_grows` |

**Cost.** The default bound is 550 MiB higher. The scrub reaches its full pace with 0.5 GB of history, so a young network makes more requests, and none makes fewer.
A rest as long as the round would have halved them, but rot would stay unknown twice as long.

**Still open.** A member that an amendment went without runs on, also if its setting is too low for the new rules. It logs the setting that it needs, and an alert fires.
It must execute what a quorum orders, so it could only keep the bound by stopping. That [halted a network](epochs-6-ready-without-the-memory.md) once. `a_member_that_an_amendment_went_without_keeps_to_its_setting` is marked.

**The rise in the soak is open too,** and has no marked test. We sampled the mappings of 7c47763a each minute, for 46 minutes at 1,000 a second.
The store's spare buffers grew by 13 MB once, after minute 10, and are bounded. The mean heap was 84 MB in minute 10, 91 in 25, 81 in 35 and 90 in 45, which shows no leak.
But an hour (`git show 57083689:results/old-history.md`) rose by 12%, and half an hour at 2,000 a second by 15%, most of it at the handover, on cores that other tests overloaded. We took no profile of the heap: that needs a build without our allocator.

**No bug:** the connector never deletes its orders. They take disk and no memory, and no promise bounds its database. It must keep a row for each reference anyhow, to pay that once for ever, and only its orders know the rejections from before version 6.

**On the release, 2ddc45d4,** an hour rose by 12% again: about 223 MB from minute 10 to 45, 241 from then to 55, and 273 in the last five, when a hundred other validators shared its cores. Forty minutes at 57083689 stayed between 220 and 236 MB from minute 14 on.

**The heap does not grow; what the allocator keeps does.** We ran the soak with one validator built for the system's allocator, under jemalloc's profiler, beside three usual ones. Its live heap stayed between 15 and 24 MB from minute 6 to 48, through the handover, and no caller's share grew.
The anonymous memory of the usual three went from 190 MB in minute 5 to 245 in minute 15, and to between 250 and 290 from minute 25 on. That of the profiled one stayed near 110 MB from minute 10 on.

A second soak gave each validator another delay before freed memory is returned. The handover was in minute 12, and other tests overloaded the cores from about minute 18.

| `MIMALLOC_PURGE_DELAY` | minute 6, MB | minute 15 | minute 33 |
|---|--:|--:|--:|
| 0 | 72 | 92 | 110 |
| 1 s | 100 | 149 | 158 |
| 10 s | 151 | 198 | 238 |
| 60 s, our default | 195 | 225 | 331 |

So most of that memory is free, and waits for its return. It rises in steps, at a handover and under overload, at every delay. Even with no delay it does not come back, which we take for fragmentation across 50 threads, but have not shown.
A shorter delay halves the level, but does not flatten it, and [costs CPU](../fewer-copies-and-wake-ups.md). We changed nothing, so the soak can still fail its 10%.
