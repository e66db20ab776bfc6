//! What is on the disk, and what is read from it, around the end of an epoch.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use tidewater_audit::{ArchivedHistory, Audit, Finding, Source, SourceError, Stretch};
use tidewater_history::{Caching, FileId};
use tidewater_lab_disk::MemoryDisk;
use tidewater_protocol::{
    Batch, BatchDigest, Block, BlockHeader, CertifiedHandover, Change, Claim, Commit, CommitVote,
    Committee, Currency, Document, Epoch, Epochs, GenesisError, Governance, GovernanceEntry,
    Height, Member, Parameters, Position, Ready, Signature, Transfer, Verified, Verifier,
};
use tidewater_replica::{Error, ProvenTransfer, Reader, Replica, UnprovenEntry};
use tidewater_storage::{Disk, Identity, Options, Store};
use tidewater_testkit::TestNetwork;
use tidewater_validator::{Carryover, Missing, VotingRecord, Write};

use crate::history::{BLOCKS, History};
use crate::joining::{checkpoint_at, checkpoint_of, join};
use crate::rig::{Rig, open_replica};
use crate::taking_up::{rebuilt, stop};

pub const LAST: Height = Height(45);

/// The usual history, but that block 45 ends the epoch, and two more are ordered beyond it.
pub fn history() -> History {
    history_with(
        Change::RaiseVersion(tidewater_protocol::NEWEST_VERSION + 1),
        Duration::from_millis(1),
    )
}

/// The last three blocks are `gap` apart.
fn history_with(change: Change, gap: Duration) -> History {
    ended(History::new(), change, gap)
}

pub fn ended(mut history: History, change: Change, gap: Duration) -> History {
    history.blocks.truncate(LAST.0 as usize - 1);
    let network = &history.network;
    let (governance, mut parent) = (Governance::new(&network.committee), history.block(LAST - 1));
    let entry = network.amend(&governance, vec![change]);
    let GovernanceEntry::Amend(amendment) = &entry else { unreachable!() };
    let ready =
        Ready { subject: amendment.document.hash(governance.network()), is_history_whole: true };
    let deadline = parent.timestamp() + gap + Duration::from_secs(5);
    let mut transfers = vec![network.submission(entry, deadline)];
    transfers.extend(
        network.genesis.validators.iter().map(|it| network.declaration(it, ready, deadline)),
    );

    let batch = network.batch(0, parent.timestamp(), &transfers);
    for batches in [std::slice::from_ref(&batch), &[], &[]] {
        parent = network.block(parent.reference(), parent.timestamp() + gap, batches);
        history.blocks.push(parent.clone());
    }
    history.batches.insert(batch.digest(), batch);
    history
}

/// A replica that has executed the last block, which is final only through the two beyond it.
fn at_the_end(history: &History) -> (Rig<'_>, Arc<CertifiedHandover>) {
    execute_the_last(Rig::at(history, LAST.0 - 1))
}

pub fn execute_the_last(mut rig: Rig<'_>) -> (Rig<'_>, Arc<CertifiedHandover>) {
    let history = rig.history;
    let batches = history.batches_of(&history.block(LAST)).into_iter().map(Write::Batch);
    let commit = history.network.commit(&history.blocks[LAST.0 as usize - 1..]);
    assert!(rig.write(batches.chain([Write::Commit(commit)])));
    let handover = *rig.execute_and_certify(LAST).handover.expect("it is the last");
    (rig, Arc::new(history.network.certify(handover).into_inner()))
}

pub fn enter(rig: &mut Rig, handover: &Arc<CertifiedHandover>) {
    assert!(rig.write([Write::Handovers(vec![handover.clone()])]));
    rig.replica.executor.enter_epoch(Carryover::default()).unwrap();
}

/// The new epoch's first three blocks, under one proof.
fn next_commit(rig: &Rig) -> Verified<Commit> {
    let (network, last) = (&rig.history.network, rig.history.block(LAST));
    let first = network.block(last.reference(), last.timestamp() + Duration::from_secs(1), &[]);
    let second = network.block(first.reference(), first.timestamp() + Duration::from_secs(1), &[]);
    let third = network.block(second.reference(), second.timestamp() + Duration::from_secs(1), &[]);
    let proof = network.certify_in(rig.reader().epochs().newest(), CommitVote(third.reference()));
    Verified::assume(Commit { blocks: vec![first, second, third], proof })
}

fn restored_tip(rig: &Rig) -> Height {
    rig.replica.restored.blocks().last().unwrap().height()
}

#[test]
fn h1_a_restart_before_the_handover_keeps_the_blocks_that_prove_the_last_one_final() {
    let history = history();
    let mut rig = at_the_end(&history).0.after_power_loss(0);
    assert_eq!(restored_tip(&rig), LAST + 2);
    rig.run_to(LAST.0 - 1);
    assert!(rig.execute_and_certify(LAST).handover.is_some());
    assert!(rig.execute(LAST.next()).is_none());
}

#[test]
fn h4_only_transfers_that_are_not_in_the_log_are_carried_over() {
    let history = history();
    let (mut rig, handover) = at_the_end(&history);
    let executed = history.batches_of(&history.block(LAST))[0].transfers().next().unwrap();
    let ready = Ready { subject: Default::default(), is_history_whole: true };
    let network = &history.network;
    let waiting = network.declaration(&network.genesis.validators[0], ready, executed.deadline());
    let mut carryover = Carryover::default();
    carryover.transfers = [executed, waiting.clone()].map(Verified::assume).into();

    assert!(rig.write([Write::Handovers(vec![handover])]));
    let carried = rig.replica.executor.enter_epoch(carryover).unwrap().carryover.transfers;
    assert_eq!(Vec::from_iter(carried.iter().map(|it| it.id())), [waiting.id()]);
}

/// A committed batch that is forgotten can be pushed again, and is then erased when it expires (D11).
#[test]
fn h1_a_checkpoint_of_the_last_block_remembers_batches_for_the_lifetime_of_their_own_epoch() {
    let shorter = Parameters { max_batch_lifetime_ms: 10_000, ..Parameters::for_committee_of(4) };
    let history = history_with(Change::SetParameters(shorter), Duration::from_secs(10));
    let mut rig = at_the_end(&history).0;
    rig.keep();
    let restored = rig.after_power_loss(0).replica.restored;
    assert_eq!(restored.executed_height, LAST);
    for block in &history.blocks {
        let mut headers = block.batches().iter().copied();
        if headers.any(|header| header.is_in_force_at(restored.executed_timestamp)) {
            assert!(restored.blocks().any(|it| it == block), "block {}", block.height());
        }
    }
}

#[test]
fn h2_a_synced_handover_takes_the_later_blocks_and_the_votes_of_its_epoch_away_for_good() {
    let history = history();
    let (mut rig, handover) = at_the_end(&history);
    let vote =
        VotingRecord { sequence: 7, keep_until: LAST + 2, body: vec![7], ..Default::default() };
    assert_eq!(rig.replica.votes.persist(vec![vote.clone()]).unwrap(), Some(7));
    enter(&mut rig, &handover);
    assert_eq!(rig.replica.votes.persist(vec![vote]).unwrap(), None, "a late one confirms nothing");

    let mut rig = rig.after_power_loss(0);
    assert_eq!((restored_tip(&rig), rig.store.block(LAST.next()).unwrap()), (LAST, None));
    assert!(rig.replica.restored.voting_records.is_empty());

    // The old proof at height 47 must not be taken for that of the new block there.
    let commit = next_commit(&rig);
    assert!(rig.write([Write::Commit(commit.clone())]));
    assert_eq!(rig.after_power_loss(1).replica.restored.commits, [commit]);
}

#[test]
fn s7_a_lost_handover_file_costs_none_of_the_votes_of_its_epoch() {
    let history = history();
    let (mut rig, handover) = at_the_end(&history);
    enter(&mut rig, &handover);
    let vote = VotingRecord { epoch: Epoch(1), sequence: 1, body: vec![7], ..Default::default() };
    assert_eq!(rig.replica.votes.persist(vec![vote]).unwrap(), Some(1));
    rig.disk.remove("handover-0000000001").unwrap();

    let mut rig = Rig::open(&history, rig.disk.clone());
    assert!(rig.replica.restored.voting_records.is_empty(), "it is in the epoch before");
    assert!(rig.write([Write::Handovers(vec![handover])]));
    let restored = rig.replica.executor.enter_epoch(Carryover::default()).unwrap();
    assert_eq!(restored.voting_records, [[7]]);
}

/// Without its mark, a validator may sign again in the epoch that it has fallen back to.
#[test]
fn h2_the_votes_of_two_epochs_never_mix_however_often_a_handover_file_is_lost() {
    let history = history();
    let (mut rig, handover) = at_the_end(&history);
    let mut votes = [Vec::new(), Vec::new()];
    for number in 1..=4 {
        for (epoch, votes) in (0..).map(Epoch).zip(&mut votes) {
            let restored = if epoch == Epoch(0) {
                std::mem::take(&mut rig.replica.restored)
            } else {
                assert!(rig.write([Write::Handovers(vec![handover.clone()])]));
                rig.replica.executor.enter_epoch(Carryover::default()).unwrap()
            };
            assert_eq!(restored.voting_records, *votes, "in epoch {epoch}");
            let (body, keep_until) = (vec![epoch.0 as u8, number], LAST + 10);
            votes.push(body.clone());
            let vote = VotingRecord { epoch, keep_until, body, ..Default::default() };
            assert!(rig.replica.votes.persist(vec![vote]).unwrap().is_some());
        }
        rig = rig.after_power_loss(number.into());
        assert_eq!(rig.replica.restored.voting_records, votes[1]);
        rig.disk.remove("handover-0000000001").unwrap();
        rig.disk.sync_names().unwrap();
        rig = rig.after_power_loss(0).after_power_loss(1);
    }
}

#[test]
fn h2_a_power_loss_at_any_step_leaves_one_epoch_or_the_other() {
    let history = history();
    let mut epochs = Vec::new();
    for steps in 0..12 {
        let (mut rig, handover) = at_the_end(&history);
        rig.disk.fail_after(Some(steps));
        _ = rig.replica.writer.write(vec![Write::Handovers(vec![handover])]);
        rig.disk.fail_after(None);
        let rig = rig.after_power_loss(steps);
        let epoch = rig.reader().epochs().newest().epoch();
        assert_eq!(restored_tip(&rig), if epoch == Epoch(0) { LAST + 2 } else { LAST });
        epochs.push(epoch);
    }
    assert_eq!((epochs[0], epochs[11]), (Epoch(0), Epoch(1)));
}

#[test]
fn h2_a_validator_that_loses_the_handover_is_back_in_the_epoch_before_with_that_epochs_blocks() {
    let history = history();
    let (mut rig, handover) = at_the_end(&history);
    enter(&mut rig, &handover);
    let commit = next_commit(&rig);
    assert!(rig.write([Write::Commit(commit.clone())]));
    rig.disk.remove("handover-0000000001").unwrap();
    rig.disk.sync_names().unwrap();

    let mut rig = rig.after_power_loss(0);
    assert_eq!(rig.replica.restored.blocks().last(), history.blocks.last());
    assert!(rig.write([Write::Handovers(vec![handover])]));
    assert_eq!(rig.replica.executor.enter_epoch(Carryover::default()).unwrap().commits, [commit]);
}

#[test]
fn h8_an_old_receipt_is_given_under_the_handover_at_once() {
    let history = history();
    let (mut rig, handover) = at_the_end(&history);
    let positions = [Position(0), handover.statement.last.first_position];
    let before = positions.map(|position| rig.reader().receipt(position).unwrap());
    enter(&mut rig, &handover);
    for (position, old) in positions.into_iter().zip(before) {
        let (epochs, new) = (rig.reader().epochs(), rig.reader().receipt(position).unwrap());
        assert!(new.results.is_under_handover());
        assert_eq!(new.inclusion, old.inclusion);
        new.verify(old.entry().id, epochs.newest()).unwrap();
    }
}

#[test]
fn h8_old_entries_without_proofs_need_no_new_signatures() {
    let history = history();
    let (mut rig, handover) = at_the_end(&history);
    let wallet = history.network.wallet(4);
    let unproven = |entries: Vec<ProvenTransfer>| -> Vec<_> {
        let strip = |ProvenTransfer { transfer, receipt }| {
            let (entry, results) = (receipt.inclusion.entry, receipt.results.statement.results);
            UnprovenEntry { transfer, entry, results }
        };
        entries.into_iter().map(strip).collect()
    };
    let log = unproven(rig.reader().log(Position(0), 1_024, Reader::proven).unwrap());
    let statement = rig
        .reader()
        .statement((wallet, Currency::USD), None, 200, |_| true, Reader::proven)
        .unwrap();
    enter(&mut rig, &handover);
    assert_eq!(rig.reader().log(Position(0), 1_024, Reader::unproven), Ok(log));
    let page = rig
        .reader()
        .statement((wallet, Currency::USD), None, 200, |_| true, Reader::unproven)
        .unwrap();
    assert_eq!((page.entries, page.next), (unproven(statement.entries), None));
    assert_eq!(rig.replica.keeper.take_missing(), []);
}

/// Each is a signature by every member, which a machine with full cores makes only slowly.
#[test]
fn h8_an_old_statement_with_proofs_needs_no_new_certificate_for_each_block() {
    let history = history();
    let (mut rig, handover) = at_the_end(&history);
    enter(&mut rig, &handover);
    let page = rig
        .reader()
        .statement((history.network.wallet(4), Currency::USD), None, 200, |_| true, Reader::proven)
        .unwrap();
    assert!(page.entries.len() > 1 && page.next.is_none());
    for ProvenTransfer { transfer, receipt } in page.entries {
        receipt.verify(transfer.id(), rig.reader().epochs().newest()).unwrap();
    }
    assert_eq!(rig.replica.keeper.take_missing(), []);
}

#[test]
fn e14_a_join_goes_on_across_a_handover_and_keeps_what_it_has_fetched() {
    let history = history();
    let (early, mut rig) = (Rig::at(&history, 28), Rig::at(&history, 0));
    let (_, first) = checkpoint_of(&early);
    early.disk.remove(&first.manifest.files.last().unwrap().name()).unwrap();
    rig.write([Write::Join(Some(first))]);
    (0..3).for_each(|_| _ = rig.supply(&early));

    let ((mut peer, handover), held) = (at_the_end(&history), rig.files("state-"));
    peer.keep();
    enter(&mut rig, &handover);
    rig.asked.clear();
    rig.fetch(checkpoint_at(&peer, LAST), &peer);
    let is_held = |it: &Missing| matches!(it, Missing::Part(it) if held.contains(&it.file.name()));
    assert!(held.len() > 5 && !rig.asked.iter().any(is_held));
    assert_eq!(rig.after_power_loss(0).reader().head(), peer.reader().head());
}

/// The vouchers speak for the checkpoint's own block. The rest of the anchor is one peer's word.
#[test]
fn h5_a_joiner_takes_an_ended_epochs_checkpoint_but_no_block_that_a_liar_has_added_to_it() {
    let history = history();
    let (peer, handover) = at_the_end(&history);
    let (height, mut description) = checkpoint_of(&peer);
    for forged in [height - 1, height, height.next()].map(|it| history.block(it)) {
        let header = BlockHeader { draw: 666, ..*forged.header() };
        description.anchor.as_mut().unwrap().blocks.push(Arc::new(Block::new(header, Vec::new())));
    }
    let mut rig = Rig::open(&history, MemoryDisk::new(0));
    enter(&mut rig, &handover);
    rig.fetch(description, &peer);

    let mut rig = rig.after_power_loss(0);
    assert_eq!(rig.replica.restored.executed_height, height);
    assert_eq!(rig.replica.restored.blocks().count(), 0);
    assert_eq!(rig.store.block(height.next()).unwrap(), None);
    rig.mend(&peer);
    assert!(!rig.asked.iter().any(|it| matches!(it, Missing::Commit(_) | Missing::Signatures(_))));
}

#[test]
fn h10_a_folder_that_went_on_past_a_handover_is_refused_then_and_at_each_start() {
    let (ended, went_on) = (history(), History::new());
    let (_, handover) = at_the_end(&ended);
    for height in [LAST.0, BLOCKS] {
        let mut rig = Rig::at(&went_on, height);
        assert!(rig.write([Write::Handovers(vec![handover.clone()])]));
        let entered = rig.replica.executor.enter_epoch(Carryover::default());
        assert!(matches!(entered, Err(Error::Forked(LAST))));
        let opened = open_replica(&went_on, &rig.store);
        assert!(matches!(opened, Err(Error::Forked(LAST))));
    }
}

/// The usual history, but for an empty block at height 33, which is its last.
fn short_fork() -> History {
    let mut fork = History::new();
    fork.blocks.truncate(32);
    let parent = fork.block(Height(32));
    let timestamp = parent.timestamp() + Duration::from_millis(1);
    fork.blocks.push(fork.network.block(parent.reference(), timestamp, &[]));
    fork
}

#[test]
fn h10_a_block_that_does_not_extend_the_ledger_is_an_error() {
    let (fork, history) = (short_fork(), History::new());
    let executed = Rig::at(&fork, 33).replica.executor.execute(history.block(Height(34)));
    assert!(matches!(executed, Err(Error::Forked(Height(33)))));
}

#[test]
fn h10_a_checkpoint_whose_history_does_not_lead_to_our_own_is_an_error() {
    let (fork, history) = (short_fork(), History::new());
    let peer = Rig::at(&history, BLOCKS);
    let mut rig = join(Rig { history: &history, ..Rig::at(&fork, 33) }, &peer);
    let id = FileId::chunk(&peer.cuts().into_iter().find(|it| it.last_height.0 >= 33).unwrap());
    let pages = peer.reader().history().shelf().pages(id, Caching::Allowed);
    rig.reader().history().shelf().copy_from(&pages).unwrap();
    assert!(matches!(rig.repairer.step(rig.now), Err(Error::Forked(Height(33)))));
}

/// Counts the committees that are built, and believes no signature.
struct CountsCommittees(Arc<AtomicUsize>);

impl Verifier for CountsCommittees {
    fn for_members(&self, _: &[Member]) -> Result<Box<dyn Verifier>, GenesisError> {
        self.0.fetch_add(1, SeqCst);
        Ok(Box::new(Self(self.0.clone())))
    }

    fn aggregate(&self, _: &[Signature]) -> Option<Signature> {
        None
    }

    fn verify(&self, _: &[Claim]) -> bool {
        false
    }

    fn verify_transfers(&self, _: &[Transfer]) -> bool {
        false
    }
}

/// One member can force 144 handovers a day, and each would add 16 ms to a start of 100 members.
#[test]
fn p6_a_start_builds_one_committee_however_many_handovers_there_have_been() {
    let network = TestNetwork::new(4);
    let identity = Identity { network: network.committee.network(), owner: 0 };
    let store = Store::open(Arc::new(MemoryDisk::new(0)), identity, Options::default()).unwrap();
    let mut epochs = Epochs::new(network.committee.clone());
    for height in 1..=20 {
        let handover = network.hand_over(epochs.newest(), height, &[0, 1, 2, 3], |_| ());
        store.put_handover(&handover).unwrap();
        epochs.extend(handover).unwrap();
    }
    let built = Arc::new(AtomicUsize::new(0));
    let founders = Committee::new(&network.genesis, Box::new(CountsCommittees(built.clone())));
    let chunks = tidewater_history::History::beside(&store, None);
    let replica = Replica::open(store, chunks, founders.into(), &network.opening_balances).unwrap();
    assert_eq!((replica.reader.epochs().newest().epoch(), built.load(SeqCst)), (Epoch(20), 1));
}

#[test]
fn w15_a_handover_that_is_left_only_in_memory_is_saved_again_by_a_review() {
    let (history, name) = (history(), "handover-0000000001");
    for is_gone in [true, false] {
        let (mut rig, handover) = at_the_end(&history);
        enter(&mut rig, &handover);
        let lost = if is_gone { rig.disk.remove(name) } else { rig.disk.tamper(name, Vec::clear) };
        lost.and_then(|()| rig.disk.sync_names()).unwrap();
        assert!(rig.stays());
        assert_eq!(rig.after_power_loss(0).store.epoch(), Epoch(1));
    }
}

#[test]
fn a3_retired_keys_cannot_seal_an_archive_beyond_their_epoch() {
    let (history, without_an_end) = (history(), History::new());
    let (handover, forger) = (at_the_end(&history).1, Rig::aged(&without_an_end));
    assert!(rebuilt(&forger, None).1 > LAST);
    assert!(rebuilt(&forger, Some(&handover)).1 <= LAST);
}

#[test]
fn a3_a_stop_between_a_handover_and_its_seal_leaves_every_block_and_batch_to_any_member() {
    let history = history();
    let (mut rig, handover) = at_the_end(&history);
    enter(&mut rig, &handover);
    rig.objects = Some(Arc::default());
    stop(&rig);
    let (store, _) = rebuilt(&rig, None);
    assert_eq!(store.root_height(), LAST);
    for block in &history.blocks[..LAST.0 as usize] {
        assert!(store.holds_block(block.height()));
        assert!(history.batches_of(block).iter().all(|batch| store.holds_batch(batch.digest())));
    }
}

/// No mark goes back to an ended epoch (S7), so the network can only go on from its last block.
#[test]
fn a3_a_crash_between_a_handover_and_its_seal_leaves_an_archive_that_reaches_the_handover() {
    let history = history();
    let mut rig = Rig::archiving(&history, Arc::default());
    rig.run_sealed_to(LAST.0 - 1);
    let (mut rig, handover) = execute_the_last(rig);
    (0..3).for_each(|_| rig.tend());
    enter(&mut rig, &handover);
    (0..3).for_each(|_| rig.tend());

    let (store, sealed) = rebuilt(&rig, None);
    assert!(store.root_height() == LAST && sealed > Height(0));
    let is_reached = (sealed.0 + 1..=LAST.0).all(|it| store.holds_block(Height(it)));
    assert!(is_reached, "the archive ends before the handover");
}

#[test]
fn a5_no_step_of_the_archiver_leaves_a_handover_without_its_blocks() {
    let history = history();
    let mut rig = Rig::archiving(&history, Arc::default());
    rig.run_to(LAST.0 - 1);
    rig.seal();
    let (mut rig, handover) = execute_the_last(rig);
    enter(&mut rig, &handover);
    let has_handover = |second| {
        rig.archiver.as_ref().unwrap().step(Duration::from_secs(second)).unwrap();
        rig.keep();
        let (store, sealed) = rebuilt(&rig, None);
        assert!((sealed.0 + 1..=store.root_height().0).all(|it| store.holds_block(Height(it))));
        store.root_height() == LAST
    };
    assert!((0..50).any(has_handover));
}

pub fn seal_and_go_on(rig: &mut Rig) {
    rig.keep();
    let vote = rig.replica.cutter.take_seal().unwrap().vote(Epoch(1));
    let seal = rig.history.network.certify_in(rig.reader().epochs().newest(), vote);
    assert!(rig.write([Write::Seal(Verified::assume(seal)), Write::Commit(next_commit(rig))]));
}

/// The archive is down until the new committee has sealed. Its seal can only follow its handover.
#[test]
fn a5_a_retired_key_is_kept_until_a_rebuild_gets_past_the_handover() {
    let history = history();
    for is_surveyed_in_between in [true, false] {
        let mut rig = Rig::archiving(&history, Arc::default());
        rig.run_sealed_to(20);
        rig.objects().faults.lock().is_unreachable = is_surveyed_in_between;
        rig.run_sealed_to(LAST.0 - 1);
        let (mut rig, handover) = execute_the_last(rig);
        enter(&mut rig, &handover);
        (0..3).filter(|_| is_surveyed_in_between).for_each(|_| rig.tend());
        seal_and_go_on(&mut rig);
        rig.objects().faults.lock().is_unreachable = false;

        let (archiver, mut steps_without_blocks) = (rig.archiver.as_ref().unwrap(), 0);
        for step in 0..100 {
            archiver.step(rig.now + Duration::from_secs(2 + step / 20 * 2)).unwrap();
            let (store, sealed) = rebuilt(&rig, None);
            let has_blocks = (sealed.0 + 1..=LAST.0).all(|it| store.holds_block(Height(it)));
            steps_without_blocks += u32::from(store.epoch() == Epoch(1) && !has_blocks);
            let reached = if has_blocks { store.epoch() } else { Epoch(0) };
            assert!(archiver.archived_epoch() <= reached, "the key goes too soon");
        }
        assert!(steps_without_blocks <= 1, "only the seal may follow the handover");
        assert_eq!(archiver.archived_epoch(), Epoch(1));
    }
}

#[test]
fn an_audit_passes_a_handover_from_a_checkpoint_before_it_or_at_it() {
    let shorter = Parameters { max_batch_lifetime_ms: 10_000, ..Parameters::for_committee_of(4) };
    let history = ended(History::heavy(), Change::SetParameters(shorter), Duration::from_millis(1));
    let TestNetwork { committee, opening_balances, .. } = &history.network;
    for archived_early in [0, LAST.0 - 1] {
        let mut rig = Rig::archiving(&history, Arc::default());
        rig.run_sealed_to(archived_early);
        rig.run_to(LAST.0 - 1);
        let (mut rig, handover) = execute_the_last(rig);
        enter(&mut rig, &handover);
        seal_and_go_on(&mut rig);
        rig.tend();
        rig.now += Duration::from_secs(600);
        rig.tend();

        let mut source = ArchivedHistory::open(rig.archive()).unwrap();
        let (kept, genesis) =
            (source.kept().unwrap(), || Audit::new(committee.clone(), opening_balances));
        assert_eq!(kept[0].cut.last_height == LAST, archived_early == 0);
        let whole = genesis().run(&mut source, LAST + 3, |_| {}).unwrap();
        assert_eq!(
            genesis().run_in_parts(&mut source, LAST + 3, (&kept, 9), |_| {}).unwrap(),
            whole
        );
        let audit = Audit::from_checkpoint(committee.clone(), &mut source, &kept[0]).unwrap();
        let rest = audit.run(&mut source, LAST + 3, |_| {}).unwrap();
        assert_eq!((rest.block, rest.epoch), (whole.block, Epoch(1)));

        let commit = history.network.commit(&next_commit(&rig).blocks).into_inner();
        let mut source = Usurped(source, commit);
        for parts in [1, 9] {
            let verdict = genesis().run_in_parts(&mut source, LAST + 3, (&kept, parts), |_| {});
            assert!(matches!(verdict.unwrap_err().finding, Finding::MissingHandover(_)));
        }
    }
}

/// It keeps quiet about the handover, and goes on with a commit of the retired committee.
struct Usurped(ArchivedHistory, Commit);

impl Source for Usurped {
    fn height(&mut self) -> Result<Height, SourceError> {
        self.0.height()
    }

    fn stretch(&mut self, first: Height) -> Result<Option<Stretch>, SourceError> {
        let Commit { blocks, proof } = self.1.clone();
        if first > LAST {
            return Ok(Some(Stretch { blocks, proof: Some(proof), ..Stretch::default() }));
        }
        Ok(self.0.stretch(first)?.map(|it| Stretch { sealed: None, ..it }))
    }

    fn handovers(&mut self, _: Epoch) -> Result<Vec<CertifiedHandover>, SourceError> {
        Ok(Vec::new())
    }

    fn batches(&mut self, digests: &[BatchDigest]) -> Result<Vec<Batch>, SourceError> {
        self.0.batches(digests)
    }
}

#[test]
fn a3_an_ending_that_overruns_its_epoch_is_not_spoiled_however_many_handovers_follow() {
    let history = history();
    let (mut rig, first) = at_the_end(&history);
    rig.objects = Some(Arc::default());
    stop(&rig);
    enter(&mut rig, &first);
    assert!(rig.write([Write::Commit(next_commit(&rig))]));
    let mut second = first.statement.clone();
    (second.epoch, second.last.height) = (Epoch(2), LAST + 50);
    let second = history.network.certify_in(rig.reader().epochs().newest(), second);
    rig.store.put_handover(&second).unwrap();
    let (chunks, founders) = (rig.reader().history().clone(), history.network.committee.clone());
    let spoiled =
        tidewater_replica::take_up_all(&rig.store, chunks.table(), &rig.archive(), founders, None);
    assert_eq!(spoiled.unwrap(), Vec::<String>::new());
}
