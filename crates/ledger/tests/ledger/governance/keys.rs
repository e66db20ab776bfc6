//! Members' changes of their own entries, and keys that must be new.

use super::*;

#[test]
fn keys_that_came_after_genesis_are_never_used_again_either() {
    let mut it = Council::of(4);
    for generation in 1..=2 {
        it.change_keys(1, generation).unwrap();
        it.all_ready();
        it.wait(KEY_CHANGE_INTERVAL_MS);
    }
    assert_eq!((it.epoch(), it.change_keys(1, 1)), (2, Err(KeyReused)));
}

#[test]
fn a_members_own_change_needs_a_usable_address() {
    let mut it = Council::of(4);
    let mut applicant = it.network.applicant(1, 1);
    applicant.member.peer_address = "no port".into();
    assert_eq!(it.submit(it.network.change_keys(it.state(), applicant)), Err(Unworkable));
}

#[test]
fn a_member_may_repeat_its_own_pending_change() {
    let mut it = Council::of(4);
    it.change_keys(0, 1).unwrap();
    assert_eq!(it.change_keys(0, 1), Ok(()));
}

#[test]
fn a_key_is_never_used_again_but_a_newcomer_whose_amendment_failed_may_retry() {
    let mut it = Council::of(4);
    it.amend(&[it.network.admit(4)]).unwrap();
    it.amend(&[it.network.admit(4), it.remove(0)]).unwrap();
    it.all_ready();
    assert_eq!(it.amend(&[it.network.admit(0)]), Err(KeyReused));
    it.change_keys(1, 1).unwrap();
    it.all_ready();
    assert_eq!((it.epoch(), it.change_keys(1, 0)), (2, Err(KeyReused)));
}

#[test]
fn new_keys_take_effect_once_they_have_signed_and_the_old_ones_have_no_say() {
    let mut it = Council::of(4);
    let change = it.network.change_keys(it.state(), it.network.applicant(2, 1));
    it.submit(change.clone()).unwrap();
    assert_eq!(it.submit(change.clone()), Err(WrongSequence));
    let subject = it.state().pending_key_changes().next().unwrap().hash;
    let ready = Ready { subject, is_history_whole: false };
    assert_eq!(it.declare(&it.member(3, 0), ready), Err(NotAMember));
    it.declare(&it.member(2, 0), ready).unwrap();
    it.wait(KEY_CHANGE_INTERVAL_MS);
    assert_eq!(it.epoch(), 0);

    it.declare(&it.member(2, 1), ready).unwrap();
    assert_eq!(
        it.books.ledger.head_handover().unwrap().configuration.validators[2],
        it.member(2, 1)
    );
    assert_eq!(it.submit(change), Err(WrongSequence));
}

#[test]
fn nobody_changes_the_keys_of_another_member() {
    let mut it = Council::of(4);
    let change =
        KeyChange { sequence: 0, applicant: it.network.applicant(2, 1), is_stolen_or_lost: false };
    let by_the_others = it.network.approved_by(change, [KEYS, KEYS + 1, KEYS + 3]);
    assert_eq!(it.submit(GovernanceEntry::ChangeKeys(by_the_others)), Err(ShortOfSignatures));
    assert_eq!(it.change_keys(9, 0), Err(NotAMember));
}

#[test]
fn key_changes_end_an_epoch_together_and_at_most_once_in_an_interval() {
    let mut it = Council::of(4);
    for (member, epoch) in [(0, 1), (1, 1), (2, 1)] {
        it.change_keys(member, 1).unwrap();
        it.ready_with_new_keys(member, 1);
        assert_eq!(it.epoch(), epoch);
    }
    it.change_keys(3, 1).unwrap();
    it.wait(KEY_CHANGE_INTERVAL_MS - 100);
    it.declare_again();
    assert_eq!(it.epoch(), 1);
    // Those declarations wait a few seconds for the last.
    it.wait(4_900 + 8 * u64::from(it.state().configuration().parameters.batch_interval_ms));
    assert_eq!(it.epoch(), 1);
    it.wait(100);
    assert_eq!(it.epoch(), 2);
    let members = it.books.ledger.head_handover().unwrap().configuration.validators;
    assert_eq!(
        members.iter().map(|member| it.network.identify(member).1).collect::<Vec<_>>(),
        [1, 1, 1, 0]
    );
    assert_eq!(it.state().pending_key_changes().count(), 1, "the last is still not ready");
}

#[test]
fn g11_a_change_that_is_ready_waits_for_the_others_but_only_for_a_few_seconds() {
    let mut it = Council::of(4);
    (0..3).for_each(|member| it.change_keys(member, 1).unwrap());
    it.ready_with_new_keys(0, 1);
    it.wait(4_000);
    it.ready_with_new_keys(1, 1);
    assert_eq!(it.epoch(), 0);
    it.wait(1_000);
    assert_eq!(it.epoch(), 0);
    it.wait(8 * u64::from(it.state().configuration().parameters.batch_interval_ms));
    assert_eq!((it.epoch(), it.state().pending_key_changes().count()), (1, 1));
}

#[test]
fn a_key_change_voids_no_amendment_no_signature_and_no_declaration() {
    [5, 6].into_iter().for_each(change_keys_beside_an_amendment);
}

fn change_keys_beside_an_amendment(version: u32) {
    let mut it = Council::on(TestNetwork::new(4).founded_with_version(version));
    let signed_early = it.network.amend(it.state(), RAISE.into());
    it.change_keys(0, 1).unwrap();
    it.all_ready();
    it.submit(signed_early).unwrap();
    it.ready(&[1, 2, 3], true);
    it.change_keys(1, 1).unwrap();
    it.ready_with_new_keys(1, 1);
    it.wait(KEY_CHANGE_INTERVAL_MS);
    assert_eq!((it.epoch(), it.state().awaited()), (2, vec![it.member(0, 1)]));
    it.ready_with_new_keys(0, 1);
    if version == 6 {
        assert_eq!((it.epoch(), it.state().awaited().len()), (2, 4), "G16: they are too old");
        it.all_ready();
    }
    assert_eq!(
        (it.epoch(), it.state().configuration().version),
        (3, tidewater_protocol::NEWEST_VERSION + 1)
    );
    assert_eq!(
        it.state().configuration().validators[1],
        it.member(1, 1),
        "its old keys stay retired"
    );
}

#[test]
fn replacing_a_governance_key_drops_what_its_thief_had_pending() {
    let mut it = Council::of(4);
    let (member, new_key) = (it.network.governance_key(0), it.network.governance_key(50));
    it.amend(&[Change::ReplaceGovernanceKey { member, new_key }]).unwrap();
    it.change_keys(0, 1).unwrap();
    it.ready(&[0, 1, 2, 3], true);
    assert_eq!(it.state().configuration().validators[0].governance_key, new_key);
    assert_eq!((it.state().invited().count(), it.change_keys(0, 2)), (0, Err(NotAMember)));
}
