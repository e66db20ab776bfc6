# loss-5: a signer that could not be asked was taken to know of no loss

**Found** by reading, and then shown on a real node.

**How it showed.** A validator started while its signer was away. The signer's four lasting connections then came up, but no fifth did, as behind a firewall's limit or when the signer is out of files.
After three failed questions the validator voted, without knowing whether a loss had been accepted. A restored one could so have let in a member that was left out, or kept undone blocks.

**Cause.** A signer of b1e7e849 does not know the question, and closes the connection. We let that pass so that it could be upgraded later, but it looks like any other failure.

**Fix.** The allowance is gone. The validator asks until it has an answer, and meanwhile `/ready` says `signer:` with the reason.

**Cost.** A signer of b1e7e849 must be upgraded with its validator.

**Test.** `h12_a_signer_that_cannot_be_asked_of_a_loss_is_not_taken_to_know_of_none`.
