# epochs-22: a wiped validator votes before it holds the history

**How it shows.** A validator should catch up before it votes or answers. A wiped one catches up with the present state, from a snapshot, and fetches the older blocks while it works.
No vote or answer is wrong. But it is no copy of those blocks yet, and operators who take "ready" for "whole" can wipe the last one. So can any tool that replaces machines by their readiness probe.

**Fix, for the harm.** `/ready` answers 503 and `refilling` until the blocks that a join jumped over are there. Damage and an overdue scrub do not count, since they could take all validators out of service at once.
The test is `a_validator_that_joined_from_a_snapshot_is_neither_ready_nor_whole_until_it_has_refilled`. It used to require the opposite, and still requires that the validator takes transfers meanwhile.

**Cost.** A load balancer sends no clients to a wiped validator or a newcomer until it has refilled, which can take days. The SDKs do not read `/ready`.

**What failed: holding its votes back.** We made a validator send no proposal, vote, commit vote or timeout during such a refill, and ran
`tidewater-lab sim --validators 4 --seeds 0 --hosts --rate 20000 --weight 128 --link-mbit 200` once for each cell. The figures are the longest times without a receipt.

| faults | as it is | votes held back |
|---|---|---|
| one is wiped after 150 s, and another is down from 15 s later, for 100 s | 5.0 s | 20.7 s, which breaks P6 |
| the same after 600 s, for 300 s | 6.1 s | 81 s |
| after 600 s all four are wiped, 15 s apart, without turns | old transfers cannot be read; 42 s | old transfers cannot be read; 241 s, to the end of the run |

So it saved no history, since a wipe destroys a copy whether or not others vote. And it turned one crash during planned maintenance into a halt that grows with the history: at the target rate, days.
An amendment that seats more than f newcomers would halt the network for as long, with no fault at all. The 40 wide seeds with `turns` that we tried passed either way, as their histories are short.
We took it out again. What protects the history is that operators [take turns](limits-10-two-operators-both-safe.md), and that a handover keeps a whole quorum (G10, G13).

**Review of `/ready`,** by reading. It fails for good only at a validator that has joined and cannot finish its refill: no peer has some block, or it has neither its archive nor room. The guide now says how to route clients then.
Wipes that take turns leave a quorum ready. Validators that join after outages could all be refilling at once, but only until each has fetched what it missed. A restart before the next snapshot reads the end of a refill again. The changed test still requires all that it did, but for the answer of `/ready`.

**The test** that is expected to fail is `a_validator_signs_nothing_in_ordering_until_it_holds_the_whole_history`.

**Since then** [each archive stands alone](../an-archive-that-stands-alone.md), so wipes lose nothing, and that test gave way to `a3_all_are_wiped_in_turn_and_nobody_waits_until_the_last_is_whole`.
A validator still votes before it is whole, which the README states as a limit.
