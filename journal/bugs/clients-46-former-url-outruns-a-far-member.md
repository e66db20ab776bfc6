# clients-46: in Rust, whoever held a member's former URL could speak for it while it was in reach

**How it showed.** In a review of [epochs-13](epochs-13-new-client-url.md), by reading. The published URL had a head start of 500 ms, and TLS across the world takes longer. So a nearby holder of the former URL won the race, every 30 s anew.
Its unsigned heights and refusals then counted for an honest member, on top of those of f liars. That is enough for a balance that misses the last seconds.

**Fix.** The former URLs are tried when the published one has failed, or after 2 s, as in Python and Java.

**Test.** `k4_a_former_url_does_not_speak_for_a_member_that_is_only_far_away`.

**Cost.** If the published URL drops packets, finding the former one takes 2 s, and again every 30 s. If it refuses connections, that now takes no time.

**Review.** That left a member that is down, or out of reach for 2 s, whose former URL is in wrong hands: [clients-50](clients-50-height-from-a-former-url.md).
