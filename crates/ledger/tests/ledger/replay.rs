//! Random orders against the checker, whose replay shares no rule with the ledger.

use std::collections::HashSet;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_checker::{Entry, Log, Record, judge};
use tidewater_protocol::{Currency, Height, Outcome, Parameters, Rejection, Supply};
use tidewater_testkit::{Outlook, START, TestNetwork, Treasurers};

use crate::books::{Books, ORDER_WALLETS};

/// Executes random blocks, and every so often carries on from a snapshot of them.
fn run(seed: u64, genesis: &Books) -> (Books, Vec<Entry>, Record) {
    let (mut books, mut random) = (genesis.clone(), ChaCha8Rng::seed_from_u64(seed));
    let (mut entries, mut record) = (Vec::new(), Record::default());
    for at_ms in (0..40).map(|block| block * 700) {
        let orders: Vec<_> =
            (0..5).map(|_| books.random_order(at_ms + 3_000, &mut random)).collect();
        let (block, _) = books.execute(at_ms, &[&orders]);
        let (height, timestamp) = (block.results().height, block.results().timestamp);
        entries.extend(block.entries().zip(orders).map(|(entry, transfer)| Entry {
            position: entry.position,
            height,
            timestamp,
            date: None,
            transfer,
            outcome: entry.outcome,
        }));
        for (balance, settings) in [0, 1, 5]
            .into_iter()
            .flat_map(|back| books.read_all(Height(height.0.saturating_sub(back))))
        {
            record.balances.push((0, balance));
            record.settings.push((0, settings));
        }
        if height.0 % 16 == 0 {
            let checkpoint = books.snapshot(|_| {});
            books.ledger = crate::books::restore(&checkpoint);
        }
    }
    (books, entries, record)
}

/// The outcomes of so many runs, each of which the checker agrees with.
fn replayed_outcomes(seeds: u64, genesis: &Books) -> HashSet<Outcome> {
    let mut outcomes = HashSet::new();
    for seed in 0..seeds {
        let (Books { network, .. }, entries, record) = run(seed, genesis);
        outcomes.extend(entries.iter().map(|entry| entry.outcome));
        let logs = [Log { validator: 0, entries, must_be_complete: true }];
        assert_eq!(
            judge(&network.committee, &network.opening_balances, &[], &record, &logs),
            [],
            "{seed}"
        );
    }
    outcomes
}

#[test]
fn e20_the_independent_replay_agrees_on_when_a_currency_is_full() {
    let parameters = Parameters { max_new_accounts: 1, ..Parameters::for_committee_of(4) };
    let outcomes = replayed_outcomes(40, &Books::on(TestNetwork::with(4, 16, parameters)));
    assert!(outcomes.contains(&Outcome::rejected(Rejection::TooManyAccounts)));
}

#[test]
fn e34_e35_the_independent_replay_agrees_on_the_issuers_powers() {
    let outcomes = replayed_outcomes(100, &crate::issuers::with_powers());
    assert!(
        [Rejection::NotOpened, Rejection::NotFrozen]
            .map(Outcome::rejected)
            .iter()
            .all(|it| outcomes.contains(it))
    );
    let entries = (0..20).flat_map(|seed| run(seed, &crate::issuers::with_powers()).1);
    assert!(
        entries.filter(|it| it.transfer.seizes() && it.outcome == Outcome::Applied).count() > 5
    );
}

/// The second ledger also runs blocks that are never committed, and restarts from snapshots that
/// were read while those lay on top.
#[test]
fn e20_neither_rival_blocks_nor_snapshots_change_who_gets_the_last_place() {
    let mut refusals = 0;
    for seed in 0..60 {
        let max_new_accounts = 1 + seed as u32 % 3;
        let parameters = Parameters { max_new_accounts, ..Parameters::for_committee_of(4) };
        let genesis = Books::on(TestNetwork::with(4, 16, parameters));
        let (mut calm, mut shaken) = (genesis.clone(), genesis.clone());
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        for at_ms in (1..20).map(|block| block * 700) {
            let [orders, rivals @ ..] = [(); 3].map(|()| {
                Vec::from_iter((0..5).map(|_| calm.random_order(at_ms + 3_000, &mut random)))
            });
            for (at_ms, rival) in (at_ms..).zip(&rivals) {
                shaken.execute_tentatively(at_ms, &[rival]);
            }
            if random.random_bool(0.3) {
                let checkpoint = shaken.snapshot(|_| {});
                shaken.ledger = crate::books::restore(&checkpoint);
            }
            shaken.ledger.roll_back();
            shaken.tip = calm.tip;
            let lines = calm.execute(at_ms, &[&orders]).1;
            assert_eq!(shaken.execute(at_ms, &[&orders]).1, lines, "seed {seed}");
            let refusal = Some(Outcome::rejected(Rejection::TooManyAccounts));
            refusals += lines.iter().filter(|it| it.outcome() == refusal).count();
        }
    }
    assert!(refusals > 30, "only {refusals} refusals");
}

#[test]
fn outcomes_balances_and_settings_are_those_of_an_independent_replay() {
    let outcomes = replayed_outcomes(200, &Books::new());
    let of_payments = Rejection::ALL.into_iter().take(Rejection::NoAccount as usize);
    assert!(of_payments.map(Outcome::rejected).all(|it| outcomes.contains(&it)));
    assert!(outcomes.iter().any(|it| matches!(it, Outcome::Rejected { leg: 4.., .. })));
}

#[test]
fn each_currency_changes_only_by_what_its_issuer_mints_and_redeems() {
    for seed in 0..50 {
        let (books, entries, _) = run(seed, &Books::new());
        for (currency, issuer) in
            [(Currency::USD, TestNetwork::ISSUER), (Currency::MXN, TestNetwork::PESO_ISSUER)]
        {
            let total = |books: &Books| -> i128 {
                let balances = books.read_all(books.tip.height).into_iter().map(|(it, _)| it);
                balances.filter(|it| it.currency == currency).map(|it| i128::from(it.amount)).sum()
            };
            let issuer = books.network.wallet(issuer);
            let applied = entries.iter().filter(|entry| entry.outcome == Outcome::Applied);
            let legs =
                applied.flat_map(|it| it.transfer.legs()).filter(|it| it.currency == currency);
            let issued = legs.map(|it| {
                i128::from(it.amount)
                    * (i128::from(it.from == issuer) - i128::from(it.to == issuer))
            });
            assert_eq!(total(&books), total(&Books::new()) + issued.sum::<i128>());
        }
    }
}

/// Holds and policies among other orders. Each block has rivals that are rolled back, and reads and
/// checkpoints are made while those lie on top.
fn run_with_treasurers(seed: u64, books: &mut Books) -> (Vec<Entry>, Record) {
    let (network, mut random) = (books.network.clone(), ChaCha8Rng::seed_from_u64(seed));
    let wallets = [0, 14, 16, TestNetwork::PESO_ISSUER].map(|it| network.wallet(it));
    let mut treasurers = Treasurers::new(&network.committee, wallets, seed);
    let (mut entries, mut record) = (Vec::<Entry>::new(), Record::default());
    // Midnight comes halfway.
    for at_ms in (0..40).map(|block| 16 * 3_600_000 - 14_000 + block * 700) {
        let (ledger, tip, now) = (&books.ledger, books.tip, START + Duration::from_millis(at_ms));
        let outlook = Outlook {
            now,
            settings: &|wallet| ledger.settings(wallet, Currency::USD, tip.height).unwrap(),
            is_open: &|id| ledger.hold_status(id, tip.height).unwrap().open,
        };
        let mut draw = |_| {
            network.sign_among(
                &ORDER_WALLETS,
                &treasurers.draw(&outlook, now + Duration::from_secs(3)),
            )
        };
        let [mut orders, rivals] = [6, 4].map(|count| Vec::from_iter((0..count).map(&mut draw)));
        orders.push(books.random_order(at_ms + 3_000, &mut random));
        books.execute_tentatively(at_ms, &[&rivals]);
        books.execute_tentatively(at_ms + 1, &[&orders]);
        for height in [0, 3].map(|back| Height(tip.height.0.saturating_sub(back))) {
            for (balance, settings) in books.read_all(height) {
                let supply = books.ledger.supply(balance.wallet, balance.currency, height);
                record.supplies.extend(supply.map(|it| (0, Supply(it.0))));
                record.balances.push((0, balance));
                record.settings.push((0, settings));
            }
            let status =
                |it: &Entry| Some((0, books.ledger.hold_status(it.transfer.id(), height)?));
            record.holds.extend(entries.iter().rev().take(40).filter_map(status));
        }
        if let Some(checkpoint) = random.random_bool(0.3).then(|| books.snapshot(|_| {}))
            && random.random()
        {
            books.ledger = crate::books::restore(&checkpoint);
        }
        books.ledger.roll_back();
        books.tip = tip;
        let (block, lines) = books.execute(at_ms, &[&orders]);
        for ((entry, line), transfer) in block.entries().zip(lines).zip(orders) {
            let (position, outcome) = (entry.position, entry.outcome);
            for leg in transfer.legs().filter(|_| outcome == Outcome::Applied) {
                for wallet in [leg.from, leg.to].into_iter().filter(|it| !it.is_weak()) {
                    let link = line.link(&transfer, wallet, leg.currency).unwrap();
                    let moved = |it: &&Entry| {
                        it.outcome == Outcome::Applied && it.transfer.touches(wallet, leg.currency)
                    };
                    assert_eq!(
                        link.previous(position),
                        entries.iter().rfind(moved).map(|it| it.position),
                        "E12"
                    );
                    assert_eq!(link.debit.is_some(), transfer.debits(wallet, leg.currency), "E23");
                }
            }
            entries.push(Entry {
                position,
                height: books.tip.height,
                timestamp: now,
                date: None,
                transfer,
                outcome,
            });
        }
    }
    (entries, record)
}

#[test]
fn holds_policies_and_supplies_are_those_of_an_independent_replay() {
    let parameters =
        Parameters::for_committee_of(4).with(tidewater_protocol::AddedParameter::MaxHolds, 10);
    let (genesis, mut outcomes) = (Books::on(TestNetwork::with(4, 16, parameters)), HashSet::new());
    let (TestNetwork { committee, opening_balances, .. }, mut resolved) = (&genesis.network, 0);
    for seed in 0..100 {
        let (entries, record) = run_with_treasurers(seed, &mut genesis.clone());
        outcomes.extend(entries.iter().map(|entry| entry.outcome));
        resolved += entries
            .iter()
            .filter(|it| it.outcome == Outcome::Applied && it.transfer.resolves())
            .count();
        let logs = [Log { validator: 0, entries, must_be_complete: true }];
        assert_eq!(judge(committee, opening_balances, &[], &record, &logs), [], "{seed}");
    }
    let reasons = Rejection::ALL
        [Rejection::TooManyAccounts as usize..Rejection::ApprovalRequired as usize]
        .iter();
    assert!(reasons.copied().map(Outcome::rejected).all(|it| outcomes.contains(&it)));
    assert!(resolved > 500, "only {resolved} holds have ended");
}
