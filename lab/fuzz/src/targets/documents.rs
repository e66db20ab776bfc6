//! The files that one firm hands to another: genesis, opening balances, receipts and evidence.

use tidewater_protocol::{
    Basis, BlockResults, Digest, Epoch, Genesis, OpeningBalances, Receipt, Signed,
};
use tidewater_validator::Evidence;

use super::proofs::{NETWORK, settled};

pub fn examples() -> Vec<Vec<u8>> {
    let (_, receipt) = settled();
    let certified = receipt.results.clone();
    let statement = BlockResults { entry_count: 4, ..certified.statement.results }
        .vote(Basis::Committed, Epoch(0));
    let share = NETWORK.signer(Default::default()).share(&NETWORK.committee, &statement);
    let signed = Signed { statement, share };
    vec![
        NETWORK.genesis.to_json().into_bytes(),
        NETWORK.opening_balances.bytes().to_vec(),
        serde_json::to_vec(&receipt).expect("plain data"),
        serde_json::to_vec(&Evidence::WrongResults {
            signed,
            certified: certified.signed().expect("it is fresh"),
        })
        .expect("plain data"),
    ]
}

pub fn run(input: &[u8]) -> bool {
    let committee = &NETWORK.committee;
    let genesis =
        Genesis::from_json(&String::from_utf8_lossy(input)).map(|it| it.committee().is_ok());
    let receipt = serde_json::from_slice(input).map(|receipt: Receipt| {
        let entry = *receipt.entry();
        assert!(receipt.verify(entry.id, committee).is_err() || entry == *settled().1.entry());
    });
    let evidence = serde_json::from_slice(input).map(|it: Evidence| it.check(committee).is_ok());

    // A genesis may name any bytes as its opening balances.
    let naming_them =
        Genesis { opening_balances: Digest::blake3(input), ..NETWORK.genesis.clone() };
    let balances =
        OpeningBalances::load(input.to_vec().into(), &naming_them).map(|it| it.iter().count());

    genesis.is_ok() || receipt.is_ok() || evidence.is_ok() || balances.is_ok()
}
