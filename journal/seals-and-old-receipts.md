# Seals, old receipts and retired keys

## The problem

Clients believe only the newest committee. So after each handover, every old block had to be signed again before it gave a receipt: one signature by
each member, for each block that anybody read. With full cores a statement took over 15 s ([answers-11](bugs/answers-11-old-receipts-starve.md)). We had answered with
rationing: a queue, 256 places with an order of precedence, two threads and a share of the CPU. It bounded the harm, and left the cost.

The same design let f+1 retired keys forge a saved receipt, even for a verifier that knew of their retirement ([epochs-9](bugs/epochs-9-retired-keys.md)).
And chunks cannot hold signatures, since those differ between validators. Trimming the log would have made every old read a new round of signing.

## The proof

| option | for a statement over 1,000 old blocks, with 100 members | verdict |
|---|---|---|
| sign again on request | 100,000 signatures; the client checks 1,000 | what we had |
| keep each block's signatures for ever | none, until the next handover | retired keys still count |
| a path to a root that a quorum has signed | no signature; the client checks one at most | chosen |

These are counts, not timings. A cut has at most 7,813 blocks, and ten years at the target have 32 million cuts. So a path has at most 13 + 25 hashes, or 1.2 kB.

**Which handover?** Our first plan anchored a block in the handover that ended its own epoch. Every verifier would then have needed a second rule for new answers.
With the *newest* handover, `statement.epoch` is always the newest epoch, and rule K1, the simulator's clients and the lab's checker stayed as they were.
A saved proof under any handover stays valid.

**Why not a crate?** We had expected to use `ckb-merkle-mountain-range`. But our hash tree moves an unpaired node up unchanged, and that is exactly a mountain range whose
peaks are joined from the right. So the range gives the `MerklePath` that four verifiers already read. A crate's own proof format would have needed a new verifier in each.
A test compares range and tree for every leaf of every size up to 70.

**The shape of the JSON.** `anchor` is one more field, and `signers` and `signature` stay, as the seal's. Under a handover they are empty. We first meant to copy the handover's
signers there. Nobody would have checked them, and the command would have printed a liar's names as "verified".

## Keeping version 1's bytes

A genesis hash is a network's id, so new parameters and the handover's root had to cost no bytes when absent. Borsh has no such option.

| option | against it |
|---|---|
| choose the layout by `version` | the old program signs the handover into version 2, in the old layout |
| append | a configuration lies in the middle of other values |
| put a marker in front, with which no valid value begins | chosen: no handover begins epoch 0, and no deadline limit is 0 |

There were two traps. An old log may hold a *rejected* amendment whose limit is 0, so amendments use an unused tag as their marker. And JSON with a limit of 0 could have had the
bytes of a signed configuration with added parameters, so such parameters always get the marker.

## Seals

A request is answered from memory, and only the newest seal is kept, so there is nothing to ration. One case needed thought: a validator that always lags gets
only seals of cuts that it has yet to make. If each newer seal replaced the last, it would never store one, and never trim. So it keeps the first until it gets there.

We first dropped the search for a block's signatures as soon as its cut was sealed. A cut's last block could then have got an anchor in a healthy network, which a client
written for version 1 cannot read. The search now ends only once the signatures are overdue.

The time limit is eight minutes, so that the archive has a payment within ten.

## Clients

- **A saved receipt can spoil itself.** The SDKs saved all the handovers that they knew. If the epoch ended a moment after the receipt was signed, the file refuted itself. They now stop at the receipt's epoch.
- **A saved "expired" needs renewal too.** It tells its reader to pay again, so it is the more dangerous forgery.
- **If a handover cannot be saved,** refusing it would leave the client believing the retired committee. So the client takes it, and believes nothing until saving works.
- **Rust's `Network::new` has no path** to put a file beside, and old programs call it. It uses the user's state folder.
- **Whole chains are compared** at each refresh. That has a price: one lying member with a quorum of any retired epoch's keys can now stop a client that has the true chain, unless it has a trusted hash.
  We prefer that to a client that keeps a forged chain for ever.

## What no design can do

Keys that were copied while in use deceive a client that has only genesis, and hears only the forger. Both chains are signed alike. A marked test demanded that this be noticed.
Its successor shows that all of an epoch's keys prove nothing to whoever knows the handover. Receipts of version 1 have no root, and keep their old weakness.
