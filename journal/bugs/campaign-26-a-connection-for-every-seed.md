# campaign-26: a hundred clients in one process ran out of open files

**How it showed.** `NETWORK= scripts/campaigns/fault-campaign FOLDER 100 8000 handovers-crashes` at 2545af0 ended with `Too many open files`, about 5 s after its first handover. The limit was 20,000.

**Cause.** Since [epochs-66](epochs-66-only-the-first-client-compared.md), each client asks every outgoing member and every seed after a handover (K6). The Rust SDK asked all at once, and kept its connection to each seed for good.
The lab plays 100 clients in one process, each with 100 members and 100 seeds, so they wanted 20,000 sockets and more. `replace-all` held, probably because it has no relays, so a seed that is not running refuses at once.

**Fix.** A seed gets a connection for each asking, which is then closed. After a handover, 16 seeds are asked at a time. A refresh (K3) still asks all at once, since only one client of a process makes it. The lab is unchanged.

**Tests.** `k6_all_of_many_seeds_are_asked_but_not_all_at_once` and `no_connection_to_a_seed_is_kept_once_it_has_answered` both fail without the fix.

**The run again gave no verdict.** It passed that handover with at most 14,444 open files, counted once a second, and acked every transfer. Then the kernel killed it for lack of memory, during the second of its amendments.
We had left 49 GB of the failed runs' data in memory. So we do not know how long its clients waited, and its logs were not checked.

**Cost.** A handshake with each seed at every refresh. With over 16 seeds, silent ones delay the comparison with those that are listed later, by 2 s for each 16, and so do lying ones.

**Not changed.** The SDKs for Python and Java still keep a connection to each seed, and ask all at once. That is one more socket for each seed, and matters only with thousands of them in a process.

**Review.** The first fix weakened K6. A seed kept its place until its call ended, which a liar can put off for minutes, so 16 liars at the head of the list kept every honest seed unasked.
A call now gives up its place after 2 s, and goes on. `k6_seeds_that_stall_keep_no_later_one_from_being_asked` failed before, and the planted bug is `seeds-that-stall-hide-the-others`.
The test of the limit watched for one second, and now demands that the 17th connection comes no sooner than those 2 s. Slow seeds take more files again: up to 80 for each client, if all are silent.

**Second review.** The changed test compared the wait with the client's own constant, so a turn of no length, and with it no limit at all, would have passed. It now names the 2 s itself.
That is a lower bound, which a slow machine cannot break. The limit is now one of rate: 16 new calls in 2 s, and seeds that stall keep their files for as long as their calls last.

**With both changes,** at 525f7c8, a third run held (`git show 57083689:results/faults/handovers-crashes-100-validators-525f7c8.json`), on the idle machine. All was acked, receipts paused for 2.5 s at most, and one client waited 8.8 s.
It was slow: the median transfer took 18 s, and the slowest 1% took 38 s. The host took 1.1 s of CPU away.

**Third review.** That change is only stricter: the same 2 s, which no longer follow the client's constant. The test still takes the 16 from the client, so it shows that there is a limit under 100, and not which.
