# admitted-20: the first release paid a used reference

**Found by** a test from outside of what the project's own records admit.

**How it showed.** On an upgraded network, `send` of `0ee91255` repeated a paid and a cancelled reference from the same folder, and paid both.

**Cause.** That release knows only its own file for each reference, which later ones no longer wrote. Its transfers claim nothing, so the ledger cannot tell them from fees.

**Fix.** Before an outbox signs, it leaves a file that the old program takes for its latest order, and cannot read (O9). The book's older keys get theirs once (O10). Only networks whose genesis that release can read have them. [The design](../a-fence-for-each-key.md) has the options.

A key that another folder pays later has no fence here, and the old program can still pay from an empty folder. Only a new signing key stops that.

**Test.** `a_network_that_the_first_release_can_read_gets_a_fence_for_each_key` and `any_other_network_gets_no_fence`. For Python and Java, `test_each_key_is_fenced_against_the_first_release`.

**Cost.** On such a network, one name in the folder for each key, and a shared sync before each signature.
