# A review of paying through the connector, and of `pay-file`

## Findings

| finding | mend |
|---|---|
| **Lost credits.** PostgreSQL was restored while the log was quiet, so the feed saw no error. A wallet that was watched next got a number that the feed had passed, and none of its credits were filed. | Numbers follow a random gap, and the feed loads all wallets again if its newest row is gone. |
| **Paid twice.** One `Idempotency-Key` with another `from` was a new payment, although the manual promised a 409. | The database knows an order by its reference alone. `pay-file` has a database for each wallet. |
| **Paid twice.** A spreadsheet turns the reference `1-2` into `2-Jan`. | To a spreadsheet a date is a number, so the rule for `000123` now covers every day that a reference could mean. |
| **Wrong answer.** `pay-file` said "to pay 0" of a row whose reference another outbox had used for another amount. | It fetches that transfer and compares it. |
| A `--from` beyond the log's end left out all credits up to there. | It is refused. |
| A mistyped customer's number credited another customer. | Two check digits, as in an IBAN. |
| The results file repeated a reference such as `=1+1`. | It gets an apostrophe. |
| A repeat of a settlement that had paid could be answered `wrong_key`, which the ledger asks before `no_hold`. | That too looks for the hold's ending. It has no test, since honest validators refuse such an order. |
| A batch of 10,000 had no room for memos. No test opened a database of 48063309. The step from `payout.py` was not among the upgrade steps. | All three are there now. |

We guessed wrong that a lone key's repeat of a settlement would hear `approval_required`. The test stays.

## References in the database

The debits of 35 days were in memory, and were written anew as one text after every 1,000 readings. Now the storage answers for each reference.
That opens a hole: a database can go back under a running connector, which then believes a reading that is no longer stored. So each answer comes with the cursors that it rests on.
A restore also fills `cursors` before `orders`. Statements therefore name a key, which a restore makes last.

| 100,000 payments in batches, in turn with the old build, on a loaded machine | old: a second | new | old: µs of CPU each | new |
|---|--:|--:|--:|--:|
| Look among the applied orders too, and fetch them to filter each stretch (326ff0ac) | 19,112, 19,467, 22,441 | 14,181, 15,829, 18,682 | 112, 111, 130 | 136, 140, 162 |
| **Look only among other outboxes' debits, and filter inside the `INSERT`** | 21,754, 27,165, 35,827 | 22,992, 28,316, 37,559 | 112, 114, 115 | 112, 118, 126 |

`pay-file` went from 4.7, 4.4 and 3.7 s to 4.9, 4.3 and 4.7 s. PostgreSQL was not timed again.

## Two windows

A file of 100,000 rows sends 26 MB and gets 43 MB back. Over a round trip of 0.8 s, each direction took 13 trips through its HTTP/2 stream's window, so widening one gained nothing.

| the validator's window | the client's | seconds |
|--:|--:|--:|
| 2 MiB | 4 MiB | 17.0, 16.2, 18.8 |
| 3.5 MiB | 4 MiB | 18.4, 17.2, 16.6 |
| 2 MiB | 6 MiB | 16.8, 16.9, 17.5 |
| **3.5 MiB** | **6 MiB** | 14.5, 13.5, 14.5 |

The connections' windows, which bound memory, stay at 4 and 8 MiB.

## What held

- Two copies shared a PostgreSQL that crashed ten times and wrote unsynced commits only every 10 s. They were killed five times. Each of 56,600 references was paid once, and a reader got each credit once.
- `strace` shows SQLite's sync between the write of an order and its sending.
- By reading: counted receipts go by the same legs as the ledger's count of debits, and each is verified, so liars can only force a reading.
- Every call but the OpenAPI file wants the token. Errors show no password. Users' text reaches SQL only as parameters.
- Python's kill test has the same rows, delays and assertions as before. The cases of its deleted test of bad files are among `pay-file`'s, once we had added a reference with a space at its end.

## Not reached

- A real power cut under SQLite, and lying validators under a running connector.
- A database host that vanishes without closing its connections. Queries have no timeout.
- With the database lost, a key with another `from` and a respelled reference are new payments.
- A folder still holds its 35 days in memory, and so does a database during its first reading.
