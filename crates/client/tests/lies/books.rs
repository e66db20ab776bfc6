//! No validator can hide a used key from an outbox, and no head leaves it without its search.

use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use tidewater_client::{
    BalanceAnswer, BalanceQuery, Client, LogRecord, Meaning, Outbox, OutboxAnswer, Question,
    Search, StatementPage, StatementQuery,
};
use tidewater_protocol::{
    Balance, BookEntry, BookStatus, Currency, Head, Height, Outcome, Position, Reference,
    Timestamp, TransferOrder,
};
use tidewater_rpc::{BookAnswer, BookEntriesQuery, BookPage, RecordsQuery, proto};
use tidewater_testkit::TestNetwork;

use crate::script::{Script, client_of, record_at, share};

const DAY: Duration = Duration::from_hours(24);
const PAGE_ENTRIES: usize = 3;

/// A log in which wallet 0 pays in each block. The first few payments are from before its book.
#[derive(Clone)]
struct Log {
    keys: TestNetwork,
    earlier: usize,
    records: Arc<Mutex<Vec<LogRecord>>>,
    /// No validator gives a page that ends among these entries.
    withheld: Arc<Mutex<Range<u64>>>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Lie {
    None,
    OtherKey,
    EntryLeftOut,
    EmptyPage,
    DebitLeftOut,
    DebitTwice,
    OldestRecord,
}

fn key(name: u64) -> Reference {
    Reference::from_text(&format!("KEY-{name}")).unwrap()
}

impl Log {
    /// Its payments have these ages.
    fn new(earlier: usize, ages: impl IntoIterator<Item = Duration>) -> Self {
        let (records, withheld) = Default::default();
        let log = Self { keys: TestNetwork::new(4), earlier, records, withheld };
        (0..).zip(ages).for_each(|(name, age)| log.pay(name, age));
        log
    }

    fn pay(&self, name: u64, age: Duration) {
        let (keys, mut records) = (&self.keys, self.records.lock().unwrap());
        let transfer = keys.sign(0, &TransferOrder { reference: key(name), ..keys.order(1, 1) });
        let (position, time) = (records.len() as u64, Timestamp::from(SystemTime::now()) - age);
        records.push(record_at(keys, position, time, transfer, Outcome::Applied));
    }

    fn entries(&self, height: Height) -> Vec<BookEntry> {
        let count = self.earlier as u64;
        let opening = count
            .checked_sub(1)
            .map(|last| BookEntry::opening(Currency::USD, count, Position(last)));
        let entry = |it: &LogRecord| BookEntry::new(it.transfer.reference(), it.position, true);
        let records = self.records.lock().unwrap();
        opening
            .into_iter()
            .chain(records[self.earlier..height.0 as usize].iter().map(entry))
            .collect()
    }

    fn head_after(&self, entries: &[BookEntry]) -> Head {
        Head::first(self.keys.committee.network(), self.keys.wallet(0)).after(entries)
    }

    fn block(&self, height: Option<Height>) -> (Height, Timestamp) {
        let records = self.records.lock().unwrap();
        let record = &records[height.map_or(records.len(), |it| it.0 as usize) - 1];
        (record.height, record.timestamp)
    }

    fn page(&self, query: BookEntriesQuery, lie: Lie) -> BookPage {
        let (all, end) = (self.entries(self.block(None).0), query.end as usize);
        let start = end.saturating_sub(PAGE_ENTRIES).max(query.from as usize);
        let mut entries = all[start..end].to_vec();
        let is_withheld = self.withheld.lock().unwrap().contains(&query.end);
        match if is_withheld { Lie::EmptyPage } else { lie } {
            Lie::OtherKey => entries[0].0[0] ^= 1,
            Lie::EntryLeftOut => _ = entries.pop(),
            Lie::EmptyPage => {
                return BookPage { head_before: self.head_after(&all[..end]), entries: Vec::new() };
            }
            _ => {}
        }
        BookPage { head_before: self.head_after(&all[..start]), entries }
    }

    fn debits(&self, query: StatementQuery, lie: Lie) -> StatementPage {
        let mut records =
            self.records.lock().unwrap()[..=query.cursor.unwrap().0 as usize].to_vec();
        match lie {
            Lie::DebitLeftOut => _ = records.remove(1),
            Lie::DebitTwice => records[1] = records[0].clone(),
            _ => {}
        }
        StatementPage {
            records: records.into_iter().rev().take(query.limit).collect(),
            next_cursor: None,
        }
    }

    fn validator(&self, index: u16, lie: Lie) -> Script {
        let [first, second, third, fourth, fifth] = [(); 5].map(|()| self.clone());
        let balance = move |request: proto::GetBalanceRequest| {
            let BalanceQuery { wallet, currency, height, signed, .. } = request.try_into().unwrap();
            let (height, timestamp) = first.block(height);
            let balance =
                Balance { wallet, currency, amount: 0, count: 0, height, timestamp, date: None };
            let share = signed.then(|| share(&first.keys, index, &balance));
            vec![proto::GetBalanceResponse::from(BalanceAnswer { balance, cursor: None, share })]
        };
        let book = move |request: proto::GetBookRequest| {
            let (height, timestamp) = second.block(request.height.map(Height));
            let (wallet, entries) = (second.keys.wallet(0), second.entries(height));
            let (head, count) = (second.head_after(&entries), entries.len() as u64);
            let status = BookStatus { wallet, head, count, height, timestamp };
            vec![proto::GetBookResponse::from(BookAnswer {
                status,
                share: Some(share(&second.keys, index, &status)),
            })]
        };
        let page = move |request: proto::GetBookEntriesRequest| {
            vec![proto::GetBookEntriesResponse::from(third.page(request.try_into().unwrap(), lie))]
        };
        let debits = move |request: proto::GetStatementRequest| {
            vec![proto::GetStatementResponse::from(fourth.debits(request.try_into().unwrap(), lie))]
        };
        let records = move |request: proto::GetRecordsRequest| {
            let position = RecordsQuery::try_from(request).unwrap().positions[0].0 as usize;
            let position = if lie == Lie::OldestRecord { 0 } else { position };
            vec![proto::LogPage::from(vec![fifth.records.lock().unwrap()[position].clone()])]
        };
        let script = Script::default()
            .at_height(&self.keys, 1)
            .on("GetBalance", balance)
            .on("GetBook", book);
        script.on("GetBookEntries", page).on("GetStatement", debits).on("GetRecords", records)
    }

    /// It asks the liar first.
    async fn client(&self, lie: Lie) -> Client {
        client_of(
            &self.keys,
            (0..)
                .zip([lie, Lie::None, Lie::None, Lie::None])
                .map(|(at, lie)| self.validator(at, lie)),
        )
        .await
    }

    /// The positions at which the outbox finds the first few keys.
    async fn found(&self, outbox: &Outbox, count: u64) -> Vec<Option<u64>> {
        let (mut found, records) = (Vec::new(), self.records.lock().unwrap().clone());
        for name in 0..count {
            let used = outbox.find(&[self.keys.wallet(0)], key(name)).await.unwrap();
            found.push(used.map(|used| {
                records.iter().find(|it| it.transfer.id() == used.id()).unwrap().position.0
            }));
        }
        found
    }
}

#[tokio::test]
async fn a_liar_hides_no_key() {
    let log = Log::new(4, [Duration::ZERO; 12]);
    let all = Vec::from_iter((0..12).map(Some).chain([None]));
    for lie in [
        Lie::None,
        Lie::OtherKey,
        Lie::EntryLeftOut,
        Lie::EmptyPage,
        Lie::DebitLeftOut,
        Lie::DebitTwice,
        Lie::OldestRecord,
    ] {
        let folder = tempfile::tempdir().unwrap();
        assert_eq!(
            log.found(&Outbox::new(log.client(lie).await, folder.path()), 13).await,
            all,
            "{lie:?}"
        );
    }
}

#[tokio::test]
async fn a_liar_brings_no_horizon_nearer_and_only_who_chose_one_has_one() {
    let log = Log::new(0, (0..12).rev().map(|days| days * DAY));
    for lie in [Lie::None, Lie::OldestRecord] {
        let folder = tempfile::tempdir().unwrap();
        let outbox = Outbox::new(log.client(lie).await, folder.path());
        let found = log.found(&outbox.clone().with_horizon(DAY * 9 / 2), 12).await;
        assert_eq!(found, Vec::from_iter((0..12).map(|it| (it >= 6).then_some(it))), "{lie:?}");
        assert_eq!(log.found(&outbox, 12).await, Vec::from_iter((0..12).map(Some)));
    }
}

/// With the same count and cursor, the book has the same head.
#[tokio::test]
async fn an_earlier_debit_that_a_loss_has_replaced_is_read_again() {
    let (log, folder) = (Log::new(2, [Duration::ZERO; 2]), tempfile::tempdir().unwrap());
    let start = async || Outbox::new(log.client(Lie::None).await, folder.path());
    assert_eq!(log.found(&start().await, 3).await, [Some(0), Some(1), None]);
    log.records.lock().unwrap().pop();
    log.pay(2, Duration::ZERO);
    assert_eq!(log.found(&start().await, 3).await, [Some(0), None, Some(1)]);
}

#[tokio::test]
async fn a_running_outbox_reads_again_what_no_longer_leads_to_the_head() {
    let (log, folder) = (Log::new(1, [Duration::ZERO; 5]), tempfile::tempdir().unwrap());
    let outbox = Outbox::new(log.client(Lie::None).await, folder.path());
    for (kept, later) in [(5, &[][..]), (4, &[5]), (2, &[6, 7, 8]), (1, &[7, 8, 3, 2, 5])] {
        log.records.lock().unwrap().truncate(kept);
        later.iter().for_each(|&name| log.pay(name, Duration::ZERO));
        let records = log.records.lock().unwrap().clone();
        let place = |name| {
            records.iter().position(|it| it.transfer.reference() == key(name)).map(|it| it as u64)
        };
        assert_eq!(log.found(&outbox, 9).await, Vec::from_iter((0..9).map(place)));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn a_search_never_gives_the_head_of_a_copy_that_has_caught_up_meanwhile() {
    let (log, folder) = (Log::new(0, [Duration::ZERO]), tempfile::tempdir().unwrap());
    let book = Outbox::new(log.client(Lie::None).await, folder.path()).book(log.keys.wallet(0));
    for name in 1..40 {
        book.catch_up().await.unwrap();
        let (before, searcher) = (log.head_after(&log.entries(Height(name))), book.clone());
        let searching = tokio::spawn(async move {
            while let Search::Free(head) = searcher.search(key(name)).await.unwrap() {
                assert_eq!(head, before);
                tokio::task::yield_now().await;
            }
        });
        log.pay(name, Duration::ZERO);
        book.catch_up().await.unwrap();
        searching.await.unwrap();
    }
}

/// Its payments are 11 to 0 days old.
fn twelve_days() -> Log {
    Log::new(0, (0..12).rev().map(|days| days * DAY))
}

#[tokio::test]
async fn a_folder_forgets_no_key_when_its_copy_is_lost_or_no_longer_leads_to_the_head() {
    for is_lost in [true, false] {
        let (log, folder) = (twelve_days(), tempfile::tempdir().unwrap());
        let start = async |days| {
            Outbox::new(log.client(Lie::None).await, folder.path()).with_horizon(DAY * days)
        };
        assert_eq!(log.found(&start(20).await, 1).await, [Some(0)]);
        if is_lost {
            let books = std::fs::read_dir(folder.path().join("books")).unwrap();
            books.for_each(|it| _ = std::fs::remove_dir_all(it.unwrap().path()));
        } else {
            log.records.lock().unwrap().pop();
            log.pay(12, Duration::ZERO);
        }
        assert_eq!(log.found(&start(1).await, 11).await, Vec::from_iter((0..11).map(Some)));
    }
}

#[tokio::test]
async fn a_running_outbox_reads_as_far_back_as_another_has() {
    let (log, folder) = (twelve_days(), tempfile::tempdir().unwrap());
    let whole = Outbox::new(log.client(Lie::None).await, folder.path());
    let short = whole.clone().with_horizon(DAY * 9 / 2);
    assert_eq!(log.found(&short, 1).await, [None]);
    assert_eq!(log.found(&whole, 1).await, [Some(0)]);
    assert_eq!(log.found(&short, 2).await, [Some(0), Some(1)]);
}

#[tokio::test]
async fn a_cancellation_reads_beyond_the_horizon_and_the_folder_keeps_what_it_finds() {
    let (log, folder) = (twelve_days(), tempfile::tempdir().unwrap());
    let client = log.client(Lie::None).await;
    let outbox = Outbox::new(client.clone(), folder.path()).with_horizon(DAY * 9 / 2);
    let (wallets, now) = ([log.keys.wallet(0)], std::time::Instant::now());
    let mut note = log.keys.draft(&[(0, 0)], tidewater_protocol::Action::Note);
    (note.reference, note.memo) = (key(0), b"cancelled".into());
    let question = Question { order: Some(&note), ..Question::look_up(&wallets, key(0)) };
    let answer = outbox.ask(question, now).await.unwrap();
    let Some(OutboxAnswer::Final(answer)) = answer else { panic!("{answer:?}") };
    assert_eq!(answer.meaning(), Meaning::Applied);
    assert!(matches!(outbox.book(wallets[0]).search(key(1)).await, Ok(Search::Free(_))));
    let name = format!("books/{}-{}.told", log.keys.committee.network(), wallets[0]);
    let told = std::fs::read_to_string(folder.path().join(name)).unwrap();
    assert!(told.contains(&format!("{} {}", key(0), answer.id())));
}

#[tokio::test]
async fn a_first_reading_that_has_failed_goes_on_where_it_was() {
    let (log, folder) = (twelve_days(), tempfile::tempdir().unwrap());
    let book = Outbox::new(log.client(Lie::None).await, folder.path()).book(log.keys.wallet(0));
    *log.withheld.lock().unwrap() = 0..4;
    assert!(book.catch_up().await.is_err());
    *log.withheld.lock().unwrap() = 7..13;
    let is_read = book.catch_up().await.is_ok();
    tidewater_testkit::expect_failure("listed-18", "it reads the newest pages again", || {
        assert!(is_read, "it reads the newest pages again");
    });
}
