//! G16: an amendment counts on no member that has failed since it declared.

use tidewater_protocol::{NEWEST_VERSION, PublicKey, SignerSet, ValidatorIndex, codec};

use super::*;

/// Member 0 declares and fails. An hour later the others go without a newcomer that never came.
fn assert_waits_for_a_failed_member(mut it: Council) -> Council {
    it.amend(&[it.network.admit(4)]).unwrap();
    it.ready(&[0, 1, 2, 3], true);
    it.wait(3_600_000);
    it.go_without(&[4]).unwrap();
    assert_eq!(it.epoch(), 0, "it has counted on an old declaration");
    it
}

#[test]
fn g16_old_declarations_are_made_again_before_an_amendment_takes_effect() {
    let mut it = assert_waits_for_a_failed_member(Council::of(4));
    it.ready(&[1, 2, 3], true);
    it.wait(60_000);
    assert_eq!(it.state().awaited().len(), 1, "nothing lapses while it waits anyway");
    assert_eq!(codec::decode::<Governance>(&codec::encode(it.state())).unwrap(), *it.state());
    it.ready(&[0], true);
    assert_eq!((it.epoch(), it.state().awaited().len()), (0, 4));
    it.wait(9_000);
    it.ready(&[0, 1, 2, 3], true);
    assert_eq!(it.epoch(), 1);
    assert_eq!(codec::decode::<Governance>(&codec::encode(it.state())).unwrap(), *it.state());
}

#[test]
fn g18_version_5_lacks_g16_and_so_takes_only_what_raises_the_version() {
    let mut it = Council::on(TestNetwork::new(4).founded_with_version(5));
    let admits = |it: &Council, entry| it.state().admits(Some(&entry), NEWEST_VERSION);
    let (raise, newcomer) = (Change::RaiseVersion(NEWEST_VERSION), it.network.admit(4));
    let parameters = Change::SetParameters(it.state().configuration().parameters.clone());
    for (changes, is_admitted) in [
        (vec![raise.clone()], true),
        (vec![Change::RaiseVersion(6), parameters.clone()], true),
        (vec![parameters], false),
        (vec![raise, newcomer.clone()], false),
    ] {
        assert_eq!(admits(&it, it.network.amend(it.state(), changes)), is_admitted);
    }
    let moves = it.network.replace_validator(it.state(), it.network.applicant(0, 1), false);
    assert!(!admits(&it, moves.clone()));

    // An earlier release has taken both.
    let mut state = it.state().clone();
    for entry in [moves, it.network.amend(&state, vec![newcomer])] {
        state.apply(PublicKey::from(it.member(0, 0).link_key), &entry, START).unwrap();
    }
    for member in [it.member(0, 1), it.member(4, 0)] {
        let due = state.declarations_due(member.link_key, true, NEWEST_VERSION);
        assert!(!state.admits(Some(&GovernanceEntry::Ready(due[0])), NEWEST_VERSION));
    }
    it.amend(&[Change::RaiseVersion(NEWEST_VERSION)]).unwrap();
    let due = it.state().declarations_due(it.member(0, 0).link_key, true, NEWEST_VERSION);
    assert!(admits(&it, GovernanceEntry::Ready(due[0])));
}

#[test]
fn a_move_that_has_waited_for_its_turn_needs_a_new_declaration() {
    let mut it = Council::of(4);
    it.change_keys(0, 1).unwrap();
    it.ready_with_new_keys(0, 1);
    it.change_keys(1, 1).unwrap();
    it.ready_on_own_machine(1, 1, true);
    assert_eq!(it.epoch(), 1);
    it.wait(3_600_000);
    assert_eq!(it.epoch(), 1, "it has counted on an old declaration");
    assert!(renew(&mut it, 1));
    assert_eq!(it.epoch(), 2);
}

/// Has a member's new machine declare once more, and says whether that was due.
fn renew(it: &mut Council, number: u16) -> bool {
    let (member, now) = (it.member(number, 1), it.books.ledger.head().timestamp);
    let due = it.state().renewal_due(member.link_key, true, now);
    due.map(|ready| it.declare(&member, ready).unwrap()).is_some()
}

/// Member 1's new machine has failed, and member 0 has another change ready for every handover.
#[test]
fn g17_neither_a_liar_nor_a_move_that_has_lapsed_keeps_another_move_out() {
    let mut it = Council::of(4);
    for generation in [1, 2] {
        it.change_keys(0, generation).unwrap();
        it.ready_with_new_keys(0, generation);
    }
    for mover in [1, 2] {
        it.change_keys(mover, 1).unwrap();
        it.ready_on_own_machine(mover, 1, true);
    }
    let interval_ms = u64::from(it.state().configuration().parameters.key_change_interval_ms);
    it.wait(interval_ms - 20_000);
    assert!(!renew(&mut it, 2), "it fills the log while it waits");
    it.wait(16_000);
    assert!(renew(&mut it, 2) && !renew(&mut it, 2));
    it.wait(6_000);
    let has_moved = |number| it.state().configuration().validators.contains(&it.member(number, 1));
    assert_eq!((it.epoch(), has_moved(1), has_moved(2)), (2, false, true));
}
#[test]
fn c10_the_next_quorum_counts_neither_leavers_nor_those_that_it_goes_without() {
    let mut it = Council::of(7);
    let is_met_by = |it: &Council, members: &[u16]| {
        let present = SignerSet::from_iter(members.iter().copied().map(ValidatorIndex));
        it.state().next_quorum().is_met_by(&present)
    };
    assert!(is_met_by(&it, &[]));
    it.amend(&[it.remove(5), it.remove(6), it.network.admit(7), it.network.admit(8)]).unwrap();
    assert!(is_met_by(&it, &[0, 1, 2]) && !is_met_by(&it, &[0, 1, 5, 6]));
    it.go_without(&[0, 7]).unwrap();
    assert!(is_met_by(&it, &[1, 2, 3, 4]) && !is_met_by(&it, &[0, 1, 2, 3]));
    it.ready(&[0], true);
    assert!(is_met_by(&it, &[0, 1, 2, 3]));
}

/// Member 1's signer loses the new key while the change waits, so its validator declares no more.
#[test]
fn g17_new_keys_in_place_are_not_seated_on_a_declaration_from_long_ago() {
    let mut it = Council::of(4);
    for member in [0, 1] {
        it.change_keys(member, 1).unwrap();
        it.ready_with_new_keys(member, 1);
    }
    assert_eq!(it.epoch(), 1);
    it.wait(it.state().configuration().parameters.key_change_interval_ms.into());
    let is_seated = it.state().configuration().validators.contains(&it.member(1, 1));
    assert!(!is_seated, "it is seated");
    it.declare_again();
    assert!(it.state().configuration().validators.contains(&it.member(1, 1)));
}

/// There its declaration would never lapse.
#[test]
fn g17_before_version_8_new_keys_in_place_are_declared_only_just_before_their_handover() {
    for (version, waits) in [(6, true), (7, true), (8, false)] {
        let mut it = Council::on(TestNetwork::new(4).founded_with_version(version));
        let waits_at = |it: &Council, member, generations: &[u16]| {
            let keys = Vec::from_iter(generations.iter().map(|&of| it.member(member, of).link_key));
            it.state().change_to_hold_back(&keys, it.books.ledger.head().timestamp).is_some()
        };
        it.change_keys(0, 1).unwrap();
        assert!(!waits_at(&it, 0, &[0, 1]));
        it.ready_with_new_keys(0, 1);
        it.change_keys(1, 1).unwrap();
        assert_eq!((waits_at(&it, 1, &[0, 1]), waits_at(&it, 1, &[1])), (waits, false));
        it.wait(KEY_CHANGE_INTERVAL_MS - 10_000);
        assert_eq!(waits_at(&it, 1, &[0, 1]), waits);
        it.wait(6_000);
        assert!(!waits_at(&it, 1, &[0, 1]));
    }
}
