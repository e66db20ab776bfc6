# handover-1: an order that a handover had made stale was called refused

**Found by** a run of the independent check, once.

**How it showed.** `send --valid-for 3s` exited with 5 during a change of keys, and its repeat was paid. The record had no message. A signer that holds its signature back over a handover, until under a second is left, gave 5 in the same way.

**Cause.** A handover makes a claim stale (B8). The outbox signs again only if a second is left, and the command called every rejection that leaves the key free a refusal. No money was at risk, but the user was told to correct a cause where there is none.

**Fix.** The command shows that receipt, and exits with 6, as `submit` does for `stale_book`.

**Test.** `an_order_that_a_handover_has_made_stale_is_not_called_refused`.
