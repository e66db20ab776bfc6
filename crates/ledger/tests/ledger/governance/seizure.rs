//! E35: nobody's money becomes open to seizure after he has taken it.

use tidewater_protocol::AddedParameter::IssuerSeizes;

use super::*;

fn setting(it: &Council, currency: Currency, value: u64) -> Change {
    let parameters = it.state().configuration().parameters.clone();
    Change::SetParameters(parameters.with(IssuerSeizes(currency), value))
}

#[test]
fn e35_seizure_is_allowed_only_with_its_currency_and_never_again() {
    let mut it = Council::of(4);
    assert_eq!(it.amend(&[setting(&it, Currency::USD, 1)]), Err(Unworkable));
    let rules = it.euro(90);
    it.amend(&[it.network.add_currency(rules, 90), setting(&it, rules.currency, 1)]).unwrap();
    for value in [1, 0] {
        it.all_ready();
        assert!(it.state().configuration().issuer_seizes(rules.currency));
        it.amend(&[setting(&it, rules.currency, value)]).unwrap();
    }
    it.all_ready();
    assert_eq!(it.amend(&[setting(&it, rules.currency, 1)]), Err(Unworkable));
}

#[test]
fn e35_the_amendments_of_version_7_replay_as_they_ran() {
    let mut it = Council::on(TestNetwork::new(4).founded_with_version(7));
    it.amend(&[setting(&it, Currency::USD, 1)]).unwrap();
}
