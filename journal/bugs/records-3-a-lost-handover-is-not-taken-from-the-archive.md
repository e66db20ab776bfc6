# records-3: a handover that every data folder had lost was not taken from the archive

**How it showed.** A check of clients' records against the promises found it. All members said `forgot`, and no receipt came, although every archive had the file.

**Cause.** A start asked the archive only if the folder had no vote.

**Fix.** If the folder has a vote or a seal of a later epoch than its handovers reach, a start takes verified handovers from the archive. Other starts still do not wait for the archive (W12).

**Tests.** `w10_a_start_takes_a_handover_that_the_folder_has_lost_from_the_archive`.

**Cost.** None.
