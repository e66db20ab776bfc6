# The connector's volumes: the largest bank, and 2,000 wallets

**The targets.** The largest bank sends 40,000 and receives 60,000 a second, on eight cores and in 2 GB, while it prunes. It has stored a credit 0.5 s after the payer's answer.
A bank without a validator pays and follows 5,000 a second.

## The index of references

References are random, so each row changed a page of its own, which SQLite wrote to its log and then to its file. These are µs of CPU for each row, with a million kept and 8,192 in a transaction, by SQLite alone:

| index | to insert | to delete |
|---|--:|--:|
| by reference | 17.2 | 12.1 |
| by span and reference, 65,536 rows to a span | 8.5 | 5.9 |
| the same, with a statement that cannot fail halfway | 5.3 | 5.4 |
| that with 262,144 rows to a span | 7.9 | 8.3 |
