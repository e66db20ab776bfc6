# The ledger keeps the "no"

**Problem.** "Rejected" tells a caller to pay under a new reference. Only the outbox remembered that, so after a restore a replay paid both ([known-9](bugs/known-9-rejected-and-then-paid.md)).

We compared the options by reading, and built only the last.

| option | verdict |
|---|---|
| No rejection is final: always repeat the reference | Needs no protocol. But callers were told to use a new reference, and a payment system needs a final no. It is what we answer where the ledger keeps nothing. |
| A veto, as [the gateway's](gateway-fields-and-vetoes.md): a payment to oneself under the reference | Works in version 5. But a frozen or empty wallet cannot make one, and those are the usual rejections. It needs a second signature, which a draft or two approvers cannot give. And it puts a debit and a credit under the rejected reference on the statement. |
| A second chain of rejections for each account | Older outboxes would not notice it. But every reading would ask for two counts, and each account would need room for another. |
| The rejection joins the chain of debits | Chosen. It is one step with the rejection, and outboxes read that chain already. |

**How.** Only an order that its payers' present keys have signed is kept, so [strangers cannot flood the chain](review-of-group-keys.md). It is no movement, and statements, balances and their proofs do not change.
A busy account already had a second position, for its latest debit. A kept rejection sets that, and leaves the statement's end alone. So rows and checkpoints keep their bytes, and only a chunk's line has a new kind.

**What we nearly missed.** A list of debits is complete if it has as many true records as the signed count. With rejections in it, a liar could show one that was not kept, and leave out a payment.
So whether it was kept must follow from the transfer, its outcome and its block's version alone. That is why `wrong_key` and `no_account` replace other reasons, and why clients take the version from the handovers and not from a receipt's epoch.

**Stored rejections.** One that an earlier release told was final to its caller, and must never be tried again. One that this release tells as a refusal must be. The order's bytes cannot tell them apart, so its file ends with `format-2`, and its row has `format`.

**Cost.** Protocol version 6. Until a network has it, every rejection through an outbox is a refusal. From then on an older outbox stops at a wallet's first kept rejection, and pays nothing more from that wallet.
An account with one is busy, which takes 13 bytes and a map's entry. Each movement of a busy account has one more search in that map. We did not measure the throughput.
