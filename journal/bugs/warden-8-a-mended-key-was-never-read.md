# warden-8: a mended bucket key was never read

**Found by** a test of the operator's tools from outside.

**How it showed.** After the right key was put in the `credentials` file, nothing was archived until a restart.

**Cause.** The file was read once, at the start.

**Fix.** A request reads it again if the last read is a second old. So a key can be rotated before the old one is refused. While the file is unusable, the last key stays.

**Tests.** `a_new_key_is_used_without_a_restart_and_half_a_file_changes_nothing`.

**Cost.** One small read a second, while there are requests.
