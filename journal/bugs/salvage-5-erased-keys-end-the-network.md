# salvage-5: erased keys end the network

**Found by** a test of recovery from outside, on real processes.

**How it shows.** Two of four members replace their keys in place. All then go back to backups from before that. `accept-loss` fails at both, and no quorum is left.

**Cause.** A signer erases a retired key once the live archive has the handover (A5). A backup of that archive may be older.

**Open.** A delay before the erasure would only move the limit, and would keep a retired key where a thief can find it. No rule of ours can have both. A client that knows only genesis can be led to the recovered log only by the old committee's signatures. Keys that can still give those are just the [retired keys](../../docs/spec/threat-model.md#retired-keys) that A5 promises to erase. The cure is to let the new keys sign for the old seats, on the proof of the lost handover. That is a new form of handover, which every verifier must learn. The specification says to back the archive up after a change of keys.

**Test.** `a5_a_backup_from_before_a_change_of_keys_can_be_recovered_from`, marked as expected to fail.
