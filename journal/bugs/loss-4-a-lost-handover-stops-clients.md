# loss-4: a member that is left out hands its lost handover to clients

**Found by** an attempt from outside to break [the new recovery](../accepting-a-loss.md).

**How it showed.** It said `left out`, and the validators went on. But every `send` failed with "two valid handovers for one epoch", even after that member was stopped.

**Cause.** It withheld its log, but not its handovers.

**Fix.** H11 covers both. A validator that reaches too few peers therefore gives its handovers only 3 s after its start, and then gives a lost one too. **That part is still open,** and [the decision on witnesses](../witnesses.md) says why. `h11_nor_does_it_give_a_lost_handover` is marked.

**Test.** `losses::h3_a_member_that_returns_with_lost_handovers_harms_nobody_and_gives_no_void_receipt`.

## A true file was called forged

If the lost handover had changed members or keys, `receipt verify` and `verify` exited with 7 for true files. They skipped the file's own handover for an epoch that they knew.
They now exit with 1, and name the two valid handovers, unless `--trust-handover` shows that the file's is the false one. They write no evidence, or a stranger's file could stop a client.
The test is `a_true_file_is_not_called_forged_by_a_client_that_holds_a_lost_handover`.

The SDKs' verifiers still skip that handover. Java's and Python's have one error for a proof that is false and for one that they cannot verify, and its message then blames the signature.
