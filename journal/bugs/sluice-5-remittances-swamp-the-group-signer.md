# sluice-5: a batch to a listed firm swamps the group wallet's signer

**Found** by a test of the connector's fixes from outside. a2ceeff6 has it too.

**How it showed.** The wallet's key was a file, and the group key was in a signer of 0.2 s. Of 300 payments to a listed firm 148 were paid, and the rest were `pending`. A single payment took 28 s.

**Cause.** An order gives up its places once its proposals are signed, so that a silent firm holds up no other payment. If a quicker key signs those, nothing bounds the dated orders that wait for the slow one.

**Fix.** An order gives its place up no sooner than the signer would have taken for it, so orders leave at the signer's pace. When the firms have answered, it waits for a place again. So nothing new is dated while answered orders pile up, and the pile is at most what has left during one answer's time. Until a job has been timed, the pace counts as 1 s.

| option | why not |
|---|---|
| Keep the place | A silent firm holds up every payment of that signer. |
| A window for each firm | A small one starves a quick signer behind a far firm, and a large one swamps a slow signer. A batch to a silent firm takes 10 s for each window. |
| Only wait for a place again | With a quick key for the proposals, the whole batch has left before the first order is back. |

Only the last two together were built.

**Test.** `a_batch_of_remittances_is_not_dated_ahead_of_the_group_wallets_signer` has lost its mark. With the script that showed it, all 300 are paid in 62 s, which is the signer's pace, and the single payment takes 0.6 s. The machine was shared.

**Cost.** A batch to a silent firm ends at the signer's pace, and no longer all at once.
