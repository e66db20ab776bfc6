# batches-4: slow checkers were taken for dead ones

**Mended.** A pause in receipts now stops the 15 s, and no longer starts them again. In a lasting overload the caller [hears "busy" within a second](../busy-within-a-second.md), and an outbox passes that on.
`f16_pauses_in_receipts_do_not_start_the_wait_again` is the test, and `p6_no_transfer_waits_long_unrefused_behind_a_backlog_at_one_validator` has lost its mark. The rest of this note is older.

One case, [a storm of refusals](../goodput.md), was mended earlier.

**Cause.** No SDK ever passed "busy" on before the deadline.

**Fix.** F16, in all three SDKs. A transfer that still has no room when others have had receipts for 15 s ends as `Refused` with the reason `busy`, and may be sent again.
We rejected a mere notice to the caller: existing programs would hear nothing, and their transfers would wait as before.

**Tests.** `f16_in_a_lasting_overload…` in Rust, and the tests of a transfer "that is passed over" in Python and Java. We did not run them without the rule.
The simulator's burst, slow disks, long interval and small quota pass [the restored check](known-43-a-wait-counted-as-busy.md).
`a_lasting_overload_fills_the_capacity…` keeps its limits, but its caller now sends again, as an outbox does.

**Cost.** A caller that does not send again loses payments that would have been made late: 31,579 in that test, where it asks for 33,000.

**What is left.**

- An outbox sends until the deadline and says nothing before, since it may not say "not paid" of an order that can take effect. Python's `test_f16_an_outbox_tells_of_an_overload_before_the_deadline` marks that part. A fix needs a new call in each SDK, and we have not tried one.
- A pause in receipts starts the 15 s again. At first only one of 10 s did. But then `handovers-crashes` with 100 processes had 2,588 transfers refused just before their turn, where all had been acked.
  With 5 s, the marked seed below has a transfer wait 33 s untold. A count that stops in a pause and goes on after it might serve both. We have not tried it.
- A refusal carries nothing. When that seed passed, with the pause of 10 s, 38% of its transfers were acked, at a median of 22 s.

A second reader found the marked test sound: four fixed courses, no other finding allowed, and a cap of 35 s. It stops at the first course that fails.

**Wide seed 22001171,** among seven, fails even that check. Every transfer names validator 0, and liars win elections after each of three handovers, so a backlog stays. Credit holds the transfers back, so nobody refuses them:
in the last 35 s the trace of ten validators has one "busy". The transfer that waited 29 s is in none of their traces.

| change | courses that fail |
|---|--:|
| none | 6 of 6 |
| a quota of 16, 32 or 128 batches | 5 of 6 each |
| 128, and twenty times the rate cap | 2 of 3 |
| 128, and the load spread over all validators | 0 of 3 |
| 128, and 30 transfers a second in place of 100 | 0 of 3 |
| 128, and clients without the SDK | 0 of 3 |

Our first guess, the small quota, was wrong. `p6_no_transfer_waits_long_unrefused_behind_a_backlog_at_one_validator` is marked. The rest of this note is older.

**How it showed.** With 16 validators on one core each, under a burst of six times their load, authors sent batches again whose checkers were alive. One transfer waited 25.3 s.

**Cause.** D8 gave a batch up after one offer interval, whatever its checkers were doing.

**Fix.** If enough of them have lately signed another batch of ours, it waits three intervals, up to 5 s. Liars can sign all but one batch, so the wait stays bounded.
Our first version only looked again after a whole interval. Under overload that is 3 s, and so it never waited.

**Test.** `d8_a_checker_that_still_signs_other_batches_is_given_a_little_longer`. The first run now holds, at 39,900 a second in place of 35,600.
Seeds 1 and 2 of it carry under 30,000 a second, and transfers there still wait 26 s. That is overload itself: see [limits-16](limits-16-overload.md).
After later, unrelated changes the first seed waited 26.8 s again, so that it held was luck. The burst brings 800,000 transfers more than the hosts carry, which alone take over 20 s.
`p6_no_transfer_waits_long_without_a_refusal_after_a_burst` is expected to fail.

**Cost.** Liars among the checkers can hold a batch up for 2.25 s in place of 0.75 s, once in a batch lifetime.

**Wide seed 60177** is the same bug without a burst. After an outage, syncs of 100 ms and a window of 8 batches carried about half of the 100 transfers a second.
The transfer that waited 28 s never reached a validator: it stood in the SDK's queue, behind others that were called busy, until it had expired.
`p6_no_transfer_waits_long_unrefused_while_slow_disks_and_small_windows_fall_short` is expected to fail.

## Wide seed 6000827

With 4 validators, at 9a790e5, one transfer waited 25.5 s on a stable network. It is this bug again. Receipts never paused for over 2.8 s.

- Twins split the network for about 15 s, which left a backlog in the one SDK that sent all 100 transfers a second.
- The transfer was handed to the SDK at 15.9 s, and stood in that backlog until 36.3 s, while validators called thousands of other submissions busy.
  The first validator that got it accepted it. Its receipt came at 43.6 s, two handovers later.
- The backlog stayed because the seed has a quota of 8 batches, round trips of up to 346 ms and seven handovers. An author uses half of its quota,
  so each sealed about four batches a second, and most were far from full: D2 refuses a client whose oldest transfer has waited 500 ms, and F4 then narrows the SDK's window.

The same scenario with only the quota changed, each in the seed's own course and in six with other luck:

| quota of batches | courses that fail, of 7 | median wait, s |
|---|--:|--:|
| 8, as drawn | 5 | 18 to 23 |
| 16, the least that a real network may set | 0 | 4.4 to 9.6 |
| 32 | 0 | 2.6 to 4.0 |
| 128, the least default | 0 | 1.8 to 2.3 |

We did not mend it. Spreading a small quota over the time that a commit takes might fill the batches. We have not tried that, and it would not tell a transfer in the backlog "busy".
`p6_no_transfer_waits_long_behind_a_backlog_that_a_small_quota_cannot_clear` is expected to fail, and requires the seed to hold with a quota of 16.
A review found that mark sound. Its eight courses are fixed, the drawn one comes first, and any other finding in the one that fails breaks the test, a pause of 10 s too. It sets no limit on the one wait.

Wide seed 9000641 is the same: a quota of 8, validators far apart, and a backlog from full disks and a pause. A transfer expired after 29 s, and no validator's trace shows it. Receipts never paused for over 2.6 s.
Of five courses, all fail with a quota of 8, **two with 16**, and none with 32 or 128. So a real network with the least quota can meet this too.

## Wide seeds 10000059, 10001925 and 11000119

All three report exactly the same at 9a790e5 as at cbbf6b0, so no fix in between caused them. In each a transfer stood in the SDK's backlog, and receipts never paused for over 2.8 s.

**Seed 10000059** has 2 validators far apart and a quota of 8. They carry about 20 of the 100 transfers a second, in batches of two or three. The transfer expired after 29 s, and no validator took or refused it.
Of five courses, all fail with a quota of 8, and none with 16, 32 or 128. With 8 it fails without any fault, too.
For 8 s nobody was called busy, and the rate stayed as low. The SDKs then mostly asked about expired transfers of which a copy might have been in time, and such an attempt takes room in a window (F4). We did not measure what that costs.

**Seed 10001925** also draws a quota of 8, but that is not the cause. From 14 s on, an amendment gives its 4 validators a quota of 16, a rate cap of 100,000 bytes a second and a batch interval of 300 ms.
With so few validators that interval means a slowdown of 16, and so an uncertified limit (D4) of 4,687 bytes. Every author sealed a full batch of that size in each interval, which is a sixth of its cap.
That was about nine transfers, so all four carried about 80 new ones a second, and the backlog of the earlier outages stayed. A validator accepted the transfer after 21 s.

We took three failing courses, all with that interval and cap, and changed one value of the amendment:

| change | courses that fail, of 3 | median wait, s |
|---|--:|--:|
| none | 3 | 4.4 to 19 |
| a quota of 128, which one already had | 2 | 4.4 to 19 |
| a block interval of 5 ms | 2 | 4.4 to 20 |
| a batch interval of 50 ms | 0 | 0.6 to 1.8 |
| a rate cap of 1,000,000 | 0 | 0.7 to 0.9 |

**Seed 11000119** is amended to the same interval and cap, and batches of the same size, behind a backlog that twins left. A validator accepted the transfer after 34 s.
The seed holds with an interval of 50 ms, and with a cap of 1,000,000. We ran only its own course with those.

A real network may set these rules. The small limit is meant for slow machines, and [a higher floor let a flooder go without a ban](epochs-4-legal-parameters-choke.md). We tried no other fix.
`p6_no_transfer_waits_long_unrefused_while_a_long_interval_leaves_little_of_a_low_cap` is expected to fail. It has no faults, and requires the same load to hold with an interval of 50 ms.

## Refusing in the SDK: tried, and not kept

The transfers that wait are in the SDK's backlog (F6), where no validator can refuse them. So we let the SDK end one as "busy" once it had waited there for a fixed time while receipts were coming.
These runs are from before [the simulator's groups were corrected](limits-16-overload.md#a-second-attempt-at-limits-16).

| longest wait in the backlog | the burst: acked, of 9,000 | seeds in which nobody waited 25 s untold |
|---|--:|--:|
| none, as now | 8,300 to 8,900 | 0 of 3 |
| 15 s | 3,800 to 4,200 | 0 of 3 |
| 15 s, also for a transfer that may be at a validator, and after "behind" | 4,300 to 4,900 | 0 of 2 |
| the same, and validators refuse a quarter as many in a second | 3,600 to 3,900 | 2 of 3 |
| 10 s, with the usual refusals | 3,300 to 3,500 | 2 of 3 |

With 15 s the test of the slow disks passed, with 797 acked in place of 1,256. The burst's did not, since a transfer that had left the backlog could take over 10 s more.
So the rule refused half of the payments that are now made within their deadlines, and still did not tell everybody. A caller that wants an earlier answer can set a shorter deadline.
What is left to try is to tell the caller "busy" and keep trying, which needs a new call in the SDK.
