//! Random logs against a model that keeps everything for ever in plain maps.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use tidewater_ledger::{Debit, Line, Link, Opening};
use tidewater_protocol::{Height, Rejection, TransferId};
use tidewater_testkit::OPENING_BALANCE;

use crate::books::{Books, Route};

/// Two funded wallets and two that are not.
const WALLETS: std::ops::Range<u64> = 14..18;

#[derive(Clone, Default)]
struct Model {
    wallets: BTreeMap<u64, Wallet>,
    seen: BTreeSet<TransferId>,
    block_start: u64,
}

#[derive(Clone, Copy, Default)]
struct Wallet {
    balance: u64,
    locked: u64,
    /// One past its latest movement.
    end: u64,
    count: u64,
    debits: u64,
    credits_in_a_row: u64,
    /// Once it has had 63 credits in a row: one past the last of those, or past a later debit.
    debits_end: Option<u64>,
}

impl Model {
    fn apply(&mut self, id: TransferId, is_late: bool, route: Route) -> Line {
        let ((from, to, amount), position) = (route, self.seen.len() as u64);
        if is_late || !self.seen.insert(id) {
            return Line::Skipped;
        }
        if self.wallets.get(&from).map_or(0, |it| it.balance - it.locked) < amount {
            return Line::Rejected { reason: Rejection::InsufficientFunds, leg: 0 };
        }
        if !self.wallets.contains_key(&to) && amount < 100 {
            return Line::Rejected { reason: Rejection::BelowReserve, leg: 0 };
        }
        let link = |wallet| {
            let is_debit = wallet == from;
            let wallet =
                self.wallets.entry(wallet).or_insert(Wallet { locked: 100, ..Wallet::default() });
            let Wallet { balance, end, count, .. } = *wallet;
            (wallet.end, wallet.count) = (position + 1, count + 1);
            let opening = (end <= self.block_start).then_some(Opening { amount: balance, count });
            let gap = position - wallet.debits_end.unwrap_or(end);
            let debit = is_debit.then_some(Debit { count: wallet.debits, gap });
            wallet.debits += u64::from(is_debit);
            wallet.credits_in_a_row = if is_debit { 0 } else { wallet.credits_in_a_row + 1 };
            if wallet.debits_end.map_or(wallet.credits_in_a_row == 63, |_| is_debit) {
                wallet.debits_end = Some(position + 1);
            }
            Link { gap: position - end, opening, debit }
        };
        let links = [from].into_iter().chain((to != from).then_some(to)).map(link).collect();
        self.wallets.get_mut(&from).unwrap().balance -= amount;
        self.wallets.get_mut(&to).unwrap().balance += amount;
        Line::Applied(links)
    }

    fn balance(&self, wallet: u64) -> u64 {
        self.wallets.get(&wallet).map_or(0, |wallet| wallet.balance)
    }
}

/// The gap before each block in tenths of a second, and its transfers with their deadlines in
/// seconds. There are few enough choices that repeats are common.
fn blocks() -> impl Strategy<Value = Vec<(u64, Vec<(Route, u64)>)>> {
    let amount = prop::sample::select(vec![1, 100, OPENING_BALANCE / 2]);
    let transfers = prop::collection::vec(((WALLETS, WALLETS, amount), 0..20u64), 1..100);
    prop::collection::vec((1..20u64, transfers), 1..20)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn outcomes_gaps_and_earlier_balances_match_the_model(blocks in blocks()) {
        let mut books = Books::new();
        let funded = Wallet { balance: OPENING_BALANCE, ..Wallet::default() };
        let wallets = [14, 15].map(|wallet| (wallet, funded)).into();
        let mut model = Model { wallets, ..Model::default() };
        let (mut now_ms, mut history) = (0, vec![(0, model.clone())]);

        for (gap, orders) in blocks {
            now_ms += gap * 100;
            model.block_start = model.seen.len() as u64;
            let (mut transfers, mut expected) = (Vec::new(), Vec::new());
            for (route, deadline_s) in orders {
                let transfer = books.transfer(route, 0, deadline_s * 1_000);
                expected.push(model.apply(transfer.id(), deadline_s * 1_000 < now_ms, route));
                transfers.push(transfer);
            }
            prop_assert_eq!(books.execute(now_ms, &[&transfers]).1, expected);
            history.push((now_ms, model.clone()));

            for (height, (at_ms, then)) in (0..).map(Height).zip(&history) {
                for wallet in WALLETS {
                    match books.balance_at(wallet, height) {
                        Some(balance) => prop_assert_eq!(balance, then.balance(wallet)),
                        None => prop_assert!(at_ms + 5_000 < now_ms, "still recent"),
                    }
                }
            }
        }
    }
}
