# connect-5: other respellings were paid twice

**Found** by a test of `pay-file` from outside.

**How it showed.** Long numbers with decimals, mirrored dates, misread encodings, fractions, and `777` after `000777` with a corrected amount.

**Cause.** The check listed respellings, kept one spelling for each value, and compared amounts.

**Fix.** [Telling references apart](../telling-references-apart.md). The listing is deleted.

**Test.** `no_respelling_is_paid_again_with_or_without_the_outbox`, `a_code_covers_one_file_and_no_later_payment`.

**Cost.** Some new rows need a code. Each run with unpaid rows reads the references of all the wallet's debits from its database.
