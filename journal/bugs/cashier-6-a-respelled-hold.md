# cashier-6: `pay-file` pays a settled hold's respelled reference (open)

**Found by** a test of the clients from outside. It has no fix or test yet.

**How it shows.** The hold `000777` was settled, and the row `777` was then paid. The tester traced that to `doubts.rs`.
