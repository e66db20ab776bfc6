# ports-8: a peer's pings grew its outbox to eight times the bound

**How it showed.** A member sent pings and took the answers slowly. The outbox counted 58 MiB, and the process had grown by 519 MiB.

**Cause.** Each ping queued a pong, which was counted as its 4 bytes. Its place in the queue takes 32, or 64 after the queue has doubled.

**Fix.** At most one pong waits. Every frame counts 96 bytes more towards the limit, which covers other small answers too.

**Tests.** `any_number_of_pings_leaves_one_pong_waiting_and_room_for_messages` and `the_smallest_frames_take_no_more_memory_than_the_limit`. Both fail without the fix.
The first proof no longer reaches its verdict: it waits for 256 KiB of pongs, which never come.

**Cost.** An outbox holds about a third fewer votes.
