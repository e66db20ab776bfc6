# flake-once: a scenario's cut-off raced its answer

**Found by** runs of `the_command_pays_once` and `the_sdk_pays_once` on a busy machine.

**How it showed.** Both failed now and then, and passed alone. On two cores beside 24 busy loops, both failed at the same step of "a resolver without an account": `unpaid` in place of `hold_ended`.

**Cause.** The test was wrong. That settlement had a cut-off of 4 s, only so that the wait for its refusal would be short. A starved validator did not judge it within that time. It had then truly expired, and the outbox said so.

**Fix.** The step has the usual life of 30 s, and expects the same. The other steps with that cut-off expect `unpaid`, which an expiry is too.

**Test.** The same run on those two cores now passes.

**Cost.** That scenario takes 26 s more, beside one that takes 91 s.
