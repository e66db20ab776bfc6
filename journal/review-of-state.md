# A review of compact rows, rolling checkpoints and joining

The questions were whether two honest validators can write different checkpoints, whether a loaded one can differ from the state that was cut, whether a needed file can go,
and whether an outbox can miss a debit. No way to any of these was found. The faults were in how fast a join can go, in what a review reads, and in what still opens.

## Findings

The rates are computed, not measured.

| | fault | fix | test |
|---|---|---|---|
| 1 | A join never ended if its last step took longer than a cut, which is 1.7 s at 300,000 a second. Each newer checkpoint replaced the target, even when its last part had come. One silent peer costs 1.5 s. | The targets of the last 5 s stay, and the first that is complete is taken. | `e14_a_join_ends_although_…` |
| 2 | A joiner asked its archive for each MiB of state before any peer, one call after another. An archive hardly ever has it. At 30 ms a call that is 35 MB/s, and checkpoints change by 45. An archive that hung cost 30 s for each file. The review ran on the same thread, and listed it too. | Peers have 2 s before the archive is asked for state. Reviews wait for the join. | `e14_a_join_that_peers_supply_…` |
| 3 | A genesis with over 256 currencies had been legal, and no longer opened, because a row had one byte for its currency. | It has two. The counts give up four low bits each, so a row still has 42 bytes. The old rule for amendments is back. | `e8_a_genesis_with_more_currencies_…` |
| 4 | Under load, reviews read the keys of old accounts once after a start, and never again. They went from old files to new, and cuts add files faster than 256 MiB in ten minutes. Keys are the only files that never roll away. | A round goes from new to old. | `w15_old_files_of_state_…` |
| 5 | Peers that answered just within the timeout stayed in favour. With a third of them so, nearly every file waited 1.4 s, which is 30 MB/s. | A peer that takes over half of the timeout goes last. | `e14_peers_that_answer_just_in_time_…` |
| 6 | Repair asked for 56 MiB at once, but only 32 MiB of answers were held. While it was syncing a file, the rest could be dropped and fetched again. | The window follows from what is held. | none |

For 1, staying with each target for 5 s would have been simpler. But the three cuts that it misses must then be fetched within the next 5 s, which leaves less for a slow part.
For 3, a row of 43 bytes would pass 50 with its index, and a hash of 19 bytes would make collisions 16 times cheaper on every network.

## Tests that changed

- `e14_a_join_outlasts_turns_of_the_slices_and_fetches_no_file_twice` relied on fault 1: its peer supplied every file, and it asserted that the join did not end. The peer now withholds one file of each checkpoint, and only those may be asked for twice.
- `assert_has_cuts_of` had come to compare only the newest height. It now compares the last two manifests, and reads all their files.
- The old download's test in which every third request is lost had gone with its code. It is back, for parts.

## What held

- The ledger's tests compared full checkpoints, of tables so small that each cut rewrote them. A new one compares the rolled files, cut by cut, of a calm ledger and one that runs rival blocks, writes late and restarts. It has settings, claims, repeats and a busy account, and passed at once.
- By reading: the marks when a table grows or wraps; ties between files at a load; the index while it grows and rows are taken back; pruning during a join, a replay and a full disk; and the walk from debit to debit.
- Every `Buffer::unfilled` is filled by an exact read or cut to what was read, and pages are checked before they leave. A direct write to the archive that is refused is made again through the cache.
- The outbox's file has a new name, so no old count of movements is taken for a count of debits.
- `accept-loss` replays in full, so a start that waits for a join cannot go on from an archived checkpoint.

## Not reached

- No real network was run for this review, and no state of over 1.2 million accounts.
- The simulator never defers a replay in favour of a join. Only the replica's tests do.
- Peers that answer just within half of the timeout still hold a join to about 55 MB/s. In a small committee every peer is asked, so one slow peer can hold it to 30.
- Files of state in the archive are read only when a checkpoint is archived. If one is spoiled, a rebuild starts further back.

## A later reading

Once one of several targets was complete, the doubts about the others' files were dropped, but the repair loop remembered having raised them. A further target that shared those files could then be saved without them, and the next start would have passed over it. The loop now forgets both together. This was found by reading. `e14_a_target_that_follows_…` fails without the fix.
