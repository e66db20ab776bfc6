# epochs-70: a signer believes a thief of `validator.key` (open)

**How it showed.** In [the review of the signer](../review-of-the-signer.md). Whoever had the live `validator.key`, and reached the signer, could have the voting key erased, or a false statement signed.
The first is mended.

## Erasing

**Cause.** The signer checked a handover against the committee that the same request named.

**Fix.** The validator shows genesis and then each handover, and the signer verifies them as a client does. It keeps one committee in memory, and stores nothing new.

We had thought that this would not help, since a thief can found another network with the same public keys, and retire them there. So the signer must know which network is its own:

| it erases only for | why not |
|---|---|
| the network in which the key first voted, and it serves no other | One start with a wrong genesis would cost a founder its keys. |
| a network, if its mark lists no other | After a rehearsal with the same keys, no retired key would ever be erased. |
| the first network that this process has served | Our first choice. A thief only had to be the first to call after a restart of the signer. |
| **the network whose `genesis.json` the operator has put in its folder, and it serves no other** | Chosen. A mistake can be corrected. |

A signer without that file at first went by the second row. A thief could still deceive it before its first vote, or after its mark was lost. So it now erases nothing, and warns at each start.
`signer set-up`, `governance apply` and `change-keys` put the file in the folders that they make. A founder must copy it, since its signer is made before genesis. `a_signer_that_has_not_been_told_its_network_erases_no_key` shows it.

**Tests.** `no_key_is_erased_on_the_word_of_an_invented_committee` has lost its mark, and `no_key_is_erased_for_a_handover_of_another_network_with_the_same_keys` is new.
`no_key_is_erased_for_another_network_that_is_the_first_to_call_after_a_start` has lost its mark too.

## False statements

**Still open.** The signer signs any statement of its network that is no pledge. That member counts as one of the f until it replaces its keys. The thief cannot read the voting key.

A restored image of the validator must be served, and has nothing that a thief of that image lacks. So the signer cannot tell them apart. To judge what they say, it would have to execute blocks.
It could bound a height by its mark, but the thief raises the mark first. That would pass the test and protect nothing, so we did not build it.
Nor would execution be enough: whether the validator has synced a batch is a fact about its disk, which no signer can check. A list of allowed addresses only changes who reaches the signer, as the firewall in the manual does.

**Test.** `no_height_is_attested_that_the_network_has_not_reached`, which is expected to fail.
