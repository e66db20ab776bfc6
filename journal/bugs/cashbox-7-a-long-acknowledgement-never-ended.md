# cashbox-7: a long acknowledgement never ended

**Found by** a test of the connector from outside. The fix of abacus-5 had caused it.

**How it showed.** With 200 wallets and a signer of 0.2 s, the call took 48 s. A caller that waited 30 s could repeat it for ever.

**Cause.** It made one note after another, kept nothing before the last, and was dropped with its caller.

**Fix.** The call runs on a task of its own, and a repeat waits for it. Up to 64 notes are under way, at the signer's pace.

**Test.** `an_acknowledgement_goes_on_after_its_caller_has_given_up`. The script now holds at its second call.

**Cost.** None.
