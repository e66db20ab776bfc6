# reads-4: `at:ADDRESS` was ignored if one other wallet was paid

**Found by** an attempt to break the fixes of what readers are told.

**How it showed.** A payment to Carol alone, whose memo named Bob's customer, had that customer in her feed.

**Cause.** The fix of twice-2 preferred the only payee to the named one.

**Fix.** A named wallet comes first, and a mistyped one names nobody.

**Test.** `a_memo_that_names_another_wallet_is_not_for_the_only_payee`.

**Cost.** None.
