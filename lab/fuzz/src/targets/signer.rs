//! Frames between a validator and its signer. Each has one encoding, and gets one reply. No pledge
//! is signed unless the mark covers it.

use tidewater_ordering::{Anchor, Ground, MarkEntry, Pledge, Timeout};
use tidewater_protocol::{CommitVote, Expired, Kind, LinkKey, Rank, Round, Vote, codec};
use tidewater_signer::{Desk, Keys, Marks, Reply, Request, Step, take_frame};
use tidewater_testkit::START;

use super::proofs::NETWORK;

const CALLER: LinkKey = LinkKey([1; 32]);

fn frame(request: &Request) -> Vec<u8> {
    codec::encode(&codec::encode(request))
}

pub fn examples() -> Vec<Vec<u8>> {
    let committee = &NETWORK.committee;
    let block = NETWORK.block(committee.root(), START, &[]);
    let pledges = [
        Pledge::Vote(
            block.vote(),
            committee.root().digest,
            Ground::Certified(Vote::root(committee)),
        ),
        Pledge::CommitVote(CommitVote(block.reference())),
        Pledge::Timeout(Timeout { round: Round(1), highest: Rank::default() }),
    ];
    let entries = pledges
        .map(|it| Request::Enter(MarkEntry { pledge: Some(it), ..MarkEntry::default() }.into()));
    let handover = NETWORK.hand_over(committee, 1, &[1], |_| {});
    let others = [
        Request::Status,
        Request::Sign(vec![committee.message(&Expired { id: NETWORK.transfer(0, 1, 1).id() })]),
        Request::Sign(vec![committee.message(&block.vote())]),
        Request::AddKey(LinkKey([2; 32])),
        Request::Prove(vec![7; 9]),
        Request::AcceptLoss(7, Anchor::default()),
        Request::Follow(Step::Genesis(NETWORK.genesis.to_json())),
        Request::Follow(Step::Handover(handover.into())),
    ];
    let mut frames = Vec::from_iter(entries.iter().chain(&others).map(frame));
    frames.extend([frames[..6].concat(), frames[6..].concat()]);
    frames
}

pub fn run(input: &[u8]) -> bool {
    let _ = take_frame::<Reply>(&mut input.into());
    let mut received = input.into();
    let requests = Vec::from_iter(std::iter::from_fn(|| take_frame(&mut received).ok()?));
    if requests.is_empty() {
        return false;
    }
    assert!(input.starts_with(&Vec::from_iter(requests.iter().flat_map(frame))));

    let (folder, mut keys) = (tempfile::tempdir().expect("there is room"), Keys::new([3; 32]));
    keys.add(CALLER, Some([4; 32])).expect("they are in memory");
    Marks::create(folder.path(), &keys).expect("the disk is sound");
    let marks = Marks::open(folder.path(), &keys).expect("the disk is sound");
    let (desk, network) = (Desk::new(keys, marks), NETWORK.committee.network());
    let Ok(replies) = desk.answer(CALLER, network, &requests) else { return true };
    assert_eq!(replies.len(), requests.len());
    let kind_at = codec::encoded_size(&(network, NETWORK.committee.epoch()));
    let pledges = [Kind::Vote, Kind::CommitVote, Kind::Timeout].map(|kind| kind as u8);
    for answered in requests.iter().zip(replies) {
        match answered {
            (Request::Sign(messages), Reply::Signatures(signed)) if !signed.is_empty() => {
                assert!(messages.iter().all(|message| !pledges.contains(&message[kind_at])));
            }
            (Request::Enter(entry), Reply::Status(status, Some(_))) => {
                assert_eq!((status.mark.epoch, status.mark.reach), (entry.epoch, entry.reach));
            }
            _ => {}
        }
    }
    true
}
