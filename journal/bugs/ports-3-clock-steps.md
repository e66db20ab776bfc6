# ports-3, promises-1, outages-1, limits-1: a clock that was ahead for a second disabled a validator, or the network

**How it showed.** After a jump of an hour a validator refused every transfer for two hours, while `/ready` said 200. If a quorum jumped a year, the network stopped for a year.

**Cause.** The validator's time followed any step forward at once, and can never go back. Nor can block time, or transfers would be paid twice.

**Fix.** T1 to T5 in docs/protocol.md, in one `Timekeeper` that the node and the simulator share. A step forward is ignored until f+1 members bear it out, or it has lasted a quarter of its size.
A start over a day after the newest block needs the operator's word. The time keeps up with committed blocks. A validator that is left alone in the future restarts itself.
While its clock and its time disagree it votes, but fails `/ready` and says why.

**Tests.** `t2_every_validator_serves_again_after_all_clocks_were_a_year_ahead`, the other tests in `clocks.rs` and of the `Timekeeper`, and `receipts_resume_after_all_clocks_were_ahead_and_all_validators_restarted`.

**Cost.** If nearly all clocks were slow and are corrected together, service waits for a quarter of the step, or for restarts. After an outage of over a day, f+1 operators must confirm the date.

**What no rule can do.** A quorum whose clocks go from right to wrong sees just what one sees whose clocks go from wrong to right, so no rule is right for both within 10 s.
We chose the mistake that can be undone. [A false date that is believed all the same](outages-1-blocks-dated-in-the-future.md) no longer stops payments.

**What we rejected.** A fixed wait of some seconds, since a wrong time server stays wrong for minutes. And following a step whenever commits have stopped, since liars can stop them for a while.

**Review.** It found outages-6, outages-7 and outages-8. The test of the stored sample passes `--confirm-date` and checks what it did before. The simulator's test of its clock keeps its numbers.
