//! What a network keeps until its members raise the protocol's version.

use tidewater_protocol::{Bundle, Lane, NEWEST_VERSION, Statements, codec};
use tidewater_testkit::{TestNetwork, expect_failure};

use crate::network::Network;

/// Honest authors take no payments there (G18), so their bundles are seldom full.
#[test]
fn l4_a_bundle_of_every_author_fits_one_message_among_a_thousand_in_version_4() {
    let mut network = Network::unstarted(TestNetwork::new(1_000).founded_with_version(4));
    let committee = network.keys.committee.clone();
    let mut certificate = network.certificate(0).into_inner();
    let mut bytes_of = |batch_count| {
        let bundle = &mut certificate.statement;
        bundle.batches = (0..batch_count).map(|_| network.header(0)).collect();
        assert_eq!(bundle.check_limits(&committee), Ok(()));
        codec::encoded_size(&certificate)
    };
    assert!(committee.configuration().only_upgrades_with(NEWEST_VERSION));
    let (liars, full) = (committee.configuration().max_faulty(), Bundle::max_batches(&committee));
    let bytes = liars * bytes_of(full)
        + (committee.size() - liars) * bytes_of(full / 2)
        + Statements::max_bytes(&committee);
    assert!(bytes < Lane::Control.max_message_bytes(), "a block of {bytes} outgrows a message");
    let bytes = committee.size() * bytes_of(full) + Statements::max_bytes(&committee);
    expect_failure("known-37", "outgrows a message", || {
        assert!(bytes < Lane::Control.max_message_bytes(), "a block of {bytes} outgrows a message");
    });
}
