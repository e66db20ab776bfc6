# payer-6: with a slow signer, half of Python's `submit_many` expired unsent

**Found** by a test of the clients from outside. It is banks-2 again.

**How it showed.** With a signer of 0.4 s, 80 of 150 orders on an idle network ended as `Expired`.

**Cause.** The outbox signed a whole group before it sent one order, and an order lives 30 s. A group also searched before it waited for the signer, so its heads aged.

**Fix.** What has been signed after 1 s is sent, and the rest is searched again. A group that has waited 10 s for the signer searches again too. All 150 are now paid. Java sends each order as it is signed, and never had the fault.

We did not hold the signer's turn during the search: in an outage, eight groups would then each wait out their patience in turn.

**Test.** `test_what_a_slow_signer_has_signed_is_sent_before_it_has_signed_all`.

**Cost.** With 150 orders or fewer, the signer is idle for one receipt's time in each second. With more, another group uses that time.
