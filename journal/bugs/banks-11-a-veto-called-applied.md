# banks-11: a rejected UETR was called applied

**Found** by a test of the connector from outside.

**How it showed.** The gateway said `RJCT AM04`, and the connector's look-up said `applied`.

**Cause.** A veto is an applied payment to oneself.

**Fix.** The look-up answers `rejected`, with the veto's code. The same test covers a lead: a hold that was repeated with another `expires_in` got the first hold, and now gets 409.

**Test.** `a_veto_is_no_payment_and_another_life_is_another_hold`.

**Cost.** A hold expires up to a second later.
