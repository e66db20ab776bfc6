# upgrade-21: `localnet` stumbles over a recent amendment

**Found by** tests of members' procedures and of the operator's tools, as two leads. Both repeated.

| after | it showed | cause | fix |
|---|---|---|---|
| the removal of a founder | It stayed at "Starting 4 validators", although payments worked. | It waited for every founder to be ready. | It waits for the newest committee. |
| a lowered `max_deadline_ahead_ms` | After the upgrade, a transfer with 15 s to live was refused as `deadline_passed`. | No amendment is accepted for a while (G14), so the upgrade dated its block up to 90 s ahead. | It refuses, and says how long to wait. |

**Tests,** in `upgrade_verdicts`: `localnet_upgrades_a_network_that_has_removed_a_founder`, and `g14_the_old_log_is_not_ended_with_a_block_that_is_dated_ahead_of_the_clock`.

**Cost.** That wait: under twice the former limit.
