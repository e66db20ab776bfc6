//! When a pending change takes effect and ends the epoch.

use super::*;

#[test]
fn the_block_with_the_last_declaration_ends_the_epoch() {
    let mut it = Council::of(4);
    it.amend(&[it.remove(1), it.network.admit(4)]).unwrap();
    assert_eq!(it.state().invited().collect::<Vec<_>>(), [&it.member(4, 0)]);
    it.ready(&[0, 2, 3], true);
    assert_eq!((it.epoch(), it.books.ledger.head_handover()), (0, None));
    assert_eq!(it.state().awaited(), [it.member(4, 0)]);

    it.ready(&[4], false);
    let handover = it.books.ledger.head_handover().unwrap();
    assert_eq!((handover.epoch, &handover.last), (Epoch(1), it.books.ledger.head()));
    assert_eq!(it.names(), ["0", "4", "2", "3"], "the newcomer takes the leaver's place");
    it.network.committee.after(&handover).unwrap();
    it.wait(1);
    assert_eq!((it.epoch(), it.books.ledger.head_handover()), (1, None));
}

#[test]
fn a_quorum_can_go_without_up_to_f_members() {
    let mut it = Council::of(7);
    it.amend(&RAISE).unwrap();
    it.ready(&[0, 1, 2, 3], true);
    assert_eq!(it.go_without(&[4, 5, 6]), Err(Unworkable));
    assert_eq!(it.go_without(&[9]), Err(NotAMember));
    it.go_without(&[5, 6]).unwrap();
    assert_eq!(it.go_without(&[6]), Err(NotAwaited));
    it.go_without(&[4]).unwrap();
    assert_eq!(it.epoch(), 0, "two orders do not add up to more than f");
    it.ready(&[6], true);
    assert_eq!((it.epoch(), it.names().len()), (1, 7));
}

#[test]
fn fewer_than_a_quorum_cannot_go_without_anybody() {
    let mut it = Council::of(4);
    it.amend(&RAISE).unwrap();
    let amendment = it.state().pending_amendment().unwrap().hash;
    let order = GoWithout { amendment, members: vec![it.network.governance_key(3)] };
    let by_two = it.network.approved_by(order, [KEYS, KEYS + 1]);
    assert_eq!(it.submit(GovernanceEntry::GoWithout(by_two)), Err(ShortOfSignatures));
}

#[test]
fn a_quorum_of_the_old_members_must_stay_with_the_whole_history() {
    let mut it = Council::of(4);
    it.amend(&[it.remove(0), it.network.admit(4)]).unwrap();
    it.ready(&[1, 2, 4], true);
    it.ready(&[3], false);
    assert_eq!(it.epoch(), 0);
    let subject = it.state().pending_amendment().unwrap().hash;
    let unwhole = Ready { subject, is_history_whole: false };
    assert_eq!(it.declare(&it.member(1, 0), unwhole), Err(NotAwaited), "nothing is taken back");
    assert_eq!(it.declare(&it.member(0, 0), unwhole), Err(NotAMember), "a leaver has no say");
    it.ready(&[3], true);
    assert_eq!(it.epoch(), 1);
}

#[test]
fn a_larger_committee_needs_more_copies_of_the_history_than_it_may_have_liars() {
    let mut it = Council::of(4);
    it.amend(&(4..10).map(|member| it.network.admit(member)).collect::<Vec<_>>()).unwrap();
    it.ready(&[0, 1, 2], true);
    it.ready(&[3, 4, 5, 6, 7, 8, 9], false);
    assert_eq!(it.epoch(), 0, "with ten members, those three may all lie");
    it.ready(&[9], true);
    assert_eq!(it.epoch(), 1);
}

#[test]
fn a_larger_committee_begins_only_with_a_quorum_of_its_own() {
    let mut it = Council::of(4);
    it.amend(&(4..10).map(|member| it.network.admit(member)).collect::<Vec<_>>()).unwrap();
    it.ready(&[0, 1, 2, 3, 4, 5], true);
    it.go_without(&[6, 7, 8]).unwrap();
    it.go_without(&[9]).unwrap();
    assert_eq!(it.epoch(), 0);
    it.ready(&[9], true);
    assert_eq!(it.epoch(), 1);
}

#[test]
fn only_a_validator_that_supports_the_version_has_a_declaration_to_make() {
    let mut it = Council::of(4);
    it.amend(&RAISE).unwrap();
    let due = |version| it.state().declarations_due(it.member(0, 0).link_key, true, version).len();
    assert_eq!([due(8), due(9)], [0, 1]);
}

#[test]
fn a_last_block_that_is_rolled_back_leaves_no_trace() {
    let mut it = Council::of(4);
    it.amend(&[it.network.add_currency(it.euro(EURO_ISSUER), EURO_ISSUER), it.reset()]).unwrap();
    let (mut undisturbed, head) = (it.clone(), it.books.tip);
    it.books.execute_tentatively(5, &[&it.network.declarations(it.state(), it.deadline())]);
    assert!(it.books.ledger.tip_handover().is_some());
    assert_eq!((it.epoch(), it.books.ledger.head_handover()), (0, None));
    assert_eq!(it.books.snapshot(|_| {}), undisturbed.books.snapshot(|_| {}));

    it.books.ledger.roll_back();
    it.books.tip = head;
    assert_eq!(it.books.ledger.tip_handover(), None);
    assert_eq!(it.clone().pay((EURO_ISSUER, EURO_ISSUER), 0, euro(), 99), Err(InsufficientFunds));
    it.all_ready();
    undisturbed.all_ready();
    assert_eq!(it.books.snapshot(|_| {}), undisturbed.books.snapshot(|_| {}));
}

#[test]
fn a_snapshot_of_any_step_of_a_handover_carries_on_like_the_original() {
    let steps: [fn(&mut Council); 5] = [
        |it| {
            it.amend(&[it.network.add_currency(it.euro(EURO_ISSUER), EURO_ISSUER), it.reset()])
                .unwrap()
        },
        |it| it.change_keys(0, 1).unwrap(),
        |it| it.ready(&[1, 2], true),
        Council::all_ready,
        |it| it.pay((EURO_ISSUER, EURO_ISSUER), 0, euro(), 99).unwrap(),
    ];
    for taken in 0..=steps.len() {
        let mut original = Council::of(4);
        steps[..taken].iter().for_each(|step| step(&mut original));
        let checkpoint = original.books.snapshot(|_| {});
        let mut restored = original.clone();
        restored.books.ledger = crate::books::restore(&checkpoint);
        assert_eq!(restored.books.ledger.head_handover(), original.books.ledger.head_handover());
        for it in [&mut original, &mut restored] {
            steps[taken..].iter().for_each(|step| step(it));
            assert_eq!(it.change_keys(0, 0), Err(KeyReused));
        }
        assert_eq!(restored.books.snapshot(|_| {}), original.books.snapshot(|_| {}));
    }
}
