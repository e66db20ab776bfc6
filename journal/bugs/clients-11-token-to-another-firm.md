# clients-11: after a change of the committee, the command sent a token to another firm

**How it showed.** `--validator 2 --token T` went to validator-3 once validator-0 had left.

**Cause.** The token went to whoever had the index in the newest epoch.

**Fix.** `--validator` takes a governance key. A token with a bare index is refused, unless `--url` says where it goes.

**Test.** `a_token_stays_with_its_member_when_the_indices_change`.

**Cost.** Scripts that give an index and a token must give the key.
