# epochs-13: clients lose a member that has published a new `client_url` and has not moved yet (open)

**How it showed.** In the review of epochs-7, whose sibling it is. Peers now try a member's former addresses, but the SDKs do not.

**Cause.** Each SDK takes the URL from the newest committee alone. The guide says to have the new URL answer first, and nothing checks that.

**Test.** `a_member_that_has_published_a_new_client_url_is_reached_at_the_old_one_until_it_moves` is expected to fail.

**Not tried.** Falling back to the former URL in all three SDKs. After a theft that URL is the thief's, and unlike a peer's link, it is not tied to the member's keys.
