# One answer in Python and Java

[One place says "final"](one-place-says-final.md) has the problem, the rules and Rust's choices. This is what was particular to the two other SDKs.

## The shape

| | Python | Java |
|---|---|---|
| decides, without I/O | `_answers.final_answer` | `Answer.to` |
| gathers a key's uses, and syncs | `Request` | `Sighting` |
| the horizon's file | `_horizon.py` | `Horizon` |
| fences | `_fences.py` | `Fences` |

Before, Python decided in four places: the copy's rank, the choice of a book, `Used.answer` and `_tell`. Java did in five: `BookEntry.answering`, `Book.found`, `Book.tell`, `Payment.answer` and `Payment.receipt`. Only a real network could test those. The table now runs in about a second.

## Choices

- **A copy keeps up to nine entries of a key.** A list for each key would cost most of a hundred bytes more for each. So the first entry stays in the old map, and a second map has the rest of the few keys that have any.
- **The copies have new file names,** `.python-2` and `.java-earlier`. We first meant to change only the checksum. But a program of a2ceeff6 that shares the folder would then find its copy damaged, apply its horizon, and pay again. `.java-entries` always had every entry, and stays.
- **A cancellation reads the rest of the book for its one key,** page by page, and keeps nothing. A second, whole copy would have been less code. But a bank has a horizon because its book does not fit in memory.
- **Only a conflict searches twice.** "Applied" may come from a copy that is 10 s old. A key without a paid entry cannot give that, so the copy catches up before any record is fetched. A paid entry may still turn out to be a conflict, and only then is the search repeated.
- **Java's `Book.search` is no look-up.** The gateway searches aliases and refund numbers, which a payment claims beside its own reference. By the table each of those is a conflict, which would be synced, and so stay used up after a loss. So `Book.search` makes the same choice with every payment counted as the caller's, and `Outbox.lookUp` gives the final answer for a reference.
- **Python's `cancel` raises `Cancelled` for an undone key.** It returns a record, and there is none. The note that carries the key over may not exist yet, and the key's entry may be a later fee, whose record says `paid`.

## Wrong guesses

- By the table, the repeat of one's own note is "applied", and is not kept. We followed that in Java, and two of the gateway's tests paid a rejected transaction's twin after a loss: it marks aliases by plain notes. Java keeps every note, as it did.
- We first took the copy's time to be the horizon whenever one was given. Then a folder whose book was short enough to be read whole recorded a horizon that it never needed. A copy now says whether it has left anything out.

## What it cost

Whole processes of [`sdk/bench`](../sdk/bench), old and new in turn, three times each, against four validators of a2ceeff6. All ran on four cores of a machine that was shared and busy, so differences of a fifth mean little. Times are in seconds.

| outbox | job | a2ceeff6 | now |
|---|---|---|---|
| Python | one payment | 0.39, 0.31, 0.35 | 0.35, 0.40, 0.39 |
| Python | 6,000 payments | 2.40, 2.18, 2.25 | 2.40, 2.56, 2.29 |
| Python | their repeats | 1.90, 1.98, 1.83 | 2.18, 1.99, 1.95 |
| Python | 6,000, with fences | 2.24, 1.99, 1.81 | 2.41, 2.09, 2.11 |
| Java | one payment | 2.28, 3.28, 2.53 | 2.83, 2.51, 2.51 |
| Java | 20,000 payments | 7.73, 6.36, 6.72 | 7.77, 5.45, 5.05 |
| Java | their repeats | 6.20, 5.49, 4.88 | 5.88, 6.59, 4.37 |
| Java | 20,000, with fences | 6.38, 5.45, 11.18 | 6.42, 9.56, 8.59 |

Python pays about 6% more slowly, or 2,500 a second for 2,670. Java's wall time is within the noise, and its processor time is 7% higher: 16.6 s for 15.6 s.
An earlier round, beside a build, was worse: 2.37, 2.77 and 3.00 for 2.36, 2.23 and 2.44 in Python, and 9.13, 9.38 and 10.91 for 7.70, 8.38 and 11.64 in Java. For the repeats, the programs were given fixed references.

On a network of the first release, each key also costs a name in the folder: 20,000 files for 20,000 payments. A folder of an earlier release reads its whole book once.
