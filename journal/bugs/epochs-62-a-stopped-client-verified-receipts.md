# epochs-62: a client that had met a forgery still verified saved receipts

**How it showed.** In review of [epochs-60](epochs-60-a-shorter-forged-chain.md). After two valid handovers for one epoch, `Receipt.verify` in Python and Java went on accepting receipts by whichever chain had come first, although K6 says to believe nothing more.

**Cause.** Only new answers passed the check for a forgery.

**Fix.** `Receipt.verify` makes that check too. `receipt verify` already refuses to start beside the evidence.

**Tests.** `two_valid_handovers_for_one_epoch_stop_the_client_and_are_kept` in both SDKs has one more assertion, which failed before.

**What we left.** In Rust, `Epochs::verify_saved` belongs to a plain copy of the chain, which knows of no client. `Network::epochs` now says to ask `Network::forgery` first.

**Review,** by reading. In both SDKs the check comes before anything is parsed, and the old test has only gained an assertion. A caller that passes genesis in place of its `Epochs` is not stopped, since that knows of no forgery.
