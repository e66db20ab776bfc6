# warden-3: a signer's image refused a true folder

**Found by** a test of the operator's tools from outside, on real processes.

**How it showed.** A signer was started from an image with the record of an earlier loss. Its validator refused a current folder.

**Cause.** H12 took the signer's record for the newest, and refused any folder of a later epoch with another.

**Fix.** A record of an earlier epoch than the folder's own is ignored.

**Test.** `h12_a_signers_record_of_an_earlier_loss_refuses_no_current_folder`.

**Cost.** None.
