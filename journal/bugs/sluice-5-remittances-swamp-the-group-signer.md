# sluice-5: a batch to a listed firm swamps the group wallet's signer

**Found** by a test of the connector's fixes from outside. a2ceeff6 has it too.

**How it showed.** The wallet's key was a file, and the group key was in a signer of 0.2 s. Of 300 payments to a listed firm 148 were paid, and the rest were `pending`. A single payment took 28 s.

**Cause.** An order gives up its places once its proposals are signed, so that a silent firm holds up no other payment. If a quicker key signs those, nothing bounds the dated orders that wait for the slow one.

**Still open.** No fix has been tried. To keep the places would bring back the wait for a silent firm. A window for each firm would bound both, but a batch to a silent firm would then take 10 s for each window, unless its orders share the failure.

**Test.** `a_batch_of_remittances_is_not_dated_ahead_of_the_group_wallets_signer` is marked.
