# load-4: after 25 s of lost large packets, a validator's batch lanes stayed dead

**Found** by a test of the validators from outside, under faults.

**How it showed.** Full-size packets from one validator were dropped for 25 s. In the 70 s after that it said `ready`, and paid nothing.

**Cause.** Its kernel had ended those connections without a word. It was their listening end, and the diallers had nothing to send.

**Fix.** That of [core-5](core-5-idle-lanes-die.md): the dialler's next ping is answered with a reset. The first receipt came 0.7 s after the loss had ended.

**Test.** `no_lane_stays_idle_at_either_end`.

**Cost.** See core-5.
