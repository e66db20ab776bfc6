# ordering-14: with a great skew and a short life of batches, liars could frame an honest leader

The defaults, a skew of 1 s and a life of 30 s, were not affected.

**How it showed.** In a script with a skew of 5 s, a life of 10 s and one clock 4.75 s behind, a liar showed that validator certificates that had expired on the leader's clock. It complained 27 times in 18 s.

**Cause.** The fix for ordering-8 caps the margin before a certificate's expiry at a quarter of the life. Below a life of six skews that is too little, and below four it is less than the margin was before.

**Fix.** A ceremony or an amendment is refused if the life is less than six skews. The cap stays, for test networks.

**Tests.** `l4_no_liar_frames_a_leader_with_a_certificate_that_has_expired_on_its_clock` was the expected failure. It now takes the shortest life that is accepted with the greatest skew, and tries certificates of many more lives.
The table of unworkable amendments has a new row.

**Cost.** A skew of 5 s needs a life of 30 s.

**What we weighed, on paper only.** Without the cap a leader can censor for good, which is worse. The old margin with no allowance for a leader's slow clock only trades this way of framing for another.
Judging expiry by the leader's last block lets a liar censor by dating its blocks ahead.

**Review.** With the limit on the life removed, the rewritten test fails with 27 complaints.
