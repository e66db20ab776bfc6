# The journal

One entry for each decision: the problem, the options with their numbers, why one won, and what we guessed wrong.
An entry tells how things stood when it was written, and may use words and rules that are gone. Where a later decision replaced it, the list says so. [The specification](../docs/spec/README.md) and [performance](../docs/performance.md) say how things stand now.

A review or test that is called *outside* or *independent* was made apart from the writing of that code. No other firm, and no real user, has tested Tidewater.

## Start here

Read these twelve first. Each is listed again under its subject.

| the question | what we chose, and what it taught us |
|---|---|
| [Where does a receipt's wait go?](where-the-time-goes.md) | Each phase on 100 hosts, beside what the round trips allow. With a third down, every quorum waits for its slowest survivor. |
| [A new leader for each block?](leader-tenure.md) | No. A leader that stays and pipelines its blocks saves 200 ms across continents. |
| [Must every validator sign every batch?](statements.md) | No. One signature a tick vouches for all of them, and goes straight to the leader. |
| [Must everyone verify every client signature?](who-checks-signatures.md) | No. The promises need only f+1 checkers among a certificate's signers. |
| [When is a leader replaced?](one-timeout-rule.md) | By one timeout rule. We had added a rule for each attack, and they still did not suffice. |
| [Who decides how much load to take?](one-controller.md) | One controller, which steers by the wait and estimates no capacity. |
| [Who makes sure that a reference pays once?](books.md) | The ledger. While clients did, each fix added a rule, and each rule had a hole. |
| [Which database holds the ledger?](ledger.md) | None. One thread keeps the accounts in memory, and a restart replays the log from a snapshot. |
| [Can a validator tell that it was restored?](signer.md) | Not from its own disk, as four patches showed. Its voting key lives with a signer on another machine. |
| [How does the committee change?](handover.md) | By replacing the state machine, so that consensus needs no rules about epochs. |
| [When does a client send a transfer again?](sdk-failover.md) | When a later transfer has overtaken it. A plain timeout sends copies just when the network is slowest. |
| [Why did the simulator miss what real hosts showed?](simulating-hosts.md) | It had no CPU, and its clients were not the SDK. It now has both. |

## Runs on many hosts

- [Where the time goes, on 100 hosts](where-the-time-goes.md)
- [Maintenance and withholders on 100 hosts](maintenance-on-hosts.md)
- [What a hundred validators on real hosts taught us](real-hosts.md)
- [The three trade-offs, on real hosts](three-trade-offs-on-hosts.md)
- [Three visits to a hundred hosts](holding-the-target.md)
- [The first target, as measured at 25dc094](the-first-target.md)
- [Version 3 on 100 hosts: four times slower, and then level](version-3-on-hosts.md)
- [The ceiling on hosts: half of each was the tunnel's](ceiling-on-hosts.md)
- [A third down, on real hosts: a survivor that is behind stops everyone](a-third-down-on-hosts.md)
- [The last campaigns: what many seeds found, and version 5 on hosts](the-last-campaigns.md)
- [Needed members, on 100 hosts](needed-members-on-hosts.md)

## Runs on one machine

- [The baseline, and later versions against it](baseline.md)
- [One machine: a billion accounts hold, a hundred validators do not](a-billion-on-one-machine.md)
- [A hundred validators on a machine that is too small](too-small-a-machine.md)
- [A hundred validators on one machine, and what a batch and a block cost](fixed-costs.md)
- [One machine again, without the pace and pooling](one-machine-again.md)
- [Uneven loads that we had not tried](uneven-loads.md)
- [What the fixes for the outside review cost together](cost-of-the-fixes.md)
- [What chunks, early archiving and the signer cost together](cost-of-losing-nothing.md)
- [What the fixes after b1e7e849 cost](cost-of-paying-once.md)
- [The speed of each interface](speed-of-each-interface.md)
- [The last gaps before release 0.1: PostgreSQL, an outside signer and the gateway](last-gaps.md)
- [Figures of earlier builds](figures-of-earlier-builds.md)
- [The campaigns on the new flow control](campaigns-on-the-new-flow-control.md)

## Dissemination

- [Batch shares to the author only, or to the leader too](shares-to-the-leader.md), replaced by [statements](statements.md)
- [Bundles carry their headers](bundles.md)
- [Fetching what liars withhold](withheld-batches.md)
- [A catch-up that yields to live traffic](yielding-catch-up.md)
- [Those who catch up, help](a-third-returns.md)
- [How fast a third catches up, and relays that lost](relaying-a-backlog.md)
- [Floods that a rate cap does not stop](floods.md)
- [Fewer rules in dissemination](fewer-dissemination-rules.md)
- [A third that withholds, reads, crawls or flaps](withholders-and-readers.md)

## Flow control and overload

- [Overload: how much to admit, from whom, and when to pass it on](overload.md), replaced by [credit](credit.md)
- [How often to seal a batch and propose a block](pace.md), replaced by [intervals in genesis](intervals-in-genesis.md). A simpler pace came back with flow control
- [A hundred processes under faults](pooling-under-faults.md), about pooling, which we removed
- [Liars within the caps, on validators with a third of a core](rations.md), a design that we removed
- [Intervals in genesis, and letting the quorum set the clock](intervals-in-genesis.md)
- [Small machines: the window, junk, and no CPU to spare](small-machines.md), replaced by [credit](credit.md)
- [Credit, from the executor back to the client](credit.md), whose estimate of a capacity gave way to [one controller](one-controller.md)
- [Goodput under overload](goodput.md), revised by [one controller](one-controller.md)
- [One controller, which steers by the wait](one-controller.md)
- [One scheduler: payments before reads](one-scheduler.md)
- [Repeats, and "busy" within a second](busy-within-a-second.md)
- [Charging work to whoever asked for it](charging-for-work.md)
- [A review of flow control](review-of-flow-control.md)
- [A review of the cheaper checks, signers' delays and goodput](review-of-speed-and-goodput.md)
- [A swamped member declines pushes](declining-pushes.md)
- [Overload on small machines: the queue grew with the intervals](long-intervals-and-overload.md)

## A third down, and slow members

- [Slow hosts: snapshots, priorities and the leader](slow-hosts.md)
- [A bare quorum: forgers, slow hosts and the window](bare-quorum.md)
- [Signers say how slow they are](slow-signers.md)
- [The slowest members of a bare quorum](a-bare-quorum.md)
- [The first seconds of a fault](the-first-seconds-of-a-fault.md)
- [A review of the shorter tails, and a third that returns again](review-of-the-tails.md)
- [A slow member steps back](stepping-back.md)
- [What a slow member fetches and serves](a-slow-member-fetches-and-serves.md), built and not merged
- [What a quorum needs of a slow member](a-needed-member.md)
- [A starved member's intake](a-starved-members-intake.md)
- [Trying to break the lagging member, and the fewer passes](breaking-the-lagging-member.md)
- [A height without execution](a-height-without-execution.md)
- [A lag without a wall](a-lag-without-a-wall.md)
- [A strained member steps back, and its queue closes no window](a-strained-member.md)
- [A needed member does its past on spare time](the-past-on-spare-time.md)

## Ordering and leaders

- [A leader for each block, or a long tenure](leader-tenure.md)
- [Executing a block before its commit](execute-before-commit.md)
- [One signature a tick: statements, and a leader that owes one bundle](statements.md)
- [Shorter rows in a block](compact-blocks.md)
- [Should a vote stand for a share?](the-vote-as-the-share.md), not built
- [What is above the floor](what-is-above-the-floor.md)
- [A review of statements, bundles and the leader's duty](review-of-the-hot-path.md)
- [Deposing bad leaders, and only those](deposing-leaders.md), mostly replaced by [one timeout rule](one-timeout-rule.md)
- [How long liars can stall a recovery](stalling-recoveries.md)
- [One timeout rule, and elections that serve clients](one-timeout-rule.md)
- [A first reading, and an attack on the new rules](attacking-the-new-rules.md)
- [Leaders that hold a round open, or are gone](leaders-that-linger.md)
- [Losing a third of the validators at once](a-third-down.md)
- [An election must wait for its slowest voter](slowest-voter.md)
- [Three hundred validators that could not elect a leader](three-hundred-validators.md)
- [Keeping the election: the replacement that did worse](keeping-the-election.md), so the election stays
- [Waiting for slow voters](waiting-for-slow-voters.md)

## Signatures and CPU

- [What signatures cost, and how they are spelled](signatures.md)
- [Who checks the client signatures](who-checks-signatures.md)
- [A verifier of our own for batches of client signatures](batch-verifier.md)
- [Not every voter need verify every certificate](sharing-certificate-checks.md), replaced by [statements](statements.md)
- [One signature for many payments](one-signature-for-many.md), priced and not built
- [What each transfer costs after its signature](cost-of-a-transfer.md)
- [A leaner transfer: parsed once, hashed side by side, in reused memory](a-leaner-transfer.md)
- [Where a transfer's nine microseconds go](nine-microseconds.md)
- [What is left of a transfer's four microseconds](four-microseconds.md)
- [A review of the last savings of CPU, and of a longer p99](review-of-the-four-microseconds.md)
- [Winning back CPU: larger checks, fewer wake-ups, and doubles](winning-back-cpu.md)
- [What is left of a validator's CPU, and of a vote's wait](cpu-and-the-vote-path.md)
- [Review of the doubles, the checksums and the changed fault tests](review-of-flow-and-handovers.md)
- [Fewer copies, and fewer wake-ups](fewer-copies-and-wake-ups.md)

## Links

- [Peer links: lanes, credit, and what a wake-up costs](peer-links.md)
- [BBR or CUBIC, and what the hosts' tunnels really cost](congestion-control.md)
- [Links that stall every ten seconds](stalled-links.md)
- [Two processes with one key](two-processes-one-key.md)

## The ledger and its memory

- [The ledger: one thread, no database](ledger.md)
- [Compact rows, and an executor that did not get faster](compact-rows.md)
- [Payments of several legs, wallet control and reserves](payments.md)
- [Holds, and wallets with several keys](holds.md)
- [A review of holds, policies, outside signers and proofs](review-of-holds.md)
- [What an issuer needs for a licence](issuers-powers.md)
- [One bound on memory](memory.md)
- [Huge pages only for the ledger that is loaded at the start](huge-pages.md), revised by compact rows

## Checkpoints and joining

- [Snapshots, restarts and joining](snapshots-and-joining.md), replaced by rolling checkpoints
- [Rolling checkpoints](rolling-checkpoints.md)
- [Loading and joining with 100 million accounts](loading-and-joining.md)
- [A review of compact rows, rolling checkpoints and joining](review-of-state.md)
- [Voting before loading](voting-before-loading.md)

## History and the archive

- [One log, and an index of our own](segment-log-and-index.md), whose index chunks have replaced
- [Moving old segments to an object store](archive.md), replaced by the archive that stands alone
- [An index that does not grow old, and an archive that survives a wipe](ageing.md), replaced by chunks and the archive that stands alone
- [Execution records that do not fit in a message](large-records.md), replaced by chunks
- [Telling an operator when it is safe to touch the next validator](whole-history.md), revised by the one repair loop
- [Chunks: history that is the same on every validator](chunks.md)
- [One repair loop, and a write log without an index](one-repair-loop.md)
- [An archive that stands alone](an-archive-that-stands-alone.md)
- [One definition of what a rebuild needs](what-a-rebuild-needs.md)
- [Taking up the archive at any time](taking-up-at-any-time.md)
- [Answers that claim no more than is known](dated-answers.md)
- [Old history at the speed of new: signposts, audits in parts, and refills](old-history.md), whose sampled signposts gave way to [an index of every movement](every-movement.md)
- [An index of every movement, and round trips that are shared](every-movement.md)
- [Coded history: what the log agrees on](coded-history-in-the-log.md)
- [The bytes of coded history](pieces.md)
- [History read too much, and most when a validator was late](history-off-the-hot-path.md)
- [Cheaper passes over a byte of history, but no fewer](passes-over-a-byte.md)
- [Spreading the work of a cut](spreading-a-cut.md)
- [Fewer passes over a byte, and upkeep that yields](fewer-passes.md)
- [A review of trimming, repair and "whole"](review-of-repair.md)
- [A review of the archive and of the read path](review-of-the-archive.md)
- [A review of signposts, audits in parts, refills and turns](review-of-old-history.md)
- [Review of coded history](review-of-coded-history.md)
- [A review of the index of movements, the last storage fixes, and the pace](review-of-the-index-and-the-pace.md)
- [Syncs come first](syncs-come-first.md)

## Lost disks, signers and clocks

- [A wiped validator never quite stops counting as faulty](wiped-disks.md), revised by [the signer](signer.md)
- [A signer outside the validator's disk](signer.md)
- [A review of the signer](review-of-the-signer.md)
- [Accepting a loss](accepting-a-loss.md)
- [One block ends an accepted loss](the-loss-block.md)
- [No look-up without witnesses](witnesses.md)
- [Who can take part](who-can-take-part.md)
- [Three clocks: uptime, the date and the ledger's time](three-clocks.md)
- [A voter goes by its own clock](own-clock.md)
- [Trying to break the fixes for time, lone members, recoveries and old versions](breaking-the-roots.md)
- [Cut-offs and holds in real time](real-time-limits.md)
- [What the signers remember of a loss](what-the-signers-remember.md)
- [Signers keep commits, and not their word](commits-that-the-signers-keep.md)

## Epochs and upgrades

- [Deciding: amendments, key changes and readiness](governance.md)
- [Handing over: a restart that keeps the ledger and the links](handover.md), whose signing of old history seals have replaced
- [A handover without an election, on the same connections](a-handover-without-an-election.md)
- [Clients that follow the committee](following-epochs.md)
- [Seals, old receipts and retired keys](seals-and-old-receipts.md)
- [A review of time, seals and kept handovers](review-of-time-and-seals.md)
- [Testing handovers](testing-handovers.md)
- [Upgrading by replay](upgrade-by-replay.md)
- [A review of the upgrade](review-of-upgrade.md)
- [Running two protocol versions](two-live-versions.md), narrowed by [old versions only upgrade](old-versions-only-upgrade.md)
- [Old versions only upgrade](old-versions-only-upgrade.md)

## The API and the SDKs

- [The shape of the client API](client-api.md)
- [Who may read what](passes.md)
- [Which height a client should trust](recent-balances.md)
- [Whole addresses, in place of a search by prefix](whole-addresses.md)
- [A Java SDK in plain Java](java-sdk.md)
- [When the SDK sends a transfer again](sdk-failover.md)
- [A backlog leaves oldest first](backlog.md)
- [A window for each validator](sdk-windows.md), revised by [spreading](sdk-spreading.md)
- [A large bank spreads its transfers, and the SDK loses some rules](sdk-spreading.md)
- [The excess stays with the caller](pressure-in-the-sdks.md)
- [What limits one client, and the lab](a-faster-client.md)
- [Outside signers, holds and proofs, from the user's side](holds-for-users.md)
- [A signer that stays running](a-resident-signer.md)
- [A queue before each outside signer](a-queue-before-each-signer.md)
- [One line for all reads of the Rust client](one-line-for-all-reads.md)

## Paying once

- [Paying each reference once](outbox.md), replaced by [books](books.md)
- [A reference pays once, even without its outbox](references-pay-once.md), replaced by [books](books.md)
- [The ledger keeps the no](the-ledger-keeps-the-no.md), replaced by [books](books.md)
- [One key among many wallets, and respelled references, without the database](without-the-database.md), replaced by [books](books.md)
- [Telling references apart, in place of guessing their spellings](telling-references-apart.md), replaced by [control totals](the-connector-on-books.md)
- [The wallets name their group key](naming-the-group-key.md), replaced by group wallets, with [books](books.md)
- [A review of references that pay once, of passes, and of the connector](review-of-references-and-passes.md)
- [A review of group keys, surveys and respellings](review-of-group-keys.md)
- [Books: the ledger decides that a reference pays once](books.md)
- [Reading a book: a part of each chunk, and a cursor that needs no trust](reading-books.md)
- [A claim holds for one epoch](claims-and-losses.md)
- [The Rust outbox on books](the-outbox-on-books.md)
- [The Python outbox on books](books-in-python.md)
- [Trying to break books](breaking-books.md)
- [A fence for each key](a-fence-for-each-key.md)
- [A horizon applies once](a-horizon-applies-once.md)
- [One answer in Python and Java](one-answer-in-python-and-java.md)
- [One place says "final"](one-place-says-final.md)

## The connector, the corridor and the gateway

- [The connector's feed](connector-feed.md)
- [What an acknowledgement of the feed covers](what-an-acknowledgement-covers.md)
- [Paying through the connector, and from a file](connector-paying.md), replaced by [the connector on books](the-connector-on-books.md)
- [A review of paying through the connector, and of `pay-file`](review-of-the-connector.md)
- [The connector and `pay-file` on books](the-connector-on-books.md)
- [A connector for a bank without a validator](without-a-validator.md)
- [The connector's volumes: the largest bank, and 2,000 wallets](connector-volumes.md)
- [A corridor between three firms](a-corridor.md)
- [Trying to break the corridor](breaking-the-corridor.md)
- [The ISO 20022 gateway: from 7 a second to over 2,000](iso-gateway.md)
- [The gateway lists the fields that it takes, and rejects through the ledger](gateway-fields-and-vetoes.md), whose vetoes gave way to [books](the-gateway-on-books.md)
- [The gateway's final answers rest on the ledger, and it looks for twins](gateway-proofs-and-twins.md), replaced by [the gateway on books](the-gateway-on-books.md)
- [A review of the ISO 20022 gateway and of Java's grouped outbox](review-of-the-gateway.md)
- [The Java outbox and the ISO 20022 gateway on books](the-gateway-on-books.md)
- [The gateway asks other firms through its bank's connector](the-gateway-and-other-firms.md)
- [The connector's look-ups go through the outbox](connector-look-ups.md)
- [The gateway turns no doubt into an answer](the-gateway-and-doubt.md)

## The lab

- [A simulator that can fail](simulator.md)
- [A simulator that sees what real hosts see](simulating-hosts.md)
- [Starved hosts: making the lab show the failure with a third down](starved-hosts.md)
- [Wide seeds: the simulator was narrower than the fault model](wide-seeds.md)
- [Finding the checks that no test would miss](mutation-testing.md)
- [A load generator that leaves the machine to the validators](load-generator.md)
- [Checking a run that is too large to move](checking-from-outside.md)
- [Slow log writes did not bring the collapse back](slow-log-writes.md)
- [Fuzzing the parsers that are new since 0ee91255](fuzzing-the-newer-parsers.md)
- [A review of the checks that became weaker](review-of-the-weakened-checks.md)

## Operating, documents and releases

- [Trying what an operator is given](running-it-for-real.md)
- [Showing operators a slow member](seeing-a-slow-member.md)
- [Where a first reading of the documents stumbled](a-newcomer-reads-the-docs.md)
- [A manual, and a specification](a-manual-and-a-specification.md)
- [Trying to shrink the shipped code](shrinking-the-code.md)
- [A review of the late fixes](review-of-the-late-fixes.md)
- [A review before the release: changed tests, open findings, fuzzing and a rehearsal](review-before-the-release.md)
- [The checks at fd6ed611](checks-at-fd6ed611.md)
- [Trying to break the last changes before the release](breaking-the-release.md)
- [The last independent check before release 0.1](the-last-independent-check.md)
- [What the fixes after a2ceeff6 cost, and what their tests taught](cost-of-the-fixes-after-a2ceeff6.md)

## Bugs

- [The notes on single bugs](bugs/README.md), by subject, with those that are open
- [Leads that nobody has followed up](leads.md)
