# ordering-17: an honest winner was blamed for an announcement that it had to pass over

**How it showed.** In a script, a lying leader made one validator complain of two certificates, half a timeout apart, and was then deposed. That validator complained of the honest winner at once. With the liars' complaints, that deposes it.

**Cause.** Peers take one announcement from a validator in ¾ of a timeout. But it counted each of its announcements as one that every candidate had.

**Fix.** It counts none until a timeout after its last announcement of another certificate.

**Test.** `l5_a_winner_is_not_blamed_for_an_announcement_that_it_had_to_pass_over` failed before.

**Cost.** A lying winner may have its whole timeout for such a certificate, in one election.
