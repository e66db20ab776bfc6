# The journal

One entry for each decision: the problem, the options with their numbers, why one won, and what we
guessed wrong. An entry tells how things stood when it was written. [The protocol](../docs/protocol.md)
and [performance](../docs/performance.md) say how they stand now. Where a later decision replaced an earlier one, the list says so. Such entries use words and rules that are gone, such as *pace* and *pooling*.

## Start here

These twelve decisions mattered most. Each is listed again under its subject.

| the question | what we chose, and what it taught us |
|---|---|
| [A new leader for each block?](leader-tenure.md) | No. A leader that stays and pipelines its blocks saves 200 ms across continents. |
| [Who gets a batch's signatures?](shares-to-the-leader.md) | The leader as well as the author. That saves a trip, about 100 ms. |
| [Must everyone verify every client signature?](who-checks-signatures.md) | No. The promises need only f+1 checkers among a certificate's signers. |
| [Do those three hold on real machines?](three-trade-offs-on-hosts.md) | Yes, but the simulator had one of the CPU costs backwards. |
| [When is a leader replaced?](one-timeout-rule.md) | By one timeout rule. We had added a rule for each attack, and they still did not suffice. |
| [How often are batches and blocks made?](intervals-in-genesis.md) | At intervals that genesis sets. We removed an adaptive pace that followed the wrong validator. |
| [When does a client send a transfer again?](sdk-failover.md) | When a later transfer has overtaken it. A plain timeout sends copies just when the network is slowest. |
| [Which database holds the ledger?](ledger.md) | None. One thread keeps the accounts in memory, and a restart replays the log from a snapshot. |
| [When does a wiped validator stop counting as faulty?](wiped-disks.md) | For a few rounds, never. The model check refuted our design's claim in four seconds. |
| [How does the committee change?](handover.md) | By replacing the state machine, so that consensus needs no rules about epochs. |
| [How is an exchange of currencies made atomic?](payments.md) | As one signed transfer with several legs, which no validator can split. |
| [Why did the simulator miss what real hosts showed?](simulating-hosts.md) | It had no CPU, and its clients were not the SDK. It now has both. |

## Measuring

- [The baseline, and later versions against it](baseline.md)
- [What a hundred validators on real hosts taught us](real-hosts.md)
- [The three trade-offs, on real hosts](three-trade-offs-on-hosts.md)
- [Three visits to a hundred hosts](holding-the-target.md)
- [Slow hosts: snapshots, priorities and the leader](slow-hosts.md)
- [Trying what an operator is given](running-it-for-real.md)
- [Where a newcomer stumbled in the documents](a-newcomer-reads-the-docs.md)

## Dissemination

- [Batch shares to the author only, or to the leader too](shares-to-the-leader.md)
- [Fetching what liars withhold](withheld-batches.md)
- [A catch-up that yields to live traffic](yielding-catch-up.md)
- [Overload: how much to admit, from whom, and when to pass it on](overload.md)
- [Floods that a rate cap does not stop](floods.md)
- [Fewer rules in dissemination](fewer-dissemination-rules.md)
- [A bare quorum: forgers, slow hosts and the window](bare-quorum.md)
- [Those who catch up, help](a-third-returns.md)

## Ordering

- [A leader for each block, or a long tenure](leader-tenure.md)
- [Executing a block before its commit](execute-before-commit.md)
- [Deposing bad leaders, and only those](deposing-leaders.md), mostly replaced by the one timeout rule below
- [How long liars can stall a recovery](stalling-recoveries.md)
- [One timeout rule, and elections that serve clients](one-timeout-rule.md)
- [A first reader, and an attack on the new rules](attacking-the-new-rules.md)
- [Leaders that hold a round open, or are gone](leaders-that-linger.md)
- [Losing a third of the validators at once](a-third-down.md)
- [An election must wait for its slowest voter](slowest-voter.md)
- [Three hundred validators that could not elect a leader](three-hundred-validators.md)
- [A wiped validator never quite stops counting as faulty](wiped-disks.md)

## Signatures and CPU

- [What signatures cost, and how they are spelled](signatures.md)
- [Who checks the client signatures](who-checks-signatures.md)
- [A verifier of our own for batches of client signatures](batch-verifier.md)
- [Not every voter need verify every certificate](sharing-certificate-checks.md)
- [How often to seal a batch and propose a block](pace.md), replaced by the next entry
- [Intervals in genesis, and letting the quorum set the clock](intervals-in-genesis.md)
- [One machine again, without the pace and pooling](one-machine-again.md)
- [Small machines: the window, junk, and no CPU to spare](small-machines.md)
- [A hundred validators on one machine, and what a batch and a block cost](fixed-costs.md)
- [A hundred processes under faults](pooling-under-faults.md), about pooling, which we removed
- [Liars within the caps, on validators with a third of a core](rations.md), a design that we removed
- [What each transfer costs after its signature](cost-of-a-transfer.md)

## Ledger, disk and memory

- [The ledger: one thread, no database](ledger.md)
- [Payments of several legs, wallet control and reserves](payments.md)
- [One log, and an index of our own](segment-log-and-index.md)
- [Snapshots, restarts and joining](snapshots-and-joining.md)
- [Telling an operator when it is safe to touch the next validator](whole-history.md)
- [Moving old segments to an object store](archive.md)
- [An index that does not grow old, and an archive that survives a wipe](ageing.md)
- [Execution records that do not fit in a message](large-records.md)
- [One bound on memory](memory.md)
- [Huge pages only for the ledger that is loaded at the start](huge-pages.md)

## Epochs

- [Deciding: amendments, key changes and readiness](governance.md)
- [Handing over: a restart that keeps the ledger and the links](handover.md)
- [Clients that follow the committee](following-epochs.md)
- [Testing handovers](testing-handovers.md)

## Links and clients

- [Peer links: lanes, credit, and what a wake-up costs](peer-links.md)
- [BBR or CUBIC, and what the hosts' tunnels really cost](congestion-control.md)
- [The shape of the client API](client-api.md)
- [Charging work to whoever asked for it](charging-for-work.md)
- [Two processes with one key](two-processes-one-key.md)
- [A Java SDK in plain Java](java-sdk.md)
- [Paying each reference once](outbox.md)
- [Which height a client should trust](recent-balances.md)
- [Whole addresses, in place of a search by prefix](whole-addresses.md)
- [When the SDK sends a transfer again](sdk-failover.md)
- [A backlog leaves oldest first](backlog.md)
- [A window for each validator](sdk-windows.md), revised by the next entry
- [A large bank spreads its transfers, and the SDK loses some rules](sdk-spreading.md)
- [Uneven loads that we had not tried](uneven-loads.md)

## The lab

- [A simulator that can fail](simulator.md)
- [A simulator that sees what real hosts see](simulating-hosts.md)
- [Finding the checks that no test would miss](mutation-testing.md)
- [A load generator that leaves the machine to the validators](load-generator.md)
- [Checking a run that is too large to move](checking-from-outside.md)
- [Slow log writes did not bring the collapse back](slow-log-writes.md)

## Bugs from the outside review, and from reviewing their fixes

One entry for each bug: how it showed, its cause, the fix, the test and the cost. The README's [known issues](../README.md#known-issues) say which are still open.

- [What the fixes cost together](cost-of-the-fixes.md)

### Leaders and elections

- [ordering-1: one lying leader stopped all transfers, while empty blocks kept committing](ordering-1-decoy-blocks.md)
- [ordering-2: liars spoiled the elections that honest validators won](ordering-2-spoiled-elections.md)
- [ordering-3: batches that were dated ahead hid the honest candidates from a slow clock](ordering-3-candidates-dated-ahead.md)
- [ordering-4, ordering-7: the backoff outlasted the outage](ordering-4-backoff.md)
- [ordering-6, limits-7: against active liars, recovery within 10 s is only likely](ordering-6-odds.md)
- [ordering-8: liars could depose every honest leader, if one clock was skewed](ordering-8-framed-leaders.md)
- [ordering-9: a losing candidate was taken for a decoy, and the honest winner was blamed](ordering-9-loser-taken-for-a-decoy.md)
- [ordering-10: a validator that lacked a block began the election alone](ordering-10-election-begun-alone.md)
- [ordering-11: a leader could order only what an author complained of, and keep the lead](ordering-11-trickling-censor.md)
- [ordering-12: `leaders-stretch-patience` misses its p99 of 3 s in a few seeds](ordering-12-stretched-patience.md)
- [ordering-13: full blocks excused a censor, if a block could not hold one batch of every author](ordering-13-small-blocks-excuse-a-censor.md)
- [ordering-14: with a great skew and a short life of batches, liars can still frame an honest leader](ordering-14-short-lives-frame-leaders.md)

### Epochs and forgetting

- [epochs-1, ordering-5, limits-6: validators that had forgotten signed as if they had not](epochs-1-old-quorum-forks.md)
- [epochs-2, limits-24: a newcomer could fail to catch up, and a validator that was slow to start joined for ever](epochs-2-newcomers-never-catch-up.md)
- [epochs-3: every start verified every handover again](epochs-3-starts-verify-every-handover.md)
- [epochs-4, limits-4, limits-15: parameters within their ranges choked the network, or kept every later amendment out](epochs-4-legal-parameters-choke.md)
- [epochs-5: a leaver whose build was too old exited with the only certified handover](epochs-5-too-old-leaver-halts.md)
- [epochs-6, limits-27: validators declared themselves ready for parameters with which they could not start again](epochs-6-ready-without-the-memory.md)
- [epochs-7: two of four members that announced new addresses halted the network](epochs-7-new-addresses-halt.md)
- [epochs-8: members that moved to clean machines together left acked blocks on no member's disk](epochs-8-moves-lose-the-last-blocks.md)
- [epochs-10: an amendment counted a clean machine as holding the whole history](epochs-10-clean-machine-counted-as-whole.md)
- [epochs-11: G13 keeps a thief in his seat while other members refill (open in part)](epochs-11-moves-wait-for-refills.md)
- [epochs-12: at the longest intervals, two elections that liars win break P6 (open)](epochs-12-slow-elections.md)
- [epochs-13: clients lose a member that has published a new `client_url` and has not moved yet (open)](epochs-13-new-client-url.md)
- [epochs-14: after the limit on deadlines was more than halved, a new client's first transfers were refused](epochs-14-first-deadline-too-far.md)
- [epochs-15, epochs-16: the wait between two joins began at the wrong starts, and ended at a handover](epochs-15-joiners-wait.md)
- [epochs-17: the memory plan assumed a lower limit on deadlines while the former one was still honoured](epochs-17-memory-during-the-grace.md)
- [epochs-20: newcomers that had no mark declared themselves ready, and halted the next epoch](epochs-20-newcomers-without-marks.md)
- [epochs-21: the mark's file could say too little, or stop a validator on a full disk](epochs-21-the-marks-file.md)
- [epochs-22: a wiped validator votes before it holds the history (open)](epochs-22-votes-before-it-is-whole.md)
- [epochs-23: a guest could renew its mark in an epoch that had ended](epochs-23-signers-that-answer-again.md)

### The ledger

- [ledger-1: one liar stopped all receipts with parcels that were costly to decode](ledger-1-costly-parcels.md)
- [ledger-2, ports-6: reading an earlier balance of a busy account held execution up](ledger-2-reads-of-a-busy-account.md)
- [ledger-3: when many deadlines fell in one second, one block took seconds on every validator](ledger-3-one-second-of-deadlines.md)
- [ledger-4, limits-13: a payment was refused for good as `malformed`, and then applied](ledger-4-malformed-then-applied.md)
- [ledger-5: amendments that waited for execution took 15 times the memory that was counted](ledger-5-amendments-in-memory.md)
- [ledger-6: a wallet that replaced its stolen key still became an issuer, and the thief took it](ledger-6-issuer-by-a-stolen-key.md)
- [ledger-7: an older change of a wallet's settings, held back, undid a newer one](ledger-7-held-back-changes.md)
- [ledger-8: the memory plan left out wallets' settings](ledger-8-settings-in-the-memory-plan.md)
- [ledger-9: a validator that joined from a peer's snapshot lost an id run, and still called itself whole](ledger-9-join-forgets-a-late-run.md)

### Batches

- [batches-1, batches-2: liars used up honest servers, and steered every fetch to themselves](batches-1-steered-fetches.md)
- [batches-3: offers drew 110 MB/s of shares from one honest validator](batches-3-offers-draw-shares.md)
- [batches-4: slow checkers were taken for dead ones](batches-4-slow-checkers.md)
- [batches-5: the cap on the number of batches ignored the batch interval](batches-5-tiny-batches.md)
- [batches-6: a validator that only claimed to be catching up was handed whole queues, and dropped them](batches-6-feigned-backlog.md)
- [batches-7: key changes under load caused one handover after another, and each threw the work in flight away](batches-7-one-handover-after-another.md)
- [batches-8: one liar's parcels got an honest helper throttled by all its peers](batches-8-throttled-helper.md)
- [batches-9: an author ended a step with a batch due and not sealed](batches-9-due-batch-left-unsealed.md)

### Answers

- [answers-1, promises-3: a statement left out acked transfers, and said that it had ended](answers-1-statement-skips-acked.md)
- [answers-2, answers-3, answers-7, answers-8, limits-8: a paused, lagging or departed validator passed an old state off as the present](answers-2-old-state-as-present.md)
- [answers-4: a stream of the log stayed open and silent for good](answers-4-silent-stream.md)
- [answers-5: after a handover a validator withheld receipts from clients that waited for them](answers-5-receipts-withheld.md)
- [answers-6: `GetBlocks` gave two different blocks for one height](answers-6-blocks-beyond-last.md)
- [answers-9: a validator that restarted told clients that it could not read its data](answers-9-stop-blamed-on-disk.md)
- [answers-11: old receipts starve when the cores are full](answers-11-old-receipts-starve.md)
- [answers-20: a validator that has not noticed its lag calls the repeat of an acked transfer "pending" (open)](answers-20-pending-for-a-repeat.md)

### SDKs and the command

- [clients-1: one liar froze the Rust SDK with genuine results that nobody had asked for](clients-1-unasked-results-freeze-rust.md)
- [clients-2, clients-16: the Java and Python SDKs kept what a liar had added to a genuine proof](clients-2-padded-receipts.md)
- [clients-3: the gateway paid one UETR twice, rejected a paid one, and paid messages that break the schema](clients-3-gateway-pays-a-uetr-twice.md)
- [clients-4: a validator that dripped true records kept a follower behind for as long as it liked](clients-4-dripping-validator.md)
- [clients-5: the outbox paid a reference twice if its legs came in another order](clients-5-outbox-order-of-legs.md)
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
- [clients-19: the gateway called an invalid transaction paid, although its UETR had paid something else](clients-19-invalid-copy-called-paid.md)
- [clients-20: the SDKs called a refusal permanent on a liar's word](clients-20-permanent-refusal-on-a-liars-word.md)
- [clients-21: `payment draft --out` could replace a file of the outbox, or a saved transfer](clients-21-draft-replaces-an-outbox-file.md)
- [clients-22: a liar that dripped just above the thresholds still set the pace](clients-22-dripping-at-the-thresholds.md)
- [clients-23: in Java, two texts could give one reference](clients-23-half-a-surrogate-in-a-reference.md)
- [clients-24: Java and Python kept a liar's reasons, whatever their size](clients-24-endless-reasons.md)

### Storage

- [promises-2: a power cut could take the archive's folder, or a new key's name](promises-2-folder-names-not-synced.md)
- [promises-4: after one flipped bit a validator called itself whole, and could not be audited](promises-4-whole-but-no-audit.md)
- [promises-5: a lost archive took fifteen times as long to repair as a lost validator](promises-5-slow-repair-of-a-lost-archive.md)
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
- [storage-17: damage to the last synced write is dropped without a note (open)](storage-17-last-write-taken-for-torn.md)
- [storage-18: archived history cannot be read while the object store is down (open)](storage-18-archive-out-of-reach.md)
- [storage-19: an object's name might never be synced, if the process that put it was killed](storage-19-name-of-an-object-not-synced.md)
- [storage-20: local snapshots could keep every shared one from being taken](storage-20-local-snapshots-displaced-shared-ones.md)
- [storage-21: after a start with unreadable batches, execution went at two blocks a second](storage-21-own-log-vouched-for-lost-batches.md)
- [storage-22: a log that ended below its snapshot went unnoticed if the index was incomplete](storage-22-log-end-lost-with-the-index.md)

### Clocks and outages

- [outages-2, limits-2: a start needed the object store, if the disk had been short of space](outages-2-start-needed-the-archive.md)
- [outages-3, limits-23: after its clock was far ahead twice, a validator took transfers and never batched them](outages-3-window-full-of-tomorrow.md)
- [outages-4: a validator that started before its archive was mounted moved history under the mount point](outages-4-history-under-the-mount-point.md)
- [outages-5: a validator that had joined from a snapshot could not send its blocks](outages-5-one-proof-for-a-lifetime.md)
- [outages-6: validators that booted before their clocks were set stayed out of service for hours](outages-6-clock-set-after-the-start.md)
- [outages-7: a handshake could count answers that were meant for an earlier process](outages-7-pongs-of-an-earlier-process.md)
- [outages-8: a guest on a folder that was over a day old took old blocks for the present](outages-8-guest-on-an-old-folder.md)
- [outages-9: the answer to the ping on a new link was ignored](outages-9-ping-on-a-new-link.md)

### The API and the process

- [ports-1: an anonymous client could make a validator hold 128 MiB for each call](ports-1-pinned-buffers.md)
- [ports-2: one stranger shut all strangers out for eight minutes](ports-2-shared-debt.md)
- [ports-3, promises-1, outages-1, limits-1: a clock that was ahead for a second disabled a validator, or the network](ports-3-clock-steps.md)
- [ports-4: refused requests cost their sender nothing, and a large request no more than a small one](ports-4-uncharged-requests.md)
- [ports-5 and ports-11: a validator aborted or froze when its log could not be written](ports-5-log-that-cannot-be-written.md)
- [ports-7: one page of the log could take 1 GiB](ports-7-sparse-pages.md)
- [ports-8: a peer's pings grew its outbox to eight times the bound](ports-8-pongs.md)
- [ports-9: liars' reads of old history could take a whole core, however small the machine](ports-9-liars-read-history.md)
- [ports-12: a validator that restarted itself could lose a SIGTERM, and failed to restart after an upgrade](ports-12-signal-during-restart.md)
- [ports-13: refused and cancelled calls held memory that no limit counted](ports-13-memory-that-h2-kept.md)
- [ports-14: three buffers of a call did not count as its client's memory](ports-14-buffers-not-counted.md)
- [ports-15: one or two strangers could put all strangers in debt for reads](ports-15-dear-pages.md)
- [ports-16 and ports-17: strangers can still keep out other strangers, and new connections from their own address](ports-16-strangers-share.md)

### Limits that stood in for a fix

- [limits-3: a handover slowed a refill to three blocks a second, so the next amendment was stuck](limits-3-handover-slows-a-refill.md)
- [limits-5: one lost record at the top of a refill stopped it for good](limits-5-refill-stuck-at-a-lost-record.md)
- [limits-9: a restart of all took over 10 s unless the executor was three times as fast as the load](limits-9-replay-longer-than-promised.md)
- [limits-10: two operators could both be told that it was safe to wipe](limits-10-two-operators-both-safe.md)
- [limits-12: on a raw gRPC stream, a sound transfer could get its copy's `bad_signature`](limits-12-bad-signature-of-a-copy.md)
- [limits-14: `max_deadline_ahead_ms` could never be lowered, so one mistaken amendment raised the memory needed for good](limits-14-deadline-limit-could-not-fall.md)
- [limits-16, limits-17, limits-18, limits-32: what overload and junk still cost](limits-16-overload.md)
- [limits-19: one liar's timeout took the long timeout away from a quorum with a slow member](limits-19-feigned-dissent.md)
- [limits-20: a network whose checks and syncs took over 2 s stalled](limits-20-slow-networks.md)
- [limits-21, limits-22: five breaches of P6 were put aside without a confirmed cause](limits-21-breaches-without-a-cause.md)
- [limits-24: two guests under a full log shared one floor, and hardly gained](limits-24-guests-share-one-floor.md)
- [limits-25: one stranger could take all 256 places for signing old blocks](limits-25-places-for-old-blocks.md)
- [limits-26: two addresses could hold up all strangers' reads](limits-26-strangers-reads.md)
- [limits-28: the bound on memory left out clients with a credential](limits-28-untaken-answers.md)
- [limits-30: a client that met two valid handovers for one epoch kept the first, and said nothing](limits-30-rival-handovers.md)
- [limits-31: validators that differed in `snapshots.interval_mb` had no snapshot in common](limits-31-no-snapshot-in-common.md)
- [limits-33: the bound on memory leaves out new accounts](limits-33-new-accounts.md)

### Fault tests

- [campaign-1: six fault runs with 100 processes failed, and one still does](campaign-1-a-hundred-starved-processes.md)
- [campaign-2: the lab's relay ran out of open files](campaign-2-relay-out-of-open-files.md)
- [campaign-3: three tests of real processes failed on a busy machine](campaign-3-three-tests-on-a-busy-machine.md)
- [campaign-4: older failures on small machines, which have not been repeated](campaign-4-older-failures.md)
- [campaign-5: after a long outage, a flood of lookups kept receipts from resuming](campaign-5-lookups-after-an-outage.md)
- [campaign-9: a second `tidewater localnet` on one folder could run for ever, and hang a test](campaign-9-second-localnet-hung-a-test.md)
