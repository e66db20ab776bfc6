# golive-8: the manual's variables broke an audit

**Found by** a test that followed the manual.

**How it showed.** With `TIDEWATER_VALIDATOR`, `TIDEWATER_TOKEN` or `TIDEWATER_AUTHORITY` set, an audit of a disk exited with 2, and blamed an option that nobody gave.

**Cause.** `clap` counts a value from the environment in conflicts and requirements.

**Fix.** The audit checks those itself, and only an option that was typed conflicts with a disk.

**Tests.** `the_variables_that_name_a_validator_do_not_count_for_a_disk_and_the_options_do`.

**Cost.** None.
