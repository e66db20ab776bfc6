# epochs-36: a trusted handover did not rule out a forged past

**How it showed.** In review of [storage-2](storage-2-forgery-called-sound.md). A quorum of the founders' retired keys signs another first handover, which ends their epoch a year later and names the true next committee.
The true later handovers follow it. A client that trusted the hash of a recent one, and had not saved the chain, then accepted the founders' saved receipt for any transfer of that year, in all three SDKs.
By reading, `receipt verify --trust-handover` did too, and such a chain could stop a client for good (K6), since the trusted hash ruled out neither it nor the true one.

**Cause.** Neither a handover's signature nor its hash covered the handovers before it. storage-2 had mended that only for the audit, which has the blocks.

**Fix.** A handover's hash covers the hash before it. The audit's own rule is gone, since this one serves it too.

**Tests.** `k5_a_handovers_hash_rules_out_another_past`, `test_a_trusted_handover_rules_out_a_forged_past` and its namesake in Java, and the planted bug `hash-without-a-past`.
The audit's test of storage-2 has the same forgery, and now requires that the trusted handover is called missing.

**Cost.** Every handover has a new hash. One that was noted down earlier matches nothing, for `--trust-handover` and for `accept-loss`, and must be fetched again. No signed or stored bytes changed.
Looking for a trusted hash now hashes the chain from its start.

**Review of the audit's change.** Without a trusted hash, the old walk ended at the handover of the audited epoch, as it does now. With one, it went on only to tie that handover to the trusted one, which the hash now does.
The changed test keeps its forgery, and accepts one finding in place of two. An audit that stops early no longer reads blocks of later epochs, about which it says nothing.
We added the variant with forged blocks under the true handovers, with and without a hash: `true_handovers_do_not_cover_for_forged_blocks_wherever_the_audit_stops`.

**What we rejected.** Naming the previous handover under the signature would change the handover's bytes on the wire, on disk and in snapshots. Demanding that epochs end in order would still let the founders speak for all time up to the trusted handover.

**What remains** is [epochs-9](epochs-9-retired-keys.md): retired keys can forge a saved receipt that is dated within their own epoch.

**Review.** By reading, we found no way past a trusted hash in the SDKs, the commands or the audit, and the changed tests are as strict as before.
But a client without one did not notice the same forgery: see [epochs-39](epochs-39-chains-with-the-same-end.md).
