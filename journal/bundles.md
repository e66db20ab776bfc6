# Bundles carry their headers

## The problem

With statements, a batch costs no BLS signature. That was 0.42 cores with 100 validators. But nobody can prove that a statement reached the leader,
so a leader cannot owe one. An author needs a second way, which ends in one certificate that it can show to everyone. We call it a bundle.

## Is a bundle a stored batch?

| | a batch that holds digests (the plan) | **at most eight headers, which travel with the certificate** |
|---|---|---|
| one bundle in a block | 200 bytes, for any backlog | up to 800 bytes |
| a block with one of every author | 20 kB | 80 kB. A full block had 66 kB before |
| who knows what a block orders | whoever has fetched and read its bundles | whoever has the block |
| code after the commit | about 40 places need a second look-up that can fail: the executor, cuts, chunks, trimming, the archive, repair, the audit | they call `Block::batches` |
| a batch that is ordered both ways | the executor must skip it, and remember that across restarts and joins | voters refuse the repeat, as before. A block has a bit for each header of a bundle |
| expiry | must wait for execution, and a bundle's dates must lie within its batches' | as before |
| a withheld bundle | two fetches in a row | there is nothing to withhold |
| a long backlog | one block | eight batches of an author in each bundle, unless statements order them |

The sizes are computed. We built only the second. The first wins only on a long backlog, and grants now bound that in bytes. To bound it in batches too,
each unordered batch beyond eight adds an interval before the next. The count then grows with the square root of an outage's length, and nobody stops sealing.
In a script whose leader orders nothing but bundles, no transfer waits 2 s, with 4 validators or with 100.

We thought of sixteen headers, so that a bundle could always name everything. Candidates would then have 140 kB, and an election's window is 350 ms.

## When checkers fall silent

An author used to put the transfers in a second batch, so everyone received and stored them twice, and the first batch took up its quota for 30 s.
Now its next bundle names more checkers, which read the batch back and check it. A bundle's `excused` can only add checkers.
The trap is that a stored batch used to count as checked. It does only if its own header names us, or a block has proven it, so a restart loses nothing but a repeated check.

An author also got a share from everyone for every batch, and from those it told slow checkers from dead ones, with seven numbers. It gets none now.
We rejected an unsigned "I have it" for each batch: that is 1,200 more messages a second, each way. In its place:

- Checkers are chosen from those whose statements ordered the last batch.
- Checkers get as long again as the bundle's quorum took. That needs no number. Liars cannot stretch it, and overload does, as it should.

**What we gave up.** A slow member of a bare quorum is no longer spared the checks, since nothing measures it. A single checker that is a second behind the rest now costs 30 s of 67 checkers for 40.
And a server now holds backlogs back only when its own batch is 500 ms late, where it did so at a round trip and 150 ms.

## How often

An author keeps its bundle until that is certified. To seal a new one every 500 ms, as planned, would throw the shares away just when they take longer than that.
A certified bundle is made anew only for another late batch, or after 2 s.

In the simulator, with 100 hosts and 150,000 transfers a second, one run of 25 s without faults: a validator made 41 BLS signatures and 51 checks a second, for 1,197 batches and 12 blocks.
Each batch had cost it one signature. Bundles and their shares were under 0.1% of the bytes. That run had p50 648 and p99 832 ms, so bundles and statements alone **did not shorten the wait**. It was made before the sealing beat was tuned.

The files that collect, certify and fetch went from 45 named numbers to 30.

## What the tests found

- A block's body can take six times its bytes once decoded, if a liar fills it with empty sheets. The memory plan allows 2.33. A block now keeps its body encoded until somebody asks for it.
- Blocks were counted by their batches in the bound on the backlog. One with no batch can now have 200 kB, so they are weighed by size too.
- With blocks every 2 s, a batch was late only after 6 s. If it lived for 10 s it was then about to expire, so it was never bundled, and P6 broke after a partition (seeds 31 and 33 of that test). The wait is now 2 s at most.
- The flooder that keeps within its cap reached only 13% of it among seven validators. We first blamed the length of a statement's row, and were wrong.
  It was the leader, and its honest half knew nothing of the extra batches, so only bundles ordered them: sixteen a second. It now sends fewer and larger ones there.
