//! A network whose version is too old for payments (G18).

use tidewater_api::Reason;
use tidewater_protocol::{
    Action, Change, Currency, HoldTerms, Leg, NEWEST_VERSION, Order, Setting, Signatory, Transfer,
};

use super::operators::{Operators, pay};
use crate::harness::{payer, wait_until};

fn of_earlier_release(version: u32) -> Operators {
    Operators::run(Operators::write(4).in_version(version), &[1; 4])
}

fn install_this_release(operators: &mut Operators, nodes: impl IntoIterator<Item = usize>) {
    operators.testnet.newest_version = None;
    for node in nodes {
        operators.testnet.stop(node);
        operators.start(node, 1);
        operators.testnet.start_the_rest();
    }
}

fn assert_must_wait(operators: &Operators, node: usize, transfer: &Transfer) {
    let mut answer = Err(Reason::Behind);
    wait_until("it answers", || {
        answer = operators.testnet.pay(node, transfer).map(drop);
        !answer.is_err_and(Reason::is_temporary)
    });
    assert_eq!(answer, Err(Reason::Upgrading));
}

fn order(operators: &Operators, action: Action) -> Transfer {
    let plain = operators.testnet.order();
    let order = Order {
        network: operators.testnet.genesis.network(),
        reference: plain.reference,
        deadline: plain.deadline,
        signers: vec![Signatory::first_key_of(payer().id())],
        action,
        memo: Vec::new(),
        claims: Vec::new(),
        text: Vec::new(),
    };
    payer().cosign(&order.unsigned().unwrap()).unwrap()
}

#[test]
fn g18_payments_go_on_through_the_earlier_release_and_resume_after_the_raise() {
    let mut operators = of_earlier_release(5);
    let apis = Vec::from_iter(operators.testnet.configs.iter().map(|it| it.api.listen));
    install_this_release(&mut operators, 1..4);
    let transfer = operators.testnet.transfer();
    assert_must_wait(&operators, 1, &transfer);
    let receipt = pay(apis[0], &transfer);
    wait_until("a repeat gets its receipt", || {
        operators.testnet.pay(1, &transfer).is_ok_and(|it| it.entry() == receipt.entry())
    });

    install_this_release(&mut operators, [0]);
    operators.amend(vec![Change::RaiseVersion(NEWEST_VERSION)]);
    operators.wait_for_epoch(1);
    apis.into_iter().for_each(|api| _ = pay(api, &operators.testnet.transfer()));
}

#[test]
fn g18_version_6_still_takes_payments() {
    let mut operators = of_earlier_release(6);
    install_this_release(&mut operators, [0]);
    pay(operators.testnet.configs[0].api.listen, &operators.testnet.transfer());
}

/// ledgerrun-1 needs the end of a policy, and known-37 needs holds.
#[test]
fn g18_no_policy_ends_and_no_hold_is_placed() {
    let mut operators = of_earlier_release(4);
    install_this_release(&mut operators, [0]);
    let (wallet, currency) = (payer().id(), Currency::USD);
    let removal = Action::Change { wallet, currency, sequence: 0, setting: Setting::Policy(None) };
    let terms = HoldTerms {
        legs: vec![Leg { from: wallet, to: wallet, currency, amount: 1 }],
        resolver: wallet,
        expiry: operators.testnet.order().deadline,
        lock: None,
    };
    for action in [removal, Action::Hold { terms: terms.into() }] {
        assert_must_wait(&operators, 0, &order(&operators, action));
    }
}

/// turns-1. Member 3 declares itself ready and fails. Without it, the next committee has no quorum.
#[test]
fn g18_no_committee_is_seated_on_old_declarations() {
    let mut operators = of_earlier_release(5);
    let newcomer = operators.prepare_newcomer();
    operators.testnet.nodes.pop();
    operators.amend(vec![newcomer]);
    wait_until("only the newcomer is awaited", || operators.governance().awaited().len() == 1);
    install_this_release(&mut operators, 0..3);
    operators.testnet.stop(3);
    assert_must_wait(&operators, 0, &operators.order_to_go_without(4));

    operators.amend(vec![Change::RaiseVersion(NEWEST_VERSION)]);
    operators.go_without(3);
    operators.wait_for_epoch(1);
    assert_eq!(operators.governance().configuration().validators.len(), 4);
    pay(operators.testnet.configs[0].api.listen, &operators.testnet.transfer());
}
