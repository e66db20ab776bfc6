# Payments of several legs, wallet control and reserves

## The problem

We tried Tidewater as a remittance firm would. Dollars for pesos took two transfers, and the provider kept the
dollars when the second failed. A stolen key was stolen for good, and a mistyped address lost the money. A client
could verify each line of a statement, but not that none was missing.

A review found one more problem. The minimum first credit was meant to make accounts cost money, but a new account could
pass it on to the next. A trial opened 3.4 million accounts in 150 s and got every cent back.

The plain transfer is still the main job. It was to keep its bytes, and cost at most 3% more CPU.

## Decisions

The options below were weighed on paper. Only the chosen ones were built.

**A reserve, not a fee.** An account must keep its first credit, as in Stellar. A fee would burn money or need somebody to
receive it, and either changes P7. Accounts from genesis keep nothing, because their number is fixed. Settings also take
memory for good, so they lock a second reserve. A freeze locks none: only an issuer can order one, and only for an account that exists.

**A second layout, not linked transfers.** TigerBeetle chains separate transfers with a flag. Here a dishonest author could
split such a chain across batches. So a payment is one signed string with one id. Its sizes come before its action, so
batches, storage and receipts carry a kind of order that they do not know. A new kind is one variant of `Action`.

**Signatures without state, authority with it.** Signatures are checked before ordering, on many threads, and they are most of the
CPU. So an order names its keys, and execution only compares 32 bytes. The price is that anyone can sign an order that names
another's wallet. Admission refuses it, and if a dishonest author batches it anyway, it is rejected and appears on no statement.

**Two sequence numbers.** With one, a thief who holds the signing key could raise it faster than the owner can get an order in.

**Settings in a table of their own.** Flags in each account would save two look-ups for each transfer. But a key belongs to a wallet,
so every account of the wallet, and each later one, would have to be kept in step. We chose the look-ups.

**One journal.** The ledger already kept 5 s of overwritten balances, for reads at earlier heights. The same record now undoes a failed
payment and a tentative block. There is no second path for plain transfers: they are payments of one leg. To roll back, the hash index had to
learn to remove its newest rows, which costs nothing until it happens.

**Weight in the batch's header.** An author's quota allowed one transfer for each 400 bytes. A payment with 16 signatures has about 2,700, so
counting bytes would have let an author cause 2.4 times the signature checks. The quota is kept from headers alone, so the header gained four bytes.

**Old balances come from the client's hint.** A proof of completeness needs the count at the start of the period, signed by f+1 validators.

| option | cost |
|---|---|
| walk the account's movements back from today | one disk read for each movement, on each of f+1 validators |
| an index by account and height | a write for each movement, for ever |
| store the balance and count with every movement | about 20 bytes a transfer in the block's record, against 6 to 8 before |
| **store them with the account's first movement in each block, and let the client name it** | 9 to 20 bytes |

The sizes come from a model of the encoding with 4 million wallets, not from a running network. With Zipf wallets it gives 14 bytes in blocks of 3,000
transfers and 9 in blocks of a million. With uniform wallets it gives 20 and 18.

## Measured

One machine with 32 vCPUs (AMD EPYC) that ran nothing else, the two sides in turn, every answer checked:

    tidewater-lab bench --validators 4 --rate 100000 --seconds 15 [--multi-leg 0.2]

| | runs | µs a transfer, median (range) | executor, µs | p99, ms | peak MB | disk bytes a byte |
|---|---|---|---|---|---|---|
| before, 68315a8 | 6 | 51.4 (49.5 to 51.9) | 1.1 | 51 to 55 | 889 to 908 | 1.08 |
| after, 415a696 | 6 | 51.6 (50.4 to 52.9) | 1.3 | 52 to 59 | 933 to 958 | 1.10 |
| plain, cb28e88 | 3 | 51.7 (51.1 to 52.4) | 1.4 | 54 to 60 | 941 to 958 | 1.10 |
| `--multi-leg 0.2`, cb28e88 | 3 | 53.5 (53.2 to 53.8) | 1.7 | 62 to 84 | 1,026 to 1,048 | 1.09 |

The plain transfer costs 0.4% more by the medians and 1.2% by the means, which is within the noise. The executor's own 0.2 µs is outside the noise.
With 100 validators each checks fewer signatures, and a transfer costs about 10 µs in all. There the same 0.2 to 0.3 µs would be 2 to 3%,
which is at the limit. We did not measure that. In this load no wallet has settings, so the
look-ups in that table always hit the cache. We did not measure a network in which most wallets have a recovery key.

A fifth of two-currency payments costs 3.5% more. We had guessed over 10%, since there are 20% more signatures, and we did not find out why it is so much less.
Its p99 was higher in all three runs. In those runs the machine also waited longer for its host, so we cannot say how much of that is ours.

## Faults

Four real validators at 2,000 transfers a second for 35 s, with `--multi-leg 0.2`, at cb28e88. There was one run each of `leaders-crash`,
`all-lose-power`, `wipe`, `rollback`, `liars`, `forge`, `replay`, `lie-to-clients`, `leaders-equivocate`, `partition` and `corrupt-disk`.
Every fault took effect, all 70,121 transfers of each run were acked, and P1 to P7 held. The longest gap between receipts was 1.3 s.

In the simulator, 1,770 drawn seeds with 4, 7 and 16 validators kept every promise, 620 of them with `--multi-leg 0.2`. They applied
over 50,000 payments of several legs and 20,000 changes to wallets, and undid 14,000 payments after their first leg.

## What got worse

- A block's record is fetched in one message of 16 MB. That was enough for over two million transfers, and now for 0.8 to 1.8 million.
  A block after a long outage at the target load can come near the lower figure. Sending records in pieces would remove the limit.
- An account takes 64 bytes of memory, not 56.
