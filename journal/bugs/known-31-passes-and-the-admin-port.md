# known-31: a former member replays passes, and the admin port has no login

**Still open.** No fix was tried. Found by reading [the design](../passes.md), and shown on a private local network.

**How it shows.** A member is removed, and its own pass is refused. A wallet's pass that it was shown still reads that wallet, for 30 days by default. And the console shows any wallet to whoever reaches the admin port.

**Cause.** A pass is a bearer credential that every validator accepts. The admin port trusts its network.

**Tests,** expected to fail: `test_a_member_that_has_left_cannot_use_a_pass_that_it_was_shown` and `test_the_admin_port_shows_no_wallet_without_a_credential`. That anyone at that port can take a turn at maintenance has no mark of its own.
