# clients-61: no confirmed read while most members had published URLs and had not moved

**How it showed.** Three members of four publish new client URLs, and all stay where they are. They answered at their former URLs, from which [no height was taken](clients-50-height-from-a-former-url.md). In a network of one, every move of the client URL did it.

**Cause.** Only the URL said whose a height was.

**Fix.** At a former URL all three SDKs send a random challenge with their question for the latest balance, and take the height only if that member has signed both. The validator does so only after it has confirmed that it is current,
and refuses a challenge that comes with a height. So whoever holds the URL can pass the question on, but cannot get an older answer. Without that signature the member counts as down,
which replaces the wait of [clients-60](clients-60-a-liar-outvotes-too-few-heights.md). The height is now always chosen among a quorum's, unless the client lists fewer.

**What we rejected.** A signed balance of a random wallet would need no change to the API. But the holder of the URL could ask the member for that wallet at an older height, and the signature would look the same.

**Tests.** `k4_reads_are_confirmed_while_most_members_have_yet_to_move` has lost its mark, and also moves all four, with a liar among them. New are `k4_a_former_url_gains_nothing_from_a_signature_on_another_challenge_or_height`,
`k4_a_validator_signs_a_challenge_only_with_its_latest_height` and `k4_a_lone_validator_is_believed_at_its_former_url`.
The planted bugs are `no-challenge-at-a-former-url`, `the-same-challenge-every-time` and `a-challenge-with-any-height`.

**Changed tests.** Python's and Java's `k4_no_height_is_taken_from_a_former_url` demanded the bug itself, of an honest validator. In their place, `k4_a_height_from_a_former_url_needs_the_members_signature` puts a liar at that URL.
Rust's test of clients-50 listed three members, of which one was down. That read now fails, as it does if nobody answers at the former URL. The test demands that, and the true height once the fourth is listed.

**Cost.** A new kind of signed statement (17), and a new field in `GetBalance`. One more signature, and its check, for each member at a former URL in each confirmed read. Other reads are as before.

**Review.** By reading, we found no way to an older height. Each question has a new challenge, the validator confirms that it is current after that has come, and only that member's signature in the newest epoch counts.
The kind is part of what is signed. The signature is made on a reader's thread and charged to the caller, like that of a balance. The changed tests refuse every unsigned height that the old ones did.
But Java's no longer put a liar behind a whole read, so `k4NoUnsignedHeightIsTakenFromAFormerUrl` now does.
That change was checked. `publishADeadUrl` now waits for that very URL in place of any later epoch, which is stricter. The new test fails if the signature on the challenge is not checked.

**Second review.** By reading, the three SDKs choose the same height, and each decides that it is at a former URL before it asks. But refusals and the end of the log still counted from there: [clients-77](clients-77-refusals-from-a-former-url.md).
