use tidewater_protocol::{BlockHeader, CommitVote, Recipients, Uptime};
use tidewater_testkit::{START, START_UPTIME, TestNetwork};

use super::*;
use crate::{Action, Job, Message, Write};

struct Script {
    network: TestNetwork,
    commits: Vec<Commit>,
    requester: Requester,
    committed: Height,
    now: Uptime,
    actions: Vec<Action>,
}

impl Script {
    /// A validator at `committed`, in a network that has committed five blocks.
    fn new(committed: u64) -> Self {
        let network = TestNetwork::new(10);
        let mut parent = network.committee.root();
        let commit = |_| {
            let block = network.block(parent, START, &[]);
            parent = block.reference();
            network.commit(&[block]).into_inner()
        };
        let commits = (0..5).map(commit).collect();
        let requester = Requester::new(&network.committee, ValidatorIndex(0));
        let committed = Height(committed);
        Self { network, commits, requester, committed, now: START_UPTIME, actions: Vec::new() }
    }

    /// Waits for the next attempt, and gives whom it asks for what.
    fn asks(&mut self) -> Option<(Vec<ValidatorIndex>, Height)> {
        self.now = self.requester.next_wake();
        self.requester.tick(self.now, self.committed, &mut self.actions);
        match self.actions.pop()? {
            Action::Send {
                to: Recipients::Some(peers),
                message: Message::CatchUp(CatchUpMessage::Request(from)),
            } => Some((peers, from)),
            other => panic!("unexpected {other:?}"),
        }
    }

    /// Delivers a reply, and gives the height reached.
    fn hears(&mut self, peer: ValidatorIndex, commits: Vec<Commit>) -> u64 {
        self.requester.on_reply(self.now, peer, commits, self.committed, &mut self.actions);
        if let Some(Action::Run(Job::Chain(check))) = self.actions.pop() {
            let checked = check.run(&self.network.committee);
            let news =
                self.requester.on_checked(self.now, checked, self.committed, &mut self.actions);
            self.committed = news.last().map_or(self.committed, |commit| commit.tip().height);
        }
        self.committed.0
    }
}

#[test]
fn a_validator_asks_until_it_reaches_the_proven_height() {
    let mut script = Script::new(1);
    script.requester.on_behind(START_UPTIME, Height(5));
    let (first, from) = script.asks().unwrap();
    assert_eq!((first.len(), from), (1, Height(2)));
    assert_eq!(script.hears(first[0], script.commits[..3].to_vec()), 3);

    let (second, from) = script.asks().unwrap();
    assert_eq!((second.len(), from), (1, Height(4)));
    assert_ne!(first, second);
    assert_eq!(script.hears(second[0], script.commits[3..].to_vec()), 5);
    assert_eq!(script.asks(), None);
}

#[test]
fn c4_a_member_that_can_be_spared_asks_for_no_more_copies_while_over_f_peers_owe_one() {
    let asked = [false, true].map(|is_spare| {
        let mut script = Script::new(0);
        script.requester.is_spare = is_spare;
        script.requester.on_behind(START_UPTIME, Height(5));
        [(); 9].map(|()| script.asks().map_or(0, |(peers, _)| peers.len()))
    });
    assert_eq!(asked[0][..4], [1, 3, 9, 9]);
    assert_eq!(asked[1][..8], [1, 3, 0, 0, 0, 0, 0, 0]);
    assert!(asked[1][8] > 0, "the replies may have been lost");
}

/// CometBFT's ASA-2025-001: block sync believed the height that a peer claimed.
#[test]
fn a_peer_is_believed_only_with_a_quorums_proof() {
    let mut script = Script::new(0);
    script.requester.on_behind(START_UPTIME, Height(5));
    script.asks();
    let (peers, _) = script.asks().unwrap();

    let mut forged = script.commits.clone();
    forged[4].proof = script.network.signed_by(CommitVote(forged[4].tip()), peers.clone());
    assert_eq!(script.hears(peers[0], forged), 0);
    assert_eq!(script.hears(peers[1], script.commits[1..].to_vec()), 0, "it leaves a gap");
    assert_eq!(script.hears(peers[1], script.commits.clone()), 0, "it has had its turn");
    assert_eq!(script.hears(ValidatorIndex(0), script.commits.clone()), 0, "it was not asked");
    assert_eq!(script.hears(peers[2], script.commits.clone()), 5);
}

#[test]
fn a_damaged_commit_is_written_again() {
    let mut script = Script::new(5);
    script.requester.on_damaged(START_UPTIME, Height(2));
    let (peers, from) = script.asks().unwrap();
    assert_eq!(from, Height(2));
    script.hears(peers[0], script.commits[1..].to_vec());
    let rewritten = |commit: &Commit| *commit == script.commits[1];
    assert!(matches!(&script.actions[..], [Action::Write(Write::Commit(it))] if rewritten(it)));
    script.actions.clear();
    assert_eq!(script.asks(), None);
    assert_eq!(
        script.now, START_UPTIME,
        "a useful answer is followed by the next question at once"
    );
}

/// A validator at `committed` that knows only the name of block 5, the last of an ended epoch.
struct Ancestors {
    fetcher: AncestorFetcher,
    blocks: Vec<Arc<Block>>,
    committed: Height,
}

impl Ancestors {
    fn new(committed: u64) -> Self {
        let Script { network, commits, committed, .. } = Script::new(committed);
        let blocks: Vec<_> = commits.into_iter().flat_map(|commit| commit.blocks).collect();
        let last = [(Height(5), blocks[4].digest())];
        let fetcher = AncestorFetcher::new(&network.committee, ValidatorIndex(0), &last, committed);
        Self { fetcher, blocks, committed }
    }

    fn at(&self, heights: &[usize]) -> Vec<Arc<Block>> {
        heights.iter().map(|height| self.blocks[height - 1].clone()).collect()
    }

    /// Answers the next request. Gives the heights asked for, and those executed or written again.
    fn answer(&mut self, reply: Vec<Arc<Block>>) -> (RangeInclusive<u64>, Vec<u64>) {
        let mut actions = Vec::new();
        self.fetcher.tick(self.fetcher.next_wake().max(START_UPTIME), self.committed, &mut actions);
        let Some(Action::Send {
            to: Recipients::Some(peers),
            message: Message::CatchUp(CatchUpMessage::AncestorsRequest(asked)),
        }) = actions.pop()
        else {
            panic!("it asks for nothing");
        };
        let taken = self.fetcher.on_reply(START_UPTIME, peers[0], reply, self.committed);
        self.committed = taken.last().map_or(self.committed, |block| block.height());
        (asked.start().0..=asked.end().0, taken.iter().map(|block| block.height().0).collect())
    }
}

#[test]
fn h5_blocks_of_an_ended_epoch_are_taken_only_if_they_lead_to_the_last_and_follow_ours() {
    let mut script = Ancestors::new(1);
    let forged =
        Arc::new(Block::new(BlockHeader { draw: 7, ..*script.blocks[1].header() }, vec![]));
    for (reply, asked, taken) in [
        (script.at(&[3, 2]), 2..=5, vec![]),
        (script.at(&[5, 4, 2]), 2..=5, vec![]),
        ([script.at(&[3]), vec![forged]].concat(), 2..=3, vec![]),
        (script.at(&[2, 1]), 2..=2, vec![2]),
        (script.at(&[5, 4, 3, 2]), 3..=3, vec![3, 4, 5]),
    ] {
        assert_eq!(script.answer(reply), (asked, taken));
    }
}

/// Our own disk may bring the chain past an epoch's last block, before any peer has answered.
#[test]
fn h5_a_last_block_that_the_chain_has_passed_holds_up_no_later_one() {
    let mut script = Ancestors::new(0);
    let lasts = [2, 5].map(|height| (Height(height), script.blocks[height as usize - 1].digest()));
    let committee = TestNetwork::new(10).committee;
    script.fetcher = AncestorFetcher::new(&committee, ValidatorIndex(0), &lasts, Height(0));
    script.committed = Height(3);
    assert_eq!(script.answer(script.at(&[5, 4])), (4..=5, vec![4, 5]));
}
