# connect-6, banks-14: a file was paid in part

**Found** by a test of `pay-file` from outside.

**How it showed.** A wallet with exactly the total paid two rows of three, and the third reference was used up. So it was with a daily limit. A dry run then counted that row as one to pay.

**Cause.** The check read the balance, and not the settings. The review knew no rejections.

**Fix.** It subtracts the reserves, and looks at the freeze and at the daily limit of the given keys. A dry run names the rejected rows.

**Test.** `the_reserves_cover_no_row_and_a_dry_run_names_what_was_rejected`.

**Cost.** One more read for each currency.
