//! Every answer survives the wire, and no bytes make a decoder panic.

use std::time::Duration;

use proptest::prelude::*;
use prost::Message;
use tidewater_protocol::{
    Basis, BlockDigest, BlockResults, CutNumber, Digest, Epoch, Height, Inclusion, LogEntry,
    MerkleTree, Outcome, Position, ProvenResults, Receipt, Seal, TransferId,
};
use tidewater_rpc::*;
use tidewater_testkit::{START, TestNetwork};

/// A block of four transfers, each with another outcome.
fn block(network: &TestNetwork, height: u64) -> Vec<LogRecord> {
    let first_position = Position(4 * height);
    let transfers: Vec<_> = (0..4).map(|payee| network.transfer(height, payee, 5)).collect();
    let entry = |leaf: usize| LogEntry {
        id: transfers[leaf].id(),
        position: first_position + leaf as u64,
        outcome: Outcome::from_code([0, 1, 2 + 32, 3 + 7 * 32][leaf]).unwrap(),
    };
    let tree = MerkleTree::new((0..4).map(|leaf| entry(leaf).leaf()).collect());
    let results = BlockResults {
        height: Height(height),
        block: BlockDigest([1; 32]),
        timestamp: START,
        date: None,
        first_position,
        entry_count: 4,
        root: tree.root(),
    };
    let basis = if height.is_multiple_of(2) { Basis::Committed } else { Basis::CommitVoted };
    let results = network.certify(results.vote(basis, Epoch(0)));
    let (root, cut) = (tree.root(), CutNumber(3));
    let seal = Seal {
        cut,
        height: Height(99),
        checkpoint: Digest([1; 32]),
        history_root: Digest([2; 32]),
        results_root: root,
    };
    let (block, sealed) = (results.statement.results, network.certify(seal.vote(Epoch(0))));
    let results = match height % 3 {
        0 => results.into_inner().into(),
        1 => ProvenResults::under_seal(block, tree.path(0), &sealed),
        _ => ProvenResults::under_handover(block, tree.path(0), Epoch(1)),
    };
    let record = |leaf: usize| {
        let inclusion = Inclusion { entry: entry(leaf), path: tree.path(leaf) };
        let receipt = Receipt { inclusion, results: results.clone() };
        LogRecord::proven(transfers[leaf].clone(), receipt)
    };
    (0..4).map(record).collect()
}

fn two_blocks() -> Vec<LogRecord> {
    let network = TestNetwork::new(4);
    [block(&network, 1), block(&network, 2)].concat()
}

fn over_the_wire<M: Message + Default>(message: M) -> M {
    M::decode(&message.encode_to_vec()[..]).unwrap()
}

fn answers() -> Vec<Answer> {
    let records = two_blocks();
    let interleaved = [0, 4, 1, 5].map(|index| records[index].receipt.clone().unwrap());
    let mut answers = Vec::from(interleaved.map(Answer::Settled));
    answers.push(Answer::refused(TransferId([1; 32]), Refusal::busy(Duration::from_millis(7))));
    answers.push(Answer::Refused(Subject::Index(0), Reason::Malformed.into()));
    answers.push(Answer::Pending(TransferId([2; 32])));
    answers
}

#[test]
fn a_message_carries_each_blocks_results_once() {
    let message = over_the_wire(proto::SubmitResponse::from(&answers()[..]));
    let Replies { receipts, refused, pending } = message.try_into().unwrap();
    assert_eq!(receipts.iter().map(|(_, each)| each.len()).collect::<Vec<_>>(), [2, 2]);
    for (results, inclusions) in receipts {
        for inclusion in inclusions {
            let receipt = Receipt { inclusion, results: results.clone() };
            assert!(answers().contains(&Answer::Settled(receipt)));
        }
    }
    let refused = refused.into_iter().map(|(subject, why)| Answer::Refused(subject, why));
    let others: Vec<_> = refused.chain(pending.into_iter().map(Answer::Pending)).collect();
    assert_eq!(others, answers()[4..]);
}

#[test]
fn every_reason_has_the_same_name_in_grpc_and_in_json() {
    let known = (1..).map_while(|number| proto::Reason::try_from(number).ok());
    for wire in known {
        let subject = Some(proto::refused::Subject::Index(0));
        let refused = vec![proto::Refused { subject, reason: wire.into(), ..Default::default() }];
        let replies = Replies::try_from(proto::SubmitResponse { refused, ..Default::default() });
        let name = serde_json::to_value(replies.unwrap().refused[0].1.reason).unwrap();
        assert_eq!(format!("REASON_{}", name.as_str().unwrap().to_uppercase()), wire.as_str_name());
    }
}

#[test]
fn every_rejection_has_the_same_name_in_grpc_and_in_json() {
    for reason in tidewater_protocol::Rejection::ALL {
        let record = LogRecord { outcome: Outcome::rejected(reason), ..two_blocks().remove(0) };
        let wire = proto::LogPage::from(vec![record]).records[0].outcome().as_str_name();
        let name = serde_json::to_value(reason).unwrap();
        assert_eq!(format!("OUTCOME_{}", name.as_str().unwrap().to_uppercase()), wire);
    }
}

#[test]
fn pages_survive_with_and_without_proofs() {
    let mut records = two_blocks();
    for results in [2, 0] {
        let page = over_the_wire(proto::LogPage::from(records.clone()));
        assert_eq!(page.results.len(), results);
        let outcomes = page.records.iter().map(|record| record.outcome().as_str_name());
        let names = ["APPLIED", "INSUFFICIENT_FUNDS", "OVERFLOW", "BELOW_RESERVE"];
        assert!(outcomes.zip(names).all(|(wire, name)| wire == format!("OUTCOME_{name}")));
        assert_eq!(Vec::try_from(page), Ok(records.clone()));
        records.iter_mut().for_each(|record| record.receipt = None);
    }
}

#[test]
fn a_record_keeps_no_part_of_the_message_that_it_came_in() {
    let wire = bytes::Bytes::from(proto::LogPage::from(two_blocks()).encode_to_vec());
    let page = proto::LogPage::decode(wire.clone()).unwrap();
    let records = Vec::<LogRecord>::try_from(page).unwrap();
    assert!(wire.is_unique(), "{} records keep it alive", records.len());
}

#[test]
fn a_missing_outcome_does_not_read_as_applied() {
    let mut page = proto::LogPage::from(two_blocks());
    page.records[0].outcome = 0;
    assert_eq!(Vec::<LogRecord>::try_from(page), Err(Malformed("outcome")));
}

fn decode<M: Message + Default + TryInto<T>, T>(bytes: &[u8]) {
    let _ = M::decode(bytes).map(M::try_into);
}

proptest! {
    #[test]
    fn damaged_messages_never_panic(damage in prop::collection::vec(any::<(usize, u8)>(), 1..6)) {
        let record = two_blocks().remove(0);
        let lookup = Lookup::Settled(record.transfer, record.receipt.unwrap());
        let page = StatementPage { records: two_blocks(), next_cursor: None };
        for mut bytes in [
            proto::SubmitResponse::from(&answers()[..]).encode_to_vec(),
            proto::LogPage::from(two_blocks()).encode_to_vec(),
            proto::GetTransferResponse::from(lookup).encode_to_vec(),
            proto::GetStatementResponse::from(page).encode_to_vec(),
        ] {
            let length = bytes.len();
            damage.iter().for_each(|(place, byte)| bytes[place % length] = *byte);
            decode::<proto::SubmitResponse, Replies>(&bytes);
            decode::<proto::LogPage, Vec<LogRecord>>(&bytes);
            decode::<proto::GetTransferResponse, Lookup>(&bytes);
            decode::<proto::GetStatementResponse, StatementPage>(&bytes);
            decode::<proto::GetBalanceRequest, BalanceQuery>(&bytes);
            decode::<proto::GetSettingsRequest, SettingsQuery>(&bytes);
            decode::<proto::GetStatementRequest, StatementQuery>(&bytes);
            decode::<proto::NodeStatus, NodeStatus>(&bytes);
        }
    }
}
