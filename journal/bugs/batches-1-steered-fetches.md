# batches-1, batches-2: liars used up honest servers, and steered every fetch to themselves

**How it showed.** With `faults/steer-fetches.toml`, 33 liars of 100 stopped receipts for 12.6 s. A dozen could make a holder deny a batch that it had.

**Cause.** A server believed the size in a request, so 90 bytes spent 1 MiB of its budget. All askers shared one room, and "lacking" was the answer when it was full.
Honest servers thus timed out and went into backoff, while the liars served at once. Then the liars withheld a batch, and its fetchers, who trusted their records
at every attempt, asked one liar after another.

**Fix.**
- The server gives back what it charged for payload that was not there. Each asker has its own room, and loses only its own oldest requests. The request whose turn would end first goes first, so real
  requests for large batches do not delay a small one either. The room for pushes had the same flaw, and now reserves a part for each author.
- After two failures a fetcher asks twice as many peers as it has tried, drawn from the signers whatever their records. Five attempts reach 54 peers.

We charge before the read and refund, and do not charge after it: 33 liars could otherwise start 66 MB of reads on credit.
Drawing every second attempt evenly, tried first, only makes a long stall unlikely, and the draws can be predicted.

**Tests.** `d13_liars_with_the_best_records_hold_a_batch_up_for_a_few_timeouts_only`, `greed::d14_…` and `d6_authors_that_fill_the_room_for_checks_cannot_keep_another_out` in the dissemination scripts. Under `steer-fetches` the longest gap is now 0.43 s.

**Cost.** A batch that is hard to find may arrive several times; at most four batches are hedged at once, within the fetch budget. Busy authors share three quarters of the room for pushes.
