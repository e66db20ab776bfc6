# teller-7: three ways past the check of leading zeros

**Found by** a test of paying once from outside.

**How it showed.** A debt was paid twice under one number: by a resumed run after another run had paid a spreadsheet's copy, by two rows of one file, and with 27 digits.

**Cause.** The check ran only for a new run, looked only in the book, and tried up to 20 digits.

**Fix.** It runs for the unpaid rows of every run, compares them with each other too, and tries up to 35 digits, which is the longest reference in ISO 20022.

**Test.** `a_file_pays_no_number_twice_however_long_it_is`, and `a_run_that_has_begun_is_open_after_a_freeze_and_pays_no_other_runs_row`.

**Cost.** An unpaid row with a six-digit reference takes 29 local searches, where it took 14.
