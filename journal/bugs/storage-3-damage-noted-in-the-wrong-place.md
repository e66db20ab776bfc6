# storage-3, limits-11: old damage was not repaired, and the validator called itself whole again

**Seen** with one changed bit 90,000 blocks back, with a lost object, after a wipe, and when an auditor met the damage.

**Cause.** A reader only set a flag, and the keeper scrubbed the newest 72,000 blocks. Auditors' reads did not even set the flag. A wipe took up
the archive unread, and nothing else ever read old data.

**Fix (W10).**

- The store notes a damaged block, execution record or batch itself, whoever reads it, and at its own place. For a lost header, object or index page it
  notes all that the run over it names, since a refill puts old blocks among new ones.
- A note is now a range of heights. It shrinks as the scrub passes, so a restart loses little.
- The refill reads an inherited archive before the history is whole.
- A slow scrub reads all history, on a thread of its own, and saves its place. An archive that is out of reach only delays it.

Noting every failed read had a trap. A scrub never repairs an uncommitted batch, so a peer could keep a validator from being whole by asking for a damaged one.
The same damage to a batch is therefore noted once while it is in force, and once after.

**Tests:** the replica's `old_damage`, `w10_a_lost_object_is_noted_at_every_height_that_it_held`, `w10_damage_that_an_auditor_meets_is_repaired`.

**Cost:** the files are now `damage-A-B` and `scrubbed-H`. A wiped validator is whole only after reading its whole archive. The slow scrub reads up to 8 MiB a second,
and a scrub after damage runs at full speed.

**What that left.** At the target rate history grew ten times as fast as the slow scrub read. And no validator can know of damage before something has read it. See [limits-11](limits-11-whole-on-unread-history.md).

**Review.** On four real validators under load, we removed, cut, changed or rolled back files of every kind but the identity and the archive's stamp, or restored older and newer backups in turn. Once the validator was whole, we read its log and audited it.
Of about 270 rounds, one found [storage-39](storage-39-another-backups-segment.md). In two more a read said "behind" while `/whole` said 200, and the audit was sound. One of those had just met unread damage (limits-11), and the other is not explained.
Rounds that harmed single files of the archive first waited for a `scrub.max_age_s` of 15 s.
