# ordering-4, ordering-7: the backoff outlasted the outage

**How it showed.** After a minute in which every round failed, recovery took 11.3 s with no liar (`restart-loop`), and up to 14.4 s with liars that then won two elections (`backoff`).

**Cause.** From the 13th failed round on, every round had longer waits, up to five times the usual. Rounds fail during any outage, so the count says nothing of how slow the network is.

**Fix.** Only every eighth round without a commit is *patient*: its window is three times as long, and it allows the long timeout whatever anyone says. The other seven are as short as ever.
The count still comes from proofs. A patient round is cut short if it cannot succeed, because some have given it up and the others that answer pings are no quorum.
Waits grow with each round only while no quorum answers pings in time, and that ends with the first quorum of answers. See also [limits-20](limits-20-slow-networks.md).

**Tests.** `p6_however_many_elections_have_failed_five_more_take_under_10_s`, and the situations `restart-loop` and `backoff`. All failed before. The restart loop now ends in 3.5 s.
In the 1,000 seeds with ten validators of which 11 had broken P6, the longest gap is 5.9 s. Liars that win six elections in a row, one of them patient, [still break it](ordering-6-odds.md).

**Cost.** A quorum that needs a patient election gets one try in about 10 s.

**What we did not do.** A cap of twice the usual waits would still let liars break P6 with four wins, and would be too short for slow machines. We rejected it by arithmetic.
