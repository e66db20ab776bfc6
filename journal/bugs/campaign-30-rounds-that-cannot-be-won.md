# campaign-30: after a handover, elections waited out rounds that could not be won

**How it showed.** In `handovers-liars` with 100 validators, two rounds failed after each handover, and receipts stopped for up to 10.2 s ([campaign-1](campaign-1-a-hundred-starved-processes.md)).

**Cause.** We had 40 processes on eight busy cores print each step of their elections, and saw the same two rounds. Every validator starts an epoch as after a restart.
One that ends its handshake when the others are in round 2 or 3 must sit out round 3, or 3 and 4 (S6). The liars replay the old epoch, so they are banned, and a quorum needs every honest validator.
The others had the latecomer's timeout, and still waited for the window, voted, and waited for a QC.

**Fix.** A validator complains at once when the banned and those who have timed out leave no quorum (L4). A complaint binds it to nothing, and liars alone are too few to cause one.
Peers that are only silent do not count: they may be slow, and need the window. No safety rule has changed.

**Test.** `l4_the_rounds_that_a_latecomer_sits_out_are_not_waited_out_while_f_are_banned` took 3.4 s without the fix, and must take under 0.53 s.
`l4_a_restart_deposes_nobody_while_the_banned_leave_a_quorum_without_it` guards the other side. 1,100 simulated seeds with handovers held.

**The run again.** With 40 processes such a round took 0.3 s, where it had taken 1.5 to 2.6 s. With 100, three runs held (`git show 57083689:results/faults/100-validators-two-fixes.md`), with gaps of 5.2 to 6.4 s.
But so did one run of the old code, with 6.2 s, after two with 8.6 and 10.2 s. So the runs with 100 agree with the fix, and do not prove it. We did not trace their elections.

**Cost.** With f liars banned, one restart now deposes the leader at once, and not after a timeout. Failed rounds come quicker, and so does the patient election.

**What lost.** A candidate is not sent again when a link comes up, so we suspected lost candidates. In the failed rounds that we traced no honest voter chose another, and we dropped that change.

**What is left.** The same liars send old certificates to everyone, and only a new leader verifies those. A group with a forgery is verified again one by one, up to 96 certificates at a time.
With a tenth of a core, each winner then fell 1 to 3 s behind and was deposed, up to twelve in a row. That this is the cause is by reading, but without those lies nobody was deposed. Receipts went on, slowly.
To refuse a certificate by its epoch would pass this run, and do nothing against one that is labelled anew, so we left it. It is now [campaign-31](campaign-31-forgeries-await-each-new-leader.md).

**Review.** Nothing found. Wherever a ban draws this complaint, the same liars could have sent timeouts in its place, and f+1 of those always ended the round.
In `bans.rs`, liars are banned at some validators, on and off, give up rounds at others, and keep complaining. They draw no honest complaint. A restart costs two rounds with the fix and without it, and the longest wait fell from 2.6 to 1.0 s.
Both tests fail if the rule asks for one voter more than a quorum. Their liars do not stand in elections, so that they gain nothing in ordering-6 is by the argument alone.
