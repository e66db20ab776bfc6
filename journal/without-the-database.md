# One key among many wallets, and respelled references, without the database

**Problem.** Two refusals lived only in the database. Without it, the connector paid a key again from another of its wallets, and `pay-file` paid `123` after `000123`.
The manual admitted both. The cause was the same: the database knew a wider sense of "the same payment" than the statements and the claims that [stand in for it](references-pay-once.md).

## Another wallet

The past is covered by a *survey*: one reading of every wallet. It serves for a minute, so a payment costs one more grouped query however many wallets there are.
The database notes how far each set of wallets has been surveyed, so one row shows whether it has gone back.
With 1,000 wallets, four validators and a stranger's limits, the first payment waited 19 s. The next 361, over 80 s, took 22 ms at the median and 0.3 s at worst, since each survey begins 20 s early.
That leaves what is paid after the survey: an order of the dead connector that is still in flight, or a second copy.

| option | verdict |
|---|---|
| Wait out the longest deadline at each start | 30 s without payments, and two copies still race. |
| A leg of one minor unit from a fixed wallet to itself | Needs no new rule, but shows on statements, and fails if that wallet is frozen or empty. |
| Claim the payee and the reference | Strangers collide, and another payee still pays twice. |
| A fixed wallet signs every order | With an outside signer, all wallets would queue behind one. |
| A key made from the API token | Its public half would let every member guess at the token offline. |
| **A key made from one signature by the first wallet (E32)** | Chosen. Nothing is stored, and an HSM is asked once. It doubles a payment's weight, but only for a connector with several wallets. |

Our first draft gave that key the same claims as the wallet of its name. A wallet's first key could then have blocked its references, even after it was replaced.
Before version 5 no claim spans wallets, so such a connector refuses to pay there.

## Another spelling

| option | verdict |
|---|---|
| One canonical reference for `123` and `000123` | Earlier payments have the other bytes, and `1-2` has several meanings. |
| The canonical value in the memo | Changes users' text, and makes every earlier payment one with "other contents". |
| Try every text that could have become the row's | 150,000 hashes for a number of 20 digits, and no end of date formats. |
| **Rebuild the spellings from the statement** | Chosen. It also catches what `send` or an SDK paid. Only debits that look like numbers or dates are fetched, once each, and only if an unpaid row does too. |

A reference of over 16 bytes is on the ledger as a hash. There `pay-file` refuses what it cannot tell, and learns the text from the earlier file.
Two runs that shared a database could both pass the check before either stored its spellings. The loser now checks again.

## Others of the kind

| case | |
|---|---|
| A hold from another wallet, and a restored database | The same fault, and the same mend. |
| A settlement's key used for a payment or another hold, and the reverse | Paid without the database or folder. Now refused, in all three SDKs, where the hold debits one's own wallet. |
| Another currency | Sound: every reading covers all currencies. |
| The gateway, `pay-file` and the SDKs with another wallet | Their references belong to one wallet, also with the outbox. They have no key to read another with. |

The new tests found another bug: Java and Python encoded a hold of one leg, signed by a first key, as a plain payment to `HELD`. Validators refused it. Every earlier test had used a policy.

Of 73 variants of a paid file, each with an empty outbox, 32 were found paid, and the rest were refused with the cause. Six of those had a date respelled.

## What cannot be had

- A rejection is on no statement, and neither is the end of a hold that a stranger placed. Neither lets a reference pay twice.
- Two *spellings* that are in flight together from two outboxes have no claim in common. One would cost a signature for each value that a row could mean.
  Nor did the end of a hold claim its reference, until [the review](review-of-group-keys.md).
