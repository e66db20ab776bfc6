# epochs-21: the mark's file could say too little, or stop a validator on a full disk

**How it showed.** By reading, in the review of [epochs-1](epochs-1-old-quorum-forks.md). All three came with that fix.

- Damage to the newer slot looked like a torn write, so the older one counted. After a wipe, the validator could then hide its last commit vote.
- Two processes could share the file, as when one key file serves two networks. Each erased the other's entry, and a network that is not listed counts as one in which the keys never signed.
- A file system that copies on write needs room even to overwrite. When it was full, the validator stopped, where it had only held its votes back before.

**The fix.** A slot is copied to the other once it is synced. The file is locked. On a full disk the votes wait, and the write is tried again each second.

**The tests** are `s7_one_spoiled_slot_leaves_the_mark_as_it_was_and_anything_worse_is_a_lost_mark` and `s7_a_mark_serves_one_process_at_a_time_and_waits_for_a_full_disk`.
The first replaces a test that expected the older mark after damage, and tries either slot where that tried one.

**The cost.** One more write to the page cache, and no more syncs. The copy is not synced, so it does not help if a power loss comes first.

A second check found that the new test never has two slots that differ, as the old one had. `s7_of_two_sound_slots_the_later_counts` covers that again.
