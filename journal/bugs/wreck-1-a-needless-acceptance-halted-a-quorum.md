# wreck-1: a needless acceptance halted a quorum

**Found by** a test of the loss block from outside, on real processes. That change had caused it.

**How it showed.** One member had accepted a loss that the others did not need. It restarted while another was down, and the three made no payment.

**Cause.** It voted as usual only once a quorum of the others had denied the loss, and each start had to hear that anew.

**Fix.** Once it has caught up under such a quorum, it notes in its data folder that the acceptance has ended.

**Test.** `s14_an_acceptance_that_a_quorum_did_not_need_halts_no_later_start`.

**Cost.** One small file.
