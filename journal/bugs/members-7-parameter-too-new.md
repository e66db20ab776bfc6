# members-7: `draft` and `show` pass an amendment that the validators cannot read

**Found by** tests of members' procedures and of the operator's tools, from outside.

**How it showed.** On version 1, `--raise-version 5 --set max_settings=1000000` "can be submitted". After all had signed, `submit` said "these bytes are not a transfer".

**Cause.** `check_changes` knew the first version of `code_after_ms` only.

**Fix.** Every added parameter has its first version, and `check_changes` says to raise the version first. No log changes: validators could not decode such an entry, or kept it out of their batches.

**Test.** `upgrade_verdicts::an_amendment_sets_no_parameter_that_the_present_validators_cannot_read`.
