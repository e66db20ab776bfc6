# epochs-13: clients lost a member that had published a new `client_url` and had not moved yet

**How it showed.** In the review of epochs-7, whose sibling it is. Peers tried a member's former addresses, but the SDKs did not.

**Cause.** Each SDK took the URL from the newest committee alone.

**Fix.** If the published URL accepts no connection, all three SDKs try up to three former ones (K4). They try the published one again every 30 s, and once it has answered, they use no other.
A URL is not tied to the member's keys, so three limits apply. A former URL gets no token. It counts only if the member had its present signing key then, since after a theft it is the thief's.
And it does not count if another member has it now. Whoever else holds it can only speak, unsigned, for a member that is out of reach, and [gives no height](clients-50-height-from-a-former-url.md).

**Tests.** `a_member_that_has_published_a_new_client_url_is_reached_at_the_old_one_until_it_moves` and the two `k4` tests in Rust, and `a_member_is_reached_at_its_former_url_and_without_its_token` in Python and, in its spelling, in Java.

**Cost.** At the former URL a client has a stranger's quota. Finding it takes up to 2 s.
A proxy that accepts connections at the new URL before the validator is behind it counts as the move.

**Review.** Both `k4` tests and the Python test fail with the rule removed. The code of the detour was read, and nothing was found. A later review found [clients-46](clients-46-former-url-outruns-a-far-member.md).
