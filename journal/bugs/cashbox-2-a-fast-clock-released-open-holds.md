# cashbox-2: a connector's fast clock released open holds

**Found by** a test of the connector from outside. a2ceeff6 has it.

**How it showed.** With `--release-expired-holds` and a clock that was 18 s fast, a hold of 40 s was released after 25. A clock that was a year ahead for some seconds released one of three days.

**Cause.** Only the connector's own clock judged the expiry. The ledger does not stop an early release by the resolver, which is the payer by default.

**Fix.** A block that f+1 validators sign must be dated after the expiry too.

**Test.** `a_fast_clock_releases_no_hold_before_its_expiry`. The script with the steady clock now holds.

**Cost.** One confirmed read in each round that has a new or expired hold. While the ledger's date has yet to follow the clock, a round comes every second.
