//! A header may give one entry any weight, and only its check shows whether that is true.

use tidewater_protocol::{Now, Parameters};
use tidewater_testkit::{START, START_UPTIME, TestNetwork};

use super::*;
use crate::Config;

const FULL_BYTES: u32 = 1 << 20;

/// Runs `test` on an intake in which such a batch of author 1 waits. It is given full batches by author.
fn with_a_false_weight(test: impl FnOnce(&mut Intake, &Step, &dyn Fn(u16) -> BatchHeader)) {
    let network = TestNetwork::with(100, 2, Parameters::for_committee_of(100));
    let limits = Limits::new(&network.committee, ValidatorIndex(0), Config::default());
    let clocks = Now { uptime: START_UPTIME, ledger: START, date: START, wall: START };
    let step = Step { now: START_UPTIME, clocks, limits, out: &mut Vec::new() };
    let transfers = [network.transfer(0, 1, 1)];
    let small = |author| *network.batch(author, START, &transfers).header();
    let heavy = BatchHeader { weight: u32::MAX, ..small(1) };
    assert_eq!(heavy.check_limits(&network.committee), Ok(()));
    let mut intake = Intake::new(&limits);
    intake.admit(&step, heavy.digest(), &heavy);
    test(&mut intake, &step, &|author| BatchHeader { size_bytes: FULL_BYTES, ..small(author) });
}

#[test]
fn d6_a_false_weight_takes_no_room_from_other_authors() {
    with_a_false_weight(|intake, step, full| {
        assert!(intake.has_room(step, &full(2), Usage::default()));
        assert_eq!(intake.bytes(), u64::from(FULL_BYTES));
    });
}

#[test]
fn d6_a_false_weight_does_not_put_an_accomplice_first_for_good() {
    with_a_false_weight(|intake, step, full| {
        let (flood, honest) = (full(2), full(3));
        (0..10).for_each(|_| intake.admit(step, flood.digest(), &flood));
        let next = |intake: &mut Intake| intake.next(step, (u64::MAX, true), |_| 0);
        next(intake);
        intake.admit(step, honest.digest(), &honest);
        assert!([next(intake), next(intake)].contains(&Some(honest.digest())));
        assert_eq!(intake.waiting_bytes_of(ValidatorIndex(1)), 0);
    });
}
