# Trying to break the fixes for time, lone members, recoveries and old versions

An independent test ran release programs of 3f272b7f and 703fd3b6 as separate processes, on three cores of a busy machine. The first runs on clocks and lone members used b6f9e6b4.
A preloaded library set each process's system clock. The old programs were the real releases.

## Finds

| find | kind | what happened | state |
|---|---|---|---|
| Undone blocks come back | breaks H12 | Clocks had been an hour ahead, and were right again. A member that had accepted a loss waited for another, and its archive got the undone objects. It took them up, and all 20 undone payments were back. It compared the ledger's time of a block with the system clock's time of the acceptance. With the ledger's time right, they stayed out. | mended |
| A true receipt is called forged | wrong answer | A loss undid the removal of a member, and a client took the lost handover ([loss-4](bugs/loss-4-a-lost-handover-stops-clients.md)). `receipt verify` and `verify` then exited with 7 for true files. They ignored the true handover that each file carries. | mended in both commands; open in the SDKs, with loss-4 |
| `/whole` names a future date | wrong answer, minor | After a start 29 days ahead and a correction, it vouched for a date in the next month. The ledger's time then runs at half speed, so by reading `?within=` also accepts twice the age. | mended |
| The threat model lacked a minute | document | `verify --received` takes what retired keys sign within 60 s. Those keys were copied while in use, so the rule is sound. | mended |

After the fixes, the scripts of the first three finds exited with 0. On bc76386c we also repeated the scripts of strain-1 and strain-3, 8 rounds of recoveries from 5a038357 with coded history, 12 flipped bits, a left-out member and two old losses. All held.
By reading, `/whole` now doubles the age of all evidence while the ledger's time is ahead. So a large history can then be called `unread` although its scrub is on time.

Smaller things, which we left:

- While two of four clocks are stopped, every `/ready` says only `starting`.
- A bank's own index called `movements_by_wallet` keeps the connector from making its own. An SQLite file without tables is adopted, although it has another `application_id`.
- `scripts/compatibility/upgrade-check localnet --commit eaedd3b` fails, since it expects a second handover that only `members` makes. Without that one renewal, all its checks pass.

## What held

| attack | runs | result |
|---|---|---|
| Outages of 200 s to 29 days, with 1 or 2 of 4 and 2 to 4 of 7 clocks stopped | 13 | Nothing expired was paid or settled. With at most f stopped, payments resumed within 5 s, and otherwise within 1 s of the correction. |
| An outage of 40 days; all clocks jump 5 days while 0 to 2 members restart; 1, 2 or 4 start weeks ahead | 7 | Payments resumed within 2 s of the confirmation or correction. The table and `verify` showed `booked late`. |
| One or two of four clocks wrong by 3 s to 400 days, with kills and outages | 25 rounds, 2,373 receipts | No date was 11 s off, and none of the receipts was lost. The slowest resumption took 1.6 s. |
| Left-out members, killed or paused, 1 of 4 and 2 of 7, alone and beside two restored or rebuilt ones | 5 networks, 12 kinds of call, books and the stream included | None told of the undone log. With `--alone`, all 12 did. |
| An old receipt while the leader is killed, stopped or paused | 4,278 look-ups | None heard "behind". The slowest took 0.2 s. |
| Clean stops of all, then kept, restored or empty folders, late or bare mounts, further stops, amendments and the raise | 40 rounds: 12 coded, 14 from 5a038357 | All were ready within 25 s of the last mount. None of 10,145 receipts was missing, and all audits passed. |
| The scripts that found strain-1, strain-3 (also with restored folders), wild-1 and user-1 | 5 | All exited with 0. |
| A flipped bit in a chunk or piece, with restarts | 24 | Each was mended before `/whole` named a later time. |
| A chunk deleted everywhere | 2 | `refilling` while a member was away, then `lost` with the right cuts. A copy from a backup ended it. No look-up said "expired". |
| A start without checkpoints, slowed down | 1 | `replaying: block A of B`, and `/health` 200. Two runs that executed from the write log alone were silent, once for 13 s. |
| Kills at the first seal | 20 audits | None failed. With 5a038357, 13 of 20 did. |
| Proofs made during six handovers | 111 | All verified with their true `--received`. One that claimed to be a minute late was refused. |
| Foreign tables, views, sequences and types, also along the search path | 18 databases | No row or definition of theirs changed. Three PostgreSQL databases of the old releases opened, and gave their old answers. |
| Mixed committees with 5a038357 (twice) and b1e7e849, two of them coded: kills, pauses, wipes, rebuilds, clocks, amendments, new keys, and then the raise | 96 checks, 5,695 receipts | No fork, and no wait of over 2.1 s. A claim was refused in version 6. |
| A pending amendment or change of keys of b1e7e849; losses that an old release had accepted | 4 and 4 | The raise went through, and no undone receipt was given. |
| `scripts/compatibility/upgrade-check`, every way, from all four releases | 8 | Seven passed, and the eighth as above. |
| Fresh simulator seeds | 150 with clock jumps, 80 recovering | None failed. |

Two of our own checks raised false alarms. One counted payments from before an outage as paid after it. The other expected a member with a wrong clock to be ready. We corrected both, and ran them again.

**Not tried:** liars, buckets, guests, `--drop-incomplete`, a separate signer, over seven validators, over 5,000 transfers a second, the upgrade's handling of foreign files, and `booked_late` in the CSV, Java, Python and camt.053.

## Are the changed tests as strict?

| test or check | verdict |
|---|---|
| `t2_a_validator_with_a_fast_clock_still_votes` | Rightly replaced. Its run has f+1 faults, and cannot be told from tally-2. The same run must now pay nothing, and resume within 10 s. The old limit of 5 s stays for the runs with f faults. The product is less available in that run than it was. |
| The simulator's `is_sound` | Looser, but not below P6. It excuses a host only if its date is right and its system clock is over a tolerance ahead of that. So that clock is off by more than genesis allows, and no fault of the product can earn the excuse. We replayed the seed: it passes, with its wait of 11.6 s. 5a038357 had no need of this excuse. |
| The simulator's pledges | Sound. No block of an epoch can order a batch that expired before its root, and the check of commits still says so. We replayed the seed, and it passes. |
| `leaders_that_stretch_the_patience_drag_only_for_a_while` | As strict: version 6 gives it the lots that it had. Seed 0 of version 7 is judged by the next test, for 20 s in place of 45, and with 2.5 s more for each election that a liar wins. That excess is ordering-12. Ordering is the same in both versions. |
| `losses.rs` | As strict. Its version 5 tests play an earlier release in order to pay, so G18 is off in them. `--alone` serves only to wait for a replay. The test of losses-1 has moved, and asks more. |
| `clocks.rs` of the node, unloss-2 | The marks are gone, and the assertions are the same or stronger. |
| The independent check | It no longer counts an order that lost a race in a book as a payment, since that moves nothing. One tampering now picks an applied entry, which it needs. By their diffs, both checkers' replays keep the old rules, and add those of books. |
| `Submission::has_expired`, and the marks of hosts-1 | The first feeds only reports, and no check. The marks are on new runs, and a control without the third down must pass. |
| The new tests in `lookout.rs` | Additions only. One test has moved there from `taking_up.rs`, with another set-up and the same limits. |
| `scripts/compatibility/upgrade-check` | As strict, and it gains three assertions. From b1e7e849 it demands the pause that G18 causes. |
| Six deleted tests of upgrades | They needed samples of builds that were never released. Gaps in a conversion are still tested with format 4. The test of a late archive has moved to that format, and no longer renews receipts. |
| The limit on reads in `old_statements.rs` | Lowered from 25 to 2, since a record costs a sixteenth. The client goes about as far over it. |

## Is each bug that left the list mended?

| bug | verdict |
|---|---|
| tally-2, tally-3, outages-11, losses-1, relapse-1, verdict-1 | Mended, and shown above on real processes. |
| mends-2, unloss-2 | Mended, by reading their tests. The first now asks more: a whole member and an audit. |
| tally-1 | Mended, but for a loss that b1e7e849 has accepted. Its record has no date, so `accept-loss` must take that archive up. |
| known-3, known-4, known-5, known-14, stalls-5 | Assumptions now, each with its proof in `docs/promises.md`. Their tests keep the fault, and assert the true answer. That of stalls-5 keeps its bound of eight times the reads. A payment that is dated before a period can still change its opening balance with no marked line. |
| ledgerrun-1, known-37, turns-1 | Shut out, and not mended: this build takes no such order in those versions. An old program or a liar still can, until the raise. Their tests pin the old rule and the refusal. |
| known-37's large block | The new test is weaker. It assumes that honest bundles are at most half full, which follows from G18 only by argument. It matters from 800 validators in version 4. |
| turns-1's move | A move that the old program has declared ready still takes effect. That is an upgrade step now. |
