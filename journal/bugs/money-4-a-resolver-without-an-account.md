# money-4: a resolver without an account was not told that its hold had ended

**Found** by a test of the ledger's rules from outside.

**How it showed.** A desk's key settled a hold twice. The second run exited with 5 and asked for a credit, where the guide promises 8. With private reads, `hold-status` failed too.

**Cause.** Such a key is admitted only for an open hold, so its second order got the refusal of any stranger. `hold-status` had the signed "not open", and then failed on a statement that it may not read.

**Fix.** A validator refuses it with `no_hold`, which every SDK and the connector pass on. It says so only once it has executed the hold's placing or passed that deadline, so one that lags cannot say it of an open hold.
`hold-status` says "ended" where it may not read how.

**Rejected.** Admitting the order, so that it gets a receipt. An ended hold is forgotten, so any new key could then write to the log.

**Tests.** `a_resolver_without_an_account_or_a_pass_learns_that_its_hold_has_ended`, and `a_resolver_without_an_account_is_admitted_only_for_its_open_hold`.

**Cost.** One more reason in the API. An older Rust SDK takes it for a malformed answer.
