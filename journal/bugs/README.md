# Bugs

Each note says how a bug showed, its cause, the fix, the test and the cost. A bug's name only tells which search found it, so two bugs can share one.

A line that ends in **open** is among [the known issues](../../KNOWN-ISSUES.md). Every other bug is closed: it was mended, it went with the design that had it, or no system can mend it and [the promises](../../docs/spec/promises.md) state the assumption. A note grows at its end, so read it to the last line.

- [The register of the earliest bugs](register.md)
- [The known issues at 0ee91255, in full](known-at-0ee91255.md)

## Leaders and elections

- [batches-11: a leader that drags builds a backlog of full batches](batches-11-a-backlog-of-full-batches.md): **open**
- [campaign-30: after a handover, elections waited out rounds that could not be won](campaign-30-rounds-that-cannot-be-won.md)
- [campaign-31: forged certificates wait for each new leader](campaign-31-forgeries-await-each-new-leader.md)
- [known-21: leaders that hurry one voter stop receipts for up to 17.6 s](known-21-hurried-voters-are-ordering-6.md): **open**
- [known-26: four gaps in receipts that nobody has traced](known-26-untraced-gaps.md): **open**
- [leaders-1: a planned stop of the leader cost an election](leaders-1-a-planned-stop.md)
- [ordering-1: one lying leader stopped all transfers, while empty blocks kept committing](ordering-1-decoy-blocks.md)
- [ordering-2: liars spoiled the elections that honest validators won](ordering-2-spoiled-elections.md)
- [ordering-3: batches that were dated ahead hid the honest candidates from a slow clock](ordering-3-candidates-dated-ahead.md)
- [ordering-4, ordering-7: the backoff outlasted the outage](ordering-4-backoff.md)
- [ordering-6, limits-7: against active liars, recovery within 10 s is only likely](ordering-6-odds.md): **open**
- [ordering-8: liars could depose every honest leader, if one clock was skewed](ordering-8-framed-leaders.md)
- [ordering-9: a losing candidate was taken for a decoy, and the honest winner was blamed](ordering-9-loser-taken-for-a-decoy.md)
- [ordering-10: a validator that lacked a block began the election alone](ordering-10-election-begun-alone.md)
- [ordering-11: a leader could order only what an author complained of, and keep the lead](ordering-11-trickling-censor.md)
- [ordering-12: `leaders-stretch-patience` misses its p99 of 3 s in a few seeds](ordering-12-stretched-patience.md): **open**
- [ordering-13: full blocks excused a censor, if a block could not hold one batch of every author](ordering-13-small-blocks-excuse-a-censor.md)
- [ordering-14: with a great skew and a short life of batches, liars could frame an honest leader](ordering-14-short-lives-frame-leaders.md)
- [ordering-15: a leader could let a backlog grow for ever, and keep the lead](ordering-15-full-blocks-excuse-a-slow-leader.md)
- [ordering-16: each handover made validators forget the leaders that they had deposed](ordering-16-handovers-gave-liars-more-tries.md)
- [ordering-17: an honest winner was blamed for an announcement that it had to pass over](ordering-17-announcement-passed-over.md)
- [ordering-18: each handover was a new draw, and a liar could force one every 10 minutes](ordering-18-each-handover-was-a-draw.md)
- [ordering-19: the leader of an epoch's last block could choose the next epoch's draws](ordering-19-last-block-chooses-the-draws.md)
- [ordering-20: anyone can foresee the lots of keys that are not in genesis](ordering-20-lots-of-later-keys-are-public.md): **open**
- [ordering-22: a lying leader could keep f honest validators from taking transfers](ordering-22-a-leader-keeps-members-behind.md)
- [ordering-23: on a large and slow test network, one dead leader had every later one deposed](ordering-23-slow-leaders-deposed-in-turn.md)
- [ordering-24: beyond about 800 validators, a block can outgrow a message](ordering-24-a-block-of-a-thousand-bundles.md)
- [ordering-25: under a light load the leader sends over three times the mean](ordering-25-the-leaders-uplink.md): **open**
- [ordering-27: batches wait for the leader's clock](ordering-27-batches-wait-for-the-leaders-clock.md)
- [ordering-28: a liar claims the best place, gets the lead, and drags](ordering-28-a-liar-claims-the-lead.md): **open**
- [leaving-1: soon after an election, a planned stop of the leader costs another](leaving-1-a-planned-stop-after-an-election.md)
- [wild-10: a leader with a slow signer kept the lead](wild-10-a-slow-signer.md): **open**

## Members, keys and maintenance

- [Eight other networks crowd out a signer's mark](signer-networks-crowd-out-a-mark.md)
- [core-1: a second copy of a validator takes some of its links, and one crash halts the network](core-1-second-copy-splits-the-links.md)
- [core-3: members without signers declared themselves ready](core-3-ready-without-a-signer.md)
- [core-4: a validator that restarts while its signer is away serves nobody](core-4-start-without-the-signer-serves-nobody.md)
- [disks-3 (records-1): a validator without a signer loses its mark by a join](disks-3-a-join-loses-the-mark.md)
- [drills-2: a turn was given although two members that stay could not reach each other](drills-2-a-turn-with-a-link-down.md)
- [epochs-1, ordering-5, limits-6: validators that had forgotten signed as if they had not](epochs-1-old-quorum-forks.md)
- [epochs-2, limits-24: a newcomer could fail to catch up, and a validator that was slow to start joined for ever](epochs-2-newcomers-never-catch-up.md)
- [epochs-3: every start verified every handover again](epochs-3-starts-verify-every-handover.md)
- [epochs-4, limits-4, limits-15: parameters within their ranges choked the network, or kept every later amendment out](epochs-4-legal-parameters-choke.md)
- [epochs-5: a leaver whose build was too old exited with the only certified handover](epochs-5-too-old-leaver-halts.md)
- [epochs-6, limits-27: validators declared themselves ready for parameters with which they could not start again](epochs-6-ready-without-the-memory.md)
- [epochs-7: two of four members that announced new addresses halted the network](epochs-7-new-addresses-halt.md)
- [epochs-8: members that moved to clean machines together left acked blocks on no member's disk](epochs-8-moves-lose-the-last-blocks.md)
- [epochs-9: retired keys can still sign for their own epoch](epochs-9-retired-keys.md)
- [epochs-10: an amendment counted a clean machine as holding the whole history](epochs-10-clean-machine-counted-as-whole.md)
- [epochs-11: G13 kept a thief in his seat while other members refilled](epochs-11-moves-wait-for-refills.md)
- [epochs-12: at the longest intervals, a few elections that liars win break P6](epochs-12-slow-elections.md)
- [epochs-13: clients lost a member that had published a new `client_url` and had not moved yet](epochs-13-new-client-url.md)
- [epochs-14: after the limit on deadlines was more than halved, a new client's first transfers were refused](epochs-14-first-deadline-too-far.md)
- [epochs-15, epochs-16: the wait between two joins began at the wrong starts, and ended at a handover](epochs-15-joiners-wait.md)
- [epochs-17: the memory plan assumed a lower limit on deadlines while the former one was still honoured](epochs-17-memory-during-the-grace.md)
- [epochs-20: newcomers that had no mark declared themselves ready, and halted the next epoch](epochs-20-newcomers-without-marks.md)
- [epochs-21: the mark's file could say too little, or stop a validator on a full disk](epochs-21-the-marks-file.md)
- [epochs-22: a wiped validator votes before it holds the history](epochs-22-votes-before-it-is-whole.md)
- [epochs-23: a guest could renew its mark in an epoch that had ended](epochs-23-signers-that-answer-again.md)
- [epochs-24: a validator that had lost its mark said "ready" before it had a new one](epochs-24-ready-without-a-mark.md)
- [epochs-25: a validator that had forgotten counted its own answer in the read index](epochs-25-own-answer-while-forgotten.md)
- [epochs-26: a backup of files that held the mark hid the loss, although a rule could see it](epochs-26-restored-marks.md)
- [epochs-27: a validator forgot its turn at maintenance when it restarted](epochs-27-turn-forgotten-in-a-restart.md)
- [epochs-28: `accept-loss` ignored what a copied mark knew, and spoiled the ceremony's mark](epochs-28-accept-loss-and-copied-marks.md)
- [epochs-29: where a file's time of creation follows each write, every restart lost the mark](epochs-29-times-of-creation-that-change.md)
- [epochs-30: a validator was ready for an amendment that spent the memory of a lower limit on deadlines at once](epochs-30-ready-for-a-trade.md)
- [epochs-35: after a committee had tripled, every member with the history could move at once](epochs-35-the-last-copy-called-stolen.md)
- [epochs-36: a trusted handover did not rule out a forged past](epochs-36-forged-past.md)
- [epochs-37: a network that kept long intervals was judged as if they were short](epochs-37-kept-intervals-were-not-counted.md)
- [epochs-38: lower rate caps freed planned memory while the ids from before still lived](epochs-38-ids-outlive-their-rate-cap.md)
- [epochs-39: a client did not notice a forged past, although it heard the true chain](epochs-39-chains-with-the-same-end.md)
- [epochs-40: a late replay was planned by the newest rate caps](epochs-40-a-replay-planned-by-the-clock.md)
- [epochs-60: a forged chain that was shorter than the true one was not compared](epochs-60-a-shorter-forged-chain.md)
- [epochs-61: a handover that a client learned between refreshes was never compared](epochs-61-a-handover-between-refreshes.md)
- [epochs-62: a client that had met a forgery still verified saved receipts](epochs-62-a-stopped-client-verified-receipts.md)
- [epochs-63: an idle client asked a committee that had long retired](epochs-63-an-idle-client-asked-retired-members.md)
- [epochs-64: in Rust, a call from outside the runtime skipped the comparison](epochs-64-no-comparison-outside-the-runtime.md)
- [epochs-65: in Python and Java, the comparison waited for the client's next call](epochs-65-the-comparison-waited-for-the-next-call.md)
- [epochs-66: of the clients that share handovers, only the first compared a new one](epochs-66-only-the-first-client-compared.md)
- [epochs-67: a clock that was set back kept a retired committee asked](epochs-67-a-clock-set-back.md)
- [epochs-70: a signer believes a thief of `validator.key`](epochs-70-a-signer-believes-a-thief.md): **open**
- [members-6: `governance wait` called an unsigned withdrawal "in force"](members-6-wait-and-a-withdrawal.md)
- [members-7: `draft` and `show` pass an amendment that the validators cannot read](members-7-parameter-too-new.md)
- [mends-1: a member that left erased its key before any archive had the handover](mends-1-a-leaver-erases-its-key-too-soon.md)
- [operator-1, core-2: a turn counted a member whose signer was away](operator-1-turn-counts-a-member-without-a-signer.md)
- [operator-5: a handover to a smaller committee ignored turns](operator-5-a-handover-ignores-turns.md)
- [operator-6: when only `signer.key` is lost, no new keys open the member's data folder](operator-6-a-lost-signer-locks-the-data.md)
- [powercut-1: a founder's entry could hide rows of `genesis check`](powercut-1-an-entry-hides-rows.md)
- [powercut-5: `governance show` hid the parameters that an amendment left out](powercut-5-a-parameter-that-is-left-out.md)
- [recovery-6: `/whole` answered before the member knew of its change of keys](recovery-6-whole-before-the-change-of-keys.md)
- [rescue-4: `governance status` called a lapsed move ready](rescue-4-a-lapsed-move-is-called-ready.md)
- [restore-9: the guide destroyed the old link key before the handover was archived](restore-9-the-old-key-goes-too-soon.md)
- [starts-2: a member whose cutter hung was counted in a turn](starts-2-a-hung-cutter-counts-in-a-turn.md)
- [steps-1: a move took effect on an old declaration](steps-1-a-move-on-an-old-declaration.md)
- [steps-2: a validator whose disk had long been full got no turn](steps-2-a-full-disk-gets-no-turn.md)
- [turns-1: before version 6, an amendment can count on a member that has failed](turns-1-old-declarations-before-version-6.md)
- [waits-2: the signer's first address hid the others](waits-2-one-timeout-for-the-signers-addresses.md)
- [golive-1: an issuer's recovery key could not stop a thief](golive-1-an-issuers-recovery-key-cannot-stop-a-thief.md)
- [golive-2: a change of keys changed no key, and said "In force"](golive-2-a-change-of-keys-changes-no-key.md)
- [quorum-1: turning seizure off got honest validators banned](quorum-1-seizure-across-a-handover-bans-honest-validators.md)
- [warden-5: a change of keys seats a key that the signer has lost](warden-5-a-change-of-keys-seats-a-lost-key.md): **open**
- [warden-7: a change of keys took a move back](warden-7-a-change-of-keys-takes-a-move-back.md)
- [warden-9: a new machine silences its member's present validator](warden-9-a-new-machine-silences-the-present-one.md)
- [laggard-1: a handover waited for the executor of a needed laggard](laggard-1-a-handover-waits-for-a-laggards-executor.md): **open**
- [laggard-3: a member that never caught up declared nothing](laggard-3-a-laggard-declares-nothing.md): **open**
- [tempest-1: one liar could stop every join](tempest-1-a-liar-misplaces-a-sealed-checkpoint.md)

## Accepted losses

- [drills-1: a recovery never ended if the furthest member had been catching up](drills-1-blocks-that-nobody-has.md)
- [drills-4: an archive with undone seals passed for complete](drills-4-undone-seals-in-an-archive.md)
- [drills-5: a restore after `accept-loss` undid archived payments](drills-5-a-restore-after-accept-loss.md)
- [elected-1: members elected a leader on an undone branch](elected-1-an-election-on-an-undone-branch.md)
- [keeper-2: a lost mark brought an old loss back](keeper-2-a-lost-mark-revives-an-old-loss.md)
- [known-2: after `accept-loss`, the order of starts drops archived payments](known-2-order-of-starts-drops-archived-payments.md)
- [known-101: after `accept-loss`, one late member stops the running quorum](known-101-late-member-stops-the-quorum.md)
- [loss-1: the awaited member answers without its archive, so archived payments are undone](loss-1-a-member-answers-without-its-archive.md)
- [loss-2: the furthest member died during the roll call, and `--without` did not help](loss-2-the-furthest-member-dies.md)
- [loss-3: a wipe forgets who is left out](loss-3-a-wipe-forgets-who-is-left-out.md)
- [loss-4: a member that is left out hands its lost handover to clients](loss-4-a-lost-handover-stops-clients.md)
- [loss-5: a late archive brought undone blocks into a folder that knew of the loss](loss-5-a-late-archive-from-before-a-loss.md)
- [loss-5: a signer that could not be asked was taken to know of no loss](loss-5-a-signer-that-cannot-be-asked.md)
- [loss-6: a changed digit in the record of a loss let undone blocks in](loss-6-a-changed-digit-in-the-record.md)
- [losses-1: a member that was left out, and reaches nobody, gives void receipts](losses-1-a-lone-member-gives-void-receipts.md)
- [members-3: a member that returns after `accept-loss` halts the recovered network](members-3-returning-member-halts-the-network.md)
- [operator-3: `governance status` withholds the hash that `accept-loss` needs](operator-3-status-withholds-the-hash.md)
- [powercut-4: a damaged `accepted-loss` stopped every start](powercut-4-a-damaged-record-of-a-loss.md)
- [powercut-6: `accept-loss` on an emptied folder let an old backup start](powercut-6-an-acceptance-forgets-the-drop.md)
- [recovery-3: a restore forgot who is left out](recovery-3-a-restore-forgets-who-is-left-out.md)
- [recovery-4: a member that was left out spread its lost handover](recovery-4-a-lost-handover-comes-back.md)
- [recovery-5: a member was left out, and never noticed](recovery-5-left-out-without-noticing.md)
- [relapse-1: a restored member without peers gives undone receipts](relapse-1-an-old-backup-without-peers.md)
- [rescue-1: blocks that were held in full went with their incomplete commit](rescue-1-held-blocks-go-with-their-commit.md)
- [rescue-2: a restore to an earlier epoch brought a lost handover back](rescue-2-a-restore-to-an-earlier-epoch.md)
- [rescue-3: a restored member that started before its signer forgot the loss](rescue-3-a-restored-member-starts-before-its-signer.md)
- [rescue-5: a backup from before `--drop-incomplete` halted every member](rescue-5-a-backup-from-before-the-drop.md)
- [restore-1: `accept-loss` took an archive that was not mounted for an empty one](restore-1-a-bare-mount-point-passes-for-an-archive.md)
- [restore-3: one passing read error made `accept-loss` drop archived payments](restore-3-accept-loss-passes-over-an-ending.md)
- [restore-4: a repeat of `accept-loss` on a restored folder skipped the ending's batches](restore-4-a-repeated-accept-loss-skips-the-ending.md)
- [restore-5: an ending of a lost epoch hid every later one](restore-5-an-ending-of-a-lost-epoch.md)
- [returns-1: an old loss kept a wiped member from every handover](returns-1-an-old-loss-keeps-handovers-out.md)
- [returns-2: a second `accept-loss` let an old backup start](returns-2-a-second-acceptance-forgets-the-drop.md)
- [returns-3: a new folder passed for a backup from before the drop](returns-3-a-new-folder-passes-for-a-backup.md)
- [second-2: a rebuild from another member's archive was refused after a loss](second-2-another-members-archive-is-refused.md)
- [second-3: after a second accepted loss, a harmless backup is refused](second-3-a-harmless-backup-is-refused.md)
- [second-4: an archive from between two losses passes the check for backups](second-4-an-archive-from-between-two-losses.md)
- [undone-1: below version 6, a member without a record of the loss gave void receipts](undone-1-an-undone-archive-below-version-6.md)
- [unloss-1: a backup that held undone blocks started](unloss-1-a-backup-with-undone-blocks.md)
- [unloss-2: a signer's damaged record passed for no loss](unloss-2-a-damaged-record-at-the-signer.md)
- [unloss-3: the member that held the blocks did not vote for their new proof](unloss-3-the-holder-does-not-vote.md)
- [unloss-4: a backup gave void receipts while its signer was away](unloss-4-void-receipts-while-the-signer-is-away.md)
- [admitted-5: a quick recovery paid a rejected order](admitted-5-a-quick-recovery-paid-a-rejected-order.md)
- [admitted-7: a restored feed misses an accepted loss](admitted-7-a-restored-feed-misses-a-loss.md)
- [listed-24: a member that hears too few others gives no old receipt](listed-24-a-lone-member-gives-no-receipt.md): **open**
- [salvage-1: an acceptance blanked a later epoch](salvage-1-an-acceptance-blanked-a-later-epoch.md)
- [salvage-2: a lost handover spoiled the best data folder](salvage-2-a-lost-handover-spoiled-the-best-folder.md)
- [salvage-3: void receipts while the epoch went on](salvage-3-void-receipts-while-the-epoch-went-on.md)
- [salvage-4: one backup stopped all true members](salvage-4-one-backup-stopped-all-true-members.md)
- [salvage-5: erased keys end the network](salvage-5-erased-keys-end-the-network.md): **open**
- [salvage-6: undone seals that were dated ahead](salvage-6-undone-seals-that-were-dated-ahead.md)
- [salvage-7: a standstill in which nobody had forgotten](salvage-7-a-standstill-in-which-nobody-forgot.md)
- [salvage-8: a joiner blocked the recovery](salvage-8-a-joiner-blocked-the-recovery.md): **open**
- [salvage-9: an expired order was paid](salvage-9-an-expired-order-was-paid.md)
- [salvage-10: an empty folder was refused](salvage-10-an-empty-folder-was-refused.md)
- [salvage-11: a former member stops new clients](salvage-11-a-former-member-stops-new-clients.md): **open**
- [salvage-12: a lost handover was made again](salvage-12-a-lost-handover-was-made-again.md)
- [salvage-13: coded history failed a drop](salvage-13-coded-history-failed-a-drop.md)
- [salvage-14: a true folder was refused](salvage-14-a-true-folder-was-refused.md)
- [warden-1: a network that had lost everything started again](warden-1-a-network-that-had-lost-all-started-again.md)
- [warden-3: a signer's image refused a true folder](warden-3-a-signers-image-refused-a-true-folder.md)
- [warden-4: `--even-held` undid proven payments](warden-4-even-held-undid-proven-payments.md)
- [wreck-1: a needless acceptance halted a quorum](wreck-1-a-needless-acceptance-halted-a-quorum.md)
- [wreck-2: an acceptance outlived its loss block](wreck-2-an-acceptance-outlived-its-loss-block.md)
- [wreck-3: an upgrade after an old loss halted](wreck-3-an-upgrade-after-an-old-loss-halted.md)
- [wreck-4: an earlier loss ended an acceptance](wreck-4-an-earlier-loss-ended-an-acceptance.md)
- [ebb-1: a kept loss block ended a new acceptance](ebb-1-a-kept-loss-block-ended-an-acceptance.md)
- [ebb-2: a member misses the loss block, and then waits for all](ebb-2-a-member-misses-the-loss-block.md)
- [ebb-3: a replaced block pays an expired order](ebb-3-a-replaced-block-pays-an-expired-order.md): **open**
- [ebb-4: a rejected order outlives the loss block](ebb-4-a-rejected-order-outlives-the-loss-block.md): **open**
- [ebb-5: a wipe opened an old acceptance](ebb-5-a-wipe-opened-an-old-acceptance.md)
- [ebb-6: a repeated acceptance halts a bare quorum](ebb-6-a-repeated-acceptance-halts-a-bare-quorum.md): **open**
- [tide-1: a merged vote undoes a final block](tide-1-a-merged-vote-undoes-a-final-block.md)
- [tide-2: a lease lasts longer at half speed](tide-2-a-lease-lasts-longer-at-half-speed.md)
- [tide-3: one wrong clock moves the ledger's time](tide-3-one-wrong-clock-moves-the-ledgers-time.md)
- [tide-4: older signers kept no elections](tide-4-older-signers-kept-no-elections.md): **open**
- [ebb-7: a liar puts the ledger's time a day ahead](ebb-7-a-liar-puts-the-time-a-day-ahead.md): **open**
- [flotsam-1: a signer that restarts never gets the commit](flotsam-1-a-signer-that-restarts-misses-the-commit.md)
- [flotsam-2: an epoch without an election has no landmark](flotsam-2-an-epoch-without-a-landmark.md)
- [flotsam-3: a lost epoch's commit undoes a receipt in the next loss](flotsam-3-a-lost-epochs-commit-undoes-a-receipt.md)
- [porter-2: `accept-loss` calls a sound ending spoiled](porter-2-a-sound-ending-is-called-spoiled.md)
- [porter-3: a clock that was once wrong moves the loss block](porter-3-a-clock-that-was-once-wrong.md)
- [jetsam-1: a signer whose disk is full makes lookups fail](jetsam-1-a-full-signer-bars-lookups.md): **open**
- [jetsam-2: a restart forgets the commit that a full signer lacks](jetsam-2-a-restart-forgets-the-commit-that-a-full-signer-lacks.md)
- [jetsam-3: a rejection does not wait for the signer](jetsam-3-a-rejection-does-not-wait-for-the-signer.md)

## The ledger

- [doors-1: an issuer's reset let one payment be made twice](doors-1-a-reset-ends-the-guard.md)
- [holds-1: the room for holds is cheap to fill](holds-1-the-room-is-cheap-to-fill.md)
- [known-16: a resolver chose which invoice looked paid](known-16-a-resolver-chooses-the-invoice.md)
- [known-29: a full room blocked a first change of key, and a first freeze](known-29-a-full-room-blocks-the-defences.md)
- [ledger-1: one liar stopped all receipts with parcels that were costly to decode](ledger-1-costly-parcels.md)
- [ledger-2, ports-6: reading an earlier balance of a busy account held execution up](ledger-2-reads-of-a-busy-account.md)
- [ledger-3: when many deadlines fell in one second, one block took seconds on every validator](ledger-3-one-second-of-deadlines.md)
- [ledger-4, limits-13: a payment was refused for good as `malformed`, and then applied](ledger-4-malformed-then-applied.md)
- [ledger-5: amendments that waited for execution took 15 times the memory that was counted](ledger-5-amendments-in-memory.md)
- [ledger-6: a wallet that replaced its stolen key still became an issuer, and the thief took it](ledger-6-issuer-by-a-stolen-key.md)
- [ledger-7: an older change of a wallet's settings, held back, undid a newer one](ledger-7-held-back-changes.md)
- [ledger-8: the memory plan left out wallets' settings](ledger-8-settings-in-the-memory-plan.md)
- [ledger-9: a validator that joined from a peer's snapshot lost an id run, and still called itself whole](ledger-9-join-forgets-a-late-run.md)
- [ledgerrun-1: one payment was made twice if its wallet's policy went in between](ledgerrun-1-a-removed-policy-pays-twice.md)
- [ledgerrun-3: one key uses up a reference with a rejected hold (no bug)](ledgerrun-3-a-maker-uses-up-a-reference.md)
- [money-4: a resolver without an account was not told that its hold had ended](money-4-a-resolver-without-an-account.md)
- [money-5: a stranger put a credit under his own reference on a statement](money-5-a-stranger-writes-on-a-statement.md)
- [money-7: an earlier hold paid a wallet that demands consent](money-7-a-hold-pays-without-consent.md)
- [payers-1: a plain transfer still paid twice after a policy's removal](payers-1-a-plain-transfer-passes-the-guard.md)
- [admitted-9: a quorum can take a bank's money](admitted-9-a-quorum-takes-a-banks-money.md): **open**
- [admitted-11: one customer can use up the resolvers' books for nothing](admitted-11-holds-use-up-the-resolvers-books.md): **open**
- [ledgerside-7: a seizure was made twice under one reference](ledgerside-7-a-seizure-was-made-twice.md)

## Batches, overload and slow members

- [batches-1, batches-2: liars used up honest servers, and steered every fetch to themselves](batches-1-steered-fetches.md)
- [batches-3: offers drew 110 MB/s of shares from one honest validator](batches-3-offers-draw-shares.md)
- [batches-4: slow checkers were taken for dead ones](batches-4-slow-checkers.md)
- [batches-5: the cap on the number of batches ignored the batch interval](batches-5-tiny-batches.md)
- [batches-6: a validator that only claimed to be catching up was handed whole queues, and dropped them](batches-6-feigned-backlog.md)
- [batches-7: key changes under load caused one handover after another, and each threw the work in flight away](batches-7-one-handover-after-another.md)
- [batches-8: one liar's parcels got an honest helper throttled by all its peers](batches-8-throttled-helper.md)
- [batches-9: an author ended a step with a batch due and not sealed](batches-9-due-batch-left-unsealed.md)
- [batches-10: f liars could still get an honest helper throttled by its peers](batches-10-liars-raise-a-helpers-limit.md)
- [campaign-1: six fault runs with 100 processes failed, and two are still marked](campaign-1-a-hundred-starved-processes.md): **open**
- [campaign-4: older failures on small machines](campaign-4-older-failures.md): **open**
- [campaign-5: after a long outage, a flood of lookups kept receipts from resuming](campaign-5-lookups-after-an-outage.md): **open**
- [campaign-22: with 100 validators, a third that returns keeps the slowest 1% waiting for over 2 s](campaign-22-a-third-returns-among-a-hundred.md): **open**
- [campaign-40: in a partition among 100, a client waited over 10 s](campaign-40-a-wait-in-a-partition.md): **open**
- [campaign-41: under replays among 100, up to 3.6% of transfers were not acked](campaign-41-replays-among-100.md): **open**
- [hosts-1: with a third down, the slowest survivor sets the pace](hosts-1-the-slowest-survivor-sets-the-pace.md): **open**
- [campaign-45: a change of members waits for archives, and then for restores](campaign-45-a-change-waits-for-archives.md)
- [campaign-46: under siege, a client without a token waited 12 s](campaign-46-a-stranger-under-siege.md): **open**
- [campaign-43: a member with late syncs stays 20 s behind for as long as it is busy](campaign-43-late-syncs-put-execution-off.md)
- [known-18: a refusal that waited for its poll took everybody's room](known-18-a-waiting-refusal-took-the-room.md)
- [known-22: a quorum with old disks gives no receipts until it has caught up](known-22-a-quorum-with-old-disks.md): **open**
- [known-28: among four, one liar drew history at full rate without end](known-28-one-liar-draws-history.md)
- [known-32: among many heavy clients, light ones get no favour](known-32-light-clients-in-a-crowd.md)
- [known-33: overload among 16 can halve the goodput](known-33-overload-among-16.md): **open**
- [load-6: on links that keep breaking, later transfers overtake earlier ones](load-6-reset-links-let-later-transfers-overtake.md): **open**
- [swamped-1: a swamped survivor reads old pushes before fresh ones](swamped-1-old-pushes-before-fresh-ones.md): **open**
- [squall-1: an idle network paces a laggard](squall-1-an-idle-network-paces-a-laggard.md)
- [squall-2: a slow disk and a crash stop all payments](squall-2-a-slow-disk-and-a-crash.md): **open**
- [stepping-1: a slow member turned its clients away under a light load](stepping-1-a-slow-member-turns-clients-away.md): **open**
- [brink-1: with f down, one slow member stopped every confirmed read](brink-1-slow-member-stops-reads-and-references.md)
- [brink-2, quorum-2: a clock that steps 0.8 s ahead cuts the network to a quarter](brink-2-a-small-clock-step-throttles-the-network.md)
- [brink-3: late syncs at f+1 members cut the network to a third](brink-3-late-syncs-throttle-the-network.md)
- [brink-4: with f down, a lagging member keeps a client from finding the end of the log](brink-4-the-end-of-the-log-needs-a-quorum.md)
- [listed-12, listed-21: a member that catches up misjudges its own lag](listed-12-a-returners-backlog-counts-as-a-wait.md)
- [quorum-3: a member that was paused waited as long again](quorum-3-a-paused-member-waits-as-long-again.md)
- [turncoat-3: one liar made a chosen validator refuse its clients](turncoat-3-late-batches-shut-an-honest-validator.md)
- [stall-1: the change of a wallet went to an issuer](stall-1-a-change-went-to-another-wallet.md)
- [stall-2: an audit passed an archive that it had not read](stall-2-an-audit-passed-an-archive-that-it-had-not-read.md): **open**
- [listed-13: a validator had all blocks, and still said "behind"](listed-13-behind-with-all-blocks.md): **open**
- [listed-15: gaps of over 10 s that had no mark](listed-15-gaps-without-a-mark.md): **open**
- [notary-1: with a third down, a slow voter stopped every read of the present](notary-1-a-slow-voter-stopped-reads.md)
- [weight-1: one header's weight filled the room of all authors' pushes](weight-1-a-false-weight-fills-the-intake.md)
- [squall-3: a validator whose clock was an hour fast called itself ready](squall-3-a-fast-clock-was-ready.md): **open**

## Answers

- [answers-1, promises-3: a statement left out acked transfers, and said that it had ended](answers-1-statement-skips-acked.md)
- [answers-2, answers-3, answers-7, answers-8, limits-8: a paused, lagging or departed validator passed an old state off as the present](answers-2-old-state-as-present.md)
- [answers-4: a stream of the log stayed open and silent for good](answers-4-silent-stream.md)
- [answers-5: after a handover a validator withheld receipts from clients that waited for them](answers-5-receipts-withheld.md)
- [answers-6: `GetBlocks` gave two different blocks for one height](answers-6-blocks-beyond-last.md)
- [answers-9: a validator that restarted told clients that it could not read its data](answers-9-stop-blamed-on-disk.md)
- [answers-11: old receipts starved when the cores were full](answers-11-old-receipts-starve.md)
- [answers-20: a validator that had not noticed its lag called the repeat of an acked transfer "pending"](answers-20-pending-for-a-repeat.md)
- [answers-21: a test forbade an answer that is true, and would have failed now and then](answers-21-test-forbids-a-true-pending.md)
- [answers-22: with `"wait_ms": 0`, a transfer that had not been checked yet was called "pending"](answers-22-pending-before-it-was-taken.md)
- [answers-23: a sound payment could get the `missing_signature` of its partly signed copy](answers-23-missing-signature-of-a-copy.md)
- [answers-24: the console of a validator that lagged said that a committed block was not in the log](answers-24-console-denies-a-block.md)
- [ledgerrun-2: after a restart, a height of 2 s ago was "too old"](ledgerrun-2-a-recent-height-called-too-old.md)
- [readers-1: a paid transfer was "not in the log"](readers-1-not-in-the-log.md)
- [readers-4: an added currency was denied in an outage](readers-4-a-new-currency-denied.md)
- [reading-6: `balance?until=` answered 410 while the archive was out](reading-6-410-while-the-archive-is-out.md)

## Clocks and outages

- [known-14: a proven period gains a payment](known-14-a-proven-period-gains-a-payment.md)
- [outages-1, limits-1: once blocks were dated in the future, payments stopped for twice the error](outages-1-blocks-dated-in-the-future.md)
- [outages-2, limits-2: a start needed the object store, if the disk had been short of space](outages-2-start-needed-the-archive.md)
- [outages-3, limits-23: after its clock was far ahead twice, a validator took transfers and never batched them](outages-3-window-full-of-tomorrow.md)
- [outages-4: a validator that started before its archive was mounted moved history under the mount point](outages-4-history-under-the-mount-point.md)
- [outages-5: a validator that had joined from a snapshot could not send its blocks](outages-5-one-proof-for-a-lifetime.md)
- [outages-6: validators that booted before their clocks were set stayed out of service for hours](outages-6-clock-set-after-the-start.md)
- [outages-7: a handshake could count answers that were meant for an earlier process](outages-7-pongs-of-an-earlier-process.md)
- [outages-8: a guest on a folder that was over a day old took old blocks for the present](outages-8-guest-on-an-old-folder.md)
- [outages-9: the answer to the ping on a new link was ignored](outages-9-ping-on-a-new-link.md)
- [outages-10: while the ledger's time is ahead, a deadline by the true time cannot be met](outages-10-deadlines-by-the-true-time.md)
- [outages-11: after an outage of over a day, the network waits for its operators](outages-11-outage-of-over-a-day.md)
- [outages-12: one liar could keep the ledger's time ahead for good](outages-12-liar-keeps-up-a-lead.md)
- [outages-13: no validator could join while the ledger's time was ahead](outages-13-no-newcomer-while-ahead.md)
- [outages-14: with the ledger ahead, a network whose validators started seconds apart did not serve](outages-14-staggered-start-while-ahead.md)
- [outages-15: with the ledger ahead, a bare quorum recovered late, or restarted in turn without end](outages-15-a-bare-quorum-restarts-in-turn.md)
- [outages-17: a start on another machine could jump months ahead, and liars could spread out the restarts](outages-17-a-note-from-another-machine.md)
- [outages-18: two machines whose clocks were wrong in the same way passed for one](outages-18-two-clocks-wrong-alike.md)
- [outages-30: a false date just after a correction](outages-30-a-false-date-just-after-a-correction.md)
- [record-1: one slow clock dated payments back into an outage](record-1-one-slow-clock-dates-payments-back.md)
- [record-2: a corrected clock got honest authors banned](record-2-a-corrected-clock-gets-an-author-banned.md)
- [records-2: a validator with a slow clock served expired passes](records-2-a-slow-clock-takes-expired-passes.md)
- [tally-2: f+1 slow clocks date payments back into an outage](tally-2-slow-clocks-after-an-outage.md)
- [tally-3: after an outage of over a day, one stopped clock dates payments back](tally-3-one-stopped-clock-after-a-long-outage.md)
- [tally-4: a paid settlement's reference is called expired](tally-4-a-paid-settlement-is-called-expired.md)
- [admitted-10: a start with fast clocks ended every hold](admitted-10-fast-clocks-ended-every-hold.md)
- [admitted-16: a proven period changed with no mark](admitted-16-a-proven-period-changed-with-no-mark.md)
- [admitted-22: a CSV statement hid a final credit](admitted-22-a-csv-hid-a-final-credit.md)
- [golive-4: a month that had not ended was "Proven complete"](golive-4-an-unfinished-month-was-proven-complete.md)
- [listed-14: one crash and one fast clock stop four validators' payments](listed-14-a-fast-clock-stops-a-bare-quorum.md): **open**
- [witness-1: an order was paid after its cut-off](witness-1-an-order-was-paid-after-its-cut-off.md)
- [witness-2: the past was called the future](witness-2-the-past-was-called-the-future.md)
- [witness-4: false dates after the clocks were right](witness-4-false-dates-after-the-clocks-were-right.md)
- [dial-1: a hold of 10 s lasted an hour](dial-1-a-hold-of-ten-seconds-lasted-an-hour.md)
- [dial-2: a cut-off was overrun after a restart](dial-2-a-cut-off-was-overrun-after-a-restart.md): **open**

## Storage, the archive and audits

- [coding-1: a repeated transfer's receipt waited for pieces](coding-1-a-repeat-waits-for-pieces.md)
- [disks-1: a stop took a record that it could not read for the end of the log](disks-1-a-stop-archives-a-short-ending.md)
- [disks-2: a bad sector was repaired only if its error was EIO](disks-2-a-bad-sector-is-not-repaired.md)
- [disks-4: no review read the file `identity`](disks-4-identity-is-never-checked.md)
- [drills-3: with coded history, members without a checkpoint halted for good](drills-3-nobody-looks-for-pieces-at-genesis.md)
- [history-1: a lost file of the archived checkpoint was never stored again](history-1-archived-state-is-never-mended.md)
- [history-2: a vote to code history filled the data disk through its reserve](history-2-pieces-fill-the-disk.md)
- [history-3: an archive that was replaced under a running validator got no handovers](history-3-a-replaced-archive-lacks-handovers.md)
- [history-4: an audit called a true history false if a handover's file was missing](history-4-a-lost-handover-is-called-forgery.md)
- [history-5: a short ending hid the complete one](history-5-a-short-ending-hides-the-full-one.md)
- [history-6: a stop that archived nothing exited with 0](history-6-a-stop-during-a-start.md)
- [keeper-1: a backup with a seal but not its chunk could not be restored](keeper-1-a-seal-without-its-chunk.md)
- [known-3: coded history is lost with too many archives](known-3-coded-history-needs-twenty-pieces.md)
- [known-4: a copy that has rotted counts as whole until it is read](known-4-rot-is-unknown-until-it-is-read.md)
- [known-5: operators who wipe every copy lose the history](known-5-wipes-without-a-turn.md)
- [known-23: a start waited for its archive, although peers could help](known-23-a-start-waits-for-its-archive.md)
- [known-24: archives that ended between a handover and its seal could not rebuild](known-24-archives-end-before-the-seal.md)
- [known-25: a join that is slower than the network does not end](known-25-a-join-that-is-too-slow.md): **open**
- [known-34: nobody got whole after all had lost one file of state](known-34-state-that-every-member-lost.md)
- [known-35: a stranger's statement of coded history was slow](known-35-a-strangers-slow-statement.md)
- [load-2: a sheet of the table that every member had lost was not taken from the archive](load-2-a-lost-sheet-is-never-mended.md)
- [operator-2: the audit calls a destroyed history sound, after a missed handover](operator-2-audit-reads-stale-files.md)
- [powercut-3: `audit --config` passed an archive that lacked sealed history](powercut-3-an-audit-passes-a-stale-archive.md)
- [promises-2: a power cut could take the archive's folder, or a new key's name](promises-2-folder-names-not-synced.md)
- [promises-4: after one flipped bit a validator called itself whole, and could not be audited](promises-4-whole-but-no-audit.md)
- [promises-5: a lost archive took fifteen times as long to repair as a lost validator](promises-5-slow-repair-of-a-lost-archive.md)
- [reads-1: `audit --validator` took an absent `--handovers` file again](reads-1-an-audit-makes-its-own-file.md)
- [reads-6: a change of keys ended a running audit](reads-6-a-change-of-keys-ends-an-audit.md)
- [rebuild-1: an archive without its newest seal passed the audit, and did not rebuild](rebuild-1-a-lost-seal-cuts-the-ending-off.md)
- [rebuild-2: a validator that was started with an empty archive said `whole` at once](rebuild-2-whole-with-an-empty-archive.md)
- [rebuild-3: one unreadable list of a checkpoint counted as an outage](rebuild-3-one-list-passes-for-an-outage.md)
- [rebuild-4: an audit passed a coded archive whose base was spoiled](rebuild-4-an-audit-passes-a-spoiled-base.md)
- [rebuild-5: an ending of an undone epoch counted again after the next handover](rebuild-5-an-undone-ending-counts-again.md)
- [rebuild-6: a clean stop allowed the wipe of an old chunk's only sound copy](rebuild-6-a-wipe-takes-the-only-sound-copy.md)
- [records-3: a handover that every data folder had lost was not taken from the archive](records-3-a-lost-handover-is-not-taken-from-the-archive.md)
- [recovery-2: a stop was clean on a bare mount point, and after a failed rebuild](recovery-2-a-clean-stop-on-a-bare-mount-point.md)
- [restore-2: a start set the archiver's nine minutes back](restore-2-a-start-resets-the-ten-minutes.md)
- [restore-8: `audit --handovers` checked nothing if the file was absent](restore-8-an-audit-trusts-an-absent-file.md)
- [seeds-1: a validator stayed whole while its scrub hung](seeds-1-whole-while-the-scrub-hangs.md)
- [seeds-2: a refill rested for 20 s after its sources were back](seeds-2-a-refill-rests-beside-idle-peers.md)
- [seeds-3: an archive was whole again once its first spoiled file was replaced](seeds-3-whole-after-the-first-spoiled-file.md)
- [stalls-1: a validator whose write log hung was ready and whole](stalls-1-ready-with-a-hung-log.md)
- [stalls-2: a validator stayed whole while its check of history hung](stalls-2-whole-while-repair-hangs.md)
- [stalls-3: a validator was whole before its archive's spoiled chunk was replaced](stalls-3-whole-before-the-archive-is-mended.md)
- [stalls-4: a validator restarted itself into a replay that could not begin](stalls-4-a-restart-without-opening-balances.md)
- [stalls-5: payments wait for a replay](stalls-5-a-replay-from-pieces.md)
- [stalls-6: a damaged spare copy held up the archive for good](stalls-6-a-spare-copy-holds-up-the-archive.md)
- [starts-1: a rebuild whose archive failed its reads never looked again](starts-1-a-rebuild-never-looks-again.md)
- [storage-1: full disks and then a restart of all halted the network for good](storage-1-blocks-only-in-voting-logs.md)
- [storage-2: `audit --trust-handover` called a forged history sound](storage-2-forgery-called-sound.md)
- [storage-3, limits-11: old damage was not repaired, and the validator called itself whole again](storage-3-damage-noted-in-the-wrong-place.md)
- [storage-4: the archiver uploaded zeros for sectors that it could not read, and deleted the good segment](storage-4-zeros-in-the-archive.md)
- [storage-5: a validator that had lost the end of its log called itself whole](storage-5-log-ends-below-snapshot.md)
- [storage-6: an archived object that had been cut short was never repaired](storage-6-truncated-object.md)
- [storage-7: `tidewater audit` wrote to the data folder](storage-7-audit-wrote-to-the-folder.md)
- [storage-8: one unreadable sector in the newest segment or the voting log stopped every start](storage-8-bad-sector-stopped-every-start.md)
- [storage-9: a start without a snapshot took every batch since genesis for uncommitted](storage-9-every-batch-since-genesis.md)
- [storage-10: both copies of the identity, and of a small handover, lay in one sector](storage-10-both-copies-in-one-sector.md)
- [storage-11, limits-29: an older backup wrote over the archive of a newer one](storage-11-backup-overwrites-archive.md)
- [storage-12: a batch that was released while it was read was taken for damage](storage-12-release-taken-for-damage.md)
- [storage-13: a segment that had lost its end was indexed again as if it were complete](storage-13-segment-lost-its-end.md)
- [storage-14: a scrub took batches in the cache for batches on the disk](storage-14-scrub-read-the-cache.md)
- [storage-15: a sector that failed only now and then still put zeros in the archive](storage-15-sector-that-fails-now-and-then.md)
- [storage-16: a damaged `inherited` or `versions` file stopped every start](storage-16-inherited-or-versions-lost.md)
- [storage-17: damage to the last synced write was dropped without a note](storage-17-last-write-taken-for-torn.md)
- [storage-18: archived history cannot be read while the object store is down](storage-18-archive-out-of-reach.md)
- [storage-19: an object's name might never be synced, if the process that put it was killed](storage-19-name-of-an-object-not-synced.md)
- [storage-20: local snapshots could keep every shared one from being taken](storage-20-local-snapshots-displaced-shared-ones.md)
- [storage-21: after a start with unreadable batches, execution went at two blocks a second](storage-21-own-log-vouched-for-lost-batches.md)
- [storage-22: a log that ended below its snapshot went unnoticed if the index was incomplete](storage-22-log-end-lost-with-the-index.md)
- [storage-23: clients that read old history could fill the disk while the archive was down](storage-23-readers-filled-the-disk.md)
- [storage-24: a start's sample passed over what was out of reach, and was never read again](storage-24-sample-was-never-repeated.md)
- [storage-25: the audit called a data folder sound that had lost its newest segments](storage-25-audit-of-a-cut-folder.md)
- [storage-26: a disk that refused batches just above its reserve made no room, and raised no alert](storage-26-full-just-above-the-reserve.md)
- [storage-27: each small batch that still fitted hid that the disk refused larger ones](storage-27-small-batches-hid-a-full-disk.md)
- [storage-30: without its archive, a validator could call itself whole and lack blocks](storage-30-whole-without-all-of-the-archive.md)
- [storage-32: after a loss in the archive, a validator called itself whole by what it had in memory](storage-32-whole-by-what-was-in-memory.md)
- [storage-33: two ways in which a nearly full disk did not make room](storage-33-two-ways-to-stay-without-room.md)
- [storage-36: an index run left the data folder although the archive had lost its copy](storage-36-a-run-left-for-a-lost-copy.md)
- [storage-37: a validator stayed whole while an archive without its stamp lost the rest](storage-37-whole-while-the-archive-expired.md)
- [storage-38: a handover whose file was lost lived only in memory](storage-38-handovers-only-in-memory.md)
- [storage-39: a lost segment was replaced by another backup's](storage-39-another-backups-segment.md)
- [storage-40: an archived segment that had lost its end was indexed as if it were complete](storage-40-an-emptied-object-indexed-again.md)
- [storage-41: one unreadable copy of a run stopped all archiving of the index](storage-41-one-unreadable-copy.md)
- [storage-42: an object that always gave an error was never repaired](storage-42-an-object-that-never-reads.md)
- [storage-43, storage-44: the list of moved segments vouched for other objects](storage-43-what-the-moved-list-vouched-for.md)
- [storage-45: a copy of a run that always timed out still stopped all archiving of the index](storage-45-a-copy-that-times-out.md)
- [storage-46: the rebuild of a lost run stopped at an object that always gave an error](storage-46-a-rebuild-that-meets-a-bad-object.md)
- [storage-47: an unreadable object kept the segment of its name from moving](storage-47-an-unreadable-name.md)
- [storage-48: while a rebuild waited, no segment left the data folder](storage-48-a-stalled-rebuild-held-every-segment.md)
- [storage-50: a start that had lost its index was whole without having read anything](storage-50-whole-without-an-index.md)
- [storage-51: a restored folder that lost `versions` and `moved-A-B` noted nothing](storage-51-both-lists-lost.md)
- [storage-52: a validator stayed whole while a run of its index was being rebuilt](storage-52-whole-during-a-rebuild.md)
- [storage-53: after a store had failed for long, no segment could leave a full disk](storage-53-no-room-for-a-version.md)
- [storage-54: a rebuild gave up a segment that held what was yet to be executed](storage-54-given-up-ahead-of-execution.md)
- [storage-55: a validator stayed whole while the reader that met a damaged run scanned](storage-55-whole-during-a-scan.md)
- [storage-56: noted damage was forgotten if its block was not executed yet](storage-56-noted-ahead-of-execution.md)
- [storage-57: a mount that came or went between two calls made an object seem absent](storage-57-a-mount-between-two-calls.md)
- [storage-58: the newest closed segment could lose its end unnoticed](storage-58-the-newest-segment-lost-its-end.md)
- [storage-59: another backup's releases erased this folder's records](storage-59-another-backups-releases.md)
- [storage-60: one damaged segment kept a full disk full](storage-60-a-damaged-segment-kept-the-disk-full.md)
- [storage-61: damage to a batch that no block named yet was forgotten](storage-61-noted-ahead-of-the-commit.md)
- [storage-62: a scrub missed the lost batches that execution held](storage-62-batches-that-execution-held.md)
- [storage-63: a scrub missed a block that was executed and not yet stored](storage-63-executed-before-it-was-stored.md)
- [storage-64: a scrub missed the execution record of a block that was not yet stored](storage-64-the-record-of-a-block-not-yet-stored.md)
- [storage-65: one short absence of the archive's mount could lose a segment](storage-65-a-copy-under-the-mount-point.md)
- [storage-66: looking at a name and storing under it are two steps](storage-66-looking-and-storing-are-two-steps.md)
- [storage-67: a validator was whole without a new batch that only its missing archive had](storage-67-a-new-batch-in-a-missing-archive.md)
- [storage-68: a scrub never ended while the archive kept coming and going](storage-68-a-scrub-that-began-again-and-again.md)
- [storage-69: a store that gave no new object back was filled with copies](storage-69-a-new-name-for-every-hundred-errors.md)
- [storage-70: a gap below a snapshot that loaded again was forgotten](storage-70-a-gap-below-a-snapshot-that-loads-again.md)
- [storage-71: a check that waited for a snapshot could never end](storage-71-a-check-that-waits-for-a-snapshot.md)
- [storage-72: a check waits for batches, which wait for the check](storage-72-a-check-that-waits-for-batches.md)
- [storage-80: a chunk that is lost everywhere was not made again](storage-80-a-chunk-lost-everywhere.md)
- [storage-81: a wipe of all just after a handover halted the network](storage-81-all-wiped-after-a-handover.md)
- [storage-82: a file of state that nobody has (mended in part)](storage-82-a-file-of-state-that-nobody-has.md)
- [storage-84: memory hid the loss of an archived chunk](storage-84-memory-hid-a-lost-object.md)
- [storage-85: execution waits for a late cutter](storage-85-execution-waits-for-a-late-cutter.md)
- [strain-1: restored folders never took up archives that were ahead only in their votes](strain-1-an-archive-ahead-only-in-votes.md)
- [strain-2: the clean stop of a restored validator hid its last votes](strain-2-a-stop-hides-a-better-ending.md)
- [strain-3: a late archive was never taken up, once a lagging peer had let its validator vote](strain-3-a-late-archive-after-a-vote.md)
- [listing-1: a stop exited with 0 although the archive's copy had just failed to read back](listing-1-a-listing-vouched-for-an-unread-copy.md)
- [tally-1: a restored data folder ignored its own archive](tally-1-a-restored-folder-ignores-its-archive.md): **open**
- [verdict-1: `audit --config` failed a healthy member after a kill](verdict-1-a-kill-before-the-seal-is-archived.md)
- [verdict-3: coded reads waited 8 s for members that had died](verdict-3-coded-reads-wait-for-the-dead.md)
- [admitted-19: an audit passed an emptied archive](admitted-19-an-audit-passed-an-emptied-archive.md)
- [golive-5: history went to a bare mount point in silence](golive-5-a-bare-mount-point-was-silent.md)
- [golive-8: the manual's variables broke an audit](golive-8-variables-broke-an-audit.md)
- [listed-2: peers counted on a member whose archive refused repairs](listed-2-peers-counted-an-archive-that-refused-repairs.md): **open**
- [outer-10: coded history needed a call that the documents do not name](outer-10-coding-needed-a-bulk-delete.md)
- [steward-1: an audit called a true archive false](steward-1-an-audit-called-a-true-archive-false.md)
- [steward-2: an audit missed a block that was there](steward-2-an-audit-missed-a-block-that-was-there.md)
- [steward-3: a short disk could not make a spoiled chunk again](steward-3-a-short-disk-lost-a-chunk.md)
- [warden-2: a hung mount ended archiving until a restart](warden-2-a-long-hang-ended-archiving.md): **open**
- [warden-6: an audit vouched for an archive with a gap](warden-6-an-audit-vouched-for-an-archive-with-a-gap.md)
- [warden-8: a mended bucket key was never read](warden-8-a-mended-key-was-never-read.md)
- [witness-3: with its archive away, a validator could not tell where a period ends](witness-3-an-absent-archive-hid-the-end-of-a-period.md)
- [witness-6: a payment seemed to reach the archive after 16 minutes](witness-6-ten-minutes-in-real-time.md)
- [witness-7: a page of a statement did not end after 2 s](witness-7-pages-did-not-end-after-two-seconds.md)
- [claims-1: a start indexed the books' window on one thread](claims-1-a-start-indexes-the-window-on-one-thread.md)
- [flotsam-4: a restart bars the remake from the archive's checkpoint](flotsam-4-a-restart-bars-the-remake.md): **open**

## The API and the process

- [core-5: behind a firewall, idle lanes died unnoticed](core-5-idle-lanes-die.md)
- [crowd-1: the least memory setting of b1e7e849 no longer starts](crowd-1-an-old-memory-setting.md)
- [doors-2: a longer route counted as a full link](doors-2-a-longer-route-was-a-queue.md)
- [guards-1: a validator exited when it could open no file](guards-1-out-of-open-files.md)
- [guards-2: strangers that were new each time kept out a light client with a token](guards-2-new-strangers-kept-out-a-token.md)
- [known-19: one client's look-ups collapsed on starved cores](known-19-look-ups-on-starved-cores.md)
- [known-26, in part: a look-up in the console silenced `/ready`](known-26-a-look-up-silences-ready.md)
- [known-31, second half: the admin port had no login](known-31-the-admin-port-had-no-login.md)
- [known-31: a former member replayed the passes that it saw](known-31-passes-and-the-admin-port.md): **open**
- [known-36: memory that the bound left out](known-36-memory-beyond-the-bound.md): **open**
- [load-1: uploads that were cut off counted as open calls for ever](load-1-cut-uploads-stay-open.md)
- [load-3: a validator that could not write its votes said `ready`](load-3-votes-that-cannot-be-written.md)
- [load-4: after 25 s of lost large packets, a validator's batch lanes stayed dead](load-4-lanes-stay-dead-after-packet-loss.md)
- [load-5: a large submission's refusal was lost in a reset](load-5-refusal-lost-in-a-reset.md)
- [memory-1: the bound on memory left out the policies of an older network](memory-1-policies-without-a-room.md)
- [money-2: a replaced key read later payments](money-2-a-replaced-key-reads-on.md)
- [money-3: an issuer read any wallet's settings](money-3-an-issuer-reads-any-wallets-settings.md)
- [ports-1: an anonymous client could make a validator hold 128 MiB for each call](ports-1-pinned-buffers.md)
- [ports-2: one stranger shut all strangers out for eight minutes](ports-2-shared-debt.md)
- [ports-3, promises-1, outages-1, limits-1: a clock that was ahead for a second disabled a validator, or the network](ports-3-clock-steps.md)
- [ports-4: refused requests cost their sender nothing, and a large request no more than a small one](ports-4-uncharged-requests.md)
- [ports-5 and ports-11: a validator aborted or froze when its log could not be written](ports-5-log-that-cannot-be-written.md)
- [ports-7: one page of the log could take 1 GiB](ports-7-sparse-pages.md)
- [ports-8: a peer's pings grew its outbox to eight times the bound](ports-8-pongs.md)
- [ports-9: liars' reads of old history could take a whole core, however small the machine](ports-9-liars-read-history.md)
- [ports-10: a validator that was told to stop could end with an error status](ports-10-error-status-on-a-stop.md): **open**
- [ports-12: a validator that restarted itself could lose a SIGTERM, and failed to restart after an upgrade](ports-12-signal-during-restart.md)
- [ports-13: refused and cancelled calls held memory that no limit counted](ports-13-memory-that-h2-kept.md)
- [ports-14: three buffers of a call did not count as its client's memory](ports-14-buffers-not-counted.md)
- [ports-15: one or two strangers could put all strangers in debt for reads](ports-15-dear-pages.md)
- [ports-16 and ports-17: strangers could keep out other strangers, and new connections from their own address](ports-16-strangers-share.md): ports-17 **open**
- [ports-17: a stranger's TLS handshakes keep out a token at the same address](ports-17-handshakes-behind-one-address.md): **open**
- [ports-18: a flood of connections passed `max_connections` sixfold, and each new one cost more CPU than the last](ports-18-evicted-connections-stayed-open.md)
- [ports-19: under a flood, new connections waited for seconds, or pushed each other out](ports-19-new-connections-kept-out.md)
- [ports-20: a flood of connections with a token closed other clients' connections, and its own payments'](ports-20-credentials-evicted-each-other.md)
- [ports-21: one busy checker was enough to limit all reads, however many cores were idle](ports-21-reads-limited-beside-idle-cores.md)
- [ports-22, ports-23: a gRPC stream that was not read made its client's other calls hang](ports-22-unread-stream-keeps-a-turn.md)
- [ports-28: a stranger's connection could hold six times what the plan allows](ports-28-heads-that-repeat-the-request.md)
- [ports-29, ports-30, ports-31: what all attackers at once can do](ports-29-attacks-from-all-sides.md)
- [ports-31: many small holders of memory kept out a large page](ports-31-small-holders-kept-out-a-page.md)
- [ports-32: a follower at the end of the log had to save up for a full page](ports-32-followers-paid-for-full-pages.md)
- [ports-33: `GetGovernance` with a challenge kept its whole request, which no limit counted](ports-33-a-challenge-kept-its-request.md)
- [ports-34: a forgery with a second fault slowed the check of other clients' transfers, for as long as it was sent](ports-34-forgeries-with-another-fault.md)
- [ports-35: liars could have the honest validators keep one of their own from reconnecting](ports-35-calls-pointed-at-an-honest-validator.md)
- [ports-36: liars' host names could keep every validator from looking up the honest ones](ports-36-host-names-that-never-resolve.md)
- [ports-37: a new connection's bad submission waits for no turn](ports-37-a-connection-for-each-call.md)
- [ports-38: under a flood of one client's look-ups, almost none was answered](ports-38-look-ups-collapsed.md)
- [promises-6: strangers' pages kept a client with a token out of a validator that was short of CPU](promises-6-strangers-pages-keep-a-token-out.md)
- [promises-7: the admin port is no longer read-only](promises-7-admin-port-takes-a-turn.md)
- [readers-6: a validator that had missed a handover called a valid pass false](readers-6-a-lagging-validator-denies-a-pass.md)
- [reading-8: `authorization: bearer` got 401](reading-8-bearer-in-lower-case.md)
- [record-3: after a handover, a validator started with any memory setting](record-3-any-memory-setting-after-a-handover.md)
- [waits-1: SIGTERM did not end a validator whose syncs hung](waits-1-sigterm-while-syncs-hang.md)
- [ledgerside-1: one GET without a login killed a validator](ledgerside-1-one-get-kills-a-validator.md)
- [outer-8: generated Go clients failed](outer-8-generated-go-clients.md)
- [outer-9: a web cache gave private reads to strangers](outer-9-a-cache-gives-private-reads-to-strangers.md)

## Upgrades

- [known-1: upgraded validators without signers fork the log](known-1-validators-without-signers-fork-the-log.md)
- [known-17: a restart of two upgraded validators halts the network](known-17-a-restart-without-signers-halts.md)
- [known-37: networks before protocol version 5 keep two mended bugs](known-37-before-version-5.md): **open**
- [members-4: after a move on an early network, its history is called false](members-4-early-move-called-false.md)
- [members-5: on an early network, a member with a gap cannot declare itself ready](members-5-early-gap-cannot-declare.md)
- [mends-2: a wiped member can call an early history a fork](mends-2-a-catch-up-on-an-early-move.md)
- [operator-4: a first conversion that is cut short blocks every later one](operator-4-half-made-index.md)
- [payers-2, reads-2: version 6 of 922273b3 differs from today's (left so)](payers-2-version-6-is-not-final.md)
- [powercut-2: two steps of the upgrade failed with the package's owners](powercut-2-the-packages-owners.md)
- [recovery-1: second signers for images from the upgrade forked the log](recovery-1-second-signers-after-an-upgrade.md)
- [recovery-7: an upgrade stayed in `starting` after the archives were mounted](recovery-7-an-upgrade-without-the-archives.md)
- [recovery-8: a conversion that was killed at once failed the audit of sound files](recovery-8-a-killed-conversion-fails-the-audit.md)
- [recovery-9: a history that b1e7e849 had upgraded was called a fork](recovery-9-an-early-move-and-two-releases.md)
- [rescue-6: a newcomer to an upgraded network stayed in epoch 0](rescue-6-a-silent-newcomer-is-never-greeted.md)
- [restore-11: `audit --archive` calls a destroyed archive of version 1 sound](restore-11-empty-archive-called-sound.md)
- [restore-12: a network of version 2 with a long history cannot be upgraded](restore-12-version-2-disk-full.md)
- [upgrade-21: `localnet` stumbles over a recent amendment](upgrade-21-localnet-after-an-amendment.md)
- [verdict-2: step 4 of the upgrade advised a second signer](verdict-2-advice-to-start-a-second-signer.md)

## Paying once

- [again-2: a told rejection was paid after an accepted loss](again-2-rejections-that-were-not-filed.md)
- [again-4: a paid key got a veto, and was then called rejected](again-4-a-veto-beside-a-payment.md)
- [banks-16: a later debit under a reference hid its payment](banks-16-a-fee-hides-a-payment.md)
- [books-3: `cancel` denied an applied settlement](books-3-a-settlement-without-a-claim.md)
- [books-8: an old order that met an open book was taken for a rejection](books-8-an-old-order-meets-an-open-book.md)
- [books-9: a running Java outbox paid what its folder had called rejected](books-9-a-rejection-that-another-process-told.md)
- [books-12: a running Rust outbox paid what its folder had called rejected](books-12-a-loss-that-a-copy-cannot-see.md)
- [books-13: a Java outbox with a horizon stopped paying](books-13-a-horizon-after-the-last-earlier-debit.md)
- [books-14, books-15, books-16: what the attack on books left open](books-14-what-the-attack-left-open.md)
- [cashier-5: Python's outbox repeated old refusals](cashier-5-old-refusals-in-python.md)
- [clients-5: the outbox paid a reference twice if its legs came in another order](clients-5-outbox-order-of-legs.md)
- [clients-21: `payment draft --out` could replace a file of the outbox, or a saved transfer](clients-21-draft-replaces-an-outbox-file.md)
- [clients-23: in Java, two texts could give one reference](clients-23-half-a-surrogate-in-a-reference.md)
- [clients-26: two references that look just the same were two payments](clients-26-references-that-look-the-same.md)
- [clients-41: an outbox could store and sign a deadline that was a year away](clients-41-outbox-adds-the-lead-twice.md)
- [clients-73: a character that was lost in decoding made a second reference](clients-73-a-character-lost-in-decoding.md)
- [clients-75: `wallet open` ignored the outbox that was named](clients-75-wallet-open-ignored-the-outbox.md)
- [clients-80: UTF-8 that was read as Latin-1 made a second reference](clients-80-a-reference-read-as-latin-1.md)
- [clients-87: Czech and Slovak words were refused as references](clients-87-czech-and-slovak-words.md)
- [clients-89: a flood of credits stalls an outbox](clients-89-credits-stall-an-outbox.md)
- [conflict-1: an order that was told "conflict" was paid after a loss](conflict-1-a-conflict-that-a-loss-undid.md)
- [known-9: "rejected", and then paid](known-9-rejected-and-then-paid.md)
- [known-10: a reference was paid again 35 days after its outbox was lost](known-10-paid-again-after-35-days.md)
- [known-13: two desks could both hear that they had settled a hold](known-13-two-desks-one-receipt.md)
- [known-103: the connector and `pay-file` called an undone payment applied](known-103-the-connector-calls-an-undone-payment-applied.md)
- [members-1: after `accept-loss`, an outbox paid nothing new, and later paid twice](members-1-outboxes-after-a-loss.md)
- [once-1, once-3: a horizon hid more than old references](once-1-a-horizon-hides-too-much.md)
- [once-6: one command paid what the other had called rejected](once-6-two-stores-in-one-folder.md)
- [once-7: an outbox paid after the deadline that its caller chose](once-7-a-wait-moves-a-cut-off.md)
- [payback-3: a fee hid the plain payment after it](payback-3-a-fee-hides-a-plain-payment.md)
- [paying-6: a rejection that an accepted loss had undone was paid](paying-6-a-loss-undoes-a-rejection.md)
- [paying-7: a folder with a horizon paid what it had called paid](paying-7-a-horizon-hides-a-rivals-receipt.md)
- [paying-8: leads about paying that were no bugs](paying-8-leads-that-were-no-bugs.md)
- [readers-3: on a full disk, a paid reference was an error](readers-3-a-full-disk-hides-a-payment.md)
- [repay-9: a rejection hid a payment that no outbox had made](repay-9-a-rejection-hides-a-plain-payment.md)
- [sdks-1: a paid reference was called "expired"](sdks-1-expired-although-paid.md)
- [sdks-2: a settlement paid a reference again after its outbox was lost](sdks-2-a-settlement-pays-again.md)
- [sdks-3: a draft left out its payer, who later paid twice](sdks-3-a-draft-for-another-payer.md)
- [sdks-4: a clock that was ahead blocked a reference for as long](sdks-4-a-wrong-clock-blocks-a-reference.md)
- [sdks-5: two customers of one provider could not share a reference](sdks-5-customers-of-one-provider.md)
- [sdks-6: the repeat of one order never paid](sdks-6-a-repeat-never-pays.md)
- [seams-2: another wallet's rejection hid a paid key](seams-2-a-rejection-hides-a-payment.md)
- [seams-5: a loss took the ledger's time back, and outboxes trusted an old reading](seams-5-a-loss-takes-the-time-back.md)
- [seams-6: an undone rejection hid a rival's payment](seams-6-an-undone-rejection-hides-a-payment.md)
- [seams-7: a veto that a loss had undone was never made again](seams-7-a-loss-undoes-a-veto.md)
- [tellers-6: an outbox signed a stored order that outlived the caller's cut-off](tellers-6-a-stored-order-outlives-a-cut-off.md)
- [tellers-9: an early rejection was paid while its receipt could not be had](tellers-9-no-answer-passes-for-no-rejection.md)
- [tellers-15: an answer that was not final had exit code 1](tellers-15-contested-exits-with-1.md)
- [twice-2: untrue words about vetoes](twice-2-untrue-words-about-vetoes.md)
- [admitted-3: a fee turned "rejected" and "cancelled" into "applied"](admitted-3-a-fee-turned-rejected-into-applied.md)
- [admitted-4: with a horizon, another SDK's folder counted as empty](admitted-4-a-horizon-paid-again-from-a-kept-folder.md)
- [admitted-20: the first release paid a used reference](admitted-20-the-first-release-paid-a-used-reference.md)
- [admitted-23: with a horizon, a loss emptied a kept folder](admitted-23-a-loss-emptied-a-folder-with-a-horizon.md)
- [courier-2: the receipt of a refused or cancelled payment said "applied"](courier-2-a-refusals-receipt-said-applied.md)
- [final-1: a cancellation that met another note was not kept against a loss](final-1-a-cancellation-that-met-a-note-was-not-kept.md)
- [final-2: eight fees hide the plain payment after them](final-2-eight-fees-hide-a-plain-payment.md)
- [final-3: the first release pays what another folder has paid](final-3-the-first-release-pays-what-another-folder-has-paid.md): **open**
- [final-4: a seizure of version 7 is made again](final-4-a-seizure-of-version-7-is-made-again.md)
- [ledgerside-3: one key of a policy made look-ups and cancellations say "paid"](ledgerside-3-one-key-made-a-reference-look-paid.md)
- [ledgerside-3: the connector's look-ups had rules of their own (also admitted-3, ledgerside-9 and remit-10)](ledgerside-3-the-connectors-look-ups.md)
- [ledgerside-4: `payment sign` hid a reference that it used up](ledgerside-4-sign-hid-a-used-reference.md)
- [ledgerside-9: one payment made eight references say "applied"](ledgerside-9-one-payment-answered-for-eight.md)
- [payer-2: `receipt get` called a free reference rejected](payer-2-a-free-reference-was-called-rejected.md)
- [payer-3: `submit` and `receipt get` noted no rejection in a Java outbox](payer-3-a-java-outbox-got-no-note.md)
- [payer-4: commands that shared a folder threw its copy away, and paid again](payer-4-a-shared-folder-forgot-with-a-horizon.md)
- [payer-5: in version 6, the new command locked the old one out](payer-5-the-new-command-locked-the-old-one-out.md)
- [payer-8: Python's outbox paid an order, and called it a conflict](payer-8-a-list-is-not-a-tuple.md)
- [payer-9: a provider's older entry hid the receipt of a paid exchange](payer-9-a-providers-entry-hid-the-receipt.md)
- [remit-10: a settlement that was told `rejected` was paid after an accepted loss](remit-10-a-rejected-settlement-was-paid-after-a-loss.md)
- [teller-1: with a horizon, Python and Java cancelled a paid reference](teller-1-a-short-copy-cancelled-a-paid-reference.md)
- [teller-2: a fee in the last leg was taken for the debt](teller-2-a-fee-in-the-last-leg-looked-paid.md)
- [teller-3: a stranger's credit in pesos stopped every repeat](teller-3-a-credit-in-pesos-stopped-every-repeat.md)
- [teller-4: a reference that the folder had just answered had no fence](teller-4-an-answered-reference-had-no-fence.md)
- [teller-5: a file in dollars was paid in pesos](teller-5-a-file-in-dollars-was-paid-in-pesos.md)
- [teller-6: a late draft was "rejected", and its reference stayed free](teller-6-a-late-draft-was-called-final.md)
- [teller-7: three ways past the check of leading zeros](teller-7-three-ways-past-the-check-of-zeros.md)
- [teller-8: a run that had begun exited with 1](teller-8-a-begun-run-exited-with-1.md)
- [teller-9: `pay-file` called a settled hold's reference rejected](teller-9-pay-file-called-a-settled-hold-rejected.md)
- [teller-10: a corrected payment that is made plainly counts as a fee](teller-10-a-corrected-plain-payment-counts-as-a-fee.md): **open**
- [abacus-2: a reference whose answer was "not known" was paid after a loss](abacus-2-not-known-was-paid-after-a-loss.md)

## SDKs and the command

- [banks-7: a memo put a formula into a statement's CSV](banks-7-a-formula-in-a-statement.md)
- [banks-8: `wallet open` could not be finished after a rejection](banks-8-wallet-open-stays-rejected.md)
- [banks-9: one liar made Python's statements fail](banks-9-a-height-with-a-point.md)
- [banks-10: one liar altered a paid transfer's signature](banks-10-a-liar-alters-a-signature.md)
- [clients-1: one liar froze the Rust SDK with genuine results that nobody had asked for](clients-1-unasked-results-freeze-rust.md)
- [clients-2, clients-16: the Java and Python SDKs kept what a liar had added to a genuine proof](clients-2-padded-receipts.md)
- [clients-4: a validator that dripped true records kept a follower behind for as long as it liked](clients-4-dripping-validator.md)
- [clients-6: Java believed a refusal before it had reached the trusted handover](clients-6-java-refusal-before-trusted-handover.md)
- [clients-7, clients-17: `--receipt` and `--handovers` overwrote a key](clients-7-key-overwritten.md)
- [clients-8: with a full disk the command aborted although it had paid](clients-8-full-disk-exit-code.md)
- [clients-9: one liar made Python's reads raise `RecursionError`](clients-9-nested-error-message.md)
- [clients-10: Java leaked a socket for each answer that was not HTTP](clients-10-java-leaks-sockets.md)
- [clients-11: after a change of the committee, the command sent a token to another firm](clients-11-token-to-another-firm.md)
- [clients-12: payout.py reported success for a row that was not paid](clients-12-payout-reports-success.md)
- [clients-13: Python and Java accepted a balance of another height than they had asked for](clients-13-balance-of-another-height.md)
- [clients-14: `tidewater log` ended where one validator said, and succeeded](clients-14-log-ends-early.md)
- [clients-15: running `wallet open` again left a recovery key that recovers nothing](clients-15-false-recovery-key.md)
- [clients-18: a confirmed balance could trail another process's receipt](clients-18-balance-trails-a-receipt.md)
- [clients-20: the SDKs called a refusal permanent on a liar's word](clients-20-permanent-refusal-on-a-liars-word.md)
- [clients-22: a liar that dripped just above the thresholds still set the pace](clients-22-dripping-at-the-thresholds.md)
- [clients-24: Java and Python kept a liar's reasons, whatever their size](clients-24-endless-reasons.md)
- [clients-27: `payment draft --out` replaced another payment that had been signed](clients-27-draft-replaces-a-signed-payment.md)
- [clients-29: one liar's answer took 800 MiB of a client's memory](clients-29-answers-that-swell.md)
- [clients-30: Java kept a liar's field names for good](clients-30-java-keeps-field-names.md)
- [clients-31: one liar froze a Python program with signers whose hashes collide](clients-31-signers-that-collide.md)
- [clients-32: Python kept a liar's false handovers](clients-32-python-keeps-false-handovers.md)
- [clients-33: in Rust, each record of a statement kept its whole page in memory](clients-33-rust-keeps-padded-pages.md)
- [clients-34: a liar that kept the Rust client busy set the pace of a statement](clients-34-a-busy-rust-client-asks-nobody-else.md)
- [clients-40: after an outage, the SDKs signed deadlines that were hours ahead of the ledger](clients-40-estimate-runs-on-in-an-outage.md)
- [clients-43: liars that answered one after another made every confirmed read fail](clients-43-liars-answer-in-turn.md)
- [clients-44: a liar kept a thread and a socket for half a minute after each read](clients-44-calls-that-outlive-their-read.md)
- [clients-45: while the ledger was ahead, followers and the command went by their own clocks](clients-45-own-clock-while-the-ledger-is-ahead.md)
- [clients-46: in Rust, whoever held a member's former URL could speak for it while it was in reach](clients-46-former-url-outruns-a-far-member.md)
- [clients-47: a Rust follower that was not waited for could hang every other call of its client](clients-47-a-paused-follower-kept-its-turn.md)
- [clients-50: a liar at a crashed member's former URL could make a confirmed balance miss a receipt](clients-50-height-from-a-former-url.md)
- [clients-52: `evidence verify` ignored `--trust-handover`](clients-52-evidence-without-the-trusted-handover.md)
- [clients-60: while one member had yet to move, liars could stop confirmed reads](clients-60-a-liar-outvotes-too-few-heights.md)
- [clients-61: no confirmed read while most members had published URLs and had not moved](clients-61-most-members-have-yet-to-move.md)
- [clients-70: the audit ignored options that it accepted](clients-70-audit-ignored-options.md)
- [clients-71: a liar at a member's former URL could make up what is in force](clients-71-governance-from-a-former-url.md)
- [clients-74: one slow validator left most old transfers of a batch unknown](clients-74-one-timeout-for-many-lookups.md)
- [clients-76: a transfer of another network was called expired](clients-76-another-networks-transfer-called-expired.md)
- [clients-77: a liar at a member's former URL could have a paid transfer called refused](clients-77-refusals-from-a-former-url.md)
- [clients-81: the command's own advice could ask another network](clients-81-advice-that-asked-another-network.md)
- [clients-82: liars' host names could take all of the Rust SDK's blocking threads](clients-82-host-names-that-hang.md)
- [clients-83, ports-39: every one of a host name's addresses was called](clients-83-names-with-thousands-of-addresses.md)
- [clients-85: Java's watchdog did not end a call that had yet to connect](clients-85-java-and-silent-addresses.md)
- [clients-90: a customer that looks like a provider](clients-90-a-customer-that-looks-like-a-provider.md)
- [clients-95: a verified statement closed with a later balance](clients-95-a-proof-ahead-of-the-verifiers-clock.md)
- [clients-97: long intervals make the SDK patient with a liar](clients-97-long-intervals-make-the-sdk-patient.md)
- [known-27: retired keys deceive a client, or stop it](known-27-retired-keys.md): **open**
- [known-30: a liar held up a failing read, and three costs that nobody paid](known-30-a-liar-holds-up-a-failing-read.md)
- [money-1: `verify --received DAY` accepted a balance that retired keys had forged](money-1-retired-keys-and-the-day-of-receipt.md)
- [money-6: a hold with another `--expires-in` was called applied](money-6-another-expiry-is-no-error.md)
- [payback-5: `verify --received` passed an undone proof until it knew a later handover](payback-5-a-loss-before-any-handover.md)
- [paying-3: a stale PIN was tried until the HSM locked](paying-3-a-stale-pin-locks-the-hsm.md)
- [readers-2: `--json follow` missed credits after an early restart](readers-2-json-follower-misses-credits.md)
- [readers-5: a follower that was stuck looked like a quiet wallet](readers-5-followers-stop-without-a-word.md)
- [reading-5: `--at 2027-01-08T09:30:00Z+02` was taken for UTC](reading-5-an-offset-after-the-z.md)
- [reading-7: `verify` took an absent `--handovers` file for an empty one](reading-7-an-absent-file-of-handovers.md)
- [reads-3: in an outage, a new client sent its whole pass to a former member](reads-3-a-whole-pass-in-an-outage.md)
- [restore-6: after `accept-loss`, followers stalled or skipped credits](restore-6-followers-after-a-loss.md)
- [restore-10 and known-38: a renewed receipt fails again](restore-10-renewal-does-not-last.md): known-38 **open**
- [strain-4: a proof that was made at a handover never verified](strain-4-a-proof-at-a-handover.md): **open**
- [tellers-14: a slow clock and an outage shortened a hold](tellers-14-a-slow-clock-shortens-a-hold.md)
- [twice-3: Python and Java did not sync the name of the handovers' file](twice-3-handovers-that-a-power-cut-takes.md)
- [twice-4: `verify --received` passed a proof that a loss had undone](twice-4-a-proof-that-a-loss-has-undone.md)
- [user-1: `submit` blamed the wrong leg](user-1-legs-counted-two-ways.md)
- [wild-2: a validator's commands took files for their own by name](wild-2-files-taken-by-their-names.md)
- [wild-3: a follower tried every other validator before its own again](wild-3-a-follower-did-not-come-back.md)
- [wild-9: forked Python workers read each other's answers](wild-9-forked-workers-shared-sockets.md)
- [admitted-17: in Python and Java, calls waited in turn behind a hung signer](admitted-17-a-hung-signer-in-python-and-java.md)
- [admitted-17: calls waited in turn behind a hung signer, in Rust](admitted-17-calls-wait-in-turn-in-rust.md)
- [admitted-18: `log` gave up at a rate limit](admitted-18-log-gives-up-at-a-rate-limit.md)
- [assay-1: a member that was moving made a good pass "forbidden", in Python and Java](assay-1-a-former-urls-denial-in-python-and-java.md)
- [assay-2: one page of 4 MB took a connector to 1.4 GiB](assay-2-one-page-takes-a-gigabyte.md)
- [assay-3: junk on the stream of submissions kept a connector busy](assay-3-junk-on-the-stream.md)
- [golive-6: a refused certificate was never named](golive-6-a-refused-certificate-is-never-named.md)
- [ledgerside-5: errors show whole tokens (the connector's side, with those of outer-9 and admitted-14)](ledgerside-5-the-connectors-secrets.md)
- [ledgerside-5: Python's errors showed a whole token](ledgerside-5-tokens-in-the-sdks-errors.md)
- [ledgerside-8: one note stopped a whole Python payout](ledgerside-8-one-note-stopped-a-payout.md)
- [lone-1: Java believed a lone validator that called a paid transfer faulty](lone-1-java-believed-a-false-fault.md)
- [payer-6: with a slow signer, half of Python's `submit_many` expired unsent](payer-6-a-slow-signer-in-a-bulk.md)
- [payer-10: Python's `submit_many` hung for ever in a worker thread](payer-10-a-worker-after-the-main-thread.md)
- [turncoat-1: short pages stopped a connector's feed](turncoat-1-short-pages-stop-a-feed.md)
- [turncoat-2: short pages hung Python's and Java's outboxes](turncoat-2-short-pages-in-python-and-java.md)
- [turncoat-2: short pages hung the Rust outbox](turncoat-2-short-pages-in-rust.md)
- [turncoat-4: junk kept honest validators out of a long read, in Rust](turncoat-4-junk-in-rust.md)
- [turncoat-4: padded records kept honest validators out of a statement, in Python and Java](turncoat-4-padded-records-in-python-and-java.md)
- [turncoat-5: slow look-ups set a statement's pace, in Python and Java](turncoat-5-slow-look-ups-in-python-and-java.md)
- [turncoat-5: slow look-ups kept a payee's feed behind](turncoat-5-slow-look-ups-in-rust.md)
- [turncoat-6: in Python and Java, each read waited for the same silent validators](turncoat-6-silent-validators-in-python-and-java.md)
- [turncoat-6: with f silent, a wallet's first payment could fail at every try](turncoat-6-silent-validators-in-rust.md)
- [handover-1: an order that a handover had made stale was called refused](handover-1-a-stale-order-was-called-refused.md)
- [recount-1: a part settlement passed the check of zeros](recount-1-a-part-settlement-passed-the-check-of-zeros.md)
- [recount-2: a fee was the main leg of a conversion](recount-2-a-fee-was-the-main-leg-of-a-conversion.md)
- [recount-3: a credit in pesos stops the repeat of `wallet open`](recount-3-a-credit-stops-the-repeat-of-wallet-open.md)
- [snail-1: a laggard passed a newcomer's declaration on, and payments stopped](snail-1-a-laggard-passes-a-declaration-on.md)
- [snail-2: a laggard behind a handover gave no height](snail-2-a-laggard-behind-a-handover-gives-no-height.md)
- [snail-3: a change of keys waited for a laggard without a bound](snail-3-a-change-of-keys-waits-without-a-bound.md)
- [snail-4: a member that had ended an epoch took itself for awaited](snail-4-a-member-awaits-itself.md)
- [listed-18: a first reading of a book starts again if it fails](listed-18-a-first-reading-starts-again.md): **open**

## `pay-file`

- [again-7: `pay-file` paid 2,027.00 for `$950.00`](again-7-an-amount-with-its-currency.md)
- [banks-2: slow signers let most rows expire](banks-2-slow-signers.md)
- [banks-13: `pay-file` exited with 1 for a paid file](banks-13-pay-file-exits-with-1-for-a-paid-file.md)
- [cashier-1: an open quote made `pay-file` pay one row's sum to the next row's payee](cashier-1-an-open-quote-joins-two-rows.md)
- [cashier-2: `pay-file` paid 4,712.00 for `Rechnung 4711; 4712;950,00`](cashier-2-a-semicolon-in-a-text.md)
- [cashier-6: `pay-file` paid a settled hold's respelled reference](cashier-6-a-respelled-hold.md)
- [connect-1: a date in another order was paid twice](connect-1-a-date-in-another-order.md)
- [connect-3: 1.00 was paid for 1,250.00](connect-3-a-split-amount.md)
- [connect-5: other respellings were paid twice](connect-5-other-respellings.md)
- [connect-6, banks-14: a file was paid in part](connect-6-reserves-in-the-cover.md)
- [known-7: two spellings at once were both paid](known-7-two-spellings-at-once.md)
- [once-4: a time stamp with a fraction was paid again after a spreadsheet had saved it](once-4-a-fraction-of-a-second.md)
- [once-5: `1,250.00 usd` paid 1.00](once-5-an-amount-with-a-word.md)
- [payback-1: an open quote joined two cells of one row](payback-1-an-open-quote-within-a-row.md)
- [payback-2: `pay-file` paid 250.00 for `Rest of US$1,250.00,950.00`](payback-2-a-sum-with-a-prefix.md)
- [payers-3: `pay-file` paid 2,027.00 for `"950,00"`](payers-3-a-decimal-comma-after-a-split.md)
- [paying-1, payers-4, payers-7: a date with a month of an unlisted language passed for a new reference](paying-1-a-month-in-another-language.md): **open**
- [paying-2: a file that used up its daily limit took no turn](paying-2-a-file-without-a-turn.md)
- [recheck-1: `pay-file` paid `2027-02` again as `Mon-01-Feb-2027`](recheck-1-a-month-as-a-number-and-a-word.md)
- [recheck-2: `pay-file` paid a month of two words again](recheck-2-a-month-of-two-words.md)
- [seams-3, repay-5: `pay-file` paid 2,027.00 for `Rent Jan 15, 2027,$950.00 USD`](seams-3-words-around-a-split-amount.md)
- [tellers-2: `pay-file` took a part of a reference for the amount](tellers-2-a-comma-before-the-amount.md)
- [tellers-3: a horizon hid what `pay-file` had paid from the same folder](tellers-3-a-horizon-hides-pay-file.md)
- [twice-3: `12,5 zł` and `1,250.00 usd for Q1` still paid 12.00 and 1.00](twice-3-an-amount-before-more-words.md)
- [admitted-1: `pay-file` paid a respelled payroll again, on its own advice](admitted-1-a-respelled-file-is-paid-again.md)
- [golive-9: a file of pesos was paid in dollars](golive-9-a-file-without-a-currency-pays-dollars.md)
- [payer-1: last month's file passed this month's totals](payer-1-last-months-file-passes-the-totals.md)
- [payer-7: `pay-file` paid every row, and exited with 1](payer-7-a-paid-file-exits-with-1.md)
- [abacus-6: the check of zeros saw only one transfer of a reference](abacus-6-the-check-of-zeros-saw-one-transfer.md)
- [cashbox-3: the check of zeros used up another reference](cashbox-3-the-check-of-zeros-used-up-a-reference.md)

## The connector

- [again-1: another wallet's `from` posted an old wallet's credits from before its watch](again-1-old-wallets-count-from-0.md)
- [banks-4: an exchange named the payee's customer on the provider's credit too](banks-4-the-providers-customer.md)
- [banks-5: another wallet's payment was called ours](banks-5-another-wallets-payment.md)
- [banks-6: a key stayed at 503 for good](banks-6-a-key-stays-at-503.md)
- [banks-12: a paid key got 422 at a copy whose key was replaced](banks-12-a-copy-with-a-replaced-key.md)
- [books-10: two connectors with the same options paid a key twice](books-10-two-group-wallets.md)
- [books-11: with `--horizon`, a connector paid again what its old database had paid](books-11-a-horizon-on-an-old-database.md)
- [cashier-4: a SQLite backup was opened under the old write-ahead log](cashier-4-a-backup-under-a-stale-log.md)
- [connect-2: during a restore, webhooks and readers jumped over the backup's movements](connect-2-restore-skips-movements.md)
- [connect-4: after a crash of PostgreSQL, the feed stood still until somebody paid](connect-4-feed-stays-behind.md)
- [connect-7: a corrected request got 409](connect-7-a-corrected-request.md)
- [credits-1: `from` was ignored for wallets that an older build had watched](credits-1-from-is-ignored-for-old-wallets.md)
- [credits-2: a database that had moved, and was then lost, watched nothing](credits-2-a-moved-database-forgets-its-wallets.md)
- [credits-4: a backup from before the upgrade stopped a running connector](credits-4-an-old-backup-stops-the-feed.md)
- [credits-6: a fee's credit got the payee's customer](credits-6-a-fee-takes-the-customer.md)
- [field-1: a key got 422, and was then paid](field-1-paid-after-a-422.md)
- [field-2, readers-7: a page that was too large stopped the webhook for good](field-2-a-large-page-stops-the-webhook.md)
- [field-3: two webhooks on one database lost credits to each other](field-3-webhooks-share-a-position.md)
- [field-4: a start during a `VACUUM` stopped every copy's feed](field-4-a-start-during-a-vacuum.md)
- [groups-1: each call reads the book of every wallet in the group](groups-1-a-read-for-each-wallet.md)
- [known-6: a restored database forgot the wallets that were watched since](known-6-restore-forgets-watched-wallets.md)
- [known-8: a rolling change of keys paid twice](known-8-a-rolling-change-of-keys.md)
- [members-2, known-102: after `accept-loss`, the feed skipped new credits](members-2-feed-skips-credits-after-a-loss.md)
- [once-2: copies with one wallet and with two paid a key twice](once-2-one-wallet-and-two.md)
- [once-20: a connector behind PgBouncer, and calls that nobody counted](once-20-a-connector-behind-a-pooler.md)
- [outside-1: one memo stopped the feed of a database that is not in UTF-8](outside-1-memo-stops-the-feed.md)
- [outside-2: one hung call of an outside signer stopped its wallet](outside-2-a-hung-signer.md)
- [outside-3: the connector ignored demands for TLS, and logged a passphrase](outside-3-tls-settings-ignored.md)
- [payback-4: an old connector that ran on after the migration left a false "rejected"](payback-4-an-old-connector-runs-on.md)
- [readers-8: in an outage, a new feed could begin beyond the log's end](readers-8-feed-starts-beyond-the-log.md)
- [reading-1, tellers-11: after an accepted loss, a new database skipped credits](reading-1-a-lost-database-misses-a-loss.md)
- [reading-2: a database of b1e7e849 missed a loss from before its migration](reading-2-a-database-without-bookmarks.md)
- [reading-3: overlapping connectors kept different group keys](reading-3-a-stale-group-key.md)
- [reading-4: a wait in the connector shortened a hold](reading-4-a-wait-shortens-a-hold.md)
- [reading-9: `sslrootcert` did not shut out the public authorities](reading-9-public-authorities-for-the-database.md)
- [reading-10: readers missed the credits of a wallet that was put back late](reading-10-wallets-that-come-back-late.md)
- [reads-4: `at:ADDRESS` was ignored if one other wallet was paid](reads-4-the-named-wallet-is-ignored.md)
- [reads-5: an upgrade posted credits from before a wallet was watched](reads-5-an-upgrade-posts-old-credits.md)
- [repay-4: one failed signer stopped all of a connector's wallets](repay-4-one-signer-stops-all-wallets.md)
- [restore-7: a connector that outlived a lost handover stalled without a word](restore-7-a-connector-outlives-a-lost-handover.md)
- [tellers-4: after a restore, `--from` dropped a watch from before it](tellers-4-from-drops-an-earlier-watch.md)
- [tellers-5: a copy that could not use its marker paid without the group key](tellers-5-a-marker-that-cannot-be-used.md)
- [tellers-7: on SQLite, a backup from before the upgrade stopped a running connector](tellers-7-an-old-backup-on-sqlite.md)
- [twice-1: a marker that a loss had undone was never made again](twice-1-a-marker-that-a-loss-has-undone.md)
- [twice-1: a migrated database that was lost skipped the credits from before the upgrade](twice-1-a-lost-database-skips-old-credits.md)
- [twice-2, tellers-1, tellers-10: the feed named a customer on the wrong credit](twice-2-whose-customer.md)
- [twice-4: after an old backup, a running connector paid nothing](twice-4-an-old-backup-stops-payments.md)
- [vetoes-2: the connector's migration was quadratic on PostgreSQL](vetoes-2-a-quadratic-migration.md)
- [wild-1: the connector's first start emptied the bank's own tables](wild-1-a-table-is-adopted-by-its-name.md)
- [wild-2: the connector's feed fell behind, and its status said 200](wild-2-a-slow-feed-counted-as-healthy.md)
- [wild-4, -7, -8, -11, -12: the connector assumed too much of its way to PostgreSQL](wild-4-connections-were-taken-to-be-usable.md)
- [wild-5, -6, -13: the connector lacked the validator's care as a process](wild-5-only-the-validator-had-a-service-s-care.md)
- [admitted-2: a paid remittance gets 409 or 422, and does not hear that it is paid](admitted-2-a-paid-remittance-gets-409.md)
- [admitted-6: a restored `--watch` file misses credits](admitted-6-a-restored-watch-file.md)
- [admitted-8: a new wallet's first credits are never filed](admitted-8-a-new-wallets-first-credits.md)
- [admitted-15: the database's password goes to any server](admitted-15-the-password-goes-to-any-server.md)
- [courier-1: a customer is credited with both sides of an exchange, and with its bank's fee](courier-1-a-customer-gets-both-legs.md)
- [courier-6: pruning stops a reader that has missed nothing](courier-6-pruning-overtakes-a-reader.md)
- [courier-7: a quoted key with a backslash is another reference](courier-7-a-quoted-key.md)
- [courier-8: a word in a memo makes a payment a refund](courier-8-a-memo-makes-a-refund.md)
- [courier-9: `/v1/balances` shows a wallet that the feed does not watch](courier-9-the-group-wallets-credits.md)
- [golive-3: a connector that is locked out of its wallet looks well](golive-3-a-locked-out-connector.md)
- [golive-7: `--authority` does not cover webhooks or other firms](golive-7-the-authority-and-webhooks.md)
- [ledgerside-2: one hold killed a connector](ledgerside-2-one-hold-kills-a-connector.md)
- [outer-1: a stalled HTTP/2 connection was kept for ever](outer-1-a-stalled-http2-connection.md)
- [outer-2: one order that the HSM refused stopped all after it](outer-2-one-refused-order-stops-the-rest.md)
- [outer-3: an HTTP library changes the reference in its header](outer-3-a-header-changes-the-reference.md)
- [outer-5: after a start, one wallet's signer stopped all wallets](outer-5-one-signer-stops-all-after-a-start.md): **open**
- [outer-6: one `webhook-id` names two events](outer-6-one-webhook-id-names-two-events.md)
- [outer-7: the connector never tried a name's second address](outer-7-a-names-second-address-in-the-connector.md)
- [outer-7: Java never reached a name's third address](outer-7-a-names-third-address-in-java.md)
- [remit-1: a batch of remittances swamped an outside signer](remit-1-a-batch-swamps-the-signer.md)
- [remit-2: one validator decides how a feed reads (also courier-4, courier-5, and assay-1's lost notices)](remit-2-one-validator-stops-a-feed.md): **open**
- [remit-3: a stranger's holds stall a webhook, and stop pruning](remit-3-a-strangers-holds.md): **open**
- [remit-4: a payer makes a feed name a third firm as the sender](remit-4-a-payer-names-another-sender.md)
- [remit-5: a hold that is filed late is never released](remit-5-a-hold-that-is-filed-late.md)
- [remit-6: a low balance is never told](remit-6-a-low-balance-is-never-told.md)
- [remit-7: with `--horizon`, a payment is refunded twice](remit-7-a-horizon-and-refunds.md)
- [remit-8: the travel rule's details go to a web proxy](remit-8-details-go-to-a-web-proxy.md)
- [remit-9: a dead member's pass hides the wallet's own](remit-9-a-dead-pass.md)
- [sluice-1: the advised encoding paid a reference again](sluice-1-the-advised-encoding-paid-again.md)
- [sluice-2: a second rewind for one loss filed credits that the bank had booked](sluice-2-an-old-loss-filed-booked-credits.md)
- [sluice-3: a wallet that came back to `--key` had a gap](sluice-3-a-wallet-that-came-back-had-a-gap.md): **open**
- [sluice-4: the stop for a new wallet ended although nothing was filed](sluice-4-any-from-ended-the-stop.md)
- [sluice-5: a batch to a listed firm swamps the group wallet's signer](sluice-5-remittances-swamp-the-group-signer.md)
- [sluice-6: an old payer's payment with a fee names no customer, and its repeat got 422](sluice-6-an-old-payers-customer-is-lost.md): **open**
- [sluice-7: a single payment waited for a whole batch of refunds](sluice-7-a-batch-of-refunds-held-up-the-rest.md)
- [sluice-8: a wallet that was added at a restore was filed behind the readers](sluice-8-a-wallet-that-was-added-at-a-restore.md)
- [sluice-9: with a horizon, a paid refund was told `rejected`, or paid again](sluice-9-a-paid-refund-was-told-am09.md)
- [sluice-12: what was paid under a doubled header is paid again](sluice-12-a-doubled-header-is-paid-again.md)
- [sluice-10: a wallet that is added at a restore of the whole machine is filed behind its readers](sluice-10-a-wallet-added-at-a-whole-restore.md)
- [sluice-11: an acknowledged gap is filed after all](sluice-11-an-acknowledged-gap-is-filed.md)
- [abacus-1: an acknowledgement after a loss hid new credits](abacus-1-an-acknowledgement-after-a-loss-hid-credits.md)
- [abacus-3: an acknowledged stretch swallowed credits that had been filed](abacus-3-an-acknowledged-stretch-swallowed-credits.md)
- [abacus-4: a rewind filed an acknowledged credit](abacus-4-a-rewind-filed-an-acknowledged-credit.md)
- [abacus-5: a restore of the machine posted an acknowledged credit](abacus-5-a-whole-restore-posted-an-acknowledged-credit.md)
- [abacus-7: a restore of the machine forgets a gap that the bank has not answered](abacus-7-a-whole-restore-forgets-an-unanswered-gap.md)
- [abacus-8: a call that failed erased an acknowledgement](abacus-8-a-failed-call-erased-an-acknowledgement.md)
- [cashbox-1: a second acknowledgement hid a credit that had been filed](cashbox-1-an-answered-gap-was-asked-about-again.md)
- [cashbox-2: a connector's fast clock released open holds](cashbox-2-a-fast-clock-released-open-holds.md)
- [cashbox-4: balances were dated in the future](cashbox-4-balances-were-dated-ahead.md)
- [cashbox-5: a restore under a running connector ended its stop](cashbox-5-a-restore-ended-a-running-connectors-stop.md)
- [cashbox-6: a loss undid the note of an acknowledgement](cashbox-6-a-loss-undid-the-note-of-an-acknowledgement.md)
- [cashbox-7: a long acknowledgement never ended](cashbox-7-a-long-acknowledgement-never-ended.md)
- [cashbox-8: an acknowledgement named no stop](cashbox-8-an-acknowledgement-named-no-stop.md)
- [links-1: a copy does not find what a wallet that it lacks has paid outside the group](links-1-a-key-outside-the-group.md): **open**
- [listed-19: a stop cut a connector's open calls](listed-19-a-stop-cut-open-calls.md): **open**
- [notary-2: a connector did not start once its preferred validator had left](notary-2-no-start-after-a-validator-had-left.md)
- [bursar-1: an upgrade stopped a feed with a member's token for ever](bursar-1-an-upgrade-stopped-a-feed-with-a-token.md): **open**
- [bursar-2: a return in one copy after another left an absence open](bursar-2-a-rolling-return-left-an-absence-open.md)
- [bursar-3: what an old copy left out during an upgrade was not noticed](bursar-3-an-old-copy-left-credits-out-after-the-upgrade.md): **open**
- [bursar-4: a backup from before a new database ignored that one's notes](bursar-4-an-older-backup-ignored-the-notes.md)
- [bursar-5: with a pass and a leftover `--unwatch`, a restored feed filed a gap unasked](bursar-5-a-leftover-unwatch-hid-a-gap.md)
- [bursar-6: a replaced key stopped a feed with a member's token](bursar-6-a-replaced-key-stopped-a-feed-with-a-token.md): **open**
- [bursar-7: the comparison after an upgrade was slow for many wallets](bursar-7-the-comparison-was-slow-for-many-wallets.md): **open**
- [purser-1: a backup from before a lost disk ignores the later notes](purser-1-a-backup-after-a-lost-disk-ignores-the-notes.md): **open**
- [purser-2: a rolling upgrade that also returns a wallet loses its credits](purser-2-an-upgrade-that-returns-a-wallet.md): **open**
- [purser-3: an old copy's advice ends the new copy's stop, and the gap is forgotten](purser-3-an-old-copy-ends-the-stop.md): **open**
- [purser-4: a member's pass stops the feed for a wallet that has never moved](purser-4-a-pass-stops-for-an-idle-wallet.md): **open**
- [purser-5: the list of a stop spans credits that the feed will still give](purser-5-a-stop-lists-filed-credits.md): **open**

## The ISO 20022 gateway

- [again-3: a gateway rejected an invalid copy of what a rival had just paid](again-3-an-invalid-copy-late-in-a-run.md)
- [again-6: what an older gateway had rejected was paid without its UETR](again-6-an-older-rejection-without-its-uetr.md)
- [banks-3: the gateway never paid with most keys of a policy, nor to a bank that requires consent](banks-3-the-gateway-never-pays-under-a-policy.md)
- [banks-11: a rejected UETR was called applied](banks-11-a-veto-called-applied.md)
- [banks-13: with its signer down, the gateway exited with 2](banks-13-the-gateway-exits-with-2-without-its-signer.md)
- [books-4: `cancel` called an earlier gateway's rejection paid](books-4-an-old-gateways-rejection.md)
- [books-15: the gateway rejected a copy, and then paid its twin](books-15-a-rejected-copy-and-its-twin.md)
- [books-16: gateways without a common book both paid](books-16-gateways-without-a-common-book.md)
- [cashier-3: the gateway paid `Michał` again as `Michal`](cashier-3-a-name-in-other-letters.md)
- [clients-3: the gateway paid one UETR twice, rejected a paid one, and paid messages that break the schema](clients-3-gateway-pays-a-uetr-twice.md)
- [clients-19: the gateway called an invalid transaction paid, although its UETR had paid something else](clients-19-invalid-copy-called-paid.md)
- [clients-25: the gateway called a second invoice paid if it had the first one's UETR](clients-25-another-invoice-called-paid.md)
- [clients-28: one rare character made the gateway's whole report unreadable, after it had paid](clients-28-report-that-is-not-xml.md)
- [clients-42: the gateway called a second invoice paid if the UETR had no letter](clients-42-uetr-without-a-letter.md)
- [clients-51: the gateway rejected a payment that a repeat would then pay](clients-51-rejected-and-then-paid.md)
- [clients-72: under other settings, the gateway paid what it had rejected](clients-72-rejected-and-paid-under-other-settings.md)
- [clients-78: with another salt, the gateway rejected what it had paid, and paid what it had rejected](clients-78-another-salt.md)
- [clients-79: two more ways in which the gateway rejected a transaction that was paid](clients-79-two-more-ways-to-reject-a-payment.md)
- [clients-84: with another wallet in its settings, the gateway paid again](clients-84-another-wallet.md)
- [clients-86: a race for a salt locked a wallet out of the gateway](clients-86-a-race-for-a-salt.md)
- [clients-88: with another wallet and another salt, the gateway paid again](clients-88-another-wallet-and-another-salt.md)
- [credits-3: the gateway paid again what an older one had paid](credits-3-a-repeat-of-an-older-gateways-payment.md)
- [credits-5: a return took another day's payment, and then paid twice](credits-5-a-return-comes-before-its-payment.md)
- [iso-1: a return went to another bank, and its `RtrId` paid again](iso-1-a-return-goes-to-another-bank.md)
- [iso-2: a paid transaction got `RJCT AM05`](iso-2-a-paid-repeat-is-called-rejected.md)
- [iso-3: `RJCT AM05`, and then paid](iso-3-am05-without-a-veto.md)
- [iso-4: a bank that issues its currency made no veto](iso-4-an-issuer-makes-no-veto.md)
- [iso-5: a fault in the header gave `RJCT`, and the transaction was paid later](iso-5-a-header-rejects-sound-payments.md)
- [iso-6: an outage rejected a payment in a new currency for good](iso-6-an-outage-rejects-a-new-currency.md)
- [iso-7: an invalid return did not stop its message](iso-7-an-invalid-return-does-not-stop-its-message.md)
- [iso-8: a gateway with a slow clock paid after the cut-off](iso-8-a-slow-clock-pays-after-the-cut-off.md)
- [iso-9: three kinds of transaction stayed `PDNG` on a sound network](iso-9-pending-for-ever.md)
- [iso-10: two smaller faults of the gateway](iso-10-two-smaller-faults-of-the-gateway.md)
- [known-11: a bank that could not veto said `RJCT`, and paid later](known-11-rjct-then-acsc.md)
- [known-12: a repeat that gained or lost an id was paid again](known-12-a-repeat-with-other-ids-pays-twice.md)
- [known-15: a gateway without `bic` paid for another bank](known-15-a-gateway-pays-for-another-bank.md)
- [known-51: the gateway's tests failed if a stall outlasted an order](known-51-a-stall-outlasts-the-gateways-order.md)
- [lastpay-1: gateways of two builds paid the same repeats](lastpay-1-gateways-of-two-builds.md)
- [payers-5: a gateway rejected an invalid copy of what a rival then paid](payers-5-an-invalid-copy-at-a-rival.md)
- [payers-6: one gateway paid what a rival then called `AM05`](payers-6-am05-for-what-a-rival-paid.md)
- [paying-4: the return of one payment rejected that of another with the same UETR](paying-4-returns-of-payments-with-one-uetr.md)
- [paying-5: a camt.053 could have an amount that its schema refuses](paying-5-nineteen-digits.md)
- [seams-1: after an accepted loss, the gateway paid what it had rejected](seams-1-a-loss-undoes-the-gateways-rejection.md)
- [seams-4: after an accepted loss, a gateway ignored its rival's announcement](seams-4-undone-debits-end-an-announcement.md)
- [seams-8, seams-9: the gateway took every payment for one of its own shapes](seams-9-a-return-goes-to-a-third-bank.md)
- [tellers-8: the gateway paid what it had called `AM05`](tellers-8-am05-and-then-paid.md)
- [tellers-12: the gateway rejected a paid transaction whose UETR had become empty](tellers-12-an-empty-uetr.md)
- [tellers-13: a return was asked for the `OrgnlClrSysRef` that it had](tellers-13-a-clearing-reference-is-ignored.md)
- [twins-1: the gateway rejected copies of debts that were paid](twins-1-rejections-of-paid-debts.md)
- [twins-2: the twin of a payment of 5a038357 got ACSC](twins-2-an-old-payments-twin.md)
- [vetoes-4: the gateway read the debits for each invalid transaction](vetoes-4-a-reading-for-each-invalid-transaction.md)
- [admitted-12: a damaged copy of a paid debt got `RJCT`](admitted-12-a-damaged-amount.md)
- [admitted-13: a twin with the next day's date was paid again](admitted-13-a-redated-twin.md)
- [admitted-14: the example's salt showed account numbers](admitted-14-the-examples-salt.md)
- [admitted-21: one message got two `ACSC` for one payment](admitted-21-two-acsc-one-payment.md)
- [courier-3: a return that had lost or gained its `RtrId` was paid again](courier-3-a-return-that-lost-its-id.md)
- [ledgerside-6: another firm's error spoilt the pacs.002](ledgerside-6-a-firms-error-spoils-the-report.md)
- [listed-4: a copy without its UETR and with a damaged amount got `RJCT`](listed-4-a-damaged-amount.md)
- [listed-5: a folder's undone rejection answered for an alias](listed-5-the-folder-outranks-the-book.md)
- [listed-22: the gateway took any price if the message had no rate](listed-22-any-price.md): **open**
- [listed-28: a later date freed the copy of a payment from before the book](listed-28-a-redated-copy-of-an-old-payment.md)
- [outer-4: the gateway dropped lines of its settings, and paid again](outer-4-dropped-lines-of-settings.md)
- [suspect-1: a paid transaction without a UETR got `AM05` for the next day's date](suspect-1-the-next-days-date.md)
- [suspect-2: a damaged copy that had gained a UETR got `RJCT`](suspect-2-a-damaged-copy-with-a-new-uetr.md)
- [swift-1: an inverted price met `XchgRate`](swift-1-an-inverted-price.md)
- [swift-2: half an answer hung the gateway](swift-2-half-an-answer.md)
- [swift-3: a date's offset paid a copy again](swift-3-a-dates-offset.md)
- [swift-4: a listed group wallet stopped the corridor](swift-4-a-listed-group-wallet.md)
- [swift-5: a moved wallet got a paid debt rejected](swift-5-a-moved-wallet.md)
- [swift-6: capitals give a payment two caps (the connector's side)](swift-6-capitals-give-two-caps-connector.md)
- [swift-6: the gateway's cap missed a connector's refund](swift-6-the-gateway-missed-a-refund.md)
- [swift-7: an undone rejection hid a paid twin](swift-7-an-undone-rejection-hides-a-twin.md)
- [swift-8: a late payment by a gateway of 0ee91255 had no twin](swift-8-an-old-gateways-late-payment.md)
- [swift-9: a loss and a respelling undid `AM05`](swift-9-a-loss-undoes-am05.md)
- [swift-10: an outage was waited out for each transaction](swift-10-an-outage-for-each-transaction.md)
- [mirror-1: a replaced TxId rejected a paid debt](mirror-1-a-replaced-txid-rejected-a-paid-debt.md)
- [mirror-2: an undone key rejected a damaged copy](mirror-2-an-undone-key-rejected-a-damaged-copy.md)
- [mirror-3: another proxy was called paid](mirror-3-another-proxy-was-called-paid.md)
- [mirror-4: a return was paid again as NOTPROVIDED](mirror-4-notprovided-returned-again.md)
- [mirror-5: a rejection became pending after a loss](mirror-5-a-rejection-became-pending-after-a-loss.md): **open**
- [mirror-6: a paid copy with a new TxId was paid again](mirror-6-a-paid-copy-with-a-new-txid-was-paid-again.md)
- [mirror-7: a doubted copy was paid without its UETR](mirror-7-a-doubted-copy-was-paid-without-its-uetr.md)

## Limits that stood in for a fix

- [limits-3: a handover slowed a refill to three blocks a second, so the next amendment was stuck](limits-3-handover-slows-a-refill.md)
- [limits-5: one lost record at the top of a refill stopped it for good](limits-5-refill-stuck-at-a-lost-record.md)
- [limits-9: a restart of all took over 10 s unless the executor was three times as fast as the load](limits-9-replay-longer-than-promised.md)
- [limits-10: two operators could both be told that it was safe to wipe](limits-10-two-operators-both-safe.md)
- [limits-11: a validator was whole although history that nothing had read was damaged](limits-11-whole-on-unread-history.md)
- [limits-12: on a raw gRPC stream, a sound transfer could get its copy's `bad_signature`](limits-12-bad-signature-of-a-copy.md)
- [limits-14: `max_deadline_ahead_ms` could never be lowered, so one mistaken amendment raised the memory needed for good](limits-14-deadline-limit-could-not-fall.md)
- [limits-16, limits-17, limits-18, limits-32: what overload and junk still cost](limits-16-overload.md): limits-17, limits-18, limits-32 **open**
- [limits-17: a transfer that is repeated early is carried several times](limits-17-early-repeats.md): **open**
- [limits-19: one liar's timeout took the long timeout away from a quorum with a slow member](limits-19-feigned-dissent.md): **open**
- [limits-20: a network whose checks and syncs took over 2 s stalled](limits-20-slow-networks.md)
- [limits-21, limits-22: five breaches of P6 were put aside without a confirmed cause](limits-21-breaches-without-a-cause.md): limits-21 **open**
- [limits-24: two guests under a full log shared one floor, and hardly gained](limits-24-guests-share-one-floor.md)
- [limits-25: one stranger could take all 256 places for signing old blocks](limits-25-places-for-old-blocks.md)
- [limits-26: two addresses could hold up all strangers' reads](limits-26-strangers-reads.md)
- [limits-27: after an amendment, caches and queues kept their sizes, and guests were in no plan](limits-27-sizes-fixed-at-the-start.md)
- [limits-28: the bound on memory left out clients with a credential](limits-28-untaken-answers.md)
- [limits-30: a client that met two valid handovers for one epoch kept the first, and said nothing](limits-30-rival-handovers.md)
- [limits-31: validators that differed in `snapshots.interval_mb` had no snapshot in common](limits-31-no-snapshot-in-common.md)
- [limits-32: liars can fill every disk at their rate caps](limits-32-junk-at-the-cap.md): **open**
- [limits-33: the bound on memory left out new accounts](limits-33-new-accounts.md)
- [limits-34: after its clock was a little ahead, a validator sealed nothing until that time came](limits-34-author-waited-for-false-dates.md)
- [limits-35: a newcomer waited 24 s for an answer that a member's restart had lost](limits-35-guest-waited-for-a-lost-answer.md)
- [limits-36: a validator that read its own log past a handover never fetched the epochs after it](limits-36-stuck-behind-a-passed-handover.md)
- [limits-37: one damaged handover file made a validator forget its sound voting log](limits-37-lost-handover-cost-the-votes.md)
- [limits-38: a validator without its archive said "whole", and answered "behind" for acked transfers](limits-38-whole-with-a-gap-in-the-index.md)
- [limits-39: a validator that has lost its newest snapshot waited for an archive](limits-39-older-snapshot-needs-an-archive.md)
- [limits-40: the skew could use up all the time that a deadline may have](limits-40-skew-uses-up-the-deadline.md)
- [limits-50: peers' messages took more memory than the plan counted](limits-50-decoded-messages.md)
- [limits-51: liars' pending key changes could keep an honest member from moving](limits-51-liars-take-the-guests-places.md)
- [limits-52: the test of smaller queues failed now and then](limits-52-racy-test-of-smaller-queues.md)
- [limits-53: long after a partition, an idle small validator called a burst busy](limits-53-busy-long-after-a-partition.md)
- [limits-54: liars can fill a thin link with old blocks](limits-54-old-blocks-fill-a-thin-link.md)
- [limits-55: readers made every validator probe all the others](limits-55-probes-from-all-to-all.md)

## Fault tests and the lab

- [campaign-2: the lab's relay ran out of open files](campaign-2-relay-out-of-open-files.md): **open**
- [campaign-3: three tests of real processes failed on a busy machine](campaign-3-three-tests-on-a-busy-machine.md)
- [campaign-9: a second `tidewater localnet` on one folder could run for ever, and hang a test](campaign-9-second-localnet-hung-a-test.md)
- [campaign-10: a test demanded two handovers where the rules allow one](campaign-10-two-changes-in-one-handover.md)
- [campaign-20: two runs of the SDKs' tests could choose the same ports](campaign-20-sdk-tests-shared-ports.md)
- [campaign-21: just after a start, `/ready` said "refilling" and `/whole` said "catching up"](campaign-21-refilling-but-no-count.md)
- [campaign-25: a test could not connect again from the port that it had just closed](campaign-25-a-port-still-held.md)
- [campaign-26: a hundred clients in one process ran out of open files](campaign-26-a-connection-for-every-seed.md)
- [campaign-27: the simulator blamed a member for clients that could not reach it](campaign-27-blamed-for-a-partition.md)
- [campaign-44: five faults of the lab, after 120 commits without a campaign](campaign-44-five-faults-of-the-lab.md)
- [campaign-29: after an outage, the SDK found a lost attempt too late for its deadline](campaign-29-a-loss-found-too-late.md)
- [campaign-42: the campaign with 100 validators filled the machine's memory](campaign-42-the-campaign-filled-the-memory.md)
- [guards-3: the check of quotas missed a block that was never sent](guards-3-a-block-that-was-never-sent.md)
- [known-20: the simulator took a slow reading for a stuck one](known-20-slow-readings-passed-for-stuck.md)
- [known-43: the simulator counted a wait in the SDK as "busy"](known-43-a-wait-counted-as-busy.md)
- [known-46: the only checker of holds, policies and coding was not in the repository](known-46-the-second-checker.md)
- [strain-4: the lab's check called a handover from outside a fork](strain-4-the-labs-check-misses-a-handover.md)
- [lots-1: two simulated tests failed with the lots of version 8](lots-1-two-simulated-tests-and-a-new-version.md)
- [lots-2: the lab's check knew no loss block](lots-2-the-check-knew-no-loss-block.md)
- [lots-3: a simulated reading began while an archive was full](lots-3-a-reading-began-while-an-archive-was-full.md)
- [lots-4: a test of flat memory compared two chance peaks](lots-4-a-ratio-of-two-peaks.md)
- [flake-once: a scenario's cut-off raced its answer](flake-once-a-cut-off-raced-its-answer.md)
- [lots-5: eight wins of liars can hold two patient elections](lots-5-two-patient-elections.md)
