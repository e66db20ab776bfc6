# ordering-15: a leader could let a backlog grow for ever, and keep the lead

**How it showed.** In scripts with three busy authors, a leader proposed one full block every 700 ms, and gave each author its fair share. After 21 s batches waited 8.4 s, and nobody had complained.
One batch of each author in every block did the same: 8.0 s after 10 s. With full blocks, the leader could also leave out an author's oldest batch for good.

**Cause.** A full block restarted the time of all that waited. And of an author's backlog the leader owed one certificate in a block interval. That is a sixth of a step or more,
so across the world a small committee's authors make several batches in that time. Only their quota of uncommitted batches bounded the wait.

**Fix.** The leader's time for a backlog follows the *pace*, which is ¾ of the least time between an author's batches. A full block earns the time that its certificates take at that pace,
and only for certificates that are no older than the author's newest in it.

**Tests.** Three of the four tests in `backlogs.rs` failed before. `l4_but_full_blocks_excuse_a_leader_that_keeps_up_with_what_authors_may_make` is their control.

**Cost.** An honest leader that cannot order batches as fast as the parameters let authors make them is now deposed, unless its followers are slow too.

**What failed.** We first stretched the pace only as the timeout is stretched. Machines on which every check takes 1.2 s then deposed honest leaders. So the time for a certificate is at least a third of the time of one's own checks.

**Review.** We ran the same seeds before and after, with 10 to 100 simulated validators: heals, overload and half a core each. Leaders were deposed about as often, and never without end.
In scripts with 7, 16 and 31, hoards of liars deposed the leader in just the same cases with and without the pace: once each, and only if every check took 80 ms longer or more.
