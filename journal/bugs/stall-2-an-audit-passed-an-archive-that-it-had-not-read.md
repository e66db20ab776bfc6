# stall-2: an audit passed an archive that it had not read

**Found by** a test of the operator's tools from outside.

**How it showed.** An archive had lost its seals and its handovers, and had chunks and an ending. `audit --archive` said that the history was sound up to block 0, and exited with 0.

**Cause.** Any ending passed the check that there is a history. But the reader leaves out the endings of an epoch whose handover it lacks, since a loss may have undone that.

**Fix.** Without a seal, the archive must have the handovers that lead to each of its endings, unless a loss has emptied that. With a seal, later objects that are lost together still pass as a shorter history, and `--config` finds that.

**Test.** `an_archive_without_its_seals_and_handovers_is_not_called_sound`.
