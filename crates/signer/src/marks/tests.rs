use std::fs::{self, File};

use tempfile::TempDir;
use tidewater_ordering::{Ground, MarkEntry, Past, Pledge, Timeout};
use tidewater_protocol::{
    BlockDigest, BlockRef, Digest, Epoch, Height, LinkKey, Rank, Round, Vote,
};
use tidewater_testkit::TestNetwork;

use super::*;
use crate::{Desk, Request};

fn network() -> NetworkId {
    TestNetwork::new(1).committee.network()
}

fn at(epoch: u32) -> Mark {
    Mark::entering(Anchor { epoch: Epoch(epoch), hash: Digest([epoch as u8; 32]) })
}

/// A signer's folder, with the mark of keys that have never signed.
struct Folder(TempDir, Keys);

impl Folder {
    fn new() -> Self {
        let folder = Self(tempfile::tempdir().unwrap(), Keys::new([1; 32]));
        Marks::create(folder.0.path(), &folder.1).unwrap();
        folder
    }

    fn open(&self) -> Marks {
        Marks::open(self.0.path(), &self.1).unwrap()
    }

    fn bytes(&self) -> Vec<u8> {
        fs::read(self.0.path().join(Marks::FILE)).unwrap()
    }

    fn put(&self, bytes: &[u8]) {
        fs::write(self.0.path().join(Marks::FILE), bytes).unwrap();
    }
}

fn raise(marks: &mut Marks, mark: Mark) {
    marks.set(network(), mark).unwrap();
    marks.sync().unwrap();
}

#[test]
fn s7_damage_to_one_slot_cannot_lower_the_mark_and_to_both_loses_it() {
    let folder = Folder::new();
    assert_eq!(folder.open().get(network()), Mark::default());
    (1..=3).for_each(|epoch| raise(&mut folder.open(), at(epoch)));
    let sound = folder.bytes();
    for (places, is_lost) in [(&[50][..], false), (&[4_146], false), (&[50, 4_146], true)] {
        let mut bytes = sound.clone();
        places.iter().for_each(|&place| bytes[place] ^= 1);
        folder.put(&bytes);
        let found = folder.open().get(network());
        assert!(if is_lost { found.loss.is_some() } else { found == at(3) }, "{found:?}");
    }
}

#[test]
fn s7_a_torn_write_leaves_the_mark_before_it() {
    let folder = Folder::new();
    raise(&mut folder.open(), at(1));
    let before = folder.bytes();
    raise(&mut folder.open(), at(2));
    let after = folder.bytes();
    for written_bytes in [1, 33, 45] {
        let (mut torn, range) = (before.clone(), 4_096..4_096 + written_bytes);
        torn[range.clone()].copy_from_slice(&after[range]);
        folder.put(&torn);
        assert_eq!(folder.open().get(network()), at(1));
    }
}

#[test]
fn s8_an_empty_file_or_another_signers_is_a_new_loss_at_each_start() {
    let folder = Folder::new();
    let strangers = Marks::open(folder.0.path(), &Keys::new([2; 32])).unwrap().get(network());
    folder.put(&[]);
    let first = folder.open().get(network());
    raise(&mut folder.open(), at(2).lost(first.loss.unwrap()));
    let second = folder.open().get(network());
    assert!(strangers.loss.is_some() && second.loss.is_some() && second.loss != first.loss);
    assert_eq!(second.anchor, at(2).anchor);
}

#[test]
fn s8_an_inherited_mark_is_lost_whatever_its_age_and_replaces_none() {
    let former = Folder::new();
    let of_the_ceremony = former.bytes();
    raise(&mut former.open(), at(1));
    for (bytes, least) in [(former.bytes(), 1), (of_the_ceremony, 0)] {
        let heir = Folder(tempfile::tempdir().unwrap(), Keys::new([2; 32]));
        let inherit =
            || Marks::inherit(heir.0.path(), &heir.1, &bytes, former.1.link_seed).unwrap();
        inherit();
        let found = heir.open().get(network());
        assert!(found.loss.is_some(), "the old mark counts");
        assert_eq!(found.anchor, at(least).anchor);
        raise(&mut heir.open(), at(2));
        inherit();
        assert_eq!(heir.open().get(network()), at(2));
    }
}

#[test]
fn s7_no_loss_is_accepted_in_an_ended_epoch_or_on_another_chain() {
    let folder = Folder::new();
    let mut marks = folder.open();
    raise(&mut marks, at(2).lost(7));
    for anchor in [at(1).anchor, Anchor { hash: Digest([9; 32]), ..at(2).anchor }] {
        marks.accept_loss(network(), 7, anchor).unwrap();
        assert_eq!(marks.get(network()), at(2).lost(7));
    }
}

#[test]
fn s10_keys_have_a_mark_in_each_network_and_no_caller_crowds_one_out() {
    let (folder, caller) = (Folder::new(), LinkKey([3; 32]));
    raise(&mut folder.open(), at(1));
    let mut keys = folder.1.clone();
    keys.add(caller, Some([4; 32])).unwrap();
    let desk = Desk::new(keys, folder.open());
    let pledge = Some(Pledge::Timeout(Timeout { round: Round(1), highest: Rank::default() }));
    let enter = [Request::Enter(MarkEntry { pledge, ..MarkEntry::default() }.into())];
    let others = (2..=MAX_NETWORKS + 2).map(|it| TestNetwork::new(it).committee.network());
    let replies = others.flat_map(|it| desk.answer(caller, it, &enter)).flatten();
    let signed = replies.flat_map(crate::Reply::into_signatures).count();
    drop(desk);
    assert_eq!((folder.open().get(network()), signed), (at(1), MAX_NETWORKS - 1));
}

#[test]
fn a_second_signer_does_not_start_on_the_same_mark() {
    let folder = Folder::new();
    let _first = folder.open();
    let error = Marks::open(folder.0.path(), &folder.1).err().unwrap();
    assert_eq!(error.kind(), io::ErrorKind::ResourceBusy);
}

#[test]
fn s10_nothing_is_signed_or_said_while_the_mark_cannot_be_written() {
    let (folder, caller) = (Folder::new(), LinkKey([3; 32]));
    let mut keys = folder.1.clone();
    keys.add(caller, Some([4; 32])).unwrap();
    let desk = Desk::new(keys, folder.open());
    let pledge = Some(Pledge::Timeout(Timeout { round: Round(1), highest: Rank::default() }));
    let enter = [Request::Enter(MarkEntry { pledge, ..MarkEntry::default() }.into())];
    let read_only = File::open(folder.0.path().join(Marks::FILE)).unwrap();
    let writable = std::mem::replace(&mut desk.marks.lock().file.file, read_only);
    assert!(desk.answer(caller, network(), &enter).is_err());
    assert!(desk.answer(caller, network(), &enter).is_err());
    assert!(desk.answer(caller, network(), &[Request::Status]).is_err());
    desk.marks.lock().file.file = writable;
    let reply = desk.answer(caller, network(), &enter).unwrap().remove(0);
    assert_eq!(reply.into_signatures().len(), 1);
}

/// A power cut can undo the copy, which is not synced.
#[test]
fn s7_of_two_sound_slots_the_later_counts() {
    let folder = Folder::new();
    let [old, new] = [1, 2].map(|epoch| {
        raise(&mut folder.open(), at(epoch));
        folder.bytes()
    });
    for (first, second) in [(&old, &new), (&new, &old)] {
        folder.put(&[&first[..4_096], &second[4_096..]].concat());
        assert_eq!(folder.open().get(network()), at(2));
    }
}

/// A release that could not read the last one's marks would make every validator forget at once.
#[test]
fn a_slot_keeps_its_format() {
    let block =
        |height| BlockRef { round: Round(5), height: Height(height), digest: BlockDigest([6; 32]) };
    let vote = |height| Vote {
        block: block(height),
        closes_round: false,
        ..Vote::root(&TestNetwork::new(1).committee)
    };
    let pledge = Some(Pledge::Vote(vote(8), block(7).digest, Ground::Certified(vote(7))));
    let entry = MarkEntry { epoch: Epoch(3), anchor: at(3).anchor, pledge, ..MarkEntry::default() };
    let folder = Folder::new();
    let mut marks = folder.open();
    marks
        .set(NetworkId::deserialize(&mut &[9; 32][..]).unwrap(), at(3).after(&entry).unwrap())
        .unwrap();
    marks.sync().unwrap();
    assert_eq!(
        Digest::sha256(&folder.bytes()).to_string(),
        "666804c60b98d3b69cd4bc073de844fca0fedabe6adf3a8fa4da9a18c82f3f8e"
    );
}

/// Signs a vote for an ordinary block of epoch 1, which has this timestamp.
fn vote_in_epoch_1(desk: &Desk, caller: LinkKey, timestamp: Timestamp) {
    let root = Vote::root(&TestNetwork::new(1).committee);
    let block =
        |height| BlockRef { round: Round(5), height: Height(height), digest: BlockDigest([6; 32]) };
    let vote = |height| Vote { block: block(height), closes_round: false, timestamp, ..root };
    let pledge = Some(Pledge::Vote(vote(8), block(7).digest, Ground::Certified(vote(7))));
    let entry = MarkEntry { epoch: Epoch(1), anchor: at(1).anchor, pledge, ..MarkEntry::default() };
    let reply = desk.answer(caller, network(), &[Request::Enter(entry.into())]).unwrap().remove(0);
    assert_eq!(reply.into_signatures().len(), 1);
}

fn desk_of(folder: &Folder, marks: Marks) -> (Desk, LinkKey) {
    let (mut keys, caller) = (folder.1.clone(), LinkKey([3; 32]));
    keys.add(caller, Some([4; 32])).unwrap();
    (Desk::new(keys, marks), caller)
}

#[test]
fn s14_an_abandoned_networks_mark_keeps_no_record_of_a_loss() {
    for is_named in [true, false] {
        let folder = Folder::new();
        let mut marks = folder.open();
        marks.set(TestNetwork::new(2).committee.network(), Mark::default()).unwrap();
        let record = LeftOut {
            epoch: Epoch(0),
            handover: Digest([7; 32]),
            members: Default::default(),
            drop_id: None,
            acceptance: None,
            lineage: None,
            voted_until: None,
        };
        marks.leave_out(network(), &record).unwrap();
        let (mut desk, caller) = desk_of(&folder, marks);
        desk.network = is_named.then(network);
        vote_in_epoch_1(&desk, caller, Timestamp(1));
        assert_eq!(desk.marks.lock().left_out(network()).unwrap(), None);
    }
}

#[test]
fn s14_the_time_of_an_epochs_first_vote_is_noted_however_small_its_step() {
    let (folder, loss_block) = (Folder::new(), Timestamp(5_000_000));
    let mut marks = folder.open();
    marks.time.raise(network(), loss_block);
    let (desk, caller) = desk_of(&folder, marks);
    vote_in_epoch_1(&desk, caller, Timestamp(loss_block.0 + 1));
    assert!(TimeFile::of(folder.0.path()).get(network()) > loss_block);
}

/// A member's new machine is a guest, and shares the signer with the present one.
#[test]
fn s9_a_guests_entry_does_not_end_the_epoch_of_a_member_with_the_same_signer() {
    for does_member_return in [true, false] {
        let folder = Folder::new();
        let mut marks = folder.open();
        marks.give_up().unwrap();
        let ((desk, member), guest) = (desk_of(&folder, marks), LinkKey([5; 32]));
        desk.keys.write().add(guest, Some([6; 32])).unwrap();
        let ask = |caller, request| {
            desk.answer(caller, network(), &[request]).unwrap().remove(0).into_mark().unwrap()
        };
        let known_loss = ask(guest, Request::Status).loss;
        let current = MarkEntry { known_loss, is_current: true, ..MarkEntry::default() };
        let guests = MarkEntry { epoch: Epoch(1), ..current };
        assert_eq!(ask(guest, Request::Enter(guests.into())).past_in(Epoch(1)), Past::default());
        assert_eq!(ask(member, Request::Status).past_in(Epoch(0)), Past::Unknown);
        if does_member_return {
            let renewed = ask(member, Request::Enter(current.into()));
            assert_eq!(renewed.past_in(Epoch(0)), Past::default());
            assert_eq!(ask(guest, Request::Status), renewed);
        }
        vote_in_epoch_1(&desk, guest, Timestamp(1));
        assert_eq!(ask(member, Request::Status).past_in(Epoch(0)), Past::Ended);
        assert_eq!(ask(member, Request::Status), ask(guest, Request::Status));
    }
}

#[test]
fn s14_only_a_certified_block_moves_the_time_also_across_a_restart() {
    let (folder, root) = (Folder::new(), Vote::root(&TestNetwork::new(1).committee));
    let at = |round: u64, twin, hours: u64| {
        let (height, digest) = (Height(round), BlockDigest([twin; 32]));
        let timestamp = Timestamp(hours * 3_600_000_000);
        Vote { block: BlockRef { round: Round(round), height, digest }, timestamp, ..root }
    };
    let candidate = |vote, parent: Vote| {
        let timeout = Timeout { round: parent.block.round, highest: parent.block.rank() };
        Pledge::Vote(vote, parent.block.digest, Ground::Recovery { parent, timeout })
    };
    let commit_vote = |it: Vote| Pledge::CommitVote(tidewater_protocol::CommitVote(it.block));
    let time_after = |pledges: &[Pledge]| {
        let (desk, caller) = desk_of(&folder, folder.open());
        for pledge in pledges.iter().copied().map(Some) {
            let entry = Request::Enter(MarkEntry { pledge, ..MarkEntry::default() }.into());
            let reply = desk.answer(caller, network(), &[entry]).unwrap().remove(0);
            assert_eq!(reply.into_signatures().len(), 1);
        }
        drop(desk);
        folder.open().time.get(network()).0 / 3_600_000_000
    };
    let (parent, own, winner, ahead) = (at(1, 0, 1), at(2, 1, 9), at(2, 2, 1), at(3, 3, 5));
    assert_eq!(time_after(&[candidate(own, parent), commit_vote(winner)]), 1);
    assert_eq!(time_after(&[candidate(ahead, winner), commit_vote(ahead)]), 5);
}

#[test]
fn h11_the_largest_record_of_a_loss_fits_its_file() {
    let (folder, acceptance) =
        (Folder::new(), crate::Acceptance { id: 1, kept: Default::default() });
    let (accepted_at, ancestors) = (Timestamp(1), vec![acceptance; 16]);
    let record = LeftOut {
        epoch: Epoch(0),
        handover: Digest([7; 32]),
        members: (0..333).map(|it| tidewater_protocol::ValidatorIndex(3 * it)).collect(),
        drop_id: Some(1),
        acceptance: Some(acceptance),
        lineage: Some(crate::Lineage { accepted_at, is_first: false, ancestors }),
        voted_until: Some((network(), Timestamp(0))),
    };
    let mut marks = folder.open();
    marks.leave_out(network(), &record).unwrap();
    assert_eq!(marks.left_out(network()).unwrap(), Some(record));
}
