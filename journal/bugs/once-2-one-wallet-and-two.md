# once-2: copies with one wallet and with two paid a key twice

**Found by** a test of the connector from outside.

**How it showed.** A copy with wallet A paid a key. A busy copy with A and B then paid it from B.

**Cause.** The first signed with no group key, so the other's survey was out of date and met no claim. A first fix read A's marker once, before the first payment, and missed one that came later.

**Fix.** A copy with one wallet signs without a group key only if a reading from at most 45 s before the order's deadline shows no marker. So all such orders have expired 45 s after the marker, and a group pays only once it has surveyed that far.
A whole claim's life of 90 s would have needed no more readings, and twice the wait. Waiting only for wallets that have paid before would have missed a copy's very first payment.

**Tests.** In `connector_keys`: `a_key_is_paid_once_while_one_wallet_becomes_two`, `also_if_the_copy_with_one_wallet_has_yet_to_see_the_marker` and `a_key_is_paid_once_while_two_wallets_become_one`.

**Cost.** A new group's first payment takes 45 s, and so does that of a copy with a new wallet. A copy with one wallet, and `pay-file`, read its debits every 15 s while they pay, where it was 60 s.

## A copy never read a wallet that it lacked

If B had paid a key, and the caller repeated it with `from` A at a copy that had only A, that paid once the claim had ended. So did one connector that had lost both B and its database.

**Fix.** Before a copy pays, *links* lead from each of its wallets to all the others: one wallet names all in markers, and all name that one. Every survey follows them, with the member's pass that the feed needs anyway.
A survey that lacks a link is older than every payment after it, so the claims cover those, and no new wait is needed. With `--apart`, only the given group key's links count, so wallets can still part.
At first `--group-key` alone did that. A test showed that the manual asks for it after a change of keys, which then dropped the links (repay-2).

| also weighed | why not |
|---|---|
| Each wallet names all others | 68,000 markers for 2,000 wallets |
| The list goes into the group's marker | That is made once, and wallets are added later |
| A copy that lacks a wallet pays nothing | No wallet could ever be removed |

**Tests.** `a_key_is_paid_once_by_a_copy_that_lacks_the_wallet_that_has_paid_it` has lost its mark, and is otherwise unchanged. It gives `--group-key` to one copy only, against the manual, so alone it did not show the usual case.
`also_if_only_a_third_wallet_leads_to_that_one` and `a_key_is_paid_once_if_its_wallet_is_added_to_another_copy_later` do.

**Cost.** One more marker for each wallet, also with `--group-key`, and no wallet pays until every signer has made its own (repay-4). To go on without would let a copy with only that wallet pay twice. A copy reads every wallet that was ever linked, and one with a single wallet asks its database once more for each payment.
With one wallet on PostgreSQL, 40,000 payments took 2.7 to 3.8 s, and 3.1 to 3.5 s before. Each ran three times, in turn, on three cores.

## What is left

- **A copy none of whose wallets had an account when the links were made.** The others link such a wallet when they start, pay from it, or pay after its first debit. Until then the ledger has nothing under it: it keeps no marker without an account (E33). So that copy reads what an unrelated connector would.
- **`--horizon`** hides older links from a new database. To renew links every day would serve only horizons that the renewing copy knows of.
- A group that begins just as the members lower `max_deadline_ahead_ms`.

`a_copy_whose_only_wallet_had_no_account_gives_the_groups_answer` is marked.

## Closed

Markers and links are gone. Every order claims its key in the group wallet's book, so a copy needs to know of no other wallet: see [the connector on books](../the-connector-on-books.md). `a_copy_whose_only_wallet_had_no_account_gives_the_groups_answer` has lost its mark. A horizon hides only keys that are older than it, as its user has asked.
