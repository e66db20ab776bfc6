//! E15: tentative blocks are invisible, and rolling them back leaves no trace.

use proptest::prelude::*;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidewater_ledger::Sighting;
use tidewater_protocol::{Balance, Currency, Height, Position, Settings, Transfer};

use crate::books::{Books, Route};

/// Two funded wallets and many that are not, so that accounts are opened all the time.
const WALLETS: std::ops::Range<u64> = 14..30;

#[derive(Clone, Debug)]
enum Step {
    /// A block so many tenths of a second after its parent, with deadlines in seconds.
    Execute(u64, Vec<(Route, u64)>),
    Finalize,
    RollBack,
}

fn step() -> impl Strategy<Value = Step> {
    let route = (14..18u64, WALLETS, prop::sample::select(vec![1, 100, 300]));
    let block = (1..30u64, prop::collection::vec((route, 0..20u64), 0..30));
    prop_oneof![
        4 => block.prop_map(|(gap, orders)| Step::Execute(gap, orders)),
        3 => Just(Step::Finalize),
        1 => Just(Step::RollBack),
    ]
}

/// All that a reader can learn.
#[derive(Debug, PartialEq)]
struct View {
    wallets: Vec<(bool, Option<Position>, Vec<Option<u64>>)>,
    settings: Vec<(Balance, Settings)>,
    sightings: Vec<(Sighting, bool)>,
    snapshot: crate::books::Checkpoint,
}

fn view(books: &mut Books, transfers: &[Transfer]) -> View {
    let wallet = |number| {
        let id = books.network.wallet(number);
        let balances = (0..40).map(|height| books.balance_at(number, Height(height))).collect();
        (books.ledger.has_wallet(&id), books.ledger.latest_movement(&id, Currency::USD), balances)
    };
    View {
        wallets: WALLETS.map(wallet).collect(),
        settings: (0..40).flat_map(|height| books.read_all(Height(height))).collect(),
        sightings: transfers
            .iter()
            .map(|it| (books.ledger.sight(&it.id()), books.ledger.is_authorized(it)))
            .collect(),
        snapshot: books.snapshot(|_| {}),
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn a_ledger_that_rolls_back_equals_one_that_executed_only_the_final_blocks(
        steps in prop::collection::vec(step(), 1..40),
        seed: u64,
    ) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (mut books, mut plain) = (Books::new(), Books::new());
        let (mut tentative, mut all) = (Vec::new(), Vec::new());
        let (mut final_ms, mut tip_ms) = (0, 0);
        for step in steps {
            match step {
                Step::Execute(gap, orders) => {
                    tip_ms += gap * 100;
                    let sign = |(route, deadline_s)| books.transfer(route, 0, deadline_s * 1_000);
                    let mut transfers: Vec<_> = orders.into_iter().map(sign).collect();
                    transfers.extend((0..8).map(|_| books.random_order(tip_ms, &mut random)));
                    let (block, lines) = books.execute_tentatively(tip_ms, &[&transfers]);
                    all.extend_from_slice(&transfers);
                    let made = (*block.results(), lines, std::mem::take(&mut books.runs));
                    tentative.push((tip_ms, transfers, made));
                }
                Step::Finalize if tentative.is_empty() => {}
                Step::Finalize => {
                    let (at_ms, transfers, made) = tentative.remove(0);
                    books.ledger.finalize();
                    let (block, lines) = plain.execute(at_ms, &[&transfers]);
                    prop_assert_eq!(made, (*block.results(), lines, std::mem::take(&mut plain.runs)));
                    final_ms = at_ms;
                }
                Step::RollBack => {
                    books.ledger.roll_back();
                    (books.tip, tip_ms, tentative) = (plain.tip, final_ms, Vec::new());
                }
            }
            prop_assert_eq!(books.ledger.head(), plain.ledger.head());
            prop_assert_eq!(view(&mut books, &all), view(&mut plain, &all));
        }
    }
}

#[test]
fn a_snapshot_is_not_disturbed_by_blocks_that_come_and_go() {
    let mut books = Books::new();
    let wave = |books: &Books, payee| [books.transfer((0, payee, 100), 0, 30_000)];
    books.execute(0, &[&wave(&books, 50)]);
    let (undisturbed, head) = (books.snapshot(|_| {}), books.tip);

    books.execute_tentatively(1, &[&wave(&books, 51)]);
    let disturbed = books.snapshot(|books| {
        books.ledger.roll_back();
        books.tip = head;
        books.execute_tentatively(2, &[&wave(books, 52)]);
    });
    assert_eq!(disturbed, undisturbed);
}

#[test]
fn a_half_executed_block_is_rolled_back_too() {
    let mut books = Books::new();
    let transfer = books.transfer((0, 50, 100), 0, 30_000);
    let block = books.network.block(books.tip, tidewater_testkit::START, &[]);
    books.ledger.begin_block(&block);
    let first = books.ledger.apply(&[(&transfer).into()]);
    books.ledger.roll_back();
    assert_eq!(books.execute(0, &[&[transfer]]).1, first);
}
