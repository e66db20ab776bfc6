# cashbox-3: the check of zeros used up another reference

**Found by** a test of `pay-file` from outside. No release has had it.

**How it showed.** `000123` was paid, and a dry run passed another payment under `123`. A loss undid the first, and its repeat was refused for good.

**Cause.** The check asked about each other spelling with an order. That is a conflict, which the folder keeps through a loss, although nobody had heard it.

**Fix.** It asks by a look-up.

**Test.** `the_check_of_zeros_uses_up_no_other_reference`. The script now holds.

**Cost.** None.
