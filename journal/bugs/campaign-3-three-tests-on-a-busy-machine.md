# campaign-3: three tests of real processes failed on a busy machine

All three are in `lab/cli/tests/real_processes.rs`. In two the lab was wrong, and in one the test. In none was a validator wrong.

## A flood with no effect, and a power loss that held no close

**How it showed.** `one_lie_after_another_costs_no_answer` reported that its flood had no effect.
`acks_survive_a_power_loss_everywhere_and_disks_that_forget` found no `closes_held`. Both faults last 1 s.

**Cause.** A strike was a window of wall-clock time, announced in a file 200 ms ahead. Whoever was held up for the whole window missed it.
The liar then never flooded. The victims of the power loss were killed after the relays' silence had ended, which is a plain crash.
So the tests were right to complain. A flood that was counted after its window was not reported either.

Our first guess was a lack of CPU, but four runs of each on one shared core all passed. Holding up the lab's own file writes for 1.4 s gave
both symptoms exactly, at the first try. We do not know that a slow disk was what struck the first time. The fix does not depend on who is held up.

**Fix,** in the lab only. The two tests are unchanged.

- A process that sees a strike late still turns it on, for at least half of its length. A lie is not called off before the liar has read its orders.
  What is counted afterwards goes to the latest strike of its kind.
- A power loss is published without its end until the injector ends it, which is after the victims have gone. A relay that was itself held up counts
  the closes that waited for it. The checker still excuses only the planned times.

**Tests.** Those in `lab/bench/src/validator/schedule.rs`, and `a_relay_that_sleeps_through_a_power_loss_has_held_its_closes`.

## A log that was longer than the number of receipts

**How it showed.** `a_wiped_validator_joins_from_a_snapshot_and_ends_with_the_whole_log` requires the two to be equal. With four copies on one core
all four failed, one with 13,962 entries and 10,707 receipts. The checker found no broken promise.

**Cause.** The test's deadlines are 8 s, and the SDK's pipeline gives up 5 s after a deadline. It documents that this is not final, and that
`Client::resolve` finds out. The lab never called that. So the test demanded every receipt within 13 s, which is a speed.
That so little gets done on a starved machine is another bug, campaign-1.

**Fix.** `check --resolve` asks for the final outcome of each transfer without a receipt, and the checker holds each answer against the log.
The test keeps its load, faults and deadlines. It still requires exactly one verified receipt for each entry of the log, but accepts one that came late.
It now also requires a proof of expiry for every other transfer, which it did not before.

Three copies on one core then passed, with 1,130 to 2,912 late receipts each.

**A second cause,** which we met once in 13 runs. The wiped validator replayed the whole log in 0.9 s, and so dropped the snapshot, as `Joiner::observe` means it to.
The test then missed the line "starting again from a snapshot". By reading, the joiner asks any one peer for the snapshot's description, even one that is not connected yet, and
asks again only after a second. A replay of this short log needs less. That costs a real join a second at most, and we left it.

Our first answer was to make up to four runs, and to require a join in one. That is repeating a test until it passes, and it is gone. The test makes one run, in which the peers
serve the wiped validator no batches until it has joined (`Embargo`). It still catches up on blocks meanwhile, and is still the shipped program. Its peers are the same library inside the lab.

**An independent review.** The lab's fix is sound, and each of its five unit tests fails when its rule is taken out.
Accepting every late receipt was too lenient, since it would hide a validator that swallows its clients' answers. So the test again requires every receipt in time,
unless the run shows starvation: a second whose median wait was over 2 s, or a generator that was that late. Nobody else has checked this last form.

**Cost.** None to the product.

A second check found the single run with an embargo sound, and stricter than four tries. Only a starved run is excused from the first version's equality, and it must still account for every transfer.

**The excuse is gone again.** The test requires every receipt in time, as its first version did, and a proof of expiry for every other transfer. It now runs alone, since the other tests of its file were the load that we can control.
It passed on two cores and on one, each shared with other work. It is still a test against the clock: a machine that leaves it a quarter of a core fails it.
We found no form that is as strict and cannot fail so. Its short deadlines are what seals buckets of ids before the snapshot, and under overload a pipeline rightly gives up on a transfer whose copy may still get in.

**Review.** This form is as strict as the first. Its load, fault and equality are the same, `--resolve` adds nothing to `acked`, and the log line is still required. The file's other tests wait for its lock, and none takes it twice.

**Measured again.** Three copies on one shared core all failed that equality, with 363 to 2,024 late receipts, and broke no promise. Each had about a quarter of a core, and carried half of its load.
A transfer that was sent in time then needed 5 to 7 s, and a validator waits only 3 s past the deadline. So the cause is overload, and the test needs about half a core. It is unchanged.
