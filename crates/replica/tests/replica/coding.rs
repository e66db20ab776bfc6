//! A copy goes only when it may, and a validator declares only pieces that it has (W18, W20).

use std::sync::Arc;
use std::time::Duration;

use tidewater_history::{FileId, pieces};
use tidewater_lab_disk::{MemoryDisk, MemoryObjects};
use tidewater_protocol::{
    AddedParameter, Batch, Change, Commit, CommitVote, Height, KeptPieces, Parameters, Timestamp,
    ValidatorIndex, Verified,
};
use tidewater_replica::{Coder, CodingWork};
use tidewater_storage::Options;
use tidewater_testkit::TestNetwork;
use tidewater_validator::Write;

use crate::handovers::{LAST, ended, enter, execute_the_last};
use crate::history::{BLOCKS, History};
use crate::rig::Rig;

pub const CODED: u64 = 8;
const AGREED: Height = Height(BLOCKS - 1);

pub fn coding() -> Parameters {
    TestNetwork::with_cuts(4, 700).genesis.parameters.with(AddedParameter::CodeAfterMs, 40_000)
}

/// Of all members but the first.
pub fn declarations(network: &TestNetwork, cut_count: u64, now: Timestamp) -> Batch {
    let kept = KeptPieces::new((0..100).collect(), cut_count, &[]);
    let keeps = |member| network.keeps(member, kept, now + Duration::from_secs(5));
    network.batch(0, now, &Vec::from_iter(network.genesis.validators[1..].iter().map(keeps)))
}

pub fn history() -> History {
    agreed(History::of(TestNetwork::with(4, 10, coding())))
}

/// Near its end, the other three members declare their pieces of the first cuts.
pub fn agreed(mut history: History) -> History {
    let (network, old) = (&history.network, history.blocks.split_off(AGREED.0 as usize - 1));
    let now = old[0].timestamp();
    let batch = declarations(network, CODED, now);
    let batches = [history.batches_of(&old[0]), vec![batch.clone()]].concat();
    let agreed = network.block(history.block(AGREED - 1).reference(), now, &batches);
    let last = network.block(agreed.reference(), old[1].timestamp(), &[]);
    history.blocks.extend([agreed, last]);
    history.batches.insert(batch.digest(), batch);
    history
}

pub struct Member<'a> {
    pub rig: Rig<'a>,
    pub coder: Coder,
    index: usize,
}

impl<'a> Member<'a> {
    pub fn of(rig: Rig<'a>, index: usize) -> Self {
        rig.reader().set_link_keys(vec![rig.history.network.genesis.validators[index].link_key]);
        Self { coder: rig.replica.keeper.coder(), rig, index }
    }

    fn empty(history: &'a History, index: usize, history_per_checkpoint: u64) -> Self {
        let options =
            Options { cache_bytes: 0, kept_segments: 1, history_per_checkpoint, ..Options::tiny() };
        Self::of(
            Rig::open_archiving(history, MemoryDisk::new(0), options, Some(Arc::default())),
            index,
        )
    }

    /// It has all blocks before the agreement, and its coder has not run.
    pub fn new(history: &'a History, index: usize, history_per_checkpoint: u64) -> Self {
        let mut member = Self::empty(history, index, history_per_checkpoint);
        member.rig.run_sealed_to(AGREED.0 - 1);
        member
    }

    pub fn coded(history: &'a History, index: usize) -> Self {
        let mut member = Self::new(history, index, 1);
        member.rig.run_sealed_to(BLOCKS);
        member.work(5, None);
        assert_eq!((member.dropped(), member.declared()), (Vec::from_iter(0..CODED), Some(CODED)));
        member
    }

    /// Its archive has all its pieces, and all copies still. Its coder has yet to run.
    pub fn about_to_drop(history: &'a History, model: &Self) -> Self {
        let mut member = Self::new(history, model.index, 1);
        member.rig.run_sealed_to(BLOCKS);
        let pieces = model
            .objects()
            .objects
            .lock()
            .clone()
            .into_iter()
            .filter(|it| it.0.contains("/pieces/"));
        member.objects().objects.lock().extend(pieces);
        let mut member = member.after_power_loss();
        member.rig.tend();
        assert_eq!((member.dropped(), member.declared()), (Vec::new(), Some(CODED)));
        member
    }

    pub fn after_power_loss(self) -> Self {
        let mut rig = self.rig.after_power_loss(0);
        rig.run_to(BLOCKS);
        Self::of(rig, self.index)
    }

    pub fn objects(&self) -> Arc<MemoryObjects> {
        self.rig.objects()
    }

    pub fn work(&mut self, seconds: u64, peer: Option<&Self>) {
        for _ in 0..seconds {
            self.rig.tend();
            while self.coder.step(self.rig.now).is_ok_and(|work| work != CodingWork::None) {}
            let gatherer = self.rig.reader().history().gatherer();
            for (asked, request) in gatherer.take_requests(self.rig.now) {
                let holder = [Some(&*self), peer]
                    .into_iter()
                    .flatten()
                    .find(|it| asked == ValidatorIndex(it.index as u16));
                let slices = holder.map(|it| it.rig.reader().history().slices(request));
                gatherer.deliver(asked, request, slices.unwrap_or_default());
            }
        }
    }

    pub fn dropped(&self) -> Vec<u64> {
        let (archived, cuts) = (self.rig.archive().list_chunks(0).unwrap(), self.rig.cuts());
        let is_gone =
            |id: &FileId| !archived.contains(id) && !self.rig.reader().history().shelf().has(*id);
        cuts.iter().map(FileId::chunk).filter(is_gone).map(|id| id.number.0).collect()
    }

    pub fn declared(&self) -> Option<u64> {
        self.rig.reader().kept_pieces().map(|it| it.cut_count)
    }

    fn piece_name(&self, cut: usize) -> String {
        let piece = self.rig.reader().duty().pieces.iter().last().unwrap();
        pieces::name(FileId::chunk(&self.rig.cuts()[cut]), piece)
    }
}

#[test]
fn w18_members_declare_a_step_alike_and_drop_nothing_until_a_quorum_has() {
    let history = history();
    let declared = [0, 1].map(|index| {
        let mut member = Member::new(&history, index, 1);
        assert_eq!(member.declared(), Some(0));
        member.work(5, None);
        assert_eq!(member.dropped(), [0u64; 0]);
        member.rig.reader().kept_pieces().map(|it| (it.cut_count, it.digest)).unwrap()
    });
    assert!(declared[0].0 > 0 && declared[0] == declared[1]);
}

#[test]
fn x4_a_copy_stays_while_clients_may_still_repeat_its_transfers() {
    let parameters = Parameters { max_deadline_ahead_ms: 50_000, ..coding() };
    let history = agreed(History::of(TestNetwork::with(4, 10, parameters.clone())));
    let options = Options {
        kept_segments: 1,
        history_per_checkpoint: 1,
        copies_outlast_deadlines: Options::default().copies_outlast_deadlines,
        ..Options::tiny()
    };
    let rig = Rig::open_archiving(&history, MemoryDisk::new(0), options, Some(Arc::default()));
    let mut member = Member::of(rig, 0);
    member.rig.run_sealed_to(BLOCKS);
    member.work(5, None);
    let since = member.rig.reader().head().timestamp - parameters.max_deadline_ahead();
    let past = member.rig.cuts().iter().filter(|it| it.last_timestamp < since).count() as u64;
    assert!((1..CODED).contains(&past));
    assert_eq!((member.dropped(), member.declared()), (Vec::from_iter(0..past), Some(CODED)));
}

#[test]
fn w18_a_copy_stays_if_a_piece_or_the_checkpoint_is_spoiled_or_the_archive_is_not_marked() {
    let history = history();
    let model = Member::coded(&history, 0);
    for (spoiled, most_dropped) in
        [(Some(model.piece_name(3)), 3), (Some("/state/".into()), 0), (None, 0)]
    {
        let mut member = Member::about_to_drop(&history, &model);
        let objects = member.objects();
        objects.warm_cache();
        spoiled.iter().for_each(|name| objects.tamper(name, |bytes| bytes[2_000] ^= 1));
        if spoiled.is_none() {
            *objects.hidden.lock() = objects.objects.lock().clone();
            objects.faults.lock().unmounted.extend([true; 100_000]);
        }
        (0..500).for_each(|second| _ = member.coder.step(Duration::from_secs(second)));
        assert_eq!(member.dropped(), Vec::from_iter(0..most_dropped), "{spoiled:?}");
    }
}

#[test]
fn w18_the_chunks_that_a_rebuild_would_replay_stay_whole() {
    let history = history();
    for kept in [None, Some(0)] {
        let mut member = Member::new(&history, 0, 1);
        member.rig.run_sealed_to(BLOCKS);
        member.rig.archiver = None;
        let mut all =
            Vec::from_iter(member.rig.archive().checkpoints().unwrap().map(Result::unwrap));
        all.reverse();
        let end = kept.map_or(0, |index| all.remove(index).0.next().0);
        member
            .objects()
            .objects
            .lock()
            .retain(|name, _| all.iter().all(|it| !name.ends_with(&it.1)));
        member.work(5, None);
        assert!(end < CODED);
        assert_eq!((member.dropped(), member.declared()), (Vec::from_iter(0..end), Some(CODED)));
    }
}

#[test]
fn w20_nothing_is_declared_or_dropped_while_the_archive_spoils_what_it_takes() {
    let history = history();
    let mut member = Member::new(&history, 0, 1);
    member.rig.run_sealed_to(BLOCKS);
    member.objects().faults.lock().is_careless = true;
    member.work(9, None);
    assert!(member.dropped().is_empty() && member.declared() <= Some(0) && !member.rig.is_whole());
    member.objects().faults.lock().is_careless = false;
    member.work(9, None);
    assert!(member.dropped().len() as u64 == CODED && member.rig.is_whole());
}

#[test]
fn w20_a_lost_piece_is_not_declared_until_it_is_rebuilt_from_the_others() {
    let history = history();
    for is_missing in [true, false] {
        let mut member = Member::coded(&history, 0);
        let (name, objects) = (member.piece_name(5), member.objects());
        let before = objects.objects.lock().clone();
        objects.tamper(&name, |bytes| bytes[2_000] ^= 1);
        if is_missing {
            objects.objects.lock().retain(|it, _| !it.ends_with(&name));
            assert!(!member.rig.stays());
        } else {
            let mut scrubber = member.rig.replica.keeper.scrubber(1);
            (0..200).for_each(|second| _ = scrubber.step(Duration::from_secs(second)));
        }
        assert!(member.declared() == Some(5) && !member.rig.is_whole());
        member.work(30, None);
        assert!(member.declared() == Some(CODED) && member.rig.is_whole());
        assert!(*objects.objects.lock() == before && member.dropped().len() as u64 == CODED);
    }
}

#[test]
fn w19_a_member_without_any_piece_answers_every_read_from_one_peers_and_gets_its_own_back() {
    let history = history();
    let [member, peer] = [0, 1].map(|index| Member::coded(&history, index));
    let (objects, mut member) = (member.objects(), member.after_power_loss());
    let before = objects.objects.lock().clone();
    objects.objects.lock().retain(|name, _| !name.contains("/pieces/"));
    assert_eq!(member.declared(), Some(0));
    member.work(30, None);
    assert!(!member.rig.reads_all() && member.declared() <= Some(0));

    objects.faults.lock().is_full = true;
    assert!((0..90).any(|_| {
        member.work(1, Some(&peer));
        member.rig.reads_all()
    }));
    assert!(member.declared() <= Some(0) && !member.rig.is_whole());
    objects.faults.lock().is_full = false;
    member.work(60, Some(&peer));
    // The start has added the blocks after the last seal.
    objects.objects.lock().retain(|name, _| !name.contains("/endings/"));
    assert!(member.rig.is_whole() && *objects.objects.lock() == before);
    assert_eq!((member.dropped(), member.declared()), (Vec::from_iter(0..CODED), Some(CODED)));
}

#[test]
fn without_the_vote_no_declaration_makes_a_member_code_or_drop_anything() {
    let history = agreed(History::new());
    let mut member = Member::new(&history, 0, 1);
    member.rig.run_sealed_to(BLOCKS);
    let before = member.objects().objects.lock().clone();
    member.work(5, None);
    assert!(member.declared().is_none() && *member.objects().objects.lock() == before);
    member.rig.assert_stands_alone();
}

#[test]
fn x3_a_member_whose_archive_has_gone_takes_its_word_back_before_it_has_another() {
    let history = history();
    let mut member = Member::coded(&history, 0);
    for (is_gone, cut_count) in [(true, 0), (false, CODED)] {
        member.objects().faults.lock().is_unreachable = is_gone;
        member.rig.now += Duration::from_secs(600);
        member.work(5, None);
        assert_eq!(member.declared(), Some(cut_count));
    }
}

/// If all data folders were lost before then, the vote would be undone, and nobody would seek pieces.
#[test]
fn w18_no_copy_goes_until_the_archive_has_the_handover_that_dealt_the_pieces() {
    let history = ended(History::new(), Change::SetParameters(coding()), Duration::from_millis(1));
    let (mut rig, network) = (Member::empty(&history, 0, 1).rig, &history.network);
    rig.run_sealed_to(LAST.0 - 1);
    let archiver = rig.archiver.take();
    let (mut rig, handover) = execute_the_last(rig);
    enter(&mut rig, &handover);

    let now = history.block(LAST).timestamp() + Duration::from_secs(60);
    let batch = declarations(network, 2, now);
    let block = network.block(history.block(LAST).reference(), now, std::slice::from_ref(&batch));
    let proof = network.certify_in(rig.reader().epochs().newest(), CommitVote(block.reference()));
    let commit = Verified::assume(Commit { blocks: vec![block.clone()], proof });
    assert!(rig.write([Write::Batch(batch), Write::Commit(commit)]));
    rig.replica.executor.execute(block).unwrap();

    let mut member = Member::of(rig, 0);
    member.work(5, None);
    assert_eq!((member.dropped(), member.declared()), (Vec::new(), Some(2)));
    member.rig.archiver = archiver;
    member.work(5, None);
    assert_eq!(member.dropped(), [0, 1]);
}

/// As after a restore, or after `accept-loss` has undone the step.
#[test]
fn w19_a_log_that_has_forgotten_a_step_gets_its_copies_back_from_the_pieces() {
    let history = history();
    let [model, peer] = [0, 1].map(|index| Member::coded(&history, index));
    let mut member = Member::new(&history, 0, 1);
    let mut objects = model.objects().objects.lock().clone();
    objects.retain(|name, _| !name.contains("/pieces/0"));
    *member.objects().objects.lock() = objects;
    assert!(member.dropped().len() as u64 == CODED && !member.rig.stays());
    member.work(90, Some(&peer));
    assert!(member.dropped().is_empty() && member.rig.is_whole());
}

/// A newcomer that catches up learns of its pieces before its cutter has made the last coded chunk.
#[test]
fn w20_no_piece_is_declared_of_a_coded_cut_that_the_table_still_lacks() {
    let mut history = History::of(TestNetwork::with(4, 10, coding()));
    let end = Rig::at(&history, 20).cuts()[0].last_height;
    let (network, now) = (&history.network, history.block(end.next()).timestamp());
    let batch = declarations(network, 1, now);
    history.blocks[end.0 as usize] =
        network.block(history.block(end).reference(), now, std::slice::from_ref(&batch));
    history.batches.insert(batch.digest(), batch);

    let mut rig = Rig::archiving(&history, Arc::default());
    for height in (1..=end.next().0).map(Height) {
        assert!(rig.store_block(height));
        rig.execute_and_certify(height);
    }
    let mut member = Member::of(rig, 0);
    while member.rig.repairer.step(member.rig.now).unwrap() {}
    assert_eq!((member.rig.reader().duty().coded, member.declared()), (1, Some(0)));
    member.work(2, None);
    assert!(member.declared() == Some(1) && member.rig.stays());
}
