# clients-71: a liar at a member's former URL could make up what is in force

**How it showed.** While mending [clients-61](clients-61-most-members-have-yet-to-move.md), by reading. `Client::governance` believes what f+1 validators say alike, and counted answers from former URLs.
With four members, one liar that held another's former URL was enough. It could make `governance status` show false keys or a false amendment.

**Cause.** As in [clients-50](clients-50-height-from-a-former-url.md): only the URL said whose answer it was.

**Fix.** At a former URL the client sends a challenge, and counts the answer only if that member has signed both. Only the Rust SDK and the command read this state.

**What we rejected.** To ignore former URLs would stop the governance commands when most members have published a wrong URL, and so need them to correct it.

**Tests.** `k4_a_liar_at_a_former_url_cannot_make_up_what_is_in_force` failed before. `k4_a_lone_validator_is_believed_at_its_former_url` asks a real validator. The planted bug is `governance-from-a-former-url`.

**Cost.** A new kind of signed statement (18), and two new fields in `GetGovernance`.

**Review.** By reading, we found nothing. The validator signs the very state that it sends, and takes that state after it has confirmed that it is current.
A second reading found that the call kept its whole request while it waited: [ports-33](ports-33-a-challenge-kept-its-request.md).
