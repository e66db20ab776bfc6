# storage-18: archived history cannot be read while the object store is down (open)

**Seen** by reading. The validator answers "behind", although its peers hold the same history. The SDKs then ask another validator.

**Why it is open.** A validator keeps what it fetches. If it fetched whatever was out of reach, one outage and one auditor would fill its disk, at the very time
when nothing can leave. A fix needs reads that pass through to a peer and are not stored. We did not try that.

**Test,** expected to fail: `p2_archived_history_is_read_from_peers_while_the_archive_is_out_of_reach`.
