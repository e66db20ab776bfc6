# known-37: networks before protocol version 5 keep two mended bugs

Found by reading the journal.

**How it shows.** Small holds fill the only room for holds ([holds-1](holds-1-the-room-is-cheap-to-fill.md)). Among 1,000 validators, a block can take 1,136,144 bytes, where a message holds 1 MiB ([ordering-24](ordering-24-a-block-of-a-thousand-bundles.md)).

**Cause.** Both mends change a rule, and so apply only from version 5. The members end both by raising the version.

**Fix.** [G18](../old-versions-only-upgrade.md): this build takes no hold and no payment below version 6. So nobody fills the room through it, and only liars fill their bundles. A block with f full bundles and the others half full fits a message.

**Tests.** `g18_no_policy_ends_and_no_hold_is_placed`, and `l4_a_bundle_of_every_author_fits_one_message_among_a_thousand_in_version_4`, which holds if only the liars' bundles are full. With all of them full it fails, and is marked. `e25_small_holds_keep_out_a_remittance_in_version_4` pins the old rule for replays.

**What is left.** While the old program runs, it has both faults.
