# purser-4: a member's pass stops the feed for a wallet that has never moved

**Found by** a test of the connector from outside. a2ceeff6 goes on.

**How it showed.** A watched wallet without a key file had `--unwatch` while the pass was away. When the pass came back, the feed stopped, although it lacked nothing. An acknowledgement ends the stop, but a member would be asked about every such customer.

**Cause.** `missing_among` surveys only `payer.wallets`, and takes any other wallet to have moved.

**Proposed fix.** Partition by `client.has_pass_for`.

**Test.** `a_feed_with_a_pass_does_not_stop_for_a_wallet_that_has_never_moved`, marked as expected to fail.
