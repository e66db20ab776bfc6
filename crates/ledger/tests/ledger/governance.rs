//! G1 to G12 of `docs/governance.md`: what the members can change, and when an epoch ends.

use std::time::Duration;

use tidewater_ledger::ChunkError;
use tidewater_protocol::Rejection::*;
use tidewater_protocol::{
    Action, Amendment, Change, Currency, CurrencyRules, Epoch, GoWithout, Governance,
    GovernanceEntry, KeyChange, Member, Order, Outcome, Parameters, Ready, Rejection, Setting,
    Timestamp, Transfer,
};
use tidewater_testkit::{START, TestNetwork};

use crate::books::Books;

const KEYS: u64 = TestNetwork::GOVERNANCE_KEYS;
const ISSUER: u64 = TestNetwork::ISSUER;
const EURO_ISSUER: u64 = 500;
const KEY_CHANGE_INTERVAL_MS: u64 = 600_000;

/// A network in which each step is a block of its own.
#[derive(Clone)]
struct Council {
    books: Books,
    network: TestNetwork,
    now_ms: u64,
}

impl Council {
    fn of(size: usize) -> Self {
        let network = TestNetwork::new(size);
        Self { books: Books::on(network.clone()), network, now_ms: 0 }
    }

    fn state(&self) -> &Governance {
        self.books.ledger.governance()
    }

    fn epoch(&self) -> u32 {
        self.state().epoch().0
    }

    fn names(&self) -> Vec<&str> {
        self.state().configuration().validators.iter().map(|it| &it.name[5..]).collect()
    }

    /// It differs for each block, so the same entry can be submitted twice.
    fn deadline(&self) -> Timestamp {
        START + Duration::from_millis(self.now_ms + 30_000)
    }

    fn wait(&mut self, duration_ms: u64) {
        self.now_ms += duration_ms;
        self.books.execute(self.now_ms, &[]);
    }

    /// Also checks that a rejection changes nothing, and that the door would have foreseen it.
    fn execute(&mut self, transfer: Transfer) -> Result<(), Rejection> {
        let verified = self.network.committee.verify_transfers(vec![transfer.clone()]).remove(0);
        assert!(verified.is_ok() || transfer.governance_entry().is_none(), "{verified:?}");
        let (before, ledger) = (self.state().clone(), &self.books.ledger);
        let foreseen =
            transfer.governance_entry().map(|it| ledger.check_governance(transfer.sender(), &it));
        self.now_ms += 1;
        let result = match self.books.execute(self.now_ms, &[&[transfer]]).1[0].outcome().unwrap() {
            Outcome::Applied => Ok(()),
            Outcome::Rejected { reason, .. } => Err(reason),
        };
        assert!(result.is_ok() || *self.state() == before);
        assert!(foreseen.is_none_or(|it| it.map_err(Rejection::from) == result));
        result
    }

    fn submit(&mut self, entry: GovernanceEntry) -> Result<(), Rejection> {
        self.execute(self.network.submission(entry, self.deadline()))
    }

    fn amend(&mut self, changes: &[Change]) -> Result<(), Rejection> {
        self.submit(self.network.amend(self.state(), changes.to_vec()))
    }

    fn signed(&self, amendment: Amendment) -> GovernanceEntry {
        GovernanceEntry::Amend(self.network.approved(self.state(), amendment))
    }

    fn remove(&self, member: u16) -> Change {
        Change::Remove(self.network.governance_key(member))
    }

    fn member(&self, number: u16, generation: u16) -> Member {
        self.network.applicant(number, generation).member
    }

    fn change_keys(&mut self, member: u16, generation: u16) -> Result<(), Rejection> {
        self.submit(
            self.network.change_keys(self.state(), self.network.applicant(member, generation)),
        )
    }

    fn declare(&mut self, member: &Member, ready: Ready) -> Result<(), Rejection> {
        self.execute(self.network.declaration(member, ready, self.deadline()))
    }

    /// These members, with their first keys, are ready for the pending amendment.
    fn ready(&mut self, members: &[u16], is_history_whole: bool) {
        let subject = self.state().pending_amendment().unwrap().hash;
        for &number in members {
            self.declare(&self.member(number, 0), Ready { subject, is_history_whole }).unwrap();
        }
    }

    fn ready_with_new_keys(&mut self, number: u16, generation: u16) {
        let member = self.member(number, generation);
        let ready = self.state().declarations_due(member.link_key, true, 2)[0];
        self.declare(&member, ready).unwrap();
    }

    fn go_without(&mut self, members: &[u16]) -> Result<(), Rejection> {
        self.submit(self.network.go_without(self.state(), members))
    }

    /// Everybody is ready, in one block.
    fn all_ready(&mut self) {
        self.now_ms += 1;
        self.books
            .execute(self.now_ms, &[&self.network.declarations(self.state(), self.deadline())]);
    }

    fn order(&mut self, signers: &[(u64, u64)], action: Action) -> Result<(), Rejection> {
        let order = Order { deadline: self.deadline(), ..self.network.draft(signers, action) };
        self.execute(self.network.cosign(signers, &order))
    }

    fn pay(
        &mut self,
        signer: (u64, u64),
        to: u64,
        currency: Currency,
        amount: u64,
    ) -> Result<(), Rejection> {
        let legs = vec![self.network.leg(signer.0, to, currency, amount)];
        self.order(&[signer], Action::Pay { legs })
    }

    fn euro(&self, issuer: u64) -> CurrencyRules {
        let (issuer, recovery_key) = (self.network.wallet(issuer), self.network.wallet(501));
        CurrencyRules { currency: euro(), exponent: 2, issuer, recovery_key, reserve: 50 }
    }

    /// The dollar's issuer gets the keys 600 and 601.
    fn reset(&self) -> Change {
        let [issuer, signing_key, recovery_key] =
            [ISSUER, 600, 601].map(|it| self.network.wallet(it));
        Change::ResetIssuer { issuer, signing_key, recovery_key }
    }
}

fn euro() -> Currency {
    "EUR".parse().unwrap()
}

const RAISE: [Change; 1] = [Change::RaiseVersion(2)];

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
fn only_a_quorum_of_the_present_members_can_amend() {
    let mut it = Council::of(4);
    it.amend(&[it.remove(0), it.network.admit(4)]).unwrap();
    it.all_ready();
    for (signers, result) in [
        (&[][..], Err(ShortOfSignatures)),
        (&[1, 2], Err(ShortOfSignatures)),
        (&[1, 2, 9], Err(ShortOfSignatures)),
        (&[0, 1, 2], Err(ShortOfSignatures)),
        (&[0, 1, 2, 4], Ok(())),
    ] {
        let amendment = it.state().draft(RAISE.into(), Timestamp::NEVER);
        let approved = it.network.approved_by(amendment, signers.iter().map(|it| KEYS + it));
        assert_eq!(it.submit(GovernanceEntry::Amend(approved)), result, "{signers:?}");
    }
}

#[test]
fn an_amendment_cannot_be_replayed_whether_pending_withdrawn_or_in_force() {
    let mut it = Council::of(4);
    let first = it.network.amend(it.state(), RAISE.into());
    it.submit(first.clone()).unwrap();
    assert_eq!(it.submit(first.clone()), Err(WrongSequence));
    it.amend(&[]).unwrap();
    assert_eq!(it.state().pending_amendment(), None);
    assert_eq!(it.submit(first), Err(WrongSequence));

    let third = it.network.amend(it.state(), RAISE.into());
    it.submit(third.clone()).unwrap();
    it.all_ready();
    assert_eq!((it.epoch(), it.submit(third)), (1, Err(WrongSequence)));
}

#[test]
fn an_amendment_applies_only_to_the_network_that_its_signers_had_in_mind() {
    let mut it = Council::of(7);
    it.amend(&[it.network.admit(7)]).unwrap();
    let instead = it.state().draft(vec![it.remove(0)], Timestamp::NEVER);
    let after =
        Amendment { previous: it.state().pending_amendment().unwrap().hash, ..instead.clone() };
    let (instead, after) = (it.signed(instead), it.network.approved_by(after, KEYS..KEYS + 7));

    assert_eq!(it.submit(GovernanceEntry::Amend(after.clone())), Err(WrongSequence));
    it.all_ready();
    assert_eq!(it.submit(instead), Err(WrongSequence));
    assert_eq!(it.submit(GovernanceEntry::Amend(after)), Ok(()));
}

#[test]
fn an_amendment_lapses_and_its_declarations_count_for_no_other() {
    let mut it = Council::of(4);
    let expiring = |it: &Council| it.state().draft(RAISE.into(), START + Duration::from_secs(1));
    it.submit(it.signed(expiring(&it))).unwrap();
    let ready =
        Ready { subject: it.state().pending_amendment().unwrap().hash, is_history_whole: true };
    it.ready(&[0, 1, 2], true);
    it.wait(1_000);
    assert_eq!(it.declare(&it.member(3, 0), ready), Err(NotAwaited));
    assert_eq!(it.submit(it.signed(expiring(&it))), Err(Lapsed));

    it.amend(&RAISE).unwrap();
    assert_eq!(it.declare(&it.member(0, 0), ready), Err(NotAwaited));
    assert_eq!((it.epoch(), it.state().awaited().len()), (0, 4));
}

#[test]
fn an_amendment_that_could_not_work_is_rejected() {
    let mut it = Council::of(4);
    let network = it.network.clone();
    let parameters = |change: fn(&mut Parameters)| {
        let mut parameters = network.genesis.parameters.clone();
        change(&mut parameters);
        vec![Change::SetParameters(parameters)]
    };
    let admit = |change: fn(&mut Member)| {
        let mut applicant = network.applicant(4, 0);
        change(&mut applicant.member);
        vec![Change::Admit(applicant.into())]
    };
    let replace = |member, new_key| vec![Change::ReplaceGovernanceKey { member, new_key }];
    let (key, wallet) = (|it| network.governance_key(it), |it| network.wallet(it));
    let dollar = CurrencyRules { currency: Currency::USD, ..it.euro(EURO_ISSUER) };
    let reset =
        |issuer, signing_key| Change::ResetIssuer { issuer, signing_key, recovery_key: wallet(9) };
    for (changes, reason) in [
        (vec![it.remove(0), it.remove(1)], Unworkable),
        ((0..4).map(|member| it.remove(member)).collect(), Unworkable),
        (vec![it.remove(9)], NotAMember),
        (vec![it.remove(0), it.remove(0)], NotAMember),
        (vec![network.admit(0)], KeyReused),
        (vec![network.admit(4), network.admit(4)], KeyReused),
        (replace(key(0), key(1)), KeyReused),
        (replace(key(0), it.member(1, 0).link_key.into()), KeyReused),
        (replace(key(0), tidewater_protocol::WalletId([0; 32])), Unworkable),
        (admit(|it| it.name = "bank-0".into()), Unworkable),
        (admit(|it| it.name = "bank\nRemove nobody".into()), Unworkable),
        (admit(|it| it.peer_address = "no port".into()), Unworkable),
        (parameters(|it| it.block_interval_ms = 0), Unworkable),
        (parameters(|it| it.max_deadline_ahead_ms = 1), Unworkable),
        (parameters(|it| it.max_deadline_ahead_ms -= 1), Unworkable),
        (parameters(|it| it.max_clock_skew_ms = 0), Unworkable),
        (parameters(|it| it.max_batch_bytes = 8_000), Unworkable),
        (parameters(|it| it.author_rate_bytes_per_s = 1), Unworkable),
        (vec![Change::RaiseVersion(1)], Unworkable),
        (vec![network.add_currency(dollar, EURO_ISSUER)], Unworkable),
        (vec![Change::AddCurrency { rules: it.euro(0), consent: None }], Unworkable),
        (vec![reset(wallet(0), wallet(8))], Unworkable),
        (vec![reset(wallet(ISSUER), wallet(9))], Unworkable),
        (vec![reset(wallet(ISSUER), tidewater_protocol::WalletId([0; 32]))], Unworkable),
        (vec![it.remove(0), it.remove(1), network.admit(4), network.admit(5)], Unworkable),
    ] {
        assert_eq!(it.amend(&changes), Err(reason), "{changes:?}");
    }
}

#[test]
fn an_amendment_can_take_effect_up_to_the_moment_of_its_expiry() {
    let mut it = Council::of(4);
    let expiring = |it: &Council, at_ms| {
        it.signed(it.state().draft(RAISE.into(), START + Duration::from_millis(at_ms)))
    };
    assert_eq!(it.submit(expiring(&it, 1)), Ok(()));
    it.submit(expiring(&it, 3)).unwrap();
    it.all_ready();
    assert_eq!(it.epoch(), 1);
}

#[test]
fn the_committee_and_the_list_of_currencies_stay_within_their_limits() {
    let it = Council::of(4);
    let fits = |changes| it.state().check_changes(&it.state().draft(changes, START)).is_ok();
    let members = |size| (4..size).map(|member| it.network.admit(member)).collect();
    assert_eq!([499, 500].map(|size| fits(members(size))), [true, false]);

    let currency = |number: u8| {
        let currency = Currency::new([b'A', b'A' + number / 26, b'A' + number % 26]).unwrap();
        it.network.add_currency(CurrencyRules { currency, ..it.euro(EURO_ISSUER) }, EURO_ISSUER)
    };
    assert_eq!([254, 255].map(|count| fits((0..count).map(currency).collect())), [true, false]);
}

#[test]
fn a_parameter_can_change_while_the_others_stay() {
    let mut it = Council::of(4);
    let parameters = Parameters { block_interval_ms: 77, ..it.network.genesis.parameters.clone() };
    it.amend(&[Change::SetParameters(parameters.clone())]).unwrap();
    it.all_ready();
    assert_eq!(it.state().configuration().parameters, parameters);
}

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
    assert_eq!([due(1), due(2)], [0, 1]);
}

#[test]
fn new_keys_take_effect_once_they_have_signed_and_the_old_ones_have_no_say() {
    let mut it = Council::of(4);
    let change = it.network.change_keys(it.state(), it.network.applicant(2, 1));
    it.submit(change.clone()).unwrap();
    assert_eq!(it.submit(change.clone()), Err(WrongSequence));
    let subject = it.state().pending_key_changes().next().unwrap().hash;
    let ready = Ready { subject, is_history_whole: false };
    assert_eq!(it.declare(&it.member(2, 0), ready), Err(NotAMember));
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
    let change = KeyChange { sequence: 0, applicant: it.network.applicant(2, 1) };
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
    assert_eq!(it.epoch(), 1);
    it.wait(100);
    let members = it.books.ledger.head_handover().unwrap().configuration.validators;
    assert_eq!(
        members.iter().map(|member| it.network.identify(member).1).collect::<Vec<_>>(),
        [1, 1, 1, 0]
    );
    assert_eq!(it.state().pending_key_changes().count(), 1, "the last is still not ready");
}

#[test]
fn a_key_change_voids_no_amendment_no_signature_and_no_declaration() {
    let mut it = Council::of(4);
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
    assert_eq!((it.epoch(), it.state().configuration().version), (3, 2));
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

#[test]
fn a_new_currency_and_an_issuers_new_keys_begin_with_the_epoch() {
    let mut it = Council::of(4);
    it.amend(&[it.network.add_currency(it.euro(EURO_ISSUER), EURO_ISSUER), it.reset()]).unwrap();
    assert_eq!(it.pay((ISSUER, 600), 0, Currency::USD, 1), Err(WrongKey));
    let before = it.books.tip.height;
    it.all_ready();

    assert_eq!(it.pay((ISSUER, ISSUER), 0, Currency::USD, 1), Err(WrongKey));
    assert_eq!(it.pay((ISSUER, 600), 0, Currency::USD, 1), Ok(()));
    assert_eq!(it.pay((EURO_ISSUER, EURO_ISSUER), 0, euro(), 49), Err(BelowReserve));
    assert_eq!(it.pay((EURO_ISSUER, EURO_ISSUER), 0, euro(), u64::MAX), Ok(()));
    assert_eq!(it.pay((EURO_ISSUER, EURO_ISSUER), 0, euro(), 1), Err(Overflow));
    let recovery_key = |wallet, height| {
        it.books
            .ledger
            .settings(it.network.wallet(wallet), Currency::USD, height)
            .unwrap()
            .recovery_key
    };
    let key = |number| Some(it.network.wallet(number));
    assert_eq!([before, before.next()].map(|it| recovery_key(EURO_ISSUER, it)), [None, key(501)]);
    let old_key = key(TestNetwork::ISSUERS_RECOVERY_KEY);
    let currencies = it.state().configuration().currencies.iter();
    assert!(currencies.map(|rules| Some(rules.recovery_key)).eq([key(601), old_key, key(501)]));
    assert_eq!([before, before.next()].map(|it| recovery_key(ISSUER, it)), [old_key, key(601)]);
}

#[test]
fn a_wallet_whose_first_key_was_replaced_cannot_be_made_an_issuer_with_that_key() {
    let mut it = Council::of(4);
    let (wallet, setting) = (it.network.wallet(0), Setting::SigningKey(it.network.wallet(70)));
    let change = Action::Change { wallet, currency: Currency::USD, sequence: 0, setting };
    it.order(&[(0, 0), (0, 70)], change).unwrap();
    assert_eq!(it.amend(&[it.network.add_currency(it.euro(0), 0)]), Err(Unworkable));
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
        let chunks = original.books.snapshot(|_| {}).into_iter().map(Ok::<_, ChunkError>);
        let mut restored = original.clone();
        restored.books.ledger =
            Books::new().ledger.restore(*original.books.ledger.head(), chunks).unwrap();
        assert_eq!(restored.books.ledger.head_handover(), original.books.ledger.head_handover());
        for it in [&mut original, &mut restored] {
            steps[taken..].iter().for_each(|step| step(it));
            assert_eq!(it.change_keys(0, 0), Err(KeyReused));
        }
        assert_eq!(restored.books.snapshot(|_| {}), original.books.snapshot(|_| {}));
    }
}
