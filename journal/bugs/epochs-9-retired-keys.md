# epochs-9: retired keys can still sign for their own epoch

**How it shows.** A quorum of one past epoch's keys signs a second handover. Whoever starts from genesis cannot tell it from the true one. The test is
`a_handover_that_retired_keys_have_forged_is_refused_by_whoever_starts_from_genesis`, and [the threat model](../../docs/spec/threat-model.md#retired-keys) says who is safe.

**Why it is open.** Both chains are signed by the very keys that genesis names. Only something newer than genesis can choose between them, such as a recent handover.

**Review.** A validator does not erase a retired key. The file stays until its operator removes it, and the process keeps the key until it stops. We left that so. The same file may serve another network,
the package cannot write to its folder, and operators are told to keep a copy offline. So erasing it could destroy a key that is needed, and would not close the hole.

**A client that hears the true chain only later** does not notice. We looked for a small rule again, and built none. To compare old epochs on one validator's or seed's word lets retired keys stop every client.
To do so only when f+1 members of the client's own committee disagree with it would be safe, and would pass the test. But the forger chooses that committee and its URLs, so it would stop no real attack.

**Ended** by [a new design](../seals-and-old-receipts.md).
