# iso-7: an invalid return did not stop its message

**Found by** a test of the gateway from outside.

**How it showed.** A return had a malformed date, a contradicting `RtrdInstdAmt` or a tenth of a cent. It stayed `PDNG`, and the rest of its message was paid.

**Cause.** Those were checked only while paying, where every error means `PDNG`.

**Fix.** Every return is checked, also against its currency and its payment, before any is paid. An amount of zero is invalid too.

**Test.** `OriginalsTest.anInvalidReturnStopsItsMessageAndSoDoesAnotherSalt`.

**Cost.** None.
