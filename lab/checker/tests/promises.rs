//! A sound run passes, and each way of spoiling it is caught under the right promise.

use std::time::Duration;

use tidewater_checker::Promise::*;
use tidewater_checker::{
    Ending, Entry, Judge, Log, Lookup, Outage, Progress, Promise, Record, Submission,
    check_recovery, judge,
};
use tidewater_protocol::{
    Action, Balance, BlockResults, Currency, CurrencyRules, Digest, Governance, Handover, Height,
    Outcome, Position, Rejection, Setting, Timestamp, Transfer,
};
use tidewater_testkit::{OPENING_BALANCE, START, TestNetwork};

const SHORT: Outcome = Outcome::rejected(Rejection::InsufficientFunds);

fn at(seconds: u64) -> Timestamp {
    START + Duration::from_secs(seconds)
}

struct Run {
    network: TestNetwork,
    record: Record,
    logs: [Vec<Entry>; 2],
}

impl Run {
    /// Four acked transfers, the last two of them in one block, and a balance read between blocks.
    fn sound() -> Self {
        let mut run = Self {
            network: TestNetwork::new(4),
            record: Record::default(),
            logs: [vec![], vec![]],
        };
        run.commit(1, run.network.transfer(0, 1, OPENING_BALANCE), Outcome::Applied);
        run.commit(2, run.network.transfer(0, 1, 5), SHORT);
        run.commit(4, run.network.transfer(TestNetwork::ISSUER, 0, 70), Outcome::Applied);
        run.commit(4, run.network.transfer(0, TestNetwork::ISSUER, 30), Outcome::Applied);
        run.record.submissions = run.logs[0].iter().map(acked).collect();
        run.read_balance(0, 3, 0);
        run.read_balance(0, 9, 40);
        run
    }

    fn commit(&mut self, height: u64, transfer: Transfer, outcome: Outcome) {
        let position = Position(self.logs[0].len() as u64);
        let entry = Entry {
            position,
            height: Height(height),
            timestamp: at(height),
            date: None,
            transfer,
            outcome,
        };
        self.logs.iter_mut().for_each(|log| log.push(entry.clone()));
    }

    fn read_balance(&mut self, wallet: u64, height: u64, amount: u64) {
        let (wallet, timestamp, height) = (self.network.wallet(wallet), at(height), Height(height));
        let applied =
            self.logs[0].iter().filter(|it| it.height <= height && it.outcome == Outcome::Applied);
        let count = applied.filter(|it| it.transfer.touches(wallet, Currency::USD)).count() as u64;
        self.record.balances.push((
            0,
            Balance {
                wallet,
                currency: Currency::USD,
                amount,
                count,
                height,
                timestamp,
                date: None,
            },
        ));
    }

    fn broken(&self) -> Vec<Promise> {
        let log = |(validator, entries): (u16, &Vec<Entry>)| Log {
            validator,
            entries: entries.clone(),
            must_be_complete: true,
        };
        let logs: Vec<Log> = (0..).zip(&self.logs).map(log).collect();
        let TestNetwork { committee, opening_balances, .. } = &self.network;
        let violations = judge(committee, opening_balances, &[], &self.record, &logs);
        let mut promises: Vec<Promise> = violations.iter().map(|found| found.promise).collect();
        promises.sort();
        promises.dedup();
        promises
    }
}

fn acked(entry: &Entry) -> Submission {
    let ending = Ending::Settled { position: entry.position, outcome: entry.outcome };
    Submission { id: entry.transfer.id(), home: 0, sent_at: START, ended_at: at(5), ending }
}

#[track_caller]
fn assert_breaks(promises: &[Promise], spoil: impl FnOnce(&mut Run)) {
    let mut run = Run::sound();
    spoil(&mut run);
    assert_eq!(run.broken(), promises);
}

#[test]
fn a_sound_run_breaks_nothing() {
    assert_breaks(&[], |_| {});
    // A validator may lag behind what nobody was told yet, and strangers may use the network.
    assert_breaks(&[], |run| {
        run.commit(10, run.network.transfer(2, 3, 1), Outcome::Applied);
        run.logs[0].pop();
    });
}

#[test]
fn logs_that_differ_are_caught() {
    assert_breaks(&[OneLog], |run| run.logs[0][1].outcome = Outcome::Applied);
    assert_breaks(&[OneLog], |run| run.logs[0][1].transfer = run.network.transfer(0, 1, 6));
    assert_breaks(&[OneLog], |run| run.commit(3, run.network.transfer(2, 3, 1), Outcome::Applied));
}

#[test]
fn an_ack_that_is_not_kept_is_caught() {
    assert_breaks(&[AckedIsSaved], |run| run.logs[0].truncate(2));
    assert_breaks(&[AckedIsSaved], |run| run.record.submissions[0].id.0[31] ^= 1);
    assert_breaks(&[AckedIsSaved], |run| {
        let id = run.record.submissions[0].id;
        run.record.lookups.push(Lookup { validator: 1, id, answer: Ending::Unanswered });
    });
    assert_breaks(&[AckedIsSaved], |run| {
        let ending = Ending::Settled { position: Position(0), outcome: SHORT };
        run.record.submissions.push(Submission { ending, ..run.record.submissions[0] });
    });
    assert_breaks(&[AckedIsSaved, NoSilentLoss], |run| {
        run.record.balances.clear();
        run.logs.iter_mut().for_each(|log| log.truncate(2));
    });
}

#[test]
fn a_second_or_late_effect_is_caught() {
    assert_breaks(&[AtMostOnce], |run| {
        run.commit(10, run.network.transfer(0, 1, 5), Outcome::Applied)
    });
    assert_breaks(&[AtMostOnce], |run| {
        run.commit(31, run.network.transfer(2, 3, 1), Outcome::Applied)
    });
    assert_breaks(&[AtMostOnce], |run| run.record.submissions[0].ending = Ending::Expired);
}

#[test]
fn a_hole_is_caught() {
    assert_breaks(&[NoSkipping], |run| {
        run.record.submissions.remove(1);
        run.logs.iter_mut().for_each(|log| drop(log.remove(1)));
        run.commit(10, run.network.transfer(2, 3, 1), Outcome::Applied);
    });
}

#[test]
fn dishonest_money_is_caught() {
    let commit = |from, amount, outcome| {
        move |run: &mut Run| run.commit(10, run.network.transfer(from, 3, amount), outcome)
    };
    assert_breaks(&[HonestMoney], commit(0, 41, Outcome::Applied));
    assert_breaks(&[HonestMoney], commit(0, 40, SHORT));
    assert_breaks(&[HonestMoney], commit(0, 0, Outcome::Applied));
    assert_breaks(&[HonestMoney], commit(TestNetwork::ISSUER, u64::MAX, Outcome::Applied));
    assert_breaks(
        &[],
        commit(TestNetwork::ISSUER, u64::MAX, Outcome::rejected(Rejection::Overflow)),
    );
    assert_breaks(&[HonestMoney], |run| run.read_balance(0, 1, 1));
    assert_breaks(&[HonestMoney], |run| {
        let theft = run.network.transfer(2, 3, 1).signed_bytes().to_vec();
        run.commit(10, Transfer::assemble(theft, &[0; 64]).unwrap(), Outcome::Applied);
    });
}

#[test]
fn half_a_payment_is_caught() {
    let exchange = |pesos, outcome| {
        move |run: &mut Run| {
            let legs = vec![
                run.network.leg(8, 2, Currency::USD, 5),
                run.network.leg(2, 9, Currency::MXN, pesos),
            ];
            run.commit(10, run.network.signed(&[(8, 8), (2, 2)], Action::Pay { legs }), outcome);
        }
    };
    let short_of_pesos = Outcome::Rejected { reason: Rejection::InsufficientFunds, leg: 1 };
    assert_breaks(&[], exchange(100, Outcome::Applied));
    assert_breaks(&[], exchange(OPENING_BALANCE + 1, short_of_pesos));
    assert_breaks(&[HonestMoney], exchange(OPENING_BALANCE + 1, Outcome::Applied));
    assert_breaks(&[HonestMoney], exchange(OPENING_BALANCE + 1, SHORT));
    assert_breaks(&[HonestMoney], |run| {
        exchange(OPENING_BALANCE + 1, short_of_pesos)(run);
        run.read_balance(2, 10, OPENING_BALANCE + 5);
    });
    assert_breaks(&[HonestMoney], |run| run.record.balances[0].1.count += 1);
    assert_breaks(&[OneLog], |run| run.record.balances[0].1.timestamp = at(1));
}

#[test]
fn money_that_moves_without_authority_is_caught() {
    let network = TestNetwork::new(4);
    let (wallet, currency) = (network.wallet(8), Currency::USD);
    let change = |signers, setting| {
        network.signed(signers, Action::Change { wallet, currency, sequence: 0, setting })
    };
    let freeze = Action::Freeze { wallet, currency, sequence: 0, frozen: true };
    let bank = TestNetwork::ISSUER;
    for (order, (from, to), reason) in [
        (
            change(&[(8, 8), (8, 77)], Setting::SigningKey(network.wallet(77))),
            (8, 9),
            Rejection::WrongKey,
        ),
        (change(&[(8, 8)], Setting::Consent(true)), (9, 8), Rejection::ConsentRequired),
        (network.signed(&[(bank, bank)], freeze), (8, 9), Rejection::Frozen),
    ] {
        for (outcome, broken) in
            [(Outcome::rejected(reason), &[][..]), (Outcome::Applied, &[HonestMoney])]
        {
            assert_breaks(broken, |run| {
                run.commit(10, order.clone(), Outcome::Applied);
                run.commit(10, network.transfer(from, to, 5), outcome);
            });
        }
    }
    let legs = vec![network.leg(8, 9, currency, 5)];
    for theft in [
        network.signed(&[(8, 77)], Action::Pay { legs: legs.clone() }),
        network.signed(&[(9, 9)], Action::Pay { legs }),
        change(&[(8, 77), (8, 77)], Setting::RecoveryKey(network.wallet(77))),
    ] {
        assert_breaks(&[HonestMoney], |run| run.commit(10, theft, Outcome::Applied));
    }
}

#[test]
fn another_library_finds_the_one_forgery_among_real_signatures() {
    let mut run =
        Run { network: TestNetwork::with_real_keys(4), logs: [vec![], vec![]], ..Run::sound() };
    (1..=40).for_each(|amount| run.commit(1, run.network.transfer(0, 1, amount), Outcome::Applied));
    let violations = |run: &Run| {
        let TestNetwork { committee, opening_balances, .. } = &run.network;
        let judge = Judge::new(committee, opening_balances, &Record::default());
        let mut judge = judge.with_real_signatures();
        judge.read(&run.logs[0]);
        judge.finish(Height(u64::MAX))
    };
    assert!(violations(&run).is_empty());

    let [theft, other] = [41, 42].map(|amount| run.network.transfer(0, 1, amount));
    let theft = Transfer::assemble(theft.signed_bytes().to_vec(), &other.signature()).unwrap();
    run.commit(2, theft.clone(), Outcome::Applied);
    let [found] = &violations(&run)[..] else { panic!("there is one forgery") };
    assert!(found.promise == HonestMoney && found.detail.contains(&theft.id().to_string()));
}

#[test]
fn only_waiting_that_a_quorum_could_have_ended_is_a_gap() {
    let sent = Run::sound().record.submissions;
    let wait = |n: usize, from, to| Submission { sent_at: at(from), ended_at: at(to), ..sent[n] };
    let gap = |submissions: &[Submission], outages: &[Outage]| {
        Progress::new(START, submissions, outages).longest_gap().0.as_secs_f64().round()
    };
    let stalled = [wait(0, 0, 1), wait(1, 5, 25)];
    assert_eq!(gap(&stalled, &[]), 20.0);
    assert!(check_recovery(&Progress::new(START, &stalled, &[])).is_some());
    let outage = |homes| [Outage { period: at(7)..at(22), homes }];
    assert_eq!(gap(&stalled, &outage(None)), 3.0);
    assert_eq!(gap(&stalled, &outage(Some(vec![0]))), 3.0);
    assert_eq!(gap(&stalled, &outage(Some(vec![1]))), 20.0);
    // An old receipt that comes again is no progress, and another shard's new one is.
    assert_eq!(gap(&[stalled[0], stalled[1], wait(0, 14, 15)], &[]), 20.0);
    let mut merged = Progress::new(START, &stalled, &[]);
    merged.merge(&Progress::new(START, &[wait(2, 14, 15)], &[]));
    assert_eq!(check_recovery(&merged), None);

    // One receipt cuts a gap in two, but no stall, if thousands come in a usual second.
    let network = TestNetwork::new(4);
    let usual = (100..2_100)
        .map(|amount| Submission { id: network.transfer(0, 1, amount).id(), ..wait(0, 0, 1) });
    let trickle = Vec::from_iter(usual.chain([stalled[1], wait(2, 14, 15)]));
    let progress = Progress::new(START, &trickle, &[]);
    assert_eq!(progress.longest_gap().0.as_secs_f64().round(), 10.0);
    assert_eq!(progress.longest_stall(0.0..30.0).as_secs_f64().round(), 20.0);
    assert_eq!(progress.longest_stall(0.0..12.0).as_secs_f64().round(), 7.0);
}

#[test]
fn a_handover_must_be_what_the_log_leads_to_and_brings_its_currency() {
    let (mut run, euro) = (Run::sound(), "EUR".parse().unwrap());
    let network = run.network.clone();
    let rules = CurrencyRules {
        currency: euro,
        issuer: network.wallet(500),
        ..network.genesis.currencies[0]
    };
    let mut governance = Governance::new(&network.committee);
    let mut govern = |governance: &mut Governance, height, transfer: Transfer| {
        governance
            .apply(transfer.sender(), &transfer.governance_entry().unwrap(), at(height))
            .unwrap();
        run.commit(height, transfer, Outcome::Applied);
    };
    let amendment = network.amend(&governance, vec![network.add_currency(rules, 500)]);
    govern(&mut governance, 5, network.submission(amendment, at(30)));
    for declaration in network.declarations(&governance, at(30)) {
        govern(&mut governance, 6, declaration);
    }
    let legs = vec![network.leg(500, 0, euro, 1_000)];
    run.commit(7, network.signed(&[(500, 500)], Action::Pay { legs }), Outcome::Applied);
    governance.hand_over(BlockResults {
        height: Height(6),
        block: network.committee.root().digest,
        timestamp: at(6),
        date: None,
        first_position: Position(5),
        entry_count: 4,
        root: Digest::default(),
    });

    let broken = |handovers: &[Handover]| {
        let judge = Judge::new(&network.committee, &network.opening_balances, &run.record);
        let mut judge = judge.with_handovers(handovers);
        judge.read(&run.logs[0]);
        judge.finish(Height(7)).into_iter().map(|it| it.promise).collect::<Vec<_>>()
    };
    let sound = governance.handover().unwrap();
    assert_eq!(broken(std::slice::from_ref(&sound)), []);
    assert!(broken(&[]).contains(&OneLog));
    let mut other = sound.clone();
    other.configuration.validators.pop();
    assert_eq!(broken(&[other]), [OneLog]);
    let early = Handover { last: BlockResults { height: Height(5), ..sound.last }, ..sound };
    assert!(broken(&[early]).contains(&OneLog));
}
