# Three clocks: uptime, the date and the ledger's time

## The problem

One `Timestamp` drove timers, dated receipts and judged deadlines. It could never go back, and seven rules (T1 to T7) nursed it.

| fault, at 0ee91255 | how we knew |
|---|---|
| After one start with the clock 20 h ahead, new receipts stayed 20 h ahead. The statement for the true hour left the payment out, and said "Proven complete" (outages-10). | a real validator with a shifted `clock_gettime` |
| Setting slow clocks right stopped payments for a quarter of the step: 24 s for 95 s, and 60 s for 240 s. Each validator waited for f+1 others to go first. | an outside checker, and a localnet |
| A validator restarted itself to bring its timers back from the future. With a bare quorum, the others restarted for one that had rebooted (outages-15). | [a review](bugs/outages-15-a-bare-quorum-restarts-in-turn.md) |

## What we built

- **`Uptime`** is a type of its own, so the compiler found every place where a timer met a date. Only an author's pace stays on the ledger's time, since peers judge it by the dates on its batches.
- With timers apart, a validator's reckoning of the ledger's time may step back. So validators that have parted from their system clocks simply take the median of a quorum's reports.
  That replaced the restart, the note on the disk, its thread, the boot id, and the speed of three quarters. A healthy network sends no reports.
- **A block has a `date`** while the ledger is ahead. It is encoded behind a marker in the timestamp's place, so everything without one keeps its bytes.
- **No date is after its timestamp.** That one inequality keeps the proof of a statement as it was: walk back to the first *timestamp* before the period, and then select by *date*. No index by date is needed.

| case, on four validators unless it says so | before | after |
|---|---|---|
| clocks 95 s or 240 s slow are set right | no receipt for 24 s and 60 s | 5.2 s for both (one run each, debug build) |
| one validator, 20 h ahead and then right | dated 20 h ahead, and missing from its statement | the true date, and listed |

## What we rejected

We built none of these. Each fell to an argument.

- **Eras, so that a client with a true clock can pay while the ledger is ahead.** This cannot be done while ids keep their bytes. Say a payer signs X with a deadline a minute past the true time, while all clocks are an hour ahead.
  No validator can tell this from a run with right clocks, so they must sign "expired", and the payer pays anew. X must then never take effect. Once the clocks are right, X looks just like a new transfer with that deadline.
  To tell the two apart, a quorum would have to remember each id that it has called expired. But f+1 sign that, of whom one is honest, and any stranger can ask about any number of ids.
  So the test now demands the opposite: such a transfer is refused, called expired, and never paid. Clients follow the ledger's time (K7).
- **A date that runs ahead of the ledger's time,** so that payments go on while a large jump waits for its confirmation. It would end outages-11, and it was our first design. It has three faults.
  A time server that is a year ahead would put that year on receipts, where now it stops them. A statement could no longer stop at any timestamp, so balances would have to sign the greatest date so far, in a new format, for a year.
  And to take deadlines by the date, validators would hold ids beyond their memory's bound.
- **A wait that grows with the jump, below a day.** Clocks that go from wrong to right look just like clocks that go from right to wrong. Any wait of over 10 s breaks P6 for the first.
- **Freezing the ledger's time between blocks,** in place of the median. A liar can get a block certified one skew ahead, which frozen voters would never reach.
- **Standing still while ahead,** which would halve the wait of a client without an SDK. Nothing would expire meanwhile.

## What it costs

- A quorum's false jump of up to a day is now followed after 4 s, not after a quarter of its size. Receipts have a false date until the clocks are right. A client that ignores K7 is then shut out for twice the jump, and rate caps are halved as long.
- If a quorum's clocks are falsely *behind*, receipts now show that date. It cannot be told from a correction.
- outages-11 stayed: after an outage of over a day, f+1 operators had to confirm the date. [That is now 30 days](own-clock.md).

## Wrong guesses

- We first meant voters to check only that a date is near their own. A liar could then set it back by seconds, into a period that a statement had just closed. So dates must rise, unless the parent's is further ahead than a liar can put it.
- The median led a validator back to before its own jump, by reports that were a second old. A unit test found it. A jump now clears the reports.
- The median alone lets liars keep two groups apart, by telling each that it is right. A final block now pulls back whoever is far ahead of it.
- We thought that the SDKs needed no change to their clocks. With real processes, a `send` that began while a bare quorum was still recovering took 31 s. It could not read the ledger's time, fell back on its own, and signed a transfer that had expired already. The SDKs now repeat that reading for 10 s, and the same run takes 2.3 s.

## What the simulator found

Its wide seeds never put a quorum's clocks less than a day ahead. For a hunt we made every seed do so, by 5 s to an hour, among its other faults. 50 of the first 520 seeds failed. We read twelve, and found three reasons:

- Two validators started with clocks 100 s ahead, and made no block. With right clocks, their median kept them ahead, and they refused the third's blocks. Now only a final block can keep the ledger ahead of the clocks.
- The Rust SDK kept sending transfers whose deadlines the ledger had jumped past, most urgent first, and newer ones waited 40 s behind them. Now f+1 answers of `deadline_passed` end a transfer.
- The load had ended, and only transfers that the jump had expired were still waiting. The checker takes that for a gap in receipts. We lengthened the hunt's load to 45 s.

After those three changes, 2 of 520 failed, both for the last reason.
Then 2,350 fresh seeds of the usual kinds passed: 1,500 drawn and 700 with `--wide clock-jumps` on four validators, and 150 with handovers as well on seven. The longest gap was 7.7 s.

## A test that could not restart

`t3_one_validator_that_was_down_for_days_needs_no_operator` failed once. We first blamed the jump of the clocks, but over 1,000 runs of it passed. With a late start on full cores, 6 of 359 hung.
A jump of two days now makes a cut with a checkpoint, so the validator could join from it. A join ends by restarting the process, and these tests have no process. Their harness now sets a lead that no checkpoint has,
so the validator catches up block by block, as it did at 0ee91255.
