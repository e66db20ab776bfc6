use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{
    Basis, BlockDigest, BlockRef, BlockResults, Digest, Epoch, Position, Round,
};
use tidewater_testkit::{START, START_UPTIME, TestNetwork};

use super::*;
use crate::{Action, Event, Evidence, Executed, Job, JobOutcome, Message, Unsigned};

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
        let executed = Executed { results: TRUE, is_certified: false, handover: None };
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
        let executed = Executed { results, is_certified, handover: None };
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
fn one_that_missed_the_shares_asks_for_the_certificate() {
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

/// Validator 0's collector, after an epoch whose blocks up to this one are all an hour old.
fn after_handover(network: &TestNetwork, last: u64) -> (Arc<Committee>, Collector) {
    let handover = network.hand_over(&network.committee, last, &[0, 1, 2, 3], |it| {
        it.last.timestamp = START + Duration::from_secs(3_600);
    });
    let committee = Arc::new(network.committee.after(&handover.statement).unwrap());
    (committee.clone(), Collector::new(committee, ValidatorIndex(0), Height(last)))
}

fn old(height: u64) -> BlockResults {
    BlockResults { height: Height(height), ..TRUE }
}

#[test]
fn h8_the_greediest_reader_of_old_blocks_gives_way_and_strangers_give_way_to_credentials() {
    let (_, mut collector) = after_handover(&TestNetwork::new(4), 9_000);
    let mut now = START_UPTIME;
    // Each client asks for blocks of its own thousand. Gives how many are then sought for each.
    let mut ask = |id: u64, has_credential, count: u64| {
        let (asker, mut actions) = (Asker { has_credential, id }, Vec::new());
        for height in (1..=count).map(|it| id * 1_000 + it) {
            collector.seek_again(now, asker, old(height), &mut actions);
        }
        now = now + Duration::from_secs(1);
        collector.tick(now, &mut actions);
        let Some(Action::Send { message, .. }) = actions.pop() else { panic!("nothing is sought") };
        let Message::Results(ResultsMessage::Request(sought)) = message else { unreachable!() };
        assert_eq!(collector.uncertified_blocks(), sought.len());
        [0, 1, 2, 3].map(|id| sought.iter().filter(|it| it.0 / 1_000 == id).count())
    };
    assert_eq!(ask(0, false, 900), [256, 0, 0, 0]);
    assert_eq!(ask(1, false, 900), [128, 128, 0, 0]);
    assert_eq!(ask(2, true, 200), [28, 28, 200, 0]);
    assert_eq!(ask(0, false, 900), [28, 28, 200, 0]);
    assert_eq!(ask(3, true, 900), [0, 0, 128, 128]);
}

#[test]
fn h8_readers_of_old_blocks_cause_bounded_work_and_none_of_it_goes_before_votes() {
    let network = TestNetwork::new(4);
    let ((committee, mut collector), mut actions) = (after_handover(&network, 2_000), Vec::new());
    for height in 1..=2_000 {
        let own = collector.sign(START_UPTIME, old(height), &mut actions);
        assert_eq!(own, None, "it was signed by the thread that also votes");
    }
    assert_eq!(collector.uncertified_blocks(), MAX_HEIGHTS);

    let share = |height| {
        let statement = old(height).vote(Basis::Committed, Epoch(1));
        Signed { statement, share: network.share_in(&committee, 1, &statement) }
    };
    let shares = (1..=MAX_HEIGHTS as u64).map(share).collect();
    collector.on_shares(START_UPTIME, ValidatorIndex(1), shares, &mut actions);
    while let Some(action) = actions.pop() {
        if let Action::Sign(Unsigned::OldResults(answer, votes)) = action {
            let signatures = sign(&network, &committee, &votes);
            assert!(collector.on_old_signed(answer, votes, signatures, &mut actions).is_none());
            continue;
        }
        let Action::Run(job) = action else { continue };
        assert!(job.origin().is_some(), "{job:?} is urgent");
        match job.run(&committee) {
            JobOutcome::Results(it) => collector.on_checked(START_UPTIME, it, &mut actions),
            other => panic!("unexpected {other:?}"),
        }
    }
    assert_eq!(collector.uncertified_blocks(), 0);
}

#[test]
fn h8_peers_that_ask_for_old_blocks_take_turns_on_one_worker() {
    let network = TestNetwork::new(4);
    let ((committee, mut collector), mut actions) = (after_handover(&network, 10), Vec::new());
    let peers = [1, 2, 3].map(ValidatorIndex);
    for peer in peers {
        let answer = ResultsAnswer { peer, certificates: Vec::new(), shares: Vec::new() };
        assert!(
            collector.complete(START_UPTIME, answer, vec![old(1), old(2)], &mut actions).is_none()
        );
    }
    for peer in peers {
        assert_eq!(actions.len(), 1);
        let Some(Action::Sign(Unsigned::OldResults(answer, votes))) = actions.pop() else {
            panic!("it must sign")
        };
        let signatures = sign(&network, &committee, &votes);
        let answer = collector.on_old_signed(answer, votes, signatures, &mut actions).unwrap();
        assert_eq!((answer.peer, answer.shares.len()), (peer, 2));
    }
}
