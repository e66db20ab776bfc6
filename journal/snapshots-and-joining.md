# Snapshots, restarts and joining

P6 allows 10 s from a restart to the next receipt, and a validator that joins must not take as
long as the ledger is old. Figures are from the commands and the busy machine of
[the ledger's entry](ledger.md), unless another is named.

## Taking one without a pause

Copying the accounts is 224 MB under the lock. Instead the height is pinned, and each account is
wound back to it through the recent movements, 16,384 accounts to one hold of the lock. Reading
all of it takes 0.2 to 0.3 s in all.

Only accounts that have moved are written. The ids are the bulk: after 40 s at the target, with
60 s deadlines, a snapshot was 220 MB, and is 178 MB with positions stored as gaps. One every 10 s
adds about a quarter to the bytes written, though not to the bytes kept. All validators write
theirs at the same moment, so the writing is paced to about 40 MB/s. We did not measure what an
unpaced burst does to latency.

We considered leaving the ids out and reading them back from the last minute's execution records.
Snapshots would shrink to a third, but one damaged record would then spoil both of those kept. For
the same reason a snapshot carries its own copy of the blocks that ordering needs.

## How often

At first a snapshot was due every two million transfers (2419a40). A restart just before the second,
on a real disk with 4,000,000 wallets, took 1.8 s to open and 3.9 s to replay 1,725,000 transfers.
Reading and hashing the next block on a second thread (2bcf73b) made that 2.2 s.

That looked safe, and was a wrong guess. With four validators killed at once on an overloaded
machine, the first receipt took 14.4 s. A fixed amount of work is only short on a fast machine.
Replaying is usually a small part of what a validator does live, so a
snapshot is now also due every 10 s, if an eighth of that work has been done (b851db5). Without that
floor a quiet ledger would rewrite every account that ever moved, every 10 s.

It did not rescue that run. Repeated once, with the machine eight times oversubscribed, the gap was
13.8 s: each thread got so small a share that the executor was the limit of live traffic too, and
then a replay is no faster than what it replays.

## Joining by starting again

A fetched snapshot could have been swapped into the running validator. Ordering, dissemination,
the chain and the signatures each hold state tied to a height, and work in flight for it, so each
would have needed a second way to begin that is hardly ever used. Writing the file and starting
again uses the way that every crash test already covers. It costs one more start, 1 to 2 s, on a
validator that was behind anyway. On small real processes, with the restart 0.65 s after the wiped
validator came up, it was ready after 2.1 s and had the whole history after 5.7 s.

The first version waited 500 ms before asking for offers. Ordinary catch-up had by then executed
the first blocks, which changed what counted as far behind, so whether a wiped validator joined was
a race. It now asks each peer as the link comes up.

## Filling in the past

The obvious way is a second ledger that executes from genesis. It doubles the memory, and brings
the newest history, which clients want most, last. Instead each execution record holds the hash of
the one before. The first record that a joiner makes itself thus vouches for all below it, from any
single peer, newest first. The same chain repairs one damaged record.

Id runs are made again from the batches and not fetched. A bank that gives a million transfers one
deadline makes a run too large for a message, and the batches have to be read anyway.

The first sweep kept 128 blocks in flight and needed 96 s for 200 s of history at 20,000 transfers a
second, which failed a check. With 1,024 it needed 53 s, and a stall of 10 s or more after the join
turned out to be answers dropped by a link (both are in [the register](bugs/register.md)). With that
mended, and 4,000,000 wallets, a wiped validator was ready 2.1 s after starting from the snapshot,
and had a minute of history 16 s later. That is only a few times faster than the history was made.
Filling in has not been timed at the target's rate, or over long distances.
