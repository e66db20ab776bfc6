# clients-95: a verified statement closed with a later balance

**How it showed.** The new fuzz target `figures` failed on its own sound example, whose date happened to lie a week ahead.

**Cause.** A date that the verifier's clock has yet to reach closes no period, so a statement's end is moved back. The client did that before it chose the lines, but `Proof::verify` only afterwards.
So `tidewater verify` showed the earlier end, with the lines and the closing balance of the later one. It took a verifier's clock that was over 5 s behind the proof, or an edited `until` while the ledger's dates were ahead.

**Fix.** Both use `AccountStatement::closed`, which shows the later payments apart, as `post_dated`.

**Test.** `figures` in `lab/fuzz/tests/slice.rs`. One of its examples is dated a thousand years ahead.
