//! Old receipts need nothing of other validators (H8).

use std::sync::Arc;

use tidewater_protocol::Epoch;

use super::operators::{Operators, pay};
use super::other_skew;
use crate::harness::get;
use crate::trap::{Trap, catch_checkers, trapping};

#[test]
fn h8_an_old_receipt_is_given_while_the_checkers_get_no_cpu() {
    let mut operators = Operators::found([1; 4]);
    let (api, old) = (operators.testnet.configs[0].api.listen, operators.testnet.transfer());
    let receipt = pay(api, &old);
    operators.amend(vec![other_skew(&operators)]);
    operators.wait_for_epoch(1);
    let traps: [Arc<Trap>; 3] = Default::default();
    for (node, trap) in (1..4).zip(&traps) {
        operators.testnet.stop(node);
        operators.testnet.configs[node].resources.cores = 1;
        operators.testnet.start(node, trapping(trap));
    }
    operators.testnet.start_the_rest();

    let _locked = traps.each_ref().map(|trap| trap.lock.write());
    catch_checkers(&operators.testnet, &traps);
    assert_eq!(receipt.results.statement.epoch, Epoch(0));
    operators.read_back(1, 1, &[(old, receipt)]);
}

#[test]
fn h8_an_old_page_is_given_with_and_without_proofs_while_nobody_can_sign() {
    let mut operators = Operators::found([1; 4]);
    let (api, old) = (operators.testnet.configs[0].api.listen, operators.testnet.transfer());
    let position = pay(api, &old).entry().position.0;
    operators.amend(vec![other_skew(&operators)]);
    operators.wait_for_epoch(1);
    // Three clean stops can take longer than node 0 may speak without witnesses (H11).
    operators.testnet.nodes[1..4].fill_with(|| None);
    let page = |proofs| get(api, &format!("/v1/log?from={position}&limit=1&proofs={proofs}"));
    for proofs in [false, true] {
        let (status, body) = page(proofs);
        assert!(status == 200 && body.contains(&old.id().to_string()), "{body}");
        assert_eq!(body.contains("\"anchor\""), proofs);
    }
}
