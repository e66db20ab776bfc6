# epochs-70: a signer believes a thief of `validator.key` (open)

**How it showed.** In [the review of the signer](../review-of-the-signer.md). Whoever has the live `validator.key`, and reaches the signer, can have the voting key erased, or a false statement signed.

**Cause.** The signer knows no chain. It checks a handover against the committee that the request names, and signs any statement of its network that is no pledge.

**Cost.** That member counts as one of the f until it replaces its keys. The thief cannot read the voting key.

**Why it is open.** Sending the whole chain would not help, since the thief can found another network with the same key. To check results, a signer would have to execute blocks.

**Tests.** `no_key_is_erased_on_the_word_of_an_invented_committee` and `no_height_is_attested_that_the_network_has_not_reached`.
