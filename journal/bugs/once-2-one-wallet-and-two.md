# once-2: copies with one wallet and with two paid a key twice

**Found by** a test of the connector from outside.

**How it showed.** A copy with wallet A paid a key. A busy copy with A and B then paid it from B.

**Cause.** The first signed with no group key, so the other's survey was out of date and met no claim. A first fix read A's marker once, before the first payment, and missed one that came later.

**Fix.** A copy with one wallet signs without a group key only if a reading from at most 45 s before the order's deadline shows no marker. So all such orders have expired 45 s after the marker, and a group pays only once it has surveyed that far.
A whole claim's life of 90 s would have needed no more readings, and twice the wait. Waiting only for wallets that have paid before would have missed a copy's very first payment.

**Tests.** In `connector_keys`: `a_key_is_paid_once_while_one_wallet_becomes_two`, `also_if_the_copy_with_one_wallet_has_yet_to_see_the_marker` and `a_key_is_paid_once_while_two_wallets_become_one`.

**Cost.** A new group's first payment takes 45 s, and so does that of a copy with a new wallet. A copy with one wallet, and `pay-file`, read its debits every 15 s while they pay, where it was 60 s.

**What is left.** A copy never reads a wallet that it lacks. If B has paid a key, and the caller repeats it with `from` A at a copy that has only A, that pays once the claim has ended.
A wallet that got its account after the group began has no marker until its first debit has been surveyed, so it is open in the same way for up to a minute.
So is a group that begins just as the members lower `max_deadline_ahead_ms`.
All take a database for each copy, and a repeat with another `from`. Markers could list the group's wallets, for every copy to read with its member's pass. That has not been tried.
`a_key_is_paid_once_by_a_copy_that_lacks_the_wallet_that_has_paid_it` is marked.
