//! One governance entry of each kind, with every kind of change.

use serde_json::{Value, json};
use tidewater_protocol::{
    Applicant, Approved, Change, Committee, CurrencyRules, Document, GoWithout, Governance,
    GovernanceEntry, KeyChange, Member, Ready, Timestamp,
};

use crate::{validator_key, wallet};

const DEADLINE: Timestamp = Timestamp(1_800_000_030_000_000);

fn signed<D: Document>(committee: &Committee, document: D, members: &[u8]) -> Approved<D> {
    let mut approved = Approved::new(document);
    for member in members {
        approved.add(approved.document.approve(committee.network(), &wallet(0xd0 + member)));
    }
    approved
}

fn applicant(committee: &Committee, member: Member, keys: u8) -> Applicant {
    Applicant::new(committee.network(), member, &validator_key(keys), &wallet(0xc0 + keys))
}

fn changes(committee: &Committee) -> Vec<Change> {
    let (members, dollar) = (&committee.configuration().validators, committee.currencies()[0]);
    let newcomer =
        Member { name: "bank-4".into(), governance_key: wallet(0xd4).id(), ..members[3].clone() };
    let euro = CurrencyRules { currency: "EUR".parse().unwrap(), issuer: wallet(7).id(), ..dollar };
    let consent = Some(euro.approve(committee.network(), &wallet(7)).signature);
    let (signing_key, recovery_key) = (wallet(0x29).id(), wallet(0x39).id());
    vec![
        Change::Admit(applicant(committee, newcomer, 4).into()),
        Change::Remove(members[3].governance_key),
        Change::ReplaceGovernanceKey {
            member: members[2].governance_key,
            new_key: wallet(0xd5).id(),
        },
        Change::AddCurrency { rules: euro, consent },
        Change::ResetIssuer { issuer: dollar.issuer, signing_key, recovery_key },
        Change::SetParameters(committee.parameters().clone()),
        Change::RaiseVersion(2),
    ]
}

/// Each is accepted after those before it.
pub fn entries(committee: &Committee) -> Vec<Value> {
    let (network, mut governance) = (committee.network(), Governance::new(committee));
    let amendment = governance.draft(changes(committee), DEADLINE);
    let hash = amendment.hash(network);
    let go_without = GoWithout { amendment: hash, members: vec![wallet(0xd4).id()] };
    let member = committee.configuration().validators[1].clone();
    let key_change = KeyChange {
        sequence: 0,
        applicant: applicant(committee, member, 6),
        is_stolen_or_lost: true,
    };
    let link_key = wallet(0xc0);
    let describe = |entry: GovernanceEntry| {
        governance.apply(link_key.id(), &entry, DEADLINE).unwrap();
        let unsigned = entry.clone().order(network, link_key.id(), DEADLINE).unsigned().unwrap();
        let transfer = link_key.cosign(&unsigned).unwrap();
        committee.verify_transfers(vec![transfer.clone()]).remove(0).unwrap();
        assert_eq!(serde_json::from_value::<GovernanceEntry>(json!(entry)).unwrap(), entry);
        json!({
            "entry": entry,
            "message": hex::encode(entry.message(network)),
            "bytes": hex::encode(transfer.bytes()),
            "id": transfer.id(),
            "weight": transfer.weight(),
        })
    };
    let entries = [
        GovernanceEntry::Amend(signed(committee, amendment, &[0, 1, 2])),
        GovernanceEntry::GoWithout(signed(committee, go_without, &[0, 1, 2])),
        GovernanceEntry::ChangeKeys(signed(committee, key_change, &[1])),
        GovernanceEntry::Ready(Ready { subject: hash, is_history_whole: true }),
    ];
    entries.map(describe).into()
}
