# The register of bugs

This page records the bugs that tests and reviews have found, with their causes and how to reproduce them. It is no longer revised, and the entries that it calls open come first.
[The known issues](../../KNOWN-ISSUES.md) are the full list of what is open. Targets of speed that we miss are in [performance](../../docs/performance.md).

| open bug | effect | seen with |
|---|---|---|
| [300 validators on starved hosts stopped](#open-300-validators-on-starved-hosts-stopped-giving-receipts) | No receipt for 37 and 49 s (P6). One cause is mended. Better hosts now recover in 2.6 s. Simulated hosts of half a core still break P6. | real hosts, the simulator |
| [Sixteen processes on two vCPUs fail the overload run](#open-sixteen-processes-on-two-vcpus-fail-the-overload-run) | They keep as little as 55% of their capacity (`git show 57083689:results/faults/16-validators-cbbf6b0.md`), and over 1% of the overload often gets no answer. | real processes |
| [A hundred processes on one machine have no CPU to spare](#open-a-hundred-processes-on-one-machine-have-no-cpu-to-spare) | At 2545af0, 41 of 45 runs held (`git show 57083689:results/faults/100-validators-2545af0.md`). `handovers-liars` and `overload` broke P6. | real processes |
| [A hundred processes on one machine collapsed](#open-a-hundred-processes-collapsed-in-six-runs-of-a-campaign) | Transfers went unanswered, and P6 broke once. The cause is not known for certain. | real processes |
| [The worst attacks on leadership](#open-the-worst-attacks-on-leadership-still-pass-their-limits-now-and-then) | Rarely, over 10 s without a receipt (P6), or a p99 over 3 s. | the simulator |
| [A third of the validators returns](#open-with-100-validators-a-third-that-returns-misses-its-limit) | With 100 validators, p99 is up to 2.6 s while they catch up, and the limit is 2 s. | the simulator |
| [Byzantine validators overload very small machines](#open-liars-within-the-caps-can-saturate-validators-that-have-a-third-of-a-core) | Under `replay`, a fifth of the transfers were not acked. Two later runs, on another kind of machine, acked 99.94% and 99.76%. After two more fixes (`git show 57083689:results/faults/100-validators-two-fixes.md`), one of three still acked only 99.3%. | real processes |
| [Byzantine validators overload tight uplinks](#open-liars-can-overload-uplinks-that-have-little-room-to-spare) | With under 40% of an uplink to spare, p99 reaches 11 to 16 s. | the simulator |
| [A node did not exit cleanly](#open-a-node-once-did-not-exit-cleanly-on-sigterm) | A wrong exit status, once. Never reproduced. | a test |

An outside review of eaedd3b found more than a hundred bugs, among them a fork, double payments and lost history. Each has [a note of its own](README.md), as new bugs should.
This page has the earlier ones. The closed ones follow the open ones, roughly in the order in which they were found. These were the most serious:

| closed bug | what it put at risk |
|---|---|
| [A wiped validator and a later traitor could prove an abandoned block final](#a-wiped-validator-and-a-later-traitor-could-prove-an-abandoned-block-final) | P1. At first we only made the assumption stricter, which is no fix. |
| [A liar could add blocks to an ended epoch's snapshot](#a-liar-could-add-blocks-to-an-ended-epochs-snapshot) | P1 |
| [Acked transfers were lost when validators were wiped one after another](#acked-transfers-were-lost-when-validators-were-wiped-one-after-another) | P2 |
| [A damaged batch was never fetched again](#a-damaged-batch-was-never-fetched-again) | P2 |
| [A restart forgot an unfinished repair of disk damage](#a-restart-forgot-an-unfinished-repair-of-disk-damage) | P2 |
| [A validator that had just caught up said that the log ended before an acked transfer](#a-validator-that-had-just-caught-up-said-that-the-log-ended-before-an-acked-transfer) | P2 |
| [A sound transfer could be told "bad signature", and then be applied](#a-sound-transfer-could-be-told-bad-signature-and-then-be-applied) | paying twice |
| [A co-signer could have a payment refused for good, and then applied](#a-co-signer-could-have-a-payment-refused-for-good-and-then-applied) | paying twice |
| [The same reference paid twice](#the-same-reference-paid-twice) | paying twice |
| [A confirmed balance could be of any age](#a-confirmed-balance-could-be-of-any-age) | a false answer |
| [The Rust SDK showed rejected transfers in a statement, and the same page twice](#the-rust-sdk-showed-rejected-transfers-in-a-statement-and-the-same-page-twice) | a false answer |
| [Two liars whose keys cancel stopped the network for good](#two-liars-whose-keys-cancel-stopped-the-network-for-good) | P6 |
| [A new epoch could stall for ever](#a-new-epoch-could-stall-for-ever) | P6 |
| [A liar could choose its next key to win elections](#a-liar-could-choose-its-next-key-to-win-elections) | P6 |
| [The index grew without bound, and so did one merge and one damaged page](#the-index-grew-without-bound-and-so-did-one-merge-and-one-damaged-page) | a full disk on day 39 |
| [Accounts cost nothing to open](#accounts-cost-nothing-to-open) | unbounded memory |

Five bugs went away with the designs that had them: three in [pooling](../pooling-under-faults.md), one in [the pace](../pace.md), and one in
fixed turns at elections. `git show 77cd891:docs/bugs.md` has their entries. Older entries below may name rules that have changed since.

## Open: 300 validators on starved hosts stopped giving receipts

- **Symptom:** 300 validators with about a quarter of a core each gave no receipt for 49 s at 5,000 transfers a second (`git show 57083689:results/many-hosts/300-validators-5000.json`),
  and for 37 s at 300 a second (`git show 57083689:results/many-hosts/300-validators-300.json`). Both runs, at 39da417, broke P6. About ten elections failed in a row.
- **Cause:** the election's window followed the pings, which do not show how long candidates take to send. It closed before they had arrived, so the vote split.
  Each validator also sent its own full candidate to all: 45 MB in one election.
- **Reproduce:** `a_network_with_long_intervals_and_slow_links_replaces_a_dead_leader` in the simulator's tests had a gap of 33 s.
- **Mended so far:** the window is at least the batch interval, and only about 16 candidates carry certificates (L5). With 300 simulated validators on slow links, a dead leader now costs 3.6 s.
  With [300 real ones](../../results/many-hosts/earlier/300-validators.json), which had 1.3 vCPUs each, it costs 2.6 s.
- **Still open:** we have not run on such small real hosts again. [Simulated ones](campaign-4-older-failures.md#tried-again-at-c98d9fb) recover with one core, and break P6 with half a core.
  If no host can send a leader's blocks as fast as genesis asks, gaps of about 30 s remain.
  The real hosts may have been that slow. [The journal](../three-hundred-validators.md) has the figures.

## Open: a hundred processes collapsed in six runs of a campaign

- **Symptom:** receipts all but stopped part of the way through six runs (`git show 57083689:results/faults/100-validators.md`), one of which broke P6. Five had held at 5dbe6bc.
- **Found by:** `NETWORK= scripts/campaigns/fault-campaign FOLDER 100 8000`, at 489cae7.
- **Likely cause:** the virtual machine had become slow to provide fresh pages, in which the data is kept. In the failed runs the thread that writes the log took several times its usual CPU.
  In the same hour 5dbe6bc acked only 40% (`git show 57083689:results/faults/failures/junk-parcels-5dbe6bc-slow-machine.json`) under `junk-parcels`, where it had acked 98.7%.
  On another machine `all-lose-power` acked everything in three runs of each commit.
- **Tried:** [slowing every sync](../slow-log-writes.md) by up to 600 ms, with 10 and 19 processes and with 100 simulated validators. The collapse did not come back.
- **Not shown:** that the machine explains the other four. The election changed between the two commits, and `leaders-equivocate` had 36 failed rounds.
- **Since then:** at 25dc094 (`git show 57083689:results/faults/100-validators.md`), on another machine, all six acked at least 99.9% and kept P6. In two of them a client waited over 10 s.

## Open: sixteen processes on two vCPUs fail the overload run

- **Symptom:** at 25dc094 goodput was 80% of capacity (`git show 57083689:results/faults/failures/overload-on-two-vcpus-25dc094.json`), where we ask for 90%. Over 1% of the transfers got no answer, and latency was not normal in time.
  Two runs of 77cd891 on such machines missed the same three limits, with goodputs of 50% and 76%. Runs of f11a3f6 and 4a96b53 failed too. P1 to P7 held in all.
  At bfe73e5, on another kind of machine, goodput was 23% (`git show 57083689:results/faults/failures/overload-on-two-vcpus-bfe73e5.json`). A harder overload [broke P6](limits-16-overload.md#on-real-processes), which is mended in part.
  At 2545af0 goodput was 95% (`git show 57083689:results/faults/failures/overload-on-two-vcpus-2545af0.json`), and only the limit on unanswered transfers was missed.
  The other 40 runs of the campaign with 16 processes (`git show 57083689:results/faults/README.md`) held, at 25dc094 and at 3eb698f.
- **Found by:** `scripts/campaigns/fault-campaign FOLDER 16 5000 overload` on 8 vCPUs.
- **Cause:** the script gives the validators a quarter of the CPUs. The 0.125 cores that each used is all of two vCPUs, and they used that already at 5,000 a second.
  So nothing is left to work off a backlog. The runs that met the limits (`git show 57083689:results/overload/README.md`) gave the validators six or more, and so did one of 25dc094 (`git show 57083689:results/faults/overload.json`).

## Open: a hundred processes on one machine have no CPU to spare

- **Symptom:** at 25dc094 (`git show 57083689:results/faults/100-validators.md`), on an EPYC with 32 vCPUs and no IFMA, one client waited 12.6 s under `flood-within-cap` and 13.7 s under `leaders-equivocate`. The limit is 10 s.
  Both runs hold with 77cd891 on the same machine (8.7 s and 5.1 s). Two newer runs fail badly: `rotate-keys` acked 58%, and `read-history` 19%. Both hold with 16 processes.
  P1 to P7 held in all. Without faults p50 is 2 s, where 77cd891 took 0.5 s.
- **Cause:** without pooling there are 100 batches a second, and the run without faults uses 28 of the 32 vCPUs. 77cd891 used about 21. Any fault then builds a backlog.
  We have not traced `rotate-keys` and `read-history`, so they may have causes of their own.
- **Found by:** `NETWORK= scripts/campaigns/fault-campaign FOLDER 100 8000 flood-within-cap leaders-equivocate rotate-keys read-history`. [The journal](../small-machines.md) has earlier runs and what was tried.
- **Since then:** at ba7a1b5 (`git show 57083689:results/faults/100-validators.md`), on a Xeon with IFMA, all four held, in one run each. Under `handovers-liars` one client waited 12.3 s. We have not run on an EPYC again.
  At 2545af0 (`git show 57083689:results/faults/100-validators-2545af0.md`) those four held again, and `handovers-liars` broke P6 with 10.2 s.

## Open: the worst attacks on leadership still pass their limits now and then

- **Symptom:** `leaders-stretch-patience` misses its p99 of 3 s in [9 of 400 seeds](../slow-hosts.md#a-test-that-this-upset) with 7 validators. On older code it missed in 1 of 60 with 31 (3.7 s at worst).
  At d21ffb3 `leaders-strand-one` broke P6 in 1 of 3,000 seeds with 31 validators (12.2 s). At 25dc094 none of 16,645 runs (`git show 57083689:results/simulator/README.md`)
  of three such attacks did, but the longest gap was 9.5 s. None gives a wrong answer.
- **Cause:** mostly, a liar's own clients wait 1.5 s before they try another validator, and then meet the dragging leader. And liars win a third of all elections.
  [The journal](../attacking-the-new-rules.md) has what we tried.
- **Found by:** `scripts/campaigns/simulator-campaign run FOLDER --odds` runs these attacks.

## Open: with 100 validators, a third that returns misses its limit

- **Symptom:** with 100 validators that can send 120 to 150 MB/s, p99 during the catch-up was 1.97, 2.05 and 2.01 s in seeds 0 to 2, where we ask for 2 s. All is acked.
- **Cause:** not traced. [The collapse that came before](#a-third-that-returned-filled-the-uplinks-of-the-others) is mended, and [the journal](../a-third-returns.md) names a suspect.
- **Found by:** `sim --validators 100 --seeds 1 --situation third-returns`, which takes 6 GB and eight minutes.
- **Since then:** a later fix [has made it worse](campaign-22-a-third-returns-among-a-hundred.md).

## Open: liars within the caps can saturate validators that have a third of a core

- **Symptom:** with 100 processes on an EPYC with 32 vCPUs, `replay` acked 80% at 25dc094, and 78% at 77cd891 (`git show 57083689:results/faults/100-validators.md`). P1 to P7 held.
  On a Xeon, 5dbe6bc had acked 97.8% under `replay`, and 98.7% under `junk-parcels`.
- **Cause:** the caps in genesis are sized for four cores, and do not shrink on smaller machines. Thirty-three liars who each send 2.5 tiny batches a second
  made five times as many as the honest validators did, and each costs everyone a millisecond. Their junk may fill two thirds of the honest caps, and the honest load is 2% of them.
- **Found by:** at 5dbe6bc, `NETWORK= scripts/campaigns/fault-campaign FOLDER 100 8000 replay junk-parcels` (results (`git show 57083689:results/faults/100-validators.md`)).
- **Tried:** [rationing batches and parcels](../rations.md). All three runs then held, but it harmed honest validators, and we removed it.
- **Since then:** the rules for small machines [have changed](../small-machines.md), and `junk-parcels` holds. `replay` still failed, and two trial builds acked only 72% and 47%.
  Its batches are small and within the caps, so no rule held them back. At ba7a1b5 (`git show 57083689:results/faults/100-validators.md`) one run on a Xeon acked 99.94%, and so held. At 2545af0 one acked 99.76%, and failed.

## Open: liars can overload uplinks that have little room to spare

- **Symptom:** 31 simulated validators had uplinks of 1.1 to 1.4 times what the load needs. Ten liars asked for old batches, so that they seemed to be catching up (D21),
  and dropped the parcels that they got. p99 rose from 0.75 s to 11 s. All was acked, and receipts never paused for more than 0.6 s.
- **Cause:** a request for a backlog costs nothing, and is believed. The dropped transfers come back after a second. We think that the clients' repeats then keep the uplinks full.
- **How much it adds:** junk parcels (D18) already cause 13 s on such uplinks, and 16 s with this lie. With uplinks of 1.6 to 2 times the need, the lie changed nothing:
  p99 stayed at 0.59 s, or at 2.2 to 2.3 s with junk parcels. So size uplinks for at least 1.6 times the load.
- **Found by:** a review, with one seed for each figure. The simulator's `feign-backlog` tells the lie.
- **Since then:** a peer that has dropped a parcel [gets only copies until it delivers one](batches-6-feigned-backlog.md). Under `feign-backlog`, p99 fell from 2.9 to 0.8 s. We have not repeated the runs with junk parcels.

## Open: a node once did not exit cleanly on SIGTERM

- **Symptom:** the test saw an exit status other than 0, and did not yet print which, or the node's log.
- **Found by:** `cargo test -p tidewater --test end_to_end sigterm`, once, on an overloaded machine, before 9e62154.
- **Cause:** not known. That commit closed a moment in which the node was ready and did not yet catch
  signals, but with that moment put back, 494 stops on two overloaded cores were all clean.
- **Since then:** no failure in 314 runs of the test and 1,329 stops of a lone validator, all on two
  overloaded cores, nor in 70 stops of one of four under load while it took snapshots and archived.
  The test now prints the status and the log. We have since [mended two ways to such a status](ports-10-error-status-on-a-stop.md), and do not know whether this was one of them.

## A receipt could be changed and still verify

- **Symptom:** a receipt with other bytes than the original verified. It proved the same entry.
- **Cause:** the bits of a Merkle path's `left_sides` beyond its last sibling were ignored.
- **Found by:** `cargo test -p tidewater-fuzz proofs`, on its first run.
- **Fix:** those bits must be zero.

## A validator took two minutes to stop while its archive hung

- **Symptom:** with an S3 endpoint that accepts connections and never answers, stopping took 120 s.
- **Cause:** the node waits for its threads, and one of them was waiting for an upload to time out.
- **Found by:** `cargo test -p tidewater --test history an_object_store`, which passed, but slowly.
- **Fix:** stopping closes the archive, which ends every call to it at once.

## Validators short of CPU took 14 s to come back from a crash

- **Symptom:** P6 broke after all four validators were killed at once: no receipt for 14.4 s. The
  machine was overloaded by other work, and each validator had about one core.
- **Cause:** snapshots were spaced by work alone, two million transfers apart. That is a short
  replay on four idle cores, and a long one on a share of one.
- **Found by:** `tidewater-lab bench --validators 4 --rate 150000 --seconds 40`, with a `crash` of
  `all` at 25 s for 1 s.
- **Fix:** a snapshot is also due every 10 s of block time (E13 in [ledger.md](../../docs/spec/ledger.md)), so the
  replay is in proportion to what the validator had been keeping up with.
- **Not fully mended:** the same run afterwards, at a load average of 220 to 250 on 32 cores, still
  had a gap of 13.8 s. There the executor's one thread could barely keep up with live traffic, so
  replaying took as long as the traffic had. P6 after a restart of all needs an executor at least
  three times as fast as the load.

## The SDK could keep a transfer among censors until its deadline

- **Symptom:** with the 33 most preferred validators censoring, transfers ended unanswered.
- **Cause:** a censor passes on the receipts that other validators earn, which counted as proof that
  it worked. And failing over went down the order of preference, one bad neighbour at a time.
- **Found by:** `cargo test -p tidewater-client most_preferred`, on its first run.
- **Fix:** a receipt vouches for whoever got the last copy, and without such a proof the choice is random.

## The SDK repeated 7% of its transfers when the whole network stalled

- **Symptom:** at the start of a stall, everything outstanding was sent to a second validator.
- **Cause:** just before the stall one transfer had passed another, as they do all the time, and that
  was taken as proof that the network still moved.
- **Found by:** `cargo test -p tidewater-client stalled_network`.
- **Fix:** only an answer that comes after a transfer is late counts against it.

## Liars could make the SDK call a sound transfer invalid

- **Symptom:** `bad_signature` was reported for a transfer that could still take effect.
- **Cause:** any f+1 refusals counted together and the last reason was reported, so f liars could
  follow one honest `deadline_passed` or `unknown_sender`.
- **Found by:** reading the code; `cargo test -p tidewater-client borrow` then reproduced it.
- **Fix:** f+1 validators must give the same reason.

## A validator that the leader shunned fell a second behind

- **Symptom:** with one link from the leader cut, the validator behind it committed up to 1.1 s late.
- **Cause:** lacking the block it could not vote, and without its own vote and the leader's it never saw a quorum. Only pings told it of commits.
- **Found by:** `cargo test -p tidewater-ordering the_leader_shuns`.
- **Fix:** a block that f+1 validators have voted for is fetched.

## A backlog drained slowly after a partition

- **Symptom:** 1,500 waiting certificates were not all committed 3 s after a heal.
- **Cause:** two. Blocks of 64 certificates were too small. And the deposed leader passed on everyone's certificates before its own, which overflowed the new leader's queue for it and were dropped.
- **Found by:** `cargo test -p tidewater-ordering a_partition_without_a_quorum`.
- **Fix:** blocks hold at least 256; a validator passes its own first, and the queue fits any one author's backlog.

## Ordering stopped on starved machines

- **Symptom:** 100 validators on about five cores made no receipt in 71 s.
- **Cause:** as far as a script could reproduce it, waits were capped below the time that one step took, so every round timed out.
- **Found by:** `tidewater-lab bench --validators 100` on a busy machine; `cargo test -p tidewater-ordering starved_machines`.
- **Fix:** waits follow what a validator measures up to twelve times their base, not five.

## A wiped validator and a later traitor could prove an abandoned block final

- **Symptom:** two conflicting commit certificates, with never more than one of four validators faulty at a time.
- **Cause:** the design's claim was too strong: a wiped validator's old signatures outlive its rejoining.
- **Found by:** `cargo test -p tidewater-model a_wiped_validator`.
- **Fix:** the mark, S7 and S8 in [ordering.md](../../docs/spec/ordering.md#safety); see [the journal](epochs-1-old-quorum-forks.md). At first we [believed that none was possible](../wiped-disks.md), which is true only if the mark is rolled back too.

## An acked transfer read as "pending" just after a restart

- **Symptom:** after kill -9 of every validator, one that had caught up said "pending" for a transfer
  whose receipt the client already held. It showed in one of three runs on two busy cores.
- **Cause:** the block's signatures had not reached the disk and were being gathered again, and a
  look-up did not tell "in the log, not signed yet" from "not in the log".
- **Found by:** `taskset -c 0,1 cargo test -p tidewater --test end_to_end killing_everything`.
- **Fix:** such a look-up waits up to 2 s for the signatures, and otherwise answers "behind".

## A proposal that came twice could stop a validator

- **Symptom:** an honest validator panicked in ordering, counting a block's unchecked parts below
  zero. Just before that it took the block for checked while some of its parts still were not.
- **Cause:** a block's slot was dropped while its certificates were being checked, and opened
  again when the proposal came a second time. The old checks' outcomes counted for the new slot.
- **Found by:** `tidewater-lab sim --validators 7 --seeds 41`, a Twins scenario, as soon as
  partitions began to deliver held frames late.
- **Fix:** an outcome names the slot that asked for it, not the block.

## Overloaded validators passed their queues to one another

- **Symptom:** at three times capacity, transfers waited up to 47 s and receipts paused for 7 s.
  Once the wait was bounded, goodput was half of capacity.
- **Cause:** a parcel that a helper declined came back to the queue as new and as nobody's, so its
  client never seemed to wait and was never refused. And each validator sent its whole excess to
  whichever helper had not just declined, on the lane that its batches needed.
- **Found by:** `tidewater-lab sim --validators 16 --seeds 0..2 --situation overload` at 92fff12.
- **Fix:** a transfer keeps its client and its age. Only a validator that is busier than the mean
  hands off for lack of room, and a helper that has declined gets one parcel at a time (D16).

## Light clients were refused as often as heavy ones

- **Symptom:** under overload, clients that asked for less than their share got 90 to 94% of their
  transfers through, and goodput was 88%.
- **Cause:** fairness was judged by who had what in the queue. A short queue has fewer places than
  there are clients, so everyone who tried again looked like a newcomer.
- **Found by:** the same situation, at 16 validators and at 100.
- **Fix:** a validator remembers what each client has had accepted and refused (D2).

## A client waited 14 s at two frozen validators

- **Symptom:** the network acked everyone else in 0.9 s. It needed a slow spell just before the freeze.
- **Cause:** what the SDK had learned in the slow spell: that 4 s of silence is normal, that its
  transfers were overtaken already, so that it sent no probe, and that the frozen neighbour worked.
- **Found by:** `tidewater-lab bench` with 7 validators on the reference network, two of them paused.
  `cargo test -p tidewater-client slow_spell` tells the same story, and showed a storm of repeats too.
- **Fix:** evidence must be newer than the silence, probes go to random validators, and a failure
  voids old proofs.

## The error for an oversized request could be lost

- **Symptom:** once in about 200 runs, curl saw a reset connection instead of `413 too_large`.
- **Cause:** the validator answered and hung up while the client was still sending.
- **Found by:** `cargo test -p tidewater --test end_to_end a_bad_call`.
- **Fix:** the rest of the body, up to about 32 MiB, is read and thrown away first.

## A disk that had stalled kept the network from recovering for 14 s

- **Symptom:** P6 broke in 7 of 102,000 seeds. In the three that were traced, f validators were
  out, and another one's disk had just stopped being full or slow. Ten rounds in a row failed.
- **Cause:** that validator's recovery window had grown with its syncs, and shrank by an eighth
  each round. The others gave each round up before it had voted, and needed its vote.
- **Found by:** `tidewater-lab sim --validators 7 --seeds 22802` at 9753159; also 11820, and 8537
  with 5 validators.
- **Fix:** the estimate is never more than eight times the last sync.

## A damaged batch was never fetched again

- **Symptom:** an honest validator lacked a committed batch for good. All of its transfers were
  repeats, so no reader ever missed it.
- **Cause:** rebuilding the index steps over a record whose header is damaged, and told nobody. Nor
  did damage that was found during a scrub lead to another.
- **Found by:** `tidewater-lab sim --validators 7 --seeds 24650` at 9753159.
- **Fix:** both now start a scrub.

## One liar could turn every honest validator against the leader

- **Symptom:** a batch offered again 20,000 times made its signer send the leader as many shares.
  At the rate that links allow, that is more than the leader reads from a peer, votes included.
- **Cause:** the answer to an offer took the same way as a new share, with its copy to the leader.
- **Found by:** review; `cargo test -p tidewater-dissemination d9_offers_cannot`.
- **Fix:** an offer is answered to its author alone.

## Liars could depose any honest leader with a hoard of certificates

- **Symptom:** with 100 validators, a round failed when 33 liars gave the followers certificates
  that they had kept from the leader. It worked with the same ones for all, and with different ones.
- **Cause:** every follower passed them on and timed them, and the leader had to verify alone what
  67 had verified side by side. It also verified each copy: 4,675 checks for 990 batches.
- **Found by:** review; `cargo test -p tidewater-ordering sabotage`.
- **Fix:** a follower takes certificates only from complaints, and few from each peer. A batch is
  in one check at a time.

## Forged tickets wasted a recovery round

- **Symptom:** with jobs that took 60 ms, nine liars spoiled a round that none of them had won.
- **Cause:** junk can be chosen to draw the lowest lot, and each forgery had a job of its own.
- **Found by:** review; `cargo test -p tidewater-ordering l5_forged_tickets`.
- **Fix:** one job goes through the best f+1 candidates, up to the first true one.

## Four silent peers could keep a validator from ever joining from a small snapshot

- **Symptom:** the download gave up after 6 s, and the next one asked the same peers first.
- **Cause:** a piece was asked of one peer at a time, for 1.5 s each.
- **Found by:** review; `cargo test -p tidewater-validator f_silent_sources`.
- **Fix:** the piece that is needed next is asked of three times as many after each wait, as in C4.

## Filling in history was barely faster than history was made

- **Symptom:** a validator that had joined could not give an old receipt within 60 s (P2). It took
  96 s to fill in 200 s of history.
- **Cause:** records, blocks, batches and signatures can only be asked for one after the other, and
  only 128 blocks were in flight.
- **Found by:** `tidewater-lab bench --validators 4 --rate 20000 --seconds 240`, with a `wipe` of
  `[2]` at 200 s for 2 s.
- **Fix:** a window of 1,024 blocks, in which each thing is asked for once. The same run then held.

## Catching up stood still for 10 s in small committees

- **Symptom:** after a join, execution stayed at one height for 10 s and more, then raced on.
- **Cause:** with four validators one peer may be asked for 32 MB at once, and its link queued only
  8 MB of answers. It dropped the rest, and the asker had to wait out its patience.
- **Found by:** the same runs, which held but were slow; `tidewater_peer_dropped_frames_total` on
  the repair lane showed it.
- **Fix:** the repair lane's queue is sized from what one peer may ask for.

## Waits that had grown on a starved machine outlasted the starvation

- **Symptom:** 25 validators were given a part of one core for 45 s, and then their four cores back.
  They sat idle for 9 s more. In a script the same took up to 13.4 s, which breaks P6.
- **Cause:** waits follow how long checks and syncs took, and a validator that waits out a failed
  round does neither. So the first round or two on the healthy machine took twelve times the usual.
- **Found by:** `taskset` and busy loops during `tidewater-lab bench --validators 25 --rate 100`;
  `cargo test -p tidewater-ordering waits_that_grew`.
- **Fix:** pings go on meanwhile, and when their round trip falls by more than half, those times are
  forgotten. The script now takes 3.9 s at most.

## Under overload, validators worked on transfers that could no longer be in time

- **Symptom:** after a burst, receipts fell to a twentieth of capacity for seconds, with every core busy
  (8 times capacity (`git show 57083689:results/faults/failures/overload-8-times.json`),
  about 3 times (`git show 57083689:results/faults/failures/overload-3-times.json`)).
- **Cause:** the line at the door took half a second's arrivals, which under overload was seconds of
  work. Clients took that for silence and sent copies, and transfers had their signatures checked, or were
  even batched, when their deadlines had passed or were about to.
- **Found by:** `tidewater-lab bench --validators 4 --rate 2000 --seconds 28 --deadline-s 8 --burst 5:10:18`,
  with the validators on one core. `scripts/campaigns/overload` now judges this.
- **Fix:** a busy door refuses, unchecked, what has waited half a second with more behind it, and what
  has less time left than batches now take. The SDK pays for retries of busy transfers with receipts.

## A stopped node's data folder stayed locked for a moment

- **Symptom:** a node that was started inside a program, right after another had stopped there, was
  told that the folder is in use.
- **Cause:** most likely a child process that another thread was starting. It shares the lock from
  its fork until its exec, and closing the folder does not end a shared lock.
- **Found by:** `cargo test -p tidewater-node`, once in 15 runs on a loaded machine.
- **Fix:** the folder is unlocked before it is closed.

## A validator that had just caught up said that the log ended before an acked transfer

- **Symptom:** 25 of 32 validators that had lost power gave an empty page, which means the end of the
  log, for the last 32 of 5,397,836 acked transfers. Half a minute later they gave them. That breaks P2.
- **Cause:** they had executed the last block and not yet fetched its result signatures. Look-ups by
  id had been mended for this, and the log had not.
- **Found by:** 100 validators at 150,000 a second, of which 33 lost power for 15 s
  (report (`results/many-hosts/earlier/power-loss-second.json` at 77cd891)).
- **Fix:** the log waits for the signatures, and then answers "behind". It is empty only at its end.

## A validator that restarted during a recovery spoiled round after round

- **Symptom:** 10 to 17 s without a receipt, which breaks P6, in 15 of some 100,000 seeds. Fourteen now pass; for the last, see below.
- **Cause:** waits grow from the eighth failed round, and each validator counted those in memory. One
  that had restarted counted from zero, gave each round up before the others had voted, and was needed
  for the quorum.
- **Found by:** at 6dfea2e, `tidewater-lab sim --validators 4 --seeds 10513`; also 2306, and with 7
  validators 4700, 8937, 13691, 15749 and 20447.
- **Fix:** the count is the rounds since the last proven commit, which is the same for everyone.

## A late retry was sometimes told "pending" instead of getting its receipt

- **Symptom:** six retries of transfers that had been acked 18 to 62 s earlier were answered
  "pending", three of them within 20 ms. That is not final, but a retry should get the first receipt.
- **Cause:** every second the door ends the waits whose deadline is long past. Such a retry is overdue
  from the start, so a sweep could end its wait while its receipt was being read from the disk.
- **Found by:** an independent check (`git show 57083689:results/independent-check-earlier.md`), at d9089b9.
- **Fix:** no wait is ended by the first sweep that it meets.

## The lab's relay could be given a port that was taken

- **Symptom:** `bench --wan` ended with "did not get ready", and the relay's log said "Address already in
  use". It struck 8 or 9 of 30 runs, on hosts that give ports from 16384 up to outgoing connections.
- **Cause:** the lab took it for granted that those ports begin at 32768, and looked only for listeners.
  Nor did it notice that its relay had died.
- **Found by:** the fault campaign on other hosts; `cargo test -p tidewater-testkit ports`.
- **Fix:** the lab reads which ports those are, avoids them, and tries each port by binding it. A relay
  that ends now ends the run, with its last words and status 2.

## After a freeze, old receipts were out of reach for 8 s

- **Symptom:** a validator that had been stopped with SIGSTOP for some seconds answered retries of old
  transfers with "behind", or let them wait until they were "pending". It logged that its archive did
  not answer, although that was a local folder.
- **Cause:** two. A read that was under way had its 2 s run out during the freeze, and after a timeout
  the archive is left alone for 8 s. And signatures that were merely out of reach were taken for lost,
  so the retry was left to wait while they were gathered again.
- **Found by:** an independent check (`git show 57083689:results/independent-check-earlier.md`). Four freezes of two
  validators reproduced it: 861 of 12,418 retries just after a thaw got no receipt, and with the first
  fix none of 13,689. `cargo test -p tidewater-archive frozen` and
  `cargo test -p tidewater --test history an_outage` hold the two halves.
- **Fix:** the wait is counted in steps of 100 ms, of which a freeze uses up one. What is out of reach
  is answered with "behind" at once.

## Two alerts could miss what they watch for

- **Symptom:** one malformed message from a peer raised no alert, and a validator's first refusals were
  left out of their rate.
- **Cause:** those series began at their first event, and Prometheus sees only growth within a series.
- **Found by:** `cargo test -p tidewater-node every_alert`, which asks a real node for each series that a rule names.
- **Fix:** the count of busy refusals begins at 0, and the other rule also fires for a new series.

## The lab's power loss could close connections, as a crash does

- **Symptom:** in some runs clients left a validator that had lost power at once, and the report had few
  `closes_held` or none. The fault was then milder than [the lab](../../lab/README.md#faults) says.
- **Cause:** the relays looked at the strikes every 40 ms, and the kill came sooner.
- **Found by:** comparing two runs of `faults/leaders-lose-power.toml` with 16 validators.
- **Fix:** a relay looks at the clock before it passes a close on, and the test counts the closes held.

## Clients sent their backlog to dead validators

- **Symptom:** with 33 of 100 validators without power, the clients of the dead regions had twice the
  p99 of the others.
- **Cause:** a refused transfer went to any validator that had not said "busy", and the dead never do.
- **Found by:** the power-loss row on real hosts. `cargo test -p tidewater-client --lib fleet` repeats it.
- **Fix:** the SDK checks who is alive, and a backlog waits for those.

## Validators that came back could depose an honest leader

- **Symptom:** a second failed round, with a dip in receipts, after a third of the validators returned.
- **Cause:** a validator that starts gives up the current round (S6), and timeouts were added to
  complaints. After f restarts one complaint made f+1. They also counted as spare voters, which
  shortened the leader's time.
- **Found by:** `bench --validators 16 --wan networks/kelpline-wan.toml --faults faults/leaders-lose-power.toml`
  on a busy machine. The script `l4_f_restarts_and_one_complaint_depose_nobody` fails without the fix.
- **Fix:** the two are counted apart, and only those who can vote are spares (L4).

## An author signed more of its own batches than its window

- **Symptom:** the simulator's watch on quotas reported that validator 8 had signed more than author 8's
  window, which is 8 batches in that run. No client got a wrong answer.
- **Cause:** a batch that lacks checkers is given up and made again (D8), and then no longer counted by its
  author, though it stays on every disk until a block dated after its expiry is committed. The author gives
  up batches at most once in a batch's lifetime, but by its clock. Here commits had stalled, so the batches
  of two such occasions were held at once.
- **Found by:** at 3b1b289, `tidewater-lab sim --validators 10 --seeds 1652`.
- **Fix:** an author seals nothing while what it holds uncommitted of its own fills its window (D4).

## After a stall, liars that were always busy could starve an SDK client

- **Symptom:** in the dispatcher's model, with 5 of 16 validators refusing everything and one stall of 3 s, 7,696 of
  8,400 transfers expired while the honest validators were idle.
- **Cause:** the stall put every honest endpoint in doubt. One that only refuses is never in doubt, so the backlog
  waited for the liars, and the honest had no chance to clear their names.
- **Found by:** review. `liars_that_are_ever_busy_do_not_keep_a_client_from_the_honest_after_a_stall`.
- **Fix:** while there is a backlog, one transfer in 100 ms goes to a random endpoint that is alive and has none of
  ours. None expired then, but the slowest took 11 s. F4 has since replaced this.

## Liars' luck set off the backoff, which made each of their wins dearer

- **Symptom:** 11.3 s without a receipt, which breaks P6, once in 97,000 drawn seeds.
- **Cause:** four rounds had failed around a partition and a crash, and then the two liars of seven won seven
  lotteries in a row. From the eighth failure the waits grew, so their last wins cost 2 s each, not 0.8.
- **Found by:** at 3b1b289, `tidewater-lab sim --validators 7 --seeds 5685`.
- **Fix:** waits grow from the thirteenth failed round, and that seed's gap is 7.0 s. A longer run of luck
  would still break P6.

## Liars could use the longer patience again and again

- **Symptom:** up to 20.7 s without a receipt, and over 10 s in 45 of 400 seeds. A leader could also keep every
  transfer waiting for 2 s, for as long as it liked.
- **Cause:** by ignoring pings, liars earn their leaders 2.25 s of patience. Each could use it twice, before
  proposing and before the commit, and so could each one that won a recovery.
- **Found by:** at eca606c, `sim --validators 31 --situation leaders-stall`, and `leaders-stretch-patience`.
  The 400 seeds ran at be01f53, with the fix switched off.
- **Fix:** the longer wait was rationed at first. Now a leader cannot cause the late commit that earns it (L4, L7).

## Liars could fill the honest authors' rate caps with junk

- **Symptom:** under a load of 45% of the caps, the committee ordered 80% of them, and a transfer took up to 3.6 s.
- **Cause:** a helper took parcels whenever its queue was short, which it is until the cap is full.
- **Found by:** at 1e223e8, `sim --validators 31 --seeds 0..6 --situation junk-parcels`.
- **Fix:** it helps only within two thirds of its cap (D18). That gives 57% and 1.0 s.

## A liar's repeats could keep honest parcels from being checked

- **Symptom:** a helper declined every parcel while liars kept handing it transfers that it already had.
- **Cause:** all parcels shared one limit while they waited for their check. Repeats are dropped after it, so no
  quota held them back.
- **Found by:** reading the code. `d18_a_liars_repeats_leave_room_for_other_forwarders_parcels` shows it.
- **Fix:** each forwarder also has a little room of its own (D18).

## One author could keep a validator's execution 1.5 s behind for good

- **Symptom:** an author that pushed everything late to some validators delayed all their receipts by as much.
- **Cause:** a missing batch was not fetched while its author's older ones were arriving, however long that went on.
- **Found by:** reading the code. `d12_authors_that_keep_their_pushes_late_are_not_waited_for_unless_most_do` shows it.
- **Fix:** waits over 300 ms are rationed, unless half of the authors are late (D12).

## A sound transfer could be told "bad signature", and then be applied

- **Symptom:** over HTTP, correctly signed transfers were refused with `bad_signature` and later took
  effect. A client that signed anew, as that answer allows, would have paid twice.
- **Cause:** answers were matched to a request by id, which leaves the signature out. If the same request
  held a badly signed copy, and no receipt came within `wait_ms`, the copy's refusal went to both.
- **Found by:** an independent check (`git show 57083689:results/independent-check-earlier.md`), at 3377ba5;
  `cargo test -p tidewater --test end_to_end badly_signed_copy`.
- **Fix:** an id is called badly signed only once every copy of it in the request has been.
- **The SDKs had the same bug,** found by reading. They now send a copy with other bytes once the first is refused.
  `a_sound_transfer_is_not_refused_for_the_signature_of_its_copy`.

## No receipt for seconds after the load began

- **Symptom:** with twelve small networks on one virtual machine, several gave no receipt for their first 5 s. A slow disk
  then had no sync to delay, and a liar no receipt to forge from, so two tests failed.
- **Cause:** each thread took its first memory in huge pages, and each of those could take 100 ms.
- **Found by:** `cargo test -p tidewater-lab --test real_processes`, in CI.
- **Fix:** [huge pages end with recovery](../huge-pages.md). The tests are unchanged.

## A power loss in the lab held only 12 of 22 closes

- **Symptom:** `acks_survive_a_power_loss_everywhere_and_disks_that_forget` once failed its count of `closes_held`, on a
  busy machine. Every transfer was acked, and P1 to P7 held.
- **Cause:** a relay that had stalled through a strike's 200 ms of notice let its closes pass. And a close that waited
  behind held bytes in both directions was held, but not counted. We do not know which of the two struck that run:
  12 more runs under stalls did not repeat it.
- **Found by:** `scripts/test`. `cargo test -p tidewater-bench relay::tests` repeats both.
- **Fix:** a relay reads the strikes again when it sees a close, and counts it there. The test is unchanged.

## A leader that dragged was deposed too late

- **Symptom:** `leaders-stretch-patience` had a p99 of about 4 s, where we ask for 3: in 4 of 50 seeds with 100 validators, and 19 of 28 with 31.
- **Cause:** overtime excused late certificates although every commit was prompt. And under a light load a certificate was timed twice,
  by its author and then by everyone.
- **Found by:** at ddbb190, `sim --validators 100 --seeds 11 --situation leaders-stretch-patience`.
- **Fix:** only a late commit earns the long timeout, and authors announce certificates early (L4). No seed of 50 fails at either size. The worst p99 is 2.8 s.

## Liars could close rounds until their tickets were lucky

- **Cause:** a ticket signed the round's number, which a leader raises by closing rounds.
- **Found by:** review; `cargo test -p tidewater-ordering l5_closing_more_rounds`.
- **Fix:** it signs a number that only failed rounds raise (L5).

## A liar could add blocks to an ended epoch's snapshot

- **Symptom:** a validator that joined from a snapshot of an earlier epoch stored a forged block in its log.
- **Cause:** f+1 peers vouch for the snapshot's own block. The commit that comes with it cannot be verified once its
  epoch has ended, yet all of its blocks up to that height were stored.
- **Found by:** reading the code.
- **Fix:** only the first block of such a commit is used, and any other commit is verified again at each start (H5).
  `h5_a_joiner_takes_an_ended_epochs_snapshot_but_no_block_that_a_liar_has_added_to_it`.

## A second change of keys under the same file name was never declared

- **Symptom:** after `validator.key.2` was renamed and then written again, the running validator did not see the new keys.
- **Cause:** it read each file name only once.
- **Found by:** reading the operator's guide against the code.
- **Fix:** it reads the files each time. `a_file_name_can_be_used_for_one_change_after_another_but_not_for_a_strangers_keys`.

## A lying leader kept a restarted validator out for good

- **Symptom:** an honest validator was still `Starting` 40 s after its restart, so it neither voted nor answered.
- **Cause:** it can rejoin only two rounds later (S6), and nothing obliged a leader to close its round.
- **Found by:** at 3377ba5, `sim --validators 100 --seeds 242`.
- **Fix:** L8.

## One liar could depose any leader by withdrawing a timeout

- **Symptom:** none seen; found by reading the first version of L8 (36e3c2b).
- **Cause:** a timeout started the followers' clocks, but they asked for closing only while they held it. A later one replaced it.
- **Fix:** they ask until the round ends. `l8_a_timeout_that_is_shown_withdrawn_and_shown_again_does_not_depose_the_leader`.

## One transfer waited 16 s after a third of the validators came back

- **Symptom:** the last of 2,852,654 transfers got its receipt 10.16 s after the one before, which breaks P6 as the lab measures it.
- **Found by:** 100 validators on 25 hosts, of which 33 lost power (`results/many-hosts/25-hosts/100-power-loss.json` at 77cd891), at 4a7e920.
- **Likely cause:** the SDK doubled its wait after each "behind", up to 4 s. Nine of those add up to 14.4 s, and a third of the
  validators were catching up. We have no trace of that transfer.
- **Fix:** that rule is gone. A transfer no longer waits after "behind": only the validator that said it is avoided (F5).
  We never reproduced the 16 s, so the cause is still only likely. In a later run on 100 hosts, of which 33 lost power and came back, the slowest of 5.7 million transfers took 5.7 s.

## 10.5 s to replace a leader that died just after a freeze

- **Symptom:** with 10 validators on three CPUs, all were frozen for 1.5 s, and 1.5 s later the next three leaders were
  killed. The next receipt took 10.5 s. Three earlier runs of the same steps had taken 2.2 s at most.
- **Found by:** an independent check (`git show 57083689:results/independent-check-earlier.md`) at 4a7e920. The simulator does not show it.
- **Likely cause:** checks and syncs that spanned the freeze stretched everyone's patience, and with the leader dead
  no new ones came to shrink it.
- **Fix:** a leader that answers no pings gets at most 2.25 s, a freeze counts as one measurement, and a stale one is
  taken again (L4). The scripts in `timeouts.rs` stretch the waits by a freeze or by starvation, and then lose the leader. The
  slowest took 7.2 s before the first of those changes, and must now take under 4.5 s. None of them reached 10.5 s, so the cause is still only likely.

## Twins that were "behind" for good kept clients from honest validators

- **Symptom:** with 5 of 16 validators run as twins, 11,696 of 174,992 transfers ended refused or unanswered, although the
  network was idle for their last 40 s. Once no receipt came for 13.6 s, which breaks P6. No answer was wrong.
- **Cause:** the SDK waited for a validator that had asked for a rest, rather than use one that had taken 16 transfers and
  earned nothing. Honest ones that had been slow once were never tried again. We have no trace of that run: the cause
  fits its counters, and gives the same ending in the SDK's model.
- **Found by:** `scripts/campaigns/fault-campaign FOLDER 16 5000 leaders-equivocate` at 5d6d960
  (report (`git show 57083689:results/faults/failures/leaders-equivocate.json`));
  `liars_that_are_ever_behind_do_not_keep_a_client_from_the_honest_that_once_were_slow` at feedd43.
- **Fix:** no validator's word keeps a transfer from another (F4). [The journal](../sdk-windows.md) tells more.

## A validator that trickled receipts could keep a burst until its deadline

- **Symptom:** in the SDK's model, transfers ended unanswered beside three idle, honest validators.
- **Cause:** the time after which a transfer was given up followed the usual latency, and the liar was the only one measured.
- **Found by:** `a_burst_at_a_validator_that_trickles_receipts_is_rescued_as_a_whole` at feedd43.
- **Fix:** F9.

## A clock that was far ahead stopped its own author until that time came

- **Symptom:** none seen. A validator that stored a batch of its own while its clock was an hour ahead sealed nothing for that hour, even
  after the clock was mended and it was restarted. It still voted and signed, and its clients failed over.
- **Cause:** its next batch must be dated after its last, which it reads back from its disk.
- **Found by:** reading c93fca5.
- **Fix:** at a start, an unexecuted batch of its own that is dated more than a batch's lifetime ahead is left to expire (D6).
  `d6_an_author_whose_clock_was_far_ahead_seals_again_once_it_is_mended`. Our first limit, twice the allowed skew, had an author whose clock was 2.5 s
  *behind* forget real batches, and be muted as a flooder (`d10_a_clock_that_is_seconds_behind_at_a_restart_loses_no_batch`).
- **Later:** two such incidents could still fill the author's own window. That was outages-3.

## An old client staked more on a validator in a crowd than a young one

- **Symptom:** none seen. The SDK allowed two transfers for each receipt that a validator had ever earned, so after some thousands the limit was
  no limit. In the SDK's model a client of a minute sent all of a burst of 30,000 at once, and one of three seconds 6,033.
- **Found by:** reading 3981111.
- **Fix:** what is earned is at most three times what the validator held at its last receipt.
  `f4_in_a_crowd_an_old_client_stakes_no_more_on_its_validator_than_a_young_one`.

## One validator could keep a thread of the Python SDK, or its follower, for good

- **Symptom:** a read got its answer elsewhere, but left a thread behind, which also kept the program from ending. `follow` never moved on.
- **Cause:** a socket's timeout starts anew with each byte, and nothing else limited the time for a header or a chunk's size.
- **Found by:** reading; then `test_a_validator_that_never_finishes_an_answer_keeps_no_thread_and_no_follower`.
- **Fix:** the timeout holds for the headers as a whole, and for each read of the body.
- **Submissions had the same bug,** and now wait for each call only so long.
  `test_a_transfer_gets_past_33_preferred_validators_that_never_finish_an_answer`.

## Goodput was slow to rise when an overload began

- **Symptom:** 82% of capacity where we ask for 90%, in two runs of four on real processes.
- **Cause:** forwarders looked for their parcels in a batch only after its check, took them back as lost, and had a second's work done twice.
- **Found by:** `scripts/campaigns/overload`, at 5dbe6bc.
- **Fix:** [that and three lesser things](../overload.md#the-onset). `d17_our_own_backlog_of_checks_brings_no_parcel_back`.
  The runs since (`git show 57083689:results/overload/README.md`) have little slack.

## With a third down and one slow survivor, no election ever succeeded

- **Symptom:** five failed recovery rounds in a row on real hosts. In the simulator, no receipts for as long as the third stayed down.
- **Cause:** the others gave up each round 450 ms after voting, and the slow validator, whose window was the longest, voted later than that.
- **Found by:** 100 validators on 50 hosts (`results/many-hosts/46c4191/power-loss.json` at 77cd891), at 46c4191.
- **Fix:** L5, in b58eb39 and 489cae7. `l5_a_bare_quorum_waits_for_its_slowest_voter_while_nobody_dissents`.
  [The journal](../slowest-voter.md) says why no campaign had seen it, and what is left.

## The Rust SDK showed rejected transfers in a statement, and the same page twice

- **Symptom:** one lying validator made `tidewater statement` list a rejected transfer of 90 million dollars, and repeat a page without end.
- **Cause:** the SDK verified each record's receipt, but not its outcome, nor that the page began at the cursor.
- **Found by:** an outside review of 77cd891.
- **Fix:** it checks both. `a_page_with_a_rejected_transfer_or_from_another_place_is_refused`.

## Two liars whose keys cancel stopped the network for good

- **Symptom:** after two validators with BLS keys x and −x had timed out, no timeout certificate ever formed.
- **Cause:** timeouts are summed for each rank that they report. The liars' sum was the point at infinity, which never verifies,
  but each timeout verified alone. So nobody was blamed, and the same check ran again and again.
- **Found by:** an outside review of 77cd891. `sim --validators 7 --situation cancel-keys`.
- **Fix:** `Tally::true_sum` blames the signers of such a sum. Every other sum needs f+1 signers, so it holds an honest key and cannot be zero.
  `p6_two_liars_whose_keys_cancel_do_not_stop_the_timeout_certificate`.

## Forged timeouts, one after another, put off a recovery without end

- **Symptom:** no recovery in 60 s, where a failed check takes 260 ms.
- **Cause:** a check that found a forgery threw away the good timeouts too. By the next check, another liar had sent one.
- **Found by:** the same review. The `forge-timeouts` adversary does it.
- **Fix:** one check drops the forgeries and makes the certificate of the rest, as it always did for votes and shares.
  `p6_forged_timeouts_one_after_another_do_not_put_off_the_timeout_certificate`.

## A leader could stop block time and keep the lead

- **Symptom:** block time stood still while nothing waited to be ordered, so no transfer could be proven expired.
- **Cause:** while a block awaited its commit, validators timed only that commit, and not the progress of block time.
- **Found by:** the same review. The `freeze-time` adversary does it.
- **Fix:** they time both. `l4_a_leader_that_stops_block_time_is_deposed_however_many_blocks_it_makes`.

## The index grew without bound, and so did one merge and one damaged page

- **Symptom:** at the target, a merge on day 39 needed 0.5 TB and filled the disk for good. One flipped bit then made even new ids
  unavailable until the whole archive had been read. The index grew by 4.5 TB a year.
- **Cause:** a batch's key was a bare hash, so any run could hold any key. All runs had to stay local, and be merged ever larger.
- **Found by:** an outside review of 77cd891.
- **Fix:** every key starts with a number that rises with time. Runs stop growing at 256 segments, and follow their segments to the
  archive. The tests are in `crates/storage/tests/store/ageing.rs`.

## The archiver was slower than the log

- **Symptom:** 44 MB/s against a store with 100 MB/s a connection, where the target makes 83 MB/s.
- **Cause:** it moved one segment at a time, and each is written and then read back.
- **Found by:** the same review.
- **Fix:** six at once. `threads_that_archive_at_once_each_move_another_segment`, and the `archiver_speed` benchmark.

## A join could not outlast its snapshot

- **Symptom:** a download that took over about 20 s began again for ever.
- **Cause:** peers removed a snapshot as soon as they had two newer ones. Also, a peer whose answer was lost was never asked again.
- **Found by:** the same review, by reading.
- **Fix:** a peer keeps the file open while the joiner asks for it, and the joiner repeats what is overdue.
  `a_snapshot_is_kept_while_a_peer_asks_for_it_and_there_is_room`, `a_long_download_keeps_every_source_and_repeats_lost_requests`.

## A passing read error at a start deleted a snapshot, or hid a segment

- **Symptom:** one failed read removed the snapshot. If it hit a segment that was being indexed, all its records were lost.
- **Cause:** any error was taken for lasting damage to the whole file.
- **Found by:** the same review, and by looking for the same mistake elsewhere.
- **Fix:** a start passes over what it cannot read and removes none of it. A segment is read again sector by sector.
  `a_passing_read_error_at_a_start_deletes_no_snapshot`, `a_passing_read_error_at_a_start_loses_no_record`.

## Damage to the newest execution record was not repaired

- **Symptom:** look-ups that needed the record answered "behind" until another block had been executed.
- **Cause:** a peer's copy was checked only against an intact record above it, and the newest has none.
- **Found by:** seed 23 of `random_damage_gives_no_wrong_answer_and_is_mended`, when a new file format moved its random damage.
- **Fix:** the hash of the newest record is in memory, and now serves too.

## Acked transfers were lost when validators were wiped one after another

- **Symptom:** four validators were wiped in turn, each once the last answered `/ready`, as the guide said. 133,631 of 431,520 acked transfers ended on no disk.
- **Cause:** a validator that joins from a snapshot is ready before it holds the history below that snapshot, and nothing said so.
- **Found by:** an outside review of 77cd891. The lab's `wipe-in-turn` does it.
- **Fix:** C7, the endpoints `/whole` and `/safe-to-stop`, an alert, and [new steps in the guide](../../docs/operations.md#maintenance-one-validator-after-another).
  `a_validator_that_joined_from_a_snapshot_is_neither_ready_nor_whole_until_it_has_refilled`.

## A confirmed balance could be of any age

- **Symptom:** a liar named an old height, an honest validator that was cut off signed it too, and the SDK called the balance confirmed.
- **Cause:** f+1 signatures show that a balance was true once. The signed statement did not say when.
- **Found by:** the same review.
- **Fix:** the statement holds its block's time, and the SDKs refuse one that is over 20 s old. They also take the height from a quorum and not from one validator.
  `a_balance_with_enough_signatures_is_not_confirmed_if_its_block_is_old`.

## Liars who asked for old data held up honest fetches

- **Symptom:** with 7 validators, two liars took a catch-up from 0.3 to 10 s.
- **Cause:** a request was charged by the size of its answer, though each item could be a read from the archive. All peers shared two threads, and 16 places for fetches.
- **Found by:** the same review. The `read-history` adversary does it.
- **Fix:** C8, and D14's limit on reads is for each peer. `peers_whose_reads_hang_do_not_delay_the_fetch_of_another`, `d14_a_fetcher_whose_reads_never_end_holds_up_no_other`.

## One stranger could stop all reads of clients with a credential

- **Symptom:** 0 of 100 balance reads succeeded while a stranger asked for statements.
- **Cause:** a page was charged after it was read, so hanging up made it free. All clients shared a few threads.
- **Found by:** the same review.
- **Fix:** pages are [paid for in advance](../../docs/spec/api.md#access), and each client reads on threads of its own quota.
  `a_stranger_who_hangs_up_has_paid_for_the_read`, `strangers_whose_reads_hang_do_not_delay_a_client_with_a_credential`.

## Malformed submissions were not limited

- **Symptom:** a stranger with a limit of 2,000 transfers a second had 840,000 a second parsed and answered.
- **Cause:** only transfers that were let in were charged.
- **Found by:** the same review.
- **Fix:** refusals, calls and connections cost [overhead](../../docs/spec/api.md#access), and a client that owes any is not read.
  `malformed_submissions_are_taken_no_faster_than_the_limits_allow`.

## Idle connections to the admin port stopped a validator

- **Symptom:** "cannot create snapshot: Too many open files". 4,000 unfinished requests took 1.6 GB.
- **Cause:** the port had no limit on connections and no timeout.
- **Found by:** the same review.
- **Fix:** 64 connections, 15 s for a request, and a thread of its own. `idle_connections_to_the_admin_port_are_few_and_keep_nobody_out`.

## A second process with a validator's key cut the first one off

- **Symptom:** the validator showed only as unreachable, and there was no evidence, though the guide promised it.
- **Cause:** each new connection replaced the last, so the two processes took the links from each other without end.
- **Found by:** the same review.
- **Fix:** [the first process keeps its links](../../docs/spec/admin-port.md#two-processes-with-one-key), and its peers raise an alert.
  `a_second_process_with_a_peers_key_is_refused_and_reported_until_the_first_has_gone`.

## The test command failed on a fresh machine

- **Symptom:** 12 tests failed until a second script had been run.
- **Cause:** `scripts/test` did not install the programs that those tests start.
- **Found by:** the same review.
- **Fix:** it does, or says in one line what it cannot install. `the_test_command_says_in_one_line_what_it_cannot_install`.

## The same reference paid twice

- **Symptom:** running `send --reference` again made a second payment, and every start of `localnet` paid Bob again.
- **Cause:** each run signed a new deadline, and so a new transfer. Nothing remembered the reference.
- **Found by:** trying the network as a remittance firm would.
- **Fix:** an [outbox](../../sdk/README.md#the-outbox) stores the order before it is signed. `a_reference_is_paid_once_by_rivals_and_after_a_kill`,
  `ctrl_c_leaves_no_process_and_the_next_start_has_the_ledger_and_pays_nobody`.

## The command's errors misled new users

- **Symptom:** `--amount 10.50` and `--reference INV-42` gave a parser's errors, `--valid-for 10m` blamed the clock, and `balance` signed a 0 for
  a currency that does not exist, or printed a transport error. Python failed obscurely on a wallet given as text.
- **Cause:** the tools took the wire's own types from people, and left every check to the validators.
- **Found by:** the same trial.
- **Fix:** they read decimals, text and addresses, and check them against genesis before anything is signed. `crates/cli/tests/end_to_end/stumbles.rs`,
  `test_a_wallet_is_given_as_text_and_a_wrong_one_is_explained`.

## Accounts cost nothing to open

- **Symptom:** one stranger opened 3.4 million accounts in 150 s and got every cent back. Every validator keeps them in memory for good.
- **Cause:** a first credit had a minimum, but the new account could pass that money on to the next.
- **Found by:** a review of 77cd891. `e7_a_new_account_keeps_its_reserve_and_one_from_genesis_keeps_none` now tries it.
- **Fix:** the account must keep the reserve (E7). A wallet's settings lock one more (E17).

## HTTP 405, 414 and 431 had no body

- **Symptom:** the API's documents promise a JSON body for every failed call. These three were empty.
- **Cause:** the HTTP libraries answered them before any of our code ran.
- **Found by:** a new user. `every_failed_http_call_has_the_documented_body` covers it.
- **Fix:** we refuse such requests ourselves, and add the body to the one refusal that the library gives no hook for.

## A leader could save up time while authors were busy

- **Symptom:** under a heavy load, a dead leader was noticed a second late, and a leader could have kept certificates out for many seconds.
- **Cause:** each of an author's certificates was due one block interval after the one before. When they came faster than that, the due times ran ahead without limit.
- **Found by:** `p6_a_freeze_of_busy_machines_does_not_stretch_the_recovery_that_follows`, once the [one timeout rule](../one-timeout-rule.md) no longer hid it.
- **Fix:** the time for a certificate starts at the latest when the one before is proposed. `l4_a_leader_that_dies_under_a_heavy_load_has_saved_up_no_time`.

## The SDK sent a large bank's transfers one to a message

- **Symptom:** on 100 hosts the largest bank's client fell seconds behind its own load.
- **Cause:** whatever its validator refused was scattered at random, each transfer by itself. That this explains all of the delay is not shown.
- **Found by:** a run with banks of very unequal size.
- **Fix:** it spreads ahead of time, in runs (F1, F2). `f2_a_large_bank_spreads_its_transfers_from_the_first_second_on`.

## Transfers that named a dead validator all waited for it

- **Symptom:** with `Route::Via`, transfers took up to 3.4 s for as long as that validator was down.
- **Cause:** the SDK waited for each attempt to be overtaken, although it knew that the validator was down.
- **Found by:** reading the code.
- **Fix:** it also sends them elsewhere at once (F3). `f3_transfers_that_must_try_a_dead_validator_first_do_not_wait_for_it`.

## The lab killed 34 validators when asked for the next 33 leaders

- **Symptom:** a run on many hosts had no quorum, and its report blamed P6.
- **Cause:** each host asked for the next leaders by itself, and they got different answers.
- **Found by:** a review.
- **Fix:** one host asks and tells the others, and `merge` refuses shards that disagree. `hosts_that_send_a_trace_agree_on_the_next_leaders`.

## Slow checkers were taken to be gone

- **Symptom:** 16 validators on one saturated machine carried 54,000 to 100,000 transfers a second, where 77cd891 carried 134,000 to 159,000.
- **Cause:** probably D8's timeout, which no longer stretched once the pace was gone. Certifying took longer than it, so batches were replaced and checked again.
- **Found by:** `tidewater-lab bench --validators 16 --rate 150000 --seconds 12`, at 39da417.
- **Fix:** the timeout follows the last batch's delay. `d8_checkers_that_grow_slower_are_not_taken_to_be_gone`.

## After a handover, a statement took a round trip for each line

- **Symptom:** `tidewater statement` did not finish in 15 s for a wallet with 150 movements.
- **Cause:** the new committee signs old blocks on demand. A page stopped at the first block that it had not signed, asked for that one alone, and answered "behind" without waiting.
- **Found by:** [the check from outside](../../results/independent-check.md).
- **Fix:** a page asks for all the signatures that it lacks, and waits for them as the log does. `e12_a_statement_seeks_the_missing_signatures_of_its_whole_page_at_once`.

## The console stayed blank on a validator that was not a member

- **Symptom:** on a newcomer that was not yet seated, or on a removed member, the page could not be drawn.
- **Cause:** it looked up its own entry in the committee, and there was none.
- **Found by:** reading the code.
- **Fix:** it says "Not a member". `a_running_member_is_removed_against_its_will_and_its_console_says_so`.

## A leader earned the long timeout by making one voter time out alone

- **Symptom:** no receipt for 11.9 s with 31 validators. Each election that the liars won wasted 3 s.
- **Cause:** the leader showed its own timeout to one validator, which then stopped voting. The others took the late commit for a slow voter's.
  And certificates in blocks without a QC were never announced, so the next winner owed nothing.
- **Found by:** review; `cargo test -p tidewater-ordering l4_a_leader_that_shows_its_timeout`, and `sim --situation leaders-strand-one`.
- **Fix:** no long timeout once anyone has timed out in the round, and a timeout announces any certificate that is not final (L4).

## Liars could have an honest validator banned

- **Symptom:** an honest validator was reported for a false signature. Its peers then ignore its shares for ten minutes (D9), which with f liars stops all certificates.
- **Cause:** a round has two leaders in turn if the one before is both closed and timed out. A validator that still held the first one's blocks showed their
  signatures as rivals of the second's. The proof did not verify, and its sender was blamed.
- **Found by:** review; `cargo test -p tidewater-ordering l4_nobody_is_blamed`.
- **Fix:** an accusation is ignored unless both signatures name the present leader.

## A liar could choose its next key to win elections

- **Cause:** a ticket signs the network, the epoch and the draw, and every epoch began at draw 0. A validator that changed its key could try keys until
  its ticket for one coming draw was very low. With one draw each, 33 liars would win 33 elections in a row.
- **Found by:** review; `cargo test -p tidewater-ordering l5_a_member_cannot_try_new_keys`.
- **Fix:** the lot of a key that is not in genesis comes from its seat (L5). The first fix took the draws from the last block of the epoch before, and [let its leader choose them](ordering-19-last-block-chooses-the-draws.md).

## A new epoch could stall for ever

- **Symptom:** if an epoch's first election failed after anyone had voted in it, all validators timed out for ever.
- **Cause:** a vote on the epoch's root raised the validator's highest rank to round 0 at the root's height. Holding no QC ranks as round 0, height 0. So each timeout
  seemed to claim a QC that nobody could show, and was dropped. In epoch 0 the two ranks are equal.
- **Found by:** the first 60 simulated seeds with handovers: `--validators 4`, seeds 31 and 51.
- **Fix:** a root has the lowest rank at any height. `s3_a_vote_on_an_epochs_root_reports_no_certified_block`, and the planted bug `root-ranks-by-height`.

## Lowering the limit on deadlines stalled transfers in flight

- **Symptom:** after an amendment lowered `max_deadline_ahead_ms` from 60 s to 16 s, a transfer waited for 43 s.
- **Cause:** it was signed under the old limit, so the new committee refused it until its deadline was near enough.
- **Found by:** simulated seeds with handovers: `--validators 4`, seeds 26, 86, 112, 138 and 156.
- **Fix:** the former limit is honoured for its own length once more (G14).

## A rolled-back validator was muted as a flooder on entering an epoch

- **Symptom:** every peer muted an honest validator for 60 s. Its declarations could not get through, so its key change and an amendment were stuck.
- **Cause:** its old disk held batches that looked unfinished. It carried their transfers into the new epoch and sealed them at once, before it had caught up. It had
  forgotten a heavy batch that it had sealed just before the rollback, so it broke the rate cap (D6).
- **Found by:** `--validators 4 --seeds 202 --handovers 100`.
- **Fix:** a validator that has not caught up since its start carries no transfers over (H4). No client is waiting for them there.

## A joiner could never fetch the record of a very large block

- **Symptom:** none yet. A validator that refills its history would have stopped for good at a block of over about 0.8 million
  transfers, which a long outage can produce.
- **Cause:** an execution record travelled in one message of at most 16 MB, and nothing bounds a block's transfers.
- **Found by:** reading the limits. `cargo test -p tidewater-replica the_record_of_a_block` fails without the fix.
- **Fix:** a record of over 8 MiB [travels in pieces](../large-records.md), each of which is checked against the record's hash.

## One liar could silence honest authors with heavy governance entries

- **Symptom:** with the rate cap of 100 validators, a client waited 5.8 s after one parcel of amendments that nobody had approved, and
  2.1 s after copies of a liar's own key change. The liar could do it again at once. A liar's own batch could weigh as much as 258,000
  transfers, which every validator then checked in one job.
- **Cause:** the rate cap counts weight, and is paid after a batch is sealed. But queues, parcels and batches were limited only by size,
  and a governance entry can weigh 60 times as much as plain transfers of its size.
- **Found by:** reading. `cargo test -p tidewater-dissemination weight::` has the tests.
- **Fix:** those limits count weight too (D2, D5 and D18 in [dissemination.md](../../docs/spec/dissemination.md)).

## The Python SDK used a handover before it had saved it

- **Symptom:** a call returned with the new committee's answer while the file of handovers was still unwritten. A program that ended
  then trusted the old committee at its next start, until it had fetched the handover again.
- **Cause:** the thread that fetched the handover showed it to the other threads first, and saved it afterwards.
- **Found by:** `test_a_seed_a_trusted_hash_and_a_later_currency`, once, on a busy machine. It now checks that order directly.
- **Fix:** the file is written first. The Java and Rust SDKs, and so the `tidewater` command, had the same order. Each got the same fix, and a test.

## A bank that named a censor waited for it with every transfer

- **Symptom:** with `Route::Via` and a validator that drops or delays transfers, p99 stayed over 3 s for as long as the fault lasted. With 33 censors among
  100 simulated validators it stayed over 4 s.
- **Cause:** F3 sent a transfer elsewhere at once only if the named validator was down. The SDK had ejected the censor, and still waited for it.
- **Found by:** [uneven loads in the simulator](../uneven-loads.md). `cargo test -p tidewater-client --lib f3_a_bank` fails without the fix.
- **Fix:** an ejected or doubted validator counts like one that is down ([F3](../../crates/client/README.md#where-a-transfer-goes)).

## A restart forgot an unfinished repair of disk damage

- **Symptom:** a validator lacked one committed batch for good, and said that its history was whole. The other validators had the batch.
- **Cause:** the need to check for lost records was kept only in memory. Three more faults had the same effect. The check skipped all blocks
  below the gap of a join. A segment that was lost whole started no check. And a loss in an old segment was looked for only among the newest blocks.
- **Found by:** at f11a3f6, `sim --validators 6 --seeds 433 --handovers 100`, and the rest by reading. `cargo test -p tidewater-replica w10` has the tests.
- **Fix:** a file notes where damage was found, until the check has ended and its repairs are synced (W10 in storage.md).

## A validator that forgot a heavy batch was muted as a flooder

- **Symptom:** its peers muted an honest validator for 60 s. Its declarations could not get through, so an amendment waited for over 40 s (P6).
- **Cause:** it pushed a batch that used 1.7 s of its rate cap, and lost it in a crash or a rollback. Its next batch came too early by its peers' count.
  D6 took that for proof of a flood, but it proves nothing against an author that has restarted.
- **Found by:** at f11a3f6, `sim --validators 4 --seeds 2169 --handovers 100`, and seed 8437. `cargo test -p tidewater-dissemination forgotten_a_heavy` fails without the fix.
- **Fix:** the count by dates starts afresh with each connection, and links report a connection before its first frame.
  [The journal](../testing-handovers.md#the-four-seeds-that-failed) says why we added no wait.

## A newcomer fetched everything from one member, and stayed behind

- **Symptom:** an amendment waited for a newcomer for over 40 s (P6). It executed 3.5 s behind, and so did not declare itself ready.
- **Cause:** D13 prefers a busy peer that is alive to an idle one that has been silent for 3 s. But a guest hears only from those whom it asks.
  So it soon took all members but one for dead, and that one could serve it no faster than the log grew. Its one early declaration had gone to a liar.
- **Found by:** at f11a3f6, `sim --validators 4 --seeds 7687 --handovers 100`. The tests are `d13_a_guest_spreads_its_requests` and `h7_one_declaration`.
- **Fix:** a guest does not judge members by their silence, and gives its declaration to all of them.
- **Fix:** the file is written first. The Java SDK had the same order, and got the same fix without a test of its own.

## A co-signer could have a payment refused for good, and then applied

- **Symptom:** a payee returned a payment of several legs with a false signature of its own. The validators refused it as `bad_signature`, which the API page and
  the Rust and Python SDKs called permanent: safe to sign anew. The payee then submitted the first order with a good signature, so the payer would pay twice. An outbox prevented it.
- **Cause:** that rule dates from when a transfer had one signer. An id leaves out the signatures, and a co-signer holds those of the others.
- **Found by:** reading. The test is `a_co_signers_bad_signature_is_no_reason_to_sign_anew`, in Rust and in Python.
- **Fix:** `bad_signature` is not permanent. Send the same order again, or wait for "expired".

## A long batch interval made the timeouts of a small committee last minutes

- **Symptom:** four validators had a batch interval of a second, which an amendment may set. One that withheld its batches then kept two honest ones behind to the end of the run.
- **Cause:** timeouts are multiplied by the slowdown, which had no limit. It was 156 here, so a request to the liar was given up only after as much as 109 s.
- **Found by:** simulating the extreme values of each parameter. The test is `a_small_committee_with_the_longest_batch_interval_keeps_up_with_a_withholder`.
- **Fix:** the slowdown is at most 16. A hundred validators never had more than 12.5.

## A validator took up an archive that its restored backup was writing over

- **Symptom:** a validator was wiped and took up its archive. Later it was restored from a backup older than the wipe. It accepted the archive again, which
  makes it report a whole history without fetching those blocks, and reading them failed. Its peers still had them.
- **Cause:** a restored data folder writes its later segments over its own objects. The catalog of its successor still listed those, and was believed.
- **Found by:** reading. The test is `an_archive_is_not_taken_up_if_a_restored_backup_writes_over_it`.
- **Fix:** a data folder never takes up a catalog that lists that same folder, and it replaces such a catalog with its own as soon as it can.

## Retired keys could forge a saved proof about any later transfer

- **Symptom:** with f+1 keys of an epoch that ended long ago, a forger could make a receipt, or an "expired", for a transfer of today. `tidewater receipt verify` and
  the SDKs accepted it, even if they knew every handover. A payee could be told that it was paid, or a payer that it should sign anew.
- **Cause:** only the height of a receipt was compared with the end of its epoch, and the forger can name any height. An "expired" was not compared at all.
- **Found by:** reading. `docs/vectors.json` has two such receipts, and `a_retired_key_and_one_liar_cannot_forge_a_receipt` has the "expired".
- **Fix:** the time of the block and the deadline of the transfer must fit the epoch too ([step 8](../../docs/spec/formats.md#receipt)).

## After a handover, one stranger could keep a validator busy with signing

- **Symptom:** each read of the old log made a validator sign up to 65 blocks again, on the thread that also votes. A stranger's quota allows 13,000 of those a second,
  which is several times what one thread can sign. And each lying peer could keep one worker busy with such signatures, at the cost of checking batches.
- **Cause:** reads were charged to whoever asked, but the signing that followed them was not (H8).
- **Found by:** reading. The figures are arithmetic, and we did not run the attack on processes. `cargo test -p tidewater-validator h8_` has the tests.
- **Fix:** a validator seeks at most 256 old blocks at once. It signs them on one worker, at low priority, and checks their certificates at low priority too.
- **Still true:** a stranger can take those 256 places, and so delay other clients' old receipts at that validator.

## A snapshot of an epoch's last block could forget committed batches

- **Symptom:** an amendment shortened the batch lifetime, and a snapshot fell on the last block of the epoch. A validator that restarted before it had the handover
  then knew only the newest committed batches. A liar could push an older one again, and the validator would erase it when it expired (D11).
- **Cause:** the snapshot kept the blocks of one lifetime, and took that from the ledger, which was in the next epoch already.
- **Found by:** reading. The test, `h1_a_snapshot_of_the_last_block_remembers_batches_for_the_lifetime_of_their_own_epoch`, shows the forgetting and not the attack.
- **Fix:** the lifetime is that of the block's own epoch.

## A third that returned filled the uplinks of the others

- **Symptom:** p99 rose to 13 s while a third of the validators caught up. 11 of 12 seeds failed with 31 validators. All was acked.
- **Cause:** an author whose uplink was full could not hand off, and those that caught up could not help, because their window waited for their own execution.
  Clients then avoided the late authors, and were refused again and again by those that were behind.
- **Found by:** `sim --validators 31 --seeds 1 --situation third-returns`. Two tests of `cargo test -p tidewater-dissemination d21` fail without the fix.
- **Fix:** [D21](../../docs/spec/dissemination.md#a-busy-validator). All 12 seeds hold, at 1.86 s or less. [The journal](../a-third-returns.md) has the trace.

## The SDK sent transfers to validators that said that they were behind, and waited too long for dead ones

- **Symptom:** after a third restarted, up to a fifth of the transfers went to them first, and were refused. After a third lost power, some transfers waited 3 s at one dead validator.
- **Cause:** any answer to a health check counted as "up". And the check's timeout, which grows in a stall, was tripled on a new connection.
- **Found by:** [tracing `hosts-third-returns`](../a-third-returns.md#on-hosts-the-return). Both tests of `cargo test -p tidewater-client --lib f7` fail without the fixes.
- **Fix:** a validator stays down while its status is "behind", and a new connection gets a fixed 900 ms more ([F7](../../crates/client/README.md#when-an-attempt-ends)).

## Validators that differed on the barred leader lost election after election

- **Symptom:** with four validators, five or six elections in a row failed, and no receipt came for 6.5 and 7.9 s. Up to 10 s and one more election were possible (P6).
- **Cause:** each validator barred the last leader that it had seen fail, for 10 s (L5). A leader that had restarted did not know that it was barred, and voted for itself.
  And a liar that showed QCs to only some made each honest validator bar itself, so that only the liar stood.
- **Found by:** tracing the longest gaps of seeds that had held. `cargo test -p tidewater-ordering restarts::l5` has the tests.
- **Fix:** the bar lasts for one election.
## A large bank stayed seconds behind after a stall

- **Symptom:** in the simulator, a bank with half of the load never caught up after a third lost power: its p99 stayed at 4.7 s. After a burst among liars,
  a bank of 30,000 transfers a second sent under 7,000 a second for 4 s, and its p99 reached 9.8 s.
- **Cause:** there were two. A validator refused its busiest client a clump of transfers that was under half a batch, and each refusal stopped that client's window from growing.
  And windows that had fallen to one grew back only by rounds of receipts, since the retry budget was a moment of such a bank's traffic.
- **Found by:** [uneven loads in the simulator](../uneven-loads.md). The tests `d2_the_busiest_client` and `f4_a_large_bank` fail without the fixes.
- **Fix:** the queue always has room for the next batch ([D2](../../docs/spec/dissemination.md#the-author)), and a large client's new transfers refill its budget ([F4](../../crates/client/README.md#where-a-transfer-goes)).

## With long intervals, authors waited 12 s for checkers that were cut off

- **Symptom:** with the longest intervals and the lowest limits, a partition cost seven validators 14 s without a receipt (P6). 3 of 100 seeds failed.
- **Cause:** every author's batch had a quorum of shares, but too few from its checkers (D8). An author notices that after the offer interval, which the slowdown had stretched to 12 s.
- **Found by:** simulating the extreme values of each parameter. `cargo test -p tidewater-dissemination d8_the_longest` fails without the fix.
- **Fix:** the slowdown stretches the offer interval to 5 s at most.

## A quota of one batch silenced an author for a batch's lifetime

- **Symptom:** with `author_window_bytes` equal to `max_batch_bytes`, a partition or a crash cost seven validators up to 20 s without a receipt (P6). Genesis and amendments accepted that.
- **Cause:** a batch that its author gives up (D8) counts against its quota until it expires. No room was left for the batch that was to replace it.
- **Found by:** trying the lowest limits one at a time, for the bug above.
- **Fix:** the quota must hold two of the largest batches. Genesis and amendments that break this rule are refused.

## A page of handovers could be too large for any client

- **Symptom:** a client that had missed 250 epochs of a small committee with many currencies could never catch up. The answer was over gRPC's 4 MB.
- **Cause:** a page was limited by the number of members in it, and currencies were not counted. Validators were not affected: they send each other one handover at a time.
- **Found by:** reading. The test is `a_client_can_read_a_long_chain_of_handovers_that_list_many_currencies`.
- **Fix:** a page ends once it holds 256 KiB.

## An amendment could let one member keep the network paused

- **Symptom:** an amendment could set `key_change_interval_ms` to 0. One member could then force one handover after another.
- **Cause:** the parameter had no lower limit.
- **Found by:** reading. The ledger's test of unworkable amendments has the case.
- **Fix:** an amendment cannot lower it to less than 10 s. [The threat model](../../docs/spec/threat-model.md#what-is-not-covered-yet) says what such a member can still do.
## Newcomers avoided two of four members, and could not catch up

- **Symptom:** an amendment waited for two newcomers for over 40 s (P6). They executed about 10 s behind.
- **Cause:** two honest members had each failed a request, one because it was wiped. C4 avoided both for 30 s, and the other two served little more than the log grew.
- **Found by:** at 561e1f1, `sim --validators 4 --seeds 1001171`. The test is `c4_two_of_four_members`.
- **Fix:** backoffs end when half of the committee is in one. It had taken over half. In that seed the newcomers still needed over 20 s, until [the limits for guests](#newcomers-fetched-no-faster-than-the-log-grew) were mended.

## Small machines refused a load that they could carry

- **Symptom:** with 100 processes on one machine at 8,000 a second, p50 was 7 s, and validators refused 90,000 times in 14 s.
- **Cause:** the initial window and the queue were divided by the slowdown, although a slow machine keeps each byte in flight for longer.
  The SDK also took its timeout from the first receipts, which wait for no interval, and so left healthy validators.
- **Found by:** `NETWORK= scripts/campaigns/fault-campaign FOLDER 100 8000 no-faults`. The tests are `d4_small_machines_accept` and `f1_a_quick_first_receipt`.
- **Fix:** only the uncertified limit is divided ([D4](../../docs/spec/dissemination.md#the-author)), and the SDK's timeout is never under what the intervals explain.

## A silent helper held a transfer for 16 s on small machines

- **Cause:** the parcel timeout was multiplied by the slowdown, which is large in a small committee even when the interval is short.
- **Found by:** the test `d2_copies_of_a_liars_key_change`, once the queue was long enough for a hand-off.
- **Fix:** the timeout follows the round trip and the batch interval ([D17](../../docs/spec/dissemination.md#a-busy-validator)).

## The lab lost its proof of a power loss

- **Symptom:** in `leaders-lose-power` with 16 processes, no victim reported writes held until a sync, so the fault counted as having no effect.
- **Likely cause:** victims published that count only once the fault was announced, 200 ms ahead. Asking who leads next can take longer than that, and they were killed first.
- **Fix:** each lab validator keeps the count in a file, which the lab reads after the kill.

## The simulator's operators submitted amendments that were larger than a batch

- **Symptom:** 12 of 1,000 seeds with 100 validators reported a stuck change (P6).
- **Cause:** the simulator shrinks `max_batch_bytes` to 8 KiB. With 67 signatures, an amendment that replaces more than three members is larger.
  Validators rightly refused it, and the operators went on submitting it. No amendment can set so low a limit, and the default is 1 MiB.
- **Found by:** at 25dc094, `sim --validators 100 --seeds 57`. The test is `an_amendment_that_is_larger_than_a_batch`.
- **Fix:** the operators first pass an amendment that raises the limit. Validators did not change.
## Simulated links kept the old rate cap after an amendment

- **Symptom:** a transfer waited 25.1 s on a stable network (P6). Batches took up to 9 s from one validator to the next.
- **Cause:** the simulator's, and not the node's. An amendment raised the rate cap from 22 to 100 KB/s, and authors used it. The node's links take their limit
  from each epoch. The simulated links kept the limit of genesis, 27 KB/s, so batches and parcels queued for seconds, or were dropped.
- **Found by:** at 25dc094, `sim --validators 10 --seeds 3104901`. The test `links_carry_the_rate_cap` fails without the fix.
- **Fix:** a simulated host takes the limit from the epoch that it is in. `a_connection_that_stays_is_read` now tests the same of the real links.
## Newcomers fetched no faster than the log grew

- **Symptom:** an amendment waited for newcomers for over 40 s (P6). They stayed 5 to 8 s behind, while a liar's junk parcels filled the log.
- **Cause:** a guest gets no pushes, but fetched within a member's limits. The bytes that it could ask for in one round trip were about what the log grew by, and two slow members could hold all of them.
  It also gave members only the short timeout for fresh batches, although it asked seconds later and was served as a backlog. So it gave up on honest members, and asked twice.
- **Found by:** at 25dc094, `sim --validators 4 --handovers 100`, seeds 8980 and 13910. The tests are `d13_a_guest_asks_for_more` and `d13_a_guest_does_not_ask_twice`.
- **Fix:** a guest also uses the memory that a member keeps for pushes, and always allows for a backlog's wait ([D13](../../docs/spec/dissemination.md#fetching)). Nothing changes for members.
