# Reading a book: a part of each chunk, and a cursor that needs no trust

## The problem

Validators keep only a book's head in memory. A client with an empty copy must be able to read all
of its entries, ten years later, from any validator. The two ends of the range pull in opposite
directions. The largest bank adds 60,000 entries a second, and follows them as they come. A small
firm adds one a day, so each of its entries lies in another cut, most of them in the archive.

History already survives a power loss, a join, a rebuild from the archive, coding, repair and an
accepted loss. We did not want a second kind of stored data
that has to survive them all again.

## Where the entries lie

We built only the third option. The figures for the other two are estimates from measured parts.

| option | for | against |
|---|---|---|
| A link in each stored outcome, as statements have | no new index | Each entry costs a record: 16 kB read and hashed, 75 µs as measured below. That is 4.5 cores for 60,000 scattered entries a second. It also stores no head from which a page could begin. |
| An index of its own, derived from the log | chunks stay as they are | A validator that joins would read all history before it could answer for any book. With coded history it would fetch all of it again. The index needs its own rules for a power loss, an accepted loss and damage. |
| **A part of the chunk** | It is hashed, sealed, archived, coded, repaired and borrowed from peers with the rest. No new rule. | A second format of chunk. 24 bytes an entry, and 48 more for each book in each cut. |

A chunk without books is written byte for byte as before, in format 1. So stored chunks need no
migration, and old and new validators make the same chunks until version 7 is in force.

For each block, the ledger says what each book gained, its head before, and where it last grew. A
cut sorts that by book. So a busy book's entries are one contiguous read, and a quiet book's are one
look-up for each cut that it paid in. Before the cut, the same pages are read from memory.

A row of the index covers whole blocks, until it has 1,024 entries. We first meant to split large
blocks too. But the cutter would then hash every entry of a busy wallet a second time, to save a reader
one block's hashing, once a page.

## The calls

The design had one call for the head and the pages. We made it two. The head is confirmed like settings,
by f+1 validators at one recent height, so the SDKs' code for that serves unchanged. Pages come from one validator.

**The cursor.** We first meant the validator to return "where the book grew before", as statements
do. But no hash covers that number. A liar could give a true page with a false cursor, and the next
validator, an honest one, would fail and get the blame. So the client now names the position in its
oldest entry, which it has verified. The validator finds that entry, and follows its own link.

An opening entry's position is a cursor into the debits, and does not say where the entry lies. So a
page never ends among the opening entries.

**A book that is not open** changes with each debit. A page of it is made from the ledger at the
height of the signed head. Once that height is no longer recent, the validator says so, and does not give
a page that would fail its check. An open book's pages never expire.

**Records over HTTP** are a `GET`, although 1,024 positions do not fit in a URL. Every `POST` is metered
and scheduled as a submission. 256 positions always fit.

**The cursor of an opening entry can be a credit** (E23), which a statement of debits refused. It now
walks back over at most 63 credits. Without that bound, a made-up cursor would walk through a flood.

## Old cuts

Read one after another, each archived cut costs about six round trips. So a book has a signpost in
each cut that it grew in, and 128 cuts are fetched in the round trips of one. In the test, an archived book with 30 entries,
each in another cut, takes at most 10 round trips, and so do its records.

Nothing fetched ahead in coded history, not for statements either. Now one reader at a time gathers 16
coded chunks at once. A member serves one such request at a time, so this gains most in a large
committee. We have tested that the chunks are sought together, and have not timed it.

## Timings

One validator as a process, a release build, with its data in memory-backed files. It shared four
cores with the client, on a machine whose load average was over 100. A program paid 2,000,000 claims: 80% from
one busy wallet, one in 2,000 from a quiet one, and the rest from 200,000 others. Then the validator was
killed and started again, and everything was read three times. The client hashed each page against the head, and that time is included.

| | cuts of 500,000 (4 cuts) | cuts of 2,000 (689 cuts) |
|---|--:|--:|
| paid a second | 68,000 | 60,000 |
| meanwhile, the busy book's newest 13,000 entries, p50 and p99 | 10 ms, 69 ms | 14 ms, 92 ms |
| meanwhile, its signed head, p50 and p99 | 32 ms, 103 ms | 36 ms, 147 ms |
| all 1,599,000 entries of the busy book, gRPC | 0.46 to 0.47 s | 0.48 to 0.62 s |
| the same as JSON | 1.0 to 1.1 s | 1.0 to 1.2 s |
| all 1,000 entries of the quiet book, gRPC | 0.7 to 1.2 ms | 25 to 32 ms |
| a book of 2 entries | 0.3 to 2.0 ms | 0.2 to 0.5 ms |
| 1,024 neighbouring records with receipts, gRPC | 5.7 to 7.6 ms | 5.8 to 7.4 ms |
| the same as JSON, in four calls | 43 to 54 ms | 42 to 50 ms |
| 1,000 scattered records with receipts, gRPC | 74 to 78 ms | 62 to 71 ms |

So a client reads about three million entries a second, fifty times what the largest bank adds, and a
cut costs about 40 µs. We had expected 100 to 200 µs.

A record now costs a sixteenth of a read, on statements too, where it cost a whole one. A scattered
record takes 75 µs, about a sixteenth of a millisecond, and thread time is charged on top.

## What is left

- Earlier debits are read one after another, also from the archive. A wallet with many archived debits
  waits long for its first copy, once.
- A block's pages are searched one by one until their cut. With 10,000 books in a block, that is 800 kB of memory for each block that a reader passes.
