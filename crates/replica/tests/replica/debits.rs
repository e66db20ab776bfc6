//! E23: an account's debits are counted and read without its credits.

use std::time::Duration;

use tidewater_protocol::{
    Currency, Height, Position, Reference, Transfer, TransferOrder, WalletId,
};
use tidewater_replica::{ProvenTransfer, ReadError, Reader};
use tidewater_testkit::START;

use crate::history::History;
use crate::rig::Rig;

const BLOCKS: u64 = 40;
/// It gets 20 credits in each block, and so becomes busy by the sixth.
const SHOP: u64 = 1;
const DEBITS_AT: [u64; 5] = [1, 2, 17, 18, 25];

/// The shop pays in a few blocks, twice in each and once to itself.
fn flooded() -> History {
    let mut history = History { blocks: Vec::new(), ..History::new() };
    let network = history.network.clone();
    for number in 1..=BLOCKS {
        let now = START + Duration::from_millis(number * 500);
        let mut routes = vec![(0, SHOP); 20];
        if DEBITS_AT.contains(&number) {
            routes.splice(7..7, [(SHOP, 2), (3, SHOP), (SHOP, SHOP)]);
        }
        let transfers = Vec::from_iter((0u128..).zip(routes).map(|(serial, (from, to))| {
            let reference = Reference(serial.to_le_bytes());
            network.sign(from, &TransferOrder { reference, deadline: now, ..network.order(to, 1) })
        }));
        let batch = network.batch(0, now, &transfers);
        let parent = history.blocks.last().map_or(network.committee.root(), |it| it.reference());
        history.blocks.push(network.block(parent, now, std::slice::from_ref(&batch)));
        history.batches.insert(batch.digest(), batch);
    }
    history
}

fn position(entry: &ProvenTransfer) -> Position {
    entry.receipt.entry().position
}

fn all_debits(reader: &Reader, account: (WalletId, Currency), limit: usize) -> Vec<ProvenTransfer> {
    let (mut debits, mut cursor) = (Vec::new(), reader.latest_debit(account).unwrap());
    while cursor.is_some() {
        let page = reader.debits(account, cursor, limit, || true, Reader::proven).unwrap();
        assert_eq!(page.entries.first().map(position), cursor);
        debits.extend(page.entries);
        cursor = page.next;
    }
    debits.reverse();
    debits
}

#[test]
fn e23_pages_hold_every_debit_and_an_old_count_is_told_to_whoever_names_the_next() {
    let history = flooded();
    let rig = Rig::at(&history, BLOCKS);
    let (reader, log) = (rig.reader(), rig.whole_log());
    for wallet in [SHOP, 2, 3].map(|number| history.network.wallet(number)) {
        let account = (wallet, Currency::USD);
        let is_debit = |transfer: &Transfer| transfer.debits(wallet, Currency::USD);
        let debits = Vec::from_iter(log.iter().filter(|it| is_debit(&it.transfer)).cloned());
        assert!([1, 3, 100].iter().all(|&limit| all_debits(reader, account, limit) == debits));
        for height in [0, 1, 9, 17, 24, 25].map(Height) {
            let count = debits.partition_point(|it| it.receipt.results.statement.height <= height);
            let next = debits.get(count).map(position);
            let told = |next| reader.debit_count(account, Some(height), next).map(|it| it.0.count);
            for named in log.iter().map(position) {
                let expected = (Some(named) == next).then_some(count as u64);
                assert_eq!(told(Some(named)), expected.ok_or(ReadError::BadCursor));
            }
            assert_eq!(told(None), next.map_or(Ok(count as u64), |_| Err(ReadError::TooOld)));
        }
    }
}

/// The flood's chunks are spoilt, so a walk through it would fail.
#[test]
fn e23_a_flood_of_credits_is_never_read() {
    let history = flooded();
    let mut rig = Rig::at(&history, BLOCKS);
    let account = (history.network.wallet(SHOP), Currency::USD);
    let debits = all_debits(rig.reader(), account, 100);
    rig.tend();
    for (number, cut) in rig.cuts().iter().enumerate() {
        let heights = cut.first_height.0..=cut.last_height.0;
        if *heights.start() > 6 && !DEBITS_AT.iter().any(|height| heights.contains(height)) {
            rig.disk.tamper(&rig.chunk_name(number), |bytes| bytes.fill(0)).unwrap();
        }
    }
    let statement =
        rig.reader().statement((account.0, account.1), None, 1_000, |_| true, Reader::proven);
    assert!(statement.is_err() || statement.is_ok_and(|page| page.next.is_some()));
    assert_eq!(all_debits(rig.reader(), account, 100), debits);
}
