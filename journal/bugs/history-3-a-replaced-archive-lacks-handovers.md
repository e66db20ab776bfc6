# history-3: an archive that was replaced under a running validator got no handovers

**How it showed.** A test of storage and coded history from outside found it. After the documented cure for a lost archive, the member said `whole`. Its archive had every chunk and no handover, and rebuilt 0 of 200 payments.

**Cause.** The archiver remembered which handovers it had stored until its hourly review. The epoch that allowed erasing keys and dropping copies never fell.

**Fix.** Any lack in [the inventory](../what-a-rebuild-needs.md) makes the archiver compare everything anew at once. Until it has checked the result, no epoch counts as reached.

**Tests.** `a6_a_replaced_archive_gets_its_handovers_and_no_key_is_erased_meanwhile`, `a6_whichever_object_is_lost_or_spoiled_a_member_that_is_whole_can_be_rebuilt`.

**Cost.** A member with a new archive is not whole until its local chunks are copied there.
