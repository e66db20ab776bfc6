# storage-18: archived history cannot be read while the object store is down

**Seen** by reading. The validator answered "behind", although its peers hold the same history. The SDKs then ask another validator.

**Cause.** Records, blocks and batches that were out of reach were fetched like lost ones. But signatures were not, and an id run was not made again, so the copies never gave an answer.

**Fix.** Both now count as lacking while there is [room to spare](storage-23-readers-filled-the-disk.md). A run that was made again is found by the exact keys of its pages, since a search would ask the archived index.
The keeper makes that run, so a store that refuses calls must not hold it up. After a failed read of a record, the next ones now fail at once for four times as long as it took.

**What is left.** The copies are stored, so reads stop when the allowance is used up. They are slow too. A peer's record is believed only through the chain of hashes from a newer one, so all records
between the data folder and the wanted block are fetched, at most 1,024 for each read. At ten blocks a second that is 850 round trips for each day. An id also needs every batch that could hold it.

**Considered, and not built:** keeping the copies in memory. It would save the room, but not the walk along the chain, which would have to be repeated whenever a copy was dropped.
A full fix is a new request between peers, for an entry with its receipt, which proves itself. "Expired" would need f+1 answers. The SDKs get the same by asking another validator.

**Tests:** `p2_archived_history_is_read_from_peers_while_the_archive_is_out_of_reach`, `a_server_that_refuses_calls_is_not_asked_for_one_record_after_another`.
Expected to fail: `p2_nor_does_reading_it_from_peers_need_room_on_the_disk`.

**Cost:** what was read during an outage is stored twice, for good. Reads can go on failing for up to 8 s after the store is back.

**Ended** by [a new design](../one-repair-loop.md).
