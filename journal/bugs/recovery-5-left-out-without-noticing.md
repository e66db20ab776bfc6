# recovery-5: a member was left out, and never noticed

**Found** as a lead that earlier tests and fixes had left.

**How it showed.** The others restarted without it while it stood still. It then said `behind` for good, and gave void receipts, although all three were connected and silent.

**Cause.** It counted a peer as speaking until it saw that link down. A link that is replaced within 5 s, or during a pause, is never seen down.

**Fix.** A message counts for 6 s, and only on the connection on which it came.
Our first fix noted a message when the core took it. So those that had queued during the pause passed for new, and void receipts came for 6 s more. The test caught that once, on a crowded machine. The inbox now notes each as it arrives.

**Test.** `h11_a_member_that_is_left_out_notices_although_it_saw_no_link_go_down`.

**Cost.** A validator that is behind also says so to look-ups while nearly all of its connected peers hang.
