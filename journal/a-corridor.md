# A corridor between three firms

**The problem.** In a trial as a remittance firm, a cross-border payment needed all three keys in one process. The connector took one leg, and could not sign another's order.
There was no quote, payee check or reason for a refusal. Customers' numbers were on the ledger, one remittance was refunded twice, and the bank that had to decide on a hold was never told of it.

## The design

Ten bugs of the connector had lived in facts that it kept for itself. So the rule was that a corridor adds no table, and that each fact is an entry in a book.

| fact | who decides | what follows without a rule of its own |
|---|---|---|
| This key is paid. | The payer's claim. The payer signs last, and no other firm ever has a whole order. | A repeat, a twin, a restored database and a kill between any two steps are the cases of a plain payment. |
| This key is refused. | A note with the reason code, which races any earlier order for the key. | A bank that takes a repeat for a duplicate, and refuses it, cannot make a paid payment look failed. |
| So much is left to refund. | A second claim, of the refund's number. | The cap holds among copies that share nothing, and with the gateway's returns. |
| These were the details. | Their hash in the memo, which each firm has signed. | A repeat with another creditor is a conflict. |

The firms that are asked keep no state at all: they check, ask their bank, sign and forget.

## What we weighed, and did not build

| option | why not |
|---|---|
| A refusal that leaves the key free, so that a new quote can use it | That trial had called for it. But a bank would give its customer the money back, while the order of a call that was killed could still land. |
| The provider signs last, as the guide advises for files | It would then hold a whole order, and its silence would mean "not known" until the deadline. Now the payer has that option for 30 s, and the provider sees the deadline. |
| A table of proposals, to ask each bank only once | A restore would lose it, so banks must bear repeats anyway. |
| The caller gives the salt | It needs no secret. But a program that draws it inside its retry loop would get 409 for a payment that was made. |
| A salt from the wallet's key | It would change with the key, and so would every repeat's memo. |
| Details as any JSON | A long account number would become a float, and the hash would need a standard for numbers. Texts under names need neither. |
| A list `legs` in place of `to` | `to` would become optional, which changes the types of every generated client. So the first leg stays, and `more_legs` follow. |
| Holds on their payees' statements | It is the only way to tell a bank without a validator of any hold. It changes the ledger, and lets strangers write there without paying that bank. |
| Notices of holds among the movements | A program that takes all but debits for credits would book them. They are a list of their own in the page. |
| A second implementation in Java | The gateway asks its bank's connector for the signatures. |

## What a second trial found

| fault | cause and fix |
|---|---|
| A firm could get a provider's signature on an order with a deadline years ahead, and so a free option. | We had trusted the validators' limit of 60 s. But that counts from the submission. The signer now applies it too. |
| A bank that settled 50 pesos of a hold got 850. | `amount` was the first leg's, as it had been when the connector's holds had one. It now needs its currency, if the hold has several. |
| Anybody could put `refund_of` into a bank's feed, by a memo. | We had guarded the details' hash against that, and not this. Both now need the wallet's signature, which needs a true original. |
| With 4,000 callers and a bank that takes 2 s, 250 payments a second fell to as few as 14. | The 10 s included the wait for one of a firm's 512 calls, so each call began just before its end. The wait and the call are now timed apart, and one such run then paid 237 to 256. |
| All firms would stop at the same second, when the directory expired, without a warning. | It has a gauge and an alert. |

## Speed

`scripts/bench/bench-corridor`, with release builds. Four validators, three connectors and the banks shared three cores of a machine whose load was 30 to 70. The banks accept at once. The first version, 64d1a580, ran once to its end, and the last three times.

| call | first version | last |
|---|--:|--:|
| a quote or a payee check, ms | 0.9 to 1.1 | 1.0 to 1.3 |
| a payee check with 31 kB, ms | 1.8 | 2.0 to 2.2 |
| a payment of two legs, ms | 29 | 22 to 30 |
| one of eight legs with 31 kB, ms | 28 | 24 to 27 |
| a hold, small or large, ms | 28 to 33 | 25 to 31 |
| 10,000 payments, a second | 2,010 | 1,810 to 2,250 |
| one of a payment's first 30 refunds, ms | 33 | 32 to 50 |
| one after 330 others, ms | 289 | 40 to 46 |
| **300 refunds of one payment in a batch, s** | **80** | 9.4 to 11.9 |
| a refund of each of 10,000, a second | 1,520 | 1,820 to 1,980 |

A directory of 2,000 firms is signed in 24 to 35 ms, and does not slow a payment.

- **We guessed that refunds of one payment would seldom meet.** In a batch all raced for one number, and each loser read every earlier refund again. They now take turns within a connector, and share what they have read. The ledger still decides between copies.
  We changed nothing for a lone refund after 330 others. Its 289 ms came right after that race, and may have been its backlog.
- **A look-up for each original ran into the validators' limits.** Two of three runs left 719 and 7,100 of 10,000 refunds pending. The first run had hidden that. They now share calls of 100.
- A payment costs the payer's connector 340 to 420 µs of CPU, and each other firm's 200 to 250, with their feeds. A plain one costs 55. We did not profile that. Each proposal is an HTTP call with a signature of its own, so **to try:** many proposals in one call.
- With the payee's connector frozen, a batch of 10,000 was pending after 11 s, and a payment to another wallet took 80 ms meanwhile.
  With the slow stand-in banks, such a batch left 3,054 pending, and its repeat paid those. We took that for harmless, but it was the collapse in the table above. Both runs came before its fix.

Random changes to sound inputs found no fault: 200,000 proposals, 20,000 calls, and 1,000,000 texts, of which the directory was one of nine examples. We did not run the fuzzer that is guided by coverage.

## Left out

- Without a validator, a bank hears only of holds that a connector proposes, and only if the payer repeats its call until that is answered.
- A hold with 16 different wallets in its legs has no number left in the feed for a 17th as its resolver.
- A repeat within 10 s asks the banks again, since the book's copy may be that old. To read it anew would cost each payment a round trip.
- No recall, no quote by the amount that is to arrive, and no limit on a listed firm's calls.
