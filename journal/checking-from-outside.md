# Checking a run that is too large to move

**The problem.** A run of 150,000 transfers a second for 45 s on 50 hosts leaves 6.75 million
receipts with the clients, and a log of 3.4 GB on each of 100 validators. P1 and P2 are about every
byte of every honest log, and we could copy only about a megabyte from each host.

**The options.** Sampling would miss the one lost transfer that the check exists for. Comparing the
validators' own result roots would take their word for it, and would not show that the bytes can
still be read. Moving the records to one host is 60 bytes a transfer, 400 MB.

**What won.** Every host reads its own validators' whole logs over loopback, replays one of them,
and holds it against its own clients' receipts. What leaves the host is a running hash at the end
of each block. If the hashes agree, then a receipt found in one log is in all that are long enough.
Blocks are the right places for the hashes, because every log ends at one, however far it has got.
The only work that is split is verifying the signatures of transfers that a host's own clients did
not make. Gaps between receipts merge as one flag for each 10 ms, and latencies as histograms.

The summary of a run of 3 million transfers on 4 validators was 245 KB. Reading back its 12 million
entries and judging them took 20 CPU-seconds in the checker's process.

**Why `check` is a step of its own.** A shard cannot know when the others have had their last
receipt. Waiting for the last deadline costs 50 s a run, and waiting for a quiet log never ends
under a flooder. Whoever drives the hosts already knows when `load` has ended on all of them.

## Faults without privileges

The kernel that we had offers no traffic shaping, and a test should not need root. So delay and
partitions are TCP relays in user space. They tell callers apart by the loopback address that was
dialled, which takes 200 ports at 100 validators in place of 20,000. A relay cannot lose a packet,
and stalling a stream now and then would only have imitated loss. A classic socket filter that drops
at random loses real packets, and any user may attach one. The retransmission then takes a loopback
round trip and not the real one, so loss on the reference network has to be measured on real hosts.

`kill -9` is no power loss: the kernel keeps what was written, and closes the connections politely.
So a validator that may lose power holds unsynced writes in its own memory, and the relay holds back
the close.

**A test that proved less than it seemed to.** The first real-process test of liars had one
validator tell six kinds of lie in a row, the lies to clients last. Every promise held, but no
client had caught a false answer: they had all rightly left that validator seconds before. It was
seen only because each fault has to show what it did. Lying to clients now has a run of its own.
