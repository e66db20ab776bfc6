# abacus-5: a restore of the machine posted an acknowledged credit

**Found by** a test of the connector's fixes from outside. No release has had it.

**How it showed.** A wallet was funded during `--unwatch`, and the bank acknowledged that. The database and the file beside it were restored to before. The feed did not stop, and the webhook got the funding.

**Cause.** Nothing outside the machine knew of the acknowledgement.

**Fix.** An acknowledgement leaves a note of each stretch on the ledger. A feed that reads statements looks ahead for such notes before it files, at each start and whenever its database has gone back. For one that it lacks, it stops and asks again. [The design](../what-an-acknowledgement-covers.md) says why it must look ahead. What remains is [abacus-7](abacus-7-a-whole-restore-forgets-an-unanswered-gap.md).

The cure for a lost call has a `from`, and so files acknowledged movements from there on. Its message now says so.

**Test.** `a_machine_that_is_restored_to_before_an_acknowledgement_asks_again`. The script that showed it now holds.

**Cost.** An acknowledgement of a stretch needs a key with an account, and takes a receipt for each. Such a feed reads the group wallet's unfiled statement twice, and files nothing until the first reading has ended. Without a group wallet, that goes for all its wallets. Not timed.
