# epochs-22: a wiped validator votes before it holds the history (open)

**How it shows.** A validator should catch up before it votes or answers. A wiped one catches up with the present state, from a snapshot, and fetches the older blocks while it works.
No vote or answer is wrong. But it is no copy of those blocks yet, and operators who take "ready" for "whole" can wipe the last one.

**Why it is open.** To hold its votes back would save no data, since a wipe destroys a copy whether or not others vote. It would halt payments for as long as a refill takes, which can be days,
whenever f others are down. What protects the history is that operators [take turns](limits-10-two-operators-both-safe.md), and that a handover keeps a whole quorum (G10, G13).

**The test** that is expected to fail is `a_validator_signs_nothing_in_ordering_until_it_holds_the_whole_history`.
