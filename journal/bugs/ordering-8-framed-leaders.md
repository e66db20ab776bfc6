# ordering-8: liars could depose every honest leader, if one clock was skewed

**How it showed.** f liars and one honest complaint depose a leader, so we looked for ways to draw one on a stable network. Scripts with four validators, one link of 175 ms
and one clock 0.95 s behind found four. Each drew a complaint every few seconds or more often, so liars could have had an election whenever they liked, and a long stay would not have stopped them.

| liars do this | cause | fix |
|---|---|---|
| ask for the round to be closed, and have the closing block dated ahead | Certificates waited for its QC, and that for the slow clock. Only a change of leader restarted their time. | Any closing restarts it, still only once. One that comes before the certificate is in force does not count. |
| announce a certificate that is not yet in force on the leader's slow clock | A leader dates ahead by only half the skew. It needs no liar if the author's clock is the fast one. | The time starts when the leader could propose it, by the clock in its pings. |
| let a slow clock begin a round early, and have the first block dated ahead | The wait for one's own clock was allowed for certificates, but not for blocks. | It is allowed for both. |
| announce a certificate that will have expired by the date of the next block | The margin left out that blocks are dated ahead. | It is half the skew longer. |

**Tests.** The first four in `framing.rs` failed before. Two more there bound what a lying leader gains.

**Cost.** A lying leader that feigns a slow clock has up to half the skew more for a fresh certificate. One liar alone now gets the second timeout that two got by taking turns.
With ten validators and 150 seeds each, the gaps of six attacks on leadership were as before.

**What went wrong on the way.** With the greatest skew and the shortest life of a batch, the longer margin and a feigned slow clock together left no certificate that counted, and a leader could censor for good.
So the margin has a cap: `l4_even_the_greatest_skew_and_the_shortest_lifetime_let_no_leader_censor`. Where the cap applies, the fourth way remained: that was ordering-14, which has been mended since.

**What is left.** We found these by reading, and have no proof that there are no more.
