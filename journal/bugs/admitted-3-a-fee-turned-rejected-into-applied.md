# admitted-3: a fee turned "rejected" and "cancelled" into "applied"

**Found by** a test from outside of what the project's own records admit.

**How it showed.** A plain fee of 1.50 bore the reference of a rejected payment, and another that of a cancelled one. Both look-ups then said `applied`, and `cancel` exited with 9. The payee had nothing.

**Cause.** A copy kept one entry for each key, and a paid one displaced an earlier unpaid one. That was the fix of [payback-3](payback-3-a-fee-hides-a-plain-payment.md).

**Fix.** A copy keeps the first entry and eight paid ones. A plain transfer outranks the first entry only if it repeats the order, or pays the rejected payment's payee its amount (O1). [The design](../one-place-says-final.md) has the options.

**Test.** Five cases about fees in the table of `sdk/once.json`, and the scenarios "a fee leaves a rejection final" and "a fee leaves a cancellation final".

**Cost.** Copies have a new format, and are read once more. A repeat of a reference that many fees bear reads up to nine records.
