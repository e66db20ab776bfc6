# cashbox-8: an acknowledgement named no stop

**Found by** a reading of the connector, beside a test from outside. No release stops for a gap.

**How it showed.** Every stop for a gap asked for `"acknowledge": 0`. So a late repeat also ended a later stop, and hid credits that the bank had not been asked about. So did a gap that was found between the bank's reading of the list and its answer.

**Cause.** The call said nothing of what it was about.

**Fix.** The message names a hash of the missing stretches, and the call must have that. It stays 0 for the stop that a2ceeff6 has, in which nothing is known to be missing.

**Test.** `the_late_repeat_of_an_acknowledgement_ends_no_later_stop`.

**Cost.** A script must take the number from the message. Each answer of a stopped feed takes two more queries.
