# swift-6: capitals give a payment two caps (the connector's side)

**Found** by a test of the gateway beside the connector.

**How it showed.** A payer let its UETR travel in capitals. The payee refunded 1,000.00 through its connector, and returned 1,000.00 more through its gateway.

**Cause.** The connector named the refunds' numbers by the text that it shows to people. The gateway used small letters.

**Fix.** The connector uses a travelling text only if an SDK would have carried it. It also reads the series under the raw text and under the bare 16 bytes, so old refunds count.

**Test.** `a_uetr_in_another_spelling_has_the_gateways_numbers_and_keeps_its_old_refunds`.

**Cost.** A copy of a2ceeff6 that still runs does not count the new refunds of such a payment.
