# A signer outside the validator's disk

**The problem.** Three of four validators were restored with `cp`, marks included, and gave a second verified receipt for one position. We had patched the mark's file four times
to notice copies by their time of birth. That could never see a disk image, and it halted a network whose intact folders were merely copied.
If all that a validator can read is rolled back, a restore looks like a power cut. So something outside the machine must remember.

## What is outside

| option | verdict |
|---|---|
| A witness that holds only the mark | The least change: one call in the thread that syncs votes. But the key stays in every image and backup, so retiring it erases nothing, and a copy that is started without its witness signs anyway. Not built. |
| The signer behind the old blocking `Signer` trait | No change to the state machines. But the core thread would wait a round trip for each proposal and result, and hang while the signer is away. Not built. |
| A lease for the newest process | A stray twin would then throw the healthy validator out. Not built. |
| **The signer holds the key, and runs `Rules` itself** | Chosen. All copies of a validator together can sign only what one could. The check is `Mark::after`, of 20 lines, and the simulator runs it too. |

The state machines lost their key. They emit `Action::Sign` and later hear `Input::Signed`. Ordering already held each vote until its record was synced, so it now holds it unsigned.
The changes beyond that were a candidate in two steps (ticket, then block), and one job fewer in dissemination.

## Smaller choices

- **While the signer is away, requests fail at once.** A queue would replay thousands of stale batch shares when it returns. So each part asks again by its own timer.
  One trap: the signer refuses a vote whose parent vote it never saw, and would go on refusing for the whole round. So a validator times out when a vote is lost, and L8 gives it a new round.
- **Four connections,** for votes, blocks, batches and reads, each with a thread at the signer. Requests are pipelined, and those that have arrived share one sync.
- **Results are signed ahead,** during the vote, and held until the commit vote is signed. Signing them afterwards would have added a fifth round trip to each transfer.
- **The two syncs of a vote stay in series.** In parallel, a power cut could leave every mark ahead of every voting log, and the network would halt.
  That could be mended by giving the signer the certificates too. It would save two syncs of a transfer's five, and is not built.
- **Each loss of a mark has a random number,** which a request must repeat. Without it, a validator that woke from an old image of its memory could use a fence from before the loss.
- **A retired link key may still read the mark.** The first plan erased it with the voting key. A validator restored to before its key change could then never hear its mark, and so never take the handovers.
- **A failed erasure does not close the link.** At first it did, as any error does, so a read-only key file would have cost the new key all its votes.
- **The turn at maintenance** moved from the mark's file to the data folder. A wipe should end it anyway.
- **Test networks run each signer inside its validator's process,** with the same TLS and its own folder. So no script needs another port or process, and the lab's CPU figure still includes signing.
- **Founders must have signers, and newcomers need not.** Without one, the founding looks just like a restore of all to the ceremony.

## What it costs

Four validators, their signers and the load on four cores, unoptimised builds, 2,000 transfers a second for 15 s. Three runs each, in turn, with every answer checked.
The machine was overloaded by other work, and these four cores were full too.

| | a vote's syncs and signature, ms | a batch's signature, ms | p50, ms | p99, ms |
|---|---|---|---|---|
| before (the parent of 57eadbc7) | 1.3 to 1.5, and 0.4 to sign | 0.4 | 104, 84, 88 | 199, 175, 142 |
| signer in the validator's process | 2.7 to 3.9 | 1.0 to 1.1 | 119, 123, 105 | 263, 279, 181 |
| its own process, on loopback | 2.7 to 3.2 | 1.1 to 1.2 | 132, 118, 121 | 284, 247, 195 |
| the same, with 1 ms added to the round trip by a relay | 4.3 to 5.3 | 2.6 to 3.0 | 165, 111, 124 | 352, 175, 236 |

A transfer waits for four signatures. Measured directly, they take about **4 ms more on loopback, and 10 ms more through the relay,** which itself adds 1.6 ms a call.
At 20 transfers a second, one run each, p50 rose from 32 to 39 ms.
On the full cores it rose by about 30 ms, which is far more than I had guessed. My reading, not confirmed: each signature now wakes three more threads, which wait for a core, and L2 then makes one block at a time.

In the simulator, with 16 validators on five continents and 12 seeds, p50 rose from 429 to 434 ms, and p99 from 514 to 519. There a round trip takes 0.5 ms, and the mark's sync used to be free.
A signer took 6 to 8% of a core for about 300 signatures a second, and 40 MB.
