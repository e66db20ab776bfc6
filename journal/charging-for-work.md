# Charging work to whoever asked for it

## The problem

An outside review of 77cd891 found four ways to make a validator work hard for a few bytes. They had two causes.

1. **We charged for the answer, after the work.** A peer's request for 256 old results read 243 MB from the archive and was charged as 49 KB.
   A client that hung up, or sent only junk, got no answer worth charging for.
2. **Everybody waited in one line.** Peers shared two threads, and clients two to eight. A read from the archive holds a thread for 30 ms or more.

## Options for slow reads

We reasoned about the first three and built only the last.

| option | verdict |
|---|---|
| A second pool for "old" requests, chosen by their age | Age is a guess at what has been archived, and wrong when few segments are kept locally. Liars would still hold up an honest refill. |
| Try without the archive first, then move to a slow pool | A failed read reports the data as missing and starts a repair. Every reader would need to tell the two cases apart. |
| Fair queueing on two threads | Nobody knows a read's cost beforehand, and a thread cannot be taken back. Two liars hold both while the archive hangs. |
| A thread for whoever is asking, and time as the price | Built. It needs no knowledge of where data lies, so it also covers a slow disk or a damaged index. |

Threads are started only when needed. A peer's read ends after 250 ms with what it has, and each of its two lines gets 1/(f+1) of a thread (C8).
We chose 250 ms because a validator waits 700 ms for records, and did not tune it. A client's page is paid in advance, and the time is charged on top.

## Junk

Charging refusals to the limit on transfers would punish an honest client twice: its refused transfers would use up the room for its good ones.
So they have a bucket of their own. Being in debt there causes no refusal, because a refusal is the work that we want to save. The client is not read.

## Measured

The review's own scripts, changed only for the new formats, one run each. "Before" is the review's figure, from its own runs. "After" is on three shared cores.

| attack | before | after |
|---|---|---|
| 7 validators, archive 30 ms away: time to be ready after 5 s down, with 0, 1 and 2 liars | 0.3 s with none, 10 s with two | 0.9, 1.5 and 0.8 s |
| a stranger's 16 statement calls on that archive: balance reads by a client with a credential | none succeeded | 99 of 99, median 1 ms, as without the stranger |
| malformed submissions from one stranger, whose limits add up to 2,200 a second | 840,000 a second | 1,331 a second; the other client's median receipt stayed at 21 ms |

## The same fault elsewhere

- Dissemination allowed 16 reads for all peers together. One liar could take them all, and the new threads would not have helped. We nearly missed it.
- A transfer that is sent again long after it was settled is looked up in the archive. That was free. It is now a read of its sender.
- Unknown paths, oversized bodies, empty requests and TLS handshakes were free too.
- The admin port ran on the clients' threads, and reading `/metrics` is not cheap.
- 2,048 client connections could use up a low limit on open files. Clients now get a quarter of it at most.

## What is left

- One client's read is not cut into slices. Two addresses can make other *strangers* wait for a page from the archive, which took 6.9 s above.
- An honest peer that refills from our archive gets the same share as a liar. We have not measured a refill from slow archives with 100 validators.
- `tidewater_work_wait_seconds` for `read-for-peer` includes the rest that a greedy peer must take, so it rises under attack though nobody else waits.
- A wrong token and a call over the limit are refused at once, and are not charged.
