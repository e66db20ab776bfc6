# known-10: a reference was paid again 35 days after its outbox was lost

**Found** by a reading of the project's own limits, and then shown on real processes. A test of banks' own uses found the same between `send` and `pay-file`, with nothing lost (banks-1).

**How it showed.** After 36 days, an empty outbox paid a paid reference again.

**Cause.** A new outbox read only 35 days of debits, by design.

**Fix.** It reads all of them. A caller may choose a horizon. A cursor says from when it is complete, so an outbox without a horizon never trusts what one with a horizon has stored.

**Still open** for a program of 0ee91255 with another folder. It reads no debits, and signs a plain transfer. Its bytes are those of a fee that is rightly sent under the same reference, so no rule of the ledger can refuse the one and admit the other. We cannot change that program. Replace the wallet's key to shut it out.

We looked for what version 6 could refuse, by reading, and built none of these:

| option | verdict |
|---|---|
| Refuse the program | Its submissions are those of b1e7e849, field for field, and name no release. |
| A plain transfer meets claims, if it has the same legs | Covers 90 s, and costs every transfer a search. The test would pass, and a repeat an hour later would be paid. |
| Claims that last for ever | 16 bytes of memory for every payment, without a bound. And an equal payment that is rightly made under the same reference would be rejected. |
| A wallet that has used an outbox can make no plain transfer | Stops `send` without `--reference`, and every program that pays both ways. To replace the key does that for the old program alone. |

Only the validators see that program, so only a rule of theirs could stop it. Such a rule must either remember every reference for ever or refuse plain transfers, and the table has both.

**Tests.** `test_only_a_caller_that_chooses_a_horizon_has_one` in `test_references.py`, through all three outboxes, and the tests in `paid_file.rs`. The 36 days themselves were run with false clocks, outside the repository's tests. The open part is `test_an_outbox_of_version_1…`, which is expected to fail.

**Cost.** A new outbox reads a wallet's whole history before its first payment, and a folder's outbox keeps an entry in memory for each debit. Each existing outbox reads it once.

**With [books](../the-outbox-on-books.md)** that program is a plain client like any other. Its payments are entered, so no outbox pays them again, but the ledger does not check them.
The fault is inside a superseded program, so it is now an upgrade step in the changelog, and an assumption in [the promises](../../docs/spec/promises.md#p3-at-most-once).
