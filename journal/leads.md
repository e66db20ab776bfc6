# Leads that nobody has followed up

Tests from outside, and the authors of the fixes, left these. Each was seen once, or comes from reading. None has a script that repeats it.

## Storage

- A read that hangs only in the scrub goes unreported until `scrub.max_age_s` has passed.
- While syncs of chunks hung and all members were ready, 4 of 23 look-ups once timed out.
- The simulator's drill judges "whole" only after a review, so nothing there checks a plain `/whole` during one.

## Seeds

A part of the campaign ran at 922273b3, from seed 22,000,000: 13,747 wide, coded and handover seeds, of which seven failed. These five are not traced:

| part | seed | finding |
|---|---|---|
| `wide-10` | 22000143 | a member is whole, and a rebuild ends early. It looks like stalls-3, and holds at 300a1e39 |
| `wide-4` | 22003375 | a member does not get whole in the drill. It looks like the check's error with leavers, and holds at 300a1e39 |
| `coded-4` | 22000769, 22000800 | a change is stuck at the moment when the drill harms the archives. Both hold at 311b807b, perhaps by their course |
| `coded-5` | 22000052 | a transfer waited 25 s |

## Not tried since the fixes

A liar that signs, or validators with wrong clocks, against the new outboxes. A loss that undoes a veto. A real S3 service.
