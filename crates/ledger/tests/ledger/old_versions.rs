//! Old histories replay with the faults of their versions. No validator of this build adds to those (G18).

use tidewater_protocol::{AddedParameter, NEWEST_VERSION, Parameters, Rejection};
use tidewater_testkit::TestNetwork;

use crate::books::Books;
use crate::orders::*;

#[test]
fn e25_small_holds_keep_out_a_remittance_in_version_4() {
    let parameters = Parameters::for_committee_of(4).with(AddedParameter::MaxHolds, 8);
    let mut books = Books::on(TestNetwork::with(4, 16, parameters).founded_with_version(4));
    books.hold(&[(BOB, BOB)], BOB, &[(BOB, BOB, USD, 100); 8]).unwrap();
    let remittance = books.hold(&[(ALICE, ALICE)], PROVIDER, &[(ALICE, PROVIDER, USD, 5_000)]);
    assert_eq!(remittance.map(drop), Err((0, Rejection::TooManyHolds)));
    assert!(!books.ledger.governance().admits(None, NEWEST_VERSION));
}
