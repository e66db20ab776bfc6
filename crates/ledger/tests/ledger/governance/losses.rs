//! Members that have accepted a loss end the epoch (G15).

use super::*;

impl Council {
    fn loss_of(&self, number: u16) -> Option<Ready> {
        self.state().loss_declaration_due(self.member(number, 0).link_key)
    }

    fn declare_loss(&mut self, number: u16) {
        self.declare(&self.member(number, 0), self.loss_of(number).unwrap()).unwrap();
    }
}

#[test]
fn g15_liars_end_an_epoch_only_once_in_the_interval_and_more_than_f_at_once() {
    let mut it = Council::of(7);
    let (founding, first) = (it.state().configuration().clone(), it.loss_of(0).unwrap());
    it.declare_loss(0);
    let due_at = it.state().key_changes_due_at();
    assert_eq!((it.epoch(), it.declare(&it.member(0, 0), first)), (1, Err(NotAwaited)));
    (0..2).for_each(|number| it.declare_loss(number));
    it.wait(KEY_CHANGE_INTERVAL_MS / 2);
    assert_eq!((it.epoch(), it.loss_of(0)), (1, None));

    it.declare_loss(2);
    assert_eq!((it.epoch(), it.state().configuration()), (2, &founding));
    assert_eq!((it.state().key_changes_due_at(), it.state().invited().count()), (due_at, 0));
}

#[test]
fn g15_only_a_member_declares_a_loss_and_only_its_own() {
    let mut it = Council::of(4);
    assert_eq!(it.loss_of(4), None);
    assert_eq!(it.declare(&it.member(1, 0), it.loss_of(0).unwrap()), Err(NotAwaited));
    assert_eq!(Council::on(TestNetwork::new(4).founded_with_version(5)).loss_of(0), None);
}

#[test]
fn g15_what_is_pending_outlasts_a_loss() {
    let mut it = Council::of(4);
    it.amend(&RAISE).unwrap();
    it.ready(&[0, 1], true);
    it.change_keys(3, 1).unwrap();
    let before = it.state().clone();
    assert_eq!(it.loss_of(3), None);
    (0..2).for_each(|number| it.declare_loss(number));
    assert_eq!((it.epoch(), it.state().pending_amendment()), (1, before.pending_amendment()));
    assert!(it.state().pending_key_changes().eq(before.pending_key_changes()));
}

#[test]
fn g15_no_loss_ends_an_epoch_that_still_honours_a_former_limit_on_deadlines() {
    let mut it = Council::of(4);
    let usual = it.state().configuration().parameters.clone();
    it.amend(&[Change::SetParameters(Parameters { max_deadline_ahead_ms: 10_000, ..usual })])
        .unwrap();
    it.all_ready();
    (0..4).for_each(|number| it.declare_loss(number));
    assert_eq!(it.epoch(), 1);
    it.wait(KEY_CHANGE_INTERVAL_MS);
    assert_eq!(it.epoch(), 2);
}
