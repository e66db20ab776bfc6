//! What a batch knows of its transfers, and the hints that may travel with it.

use bytes::Bytes;
use tidewater_protocol::{Batch, Transfer, TransferOrder, codec};
use tidewater_testkit::{START, TestNetwork};

fn transfers(network: &TestNetwork, memo_bytes: usize) -> Vec<Transfer> {
    let order = |n: u64| TransferOrder {
        memo: vec![7; memo_bytes * (n as usize % 3)],
        ..network.order(0, n + 1)
    };
    (0..40).map(|n| network.sign(n % 30, &order(n))).collect()
}

fn received(batch: &Batch, hints: &[u8]) -> Option<Batch> {
    Batch::read_in_place(&[&codec::encode(batch), hints].concat().into())
}

#[test]
fn a_batch_is_read_in_place_and_names_its_transfers_as_they_name_themselves() {
    let network = TestNetwork::new(4);
    let transfers = transfers(&network, 300);
    let bytes = Bytes::from(codec::encode(&network.batch(0, START, &transfers)));
    let batch = Batch::read_in_place(&bytes).unwrap();
    assert_eq!(batch.payload().as_ptr_range().end, bytes.as_ptr_range().end);
    assert!(batch.views().eq(transfers.iter().map(Transfer::view)));
    assert_eq!(batch.ids(), Vec::from_iter(transfers.iter().map(Transfer::id)));
    for at in (0..bytes.len()).step_by(97) {
        assert_eq!(Batch::read_in_place(&bytes.slice(..at)), None);
    }
    let mut spoiled = bytes.to_vec();
    spoiled[bytes.len() - 1] ^= 1;
    assert_eq!(Batch::read_in_place(&spoiled.into()), None);
}

#[test]
fn hints_are_bounded_and_counted_and_leave_the_batch_as_it_is() {
    let network = TestNetwork::with_real_keys(4);
    let batch = network.batch(0, START, &transfers(&network, 0));
    let most_bytes = batch.payload().len() / 6;
    assert!(batch.make_hints().len() <= most_bytes);
    assert_eq!(received(&batch, &vec![0; most_bytes + 1]), None);
    let hinted = received(&batch, &vec![0; most_bytes]).unwrap();
    assert_eq!(hinted.held_bytes(), batch.held_bytes() + most_bytes);
    assert_eq!(codec::encode(&hinted), codec::encode(&batch));
}

#[test]
fn d8_no_hints_change_a_verdict_alone_or_beside_another_batch() {
    let network = TestNetwork::with_real_keys(4);
    let verifier = network.committee.verifier();
    for memo_bytes in [0, 300] {
        let mut transfers = transfers(&network, memo_bytes);
        let honest = network.batch(0, START, &transfers);
        let other_signature = transfers[6].signature();
        transfers[5] =
            Transfer::assemble(transfers[5].signed_bytes().to_vec(), &other_signature).unwrap();
        let forged = network.batch(1, START, &transfers);
        let (hints, most_bytes) = (honest.make_hints(), honest.payload().len() / 6);
        let company = received(&honest, &hints).unwrap();
        let (half, junk) = (hints[..hints.len() / 2].to_vec(), vec![0xff; most_bytes]);
        for hints in [hints, forged.make_hints(), half, junk, vec![0; 65], Vec::new()] {
            for (batch, expected) in [(&honest, true), (&forged, false)] {
                let batch = &received(batch, &hints).unwrap();
                for group in [&[batch][..], &[batch, &company], &[&company, batch]] {
                    assert_eq!(verifier.verify_batches(group), expected);
                }
            }
        }
    }
}
