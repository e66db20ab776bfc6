# campaign-27: the simulator blamed a member for clients that could not reach it

**How it showed.** `tidewater-lab sim --validators 4 --wide --seeds 5000021` failed with `P6: v4 served 5 of its last 62 transfers`. At c98d9fb it was 2 of 55.

**Cause.** The check was wrong, and the validator was not. The seed cuts off v2 for good, and v4 replaces it. A client [is cut off with the validator beside it](../../lab/simulator/README.md#what-is-real-and-what-is-not).
So v2's clients went on asking v4 first, and the partition dropped every request. The check counted those against v4. The trace shows that v4 refused nothing that reached it from 55 s on.
P6's count of the time without a receipt already leaves such clients out.

**Fix.** The check leaves out a transfer if a partition lay between its client and the validator that it asked first. No limit, seed or workload has changed.
Such transfers also no longer count as failures of the *other* members, where they could excuse one that was useless. In that respect the check is stricter.

**Tests.** `a_member_is_not_blamed_for_requests_that_a_partition_dropped` runs the seed. `clients_that_are_cut_off_neither_accuse_a_member_nor_excuse_it` shows both sides. Both fail without the fix.

**Cost.** None. Only the simulator has changed.

**Review.** A second reader confirmed the cause from the trace, and that no draw or event changes. In one case the new check was looser: a silent member could escape if its own clients had turned to a member that they could not reach.
Those transfers count again. The second test has that case, and failed before.

**Second review.** By reading, the check is now as strict as before for every request that could reach a member. Only the scenario's partitions decide what is left out, so no validator can bring that about,
and the checks of safety and of the 10 s are untouched. A member whose only clients are cut off from it, like v4 in this seed, is not judged by this one check.
