use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{
    Basis, BlockDigest, BlockRef, BlockResults, Digest, Epoch, Position, Round,
};
use tidewater_testkit::{START, START_UPTIME, TestNetwork};

use super::*;
use crate::{Action, Event, Evidence, Executed, Job, Message, Unsigned};

const TRUE: BlockResults = BlockResults {
    height: Height(1),
    block: BlockDigest([1; 32]),
    timestamp: START,
    date: None,
    first_position: Position(0),
    entry_count: 3,
    root: Digest([2; 32]),
};
const FALSE: BlockResults = BlockResults { root: Digest([9; 32]), ..TRUE };
/// The results of a block at the same height that was never committed.
const ABANDONED: BlockResults = BlockResults { block: BlockDigest([8; 32]), ..FALSE };

/// Validator 0 of 7, which needs five signatures of commit voters, or three made after the commit.
struct Script {
    network: TestNetwork,
    collector: Collector,
    certified: Vec<CertifiedResults>,
    evidence: Vec<Evidence>,
    sent: Vec<ResultsMessage>,
}

fn sign(
    network: &TestNetwork,
    committee: &Committee,
    votes: &[ResultsVote],
) -> Vec<tidewater_protocol::Signature> {
    let key = network.signer(ValidatorIndex(0));
    votes.iter().map(|vote| key.share(committee, vote).signature).collect()
}

impl Script {
    fn new() -> Self {
        let network = TestNetwork::new(7);
        let collector = Collector::new(network.committee.clone(), ValidatorIndex(0), Height(0));
        Self { network, collector, certified: vec![], evidence: vec![], sent: vec![] }
    }

    fn step(&mut self, step: impl FnOnce(&mut Collector, &mut Vec<Action>)) {
        let mut actions = Vec::new();
        step(&mut self.collector, &mut actions);
        while let Some(action) = actions.pop() {
            match action {
                Action::Run(Job::Results(check)) => {
                    let checked = check.run(&self.network.committee);
                    self.collector.on_checked(START_UPTIME, checked, &mut actions);
                }
                Action::Sign(Unsigned::Results(votes)) => {
                    let signatures = sign(&self.network, &self.network.committee, &votes);
                    self.collector.on_signed(votes, signatures, &mut actions);
                }
                Action::Report(Event::ResultsCertified(it)) => self.certified.push(it.into_inner()),
                Action::Report(Event::Evidence(evidence)) => self.evidence.push(*evidence),
                Action::Send { message: Message::Results(message), .. } => self.sent.push(message),
                _ => {}
            }
        }
    }

    fn executes(&mut self) {
        let executed = Executed {
            results: TRUE,
            is_certified: false,
            awaits_declarations: false,
            junk_bytes: Vec::new(),
            skipped: Default::default(),
            handover: None,
        };
        self.step(|collector, actions| collector.on_executed(START_UPTIME, &executed, actions));
    }

    fn signed(&self, signer: u16, results: BlockResults) -> Signed<ResultsVote> {
        self.network
            .signer(ValidatorIndex(signer))
            .sign(&self.network.committee, results.vote(Basis::Committed, Epoch(0)))
    }

    fn executes_tentatively(&mut self, results: BlockResults) {
        self.step(|collector, actions| collector.on_executed_tentatively(results, actions));
    }

    fn commit_votes(&mut self, BlockResults { height, block: digest, .. }: BlockResults) {
        let block = BlockRef { round: Round(1), height, digest };
        self.step(|collector, actions| collector.on_commit_voted(block, actions));
    }

    fn hears_early(&mut self, peer: u16, results: BlockResults) {
        let (signer, vote) =
            (self.network.signer(ValidatorIndex(peer)), results.vote(Basis::CommitVoted, Epoch(0)));
        self.hears(peer, signer.sign(&self.network.committee, vote));
    }

    /// What it has signed since it was last asked.
    fn take_signed(&mut self) -> Vec<ResultsVote> {
        let shares = self.sent.drain(..).flat_map(|message| match message {
            ResultsMessage::Shares(shares) => shares,
            other => panic!("unexpected {other:?}"),
        });
        shares.map(|share| share.statement).collect()
    }

    fn hears(&mut self, peer: u16, share: Signed<ResultsVote>) {
        self.step(|it, actions| {
            it.on_shares(START_UPTIME, ValidatorIndex(peer), vec![share], actions)
        });
    }

    fn is_sent(&mut self, peer: u16, certificate: CertifiedResults) {
        self.step(|it, actions| {
            it.on_certificates(ValidatorIndex(peer), vec![certificate], actions)
        });
    }
}

#[test]
fn nothing_is_certified_before_it_is_executed_here() {
    let mut script = Script::new();
    (1..7).for_each(|peer| script.hears(peer, script.signed(peer, TRUE)));
    assert!(script.certified.is_empty());
    script.executes();
    assert_eq!(script.certified.len(), 1);
    assert_eq!(script.certified[0].check(&script.network.committee), Ok(()));
}

#[test]
fn a_validator_is_outrun_only_by_a_majority_and_only_until_it_executes() {
    let (mut script, later) = (Script::new(), START_UPTIME + std::time::Duration::from_secs(1));
    (1..4).for_each(|peer| script.hears(peer, script.signed(peer, TRUE)));
    assert!(!script.collector.race.is_outrun(later));
    script.hears(4, script.signed(4, TRUE));
    assert!(!script.collector.race.is_outrun(START_UPTIME));
    assert!(script.collector.race.is_outrun(later));
    script.executes();
    assert!(!script.collector.race.is_outrun(later));
}

/// A liar can push each batch late to one chosen validator.
#[test]
fn c5_a_wait_for_a_batch_does_not_make_a_validator_slower_than_most() {
    let (mut script, at) =
        (Script::new(), |ms| START_UPTIME + std::time::Duration::from_millis(ms));
    (1..5).for_each(|peer| script.hears(peer, script.signed(peer, TRUE)));
    let race = &mut script.collector.race;
    race.set_lacks_batch(at(0), true);
    assert!(race.is_outrun(at(500)) && !race.is_slower_than_most(at(500)));
    for (ms, is_slower) in [(500, false), (700, false), (701, true)] {
        race.set_lacks_batch(at(ms), false);
        assert_eq!(race.is_slower_than_most(at(ms)), is_slower, "{ms}");
    }
}

#[test]
fn forged_and_borrowed_shares_do_not_count() {
    let mut script = Script::new();
    script.executes();
    script.hears(
        1,
        Signed { statement: TRUE.vote(Basis::Committed, Epoch(0)), ..script.signed(1, FALSE) },
    );
    script.hears(2, script.signed(5, TRUE));
    script.hears(3, script.signed(3, TRUE));
    assert!(script.certified.is_empty());
    script.hears(4, script.signed(4, TRUE));
    assert_eq!(Vec::from(script.certified[0].signers.clone()), [0, 3, 4].map(ValidatorIndex));
}

#[test]
fn signing_wrong_results_early_or_late_leaves_evidence() {
    let mut script = Script::new();
    script.hears(5, script.signed(5, FALSE));
    script.executes();
    (1..3).for_each(|peer| script.hears(peer, script.signed(peer, TRUE)));
    script.hears(6, script.signed(6, FALSE));
    let culprits: Vec<_> = script.evidence.iter().map(Evidence::culprit).collect();
    assert_eq!(culprits, [5, 6].map(ValidatorIndex));
    assert!(script.evidence.iter().all(|it| it.check(&script.network.committee).is_ok()));
}

#[test]
fn evidence_of_wrong_results_needs_a_contradiction_and_two_true_signatures() {
    let script = Script::new();
    let (network, truth) = (&script.network, TRUE.vote(Basis::Committed, Epoch(0)));
    let (lie, certified) = (script.signed(5, FALSE), network.certify(truth).into_inner());
    for (signed, certified, is_proof) in [
        (lie, certified.clone(), true),
        (script.signed(5, TRUE), certified.clone(), false),
        (script.signed(5, BlockResults { height: Height(2), ..FALSE }), certified.clone(), false),
        (Signed { share: script.signed(5, TRUE).share, ..lie }, certified, false),
        (lie, network.signed_by(truth, [ValidatorIndex(1)]), false),
    ] {
        let evidence = Evidence::WrongResults { signed, certified };
        assert_eq!(evidence.check(&network.committee).is_ok(), is_proof, "{evidence:?}");
    }
}

#[test]
fn a_block_without_entries_or_with_a_stored_certificate_is_not_signed() {
    let (mut script, empty) = (Script::new(), BlockResults { entry_count: 0, ..TRUE });
    script.executes_tentatively(empty);
    script.commit_votes(empty);
    for (results, is_certified) in
        [(empty, false), (BlockResults { height: Height(2), ..TRUE }, true)]
    {
        let executed = Executed {
            results,
            is_certified,
            awaits_declarations: false,
            junk_bytes: Vec::new(),
            skipped: Default::default(),
            handover: None,
        };
        script.step(|collector, actions| collector.on_executed(START_UPTIME, &executed, actions));
    }
    assert_eq!(script.take_signed(), []);
}

#[test]
fn h6_a_guest_signs_no_results() {
    let mut script = Script::new();
    let guest = ValidatorIndex(7);
    script.collector = Collector::new(script.network.committee.clone(), guest, Height(0));
    script.executes();
    script.step(|collector, actions| assert_eq!(collector.sign(START_UPTIME, TRUE, actions), None));
    assert_eq!(script.take_signed(), []);
}

#[test]
fn r3_one_forged_certificate_among_several_is_found_wherever_it_stands() {
    let both = [TRUE, BlockResults { height: Height(2), ..TRUE }];
    for place in 0..2 {
        let mut script = Script::new();
        script.step(|it, actions| {
            both.iter().for_each(|&results| _ = it.sign(START_UPTIME, results, actions))
        });
        let certify =
            |it: BlockResults| script.network.certify(it.vote(Basis::Committed, Epoch(0)));
        let mut sent = both.map(|results| certify(results).into_inner());
        sent[place].signature = sent[1 - place].signature;
        script.step(|it, actions| it.on_certificates(ValidatorIndex(1), sent.into(), actions));
        assert!(script.certified.is_empty());
    }
}

#[test]
fn signing_on_request_keeps_the_shares_that_have_come() {
    let mut script = Script::new();
    for peer in 1..3 {
        script.step(|collector, actions| {
            assert_eq!(collector.sign(START_UPTIME, TRUE, actions).is_some(), peer > 1)
        });
        script.hears(peer, script.signed(peer, TRUE));
    }
    assert_eq!(script.certified.len(), 1);
}

#[test]
fn a_validator_that_missed_the_shares_asks_for_the_certificate() {
    let mut script = Script::new();
    script.executes();
    script.step(|collector, actions| collector.tick(collector.next_wake(), actions));
    assert_eq!(script.sent.last(), Some(&ResultsMessage::Request(vec![Height(1)])));

    script.is_sent(
        5,
        script
            .network
            .signed_by(FALSE.vote(Basis::Committed, Epoch(0)), [5, 6].map(ValidatorIndex)),
    );
    assert!(script.certified.is_empty());
    script.is_sent(1, script.network.certify(TRUE.vote(Basis::Committed, Epoch(0))).into_inner());
    assert_eq!(script.certified.len(), 1);
}

#[test]
#[should_panic(expected = "diverged")]
fn a_validator_whose_ledger_has_diverged_stops() {
    let mut script = Script::new();
    script.executes();
    script.is_sent(1, script.network.certify(FALSE.vote(Basis::Committed, Epoch(0))).into_inner());
}

#[test]
fn h10_signatures_on_another_block_than_was_executed_show_a_fork() {
    let mut script = Script::new();
    script.executes();
    let other = script.network.certify(ABANDONED.vote(Basis::Committed, Epoch(0))).into_inner();
    let mut actions = Vec::new();
    script.collector.on_certificates(ValidatorIndex(1), vec![other], &mut actions);
    let Some(Action::Run(Job::Results(check))) = actions.pop() else { panic!("it is checked") };
    script.collector.on_checked(START_UPTIME, check.run(&script.network.committee), &mut actions);
    assert!(matches!(actions[..], [Action::Forked(Height(1))]), "{actions:?}");
}

#[test]
fn r1_results_are_signed_early_only_with_a_commit_vote_for_the_same_block() {
    let mut script = Script::new();
    script.executes_tentatively(ABANDONED);
    assert_eq!(script.take_signed(), []);
    script.commit_votes(TRUE);
    assert_eq!(script.take_signed(), []);
    script.executes_tentatively(TRUE);
    script.commit_votes(TRUE);
    assert_eq!(script.take_signed(), [TRUE.vote(Basis::CommitVoted, Epoch(0))]);
}

#[test]
fn r2_a_quorum_of_early_signatures_spares_the_second_one() {
    let mut script = Script::new();
    script.commit_votes(TRUE);
    script.executes_tentatively(TRUE);
    (1..5).for_each(|peer| script.hears_early(peer, TRUE));
    assert!(script.certified.is_empty(), "the block is not final here yet");
    script.executes();
    assert_eq!(script.take_signed(), [TRUE.vote(Basis::CommitVoted, Epoch(0))]);
    assert_eq!(script.certified[0].statement, TRUE.vote(Basis::CommitVoted, Epoch(0)));
    assert_eq!(script.certified[0].check(&script.network.committee), Ok(()));
}

#[test]
fn r2_early_signatures_short_of_a_quorum_fall_back_on_those_made_after_the_commit() {
    let mut script = Script::new();
    (1..4).for_each(|peer| script.hears_early(peer, TRUE));
    script.executes();
    assert_eq!(
        script.take_signed(),
        [Basis::CommitVoted, Basis::Committed].map(|it| TRUE.vote(it, Epoch(0)))
    );
    assert!(script.certified.is_empty());
    (1..3).for_each(|peer| script.hears(peer, script.signed(peer, TRUE)));
    assert_eq!(script.certified[0].statement, TRUE.vote(Basis::Committed, Epoch(0)));
}

#[test]
fn r4_an_early_signature_on_an_abandoned_block_is_no_lie_and_can_be_replaced() {
    let mut script = Script::new();
    (1..7).for_each(|peer| script.hears_early(peer, ABANDONED));
    script.executes();
    (1..5).for_each(|peer| script.hears_early(peer, TRUE));
    assert_eq!(script.certified.len(), 1);
    assert!(script.evidence.is_empty());
}

/// Validator 0's collector, after an epoch that ended with block 5,000.
fn after_handover(executed: u64) -> Collector {
    let network = TestNetwork::new(4);
    let handover = network.hand_over(&network.committee, 5_000, &[0, 1, 2, 3], |it| {
        it.last.timestamp = TRUE.timestamp;
    });
    let committee = Arc::new(network.committee.after(&handover.statement).unwrap());
    Collector::new(committee, ValidatorIndex(0), Height(executed))
}

fn old(height: u64) -> BlockResults {
    BlockResults { height: Height(height), ..TRUE }
}

fn announced(actions: Vec<Action>) -> Vec<u64> {
    let height = |action| match action {
        Action::Report(Event::ResultsAnchored(results)) => results.height.0,
        other => panic!("unexpected {other:?}"),
    };
    actions.into_iter().map(height).collect()
}

#[test]
fn h8_readers_and_peers_that_ask_for_any_number_of_old_blocks_cause_no_work() {
    let (mut collector, mut actions) = (after_handover(10_000), Vec::new());
    collector.on_sealed(Height(10_000));
    let blocks = Vec::from_iter((1..=10_000).map(old));
    assert!(blocks.iter().all(|&it| collector.sign(START_UPTIME, it, &mut actions).is_none()));
    assert_eq!(collector.shares_for(START_UPTIME, blocks, &mut actions), []);
    assert_eq!((actions.len(), collector.uncertified_blocks()), (0, 0));
}

#[test]
fn h8_an_epochs_last_blocks_are_announced_as_soon_as_all_are_executed() {
    let (mut collector, mut actions) = (after_handover(4_999), Vec::new());
    let long_ago = BlockResults { timestamp: TRUE.timestamp - Duration::from_secs(60), ..old(7) };
    collector.take_over(&[long_ago, old(4_999)], &mut actions);
    assert!(actions.is_empty());
    let last = Executed {
        results: old(5_000),
        is_certified: false,
        awaits_declarations: false,
        junk_bytes: Vec::new(),
        skipped: Default::default(),
        handover: None,
    };
    collector.on_executed(START_UPTIME, &last, &mut actions);
    assert_eq!(announced(actions), [4_999, 5_000]);
}

#[test]
fn h8_a_sealed_block_whose_signatures_are_overdue_is_announced_without_them() {
    let (mut script, mut actions) = (Script::new(), Vec::new());
    script.executes();
    script.collector.on_sealed(TRUE.height);
    script.collector.tick(script.collector.next_wake(), &mut actions);
    assert_eq!(announced(actions), [TRUE.height.0]);
    assert_eq!(script.collector.uncertified_blocks(), 0);
}
