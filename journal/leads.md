# Leads that nobody has followed up

Tests from outside, and the authors of the fixes, left these. Each was seen once, or comes from reading. None has a script that repeats it.

## Not tried since the fixes

A liar that signs, or validators with wrong clocks, against the new outboxes. A real S3 service.
