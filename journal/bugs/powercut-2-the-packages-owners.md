# powercut-2: two steps of the upgrade failed with the package's owners

**Found by** a test of the operator's tools from outside.

**How it showed.** `upgrade --declare-ready` runs as the validator's user, who has nowhere to keep the handovers. And only root can write `validator.key.2`, which the validator then could not read, so the change of keys waited for ever.

**Cause.** Every test had run as one user.

**Fix.** That command keeps no file of handovers unless one is named, and trusts the newest in the data folder. A key file that root writes gets the old one's owner and mode.

**Tests.** `a_new_key_file_belongs_to_the_owner_of_the_old`, which needs root to fail, and the end of `s9_no_member_declares_without_a_signer_and_none_gets_a_mark_after_the_handover`.

**Cost.** None.
