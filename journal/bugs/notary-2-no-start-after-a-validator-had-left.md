# notary-2: a connector did not start once its preferred validator had left

**Found by** a test of the core under faults, on real processes. a2ceeff6 has it.

**How it showed.** The members removed the validator of `--validator KEY`. The connector ran on, but its next start failed, and so did every command with that option.

**Cause.** The check for a mistyped key looked only at the newest epoch.

**Fix.** A key that an earlier epoch has gets a warning. Its token is dropped, and the others are asked.

**Test.** `a_connector_starts_after_its_preferred_validator_has_left`.

**Cost.** None. Without that token, the connector has a stranger's limits.
