//! What a network keeps until its members raise the protocol's version.

use tidewater_protocol::{AddedParameter, Parameters};
use tidewater_testkit::{TestNetwork, expect_failure};

use crate::books::Books;
use crate::orders::*;

#[test]
fn e25_small_holds_do_not_keep_out_a_remittance_in_version_4() {
    let parameters = Parameters::for_committee_of(4).with(AddedParameter::MaxHolds, 8);
    let mut books = Books::on(TestNetwork::with(4, 16, parameters).founded_with_version(4));
    books.hold(&[(BOB, BOB)], BOB, &[(BOB, BOB, USD, 100); 8]).unwrap();
    let remittance = books.hold(&[(ALICE, ALICE)], PROVIDER, &[(ALICE, PROVIDER, USD, 5_000)]);
    expect_failure("known-37", "TooManyHolds", || assert_eq!(remittance.map(drop), Ok(())));
}
