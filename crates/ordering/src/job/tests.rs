use std::sync::Arc;

use tidewater_protocol::{BatchHeader, Bundle, Signature};
use tidewater_testkit::{START, START_UPTIME, TestNetwork};

use super::*;

fn run(task: Task, keys: &TestNetwork) -> (Finding, Vec<ValidatorIndex>) {
    let outcome = Job { issued_at: START_UPTIME, task: Box::new(task) }.run(&keys.committee);
    (*outcome.finding, outcome.liars.into())
}

/// They are checked together, and one by one only if that fails.
#[test]
fn among_certificates_only_the_forged_one_is_dropped_and_only_its_sender_blamed() {
    let keys = TestNetwork::new(4);
    let bundle = |author| {
        let batches = vec![*keys.batch(author, START, &[keys.transfer(0, 1, 1)]).header()];
        let BatchHeader { epoch, author, excused, .. } = batches[0];
        keys.certify(Bundle { epoch, author, sealed_at: START, excused, batches }).into_inner()
    };
    for liar in 0..3 {
        let mut offered = Vec::from([1, 2, 3].map(bundle));
        offered[liar].signature = Signature([0; 96]);
        let offers = keys.committee.members().zip(offered.clone()).map(|it| vec![it]).collect();
        let (Finding::Bundles(sound), liars) = run(Task::Bundles(offers), &keys) else {
            unreachable!()
        };
        offered.remove(liar);
        assert!(sound.into_iter().map(Verified::into_inner).eq(offered));
        assert_eq!(liars, [ValidatorIndex(liar as u16)]);
    }
}

#[test]
fn a_forged_vote_is_blamed_on_its_sender_unless_that_is_banned_already() {
    let keys = TestNetwork::new(7);
    let mut tally = Tally::new(Vote::root(&keys.committee));
    for signer in keys.committee.members() {
        let share = keys.signer(signer).share(&keys.committee, tally.statement());
        tally.add(if signer.0 < 2 {
            Share { signer, signature: Signature([0; 96]) }
        } else {
            share
        });
    }
    let ignoring = SignerSet::from_iter([ValidatorIndex(0)]);
    let (finding, liars) = run(Task::Votes { tally, ignoring }, &keys);
    assert!(matches!(finding, Finding::Votes(_, Some(_))));
    assert_eq!(liars, [ValidatorIndex(1)]);
}

#[test]
fn l5_a_candidate_wins_only_if_every_one_of_its_signatures_is_true() {
    const FORGED: Signature = Signature([0; 96]);
    let keys = TestNetwork::new(4);
    let parent = keys.block(keys.committee.root(), START, &[]);
    let block = keys.block(parent.reference(), START, &[]);
    let certified = Some(keys.certify(parent.vote()).into_inner());
    let sync_info = Arc::new(SyncInfo { certified, ..SyncInfo::default() });
    let signer = keys.signer(block.header().proposer);
    let ticket = Some(signer.share(&keys.committee, &Ticket(block.header().draw)).signature);
    let sound = Proposal { ticket, ..Proposal::new(block, sync_info, &*signer, &keys.committee) };
    let mut forged_qc = SyncInfo::clone(&sound.sync_info);
    forged_qc.certified.as_mut().unwrap().signature = FORGED;
    for candidate in [
        sound.clone(),
        Proposal { ticket: Some(FORGED), ..sound.clone() },
        Proposal { signature: FORGED, ..sound.clone() },
        Proposal { sync_info: forged_qc.into(), ..sound.clone() },
    ] {
        let best_first = vec![(candidate.clone(), Vec::new())];
        let (finding, _) = run(Task::Candidates { round: Round(2), best_first }, &keys);
        assert_eq!(matches!(finding, Finding::Candidate(_, Some(_))), candidate == sound);
    }
}
