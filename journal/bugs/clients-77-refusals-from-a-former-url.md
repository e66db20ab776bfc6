# clients-77: a liar at a member's former URL could have a paid transfer called refused

**How it showed.** In a review of [clients-61](clients-61-most-members-have-yet-to-move.md) and [clients-71](clients-71-governance-from-a-former-url.md). One liar of four holds a URL that another member has left, and that member's new one does not answer.
The liar passes a payment on, and says `unknown_sender` at both URLs. All three SDKs ended with "refused by f+1 validators", and the command would exit with 5, although the payment was applied.
With two such URLs the Rust SDK also believed that the log had ended.

**Cause.** [clients-50](clients-50-height-from-a-former-url.md) left these, since they "prove nothing". But the SDKs promise to believe no false refusal and no false end of the log from f validators.

**Fix.** A refusal from a former URL sends the transfer elsewhere, and is not counted. Of the quorum that ends the log, f+1 must be at their published URLs. What else is unsigned there, "pending" and a status, only makes a client wait or ask.

**What we rejected.** To take such a refusal as `behind`. The Rust SDK would then eject a moving member for one invalid transfer.

**Tests.** `k4_a_liar_at_a_former_url_cannot_make_a_paid_transfer_refused`, its namesakes in Python and Java, and `k4_a_liar_at_a_former_url_cannot_end_the_log` failed before.
The planted bugs are `a-refusal-from-a-former-url` and `the-logs-end-from-a-former-url`.

**Cost.** While fewer than f+1 members answer at their published URLs, a transfer that only validators can see to be invalid ends as expired, at its deadline, in place of refused at once.
A read past the log's end then fails as unconfirmed, so `tidewater log` prints every record and then an error. Following the log is as before.

**Review.** By reading: an endpoint that has objected is not asked again, so none counts twice and nothing spins when all have. "Not a former URL" is learned before the call and stays true. `read_log` asks each member once, and ends.
