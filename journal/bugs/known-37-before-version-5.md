# known-37: networks before protocol version 5 keep two mended bugs

**Still open.** Found by reading the journal.

**How it shows.** Small holds fill the only room for holds ([holds-1](holds-1-the-room-is-cheap-to-fill.md)). Among 1,000 validators, a block can take 1,136,144 bytes, where a message holds 1 MiB ([ordering-24](ordering-24-a-block-of-a-thousand-bundles.md)).

**Cause.** Both mends change a rule, and so apply only from version 5. The members end both by raising the version.

**Tests,** expected to fail: `e25_small_holds_do_not_keep_out_a_remittance_in_version_4` and `l4_a_bundle_of_every_author_fits_one_message_among_a_thousand_in_version_4`. That settlements make no claim there has no mark.
