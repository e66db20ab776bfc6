//! One block for each way of proving that a quorum has stored a batch.

use std::time::Duration;

use super::*;

pub fn vectors(committee: &Committee, transfer: &Transfer) -> Value {
    let batch = |second| {
        let sealed_at = NOON + Duration::from_secs(second);
        Batch::seal(ValidatorIndex(1), sealed_at, sealed_at + Duration::from_secs(30), [transfer])
            .excusing(Excused::only([ValidatorIndex(0)]))
    };
    let [first, second] = [0, 1].map(|second| *batch(second).header());
    let header = BlockHeader {
        round: Round(3),
        height: Height(1),
        parent: committee.root().digest,
        timestamp: second.not_before,
        date: None,
        proposer: ValidatorIndex(2),
        successor: None,
        draw: 7,
    };
    let bundle = Bundle {
        epoch: first.epoch,
        author: first.author,
        sealed_at: second.not_before,
        excused: Excused::ALL,
        batches: vec![first, second],
    };
    let bundles =
        vec![Bundled { certificate: certify(committee, bundle, &[0, 1, 3]), ordered: 0b10 }];
    let blocks = [
        Block::with_body(
            header,
            BlockBody { statements: state(committee, first, second), ..Default::default() },
        ),
        Block::with_body(header, BlockBody { bundles, ..BlockBody::default() }),
        Block::new(header, vec![certify(committee, first, &[0, 1, 3])]),
    ];
    let describe = |block: &Block| {
        block.check_proofs(committee).unwrap();
        let ordered: Vec<_> = block.batches().iter().map(BatchHeader::digest).collect();
        json!({ "bytes": hex::encode(codec::encode(block)), "digest": block.digest(), "orders": ordered })
    };
    blocks.iter().map(describe).collect()
}

/// Validators 0 and 1 hold both batches, and 3 only the first. The row of 2 is folded.
fn state(committee: &Committee, ordered: BatchHeader, other: BatchHeader) -> Statements {
    let [first, second] = [ordered, other].map(|header| header.digest().hash());
    let held = [vec![first, second], vec![first, second], vec![second], vec![first]];
    let rows = held.map(|hashes| Row::new(ordered.author, hashes));
    let sign = |(index, row): (u8, &Row)| {
        StorageStatement::new(vec![row.clone()], &wallet(0xc0 + index), committee).signature
    };
    let set = |indices: &[u16]| indices.iter().copied().map(ValidatorIndex).collect();
    let sheet = Sheet {
        ordered: vec![ordered],
        others: vec![second],
        rows: vec![
            (set(&[0, 1]), SheetRow::Open(0b11)),
            (set(&[2]), SheetRow::Folded(rows[2].digest())),
            (set(&[3]), SheetRow::Open(0b01)),
        ],
    };
    let signatures = (0..).zip(&rows).map(sign).collect();
    Statements { signers: set(&[0, 1, 2, 3]), signatures, sheets: vec![sheet] }
}
