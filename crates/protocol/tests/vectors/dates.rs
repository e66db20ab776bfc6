//! Three payments to one wallet: before the validators' clocks are an hour ahead, meanwhile, and after.

use std::time::Duration;

use super::*;

pub fn vectors(committee: &Committee) -> Value {
    let (payee, at) = (wallet(2).id(), |seconds| NOON + Duration::from_secs(seconds));
    let times = [(at(0), None), (at(3_610), None), (at(3_620), Some(at(30)))];
    let record = |(number, (timestamp, date)): (u64, _)| {
        let order = TransferOrder {
            network: committee.network(),
            payee,
            currency: Currency::USD,
            amount: 100 << number,
            reference: Reference([number as u8; 16]),
            deadline: timestamp,
            memo: Vec::new(),
        };
        let (transfer, position) = (wallet(1).sign(&order).unwrap(), Position(number));
        let entry = LogEntry { id: transfer.id(), position, outcome: Outcome::Applied };
        let tree = MerkleTree::new(vec![entry.leaf()]);
        let results = BlockResults {
            height: Height(1 + number),
            block: BlockDigest([0xaa; 32]),
            timestamp,
            date,
            first_position: position,
            entry_count: 1,
            root: tree.root(),
        };
        let results = certify(committee, results.vote(Basis::Committed, Epoch(0)), &[1, 3]).into();
        let receipt = Receipt { inclusion: Inclusion { entry, path: tree.path(0) }, results };
        json!({ "transfer": { "bytes": hex::encode(transfer.bytes()) }, "receipt": receipt })
    };
    let ((timestamp, date), currency) = (times[2], Currency::USD);
    let balance = Balance {
        wallet: payee,
        currency,
        amount: 700,
        count: 3,
        height: Height(3),
        timestamp,
        date,
    };
    let periods = [
        (0, 60, "0.00", vec![0, 2], "5.00"),
        (0, 30, "0.00", vec![0], "1.00"),
        (30, 60, "1.00", vec![2], "5.00"),
        (1, 7_200, "1.00", vec![1, 2], "7.00"),
        (31, 7_200, "5.00", vec![1], "7.00"),
    ];
    let periods = periods.map(|(since, until, opening, positions, closing)| {
        json!({ "since": at(since), "until": at(until), "opening": opening, "positions": positions, "closing": closing })
    });
    json!({
        "records": (0..).zip(times).map(record).collect::<Vec<_>>(),
        "balance": statement(committee, balance),
        "periods": periods,
    })
}
