//! The bytes of a block's statements.

use tidewater_protocol::{
    Block, BlockBody, BlockDigest, BlockHeader, Digest, Ed25519Signature, Height, Round, Sheet,
    SheetRow, SignerSet, Statements, ValidatorIndex, codec,
};
use tidewater_testkit::{START, TestNetwork};

fn set(validators: impl IntoIterator<Item = u16>) -> SignerSet {
    validators.into_iter().map(ValidatorIndex).collect()
}

/// Sheets in which each signer has a folded row of its own.
fn scattered(signer_count: u16, sheet_count: usize) -> Statements {
    let row = |signer| (set([signer]), SheetRow::Folded(Digest::of("row", &signer)));
    let sheet = Sheet { rows: (0..signer_count).map(row).collect(), ..Sheet::default() };
    let signatures = vec![Ed25519Signature([7; 64]); signer_count.into()];
    Statements { signers: set(0..signer_count), signatures, sheets: vec![sheet; sheet_count] }
}

fn example() -> Statements {
    let network = TestNetwork::new(1);
    let header = *network.batch(0, START, &[network.transfer(0, 1, 1)]).header();
    let rows = vec![
        (set([1, 2, 5, 9, 20]), SheetRow::Open(1)),
        (set([3, 99]), SheetRow::Folded(Digest::of("row", &1))),
        (set([8]), SheetRow::Open(u64::MAX)),
        (set([7]), SheetRow::Open(128)),
    ];
    let sheet = Sheet { ordered: vec![header], others: vec![Digest::default()], rows };
    Statements {
        signers: set([1, 2, 3, 5, 7, 8, 9, 20, 21, 99]),
        signatures: vec![Ed25519Signature([7; 64])],
        sheets: vec![sheet.clone(), Sheet::default(), sheet],
    }
}

fn block_of(statements: Statements) -> Block {
    let header = BlockHeader {
        round: Round(1),
        height: Height(1),
        parent: BlockDigest([1; 32]),
        timestamp: START,
        date: None,
        proposer: ValidatorIndex(0),
        successor: None,
        draw: 0,
    };
    Block::with_body(header, BlockBody { bundles: Vec::new(), statements })
}

#[test]
fn statements_have_one_encoding() {
    let bytes = codec::encode(&example());
    assert_eq!(codec::decode::<Statements>(&bytes).unwrap(), example());
    let block = codec::encode(&block_of(example()));
    let head = block.strip_suffix(&bytes[..]).unwrap();
    for place in 0..bytes.len() {
        assert!(codec::decode::<Statements>(&bytes[..place]).is_err());
        let (before, byte, after) = (&bytes[..place], bytes[place], &bytes[place + 1..]);
        let longer_number = [before, &[byte | 0x80, 0], after].concat();
        let changed = (0..=u8::MAX).map(|other| [before, &[other], after].concat());
        for other in changed.chain([longer_number]) {
            // A block is read without decoding its rows, and must come out the same.
            let read = codec::decode::<Block>(&[head, &other].concat());
            let statements = codec::decode::<Statements>(&other);
            assert_eq!(read.is_ok(), statements.as_ref().is_ok_and(|it| !it.signatures.is_empty()));
            if let Ok(statements) = statements {
                assert_eq!(codec::encode(&statements), other);
                let facts = |it: Block| (it.digest(), it.batches().to_vec(), it.weight());
                assert!(
                    read.into_iter().all(|it| facts(it) == facts(block_of(statements.clone())))
                );
            }
        }
    }
}

#[test]
fn no_bytes_give_a_signer_two_rows_of_a_sheet_or_a_row_to_a_stranger() {
    let mut spoilt = example();
    let rows = &mut spoilt.sheets[0].rows;
    rows[1].0.extend([1, 4].map(ValidatorIndex));
    rows.extend_from_within(..);
    rows.resize(4_000, (SignerSet::default(), SheetRow::Open(1)));
    assert_eq!(codec::encode(&spoilt), codec::encode(&example()));
}

#[test]
fn statements_over_their_size_do_not_fit() {
    let committee = TestNetwork::new(100).committee;
    assert!(scattered(67, 33).fit(&committee));
    assert!(!scattered(100, 50).fit(&committee));
    for (extra, fits) in [(0, true), (1, false)] {
        let mut long = example();
        long.sheets[0].others = vec![Digest::default(); Sheet::MAX_BATCHES - 1 + extra];
        for statements in [long, scattered(100 + extra as u16, 2), scattered(1, 100 + extra)] {
            assert_eq!(block_of(statements).fits(&committee), fits);
        }
    }
}

#[test]
fn more_sheets_and_rows_than_any_block_may_have_are_not_read() {
    let is_read = |it| codec::decode::<Statements>(&codec::encode(&it)).is_ok();
    assert!(is_read(scattered(127, 128)));
    assert!(!is_read(scattered(128, 128)));
    assert!(!is_read(scattered(0, 16_385)));
}
