# admitted-9: a quorum can take a bank's money

**Found by** a test from outside of what the project's records admitted.

**How it shows.** One amendment resets an issuer's keys and allows seizure. Within 2 s the members have frozen a bank's account, seized it, and minted the sum for themselves. That breaks Q52.

**Cause.** `issuer_seizes_USD` needs no notice, and covers money that was held before.

**Fix (E35).** From version 8, seizure can be allowed only in genesis, or in the amendment that adds the currency. Once it is turned off, it stays off. So whoever takes a currency knows the risk.

| other options | why not |
|---|---|
| A notice of 30 days. | The new issuer freezes the account at once, and waits. |
| That, and spare each account that was frozen meanwhile. | A thaw and a freeze in one block get round it. It needs 30 unfrozen days for each account, and so two times in each row. And it would spare just those accounts that a court wants. |
| Ask for the issuer's signature. | Holders would still have no time to leave. |

**Left.** Version 7 is frozen, and keeps the fault until the members raise it. Where seizure is allowed, a quorum that resets the issuer can use it.

**Tests.** `a_quorum_cannot_seize_money_whose_holder_has_had_no_time_to_leave`, and `e35_seizure_is_allowed_only_with_its_currency_and_never_again`.

**Cost.** A network that wants seizure in a currency that it has must allow that before it raises the version. `localnet` has `--seizure`, since no amendment can give it that now.
