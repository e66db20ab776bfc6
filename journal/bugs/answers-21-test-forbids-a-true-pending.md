# answers-21: a test forbade an answer that is true, and would have failed now and then

**How it showed.** In the review of [answers-20](answers-20-pending-for-a-repeat.md). Of 2,107 requests like the one in `extreme_numbers_are_answered_like_any_others`, with a wait of 1 ms, 10 got "pending".

**Cause.** That fix changed the test to allow "behind" in place of "pending". But a lone validator can complete its poll within the wait, before the refusal is ready. "Pending" is then true: nobody has a receipt.

**Fix.** The test allows both for that wait, and still only a refusal for every other. The validator is unchanged.

**Review.** The test again allows what it did before answers-20, and "behind". It passed 36 times, twelve at once on one core. With a wait of 0 it still needs the refusal within 2 s.
