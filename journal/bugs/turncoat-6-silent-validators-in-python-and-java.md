# turncoat-6: in Python and Java, each read waited for the same silent validators

**Found** by looking for the Rust client's fault in the other SDKs. It was shown with a stand-in for the silent one, and not on a real network.

**Cause.** A silent validator went to the back only when its call had timed out, after 3 s, and in Java's long reads not even then. A book that is not open can be read only at a height of the last 5 s. Its head and its pages are several reads, and each began with the same silent ones.

**Fix.** When a read ends, whoever has been silent in it for over 0.25 s goes to the back. So the pages are asked of those who have just signed the head. In Java, a failure in a long read moves a validator back too.

We first asked for 0.5 s, the time after which another is asked. That one can answer just before the silent one's own 0.5 s are over, and the test failed on a busy machine.

The preferred validator stays until it fails. In an overload it is the slowest to answer, and is the only one that knows the client's credential.

**Tests.** `test_a_validator_that_was_silent_in_one_read_is_last_in_the_next`, `aValidatorThatWasSilentInOneReadIsLastInTheNext`.

**Cost.** An honest validator that was slow once goes to the back too.
