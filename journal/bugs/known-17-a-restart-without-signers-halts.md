# known-17: a restart of two upgraded validators halts the network

**Found by** a test of the known limits on real processes.

**How it showed.** Two of four validators without signers were restarted with intact disks, even by SIGTERM. No receipt came until their operators ran `accept-loss`.

**Cause.** A mark on the validator's own machine counted as lost at each start, and a lost mark needs a quorum of the others (S8). Believing it would be unsound, since an image looks like a power cut.

**Fix.** No validator runs without a signer: see [known-1](known-1-validators-without-signers-fork-the-log.md), which has the cost too.

**Test.** `without_signers::s10_upgraded_members_restart_together_and_their_images_from_the_upgrade_never_vote`.
