# salvage-8: a joiner blocked the recovery

**Found by** a test of recovery from outside, on real processes.

**How it showed.** The member that held the most had joined from a checkpoint, and lacked older history. The others went back to before that. All waited for blocks, and `--drop-incomplete` failed.

**Cause.** A join took the word of f+1 members, and only one had that checkpoint. The drop failed as in salvage-13.

**Fix.** While a loss block is awaited, one peer's checkpoint will do if a quorum's seal names it.

**Test.** `s11_after_a_loss_the_members_go_on_from_one_that_lacks_older_history`.

**What is left.** A member that has joined has no seal until it has executed up to the newest cut. If the others fail before that, nothing proves its checkpoint, and one member's word must not decide every balance. The script that found this hits that time, and still fails. The cure is to fetch the seal before the join, and to store it with the checkpoint. That is not built. Members keep only their newest seal, and a join aims at the newest checkpoint, which may have none yet. So it would end the fault only if every join waited for a seal, and with a third down seals wait for the slowest member. The seal also needs a file of its own, since the store's allows trimming.

**Cost.** The history between the backups and that checkpoint stays lost. The balances do not.
