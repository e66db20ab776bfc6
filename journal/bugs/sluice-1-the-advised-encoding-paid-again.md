# sluice-1: the advised encoding paid a reference again

**Found** by a test of the connector's fixes from outside. No release has had it.

**How it showed.** Java 17 had sent `AÑO-27-1` as `A?O-27-1`, and a2ceeff6 had paid that. The repeat now got 400, with the advice to encode the key. That paid again, and a cancellation said `cancelled`.

**Cause.** The two spellings are different keys, and nothing looked at the old one.

**Fix.** Every call with a key beyond ASCII also looks up the spelling with `?`. If that is used and the true one is free, it gets 422 with the first order's status and id. It is not taken for a repeat, since `AÑO` and `AÉO` have the same spelling. The 400 now says to look the header's text up.

A header that a library has doubled, as `K, K`, is [sluice-12](sluice-12-a-doubled-header-is-paid-again.md).

**Test.** `a_key_that_was_paid_with_question_marks_is_not_paid_or_cancelled_in_its_true_spelling`.

**Cost.** One more look-up for each key beyond ASCII, of about 7 ms on a shared machine. A batch shares it. A new key whose spelling with `?` is used must be replaced.
