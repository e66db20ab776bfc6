# One line for all reads of the Rust client

**The problem.** A task is many small reads. Each had its own patience and began with the same validator, so one that was silent, or short and just in time, cost every one of them (turncoat-1, -2, -5 and -6). Only long reads remembered anything, and that was who had won last: the liar.

**Options.**

- A clock and a count of items for each task, passed to every read. A feed's catch-up is a new task every few seconds, so the liar would cost each one its patience. Every read's signature would change too. Not built.
- One order of validators for each client, in which whoever has been slow goes last. Python and Java have that. We chose it, and deleted the last winner.

**Who goes last.** One that was silent for 250 ms when a hedged read ended, or failed after as long. One that a later starter overtook in a long read. One that gave a part of a book at under 16,384 entries a second. One whose "pending" in bulk was refuted.

A wrong verdict only changes the order, and never drops a validator. But the preferred validator, or one with a token, gives higher limits than the rest. So those come back after 4 s, which doubles up to 64 s. The preferred one is not moved for silence, since in an overload it is the slowest.

**Numbers,** with one liar of four on a shared machine, are in each bug's note.

**What is left.** A liar that gives whole answers just in time still adds up to 2 s to each long read, and 0.5 s to each other. That delays a task, but not by more for a longer book.
