//! G13: however members move to new machines, a quorum stays with the whole history.

use super::*;

impl Council {
    /// The member starts a clean machine with new keys.
    fn start_move(&mut self, member: u16, generation: u16, is_history_whole: bool) {
        self.change_keys(member, generation).unwrap();
        self.ready_on_own_machine(member, generation, is_history_whole);
    }

    /// The same for a member that says that its validator is stolen.
    fn start_rescue(&mut self, member: u16, generation: u16) {
        let applicant = self.network.applicant(member, generation);
        self.submit(self.network.replace_validator(self.state(), applicant, true)).unwrap();
        self.ready_on_own_machine(member, generation, false);
    }

    /// Which keys each member has, once the interval has passed.
    fn generations_later(&mut self) -> Vec<u16> {
        self.wait_for_moves();
        let members = self.state().configuration().validators.iter();
        members.map(|member| self.network.identify(member).1).collect()
    }
}

#[test]
fn g13_members_move_oldest_first_and_each_only_once_the_last_has_refilled() {
    let mut it = Council::of(4);
    let order = [2, 0, 3, 1];
    order.into_iter().for_each(|member| it.change_keys(member, 1).unwrap());
    // A guest trails the members, so even one that is whole lacks the last blocks.
    order.into_iter().for_each(|member| it.ready_on_own_machine(member, 1, true));
    let mut expected = [0; 4];
    for member in order {
        expected[usize::from(member)] = 1;
        assert_eq!(it.generations_later(), expected);
        let epoch = it.epoch();
        assert_eq!((it.generations_later(), it.epoch()), (expected.into(), epoch));
        assert!(it.state().pending_key_changes().all(|change| it.state().is_held_back(change)));
        it.ready_on_own_machine(member, 1, true);
    }
}

#[test]
fn g13_only_the_members_own_word_in_this_epoch_ends_its_refill() {
    let mut it = Council::of(4);
    it.change_keys(0, 1).unwrap();
    let as_guest = it.state().declarations_due(it.member(0, 1).link_key, true, 1)[0];
    it.declare(&it.member(0, 1), as_guest).unwrap();
    let whole = it.state().declarations_due(it.member(0, 1).link_key, true, 1)[0];
    let unwhole = Ready { is_history_whole: false, ..whole };
    for (generation, ready) in [(1, as_guest), (1, unwhole), (0, whole)] {
        assert_eq!(it.declare(&it.member(0, generation), ready), Err(NotAwaited));
    }
    it.declare(&it.member(0, 1), whole).unwrap();
    assert_eq!(it.state().refilling().count(), 0);
}

#[test]
fn g13_a_member_that_is_refilling_can_move_again_and_others_can_change_keys_in_place() {
    let mut it = Council::of(4);
    it.start_move(0, 1, false);
    it.start_move(1, 1, false);
    it.start_move(0, 2, false);
    it.change_keys(2, 1).unwrap();
    it.ready_with_new_keys(2, 1);
    assert_eq!(it.generations_later(), [2, 0, 1, 0]);
    assert_eq!(it.state().refilling().collect::<Vec<_>>(), [&it.member(0, 2)]);
}

#[test]
fn g13_a_thief_cannot_make_a_clean_machine_count_as_whole() {
    let mut it = Council::of(4);
    it.change_keys(0, 1).unwrap();
    let subject = it.state().pending_key_changes().next().unwrap().hash;
    it.declare(&it.member(0, 0), Ready { subject, is_history_whole: true }).unwrap();
    it.ready_on_own_machine(0, 1, false);
    it.start_move(1, 1, false);
    assert_eq!(it.generations_later(), [1, 0, 0, 0]);
}

#[test]
fn g13_nobody_moves_with_an_amendment_or_while_its_newcomer_refills() {
    let mut it = Council::of(4);
    it.change_keys(3, 1).unwrap();
    it.ready_with_new_keys(3, 1);
    it.start_move(1, 1, true);
    it.amend(&[it.remove(0), it.network.admit(4)]).unwrap();
    it.ready(&[1, 2, 4], true);
    it.ready_on_own_machine(3, 1, true);
    assert_eq!((it.names(), it.epoch()), (vec!["4", "1", "2", "3"], 2));
    assert_eq!(it.generations_later(), [0, 0, 0, 1]);
    it.ready_on_own_machine(4, 0, true);
    assert_eq!(it.generations_later(), [0, 1, 0, 1]);
}

#[test]
fn g9_only_the_machine_that_has_the_seat_is_ready_for_an_amendment() {
    let mut it = Council::of(4);
    it.amend(&RAISE).unwrap();
    it.change_keys(0, 1).unwrap();
    let subject = it.state().pending_amendment().unwrap().hash;
    let ready = Ready { subject, is_history_whole: true };
    assert_eq!(it.declare(&it.member(0, 1), ready), Err(NotAMember));
    it.ready(&[0, 1, 2], true);
    it.ready_on_own_machine(0, 1, false);
    it.ready(&[3], true);
    assert_eq!((it.epoch(), it.state().awaited()), (1, vec![it.member(0, 1)]));
}

/// The amendment knows the member by its next governance key, and the move by its present one.
#[test]
fn g9_a_move_voids_the_declaration_of_a_member_whose_governance_key_is_being_replaced() {
    let mut it = Council::of(4);
    let (member, new_key) = (it.network.governance_key(0), it.network.governance_key(50));
    it.amend(&[Change::ReplaceGovernanceKey { member, new_key }, it.remove(3)]).unwrap();
    it.ready(&[0, 1], true);
    it.start_move(0, 1, false);
    it.ready(&[2], true);
    assert_eq!(it.epoch(), 1, "the clean machine was counted as whole");
    it.ready_on_own_machine(0, 1, true);
    assert_eq!((it.epoch(), it.names()), (2, vec!["0", "1", "2"]));
}

#[test]
fn g13_of_two_members_one_can_move_at_a_time_and_a_lone_member_cannot() {
    let mut it = Council::of(2);
    (0..2).for_each(|member| it.start_move(member, 1, false));
    assert_eq!(it.generations_later(), [1, 0]);
    it.ready_on_own_machine(0, 1, true);
    assert_eq!(it.generations_later(), [1, 1]);

    let mut it = Council::of(1);
    it.start_move(0, 1, true);
    assert_eq!(it.generations_later(), [0]);
}

/// The robbed member is one of the f. The other liars move first, again and again, and never refill.
#[test]
fn g13_liars_cannot_keep_a_thief_in_his_seat() {
    let mut it = Council::of(10);
    (0..2).for_each(|liar| it.start_move(liar, 1, false));
    assert_eq!(it.generations_later()[..2], [1, 1]);
    (0..2).for_each(|liar| it.start_move(liar, 2, false));
    it.start_move(2, 1, false);
    assert_eq!(it.generations_later()[..3], [2, 2, 1]);
}

/// Nobody lies, but three of seven members are newcomers, whose refill may take days.
#[test]
fn g13_a_stolen_key_can_be_replaced_while_newcomers_refill() {
    let mut it = Council::of(4);
    it.amend(&[4, 5, 6].map(|number| it.network.admit(number))).unwrap();
    it.ready(&[0, 1, 2, 3], true);
    it.ready(&[4, 5, 6], false);
    assert_eq!(it.epoch(), 1);
    it.start_move(0, 1, false);
    assert_eq!(it.generations_later()[0], 0, "a sound machine waits");
    it.start_rescue(0, 1);
    assert_eq!(it.generations_later()[0], 1, "the thief keeps the seat");
}

#[test]
fn g13_a_stolen_key_can_be_replaced_while_others_refill_whatever_liars_call_stolen() {
    let mut it = Council::of(10);
    (3..6).for_each(|member| it.start_move(member, 1, false));
    it.wait_for_moves();
    for generation in 1..=3 {
        (0..2).for_each(|liar| it.start_rescue(liar, generation));
        it.wait(KEY_CHANGE_INTERVAL_MS);
    }
    it.start_rescue(2, 1);
    assert_eq!(it.generations_later()[..6], [3, 3, 1, 1, 1, 1]);
}

/// As after a flaw that all of their machines had.
#[test]
fn g13_no_more_than_f_stolen_validators_are_replaced_before_one_has_refilled() {
    let mut it = Council::of(4);
    (0..4).for_each(|member| it.start_rescue(member, 1));
    assert_eq!(it.generations_later(), [1, 0, 0, 0]);
    // It keeps its place through a further change.
    it.start_move(0, 2, false);
    assert_eq!([(); 2].map(|()| it.generations_later()), [[2, 0, 0, 0]; 2]);
    it.ready_on_own_machine(0, 2, true);
    assert_eq!(it.generations_later(), [2, 1, 0, 0]);
}

/// The committee has grown so much that f is more than the members that hold the history.
#[test]
fn g13_the_last_whole_member_stays_whatever_it_calls_its_validator() {
    let mut it = Council::of(4);
    let newcomers = Vec::from_iter(4..13);
    it.amend(&Vec::from_iter(newcomers.iter().map(|&number| it.network.admit(number)))).unwrap();
    it.ready(&[0, 1, 2, 3, 4], true);
    it.ready(&newcomers[1..], false);
    assert_eq!((it.epoch(), it.state().refilling().count()), (1, 9));
    (0..4).for_each(|member| it.start_rescue(member, 1));
    it.generations_later();
    assert_eq!(it.generations_later()[..4], [1, 1, 1, 0], "no member has the history");
    it.ready_on_own_machine(4, 0, true);
    assert_eq!(it.generations_later()[..4], [1; 4]);
}

#[test]
fn g13_the_last_whole_member_stays_if_the_others_left_one_by_one_and_holds_up_no_rescue() {
    let mut it = Council::of(4);
    let newcomers = Vec::from_iter(4..13);
    it.amend(&Vec::from_iter(newcomers.iter().map(|&number| it.network.admit(number)))).unwrap();
    it.ready(&[0, 1, 2, 3, 4], true);
    it.ready(&newcomers[1..], false);
    for member in [0, 1, 2, 3, 5] {
        it.start_rescue(member, 1);
        it.generations_later();
    }
    assert_eq!(it.generations_later()[..6], [1, 1, 1, 0, 0, 1]);
}
