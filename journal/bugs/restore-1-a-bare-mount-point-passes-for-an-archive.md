# restore-1: `accept-loss` took an archive that was not mounted for an empty one

**How it showed.** A test of the operator's recovery steps from outside found it. The command exited with 0 at all members, and the network began again at genesis.

**Cause.** It made the validator's own folder on the bare mount point, as a first start does, and then found that empty.

**Fix.** The command begins no archive, and demands the marker. With an empty data folder, it also refuses a location that the validator has never used, such as a wrong prefix. With `needs_marker = false` the operator has said that the folder is no mount point, so it is still made.

**Tests.** `a3_no_loss_is_accepted_on_a_bare_mount_point_or_at_a_wrong_location`.

**Cost.** Who has never marked a folder must do so first. A member with neither data nor archive must first catch up from its peers.
