# Deciding: amendments, key changes and readiness

**The problem.** Members and keys were fixed by genesis. We had a paper design for epochs, and attacked its rules for
deciding before we built them. The result is G1 to G12 in [the guide](../docs/spec/amendments.md#rules). This entry says what the
attack changed, and what we chose where the design was silent. Only the weights rest on numbers. The other options were compared
on paper, and not built.

## What the attack found

Each has a test in `crates/ledger/tests/ledger/governance.rs`.

| the design said | the counter-example | now |
|---|---|---|
| An amendment "names the amendment before it". | If that means the last *accepted*: B removes X and is signed in the belief that A, which admits Y, takes effect first. Anybody submits B early, or A lapses, and the network shrinks against its signers' will. If it means the last *in force*: A is withdrawn, and anybody submits it again. | Both. A number counts accepted amendments, and a hash names the last in force (G2). |
| An amendment that does not get there lapses. | A mistaken amendment blocks an urgent one for a week. | The next number replaces what is pending. One without changes only withdraws. |
| An amendment adds a currency, and resets an issuer's keys. | A quorum names a customer's wallet as the issuer of a new currency, resets "the issuer's" keys, and spends the customer's dollars. Every signature is valid, and P7 is broken. | The wallet signs its consent. A wallet that has changed its settings cannot consent, since its first key may be in a thief's hands (G7). |
| A quorum of the old committee stays, with whole history. | Grow from 4 to 10. Three old members are whole, and the new f is 3. All three may lie, and the history is gone. | More than f of the *next* committee must be whole as well (G10). |
| A second order names those to go without. | Two orders that name f each start a committee that has no quorum. | At most f may be absent, whatever the orders say. |
| A member changes its keys at most once in a set time. | 33 liars take turns, and force 33 pauses in that time. And an honest member that mistypes an address must wait. | The limit is on *handovers*, for the whole network. A pending change can be replaced at any time (G11). |
| A new key differs from every key ever used. | A newcomer whose amendment lapsed must make new keys. And a liar can fill memory with keys that never take effect. | A key is remembered once it is in force. While it is pending, it is only reserved. |
| New parameters pass genesis's checks. | Those allow a deadline of 1 ms, no clock skew and 1 byte a second. No later amendment could get in. | Narrower ranges for amendments (G5). |
| A governance key can be replaced. | Its thief has a key change pending, which takes effect after he has lost the key. | The handover drops it. |

## Where the signatures go

| option | for | against |
|---|---|---|
| among the order's signers | no new checks | the deadline is 60 s, and offline keys take days |
| one log entry for each member's signature | small entries; the log shows who has signed | every entry repeats the amendment; the ledger must store proposals that never pass, and decide what a replayed signature means |
| **all in one entry** | one verdict; nothing is stored until a quorum agrees | 67 signatures take 6.4 kB, more than a transfer's action could hold |

We chose the last. A governance entry may have 64,000 bytes, and other transfers keep their limit. One amendment that replaces
33 of 100 members fits in half of that.

We first wanted to check the quorum before ordering, since an epoch's members are fixed. But then an entry that is batched again
after a handover could make an honest author's batch invalid. It would not stop a flood either, because anybody can wrap an
old, valid amendment in a new order. So that check knows nothing of the committee, and the weight pays for the work.

A BLS proof of possession is a pairing check of about a millisecond, against about 8 µs for a transfer. At a weight of 32, 33 liars at their
rate caps could have cost every validator 5 cores. At 128 it is 1.2, about what their plain transfers cost. These are estimates, not measurements.
The cap allows debt, so one liar's full batch of such proofs still takes a worker for about 2 s, after which that liar must be silent for most of a minute.

The large weight would have hung admission: its queue cut submissions into groups by weight, and a transfer heavier than a group made an
empty group, for ever. We saw this by reading, before any heavy entry existed.

## Who signs a declaration

The link key. It is an online Ed25519 key, so a declaration is an ordinary order of weight 1. A BLS signature would add a pairing check and
prove nothing more: both keys proved themselves when they were registered, and they are replaced together.

## What we got wrong at first

Reading our own first version as an attacker found two more.

- Judging a declaration worked out the next configuration, which copies every member's entry. A declaration weighs 1, so while
  an amendment was pending, liars could have kept the executor busy with false ones. The pending amendment now keeps that configuration.
- The commands believed the state once f+1 validators gave exactly the same answer. A member that replaces its pending key change in every
  block makes all answers differ, and so could have hindered the drafting of its own removal. Each member's change is now compared by itself.

## Left open

- A liar can force a handover every 10 minutes. Each adds about 40 kB to the chain that every client fetches, until he is removed.
- The lab's checker judges governance entries with the validators' own code. It would catch a validator that ends an epoch at another
  block than those rules say, but not a mistake in the rules.
