# witness-1: an order was paid after its cut-off

**Found by** a check of clients' records under faults.

**How it showed.** All clocks had been an hour ahead, and were right again. An order of `--valid-for 5s` was paid after 8 s, and after an outage of 30 s it was paid after 33 s. A hold of 20 s was settled after 30 s.

**Cause.** Lives were added to the ledger's time. While that is ahead it runs at half speed, and it stood still while the validators were down.

**Fix.** The ledger's time now counts an outage at half speed too. So a client can turn real time into a deadline: `deadline_at` in each SDK, which `--valid-for` uses. A firm signs no stranger's order that would bind it for longer than the limit in real time, with 4 s of slack. Holds [go by the date](admitted-10-fast-clocks-ended-every-hold.md). [The options](../real-time-limits.md) have their own entry.

**Test.** `k7_a_cut_off_passes_in_an_outage_while_the_ledger_is_ahead`, `t3_a_ledger_that_is_ahead_goes_on_at_half_speed_in_an_outage`, `k7_a_strangers_order_may_bind_for_only_a_minute_while_the_ledger_is_ahead`, and a test of `deadline_at` in Python and Java.

**Cost.** Validators whose slow clocks are set right by a restart can leave the ledger's time up to 62 s ahead, for two minutes. A client whose own clock is slow gets as little as half of the life that it asked for.
