# mends-1: a member that left erased its key before any archive had the handover

**Found** as a lead that earlier fixes had left.

**How it showed.** Two of five members left, one after the other, while the archives were out of reach. Then all data folders were lost, and both handovers with them. Only three of the five founders' keys were left, and a quorum is four. The manual had told the two to destroy their backups.

**Cause.** A5 made an exception for a member that leaves, since it may be stopped before its archiver has looked.

**Fix.** No exception. A stop now archives first, and then has the key erased. The manual keeps a leaver's archive and backups until the others have archived the handover.

**Test.** `a5_members_that_have_left_keep_their_keys_while_their_handovers_can_be_lost`. `all_files_of_retired_machines_hold_no_key_to_forge_a_receipt_or_a_handover` shows that one which is stopped at once still erases it.

**Cost.** A leaver that never gets the last blocks keeps its key until its operator destroys the signer's folder.
