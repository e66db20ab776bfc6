# loss-4: a member that is left out hands its lost handover to clients

**Found by** an attempt from outside to break [the new recovery](../accepting-a-loss.md).

**How it showed.** It said `left out`, and the validators went on. But every `send` failed with "two valid handovers for one epoch", even after that member was stopped.

**Cause.** It withheld its log, but not its handovers.

**Fix.** Handovers need [witnesses](../witnesses.md), as the log does. A first fix withheld them only while connected members kept silent, so a member that reached nobody gave a lost one after 3 s.
`governance status` asks for unwitnessed ones when it cannot confirm the epoch, and keeps them out of the file that clients share.
A former member needs no witnesses, since it has none and idle clients depend on it. So the steps for a lost handover wipe the members that it removed.

**Test.** `losses::h3_a_member_that_returns_with_lost_handovers_harms_nobody_and_gives_no_void_receipt`, `h11_a_member_that_reaches_nobody_gives_no_lost_handover`,
and `only_an_operator_who_asks_for_them_gets_the_handovers_of_a_lone_member`.

## A true file was called forged

If the lost handover had changed members or keys, `receipt verify` and `verify` exited with 7 for true files. They skipped the file's own handover for an epoch that they knew.
They now exit with 1, and name the two valid handovers, unless `--trust-handover` shows that the file's is the false one. They write no evidence, or a stranger's file could stop a client.
The test is `a_true_file_is_not_called_forged_by_a_client_that_holds_a_lost_handover`.

The three SDKs' verifiers skipped it too, and blamed the signature. They now compare first, and raise their error for two valid handovers, which is no verdict on the receipt.
Comparing first also stops a void receipt of the lost epoch from passing under the true chain, where both epochs have the same keys.

A client that learned the handover before it was lost cannot judge a file that has no handovers of its own: that looks like a forgery with retired keys. The steps for a lost handover delete its file.

## The lease

A member that was cut off gave receipts until its lease ended, although the others might have undone them by then. Members that leave anyone out now sign nothing until 6 s and three clock skews after their start (S11). Every lease rests on an answer or a commit vote from one of them, from before that start. The wait goes by the steady clock, since the date of the acceptance may be wrong.

**Tests.** `s11_nothing_is_signed_while_a_member_that_is_left_out_may_give_receipts`, in virtual time, and `h11_a_member_that_has_just_been_cut_off_gives_no_void_receipt`. That one used to stop the member's steady clock for good, which no wait can outlast. It now uses the true one.

**Cost.** Such a recovery takes 9 s longer with the defaults.
