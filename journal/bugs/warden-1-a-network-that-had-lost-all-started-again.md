# warden-1: a network that had lost everything started again

**Found by** a test of the operator's tools from outside, on real processes.

**How it showed.** All folders and archives were lost. The operators made new archives, started, saw `forgot`, and accepted the loss. The network went on from genesis, and the same money was spent in both histories.

**Cause.** `accept-loss` refused only an archive that had never been used, and any start uses it.

**Fix.** It refuses a member whose folder and archive hold no block. Such a member first fetches some from its peers. Local networks, whose archives need no marker, are exempt as before.

**Test.** `a3_a_network_that_has_lost_everything_does_not_start_again_after_a_start`.

**Cost.** A network that loses every folder before its first cut is archived must be founded again.
