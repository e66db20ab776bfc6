# known-43: the simulator counted a wait in the SDK as "busy"

**Found by** a review of the checks that had changed.

**How it showed.** The simulator fails a run if a transfer waits 25 s on a stable network without hearing "busy". Three marks came off (3c589697, 81246a05), although their transfers waited as long as before.

**Cause.** The check had two excuses that no real caller hears:

- A transfer counted as told if the SDK was backed up when it came, and had heard any "busy" in the last 5 s. That came with a226576a and 6d747d04.
- It counted as told if a validator had said "busy" to the SDK, which keeps that to itself. This one is older.

**Fix.** Both are gone. Behind the SDK, only its own `Failure::Refused` with the reason `Busy` counts. For every client, the wait is now measured up to the first "busy", so a refusal at the deadline excuses nothing.
A simulated caller that hears "busy" in time sends the transfer again at once. So the SDK's new refusals make no load lighter, and every transfer is still followed to its receipt or expiry.

**What fails it.** One test of [batches-4](batches-4-slow-checkers.md), and the small case of limits-21, which has its mark again.

**Review.** A second reader found it stricter than before 3c589697. One gap stays: the SDK's own "busy" (F16) needs no validator's refusal, and the wait after it is not timed.

**A wrong turn.** At first a refused caller only waited for the deadline. The checker counted that as 42 s without a receipt.
