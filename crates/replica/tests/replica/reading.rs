//! What clients and peers can read from a healthy replica.

use tidewater_protocol::{
    Action, Basis, Currency, Epoch, Expired, Height, Outcome, Position, ValidatorIndex,
};
use tidewater_replica::{Lookup, ProvenTransfer, ReadError, Reader, Screening};
use tidewater_testkit::OPENING_BALANCE;
use tidewater_validator::{Execution, Loaded, Read};

use crate::history::{BLOCKS, History};
use crate::rig::Rig;

#[test]
fn every_transfer_reads_back_by_id_and_by_position_with_a_receipt() {
    let history = History::new();
    let rig = Rig::at(&history, BLOCKS);
    let log = rig.whole_log();
    assert!(log.iter().map(|entry| &entry.transfer).eq(&history.logged));

    for (position, entry) in (0..).map(Position).zip(log) {
        let id = entry.transfer.id();
        assert_eq!(entry.receipt.entry().position, position);
        assert!(entry.receipt.clone().verify(id, &history.network.committee).is_ok());
        assert_eq!(rig.reader().receipt(position), Ok(entry.receipt.clone()));
        assert_eq!(rig.reader().log(position, 1, Reader::proven), Ok(vec![entry.clone()]));
        assert_eq!(rig.reader().transfer(id), Ok(Lookup::Settled(entry.into())));
    }
    let end = rig.reader().head().next_position();
    assert_eq!(rig.reader().log(end, 9, Reader::proven), Ok(Vec::new()));
    assert_eq!(rig.reader().entry(Position(u64::MAX)), Err(ReadError::Behind));
}

#[test]
fn a_page_of_the_log_reads_few_full_batches_and_keeps_none_alive() {
    let history = History::sparse(12);
    let rig = Rig::at(&history, 12);
    let page = rig.reader().log(Position(0), 1_024, Reader::proven).unwrap();
    assert!(page.iter().all(|entry| entry.transfer.bytes().is_unique()), "a slice of its batch");
    assert!((2..=6).contains(&page.len()), "{} entries", page.len());
    assert_eq!(rig.reader().log(Position(12), 1_024, Reader::proven).unwrap().len(), 1);
}

#[test]
fn e10_a_transfer_is_expired_once_execution_has_passed_its_deadline_without_it() {
    let history = History::new();
    let rig = Rig::at(&history, 60);
    for transfer in &history.late {
        let (id, is_past) = (transfer.id(), transfer.deadline() < rig.reader().head().timestamp);
        let expected = if is_past { Lookup::Expired(Expired { id }) } else { Lookup::Pending };
        assert_eq!(rig.reader().transfer(id), Ok(expected));
    }
}

#[test]
fn fresh_receipts_need_no_disk_and_equal_those_made_again_from_it() {
    let history = History::new();
    let mut rig = Rig::at(&history, 2);
    let read_before = rig.disk.read_bytes();
    let fresh = rig.reader().inclusions(Height(2), |_| true).unwrap();
    assert_eq!((fresh.len(), rig.disk.read_bytes()), (4, read_before));

    rig.run_to(BLOCKS);
    let read_before = rig.disk.read_bytes();
    assert_eq!(rig.reader().inclusions(Height(2), |_| true), Ok(fresh));
    assert!(rig.disk.read_bytes() > read_before);
}

#[test]
fn e12_a_statement_seeks_the_missing_signatures_of_its_whole_page_at_once() {
    let history = History::new();
    let mut rig = Rig::at(&history, 0);
    for height in (1..=20).map(Height) {
        rig.store_block(height);
        rig.execute(height);
        rig.keep();
    }
    rig.run_to(BLOCKS);
    let (peer, wallet) = (Rig::at(&history, BLOCKS), history.network.wallet(4));
    let read = |rig: &Rig| {
        rig.reader()
            .statement((wallet, Currency::USD), None, 200, |_| true, Reader::proven)
            .unwrap()
    };
    assert!(read(&rig).next.is_some());
    rig.supply(&peer);
    assert_eq!(read(&rig), read(&peer));
}

#[test]
fn a_block_without_signatures_is_uncertified_and_ends_the_log() {
    let history = History::new();
    let mut rig = Rig::at(&history, 1);
    rig.store_block(Height(2));
    let Some(Execution::Done(executed)) = rig.execute(Height(2)) else { panic!("it is stored") };
    assert!(rig.execute(Height(2)).is_none() && rig.execute(Height(4)).is_none());

    let (reader, waiting) = (rig.reader(), &history.logged[4]);
    assert_eq!(reader.transfer(waiting.id()), Err(ReadError::Uncertified));
    assert_eq!(rig.whole_log().len(), 4);
    assert_eq!(
        reader.log(Position(4), 9, Reader::proven),
        Err(ReadError::Uncertified),
        "that is not its end"
    );
    assert_eq!(reader.log(Position(4), 9, Reader::unproven), Err(ReadError::Uncertified));
    let statement = |cursor| {
        reader.statement(
            (history.network.wallet(4), Currency::USD),
            cursor,
            9,
            |_| true,
            Reader::proven,
        )
    };
    assert_eq!(statement(None), Err(ReadError::Uncertified), "others may have acked the latest");
    let older = statement(Some(Position(0))).unwrap();
    assert!(older.entries.iter().map(|entry| &entry.transfer).eq([&history.logged[0]]));
    let (peer, heights) = (ValidatorIndex(1), (0..4).map(Height).collect());
    let Loaded::Results { certified, uncertified, .. } =
        reader.read(Read::Results { peer, heights })
    else {
        panic!("results were asked for")
    };
    assert_eq!((certified.len(), uncertified), (1, vec![executed.results]));

    reader
        .on_certified(&history.network.certify(executed.results.vote(Basis::Committed, Epoch(0))));
    assert_eq!(rig.whole_log().len(), 8);
}

#[test]
fn the_door_learns_of_repeats_strangers_and_late_transfers() {
    let history = History::new();
    let (rig, network) = (Rig::at(&history, 3), &history.network);
    let (new, stranger) = (network.transfer(0, 1, 1), network.transfer(99, 1, 1));
    let legs = vec![network.leg(0, 99, Currency::USD, 500)];
    let theft = network.signed(&[(0, 99)], Action::Pay { legs });
    let transfers = [&new, &stranger, &theft, &history.logged[5], &history.late[0]];
    assert_eq!(
        rig.reader().screen(transfers.map(|transfer| (transfer.id(), transfer))),
        [
            Screening::New,
            Screening::NoWallet,
            Screening::WrongKey,
            Screening::Logged(Position(5)),
            Screening::Late
        ]
    );
}

#[test]
fn e11_balances_are_told_at_recent_heights_only() {
    let history = History::new();
    let (then, now) = (Rig::at(&history, 55), Rig::at(&history, 60));
    let wallet = history.network.wallet(0);
    let balance =
        |rig: &Rig, height| rig.reader().balance(wallet, Currency::USD, height).map(|it| it.0);
    assert_eq!(balance(&now, Some(Height(55))), balance(&then, None));
    assert!(balance(&now, None).unwrap().amount < balance(&then, None).unwrap().amount);
    assert_eq!(balance(&now, Some(Height(61))), Err(ReadError::Behind));
    assert_eq!(balance(&now, Some(Height(40))), Err(ReadError::TooOld));
}

#[test]
fn e11_a_recent_height_is_not_called_too_old_after_a_restart() {
    let history = History::new();
    let cut = Rig::at(&history, 60).cuts().last().unwrap().last_height.0;
    let mut rig = Rig::at(&history, cut);
    rig.keep();
    let (rig, wallet) = (rig.after_power_loss(1), history.network.wallet(0));
    assert_eq!(rig.reader().head().height, Height(cut));
    for (age, error) in [(4, ReadError::Behind), (20, ReadError::TooOld)] {
        let (reader, height) = (rig.reader(), Some(Height(cut - age)));
        assert_eq!(reader.balance(wallet, Currency::USD, height).err(), Some(error));
        assert_eq!(reader.settings(wallet, Currency::USD, height).err(), Some(error));
        assert_eq!(reader.debit_count((wallet, Currency::USD), height, None).err(), Some(error));
    }
}

#[test]
fn e12_a_statement_lists_every_movement_once_and_adds_up_to_the_balance() {
    let history = History::new();
    let rig = Rig::at(&history, BLOCKS);
    for (number, opening) in [(0, OPENING_BALANCE), (9, OPENING_BALANCE), (22, 0), (99, 0)] {
        let wallet = history.network.wallet(number);
        let (mut entries, mut cursor) = (Vec::new(), None);
        loop {
            let page = rig
                .reader()
                .statement((wallet, Currency::USD), cursor, 7, |_| true, Reader::proven)
                .unwrap();
            entries.extend(page.entries);
            let Some(next) = page.next else { break };
            cursor = Some(next);
        }
        let moved_it = |ProvenTransfer { transfer, receipt }: &ProvenTransfer| {
            receipt.entry().outcome == Outcome::Applied && transfer.touches(wallet, Currency::USD)
        };
        assert_eq!(entries, Vec::from_iter(rig.whole_log().into_iter().rev().filter(moved_it)));

        let total = entries.iter().rev().fold(opening, |total, ProvenTransfer { transfer, .. }| {
            let leg = transfer.plain_leg().unwrap();
            let amount_if = |party| if party == wallet { leg.amount } else { 0 };
            total + amount_if(leg.to) - amount_if(leg.from)
        });
        let (balance, _) = rig.reader().balance(wallet, Currency::USD, None).unwrap();
        assert_eq!((balance.amount, balance.count), (total, entries.len() as u64));
    }
    let stranger = history.network.wallet(99);
    let page = rig.reader().statement(
        (stranger, Currency::USD),
        Some(Position(0)),
        7,
        |_| true,
        Reader::proven,
    );
    assert_eq!(page, Err(ReadError::BadCursor));
}

#[test]
fn e19_an_old_balance_is_told_to_whoever_names_the_next_movement_and_no_other() {
    let history = History::new();
    let now = Rig::at(&history, BLOCKS);
    let (reader, log) = (now.reader(), now.whole_log());
    for height in [0, 1, 17, 40] {
        let then = Rig::at(&history, height);
        for wallet in [0, 9, 22, 99].map(|number| history.network.wallet(number)) {
            let truth = then.reader().balance(wallet, Currency::USD, None).unwrap();
            let moves_it_later = |ProvenTransfer { transfer, receipt }: &&ProvenTransfer| {
                receipt.results.statement.height > Height(height)
                    && receipt.entry().outcome == Outcome::Applied
                    && transfer.touches(wallet, Currency::USD)
            };
            let next = log.iter().find(moves_it_later).map(|it| it.receipt.entry().position);
            for position in (0..log.len() as u64).map(Position) {
                let expected =
                    (Some(position) == next).then_some(truth).ok_or(ReadError::BadCursor);
                assert_eq!(
                    reader.balance_before(wallet, Currency::USD, Height(height), position),
                    expected
                );
            }
            let unaided = reader.balance(wallet, Currency::USD, Some(Height(height)));
            assert!(unaided == Ok(truth) || (unaided == Err(ReadError::TooOld) && next.is_some()));
        }
    }
}

#[test]
fn c8_a_read_for_a_peer_that_is_out_of_time_answers_with_its_first_item() {
    let history = History::new();
    let (rig, peer) = (Rig::at(&history, 9), ValidatorIndex(1));
    let digests: Vec<_> = history.batches.keys().copied().collect();
    let reads = [
        Read::Batches {
            peer,
            digests: digests.into_iter().filter(|&it| rig.store.has_batch(it).unwrap()).collect(),
            budget_bytes: 1 << 20,
        },
        Read::Chain { peer, from: Height(1), budget_bytes: 1 << 20 },
        Read::Results { peer, heights: (1..=9).map(Height).collect() },
    ];
    for read in reads {
        let items = |has_time| match rig.reader().read_while(read.clone(), &|| has_time) {
            Loaded::Batches { batches, .. } => batches.len(),
            Loaded::Chain { commits, .. } => commits[0].blocks.len(),
            Loaded::Results { certified, uncertified, .. } => certified.len() + uncertified.len(),
            other => panic!("unexpected {other:?}"),
        };
        assert!(items(false) == 1 && items(true) >= 9, "{read:?}");
    }
}

#[test]
fn following_the_log_through_the_archive_takes_one_request_for_a_small_chunk() {
    let history = History::new();
    let rig = Rig::aged(&history);
    let gets = rig.objects().requests.lock().gets;
    assert_eq!(
        rig.reader().log(Position(0), usize::MAX, Reader::unproven).unwrap().len(),
        history.logged.len()
    );
    assert!(rig.objects().requests.lock().gets - gets < rig.cuts().len());
}
