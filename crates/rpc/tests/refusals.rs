//! No refusal tells a payer to sign again while what it has signed can still take effect.

use tidewater_protocol::{Action, Currency, Order, Parameters, Transfer};
use tidewater_rpc::{Reason, Refusal};
use tidewater_testkit::TestNetwork;

const BOTH: [(u64, u64); 2] = [(0, 0), (1, 1)];

fn reason_for(bytes: &[u8], network: &TestNetwork) -> Reason {
    let parsed = Transfer::parse(bytes.to_vec().into());
    Refusal::from(parsed.and_then(|it| it.check_fields(&network.committee)).unwrap_err()).reason
}

fn swap(network: &TestNetwork) -> Order {
    let legs = vec![network.leg(0, 1, Currency::USD, 25), network.leg(1, 0, Currency::USD, 1)];
    network.draft(&BOTH, Action::Pay { legs })
}

#[test]
fn no_tail_and_no_cut_has_a_sound_transfer_refused_for_good() {
    let network = TestNetwork::new(1);
    for transfer in [network.transfer(0, 1, 25), network.cosign(&BOTH, &swap(&network))] {
        let (bytes, signed_size) = (transfer.bytes(), transfer.signed_bytes().len());
        for size in 0..bytes.len() {
            let reason = reason_for(&bytes[..size], &network);
            assert!(!reason.is_permanent(), "{reason:?} for the first {size} bytes");
            assert_eq!(reason == Reason::MissingSignature, size >= signed_size);
        }
        for tail in [&[0][..], b"\n", &[7; 64], &[7; 70_000]] {
            let reason = reason_for(&[bytes, tail].concat(), &network);
            assert_eq!((reason, reason.is_permanent()), (Reason::SurplusSignature, false));
        }
    }
}

#[test]
fn an_order_that_is_larger_than_a_batch_is_not_refused_for_good_since_batches_can_grow() {
    let parameters = Parameters { max_batch_bytes: 1_000, ..Parameters::for_committee_of(1) };
    let network = TestNetwork::with(1, 2, parameters);
    let order = network.cosign(&BOTH, &Order { memo: vec![0; 1_000], ..swap(&network) });
    assert!(!reason_for(order.bytes(), &network).is_permanent());
}
