# storage-30: without its archive, a validator could call itself whole and lack blocks

**How it showed.** The documents came to say that a validator whose archive is missing is whole once it has fetched its history from peers (W11). That is no weaker promise,
as long as it then holds every block and batch. We checked that, and found two cases in which it did not.

**Cause.** The sweep that fetches the history ran once, over the blocks that had been executed when the loss was noticed.

- A start from an old snapshot reads its later blocks from the archive. If that went missing before they were executed, they were never fetched. Only empty blocks were affected, since executing any other found the loss.
- If the archive came back, took the copies, and went again between two steps of the keeper, the finished sweep still counted.

**Fix.** The sweep begins once all blocks that were stored at the loss are executed. The store counts how often the archive has come back, and each time needs a new sweep.

**Tests.** `w11_whole_without_its_archive_means_that_it_also_holds_what_its_start_replayed`, `w11_an_archive_that_goes_missing_again_is_fetched_again`.

**Cost.** A validator that is behind fetches its old history a little later.

**Review.** It found [storage-32](storage-32-whole-by-what-was-in-memory.md). A start that cannot read its replay at all was right already: `w11_and_what_its_start_could_not_replay`.
