# outer-5: after a start, one wallet's signer stopped all wallets

**Found** by a test with stand-ins for outside programs.

**How it showed.** Under private reads, one wallet's HSM was away while the connector started. No wallet paid for ten minutes.

**Cause.** Every payment of a group reads all of its wallets' books, and that wallet had no pass. Its signer was asked again only after ten minutes.

**Fix.** The outbox keeps the last pass of each such wallet, readable by its owner alone. A signer that has failed is asked again after 2 s, and the pause doubles up to ten minutes. Paying without that book was no option, since it may hold the key.

**Tests.** `a_signer_that_is_away_at_the_start_stops_no_other_wallet_under_private_reads`.

**Cost.** A pass that reads one wallet for up to 48 hours lies on disk, beside the copy of that wallet's book. With an empty folder, or after 48 hours, all wallets still wait for the signer. The answers name that signer.

**Still open.** No fix keeps the promise that a key is paid once among the wallets. That wallet may have paid the key before it joined the group. Only its book shows that, and under private reads only its key or a member opens the book. A pass that lasts longer would only move the limit, and leave more on the disk to steal. `a_signer_that_is_away_stops_no_other_wallet_with_an_empty_folder` is the marked test.
