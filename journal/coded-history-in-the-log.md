# Coded history: what the log agrees on

## The problem

At 150,000 transfers a second a validator stores 2.6 PB a year, and all 100 store the same bytes. Reed-Solomon pieces bring that to five copies.
But this is the first thing in Tidewater that deletes the last copy of something. So the rules had to be few enough to argue in one paragraph.

The first design had 100 pieces of which 20 rebuild, a root over all pieces of all chunks in the log, pieces that members drop when the deal changes,
and a handover that waits for the next committee's pieces. The first and the last stayed. [The rules](../docs/spec/coding.md) are X1 to X6.

## What changed, and why

**No piece is ever deleted.** A data folder that is restored from a backup replays old epochs, beside an archive that is up to date. With dropping, it would
delete the pieces of the present deal because an old deal does not name them, and so would every member after a common restore. Each cure needed more state that
survives a wipe. Without dropping, acting on any old final state is safe, and one pure function gives a validator's duty. The cost falls on committees that grow:
from 16 to 100 members, the history coded before that takes 9.2 copies in place of 5. No member stores more than it did.

**There is no table of piece roots.** A root in the log verifies a piece only with a path. That needs a second table of 32 million leaves, which every joiner must fetch and repair.
But the chunk's own hash already judges what has been decoded, so a root is only needed to tell which pieces belong together. Each piece carries it.
The log still compares a hash of the roots of each step, so that no copy goes unless a quorum's coders agree bit for bit.

**Steps, not each member's own count.** With free counts, the quorum's highest would do, but hashes over different spans cannot be compared. A target that follows the clock
was next; members that are slower than the clock then never name the same one. So a step's end follows from the time at which the last was agreed.

**Moves needed a rule too.** The design spoke only of amendments. G13 lets f members move while a quorum stays, which leaves one honest *copy*. With pieces it leaves one member's pieces:
a bare quorum declares, f of it lie, f of it move, and the other f have not coded yet. So declarations cover all coded cuts, and the log keeps each member's latest.
A move that waits only for a quorum of the others could be blocked for ever by f silent liars, so the new machine's own declaration is enough too.
A draft also let a member move if the log knew of no pieces that it had. But one spoiled piece takes a whole declaration back, and such a member still has nearly all.

**An amendment voids all declarations.** Otherwise pieces that were declared for a withdrawn amendment, and then lost in a wipe, could count for a later one.

**A stolen or lost validator is replaced at once,** as in G13. Rebuilding its pieces may take days, and it counts among the f meanwhile.

## The evidence

The fewest pieces that the honest members of a quorum have are 50 among 4, 36 among 16 and 34 among 100. Over all sizes up to 500 it is 21, so at some sizes only one is spare.

A model runs the real rules on the worst schedule: from 100 members to 4 to 150 and then replaced by thirds, and 100 random orders of steps, amendments and moves.

The simulator first ran 284 coded seeds of 4, 7 and 16 validators, and all held. That proved less than it seemed: **four of five planted bugs went unseen in 25 seeds.**
Honest members code within a tenth of a second of each other, so all had their pieces even when the log did not wait for them. Now several archives lag at once, across a change of the committee,
and each declaration that the log counts on is compared with the archive. Of 140 such seeds of 2, 4 and 7, none lost a chunk, and one was too slow ([coding-1](bugs/coding-1-a-repeat-waits-for-pieces.md)).

| planted bug | seeds until the simulator finds it | the model |
|---|--:|---|
| f+1 declarations make a step | 2 | loses a chunk |
| pieces are not read back | 1 | has no bytes |
| a copy goes before the quorum | 2 | loses a chunk |
| an amendment does not wait for pieces | 21, with many changes | loses a chunk |
| a move does not wait for pieces | 10, with moves | loses a chunk |
| pieces of the former deal count | not tried | loses a chunk |

These edits are in `planted-bugs.toml`. For this table they were built into one program, each behind a switch.

The check first took a wiped member for a blameless one, and an archive that forgets a put for a validator that deletes. Both were errors of the check.
Among four members, one alone has 25 pieces, so a broken rule seldom loses a chunk there. That is why the check also demands the quorum itself, by the bytes in the archives.

## What it does not cover

- More than f members that lose their archives before any is whole again can lose coded history. Without coding, one copy was enough.
- One chunk that is lost in that way blocks every later amendment, as it already did by G10.
- A member whose pieces differ from the quorum's is not told so by the log. It can declare them for the coded cuts, and is then one of the f.
- Simulated networks code from genesis. The vote by amendment is tested on the ledger and with real processes.
