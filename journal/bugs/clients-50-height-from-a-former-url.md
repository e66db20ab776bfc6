# clients-50: a liar at a crashed member's former URL could make a confirmed balance miss a receipt

**How it showed.** In the review of [clients-46](clients-46-former-url-outruns-a-far-member.md). One member of four is down, and the liar holds a URL that it once had. Both gave an old height, and the SDK confirmed the balance of that height.
A crash does not count among the f, so that broke the promise that a confirmed balance shows every transfer with a receipt.

**Cause.** The read takes the (f+1)th lowest of unsigned heights. Only the URL says whose they are.

**Fix.** No SDK takes a height from a former URL. Such a member counts as having answered, and the read goes on until it has f+1 heights.
What else is unsigned there proves nothing: a refusal, "pending", or the end of the log.

**Tests.** `k4_a_liar_at_a_former_url_cannot_make_a_confirmed_balance_older`, and now `test_k4_a_height_from_a_former_url_needs_the_members_signature` in Python and `k4NoUnsignedHeightIsTakenFromAFormerUrl` in Java.

**Cost.** A confirmed read needs f+1 members at their published URLs.
In Python and Java that member is asked for its status in place of the balance.

**Review.** We found no way to an older balance. The fix let liars stop reads ([clients-60](clients-60-a-liar-outvotes-too-few-heights.md)), and its cost was a bug of its own ([clients-61](clients-61-most-members-have-yet-to-move.md)).

**Since then,** a height from a former URL counts if the member has signed it with a challenge, which has mended clients-61. The state of governance had the same fault: [clients-71](clients-71-governance-from-a-former-url.md).
