# epochs-1, ordering-5, limits-6: validators that had forgotten signed as if they had not

**How it showed.** Four founders grew to ten. Three founders were restored from old backups, or wiped, and started out of the others' reach. They were a
quorum of the first epoch, so they went on with it, and gave a verified receipt for money that was already spent. After the heal they aborted at every start.
Separately, the model check showed that one wipe and a later traitor could abandon a block that had a receipt. We had written that this had no fix.

**The cause.** Only the data folder knew what a validator had signed. S6 assumed that the folder might be old, but counted the validator itself, and others that
had forgotten as much, in its handshake. Its timeouts then reported a lower QC than it had commit-voted for.

**The fix** is rules S7 and S8 in [ordering](../../docs/spec/ordering.md#safety), and H10 in [epochs](../../docs/spec/epochs.md).

- A mark outside the folder holds the epoch, the round and the highest QC of the last signature. A validator that is behind its mark signs nothing and answers no ping.
- Without a mark, it needs a quorum of the others, signs nothing until it holds a QC from above its fence, and asks for rounds to be closed with the unsigned `Abstention`.
- `/ready` says `forgot`, and why. `tidewater accept-loss` is the way out when more than f have forgotten. A folder that forks the log gives an error in place of each abort.

**What I first planned, and dropped.** The first design had a mark with three states, `new`, `sure` and `forgot`, and the last handover signed. It cannot see a backup
from the same epoch, which would have left ordering-5 open for every restore. It also makes every wiped validator wait for a quorum of the others. A mark that says how far
the validator had come needs no states, sees a backup of any age, and lets one peer's proofs end the wait. A mark that is written without a sync would have been free,
but a power loss followed by a restore would slip through.

**A trap.** A quorum of others can still answer in an epoch that has ended, because they go on ordering until they hold the handover. So a lost mark is replaced only
once a block from above the fence has been *executed*.

**A bug in the first fix.** The mark did not name its network, so keys that founded a second one were taken to have forgotten. An old test showed that. The mark now lists the networks in which it has signed.

**Tests.** `lab/simulator/tests/forgetting.rs` runs the attack with kept and lost marks, and with a sleeper. `forgetting.rs` in ordering's scripts and in the node's tests
has each rule and each state of `/ready`. The simulator now checks of *every* honest validator that its timeouts hide no commit vote; it used to excuse those that had lost a disk.
The model has `traitor-and-wipe` and `traitor-and-lost-mark`, and four new flaws. There are three new planted bugs.

**The cost.**

- One more sync, of 4 KiB in place, after each sync of the voting log that follows a new QC or round. It took 0.17 ms on our disk (p99 0.45 ms), and a transfer waits for up to two. I did not measure it under a full load, and the simulator does not count its time.
- A validator without a mark counts as down until a quorum of the others has gone on for two rounds. With f others down, the network waits. So does a wiped validator that alone had seen the highest QC.
- A network that is wiped or restored as a whole stands still until its operators run `accept-loss`.
- Installing the package has one more file to move. There is one new message, one new file and one new setting.

**The review** found [epochs-20](epochs-20-newcomers-without-marks.md) and [epochs-21](epochs-21-the-marks-file.md). It checked the old tests that had changed. The ballot check is stricter, and a fork that was a panic is
still reported. The other edits only add fields. The simulator now excuses a validator without a mark from P6, which is right for one that was wiped. No run had tried it on a newcomer.
The package's extra line must stay: without it, founding a network and replacing all its founders' machines would be the same bytes.

**What remains.** A mark that is rolled back with the whole machine hides the loss, and a quorum of an old epoch can then still fork the log. No rule in the validator can
close that: the restored validators hold the same bytes and hear the same messages as a quorum that has lost power while the others are down, which P6 obliges to go on.
It is a known issue, with a test that is expected to fail.

**Review.** That argument holds for disk images. It also holds if fewer than a quorum are rolled back and the rest of it sleeps or lies, and if the others are up but slow. A wait at each start would only make the fork less likely.
It does not hold for a restore of files, which is now noticed: see [epochs-26](epochs-26-restored-marks.md). The same review found [epochs-24](epochs-24-ready-without-a-mark.md) and [epochs-25](epochs-25-own-answer-while-forgotten.md).
The simulator now also checks that each new mark covers all that its validator has ever signed.

We ran 400 drawn seeds with handovers, most with two to five more wipes and restores of f validators, and all held. In 500 more, any validators were struck, up to all but one at once.
Of those 111 failed, as far as we looked with a log that ended short, which more than f losses allow. None showed a fork or a double payment.
In 240 runs without liars, 2f validators were wiped or restored together, and every promise held.

**Those runs, traced.** Their wrong balances are the checker's: it replays the log that it could read back, and that was short. In the seeds that we looked at, the network stood still because more than f members had forgotten, as S7 and S8 require.
We then kept all marks, and drew no lying faults. Of 200 seeds 32 stood still. In 21, nobody held some committed batch any more. In 9, nobody held a certificate that the marks named. In 2, only a guest or a former member
had executed that far, and members do not fetch from those. Each had lost the data of more than f members, which is outside the promises. No false answer was reported before they stopped.

**A later review,** by reading only, followed S0 to S10 through ordering, the voting log, the mark's file and the start. It found no fork and no double vote.
It found one more way into what remains, which needs no image: a validator moves to another machine, and later goes back to the first, whose mark is no copy. That is the same bytes as an image, so no rule can see it.
The guide now says to delete the mark that is left behind.
