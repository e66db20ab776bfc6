//! Random orders against the checker, whose replay shares no rule with the ledger.

use std::collections::HashSet;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_checker::{Entry, Log, Record, judge};
use tidewater_protocol::{Currency, Height, Outcome, Parameters, Rejection};
use tidewater_testkit::TestNetwork;

use crate::books::Books;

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
