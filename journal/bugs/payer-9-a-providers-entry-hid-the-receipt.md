# payer-9: a provider's older entry hid the receipt of a paid exchange

**Found by** a test of the command and the SDKs from outside.

**How it showed.** A provider had paid its own `INV-42`. A customer's exchange `INV-42` was paid. A machine that named no payer repeated it, searched both books, and heard the final "conflict".

**Cause.** The search chose the oldest paid entry before anything was compared with the order.

**Fix.** One function chooses and compares. An applied transfer that the order repeats comes first (O1). [The design](../one-place-says-final.md) has the options.

**Test.** "a provider's older payment" in the table of `sdk/once.json`, and the scenario "a provider's older payment hides no receipt".

**Cost.** None: both records were read before too.
