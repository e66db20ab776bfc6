# Holds, and wallets with several keys

## The problem

Tried as a remittance firm would, the ledger could not reserve money for a cash pick-up or a sanctions review: an order lives for 60 s.
One key moved a whole treasury, or minted without limit. And no figure showed a currency's supply, since its issuer reads 0.

Three limits shaped the design. Plain transfers must not get slower, and an account's row must not grow. Version 3 must keep every byte.
And a statement must still follow from the bytes of its transfers, since a receipt proves nothing else.

The options below were weighed on paper, except where there are numbers.

## Where held money is

| option | for | against |
|---|---|---|
| In the balance, but locked | It is what a bank calls the available balance. | Every debit must read a held total. That makes the row larger, or costs a look-up in a table whose rows are never freed. Statements need a line that moves nothing. |
| In a second account of each payer | Old balances of it come free. | It takes a place for ever, strangers can credit it, and the payee no longer sees who paid. |
| **In no account** | A payment never looks at holds. Each step is a list of ordinary legs to and from `HELD`, so counts, links, statements and feeds needed no new rule. | A settlement shows as two lines for the payer: all comes back, and a part is paid. The held total can be signed only for the last 5 s. |

`HELD` is a point of small order. No order could ever name one, so no old account can be in the way.

A row keeps the hash of the terms, and each later step repeats them. So the secret, the amounts and the resolver are checked before ordering, like a signature.
Rolling checkpoints need rows that keep their numbers. A hold that ends leaves its row vacant, and the next takes the lowest vacant one. That follows from the rows alone, so no list of free rows is stored.

A separate, returnable deposit for each hold would have been a third amount on every statement. Instead the hold itself must keep a reserve for each leg.
That is an average over its legs, or a fee of 0.50 could not be held beside its payment.

If the resolver could choose each amount of an exchange, it could take the dollars and give no pesos. So a hold with several payers settles the same share of every leg.

A freeze stops a settlement but not a release. Otherwise a frozen account's expired holds would keep their places for ever.

## Two sets of signers

The id covers the signers, so A with B and A with C are two transfers.

| option | verdict |
|---|---|
| The outbox fixes the set | It protects only those who use one, and the same one. |
| The order lists all keys, and signatures are optional | One id, but a batcher could strip a signature and so use the id up on a rejection. |
| **The ledger claims reference and legs together** | It reuses the claims of E22, which already outlast every order that was alive at the time. |

The first version (e44bda43) added this claim beside an outbox's. The memory plan counts one claim for each unit of weight, and a lone key's order then made two:
up to 2.6 GB over the bound with 100 validators. Now the claims of all debited wallets stand for it. The undo log's share of the plan did rise, by 275 MiB, since a use of a daily limit copies the wallet's settings.

## Approval takes longer than 60 s

Proposals that gather signatures in the state would be a second table with its own expiry and room. A hold is that already.
If a payer resolves its own hold, the money cannot leave without a second order. So one key may place it, and its row remembers that key in one byte.
The price: a rogue key can tie up the whole balance, until another key releases it and the threshold removes the rogue.
For an issuer such a hold would have inflated the supply, so the supply leaves out what the issuer has on hold.

We first counted only what a lone key of the resolver *paid* against the daily limit. Writing the test for releases showed the hole:
settling one cent gives up a credit just as well as releasing it. Other wallets' legs now count in full.

## Recovery

A delay needs pending changes and a way to cancel them. Counting the recovery key as one more approver is a back door whenever one person holds it and a policy key.
So under a policy it has no power at all, and a spare key in the policy does its job. In turn, only the recovery key may set the first policy, or a thief of the signing key could shut the owner out.

## What a plain transfer pays

A plain transfer can be a lone key's, so its instruction now carries the reference: 16 bytes more, until it is executed.
`examples/throughput`, with 4,000,000 wallets. The three builds ran side by side on a machine with a load of over 100, so the runs differ more than the builds.

| ns to read and apply a transfer | eight runs | median |
|---|---|--:|
| before | 696, 726, 758, 767, 793, 822, 827, 972 | 780 |
| the reference inside the body (e44bda43) | 767, 774, 804, 821, 868, 939, 945, 976 | 845 |
| the reference beside the id | 573, 633, 641, 771, 850, 863, 892, 976 | 811 |

We had guessed that 16 bytes would cost nothing. A profile of the second showed 40 ns more in `memmove`, and no other clear change.
What is left is within the noise, and about 0.3% of the 10 µs or more that a validator spends on a transfer.

## How it is checked

The checker has its own model, which keeps whole terms and lists of signers where the ledger keeps hashes and bits.
One generator of traffic serves the ledger's tests, the fuzzer, the simulator's drawn seeds and `bench --with holds`.
The same person wrote the ledger and the model, so a wrong rule would be in both.
