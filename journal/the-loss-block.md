# One block ends an accepted loss

**The problem.** Every round of tests found new faults in the recovery from a loss, and the last found sixteen. Two lost payments that a member still held, two forked the log, and two paid orders that had been called rejected or expired.
Most had one of three causes:

- Members that had accepted a loss went on with ordinary blocks, and ended the epoch by declarations in those. A lowered limit on deadlines (G14) or a pending key change (G11) held that up for ten minutes. Meanwhile only dates told the undone branch from the true one.
- The ledger's time went back with the log, so old orders were live again.
- An acceptance named one epoch. Any handover ended it, also one that was made before the loss.

[A later entry](what-the-signers-remember.md) has changed how far the block is dated, what it extends, and what ends an acceptance.

**The choice** is [S14](../docs/spec/ordering.md#safety) and [G15](../docs/spec/amendments.md#rules). The first block after a loss is empty, is dated beyond every order that may have been executed, and is the last of its epoch. An acceptance holds until such a block, across other handovers.

| question | what we chose | what else we weighed |
|---|---|---|
| How is the block marked? | By the top bit of its draw. Children inherit the draw and each QC repeats it, so no format changes, and a voter knows from a QC alone that the parent is a loss block. | A new header field changes blocks, votes and marks. Rounds from 2⁶³ would outrank every undone certificate, but a round is entered only by a certificate of the one before, and a second loss needs more. |
| How does a member that has lost nothing check it? | f+1 members say in their pongs that they have accepted a loss. | [An earlier entry](claims-and-losses.md) gave the flag up for lack of this. Taking any marked block would let one liar expire all orders and stop all feeds. |
| How does it hear that? | A second kind of pong. A plain pong then is a denial, and only members that have forgotten nothing send one. | A separate message can be lost, which would turn an acceptance into a denial. |
| Who proposes it? | Only candidates. Nobody votes for a leader's block meanwhile, so an election comes. | The leader's path would need each rule twice. |
| Where is the count? | In the added parameter `accepted_losses`. Python and Java hash parameters that they do not know, so even their earlier releases verify the handover. | A field of the handover changes its format in three languages, and the checkpoint's. |
| Wait, or jump? | The ledger's time jumps. T3 already lets it be ahead, and clients already count deadlines from it. | Waiting costs a minute with the defaults, and up to twenty. While that time is ahead it stands still in an outage, so no wait is enough. |
| How far? | Each member claims the later of its clock plus the kept lead, and its signer's last vote. The highest claim of f+1 counts. | The highest claim lets one wrong clock move the ledger by 30 days. The signers alone would spare most recoveries the jump, but a restored signer would then revive orders. |
| What if only one member accepts? | A quorum of plain pongs shows that nothing is lost. It then votes as usual, and declares the loss as before. | It would otherwise never vote again. |

**Wrong guesses.**

- We first kept the signer's last vote in the mark's file. But the steps for a lost handover delete that file. An old test then failed: a left-out member's second lost handover was dated after the new loss block, and the true members took it, since a handover's signatures do not name the one before. The time now has a file of its own, and a greeting also refuses a handover that counts fewer losses.
- We first ended an acceptance at a handover that counts a loss and is dated after it, or at the second such handover. We took an error there for harmless. Within half an hour a test had halted a bare quorum with one fast clock ([wreck-2](bugs/wreck-2-an-acceptance-outlived-its-loss-block.md)), and lost payments with two earlier losses ([wreck-4](bugs/wreck-4-an-earlier-loss-ended-an-acceptance.md)). The mark decides now. It erred when the kept log ended with the very block of an earlier loss, whose handover was lost ([ebb-1](bugs/ebb-1-a-kept-loss-block-ended-an-acceptance.md)). And it leaves a member without a pledge waiting ([ebb-2](bugs/ebb-2-a-member-misses-the-loss-block.md)).
- We wanted to delete the rules for an epoch that goes on after a loss. Networks below version 6 still need them, and so do folders in which an earlier release has accepted a loss. They stay. We deleted the bar on claims, and had to put it back for those folders.

**Costs,** on a shared machine with four validators.

- Payments resumed 1 s after the last member had started, and 5 s after the snapshots in the quickest recovery.
- The ledger's time is then ahead by `max_deadline_ahead_ms` and 8 s: 68 s with the defaults. It takes twice that to come back, and rate caps are halved meanwhile.
- The handover raises the version to 8. Earlier Rust clients cannot read it, and every member must run this release.
- The signer writes 40 bytes once a second, without a sync.

**Not done.** In the simulator, members accept a loss only while one of them has the whole log, since its checks know no undone receipt. Its nine plans held for 40 seeds each. Losses that undo payments are tested on whole nodes. The model checker is unchanged, since no rule from S0 to S3 is.
