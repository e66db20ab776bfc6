//! X2 to X5 of `docs/spec/coding.md`, one at a time.

use tidewater_protocol::{
    AddedParameter, Cut, CutNumber, Digest, Duty, Keep, KeptPieces, PieceSet, codec,
};

use super::*;

pub const AGE_MS: u64 = 80_000;

pub fn coding(size: usize) -> Parameters {
    Parameters::for_committee_of(size).with(AddedParameter::CodeAfterMs, AGE_MS)
}

pub fn cut(number: u64, end_ms: u64) -> Cut {
    let blank = codec::decode(&[0; Cut::SIZE_BYTES]).unwrap();
    Cut {
        number: CutNumber(number),
        last_timestamp: START + Duration::from_millis(end_ms),
        ..blank
    }
}

impl Council {
    fn coding(size: usize) -> Self {
        Self::on(TestNetwork::with(size, 16, coding(size)))
    }

    /// Of four members, all but the last have coded five cuts.
    fn coded() -> Self {
        let mut it = Self::coding(4);
        it.keep(&[0, 1, 2], 5);
        it
    }

    fn duty(&self, number: u16, generation: u16) -> Duty {
        let now = self.books.ledger.head().timestamp;
        self.state().duty(&[self.member(number, generation).link_key], now)
    }

    fn keeps(
        &mut self,
        (number, generation): (u16, u16),
        kept: KeptPieces,
    ) -> Result<(), Rejection> {
        self.execute(self.network.keeps(&self.member(number, generation), kept, self.deadline()))
    }

    fn keep(&mut self, members: &[u16], cut_count: u64) {
        for &it in members {
            self.keeps((it, 0), KeptPieces::new(self.duty(it, 0).pieces, cut_count, &[])).unwrap();
        }
    }
}

#[test]
fn x2_nothing_is_coded_until_the_members_vote_it_and_they_cannot_take_that_back() {
    let mut it = Council::of(4);
    assert_eq!(it.keeps((0, 0), KeptPieces::new((0..100).collect(), 1, &[])), Err(NotAwaited));
    let vote = Change::SetParameters(coding(4));
    assert!(vote.describe(Some(it.state().configuration())).concat().contains("will delete"));
    it.amend(&[vote]).unwrap();
    assert_eq!(it.duty(0, 0), Duty::default());
    it.all_ready();
    assert_eq!(it.duty(1, 0).pieces, (25..50).collect());
    assert_eq!(
        it.amend(&[Change::SetParameters(Parameters::for_committee_of(4))]),
        Err(Unworkable)
    );
    it.keep(&[0], 1);
    assert_eq!(codec::decode::<Governance>(&codec::encode(it.state())).unwrap(), *it.state());
}

/// The builds of version 4 could not decode either entry, so they would refuse its batch.
#[test]
fn x2_version_4_knows_neither_the_vote_nor_the_declaration() {
    let network = TestNetwork::new(4).founded_with_version(4);
    let state = Governance::new(&network.committee);
    let changes = vec![Change::RaiseVersion(5), Change::SetParameters(coding(4))];
    assert!(state.check_changes(&state.draft(changes.clone(), START)).is_err());
    let kept = KeptPieces::new(PieceSet::default(), 0, &[]);
    let declaration = network.keeps(&network.genesis.validators[0], kept, START);
    for transfer in [network.submission(network.amend(&state, changes), START), declaration] {
        let error = transfer.check_fields(&network.committee).unwrap_err();
        assert!(error.to_string().contains("unknown or malformed"));
    }
}

#[test]
fn x2_a_step_has_only_old_cuts_and_stays_the_same_while_members_work_on_it() {
    let mut it = Council::coding(4);
    let step = |it: &Council, every_ms: u64| {
        let duty = it.duty(0, 0);
        (0..2_000).filter(|number| duty.of(&cut(*number, number * every_ms)) == Keep::Both).count()
    };
    it.wait(AGE_MS - 1);
    assert_eq!(step(&it, 1_000), 0);
    it.wait(5_000);
    assert_eq!(step(&it, 1_000), 1);
    it.keep(&[0, 1, 2], 1);
    assert_eq!(step(&it, 1_000), 0);
    for _ in 0..2 {
        it.wait(AGE_MS / 8);
        assert_eq!([step(&it, 1_000), step(&it, 1)], [15, 1_024]);
    }
}

#[test]
fn x3_a_step_needs_a_quorum_of_members_that_code_alike_and_have_all_their_pieces() {
    let mut it = Council::coding(4);
    it.change_keys(0, 1).unwrap();
    it.keep(&[0, 1], 5);
    let (all, own) = ((0..100).collect(), it.duty(2, 0).pieces);
    assert_eq!(it.keeps((9, 0), KeptPieces::new(all, 5, &[])), Err(NotAMember));
    for (key, kept) in [
        ((0, 1), KeptPieces::new(all, 5, &[])),
        ((2, 0), KeptPieces::new(own, u64::MAX, &[])),
        ((2, 0), KeptPieces::new(own.iter().skip(1).collect(), 5, &[])),
        ((2, 0), KeptPieces::new(own, 5, &[Digest::default()])),
    ] {
        assert_eq!([(); 2].map(|()| it.keeps(key, kept)), [Ok(()), Err(NotAwaited)]);
        assert_eq!(it.duty(0, 0).coded, 0);
    }
    it.keep(&[3], 5);
    assert_eq!(it.duty(0, 0).coded, 5);
    assert!(it.state().lacking_pieces().map(|it| &it.name).eq(["bank-2"]));
}

#[test]
fn x3_a_step_whose_quorum_a_move_has_completed_needs_no_word_from_a_liar() {
    let mut it = Council::coding(4);
    it.change_keys(0, 1).unwrap();
    let kept = KeptPieces::new(it.duty(0, 1).pieces, 5, &[]);
    it.keep(&[1, 2], 5);
    it.keeps((0, 1), kept).unwrap();
    it.ready_on_own_machine(0, 1, true);
    it.keep(&[1, 2], 5);
    it.keeps((0, 1), kept).unwrap();
    assert_eq!((it.epoch(), it.duty(1, 0).coded), (1, 5));
}

#[test]
fn x4_only_a_coded_copy_may_go_and_only_once_all_own_pieces_were_read_back() {
    let it = Council::coded();
    let (duty, strangers) = (it.duty(3, 0), it.duty(9, 0));
    assert!(duty.may_drop_copy(CutNumber(4), duty.pieces));
    assert!(!duty.may_drop_copy(CutNumber(5), duty.pieces));
    assert!(!duty.may_drop_copy(CutNumber(4), duty.pieces.iter().skip(1).collect()));
    assert!(!strangers.may_drop_copy(CutNumber(4), duty.pieces));
}

#[test]
fn x5_an_amendment_waits_for_fresh_declarations_of_the_next_pieces_and_coding_for_it() {
    let mut it = Council::coding(5);
    it.keep(&[0, 1, 2, 3], 5);
    let former = it.duty(2, 0).pieces;
    it.keeps((2, 0), KeptPieces::new((0..100).collect(), 5, &[])).unwrap();
    it.amend(&[it.remove(4)]).unwrap();
    it.all_ready();
    it.keep(&[0, 1, 4], 9);
    it.keeps((2, 0), KeptPieces::new(former, 9, &[])).unwrap();
    assert_eq!(it.state().obstacle().unwrap(), "2 members have their next pieces, and 3 must");
    it.keep(&[2], 5);
    assert_eq!((it.epoch(), it.duty(2, 0).coded, it.duty(2, 0).pieces.len()), (1, 5, 25));
}

#[test]
fn x5_a_move_needs_its_pieces_or_a_quorum_of_others_with_theirs_unless_it_is_a_rescue() {
    let mut waiting = Council::coded();
    waiting.change_keys(0, 1).unwrap();
    waiting.ready_on_own_machine(0, 1, true);
    assert_eq!(waiting.epoch(), 0);

    let mut it = waiting.clone();
    it.keeps((0, 1), KeptPieces::new(it.duty(0, 1).pieces, 5, &[])).unwrap();
    assert_eq!((it.epoch(), it.duty(0, 1).pieces), (1, waiting.duty(0, 0).pieces));

    // Member 1 is wiped, and says so.
    let mut it = waiting.clone();
    it.keep(&[1], 0);
    it.keep(&[3], 5);
    assert_eq!(it.epoch(), 0);
    it.keep(&[1], 5);
    assert_eq!(it.epoch(), 1);

    let mut it = waiting;
    it.submit(it.network.replace_validator(it.state(), it.network.applicant(0, 2), true)).unwrap();
    it.ready_on_own_machine(0, 2, false);
    assert_eq!(it.epoch(), 1);
}

#[test]
fn a_member_that_keeps_declaring_cannot_keep_validators_from_agreeing_on_the_rest() {
    let mut it = Council::coded();
    let settled = it.state().clone();
    let answers = [6, 7, 8].map(|cut_count| {
        it.keep(&[3], cut_count);
        it.state().clone()
    });
    assert_eq!(Governance::agreed(&answers, 2), Some(settled));
}
