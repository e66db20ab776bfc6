//! L4: when a certificate counts against the leader.

use tidewater_protocol::{BatchHeader, BlockHeader, Digest};
use tidewater_testkit::{START, START_UPTIME, TestNetwork};

use super::*;

const SPACING: Duration = Duration::from_millis(50);
const CREDIT: Duration = Duration::from_secs(1);
const HEAD_START: Duration = Duration::from_millis(150);

const TERMS: Terms = Terms {
    spacing: SPACING,
    head_start: HEAD_START,
    unannounced_head_start: Duration::ZERO,
    clock_lag: Duration::ZERO,
};

fn at(milliseconds: u64) -> Uptime {
    START_UPTIME + Duration::from_millis(milliseconds)
}

fn certificate(author: u16, number: u64) -> Verified<Certificate> {
    TestNetwork::new(4).certify(BatchHeader {
        epoch: Default::default(),
        author: ValidatorIndex(author),
        not_before: START,
        expiry: START + Duration::from_millis(30_000 + number),
        transfer_count: 1,
        weight: 1,
        size_bytes: 200,
        payload_digest: Digest::default(),
        excused: Default::default(),
    })
}

fn block(batches: &[(u16, u64)]) -> Block {
    let keys = TestNetwork::new(4);
    let header: BlockHeader = *keys.block(keys.committee.root(), START, &[]).header();
    let certify = |&(author, number): &(u16, u64)| certificate(author, number).into_inner();
    Block::new(header, batches.iter().map(certify).collect())
}

/// A pool whose certificates were passed to the leader at the start.
fn passed(batches: &[(u16, u64)]) -> Queues {
    let mut pool = Queues::new(8);
    batches.iter().for_each(|&(author, number)| pool.insert(certificate(author, number), false));
    pool.pass(START.into(), at(0), TERMS);
    pool
}

fn waiting_since(pool: &Queues) -> Option<Uptime> {
    pool.longest_waiting(START.into(), Duration::from_secs(2)).map(|(since, _)| since)
}

#[test]
fn time_counts_only_from_when_the_leader_was_given_it() {
    let mut pool = Queues::new(8);
    pool.insert(certificate(0, 0), false);
    assert_eq!(waiting_since(&pool), None);
    pool.pass(START.into(), at(700), TERMS);
    assert_eq!(waiting_since(&pool), Some(at(700)));
}

#[test]
fn a_certificate_passed_just_before_its_expiry_does_not_count() {
    let mut pool = Queues::new(8);
    pool.insert(certificate(0, 0), false);
    pool.pass(START.into(), at(29_000), TERMS);
    assert_eq!(waiting_since(&pool), None);
}

#[test]
fn a_backlog_is_owed_one_certificate_at_a_time() {
    let mut pool = passed(&[(0, 0), (0, 1), (0, 2)]);
    pool.on_joined(&block(&[(0, 0), (0, 1)]), at(300));
    assert_eq!(waiting_since(&pool), Some(at(100)));
}

#[test]
fn a_leader_that_is_ahead_of_a_backlog_saves_up_no_time() {
    let mut pool = passed(&[(0, 0), (0, 1), (0, 2)]);
    pool.on_joined(&block(&[(0, 0), (0, 1)]), at(20));
    assert_eq!(waiting_since(&pool), Some(at(20)));
}

#[test]
fn rounds_that_close_before_a_certificate_is_in_force_do_not_use_up_its_extension() {
    let mut pool = passed(&[(0, 0)]);
    for now in [at(0) - SPACING, at(700)] {
        pool.hand_over(Timestamp(now.0));
        pool.pass(START.into(), now, TERMS);
    }
    assert_eq!(waiting_since(&pool), Some(at(700)));
}

#[test]
fn liars_that_take_turns_gain_time_only_once() {
    let mut pool = passed(&[(0, 0)]);
    for now in [at(700), at(1_400)] {
        pool.hand_over(Timestamp(now.0));
        assert_eq!(pool.pass(START.into(), now, TERMS).len(), 1);
        assert_eq!(waiting_since(&pool), Some(at(700)));
    }
    pool.start_over();
    pool.pass(START.into(), at(3_000), TERMS);
    assert_eq!(waiting_since(&pool), Some(at(3_000)));
}

#[test]
fn a_new_leader_has_less_time_for_what_was_announced() {
    let mut pool = passed(&[(0, 0)]);
    pool.note_announced(&certificate(0, 0), at(750));
    assert_eq!(waiting_since(&pool), Some(at(0)));
    pool.start_over();
    pool.pass(START.into(), at(3_000), TERMS);
    assert_eq!(waiting_since(&pool), Some(at(3_000) - HEAD_START));
}

#[test]
fn a_full_block_is_an_excuse_only_if_the_author_had_its_turn() {
    let mut pool = passed(&[(0, 9)]);
    pool.excuse(&block(&[(0, 0), (1, 0), (1, 1), (1, 2)]), CREDIT, at(500));
    assert_eq!(waiting_since(&pool), Some(at(0)));
    pool.excuse(&block(&[(0, 0), (1, 0), (1, 1)]), CREDIT, at(600));
    assert_eq!(waiting_since(&pool), Some(at(600)));
}

#[test]
fn the_certificates_of_an_abandoned_block_wait_again() {
    let (mut pool, abandoned) = (passed(&[(0, 0)]), block(&[(0, 0)]));
    pool.on_joined(&abandoned, at(0));
    assert!(!pool.has_waiting());
    pool.on_left(&abandoned);
    assert_eq!(pool.pass(START.into(), at(0), TERMS), abandoned.certificates());
}

#[test]
fn one_author_cannot_fill_the_pool() {
    let flood: Vec<_> = (0..20).map(|number| (0, number)).chain([(1, 0)]).collect();
    assert_eq!(passed(&flood).waiting_count(), 8 + 1);
}
