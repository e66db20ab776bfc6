//! G1: the signatures inside a governance entry are checked before it is ordered. Real keys sign.

use tidewater_protocol::{
    Action, Amendment, Applicant, Approved, Change, CurrencyRules, Document, Governance,
    GovernanceEntry, NetworkId, Timestamp, Transfer, TransferError, WalletKey,
};
use tidewater_testkit::{START, TestNetwork};

fn verdict(network: &TestNetwork, entry: GovernanceEntry) -> Option<TransferError> {
    let transfer = network.submission(entry, START);
    // Alone, and among enough others for the bulk verifier.
    let mut company: Vec<_> = (1..20).map(|amount| network.transfer(0, 1, amount)).collect();
    company.push(transfer.clone());
    let alone = network.committee.verify_transfers(vec![transfer]).remove(0).err();
    assert_eq!(network.committee.verify_transfers(company).pop().unwrap().err(), alone);
    alone
}

fn approved(network: &TestNetwork, changes: Vec<Change>) -> Approved<Amendment> {
    let governance = Governance::new(&network.committee);
    network.approved(&governance, governance.draft(changes, Timestamp::NEVER))
}

#[test]
fn an_approval_counts_only_once_and_only_for_its_document_and_network() {
    let network = TestNetwork::with_real_keys(4);
    let sound = approved(&network, vec![network.admit(4)]);
    let check = |change: &dyn Fn(&mut Approved<Amendment>)| {
        let mut amendment = sound.clone();
        change(&mut amendment);
        verdict(&network, GovernanceEntry::Amend(amendment))
    };
    let key = WalletKey::from_seed(&[7; 32]);
    let (forged, surplus) = (TransferError::BadSignature, TransferError::SurplusSignature);
    assert_eq!(check(&|_| {}), None);
    assert_eq!(check(&|it| it.add(it.document.approve(network.committee.network(), &key))), None);
    assert_eq!(check(&|it| it.add(it.document.approve(NetworkId([1; 16]), &key))), Some(forged));
    assert_eq!(check(&|it| it.document.number += 1), Some(forged));
    assert_eq!(check(&|it| it.document.changes.clear()), Some(forged));
    assert_eq!(check(&|it| it.approvals[1] = it.approvals[0]), Some(surplus));
    assert_eq!(check(&|it| it.approvals[2] = it.approvals[0]), Some(surplus));
}

#[test]
fn a_liar_cannot_register_a_key_that_he_has_only_seen() {
    let network = TestNetwork::with_real_keys(4);
    let governance = Governance::new(&network.committee);
    let (own, seen) = (network.applicant(0, 1), network.applicant(1, 1));
    let with = |change: &dyn Fn(&mut Applicant)| {
        let mut applicant = own.clone();
        change(&mut applicant);
        let change = tidewater_protocol::KeyChange {
            sequence: governance.next_sequence(own.member.governance_key),
            applicant,
            is_stolen_or_lost: false,
        };
        verdict(
            &network,
            GovernanceEntry::ChangeKeys(
                network.approved_by(change, [TestNetwork::GOVERNANCE_KEYS]),
            ),
        )
    };
    assert_eq!(with(&|_| {}), None);
    let both = with(&|it| {
        *it = seen.clone();
        it.member.governance_key = own.member.governance_key;
    });
    assert_eq!(both, Some(TransferError::BadSignature));

    // With a link key of his own, only the BLS proof is false. The one from genesis is no better.
    let link_key = WalletKey::from_seed(&[7; 32]);
    for victim in [&seen.member, &network.genesis.validators[1]] {
        let signing_key_only = with(&|it| {
            it.member.link_key = link_key.id().into();
            it.member.public_key = victim.public_key;
            it.member.proof_of_possession = victim.proof_of_possession;
            let message = Applicant::possession_message(network.committee.network(), &it.member);
            it.link_proof.0 = link_key.signature(&message);
        });
        assert_eq!(signing_key_only, Some(TransferError::BadSignature));
    }
    assert_eq!(with(&|it| it.link_proof = seen.link_proof), Some(TransferError::BadSignature));
}

#[test]
fn only_a_wallets_own_key_can_make_it_an_issuer() {
    let network = TestNetwork::with_real_keys(4);
    let (currency, issuer) = ("EUR".parse().unwrap(), network.wallet(0));
    let rules = CurrencyRules { currency, issuer, ..network.genesis.currencies[0] };
    let signed_by = |key| {
        let amendment = approved(&network, vec![network.add_currency(rules, key)]);
        verdict(&network, GovernanceEntry::Amend(amendment))
    };
    assert_eq!([signed_by(0), signed_by(1)], [None, Some(TransferError::BadSignature)]);
}

#[test]
fn one_amendment_can_replace_a_third_of_a_hundred_members_and_weighs_accordingly() {
    let network = TestNetwork::new(100);
    let leavers = (0..33).map(|member| Change::Remove(network.governance_key(member)));
    let changes = leavers.chain((100..133).map(|member| network.admit(member))).collect();
    let entry = GovernanceEntry::Amend(approved(&network, changes));
    Governance::new(&network.committee).check(network.wallet(0), &entry, START).unwrap();

    let transfer = network.submission(entry, START);
    assert!(
        (Transfer::MAX_BYTES..Transfer::MAX_GOVERNANCE_BYTES / 2).contains(&transfer.bytes().len())
    );
    assert!(transfer.weight() > 67 + 33 * 128);
    let batch = network.batch(0, START, &[transfer]);
    batch.check_fields(&network.committee).and(batch.check_signatures(&network.committee)).unwrap();
}

#[test]
fn a_member_that_keeps_changing_its_keys_cannot_keep_validators_from_agreeing_on_the_rest() {
    let network = TestNetwork::new(4);
    let mut state = Governance::new(&network.committee);
    let apply =
        |state: &mut Governance, entry| state.apply(network.wallet(0), &entry, START).unwrap();
    let mut lie = state.clone();
    let entry = network.change_keys(&state, network.applicant(0, 1));
    apply(&mut state, entry);
    let settled = state.clone();
    let mut answers = Vec::new();
    for generation in 1..=3 {
        let entry = network.change_keys(&state, network.applicant(3, generation));
        apply(&mut state, entry);
        answers.push(state.clone());
    }
    let entry =
        network.amend(&lie, vec![Change::RaiseVersion(tidewater_protocol::NEWEST_VERSION + 1)]);
    apply(&mut lie, entry);
    answers.push(lie);
    assert_eq!(Governance::agreed(&answers, 2), Some(settled));
    assert_eq!(Governance::agreed(&answers[2..], 2), None);
    assert_eq!(Governance::agreed(&[state.clone(), state.clone()], 2), Some(state));
}

/// The ledger takes the first signer for the one who declares, so there must be no other.
#[test]
fn an_entry_has_one_signer() {
    let network = TestNetwork::new(4);
    let entry = Box::new(GovernanceEntry::Amend(approved(&network, Vec::new())));
    let transfer = network.signed(&[(0, 0), (1, 1)], Action::Govern { entry });
    assert_eq!(transfer.check_fields(&network.committee), Err(TransferError::SurplusSignature));
}
