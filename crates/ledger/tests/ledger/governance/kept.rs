//! E33: a rejection that its payers have signed uses up its reference.

use std::collections::{HashMap, HashSet};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_checker::{Entry, Log, Record, judge};
use tidewater_ledger::Line;
use tidewater_protocol::{Reference, codec};

use super::*;

#[test]
fn e33_a_rejection_claims_its_reference_from_version_6() {
    for (version, repeat) in [(5, Ok(())), (6, Err(DuplicateReference))] {
        let mut it = Council::of_version(version);
        assert_eq!(it.execute(it.claiming(&[0], u64::MAX, 7)), Err(InsufficientFunds));
        assert_eq!(it.execute(it.claiming(&[0], 1, 7)), repeat);
    }
}

#[test]
fn e33_nobody_uses_up_the_reference_of_a_wallet_whose_key_it_lacks() {
    let mut it = Council::of(4);
    let legs = [1, 0].map(|from| it.network.leg(from, 9, Currency::USD, u64::MAX));
    let signers = [(1, 1), (0, 2)];
    let draft = it.network.draft(&signers, Action::Pay { legs: legs.into() });
    let (reference, deadline) = (Reference([7; 16]), it.deadline().claiming(2));
    let forged = it.network.cosign(&signers, &Order { reference, deadline, ..draft });
    assert_eq!(it.execute(forged), Err(WrongKey));
    assert_eq!(it.execute(it.claiming(&[0], 1, 7)), Ok(()));
}

fn random_claim(books: &Books, now_ms: u64, random: &mut ChaCha8Rng) -> Transfer {
    let Books { network, ledger, tip, .. } = books;
    let settings = |it, currency| ledger.settings(it, currency, tip.height).unwrap();
    let (signers, action) = network.random_order(&crate::books::ORDER_WALLETS, &settings, random);
    let order = Order {
        reference: Reference([random.random_range(0..100); 16]),
        deadline: (START + Duration::from_millis(now_ms + 5_000))
            .claiming(random.random_range(0..3)),
        memo: random.random::<[u8; 8]>().into(),
        ..network.draft(&signers, action)
    };
    network.cosign(&signers, &order)
}

/// The second ledger also runs blocks that are never committed, and restarts from rolling checkpoints.
#[test]
fn e33_the_debits_are_those_that_a_client_expects_through_undoing_and_checkpoints() {
    let mut calm = Books::on(TestNetwork::with_real_keys(4));
    let (mut shaken, network) = (calm.clone(), calm.network.clone());
    let (mut random, mut entries) = (ChaCha8Rng::seed_from_u64(0), Vec::new());
    let (mut counts, mut reasons) = (HashMap::<_, u64>::new(), HashSet::new());
    for now_ms in (1..=120).map(|it| it * 1_000) {
        let [orders, rivals] =
            [(); 2].map(|()| [(); 6].map(|()| random_claim(&calm, now_ms, &mut random)));
        shaken.execute_tentatively(now_ms, &[&rivals]);
        assert!(shaken.snapshot(|_| {}) == calm.snapshot(|_| {}));
        if random.random_bool(0.3) {
            shaken.ledger = crate::books::restore(shaken.rolled.as_ref().unwrap());
        }
        shaken.ledger.roll_back();
        shaken.tip = calm.tip;
        let before = (calm.tip.height, counts.clone());
        let (block, lines) = calm.execute(now_ms, &[&orders]);
        assert_eq!(shaken.execute(now_ms, &[&orders]).1, lines);
        assert_eq!(codec::decode::<Vec<Line>>(&codec::encode(&lines)).unwrap(), lines);
        let (height, timestamp) = (block.results().height, block.results().timestamp);
        let mut moved = HashSet::new();
        for ((entry, transfer), line) in block.entries().zip(orders).zip(lines) {
            let (position, outcome) = (entry.position, entry.outcome);
            let debited: HashSet<_> = match outcome {
                Outcome::Applied => transfer.legs().map(|it| (it.from, it.currency)).collect(),
                Outcome::Rejected { reason, .. } => {
                    let accounts = transfer.keeping_accounts();
                    reasons.extend(accounts.first().map(|_| reason));
                    accounts.into_iter().filter(|_| reason.is_kept()).collect()
                }
            };
            for (wallet, currency) in debited {
                let count = counts.entry((wallet, currency)).or_default();
                assert_eq!(line.debit(&transfer, wallet, currency).unwrap().count, *count);
                *count += 1;
            }
            for (wallet, currency) in
                transfer.legs().flat_map(|it| [it.from, it.to].map(|end| (end, it.currency)))
            {
                if let Some(link) = line.link(&transfer, wallet, currency)
                    && moved.insert((wallet, currency))
                {
                    assert!(link.opening.is_some(), "E19");
                }
            }
            entries.push(Entry { position, height, timestamp, date: None, transfer, outcome });
        }
        for (height, expected) in [before, (height, counts.clone())] {
            for account @ &(wallet, currency) in counts.keys() {
                let told = calm.ledger.debit_count(wallet, currency, height).unwrap().0.count;
                assert_eq!(told, expected.get(account).copied().unwrap_or(0));
            }
        }
    }
    for reason in [InsufficientFunds, Frozen, WrongKey, NoAccount, DuplicateReference] {
        assert!(reasons.contains(&reason), "no order has met {reason:?}");
    }
    let (logs, record) =
        ([Log { validator: 0, entries, must_be_complete: true }], Record::default());
    assert_eq!(judge(&network.committee, &network.opening_balances, &[], &record, &logs), []);
}
