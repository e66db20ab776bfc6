use std::ops::Range;

use tidewater_protocol::{BlockHeader, ValidatorIndex};
use tidewater_testkit::{START, TestNetwork};

use super::*;

const HOUR: i64 = 3600;
const YEAR: i64 = 365 * 24 * HOUR;

fn at(seconds: i64) -> Timestamp {
    Timestamp(START.0.saturating_add_signed(seconds * 1_000_000))
}

/// Timekeepers that hear each other at once. All times are in seconds, and the true time is `START`
/// at first, as is the newest block's.
struct Rig {
    network: TestNetwork,
    /// Each that runs, with the error of its system clock.
    members: Vec<Option<(Timekeeper, i64)>>,
    elapsed: i64,
    newest: Timestamp,
    confirmed: Option<Timestamp>,
    sent_reports: usize,
}

impl Rig {
    fn new(size: usize) -> Self {
        let (network, members) = (TestNetwork::new(size), vec![None; size]);
        Self { network, members, elapsed: 0, newest: START, confirmed: None, sent_reports: 0 }
    }

    fn started(size: usize, error: i64) -> Self {
        let mut rig = Self::new(size);
        rig.start(0..size, error);
        rig
    }

    fn reading(&self, error: i64) -> ClockReading {
        let uptime = Uptime::BOOT + Duration::from_secs(self.elapsed as u64);
        ClockReading { uptime, wall: at(self.elapsed + error) }
    }

    fn start(&mut self, members: Range<usize>, error: i64) {
        let restored = Restored { executed_timestamp: self.newest, ..Restored::default() };
        let committee = &self.network.committee;
        let timekeeper = Timekeeper::new(self.reading(error), &restored, committee, self.confirmed);
        self.members[members].fill(Some((timekeeper, error)));
    }

    /// All are down for a while, after a block of the present whose timestamp is `lead` ahead.
    fn after_outage(lead: i64, outage: i64) -> Self {
        let mut rig = Self { elapsed: outage, ..Self::new(4) };
        let block = rig.network.block(rig.network.committee.root(), at(lead), &[]);
        let block = Block::new(BlockHeader { date: Some(START), ..*block.header() }, Vec::new());
        let restored = Restored { ended: vec![block.into()], ..Restored::default() };
        let timekeeper = Timekeeper::new(rig.reading(0), &restored, &rig.network.committee, None);
        rig.members.fill(Some((timekeeper, 0)));
        rig.tick();
        rig
    }

    fn set_clocks(&mut self, members: Range<usize>, error: i64) -> &mut Self {
        self.members[members].iter_mut().flatten().for_each(|it| it.1 = error);
        self.tick();
        self
    }

    fn tell(&mut self, member: usize, input: &Input) {
        let Some(&Some((_, error))) = self.members.get(member) else { return };
        let (reading, mut actions) = (self.reading(error), Vec::new());
        let (timekeeper, _) = self.members[member].as_mut().unwrap();
        timekeeper.on_input(reading, input, &self.network.committee, &mut actions);
        let from = ValidatorIndex(member as u16);
        for action in actions {
            let Action::Send { to, message } = action else { unreachable!() };
            self.sent_reports += 1;
            let input = Input::Message { from, message };
            for peer in to.resolve(from, self.members.len()) {
                self.tell(peer.as_usize(), &input);
            }
        }
    }

    fn tick(&mut self) {
        (0..self.members.len()).for_each(|member| self.tell(member, &Input::Tick));
    }

    fn run(&mut self, seconds: i64) -> &mut Self {
        for _ in 0..seconds {
            self.elapsed += 1;
            self.tick();
        }
        self
    }

    fn lie(&mut self, liars: Range<u16>, victims: Range<usize>, (ledger, wall): (i64, i64)) {
        let [ledger, wall] = [ledger, wall].map(|error| at(self.elapsed + error));
        for (from, victim) in liars.flat_map(|it| victims.clone().map(move |to| (it, to))) {
            let message = Message::Clocks(ClockMessage::Answer(ClockReport { ledger, wall }));
            self.tell(victim, &Input::Message { from: ValidatorIndex(from), message });
        }
    }

    fn commit(&mut self, timestamp: Timestamp, date: Timestamp) {
        let block = self.network.block(self.network.committee.root(), timestamp, &[]);
        let date = (date < timestamp).then_some(date);
        let block = Block::new(BlockHeader { date, ..*block.header() }, Vec::new());
        self.newest = timestamp;
        self.members.iter_mut().flatten().for_each(|it| it.0.on_committed(&block));
    }

    fn member(&self, member: usize) -> &Timekeeper {
        &self.members[member].as_ref().unwrap().0
    }

    /// Of a member's ledger time and of its date.
    fn errors(&self, member: usize) -> (i64, i64) {
        let error = |time: Timestamp| (time.0 as i64 - at(self.elapsed).0 as i64) / 1_000_000;
        (error(self.member(member).now.ledger), error(self.member(member).now.date))
    }

    /// How far apart the ledger times are.
    fn spread(&self) -> Duration {
        let times = self.members.iter().flatten().map(|it| it.0.now.ledger);
        times.clone().max().unwrap().since(times.min().unwrap())
    }
}

#[test]
fn t2_clocks_within_the_skew_give_one_time_and_no_messages() {
    let mut rig = Rig::started(4, 0);
    rig.set_clocks(0..1, 1);
    for second in 0..10 {
        rig.commit(at(second + 2), at(second + 2));
        assert_eq!(rig.errors(1), (1, 1));
        rig.run(1);
    }
    assert_eq!(rig.sent_reports, 0);
}

#[test]
fn t2_a_wrong_clock_that_no_quorum_shares_moves_nothing() {
    for (wrong, error) in [(1, 60), (2, 60), (2, YEAR), (1, -HOUR), (2, -YEAR)] {
        let mut rig = Rig::started(4, 0);
        assert_eq!(rig.set_clocks(0..wrong, error).run(600).errors(0), (0, 0));
        assert_eq!(rig.member(0).fault().is_some(), error > 0);
        assert_eq!(rig.set_clocks(0..wrong, 0).errors(0), (0, 0));
        assert_eq!(rig.member(0).fault(), None);
    }
}

#[test]
fn t2_liars_alone_move_neither_the_date_nor_the_ledgers_time() {
    for (lead, lie) in [0, HOUR].into_iter().flat_map(|it| [(it, YEAR), (it, -YEAR)]) {
        let [told_lies, left_alone] = [7..10, 0..0].map(|liars| {
            let mut rig = Rig { newest: at(lead), ..Rig::new(10) };
            rig.start(0..7, 0);
            for _ in 0..60 {
                rig.run(1).lie(liars.clone(), 0..7, (lie, lie));
            }
            rig.errors(0)
        });
        assert_eq!((told_lies, told_lies.1), (left_alone, 0));
    }
}

#[test]
fn t2_a_validator_whose_clock_is_behind_the_ledger_serves_only_while_a_quorum_answers() {
    let mut rig = Rig::new(4);
    rig.start(0..1, -HOUR);
    // A guest does not count.
    for (member, is_fault) in [(1, true), (9, true), (3, false)] {
        rig.lie(member..member + 1, 0..1, (0, 0));
        assert_eq!(rig.member(0).fault().is_some(), is_fault, "after {member}");
    }
    assert!(matches!(rig.run(40).member(0).fault(), Some(ClockFault::Behind(_))));
}

#[test]
fn t3_the_ledger_runs_at_half_speed_while_the_clocks_are_set_back_and_returns_with_them() {
    let mut rig = Rig::started(4, 0);
    assert_eq!(rig.set_clocks(0..4, -HOUR).run(600).errors(0), (-300, -HOUR));
    assert_eq!(rig.set_clocks(0..4, 0).errors(0), (0, 0));
}

#[test]
fn t3_a_ledger_that_is_ahead_goes_on_at_half_speed_in_an_outage() {
    assert_eq!(Rig::after_outage(HOUR, 30).run(2).errors(0), (HOUR - 16, 0));
    assert_eq!(
        Rig::after_outage(30, 32).run(2).errors(0),
        (13, 0),
        "the clocks have passed the block"
    );
    assert_eq!(Rig::after_outage(30, 70).run(2).errors(0), (0, 0));
}

#[test]
fn t3_slow_clocks_that_are_set_right_at_a_start_leave_the_ledger_little_ahead() {
    let rig = Rig::after_outage(HOUR, HOUR);
    let longest = rig.network.committee.parameters().max_deadline_ahead().as_secs() as i64;
    assert_eq!(rig.errors(0), (longest + 2, 0));
}

#[test]
fn t2_a_block_of_clocks_that_were_ahead_is_known_as_such_until_the_next() {
    let mut rig = Rig::started(4, HOUR);
    rig.commit(at(HOUR), at(HOUR));
    assert!(!rig.member(0).is_newest_post_dated());
    assert!(rig.set_clocks(0..4, 0).run(1).member(0).is_newest_post_dated());
    rig.commit(at(HOUR + 1), at(1));
    assert!(!rig.member(0).is_newest_post_dated());
}

#[test]
fn t3_slow_clocks_that_are_set_right_together_are_followed_within_seconds() {
    for slow in [20, 95, 240, HOUR, 24 * HOUR] {
        let mut rig = Rig { newest: at(-slow), ..Rig::new(4) };
        rig.start(0..3, -slow);
        assert_eq!(rig.run(3).set_clocks(0..3, 0).run(3).errors(0), (-slow, -slow));
        assert!(matches!(rig.member(0).fault(), Some(ClockFault::Ahead(_))));
        assert_eq!((rig.run(1).errors(0), rig.member(0).fault()), ((0, 0), None));
    }
}

#[test]
fn t3_the_ledger_ignores_a_large_jump_until_it_has_lasted_a_quarter_of_its_size() {
    let mut rig = Rig::started(1, 0);
    assert_eq!(rig.set_clocks(0..1, YEAR).run(24 * HOUR).errors(0), (0, 0));
    assert!(matches!(rig.member(0).fault(), Some(ClockFault::Ahead(_))));
    assert_eq!(rig.set_clocks(0..1, 28 * HOUR).run(7 * HOUR - 1).errors(0), (0, 0));
    assert_eq!(rig.run(1).errors(0), (28 * HOUR, 28 * HOUR));
}

#[test]
fn t3_a_suspension_that_the_machine_has_counted_is_no_jump() {
    let mut rig = Rig::started(4, 0);
    rig.elapsed += YEAR;
    assert_eq!(rig.run(1).errors(0), (0, 0));
}

#[test]
fn t3_a_jump_is_followed_once_more_than_f_members_have_made_it() {
    let mut rig = Rig::new(4);
    rig.start(0..1, 0);
    rig.set_clocks(0..1, YEAR);
    for (member, error, own_error) in [(1, YEAR, 0), (9, YEAR, 0), (2, 0, 0), (3, YEAR, YEAR)] {
        rig.lie(member..member + 1, 0..1, (error, error));
        assert_eq!(rig.errors(0).0, own_error);
    }
}

#[test]
fn t3_the_time_is_never_further_behind_a_committed_block_than_the_skew() {
    let mut rig = Rig::started(4, -20);
    assert_eq!(rig.errors(0).0, -1);
    rig.commit(at(HOUR), at(HOUR));
    assert_eq!(rig.errors(0).0, HOUR - 1);
    assert!(matches!(rig.member(0).fault(), Some(ClockFault::Behind(_))));
}

#[test]
fn t3_a_start_long_after_the_newest_block_moves_the_ledger_only_on_the_operators_word() {
    for (days, is_believed) in [(1, true), (2, true), (30, true), (31, false)] {
        let outage = days * 24 * HOUR;
        assert_eq!(Rig::started(4, outage).errors(0).0, if is_believed { outage } else { -1 });
    }
    for (confirmed, error) in [(YEAR, YEAR), (YEAR / 2, -1)] {
        let mut rig = Rig { confirmed: Some(at(confirmed)), ..Rig::new(4) };
        rig.start(0..4, YEAR);
        assert_eq!(rig.run(60).errors(0), (error, error));
    }
    assert_eq!(Rig::started(4, YEAR).run(1).set_clocks(0..4, HOUR).errors(0), (HOUR, HOUR));
}

#[test]
fn t3_a_clock_that_is_set_only_after_the_start_is_believed_as_at_a_start() {
    let mut rig = Rig::started(4, -YEAR);
    assert_eq!(rig.run(2).set_clocks(0..4, 2 * HOUR).errors(0).0, 2 * HOUR);
    assert_eq!(rig.set_clocks(0..4, 3 * HOUR).run(1).errors(0).0, 2 * HOUR, "that holds only once");
    assert!(Rig::started(4, -YEAR).set_clocks(0..4, YEAR).run(1).errors(0).0 <= 0);
}

#[test]
fn t3_the_time_keeps_its_pace_however_often_it_is_read() {
    for (error, passed_us) in [(YEAR, 1_600), (-YEAR, 800)] {
        let mut timekeeper = Rig::started(1, 0).member(0).clone();
        let read = |count| {
            let uptime = Uptime::BOOT + Duration::from_nanos(1_600) * count;
            timekeeper.read(ClockReading { uptime, wall: at(error) }).ledger
        };
        assert_eq!((0..=1_000).map(read).max(), Some(START + Duration::from_micros(passed_us)));
    }
}

/// A leader dates its block a little ahead to take in any author's batch, so one liar is enough.
#[test]
fn t3_blocks_that_are_dated_a_little_ahead_cannot_keep_up_a_lead() {
    let mut rig = Rig::started(4, -HOUR);
    for _ in 0..2 * HOUR + 10 {
        let Now { ledger, date, .. } = rig.member(0).now;
        rig.commit(ledger + Duration::from_secs(1), date);
        rig.run(1);
    }
    assert_eq!(rig.errors(0), (-HOUR, -HOUR), "it has not met the system clock");
}

/// It knows nothing of how long it was away, as after a reboot or a move, or has an empty disk.
#[test]
fn t3_a_bare_quorum_shares_one_time_as_soon_as_its_last_members_are_back() {
    for (away, outage_s, newest) in
        [(1, 13, START), (1, 25, Timestamp(0)), (1, 400, START), (2, 60, START)]
    {
        let mut rig = Rig::new(4);
        rig.start(away..3, -HOUR);
        rig.run(outage_s).newest = newest;
        rig.start(0..away, -HOUR);
        rig.commit(START, START);
        assert!(rig.run(1).spread() <= Duration::from_secs(1), "{away} for {outage_s} s");
        assert!((0..3).all(|member| rig.errors(member).1 == -HOUR));
    }
}

#[test]
fn t3_a_validator_that_was_alone_in_the_future_returns_with_its_clock() {
    let mut rig = Rig::started(4, 0);
    rig.start(0..1, HOUR);
    assert_eq!([rig.run(60).errors(0), rig.errors(1)], [(HOUR, HOUR), (0, 0)]);
    assert_eq!(rig.set_clocks(0..1, 0).errors(0), (0, 0));
}

#[test]
fn t3_a_jump_that_no_block_has_followed_is_undone_with_the_clocks() {
    let mut rig = Rig::new(4);
    rig.start(0..2, 100);
    rig.run(2).set_clocks(0..2, 0).start(2..3, 0);
    assert_eq!((rig.run(1).errors(0), rig.spread()), ((0, 0), Duration::ZERO));
}

#[test]
fn t3_old_blocks_do_not_set_back_a_validator_that_is_catching_up() {
    let mut rig = Rig::started(4, -HOUR);
    let before = rig.run(1200).errors(0);
    for second in 1..30 {
        rig.commit(at(second), at(2 * second - HOUR));
        assert_eq!(rig.errors(0), before);
    }
}

/// Three liars tell each group of honest members that its time is theirs too.
#[test]
fn t3_liars_cannot_keep_two_groups_apart() {
    let mut rig = Rig::new(10);
    rig.start(0..4, -HOUR);
    rig.run(600).start(4..7, -HOUR);
    // The liars are heard first.
    let next_second = rig.reading(0).uptime + REPORT_INTERVAL;
    rig.members.iter_mut().flatten().for_each(|it| it.0.ask_at = next_second);
    let lie = |rig: &mut Rig, lead| {
        let slow = rig.errors(6).0;
        rig.lie(7..10, 0..4, (slow + lead, -HOUR));
        rig.lie(7..10, 4..7, (slow, -HOUR));
        rig.run(1).spread()
    };
    assert!(lie(&mut rig, 300) > Duration::from_secs(200));
    let Now { ledger, date, .. } = rig.member(6).now;
    rig.commit(ledger + Duration::from_secs(1), date);
    assert!((0..10).all(|_| lie(&mut rig, 300) <= Duration::from_secs(1)));
}

#[test]
fn t2_a_validator_whose_clock_is_just_set_right_has_the_true_date_or_does_not_serve() {
    let (network, right) = (tidewater_testkit::TestNetwork::new(4), tidewater_testkit::START);
    let (committee, wall) = (&network.committee, right + Duration::from_hours(20));
    let reading = ClockReading { uptime: tidewater_testkit::START_UPTIME, wall };
    let mut timekeeper = Timekeeper::new(reading, &Restored::default(), committee, None);
    timekeeper.on_committed(&network.block(committee.root(), wall, &[]));
    for from in [1, 2].map(tidewater_protocol::ValidatorIndex) {
        timekeeper.peers.note(reading.uptime, from, ClockReport { ledger: wall, wall });
    }
    let date = timekeeper.read(ClockReading { wall: right, ..reading }).date;
    assert!(date == right || timekeeper.fault().is_some(), "it serves with a false date");
}
