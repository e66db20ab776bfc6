# readers-4: an added currency was denied in an outage

**Found** by a test of readers from outside.

**How it showed.** A standby connector answered 422, "no currency EUR", for a key that another copy had paid in EUR.

**Cause.** The known committee was believed whether or not anybody had answered the refresh.

**Fix.** A currency is denied only after f+1 validators have signed the present in that epoch, in all three SDKs, the command, `pay-file` and the connector. A quorum of statuses would not do, since validators that lag give those too.

**Test.** `nothing_is_denied_without_proof`, `test_denials.py` and `DenialsTest`.

**Cost.** A mistyped currency costs one confirmed read.
