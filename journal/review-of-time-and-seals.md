# A review of time, seals and kept handovers

A review attacked [the three clocks](three-clocks.md) and [seals and old receipts](seals-and-old-receipts.md).

## Found and mended

| fault | mend |
|---|---|
| A payment that wrong clocks had dated in the future was a line of every statement without an end, so chained statements repeated it. | Lines lie within the period. |
| Validators set a date back from 6 s ahead, but clients let a date up to 20 s ahead close a period. Later payments then fell into a period that was "proven complete". | The clients' limit is 5 s. |
| `Receipt.verify(proof, id, genesis)`, the documented call in Python and Java, ignored the handovers that the client had kept. Retired keys could still forge for it. | It reads them. |
| Retired keys of version 1 could forge receipts and "expired" for ever. But every root covers all blocks since genesis. | Any later handover with a root ends their proofs. |
| With genesis in a read-only folder, a client worked until the first handover, and then stopped. | It uses the user's state folder. If it can write neither, it fails at its start. Verifying offline needs neither. |
| Python encoded the greatest timestamp like the marker of a date. We found no forgery that this allows. | It gets the marker too, as in Rust. |

For the first, we weighed three other ways:

- **Leave the payment out.** Whoever reads the statement would think it unpaid.
- **Stretch the period to its date.** The next statement would skip every payment until then.
- **Date it at the block that corrected the clocks.** That is closest to the truth, but a client would have to search the chain for that block.

So the statement shows it apart, as `post_dated`. The price: a client whose own clock is over 5 s slow finds its newest payments there.

## What held

- **Liars and time.** The new `misdate` adversary reports false clocks, and as leader adds an error to each timestamp and date: just within what voters accept, or beyond.
  It ran on four and seven validators, with the ledger 0 s, 15 s or an hour ahead. All 240 seeds passed. After a minute the date was at most 1.6 s off, and the ledger's time 0.9 s.
- **Receipts after trimming.** Four real validators with cuts of 10 s trimmed their logs, and moved their older chunks to the archive. Python fetched and verified 101 receipts, 75 of them under a seal, and Java one of those.
  Both proved the same statements. That held after a restart of all, and under a later handover.
- **Encodings,** by reading. Each tree's leaves have their own prefix. To read a configuration with `max_new_accounts` as one without, or the reverse, takes four million currencies.
- **Seals,** by reading. Any later cut's seal replaces a missed one, so they stall only while no quorum is within 64 cuts.
- **`deadline_passed` from f+1** ends the Rust SDK's sending, but "expired" still takes f+1 signatures.
- **systemd.** No code calls `adjtimex`, so `ProtectClock` does no harm, and the unit no longer requires the archive's mount.

## A check that was wrong

Wide seed 20216 on four validators failed with "keeps a wrong time". That validator was cut off for good. Its clock went 5 s back, which it followed, since its newest block was older still.
The return then looked like any false jump, and T2 forbids following one alone.
The simulator's check keeps its limit of 60 s, for every validator that hears a quorum.

## Left as it is

- A quorum's false jump of up to a day is followed after 4 s. It cannot be told from a correction, which P6 gives 10 s.
- Python and Java keep sending a transfer that a jump has expired, until its deadline by their own clocks. That delays its "expired".

We did not examine 100 validators with wrong clocks, or delays of over 2 s while the ledger is ahead. Nor did we repeat the hunt in which 2 of 520 seeds failed.
