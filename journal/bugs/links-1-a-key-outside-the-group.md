# links-1: a copy does not find what a wallet that it lacks has paid outside the group

**Found by** a comparison of the connector's tests with those of 5a038357.

**How it shows.** A wallet of a group pays a reference with `send`. A copy that lacks that wallet's key file pays the same key from another wallet. 5a038357 answered 409, and a2ceeff6 dropped that assertion.

**Cause.** Links on the ledger once led from each wallet of a group to the others. A group wallet's book has replaced them, and has only what was paid under it. [The specification](../../docs/spec/connector.md#several-wallets) says so.

**Still open.** No fix has been tried. Under private reads, that copy may not read the other wallet's book at all.

**Test.** `a_copy_that_lacks_a_wallet_does_not_pay_what_that_has_paid_outside_the_group` is marked as expected to fail.
