# Review of the index of movements, the last storage fixes, and the pace

We read the fixes of storage-80 to 82, the index, the budget for files, the follower, [the pace](too-small-a-machine.md) and the signer's proof of retirement. We had written none of it.

## Findings

**1. storage-81 could still end a network.** Its tests never let the new committee seal. Once it has, two things went wrong.

- An ending begins at the write log's newest seal. After an outage of the archive, the ending that was planned for the handover therefore lacked the handover's blocks. The handover followed it at once, before the outage's chunks were copied.
- A seal of the new epoch is archived after its handover, and only that seal leads to the last cuts. The retired key could be erased in between. The same held if a later handover overtook one that had failed.

A loss of all folders then left a handover without its blocks, and no keys to go back with. Now a handover waits for a newer seal than the planned one, and a key goes only when no handover and no seal waits.
`a5_a_retired_key_is_kept_until_a_rebuild_gets_past_the_handover` failed before.

One write still lies between the handover and its seal. If every archive ends just there and every folder is lost, operators delete that object, and go on as after any lost handover. They still have the keys. No test takes that step.
Writing the seal first would close the gap. We rejected it: after `accept-loss`, an abandoned seal could verify under the next handover.
A second reader found no hole, by reading and in 24 random schedules of outages, hourly reviews and the new seal: no key went early, and none was kept for good.

**2. A restart out of turn (W17).** The time that peers get to supply a lost chunk was reset only by a finished download. After a file had been given up, the next lost chunk restarted the validator at once, even days later.
`w17_peers_get_their_time_although_a_file_was_given_up_long_ago` failed before.

**3. An open console still silenced `/ready`.** Its overview waited for the ledger's lock on the admin port's one thread. It now waits elsewhere. That is by reading: no test can hold that lock. A look-up of a block in the console still takes it there.

**4. A thief can still have a voting key erased,** as the signer's first caller after a restart. The note on epochs-70 said so, but the README did not, and there was no test. It is now marked, and a second reader found the mark sound.

**5. A stranger's statement of coded history failed,** in two of three runs of the independent check. Each millisecond that a read keeps a thread costs one of a stranger's 200 reads a second, so a page of 2 s leaves a debt of 10 s.
The Rust SDK waited 1 s for that, and the others 4 s. All now wait as long as they are asked to, up to 60 s for each call. We kept the price, since it guards the strangers' few threads. A liar can now hold up a read that fails anyway for that long.

## What held

- **The index cannot change an answer.** A statement follows the log's links, and a past balance is checked against the link of the movement that it names. Only the summary is believed, and its code covers the secret, the name and the last chunk.
  A forged block could be unsorted, and only the way a binary search ends kept a statement from beginning too early. Such blocks are now refused.
- The lists of the former release lie in another folder, and are never read.
- A follower takes a page that was read ahead only if it is full, so it has no gaps.
- **The pace** follows only a validator's own queues, is capped, and falls by at least a quarter in each calm period. A leader with a slow disk spaces everyone's blocks by 190 ms for its tenure, as any lying leader can.
- **Liars that say "busy"** add four turns to the pause of an honest validator that is busy too, up to 5 s. They cannot pause one that has room. The SDK's turns, the gap between polls and `/ready` now have tests.

## Changed tests

| test | verdict |
|---|---|
| the caps on the campaign's marks; limits-17; `forgetting.rs` | stricter |
| the signer's `port.rs` | as strict: each former case is still there |
| the generator that catches up in bulk | The transfers are the same, and latency still counts from when each was due. Bursts are harsher. Its own *lag* now leaves out waits for a full pipeline within a burst, so old and new lags do not compare. No verdict uses that figure. |
| `monitoring.rs` | It no longer asked that each metric be explained. Now each must have its line of help. |

## Not reached

- A merged list with a damaged block and a sound summary is not made again until its own merge, and the longest never are. That costs only time. Delete the object and restart.
- We only read the budget for files, storage-82's mark, and the short deadlines at idle authors. We ran no load and no campaign.
