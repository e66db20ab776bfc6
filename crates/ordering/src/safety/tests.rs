use tidewater_protocol::{BlockHeader, BlockRef, Rank, ValidatorIndex};
use tidewater_testkit::{START, START_UPTIME, TestNetwork};

use super::*;

/// A validator that has just started, and a chain in which each block closes its round.
struct Script {
    keys: TestNetwork,
    safety: Safety,
}

impl Script {
    fn new() -> Self {
        let keys = TestNetwork::new(4);
        let safety = Safety::new(keys.committee.clone(), None, Past::default());
        Self { keys, safety }
    }

    fn block(&self, round: u64) -> Arc<Block> {
        let parent: BlockRef = match round {
            1 => self.keys.committee.root(),
            _ => self.block(round - 1).reference(),
        };
        self.keys.block(parent, START, &[])
    }

    fn certified(&self, round: u64) -> Verified<QuorumCertificate> {
        self.keys.certify(self.block(round).vote())
    }

    fn sees_certified(&mut self, round: u64) {
        self.safety.observe_certified(self.certified(round));
    }

    /// A TC for `round` that reports the block of round `highest`.
    fn timed_out(&self, round: u64, highest: u64) -> TimeoutCertificate {
        let highest = Rank { round: Round(highest), height: Height(highest) };
        let groups = vec![self.keys.certify(Timeout { round: Round(round), highest }).into_inner()];
        TimeoutCertificate { round: Round(round), groups }
    }

    fn sees_timed_out(&mut self, round: u64, highest: u64) {
        self.safety.observe_timed_out(Verified::assume(self.timed_out(round, highest)));
    }

    fn vote(&mut self, round: u64) -> Option<VotingRecord> {
        self.safety.vote(&self.block(round), START_UPTIME)
    }

    /// The round in progress, and whether it is an election.
    fn round(&self) -> (u64, bool) {
        (self.safety.sync_info().round().0, self.safety.sync_info().timed_out.is_some())
    }
}

#[test]
fn s6_nothing_is_signed_before_the_fence_is_known_and_no_vote_up_to_it() {
    let mut script = Script::new();
    script.sees_certified(2);
    assert_eq!(script.vote(3), None);
    assert_eq!(script.safety.commit_vote(script.certified(2), START_UPTIME), None);
    assert_eq!(script.safety.time_out(START_UPTIME), None);
    assert!(!script.safety.takes_part_in(Round(9)));

    script.safety.wake();
    assert_eq!([4, 5].map(|round| script.safety.takes_part_in(Round(round))), [false, true]);
    script.sees_certified(3);
    assert_eq!(script.vote(4), None);
    script.sees_certified(4);
    assert_eq!(script.vote(5).unwrap().keep_until(), Height(5));
}

#[test]
fn s6_a_vote_is_cast_only_in_the_round_that_its_record_proves() {
    let mut script = Script::new();
    script.safety.wake();
    script.sees_certified(2);
    script.sees_timed_out(3, 2);
    assert_eq!(script.vote(3), None);
}

#[test]
fn s5_signatures_wait_for_their_records_and_only_so_many() {
    let mut script = Script::new();
    script.safety.wake();
    let records = std::iter::from_fn(|| script.safety.time_out(START_UPTIME));
    assert_eq!(records.take(2 * MAX_HELD).count(), MAX_HELD);
    assert_eq!(std::iter::from_fn(|| script.safety.release(2)).count(), 2);
}

#[test]
fn l1_no_proof_takes_the_round_back_and_a_tc_counts_only_with_the_qc_that_it_reports() {
    let mut script = Script::new();
    script.sees_certified(2);
    script.sees_timed_out(1, 1);
    script.sees_timed_out(5, 3);
    assert_eq!(script.round(), (3, false));

    script.sees_timed_out(5, 2);
    script.sees_timed_out(4, 2);
    script.sees_certified(5);
    assert_eq!(script.round(), (6, true), "a round that is both closed and timed out");
    script.sees_certified(6);
    script.sees_certified(3);
    assert_eq!(script.round(), (7, false));
}

#[test]
fn s0_a_certificate_that_got_no_commit_vote_is_reported_too_and_a_restart_forgets_nothing() {
    let mut script = Script::new();
    script.sees_certified(2);
    script.safety.wake();
    let record = script.safety.time_out(START_UPTIME).unwrap();
    assert_eq!(record.rules.highest_certified(), script.block(2).reference().rank());

    let restarted = Safety::new(script.keys.committee, Some(&record), Past::default());
    assert_eq!((restarted.rules, restarted.sync_info), (record.rules, record.sync_info));
}

#[test]
fn s1_a_candidate_extends_a_block_as_high_as_any_that_its_tc_reports() {
    for (parent, gets_a_vote) in [(2, true), (1, false)] {
        let mut script = Script::new();
        script.safety.wake();
        script.sees_certified(2);
        script.sees_timed_out(3, 2);
        let header = BlockHeader { round: Round(4), ..*script.block(parent + 1).header() };
        let certified = Some(script.certified(parent).into_inner());
        let sync_info =
            SyncInfo { certified, timed_out: Some(script.timed_out(3, 2)), committed: None };
        let (block, key) = (Block::new(header, Vec::new()), script.keys.signer(ValidatorIndex(0)));
        let proposal = Proposal::new(block.into(), sync_info.into(), &*key, &script.keys.committee);
        let candidate = Verified::assume(proposal);
        assert_eq!(
            script
                .safety
                .vote_for_candidate(
                    &candidate,
                    candidate.sync_info.certified_vote(&script.safety.committee),
                    START_UPTIME
                )
                .is_some(),
            gets_a_vote
        );
    }
}
