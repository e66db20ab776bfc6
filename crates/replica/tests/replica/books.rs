//! A book can be read for ever, wherever its history lies, or the validator says that it cannot.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_history::Signposts;
use tidewater_protocol::{
    Action, BookClaim, BookEntry, Currency, Head, Height, Order, Outcome, Position, Reference,
    Transfer, TransferOrder, WalletId,
};
use tidewater_replica::{BookOrigin, BookRead, ProvenTransfer, ReadError, Reader};
use tidewater_storage::Disk;
use tidewater_testkit::{START, TestNetwork};
use tidewater_validator::{Assignment, Write};

use crate::history::{BLOCKS, History};
use crate::rig::Rig;
use crate::{archives, coding, joining};

/// It claims in most blocks, and some of its orders make two claims.
const BUSY: u64 = 0;
/// It claims in every fourth block. Some of its payments are rejected.
const QUIET: u64 = 1;
/// It pays without claims, in two currencies. A stale claim opens its book at `OPENING`.
const LATE: u64 = 2;
/// The same, but it pays nothing afterwards.
const IDLE: u64 = 3;
/// It pays without claims to the end.
const PLAIN: u64 = 4;
const WALLETS: [u64; 6] = [BUSY, QUIET, LATE, IDLE, PLAIN, 9];
const OPENING: u64 = 30;
const CURRENCIES: [Currency; 2] = [Currency::USD, Currency::MXN];

/// The blocks span less than the window, so a wallet's first head never goes stale.
fn transfers(network: &TestNetwork, number: u64) -> Vec<Transfer> {
    let deadline = START + Duration::from_millis(number * 500 + 4_000);
    let key = |serial: u64| Reference(u128::from(number << 16 | serial).to_le_bytes());
    let claim = |from, amount, serials: &[u64]| {
        let head = Head::first(network.committee.network(), network.wallet(from));
        let claims =
            serials.iter().map(|&it| BookClaim { signer: 0, head, key: key(it) }).collect();
        let legs = vec![network.leg(from, LATE, Currency::USD, amount)];
        let draft = network.draft(&[(from, from)], Action::Pay { legs });
        network.cosign(
            &[(from, from)],
            &Order { claims, deadline, reference: key(serials[0]), ..draft },
        )
    };
    let plain = |from, currency| {
        let order =
            TransferOrder { currency, deadline, reference: key(0), ..network.order(8, 100) };
        network.sign(from, &order)
    };
    let mut transfers = Vec::new();
    if !number.is_multiple_of(5) {
        transfers.extend([claim(BUSY, 1, &[1]), claim(BUSY, 1, &[2, 3]), claim(BUSY, 1, &[4])]);
    }
    if number.is_multiple_of(4) {
        transfers.push(claim(QUIET, if number.is_multiple_of(3) { u64::MAX } else { 1 }, &[1]));
    }
    if number == OPENING {
        transfers.extend([claim(LATE, 1, &[1]), claim(IDLE, 1, &[1])]);
    }
    let payers = [LATE, IDLE, PLAIN].into_iter().filter(|&it| it != IDLE || number < OPENING);
    let currency = CURRENCIES[number as usize % 2];
    transfers.extend(payers.filter(|_| number % 3 == 1).map(|from| plain(from, currency)));
    transfers
}

fn history_on(network: TestNetwork) -> History {
    let (blocks, batches, logged, late) = Default::default();
    let mut history = History { network, blocks, batches, logged, late };
    let (network, mut parent) = (&history.network, history.network.committee.root());
    for number in 1..=BLOCKS {
        let (now, transfers) =
            (START + Duration::from_millis(number * 500), transfers(network, number));
        let batches = Vec::from_iter(transfers.chunks(3).map(|it| network.batch(0, now, it)));
        let block = network.block(parent, now, &batches);
        parent = block.reference();
        history.blocks.push(block);
        history.batches.extend(batches.into_iter().map(|batch| (batch.digest(), batch)));
        history.logged.extend(transfers);
    }
    history
}

fn history() -> History {
    history_on(TestNetwork::with_cuts(4, 700))
}

/// Reads a book as a client does, and holds each page against the head.
fn read_book(
    rig: &Rig,
    number: u64,
    (from, limit): (u64, usize),
    signposts: Option<&Signposts>,
) -> Result<Vec<BookEntry>, ReadError> {
    let (network, reader) = (&rig.history.network, rig.reader());
    let (wallet, mut all) = (network.wallet(number), Vec::new());
    let status = reader.book(wallet, None)?;
    let (mut head, mut end, mut origin) =
        (status.head, status.count, BookOrigin::Height(status.height));
    while end > from {
        let read = BookRead { wallet, numbers: from..end, limit, origin };
        let (before, entries) = reader.book_entries(read, signposts, || true)?;
        assert_eq!(before.after(&entries), head, "a false page");
        (head, end) = (before, end - entries.len() as u64);
        assert!(end == from || (end > from && entries[0].key().is_some()));
        assert!(entries.iter().filter(|it| it.key().is_some()).count() <= limit);
        origin = BookOrigin::Position(entries[0].position());
        all.splice(0..0, entries);
    }
    assert!(from > 0 || head == Head::first(network.committee.network(), wallet));
    Ok(all)
}

fn books(rig: &Rig) -> Result<Vec<Vec<BookEntry>>, ReadError> {
    WALLETS.iter().map(|&wallet| read_book(rig, wallet, (0, 50), None)).collect()
}

/// Whether all books could be read. None may differ from the peer's.
fn reads_like(rig: &Rig, peer: &Rig) -> bool {
    let read = books(rig);
    assert!(read == books(peer) || read == Err(ReadError::Behind), "{read:?}");
    read.is_ok()
}

fn position(entry: &ProvenTransfer) -> Position {
    entry.receipt.entry().position
}

#[test]
fn a_book_has_what_the_log_says_whatever_the_size_of_its_pages() {
    let history = history();
    let rig = Rig::at(&history, BLOCKS);
    let (log, books) = (rig.whole_log(), books(&rig).unwrap());
    let opened = rig.reader().results_at(Height(OPENING)).unwrap().first_position;
    for (number, book) in WALLETS.into_iter().zip(&books) {
        let (wallet, openings) =
            (history.network.wallet(number), book.partition_point(|it| it.key().is_none()));
        let is_entered =
            |it: &&ProvenTransfer| number <= QUIET || (number != PLAIN && position(it) >= opened);
        let entered = log.iter().filter(is_entered).flat_map(|it| {
            it.transfer.book_entries(wallet, position(it), it.receipt.entry().outcome)
        });
        assert_eq!(book[openings..], Vec::from_iter(entered));
        for from in [0, 1, 2, 3, book.len() / 2, book.len().saturating_sub(1)] {
            for limit in [1, 2, 7, usize::MAX].into_iter().filter(|_| from < book.len()) {
                assert_eq!(
                    read_book(&rig, number, (from as u64, limit), None).unwrap(),
                    book[from..]
                );
            }
        }
    }
    assert_eq!(Vec::from_iter(books.iter().map(Vec::len)), [384, 30, 32, 2, 1, 0]);
    assert!(books[1].iter().any(|it| !it.is_paid()) && rig.cuts().len() > 10);
}

/// Its cursor is a credit, since others pay the wallet all the time.
#[test]
fn an_opening_entry_leads_to_exactly_the_earlier_debits() {
    let history = history();
    let (rig, wallet) = (Rig::at(&history, BLOCKS), history.network.wallet(LATE));
    let (log, mut credits) = (rig.whole_log(), 0);
    let opened = rig.reader().results_at(Height(OPENING)).unwrap().first_position;
    for entry in read_book(&rig, LATE, (0, 50), None).unwrap() {
        let Some((currency, count)) = entry.earlier_debits() else { continue };
        let is_debit = |it: &&ProvenTransfer| it.transfer.debits(wallet, currency);
        let earlier = log[..opened.0 as usize].iter().rev().filter(is_debit);
        let page = rig
            .reader()
            .debits((wallet, currency), Some(entry.position()), 100, || true, Reader::proven)
            .unwrap();
        assert!(page.entries.iter().eq(earlier) && page.next.is_none());
        assert_eq!(page.entries.len() as u64, count);
        credits += usize::from(!is_debit(&&log[entry.position().0 as usize]));
    }
    assert_eq!(credits, 1);
}

#[test]
fn validators_at_different_heights_tell_the_same_of_a_recent_one() {
    let history = history();
    let (mut behind, mut ahead) = (Rig::at(&history, 0), Rig::at(&history, 0));
    for height in 1..=OPENING + 15 {
        behind.run_to(height);
        ahead.run_to(height + 8);
        for number in WALLETS {
            let (wallet, at) = (history.network.wallet(number), Height(height));
            let status = behind.reader().book(wallet, None).unwrap();
            assert_eq!(ahead.reader().book(wallet, Some(at)), Ok(status));
            assert_eq!(behind.reader().book(wallet, Some(at.next())), Err(ReadError::Behind));
            let origin = BookOrigin::Height(at);
            let read = BookRead { wallet, numbers: 0..status.count, limit: 999, origin };
            let entries = ahead.reader().book_entries(read, None, || true).map(|it| it.1);
            assert_eq!(
                entries.unwrap_or_default(),
                read_book(&behind, number, (0, 9), None).unwrap()
            );
        }
    }
}

/// The opening entries may have changed since, and an honest validator gives no page that fails.
#[test]
fn an_old_height_gives_its_page_unless_that_has_only_opening_entries() {
    let history = history();
    let (then, now) = (Rig::at(&history, OPENING - 9), Rig::at(&history, BLOCKS));
    for number in [BUSY, QUIET, LATE, IDLE, PLAIN] {
        let wallet = history.network.wallet(number);
        let status = then.reader().book(wallet, None).unwrap();
        assert_eq!(now.reader().book(wallet, Some(status.height)), Err(ReadError::TooOld));
        let origin = BookOrigin::Height(status.height);
        let read = BookRead { wallet, numbers: 0..status.count, limit: 3, origin };
        let page = |rig: &Rig| rig.reader().book_entries(read.clone(), None, || true);
        assert_eq!(page(&now), if number <= QUIET { page(&then) } else { Err(ReadError::TooOld) });
        assert_eq!(now.reader().book_entries(read, None, || false), Err(ReadError::TooOld));
    }
}

#[test]
fn a_made_up_question_gets_a_true_page_or_an_error_and_starts_no_repair() {
    let history = history();
    let rig = Rig::at(&history, BLOCKS);
    let length = rig.reader().head().next_position().0;
    for number in [QUIET, LATE, PLAIN] {
        let (wallet, book) =
            (history.network.wallet(number), read_book(&rig, number, (0, 50), None).unwrap());
        for position in (0..=length).step_by(3).chain([u64::MAX]).map(Position) {
            for end in [0, 1, 3, 17, book.len() as u64, book.len() as u64 + 1, u64::MAX] {
                let origin = BookOrigin::Position(position);
                let read = BookRead { wallet, numbers: 0..end, limit: 4, origin };
                match rig.reader().book_entries(read, None, || true) {
                    Ok((_, entries)) => assert!(book[..end as usize].ends_with(&entries)),
                    Err(error) if position.0 >= length => assert_eq!(error, ReadError::Behind),
                    Err(error) => assert_eq!(error, ReadError::NotInBook),
                }
            }
        }
    }
    assert!(rig.reader().history().take_failures().is_empty());
}

#[test]
fn a_page_that_is_out_of_time_has_the_newest_entries() {
    let history = history();
    let (rig, wallet) = (Rig::at(&history, BLOCKS), history.network.wallet(BUSY));
    let status = rig.reader().book(wallet, None).unwrap();
    let origin = BookOrigin::Height(status.height);
    let read = BookRead { wallet, numbers: 0..status.count, limit: 999, origin };
    let (before, entries) = rig.reader().book_entries(read, None, || false).unwrap();
    assert!(entries.len() < 40 && before.after(&entries) == status.head);
}

#[test]
fn books_are_the_same_after_a_power_loss_at_any_height() {
    let history = history();
    let (mut peer, mut rig) = (Rig::at(&history, 0), Rig::at(&history, 0));
    for height in (1..=BLOCKS).step_by(3) {
        peer.run_to(height);
        rig = rig.after_power_loss(height);
        books(&rig).unwrap();
        rig.run_to(height);
        assert!(reads_like(&rig, &peer));
    }
    rig.assert_has_cuts_of(&peer);
}

#[test]
fn a_tentative_block_that_opened_books_and_is_dropped_leaves_no_trace() {
    let history = history();
    let (mut peer, mut rig) = (Rig::at(&history, 0), Rig::at(&history, 0));
    for height in (1..=OPENING + 10).map(Height) {
        // The rival opens the books early, and in another order.
        let (block, mut transfers) = (history.block(height), transfers(&history.network, OPENING));
        transfers.reverse();
        transfers.extend(self::transfers(&history.network, height.0 + 4));
        let batch = history.network.batch(1, block.timestamp(), &transfers);
        let parent = if height.0 == 1 {
            history.network.committee.root()
        } else {
            history.block(height - 1).reference()
        };
        let rival = history.network.block(parent, block.timestamp(), std::slice::from_ref(&batch));
        rig.write([Write::Batch(batch)]);
        let prepared = rig.reader().prepare(Assignment::Tentative(rival));
        let executed = rig.replica.executor.execute(prepared).unwrap();
        assert!(matches!(executed, Some(tidewater_validator::Execution::Tentative(Some(_)))));
        assert!(reads_like(&rig, &peer));
        rig.run_to(height.0);
        peer.run_to(height.0);
        assert!(reads_like(&rig, &peer));
    }
    rig.assert_has_cuts_of(&peer);
}

#[test]
fn a_joiner_signs_the_same_heads_at_once_and_says_behind_until_it_has_the_pages() {
    let history = history();
    let peer = Rig::at(&history, BLOCKS);
    let mut rig = joining::join(Rig::at(&history, 0), &peer);
    for wallet in WALLETS.map(|number| history.network.wallet(number)) {
        assert_eq!(rig.reader().book(wallet, None), peer.reader().book(wallet, None));
    }
    assert!(!reads_like(&rig, &peer));
    assert!((0..20).any(|_| !rig.supply(&peer) & reads_like(&rig, &peer)));
    rig.assert_has_cuts_of(&peer);
}

#[test]
fn a_damaged_chunk_gives_no_page_until_it_is_repaired() {
    let history = history();
    let (peer, rig) = (Rig::at(&history, BLOCKS), Rig::at(&history, BLOCKS));
    let (book, name) = (read_book(&peer, QUIET, (0, 50), None).unwrap(), rig.chunk_name(3));
    let spoil = |bytes: &mut Vec<u8>| {
        let is_entry = |window: &[u8]| book.iter().any(|entry| entry.0 == window);
        let at = bytes.windows(24).position(is_entry).expect("the cut has added to the book");
        bytes[at] ^= 1;
    };
    rig.disk.tamper(&name, spoil).unwrap();
    rig.disk.remove(&rig.chunk_name(6)).unwrap();
    let mut rig = rig.after_power_loss(0);
    rig.run_to(BLOCKS);
    assert!(!reads_like(&rig, &peer));
    assert!((0..20).any(|_| !rig.supply(&peer) & reads_like(&rig, &peer)));
}

#[test]
fn books_are_read_from_the_archive_and_after_a_rebuild_from_it() {
    let history = history_on(TestNetwork::with_cuts(4, 200));
    let (peer, rig) = (Rig::at(&history, BLOCKS), archives::voter(&history, BLOCKS));
    assert!(reads_like(&Rig::aged(&history), &peer));
    assert!(archives::stops(&rig));
    assert!(reads_like(&archives::rebuild(&rig), &peer));
}

#[test]
fn books_are_read_from_the_pieces_of_coded_history() {
    let history = coding::agreed(history_on(TestNetwork::with(4, 10, coding::coding())));
    let peer = Rig::at(&history, BLOCKS);
    let [mut member, other] = [0, 1].map(|index| coding::Member::coded(&history, index));
    member = member.after_power_loss();
    assert!(!reads_like(&member.rig, &peer));
    assert!((0..200).any(|_| {
        member.work(1, Some(&other));
        reads_like(&member.rig, &peer)
    }));
    assert_eq!(member.dropped().len() as u64, coding::CODED);
}

/// With a hundred members, their pages come from different ones, and so in the same round trip.
#[test]
fn the_coded_cuts_of_a_book_and_of_its_records_are_sought_together() {
    let history = coding::agreed(history_on(TestNetwork::with(4, 10, coding::coding())));
    let (peer, wallet) = (Rig::at(&history, BLOCKS), history.network.wallet(QUIET));
    let book = read_book(&peer, QUIET, (0, 50), None).unwrap();
    let positions = Vec::from_iter(book.iter().map(BookEntry::position));
    for wants_records in [false, true] {
        let member = coding::Member::coded(&history, 0);
        let signposts =
            Signposts::new(member.rig.archive().into(), peer.reader().history().clone());
        while signposts.step().unwrap() {}
        let mut member = member.after_power_loss();
        member.work(5, None);
        let rig = member.rig;
        let signposts = Signposts::new(rig.archive().into(), rig.reader().history().clone());
        while signposts.step().unwrap() {}
        let gatherer = rig.reader().history().gatherer();
        match wants_records {
            true => {
                assert!(rig.reader().records(wallet, &positions, || true, Reader::proven).is_err())
            }
            false => assert!(read_book(&rig, QUIET, (0, 50), Some(&signposts)).is_err()),
        }
        let requests = gatherer.take_requests(rig.now).into_iter();
        let cuts = BTreeSet::from_iter(requests.map(|(_, request)| request.stripe.chunk.number));
        assert!(cuts.len() > 1, "{cuts:?}");
    }
}

fn round_trips<T>(rig: &Rig, read: impl FnOnce() -> T) -> (T, usize) {
    let count = || {
        let objects = rig.objects();
        let requests = objects.requests.lock();
        requests.gets - requests.joined_gets
    };
    let (before, read) = (count(), read());
    (read, count() - before)
}

#[test]
fn a4_an_archived_book_and_its_records_take_a_few_round_trips_however_many_cuts_they_span() {
    let history = history_on(TestNetwork::with_cuts(4, 200));
    let (peer, wallet) = (Rig::at(&history, BLOCKS), history.network.wallet(QUIET));
    let mut rig = Rig::aged(&history).after_power_loss(0);
    rig.run_to(BLOCKS);
    let signposts = Signposts::new(rig.archive().into(), rig.reader().history().clone());
    while signposts.step().unwrap() {}
    let (book, trips) = round_trips(&rig, || read_book(&rig, QUIET, (0, 50), Some(&signposts)));
    assert!(book == read_book(&peer, QUIET, (0, 50), None) && trips <= 10, "{trips}");

    let positions = Vec::from_iter(book.unwrap().iter().map(BookEntry::position));
    let (records, trips) =
        round_trips(&rig, || rig.reader().records(wallet, &positions, || true, Reader::proven));
    assert!(records.unwrap().iter().map(position).eq(positions) && trips <= 10, "{trips}");
}

#[test]
fn records_come_in_the_order_that_was_asked_and_only_if_the_wallet_signed_them() {
    let history = history();
    let rig = Rig::at(&history, BLOCKS);
    let (log, reader) = (rig.whole_log(), rig.reader());
    let signed_by = |wallet: WalletId| log.iter().filter(move |it| it.transfer.sender() == wallet);
    for wallet in [BUSY, QUIET, LATE].map(|number| history.network.wallet(number)) {
        let own = Vec::from_iter(signed_by(wallet).cloned());
        let mixed =
            [&own[..], &own[3..4], &own[3..4], &Vec::from_iter(own.iter().rev().cloned())].concat();
        let positions = Vec::from_iter(mixed.iter().map(position));
        assert!(reader.records(wallet, &positions, || true, Reader::proven).unwrap() == mixed);
        let unproven = reader.records(wallet, &positions, || true, Reader::unproven).unwrap();
        assert!(unproven.iter().map(|it| &it.entry).eq(mixed.iter().map(|it| it.receipt.entry())));
        assert!(
            mixed.starts_with(
                &reader.records(wallet, &positions, || false, Reader::proven).unwrap()
            )
        );
        assert!(
            wallet == history.network.wallet(BUSY)
                || own.iter().any(|it| it.receipt.entry().outcome != Outcome::Applied)
        );

        for (other, transfer) in log.iter().map(|it| (position(it), &it.transfer)) {
            let read =
                reader.records(wallet, &[positions[0], other], || true, Reader::proven).unwrap();
            assert_eq!(read.len(), 1 + usize::from(transfer.sender() == wallet));
        }
    }
    let (payee, credit) = (history.network.wallet(LATE), position(&log[0]));
    assert_eq!(
        reader.records(payee, &[credit], || true, Reader::proven),
        Err(ReadError::NotSigned)
    );
    for beyond in [log.len() as u64, u64::MAX].map(Position) {
        assert_eq!(
            reader.records(payee, &[beyond, credit], || true, Reader::proven),
            Err(ReadError::Behind)
        );
    }
}
