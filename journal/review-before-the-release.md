# A review before the release

## Tests that only their authors had checked

We compared each with 0ee91255.

| file | what had changed | verdict |
|---|---|---|
| the node's `forgetting.rs` | Two tests of a mark's time of birth became `s8_no_local_mark_hides_a_restore`. | **Weaker.** It had lost the backup from after a clean stop, and the founding mark beside an old folder. Both cases are back, and pass. Its wipe now takes the archive too, which is stricter. |
| the simulator's `forgetting.rs` | The case of old disks moved to another test, and epochs-1 lost its mark. | Stricter. The plan, the seeds and the assertions are the same. |
| `real_processes.rs` | A cut every 300 ms replaced a snapshot every 8 MB. Two tests are new. | As strict. The wipe, the load and the assertions are the same, and the validator must still log that it joins. |
| `scripts/campaigns/simulator-campaign` | It gained the situation `scatter`. | Stricter. |
| `samples/0.1/messages.txt` | It was written anew. | As strict for version 3 and later: since 48063309 it has only gained lines, and the test still demands a sample of every kind. Version 1's messages are no longer pinned, since no build votes in both. Its stored network and receipts are unchanged. |

One attack on the old mark has no test, because it now succeeds: a copy from between `accept-loss` and the next start, of a validator without a signer, restored within the hour. The manual states that limit.

## What earlier reviews left open

| review | finding | now |
|---|---|---|
| [signer](review-of-the-signer.md) | It believes an invented committee, and signs false statements. | The first is mended. The second is [epochs-70](bugs/epochs-70-a-signer-believes-a-thief.md). |
| [flow control](review-of-flow-control.md) | Accepting a connection takes no turn. | [ports-37](bugs/ports-37-a-connection-for-each-call.md) |
| [late fixes](review-of-the-late-fixes.md) | A full disk drops the only sound checkpoint. | Mended: `e13_a_full_disk_never_drops_the_only_sound_checkpoint`. |
| | No test damages a block of an ended epoch. | Such blocks are now in chunks, whose repair does not depend on the epoch. Only the simulator's wide seeds mix damage with handovers. |
| [references](review-of-references-and-passes.md) | Credits stall an outbox. | [Mended](bugs/clients-89-credits-stall-an-outbox.md). |
| [archive](review-of-the-archive.md), [repair](review-of-repair.md), [old history](review-of-old-history.md) | storage-80 and storage-81; liars draw 200 MB/s; one slow peer holds up a join | Mended. |
| [connector](review-of-the-connector.md) | A lost database pays twice. | [Mended](without-the-database.md). |
| | Queries have no timeout. | Mended. |
| [holds](review-of-holds.md) | holds-1; a signer that hangs stops a client's reads | Mended. |
| [time](review-of-time-and-seals.md) | Java and Python keep sending what a jump has expired. | Mended. |
| archive, late fixes | L9 is not in the model check. | It is now. |

Two findings have neither a mend nor a test, because nobody has made them do harm. The threads of a wide search for signposts are charged to nobody, but few such searches run at a time.
And hollow blocks could take [half a core](review-of-speed-and-goodput.md) of the control lane's thread, which we only computed. The manual states the reviews' other remainders as limits.

## Fuzzing

Several new parsers had no target, and `orders` had no slice in the tests. Each target below ran under libFuzzer for four minutes, on a busy core.

| target | inputs |
|---|--:|
| `archive` | 2,181,000 |
| `checkpoint` | 1,235,000 |
| `chunk` | 2,065,000 |
| `client-port` | 23,000 |
| `connector` | 143,000 |
| `documents` | 3,487,000 |
| `figures` | 4,620,000 |
| `grpc` | 3,804,000 |
| `orders` | 1,964,000 |
| `peer` | 27,000 |
| `pieces` | 3,656,000 |
| `proofs` | 5,033,000 |
| `sheet` | 891,000 |
| `signatures` | 136,000 |
| `signer` | 685,000 |
| `signposts` | 208,000 |

It found one bug, and needed no mutation for it: [clients-95](bugs/clients-95-a-proof-ahead-of-the-verifiers-clock.md). Two other failures were our own wrong guesses.
A checkpoint's layout has more than one encoding, which is harmless, since its hash names it. And statements that order no batch verify without any signer.

The target `checkpoint` changes the files, but not the layout, which `archive` only decodes. A layout can name billions of rows, so a quorum that seals a false one can exhaust an auditor's memory. We only read that.
`pieces` reaches stored pieces and slices, but not the gatherer that decodes them, which the simulator's liars attack.

## A rehearsal with the package

We unpacked the package of a4ad8b87, and followed the ceremony and the operators' pages with four validators and four signers on loopback: a turn, a wipe, a change of keys, a stop and wipe of all, and a crash and wipe of all.
Each did what the pages say, but we stopped short of accepting the last loss. These things tripped us, there or in reading, and are mended:

- `accept-loss` wants the newest handover's hash, but `governance status` printed it only while the network ran. Its error now has the hash.
- The console said "Ready" while the signer was away, the clock was wrong or the build was too old. It now shows what `/ready` says.
- The dashboard had no panel for the signer, the archive or whole histories.
- An alert did not say what to do. That advice has moved from the manual into each alert.
- "Setting up" removed the folder `signer` before it spoke of a backup, and never said that the API serves only its own machine until it has TLS.

## What we left doubled

`links` and `client` each look up host names. One refuses a second lookup for a member, and the other shares a lookup of a name, so one module would need both rules.
`snapshots.interval_mb` and `sheddable` do nothing. They stay because stored settings must open, and the API only gains fields.
