# readers-6: a validator that had missed a handover called a valid pass false

**Found** by a test of readers from outside.

**How it showed.** Two validators came back with folders from before a member's new governance key. They answered 403, and the connector exited.

**Cause.** A member's key was denied by whatever committee the validator knew.

**Fix.** It confirms that it is current before it says no, as it does for a wallet's key. Otherwise it says `behind`.

**Test.** `only_a_validator_that_is_current_denies_a_members_key`.

**Cost.** A false pass waits for a round trip to a quorum.
