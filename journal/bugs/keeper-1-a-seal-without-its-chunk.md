# keeper-1: a backup with a seal but not its chunk could not be restored

**Found by** drills of the operator's procedures from outside.

**How it showed.** A cut fell while the archives were copied, between `chunks` and `seals`. All members restored those backups. `accept-loss` refused with every option, and named no way on.

**Cause.** The manual allowed that order. And the command wrote the seal into the restored folder before it looked for the chunk, which spoiled a sound backup.

**Fix.** A folder with a history takes no seal beyond a chunk that the archive lacks. `accept-loss` names such seals, and goes on once the operator has moved them away, as for any [object that it cannot take up](restore-3-accept-loss-passes-over-an-ending.md). The manual now has seals copied first.

We did not let `--drop-incomplete` pass over them, since a later rebuild would take them for the newest. An empty folder still takes the seal, because peers may have the chunk. Its refusal now gives the steps.

**Test.** `a3_a_backup_with_a_seal_that_lacks_its_chunk_gives_back_all_before_that`.

**Cost.** None.
