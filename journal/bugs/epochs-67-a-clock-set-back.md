# epochs-67: a clock that was set back kept a retired committee asked

**How it showed.** In review of [epochs-66](epochs-66-only-the-first-client-compared.md), in all three SDKs. One client follows a handover while the machine's clock is a year ahead, and the clock is then set right.
For that year an idle client would ask the retired committee, whose keys could stop both, as in [epochs-63](epochs-63-an-idle-client-asked-retired-members.md).

**Cause.** The 60 s were counted only forward.

**Fix.** They count in both directions, as the age of a refresh does.

**Tests.** `k6_a_clock_that_is_set_back_does_not_keep_a_retired_committee_asked`, a second case of Python's test of epochs-63, and `anIdleClientAsksNoReplacedCommitteeIfTheClockHasBeenSetBack` in Java failed before.

**Cost.** A step of over a minute in either direction makes a client count as idle.

**Review.** The three SDKs have the same bounds. The older tests keep their case of 61 s, and only gained one.

A later review, by reading the Rust SDK, found nothing in this rule or in those of epochs-63 to epochs-66.
