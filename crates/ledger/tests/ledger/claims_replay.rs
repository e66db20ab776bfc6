//! Random orders with claims, against the checker and against a ledger that nothing disturbs (B1 to B7).

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_checker::{Entry, Log, Record, judge};
use tidewater_ledger::{BookEntries, BookPage};
use tidewater_protocol::Rejection::*;
use tidewater_protocol::{
    BookEntry, Currency, Head, Height, Order, Outcome, Reference, Transfer, WalletId,
};
use tidewater_testkit::{Claimants, Outlook, START, TestNetwork, Treasurers};

use crate::books::{Books, ORDER_WALLETS, restore};

const TREASURIES: [u64; 3] = [0, 14, 16];

struct Clients {
    wallets: Vec<WalletId>,
    treasurers: Treasurers,
    claimants: Claimants,
    random: ChaCha8Rng,
}

impl Clients {
    fn new(network: &TestNetwork, seed: u64) -> Self {
        let all = ORDER_WALLETS.into_iter().chain([TestNetwork::ISSUER, TestNetwork::PESO_ISSUER]);
        let wallets = Vec::from_iter(all.map(|it| network.wallet(it)));
        let treasuries = TREASURIES.map(|it| network.wallet(it));
        Self {
            treasurers: Treasurers::new(&network.committee, treasuries, seed),
            claimants: Claimants::new(wallets.clone(), seed),
            random: ChaCha8Rng::seed_from_u64(seed),
            wallets,
        }
    }

    /// Before `has_switched`, all are clients of version 6.
    fn draw(&mut self, books: &Books, at_ms: u64, has_switched: bool) -> Transfer {
        let (Books { network, ledger, .. }, now) = (books, START + Duration::from_millis(at_ms));
        let (height, deadline) = (ledger.head().height, now + Duration::from_secs(3));
        let settings = |wallet, currency| ledger.settings(wallet, currency, height).unwrap();
        let head = |wallet| ledger.book(wallet, height).unwrap().status.head;
        let rework = |order: &mut Order| match has_switched {
            true => self.claimants.rework(order, &head, &settings),
            false => self.claimants.choose_reference(order, &head),
        };
        let order = if self.random.random() {
            let outlook = Outlook {
                now,
                settings: &|wallet| settings(wallet, Currency::USD),
                is_open: &|id| ledger.hold_status(id, height).unwrap().open,
            };
            self.treasurers.draw_and(&outlook, deadline, rework)
        } else {
            let (signers, action) =
                network.random_order(&ORDER_WALLETS, &settings, &mut self.random);
            let deadlines = [deadline, deadline, deadline.claiming(0), deadline.claiming(1)];
            let mut order = Order {
                reference: Reference(self.random.random()),
                deadline: *deadlines.choose(&mut self.random).unwrap(),
                memo: self.random.random::<[u8; 8]>().into(),
                ..network.draft(&signers, action)
            };
            ({ rework })(&mut order);
            order
        };
        network.sign_among(&ORDER_WALLETS, &order)
    }
}

/// Each wallet's whole book, put together from the pages that the ledger has handed out.
#[derive(Default)]
struct Shelf(BTreeMap<WalletId, Vec<BookEntry>>);

impl Shelf {
    /// Also holds the pages against the heads, and against the entries that follow from the block's records.
    fn add(&mut self, books: &Books, wallets: &[WalletId], block: &[Entry]) {
        let mut pages = books.pages.clone();
        for &wallet in wallets {
            let view = books.ledger.book(wallet, books.tip.height).unwrap();
            let first = Head::first(books.network.committee.network(), wallet);
            let (number, latest) = match view.entries {
                BookEntries::Open { book, latest } => (book, latest),
                BookEntries::Unopened(entries) => {
                    assert_eq!(first.after(&entries), view.status.head);
                    continue;
                }
            };
            let was_open = self.0.contains_key(&wallet);
            let (all, mut added) = (self.0.entry(wallet).or_default(), Vec::new());
            for page in pages.extract_if(.., |it| it.book == number) {
                let BookPage { head_before, count_before, previous, entries, .. } = page;
                assert_eq!((head_before, count_before), (first.after(&*all), all.len() as u64));
                assert_eq!(previous.is_some(), count_before > 0);
                assert!(previous < Some(block[0].position) && latest >= Some(block[0].position));
                all.extend(&entries);
                added.extend(entries.into_iter().filter(|it| it.key().is_some()));
            }
            assert_eq!(
                (view.status.head, view.status.count),
                (first.after(&*all), all.len() as u64)
            );
            let made = block
                .iter()
                .flat_map(|it| it.transfer.book_entries(wallet, it.position, it.outcome));
            let made = Vec::from_iter(made);
            assert!(if was_open { made == added } else { made.ends_with(&added) }, "B4");
        }
        assert_eq!(pages, []);
    }
}

/// The second ledger runs rival blocks, is read and written while those lie on top, and restarts.
fn run(seed: u64) -> Vec<Entry> {
    let (mut calm, mut shaken) = (Books::new(), Books::new());
    let (mut clients, mut shelf) = (Clients::new(&calm.network, seed), Shelf::default());
    let (mut entries, mut record, mut at_ms) = (Vec::new(), Record::default(), 0);
    for block in 0..60 {
        at_ms += [10, 10, 700, 3_000, 20_000].choose(&mut clients.random).unwrap();
        let mut draw = |count| {
            Vec::from_iter((0..count).map(|_| clients.draw(&calm, at_ms, block > seed % 10)))
        };
        let [orders, rivals] = [8, 6].map(&mut draw);
        shaken.execute_tentatively(at_ms, &[&rivals]);
        shaken.execute_tentatively(at_ms + 1, &[&orders]);
        for height in (0..4).map(|back| Height(calm.tip.height.0.saturating_sub(back))) {
            let views = clients.wallets.iter().filter_map(|&it| shaken.ledger.book(it, height));
            record.books.extend(views.map(|it| (0, it.status)));
        }
        if clients.random.random_ratio(1, 4) {
            assert!(shaken.snapshot(|_| {}) == calm.snapshot(|_| {}), "seed {seed}");
            assert!(shaken.rolled == calm.rolled, "seed {seed}");
            if clients.random.random() {
                shaken.ledger = restore(shaken.rolled.as_ref().unwrap());
            }
        }
        shaken.ledger.roll_back();
        shaken.tip = calm.tip;
        let (executed, lines) = calm.execute(at_ms, &[&orders]);
        assert_eq!(
            (shaken.execute(at_ms, &[&orders]).1, &shaken.pages),
            (lines.clone(), &calm.pages)
        );
        let logged = orders.into_iter().zip(lines).filter(|it| it.1.outcome().is_some());
        let (height, timestamp, start) =
            (calm.tip.height, executed.results().timestamp, entries.len());
        entries.extend(executed.entries().zip(logged).map(|(entry, (transfer, _))| Entry {
            position: entry.position,
            height,
            timestamp,
            date: None,
            transfer,
            outcome: entry.outcome,
        }));
        shelf.add(&calm, &clients.wallets, &entries[start..]);
    }
    let TestNetwork { committee, opening_balances, .. } = &calm.network;
    let logs = [Log { validator: 0, entries: entries.clone(), must_be_complete: true }];
    assert_eq!(judge(committee, opening_balances, &[], &record, &logs), [], "seed {seed}");
    entries
}

#[test]
fn books_survive_rival_blocks_and_restarts_and_the_independent_replay_agrees() {
    let seeds = std::env::var("SEEDS").map_or(150, |it| it.parse().unwrap());
    let mut met = HashSet::new();
    for Entry { transfer, outcome, .. } in (0..seeds).flat_map(run) {
        let kind = transfer.action_bytes().first().copied();
        met.extend(transfer.claims().next().map(|_| (kind, outcome)));
    }
    // The short layout, and each action but a governance entry.
    for kind in [None].into_iter().chain([0, 1, 2, 4, 5, 6, 7].map(Some)) {
        let rejections = [WrongKey, StaleBook, DuplicateReference].map(Outcome::rejected);
        for outcome in rejections.into_iter().chain([Outcome::Applied]) {
            assert!(met.contains(&(kind, outcome)), "action {kind:?} was never {outcome}");
        }
    }
    for reason in [InsufficientFunds, NoAccount, ApprovalRequired] {
        assert!(met.contains(&(Some(0), Outcome::rejected(reason))), "{reason}");
    }
}
