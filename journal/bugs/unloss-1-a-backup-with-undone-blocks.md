# unloss-1: a backup that held undone blocks started

**Found by** an attempt from outside to break the fixes of recoveries. We found the same for a restored archive by reading.

**How it showed.** In version 5, after a plain `accept-loss`, one member was restored from a backup that went further than the log that the network had kept. It gave void receipts, called a new payment expired, and stopped the others.

**Cause.** Only `--drop-incomplete` told a folder from its backups. And that check came before the rebuild, so an empty folder beside a restored archive passed it.

**Fix (H12).** Every acceptance has a number, and the signer keeps the rank of the highest certificate that was kept. The check comes after the rebuild, which brings the archive's record along.
A folder without the signer's record is refused if it has a higher certificate, or a later handover. A running validator puts the record into a new archive, so that this is not taken for an old one.

We weighed refusing every earlier backup. That needs no rank, but the backup that an operator makes just before the command is harmless, and the likeliest to be used.
`accept-loss` itself takes a further folder, since one that turns up in time saves payments.

**Tests.** `h12_no_backup_of_a_folder_or_an_archive_brings_undone_blocks_back`, `h12_a_further_backup_that_turns_up_in_time_is_kept`, and the end of `s11_a_folder_that_is_begun_after_a_drop_while_the_signer_is_away_starts_again`.

**Cost.** The signer's record has one more field, and earlier records are still read. In the epoch of any loss before version 6, a member that starts without its signer serves nobody.
