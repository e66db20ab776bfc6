//! A receipt proves its own entry, and nothing else.

use tidewater_protocol::{
    Basis, BlockDigest, BlockResults, Epoch, Height, Inclusion, LogEntry, MerkleTree, Outcome,
    Position, Receipt, ReceiptError, Rejection, Timestamp, ValidatorIndex, codec,
};
use tidewater_testkit::{START, TestNetwork};

fn receipts(network: &TestNetwork, count: u32) -> Vec<Receipt> {
    let entry = |n| LogEntry {
        id: network.transfer(0, 1, n + 1).id(),
        position: Position(40 + n),
        outcome: Outcome::Applied,
    };
    let entries: Vec<_> = (0..u64::from(count)).map(entry).collect();
    let tree = MerkleTree::new(LogEntry::leaves(&entries));
    let results = BlockResults {
        height: Height(7),
        block: BlockDigest([1; 32]),
        timestamp: START,
        date: None,
        first_position: Position(40),
        entry_count: count,
        root: tree.root(),
    };
    let results = network.certify(results.vote(Basis::Committed, Epoch(0)));
    let receipt = |(leaf, entry)| Receipt {
        inclusion: Inclusion { entry, path: tree.path(leaf) },
        results: (*results).clone().into(),
    };
    entries.into_iter().enumerate().map(receipt).collect()
}

#[test]
fn every_entry_of_every_shape_of_tree_is_proven() {
    let network = TestNetwork::new(4);
    for receipt in (1..=33).flat_map(|count| receipts(&network, count)) {
        let id = receipt.entry().id;
        receipt.verify(id, &network.committee).unwrap();
    }
}

#[test]
fn no_part_of_a_receipt_can_be_changed() {
    let network = TestNetwork::with_real_keys(4);
    let honest = receipts(&network, 5);
    let id = honest[2].entry().id;
    let forgeries: [fn(&mut Receipt); 6] = [
        |receipt| receipt.inclusion.entry.outcome = Outcome::rejected(Rejection::Overflow),
        |receipt| receipt.inclusion.entry.position = Position(43),
        |receipt| receipt.inclusion.path.left_sides ^= 1,
        |receipt| receipt.inclusion.path.siblings.resize(70, Default::default()),
        |receipt| receipt.results.statement.results.height = Height(8),
        |receipt| assert!(receipt.results.signers.remove(ValidatorIndex(0))),
    ];
    for forge in forgeries {
        let mut receipt = honest[2].clone();
        forge(&mut receipt);
        assert!(receipt.verify(id, &network.committee).is_err());
    }
    let anothers = honest[3].clone().verify(id, &network.committee);
    assert_eq!(anothers, Err(ReceiptError::OtherTransfer));
}

#[test]
fn an_entry_counts_only_at_a_position_that_its_block_covers() {
    let Receipt { inclusion, results } = receipts(&TestNetwork::new(4), 5).remove(4);
    let shorter = BlockResults { entry_count: 4, ..results.statement.results };
    assert_eq!(inclusion.check(&shorter), Err(ReceiptError::NotIncluded));
}

#[test]
fn t2_a_date_is_signed_and_takes_no_bytes_unless_it_differs() {
    let network = TestNetwork::new(4);
    let mut receipt = receipts(&network, 1).remove(0);
    let (plain, date) = (receipt.results.statement.results, Timestamp(5));
    let dated = BlockResults { date: Some(date), ..plain };
    let mut bytes = codec::encode(&plain);
    assert_eq!(bytes.len(), 92);
    bytes.splice(40..48, codec::encode(&(u64::MAX, START, date)));
    assert_eq!((codec::encode(&dated), codec::decode(&bytes).ok()), (bytes.clone(), Some(dated)));
    bytes.copy_within(48..56, 56);
    assert!(codec::decode::<BlockResults>(&bytes).is_err(), "a value has only one encoding");

    receipt.results.statement.results = dated;
    assert!(receipt.clone().verify(receipt.entry().id, &network.committee).is_err());
}
