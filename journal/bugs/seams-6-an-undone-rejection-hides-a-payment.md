# seams-6: an undone rejection hid a rival's payment

**Found by** a test of the clients from outside.

**How it showed.** A loss undid a told rejection, and another outbox paid the reference. All three outboxes still said that it needed a new one, so their callers would pay twice.

**Cause.** That answer came before any reading of the debits.

**Fix.** They read the debits first.

**Test.** The end of `test_a_rejection_that_a_loss_has_undone_is_not_paid`, through all three.

**Cost.** One reading for such an answer.
