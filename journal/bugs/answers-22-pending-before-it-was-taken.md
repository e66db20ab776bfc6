# answers-22: with `"wait_ms": 0`, a transfer that had not been checked yet was called "pending"

**How it showed.** As a way for `extreme_numbers_are_answered_like_any_others` to fail on starved cores, which [answers-21](answers-21-test-forbids-a-true-pending.md) had left.

**Cause.** Without a wait, "pending" says that the validator has taken the transfer. But after 2 s it was said of all that the log lacked, even of a transfer that still waited for its check and would be refused.

**Fix.** Such a transfer gets "behind".

**Tests.** `without_a_wait_only_a_transfer_that_was_taken_is_pending`. The two tests of the command's binary that submit without a wait now ask again after "behind", as a client would.
They demand the same answers as before: the one above still fails on "pending" for a transfer that must be refused.

**Cost.** Under overload, a client that does not wait hears "behind" more often, and sends again.

**Review.** The two tests are as strict about every answer but "behind", which the API allows there, and they fail if it lasts. They no longer notice a needless "behind" at the first try. The new test does, but only with a scripted validator.
A wait of more than 0 is not affected.
