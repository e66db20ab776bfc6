# restore-9: the guide destroyed the old link key before the handover was archived

**How it showed.** A test of the operator's recovery steps from outside found it. Two of four members changed their keys while the archives were out, and `/whole` said 200. After the loss of all data folders, no quorum had the keys of the archived epoch.

**Cause.** The validator kept its retired voting key for this case, but nothing told its operator to keep the old key file.

**Fix.** After a change of its keys, `/whole` answers 503, and says to keep that file, until an inventory shows that a rebuild reaches the new epoch. The guide waits for that. No program can stop an operator who replaces the file sooner.

**Tests.** `a5_a_network_that_loses_every_folder_and_a_handover_goes_on_from_the_epoch_before`.

**Cost.** One more step in the guide.
