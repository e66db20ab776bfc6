# epochs-66: of the clients that share handovers, only the first compared a new one

**How it showed.** In review of [epochs-63](epochs-63-an-idle-client-asked-retired-members.md), which caused it in all three SDKs. Two clients share their handovers. One reaches no honest member, or is closed before one answers, and is the first to take a forged handover.
The other was in use and had an honest member's address, but asked nobody. Both went on to believe the forged committee.

**Cause.** The first client to replace a committee used up the comparison for all.

**Fix.** Each client asks its own outgoing committee again, unless another client replaced that over 60 s ago. It then asks the oldest later one of which that is not true, if there is one.
To remember only the last outgoing committee would not do: a second forged handover would make that a forged one.

**Tests.** `k6_a_client_compares_although_another_has_just_replaced_its_committee`, and the same in Python and Java, failed before. The planted bug is `only-the-first-client-compares`.

**Changed tests.** The three tests of epochs-63 let no time pass for "long ago", and so demanded this bug. They now let 61 s pass. To set that time, Rust's has moved to `roster.rs`. It demands that the retired member is not even connected to.

**Cost.** One status from each outgoing member and seed for each client, as after epochs-61. Retired keys can stop clients for 60 s after the first of them has left that committee.

**What remains** is [epochs-9](epochs-9-retired-keys.md): a client that is idle for those 60 s does not compare.

**Review.** Two forged handovers, a skipped epoch and rival threads leave no client in use without a comparison. A clock that is set back was a bug: [epochs-67](epochs-67-a-clock-set-back.md).
The changed tests are as strict. They gave up only the case with no time between the two clients, which was this bug, and the new tests demand its opposite. Each still fails if the 60 s never end.
