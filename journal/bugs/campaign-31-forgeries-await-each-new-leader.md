# campaign-31: forged certificates wait for each new leader

Fixed; see the end.

**How it showed.** While we traced [campaign-30](campaign-30-rounds-that-cannot-be-won.md), up to twelve leaders in a row were deposed. Each had a tenth of a core, and liars sent certificates of an ended epoch.

**Cause.** A follower keeps the certificates that are passed to it, and verifies them only once it is to propose. So a liar that passes forgeries to everyone is banned only by whoever leads.
A new leader starts three jobs of 32 certificates. Each fails as a group and is verified again one by one, which takes 0.2 s of a whole core in all. On a starved machine the leader is then late.
The liars complain too, so one honest complaint deposes it, and the next winner finds the same forgeries.

**Test.** `l4_forgeries_do_not_depose_one_honest_leader_after_another_on_a_third_of_a_core` is marked as expected to fail. The liars are silent but for their complaints, and pass forgeries every 10 s.
Honest leaders deposed in 30 s, and the longest wait of a batch:

| cores each | 16 validators | 40 | 100 |
|---|--:|--:|--:|
| 0.32 | 11, 7.9 s | 17, 14.7 s | 7, 15.0 s |
| 0.5 | 0, 1.5 s | 0, 1.6 s | 4, 6.2 s |
| 0.7 | 0, 1.4 s | 0, 1.4 s | 0, 1.7 s |

Without the forgeries nobody is deposed, and no batch waits over 2.2 s. Commits never stop for 10 s. The figures are the same without the fix of campaign-30.
The model charges only for the ordering's signature checks, at the simulator's prices, and runs them one after another. A real validator has other work too, so it may need more than this table says.

**What lost.** A job that skips the other certificates of a sender once one is forged. Nobody was deposed among 16 or 40 validators, but among 100 nothing changed: peers take turns, so a job holds about one certificate of each liar.
It would also have to spare the leader's own sums, of which one can be false and the next sound (D9). We did not keep it.

**Not tried.** A new leader could run one job at a time until it has found the liars. That would also slow it on the honest backlog of an election, so it needs measuring with 100 validators.

**Fixed** by [statements and bundles](../statements.md). A new leader now verifies one bundle of each author in one job, and that job skips a sender once it has forged.
So all liars together cost one failed joint check, and one check each. The test has lost its mark. Its forgeries now name 96 different authors, since a leader keeps only one of each author from each peer.
