# records-2: a validator with a slow clock served expired passes

**Found** by a check of clients' records under faults.

**How it showed.** With its clock two days behind, a validator gave an expired pass a payment that it dated 35 s after the expiry.

**Cause.** The expiry was compared only with the machine's clock.

**Fix.** It is compared with the later of that and the date of the newest executed block, also after the read. The block's timestamp would not do, since that can be far ahead of the clocks.

**Test.** `a_pass_has_expired_once_the_ledgers_date_says_so`.

**Cost.** None.
