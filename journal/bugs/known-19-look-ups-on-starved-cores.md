# known-19: one client's look-ups collapsed on starved cores

**Found** by runs from outside: see [campaign-4](campaign-4-older-failures.md#look-ups-on-starved-cores). That client had no token, and paid and polled through one pool of HTTP/1 connections on loopback.

| cause | fix | test |
|---|---|---|
| On loopback each connection is a stranger, so [ports-38](ports-38-look-ups-collapsed.md)'s rules for one client never applied. A call that had begun went behind thousands of strangers again for its read. | A call's first three steps go ahead of all others. | `a_call_that_has_begun_does_not_wait_behind_a_crowd_again` |
| Nor was any call told `busy`, so the line grew to the client's timeout. | Over 64 waiting strangers are a long line too. Such a line draws lots, or a newcomer would always be sent away before its turn. | `the_last_of_a_crowd_have_the_same_chance_as_the_first` |
| The call that began was always the oldest, with the least time left for its read. | Of over 64 calls of one client, the newest begins. | `a_clients_newest_call_begins_first_only_in_a_long_line` |
| Refusals came out of the answers' floor. Each was charged the time that it took to wake a task, which is milliseconds on starved cores. | They have a floor of their own. They and new calls pay a fixed price. | `refusals_take_nothing_from_the_floor_of_answers` |
| A refused connection was not read until it had paid. A payment that the pool put on it waited too. | Over HTTP/1, only the next call of the same kind waits. | `a_payment_does_not_wait_for_the_refused_read_before_it…` |
| A full table of connections lost its oldest, which are the streams of payments. | Strangers' connections that have submitted rank apart from their others. | `a_strangers_reads_and_its_payments_cannot_push_each_other_out` |
| The port's backlog was 128, so a burst of connections waited seconds for the kernel's retries. | It is 4,096. | none of its own |
| "Expired" takes a signature. The signer makes it on a thread of the highest priority, and nobody paid for that. | A read is charged 0.3 ms for it. | none of its own |

`a_flood_of_lookups_is_answered_or_refused_before_its_client_gives_up` tests them together, with a token and without.

**The marked test was wrong.** Its client never saw the end of a refusal that comes in chunks, and counted each as a timeout. We had blamed the pauses for those. Its numbers and its limit are unchanged. So mended, it had 2,416 timeouts and 526 answers before the fixes, and none and about 600 after.
With six copies on three crowded cores it still had up to 46 timeouts, and often failed. We wrongly blamed calls that begin together, and then stalls of the machine.
They were the flood's last 64 calls, which made a short line and so waited on. A call that joins over 128 others is now refused after 1 s in any case.

## On real processes

Four validators shared one core with busy loops. For 25 s, one client sent one of them 20 payments a second, and look-ups of overdue ids, and gave each call 4 s. Each figure is one run, on a crowded machine.

| loops | look-ups a second | answered: before | after | timed out or cut off: before | after | receipts of 499: before | after |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 8 | 400 | 2,483 | **1,761** | 4,350 | 1,259 | 499 | 499 |
| 8 | 1,000 | 376 | 1,356 | 21,261 | 9,443 | 499 | 498 |
| 24 | 400 | 156 | 621 | 9,840 | 2,557 | 452 | 492 |

We could not make receipts stop for 54 s, or even for one. Pauses, evictions and signatures delay payments, but that gap stays with campaign-4.

**A wrong step.** Before the pauses were mended, a quarter of the payments timed out: more calls were refused, so more of the pool's connections were paused.

**Cost.** On a busy validator, reads and refusals can take an eighth of the cores, where they had a sixteenth. A light flood gets fewer answers, as in the first row.
Beyond 625 refusals a second for each core, calls still time out: refusing faster would take the payments' CPU.
