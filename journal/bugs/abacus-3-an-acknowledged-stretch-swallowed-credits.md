# abacus-3: an acknowledged stretch swallowed credits that had been filed

**Found by** a test of the connector's fixes from outside. No release has had it.

**How it showed.** A wallet had `--unwatch` twice, and an ordinary credit in between. After a lost database and an acknowledgement, that credit was never filed again. Two gaps of a2ceeff6 did the same through a restore of PostgreSQL.

**Cause.** Each wallet had one stretch, which four places widened to take in the next.

**Fix.** By [the rule for omissions](../what-an-acknowledgement-covers.md), stretches stay apart. One goes on only where the feed has gone on from its very end. Each survey cuts out the positions at which the wallet has been filed.

**Tests.** `a_credit_between_two_omissions_is_filed_again_by_a_new_database`, `a_credit_that_was_filed_is_not_acknowledged_with_a_stretch_that_was_passed_again`. The script now holds, and so does the one with the real a2ceeff6 and two copies.

**Cost.** A row for each time under `--unwatch`. A feed that goes back over n filed movements of such a wallet later surveys up to n + 1 parts, one after another. Not timed.
