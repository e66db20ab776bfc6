# core-1: a second copy of a validator takes some of its links, and one crash halts the network

**Found by** a test of the core from outside.

**How it showed.** A copy of a validator ran at another address, with the same signer. The true one restarted, and later another member crashed. No receipt came until the copy was stopped. Each of the two had one peer.

**Cause.** Senior peers dial the published address, and junior ones keep the process that they had first. Nothing made them agree.

**Fix.** A process that holds some links, but too few for a quorum, calls its own published address once a second. If another process proves there that it has the same key, it closes the links that it has dialled.
It stays away for 6 s, and then for as long as the other has a quorum. Safety rests on the signer alone, as before.

A lease at the signer was the other option. It needs a new message to the signer, and can pick the copy, which senior peers never reach.
Our first version came back after 6 s in any case. It would then have taken the link again, as a replaced process does.

**Not covered.** A copy that cannot reach the published address, or two copies of which neither is there.

**Test.** `a_copy_gives_up_the_link_that_the_published_process_needs_for_a_quorum`. The lab's twins are given their own address, so that they still equivocate.

**Cost.** One new kind of call at the peer port. An earlier release refuses it, and nothing changes then.
