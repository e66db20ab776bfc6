//! What a network keeps until its members raise the protocol's version.

use tidewater_protocol::{Bundle, Lane, Statements, codec};
use tidewater_testkit::{TestNetwork, expect_failure};

use crate::network::Network;

#[test]
fn l4_a_bundle_of_every_author_fits_one_message_among_a_thousand_in_version_4() {
    let mut network = Network::unstarted(TestNetwork::new(1_000).founded_with_version(4));
    let committee = network.keys.committee.clone();
    let mut certificate = network.certificate(0).into_inner();
    let bundle = &mut certificate.statement;
    bundle.batches = (0..Bundle::max_batches(&committee)).map(|_| network.header(0)).collect();
    assert_eq!(bundle.check_limits(&committee), Ok(()));
    let bytes =
        committee.size() * codec::encoded_size(&certificate) + Statements::max_bytes(&committee);
    expect_failure("known-37", "outgrows a message", || {
        assert!(bytes < Lane::Control.max_message_bytes(), "a block of {bytes} outgrows a message");
    });
}
