use std::ops::Range;
use std::sync::Arc;

use tidewater_protocol::ValidatorIndex;
use tidewater_testkit::{START, TestNetwork, expect_failure};

use super::*;

const HOUR: i64 = 3600;
const YEAR: i64 = 365 * 24 * HOUR;

/// All times are in seconds, and the true time is `START` at first.
struct Rig {
    timekeeper: Timekeeper,
    committee: Arc<Committee>,
    elapsed: i64,
}

fn at(seconds: i64) -> Timestamp {
    Timestamp(START.0.saturating_add_signed(seconds * 1_000_000))
}

impl Rig {
    /// The newest block is dated `START`.
    fn started(error: i64, confirmed: Option<Timestamp>) -> Self {
        let committee = TestNetwork::new(4).committee;
        let first = ClockReading { elapsed: Duration::ZERO, wall: at(error), boot: 0 };
        let restored = Restored { executed_timestamp: START, ..Restored::default() };
        let timekeeper = Timekeeper::new(first, &restored, &committee, confirmed);
        Self { timekeeper, committee, elapsed: 0 }
    }

    /// A start at this second since the boot, with this error in the system clock.
    fn restarted((elapsed, error): (i64, i64), newest: Timestamp, note: Option<TimeNote>) -> Self {
        let committee = TestNetwork::new(4).committee;
        let first = ClockReading {
            elapsed: Duration::from_secs(elapsed as u64),
            wall: at(elapsed + error),
            boot: 0,
        };
        let restored =
            Restored { executed_timestamp: newest, time_note: note, ..Restored::default() };
        let timekeeper = Timekeeper::new(first, &restored, &committee, None);
        Self { timekeeper, committee, elapsed }
    }

    /// Lets time pass with this error in the system clock, and returns the validator's own error.
    fn run(&mut self, seconds: i64, error: i64) -> i64 {
        self.elapsed += seconds;
        let elapsed = Duration::from_secs(self.elapsed as u64);
        let now =
            self.timekeeper.read(ClockReading { elapsed, wall: at(self.elapsed + error), boot: 0 });
        (now.0 as i64 - at(self.elapsed).0 as i64) / 1_000_000
    }

    fn ping(&mut self, from: u16, error: i64) {
        let message = Message::Ordering(ordering::Message::Ping(at(self.elapsed + error)));
        let input = Input::Message { from: ValidatorIndex(from), message };
        self.timekeeper.hear(&input, &self.committee);
    }

    fn commit(&mut self, error: i64) {
        self.timekeeper.on_committed(at(self.elapsed + error), &self.committee);
    }
}

#[test]
fn t1_it_runs_at_half_speed_while_the_clock_is_set_back_and_returns_with_it() {
    let mut rig = Rig::started(0, None);
    assert_eq!([rig.run(600, -HOUR), rig.run(1, 0)], [-300, 0]);
}

#[test]
fn t2_a_step_forward_is_ignored_until_it_has_lasted_a_quarter_of_its_size() {
    let mut rig = Rig::started(0, None);
    assert_eq!([rig.run(1, YEAR), rig.run(24 * HOUR, YEAR)], [0, 0]);
    assert!(matches!(rig.timekeeper.fault(), Some(ClockFault::Ahead(_))));
    assert_eq!((rig.run(1, 0), rig.timekeeper.fault()), (0, None));
    assert_eq!([rig.run(1, 60), rig.run(14, 60), rig.run(1, 60)], [0, 0, 60]);
}

#[test]
fn t2_a_suspension_that_the_machine_has_counted_is_no_step() {
    assert_eq!(Rig::started(0, None).run(YEAR, 0), 0);
}

#[test]
fn t2_a_step_is_followed_once_more_than_f_members_have_made_it() {
    let mut rig = Rig::started(0, None);
    for (member, error, own_error) in [(1, HOUR, 0), (9, HOUR, 0), (2, 0, 0), (3, HOUR, HOUR)] {
        rig.run(0, HOUR);
        rig.ping(member, error);
        assert_eq!(rig.run(0, HOUR), own_error);
    }
}

#[test]
fn t3_the_time_is_never_further_behind_a_committed_block_than_the_skew() {
    let mut rig = Rig::started(-20, None);
    assert_eq!(rig.run(0, -20), -1);
    rig.commit(HOUR);
    assert_eq!(rig.run(0, 0), HOUR - 1);
    assert!(matches!(rig.timekeeper.fault(), Some(ClockFault::Behind(_))));
}

#[test]
fn t4_a_start_long_after_the_newest_block_needs_the_operators_word() {
    assert_eq!(Rig::started(23 * HOUR, None).run(1, 23 * HOUR), 23 * HOUR);
    assert_eq!(Rig::started(YEAR, Some(at(YEAR))).run(1, YEAR), YEAR);
    let mut rig = Rig::started(YEAR, Some(at(YEAR / 2)));
    assert_eq!([rig.run(1, YEAR), rig.run(1, HOUR)], [0, HOUR]);
}

#[test]
fn t4_a_clock_that_is_set_only_after_the_start_is_believed_as_at_a_start() {
    let mut rig = Rig::started(-YEAR, None);
    assert_eq!([rig.run(2, -YEAR), rig.run(1, 2 * HOUR)], [-2, 2 * HOUR]);
    assert_eq!(rig.run(1, 3 * HOUR), 2 * HOUR, "that holds only once");
    assert!(Rig::started(-YEAR, None).run(1, YEAR) <= 0);
}

#[test]
fn t2_the_time_keeps_its_pace_during_a_step_however_often_it_is_read() {
    let mut timekeeper = Rig::started(0, None).timekeeper;
    let read = |count| {
        timekeeper.read(ClockReading {
            elapsed: Duration::from_nanos(1_600) * count,
            wall: at(YEAR),
            boot: 0,
        })
    };
    assert_eq!((1..=1_000).map(read).last(), Some(START + Duration::from_micros(1_600)));
}

#[test]
fn t5_only_a_validator_that_is_alone_in_the_future_restarts() {
    // The system clock's error at the start and afterwards, and that of the blocks, if any come.
    for (first, later, blocks, restarts) in [
        (HOUR, 0, Some(0), true),
        (HOUR, 0, None, true),
        (HOUR, 0, Some(HOUR), false),
        (0, -HOUR, Some(0), false),
        (-HOUR, -HOUR, None, false),
    ] {
        let mut rig = Rig::started(first, None);
        let mut step = |_| {
            rig.run(1, later);
            blocks.into_iter().for_each(|error| rig.commit(error));
            rig.timekeeper.must_restart()
        };
        assert_eq!(
            (0..30).position(&mut step),
            restarts.then_some(3),
            "{first} {later} {blocks:?}"
        );
    }
}

#[test]
fn t1_it_is_faster_until_it_has_reached_the_newest_block() {
    let mut rig = Rig::started(-HOUR, None);
    for (seconds, gained_ms) in [(0, 0), (1, 750), (1, 1250), (2, 2250)] {
        rig.run(seconds, -HOUR);
        assert_eq!(rig.timekeeper.now, at(-1) + Duration::from_millis(gained_ms));
    }
}

#[test]
fn t5_so_does_one_whose_peers_have_gone_on_from_an_earlier_time() {
    let mut rig = Rig::started(-HOUR, None);
    rig.run(600, -HOUR);
    let mut step = |_| {
        rig.run(1, -HOUR);
        rig.commit(-600);
        rig.timekeeper.must_restart()
    };
    assert_eq!((0..30).position(&mut step), Some(3));
}

#[test]
fn t6_a_lead_over_the_system_clock_is_no_fault_while_a_quorum_shares_it() {
    let mut rig = Rig::started(-HOUR, None);
    // A guest does not count, nor does a member whose time shows that we have yet to catch up.
    for (member, error, is_fault) in [(1, 0, true), (9, 0, true), (2, 60, true), (3, 0, false)] {
        rig.ping(member, error);
        assert_eq!(rig.timekeeper.fault().is_some(), is_fault, "after {member}");
    }
    rig.run(40, -HOUR);
    assert!(matches!(rig.timekeeper.fault(), Some(ClockFault::Behind(_))), "they are silent");
}

/// A leader dates its block a little ahead to take in any author's batch, so one liar is enough.
#[test]
fn t1_blocks_that_are_dated_a_little_ahead_cannot_keep_up_a_lead() {
    let mut rig = Rig::started(-HOUR, None);
    for _ in 0..4 * HOUR {
        let timestamp = rig.timekeeper.now + Duration::from_secs(1);
        rig.timekeeper.on_committed(timestamp, &rig.committee);
        rig.run(1, -HOUR);
    }
    assert_eq!(rig.run(0, -HOUR), -HOUR, "it has not met the system clock");
}

/// Blocks are rare while the validators' times are apart. A stall alone is no reason to restart.
#[test]
fn t5_one_block_from_an_earlier_time_is_enough() {
    for (error, restart) in [(-600, Some(3)), (-301, None)] {
        let mut rig = Rig::started(-HOUR, None);
        rig.run(600, -HOUR);
        rig.commit(error);
        let mut step = |_| {
            rig.run(1, -HOUR);
            rig.timekeeper.must_restart()
        };
        assert_eq!((0..30).position(&mut step), restart, "{error}");
    }
}

/// How often three validators of four restart in ten minutes, with the ledger an hour ahead. They make a
/// block each second while all run, dated by the earliest time. The last is down for the seconds of
/// its `outage`, and has no note if that begins at once.
fn restarts_of_a_bare_quorum(restart_s: i64, outage: Range<i64>) -> usize {
    let (mut starts_at, mut newest, mut restarts) = ([0; 3], START, 0);
    let (mut rigs, mut notes): ([Option<Rig>; 3], _) = ([None, None, None], [None; 3]);
    for second in 0..600 {
        if second == outage.start {
            (rigs[2], starts_at[2]) = (None, outage.end);
        }
        let mut pings = Vec::new();
        for (index, rig) in rigs.iter_mut().enumerate() {
            if second == starts_at[index] {
                *rig = Some(Rig::restarted((second, -HOUR), newest, notes[index]));
            }
            if let Some(rig) = rig {
                rig.run(1, -HOUR);
                pings.push((ValidatorIndex(index as u16), rig.timekeeper.now));
            }
        }
        let block = pings.iter().map(|ping| ping.1).min().filter(|_| pings.len() == rigs.len());
        newest = newest.max(block.unwrap_or_default());
        for (index, slot) in rigs.iter_mut().enumerate() {
            let Some(Rig { timekeeper, committee, .. }) = slot else { continue };
            for &(from, time) in pings.iter().filter(|ping| ping.0.as_usize() != index) {
                let message = Message::Ordering(ordering::Message::Ping(time));
                timekeeper.hear(&Input::Message { from, message }, committee);
            }
            if block.is_some() {
                timekeeper.on_committed(newest, committee);
            }
            notes[index] = timekeeper.take_note().or(notes[index]);
            if timekeeper.must_restart() {
                (*slot, starts_at[index], restarts) = (None, second + restart_s, restarts + 1);
            }
        }
    }
    let times = rigs.map(|rig| rig.expect("all run in the end").timekeeper.now);
    assert!(times.iter().all(|time| time.since(newest) <= Duration::from_secs(1)), "{times:?}");
    restarts
}

#[test]
fn t5_a_bare_quorum_comes_to_one_time_however_long_a_restart_takes() {
    for restart_s in [2, 12, 60, 400] {
        assert_eq!(restarts_of_a_bare_quorum(restart_s, 0..25), 2, "of {restart_s} s");
    }
}

#[test]
fn t7_nobody_restarts_for_a_validator_that_was_down() {
    for outage_s in [13, 60, 400] {
        assert_eq!(restarts_of_a_bare_quorum(12, 100..100 + outage_s), 0, "for {outage_s} s");
    }
}

/// It starts ten minutes beyond its newest block, and the others have made blocks meanwhile.
#[test]
fn t5_a_validator_that_is_catching_up_does_not_restart_again_and_again() {
    let note = TimeNote { time: START, wall: at(-HOUR), elapsed: Duration::ZERO, boot: 0 };
    for (speed, leaders, restart) in [(2, 0, None), (1, 1, Some(3)), (1, 2, None)] {
        let mut rig = Rig::restarted((1200, -HOUR), START, Some(note));
        (1..=leaders).for_each(|member| rig.ping(member, 0));
        let mut step = |second: i64| {
            rig.run(1, -HOUR);
            rig.timekeeper.on_committed(at(second * speed), &rig.committee);
            rig.timekeeper.must_restart()
        };
        assert_eq!((1..30).position(&mut step), restart, "{speed} {leaders}");
    }
}

/// Six honest members of ten are each at a time of their own, and a seventh has dated a late block.
/// Three liars claim to be later than all. No block is made while anybody restarts.
#[test]
fn t5_liars_cannot_make_the_early_validators_restart_one_by_one() {
    let restarts = |honest_leaders: u16| {
        let mut rig = Rig::started(-HOUR, None);
        rig.committee = TestNetwork::new(10).committee;
        rig.run(600, -HOUR);
        rig.commit(-600);
        (0..3 + honest_leaders).for_each(|member| rig.ping(member, 0));
        (0..30).any(|_| {
            rig.run(1, -HOUR);
            rig.timekeeper.must_restart()
        })
    };
    assert_eq!([0, 1, 2, 3].map(restarts), [true, true, true, false], "two waves are enough");
}

/// A wipe loses the note, and after a reboot it no longer tells how much time has passed.
#[test]
fn t7_nor_for_one_that_comes_back_without_its_note() {
    expect_failure("outages-15", "the others restart", || {
        assert!(restarts_of_a_bare_quorum(12, 0..25) == 0, "the others restart");
    });
}

/// Block time cannot go back, so a start must not run ahead on the word of one clock.
#[test]
fn t7_a_start_counts_only_the_time_that_both_clocks_have_seen_pass() {
    let note =
        TimeNote { time: START, wall: at(100 - YEAR), elapsed: Duration::from_secs(100), boot: 0 };
    for (elapsed, wall, time) in [
        (160, 160 - YEAR, 30),
        (160, 162 - YEAR, 30),
        (162, 160 - YEAR, 30),
        // The system clock has been set, forward or back.
        (160, 163 - YEAR, 0),
        (163, 160 - YEAR, 0),
        (160, -HOUR, 0),
        (160, -2 * YEAR, 0),
        // The machine has booted again, or is another.
        (10, -HOUR, 0),
        (YEAR, 160 - YEAR, 0),
        (YEAR / 2, -HOUR, 0),
        // The system clock has reached the ledger.
        (160, 31, 31),
    ] {
        let rig = Rig::restarted((elapsed, wall - elapsed), START, Some(note));
        assert_eq!(rig.timekeeper.now, at(time), "{elapsed} {wall}");
    }
}

/// The ledger was never ahead. The note is from a moment in which the clock was a year behind.
#[test]
fn t7_a_folder_that_moves_to_a_machine_with_a_right_clock_starts_at_the_true_time() {
    let mut first = Rig::restarted((100, -YEAR), at(100), None);
    first.run(1, -YEAR);
    first.commit(0);
    let note = first.timekeeper.take_note();
    first.run(1, 0);
    first.commit(0);
    let note = first.timekeeper.take_note().or(note);
    for uptime in [10, HOUR, YEAR / 2, 3 * YEAR] {
        let rig = Rig::restarted((uptime, 600 - uptime), at(500), note);
        assert_eq!(rig.timekeeper.now, at(600), "on a machine that has run for {uptime} s");
    }
}

/// Neither clock was ever set, so each shows its machine's uptime, and the two counts agree.
#[test]
fn t7_nor_does_it_start_ahead_on_a_machine_whose_clock_is_wrong_in_the_same_way() {
    let mut first = Rig::restarted((100, -9 * YEAR), at(100), None);
    first.run(2, -9 * YEAR);
    first.commit(-1);
    let note = first.timekeeper.take_note().unwrap();
    let time_after = |note| Rig::restarted((YEAR, -9 * YEAR), at(101), Some(note)).timekeeper.now;
    assert!(time_after(TimeNote { boot: note.boot + 1, ..note }) <= at(101));
    assert!(time_after(note) > at(YEAR / 2), "on the same machine that year has truly passed");
}

/// Otherwise a restart by T5 would lead back to the time that it was to leave.
#[test]
fn t7_a_note_is_saved_only_for_a_lead_and_replaced_when_that_ends() {
    let mut rig = Rig::started(0, None);
    let notes = [0, 0, HOUR, 0].map(|blocks| {
        rig.run(2, 0);
        rig.commit(blocks);
        rig.timekeeper.take_note().is_some()
    });
    assert_eq!(notes, [false, false, true, false]);

    let note = TimeNote { time: at(60), wall: START, elapsed: Duration::ZERO, boot: 0 };
    let mut rig = Rig::restarted((0, 0), START, Some(note));
    assert_eq!((rig.run(2, 0), rig.timekeeper.take_note()), (59, None));
    rig.commit(0);
    assert_eq!(
        Rig::restarted((9, 0), at(2), rig.timekeeper.take_note().or(Some(note))).run(0, 0),
        0
    );
}
