//! A payment has one cap on its refunds, however its payer spells its reference or orders its legs.

use serde_json::{Value, json};
use tidewater_client::{Outbox, Search};
use tidewater_protocol::{
    Action, BookClaim, Currency, Digest, Leg, Order, Outcome, Reference, Signatory, TransferId,
    WalletId,
};
use tokio::runtime::Runtime;

use crate::connector::Connector;
use crate::harness::{ALICE, BOB, Folder, Localnet, eventually};

const CAROL: &str = "localnet/wallets/carol.key";
const UETR: &str = "97ed4827-7b6f-4491-a06f-b548d5a7512d";

/// Bob is paid, and refunds.
pub struct Refunder {
    pub connector: Connector,
    runtime: Runtime,
    _localnet: Localnet,
    pub folder: Folder,
}

impl Refunder {
    pub fn new() -> Self {
        let (folder, runtime) = (Folder::new(), Runtime::new().unwrap());
        let _localnet = folder.localnet(1);
        let connector = Connector::start(&folder, &format!("--from 1 --key {BOB}"));
        Self { connector, runtime, _localnet, folder }
    }

    fn wallet(&self, name: &str) -> WalletId {
        self.folder.wallet(name).id()
    }

    /// Applies these legs in dollars, as a program without an outbox would.
    pub fn submit(
        &self,
        legs: &[(&str, &str, u64)],
        change: impl FnOnce(&mut Order),
    ) -> TransferId {
        let mut payers = Vec::new();
        legs.iter().for_each(|it| payers.extend((!payers.contains(&it.0)).then_some(it.0)));
        let leg = |&(from, to, dollars): &(&str, &str, u64)| Leg {
            from: self.wallet(from),
            to: self.wallet(to),
            currency: Currency::USD,
            amount: 100 * dollars,
        };
        let signers = payers.iter().map(|it| Signatory::first_key_of(self.wallet(it))).collect();
        let action = Action::Pay { legs: legs.iter().map(leg).collect() };
        let _inside = self.runtime.enter();
        let client = self.folder.client();
        let mut order = self.runtime.block_on(client.order_for(signers, action));
        order.reference = Reference::from_text(UETR).unwrap();
        change(&mut order);
        let sign = |order, payer: &&str| self.folder.wallet(payer).cosign(&order).unwrap();
        let signed = payers.iter().fold(order.unsigned().unwrap(), sign);
        let receipt = self.runtime.block_on(client.submit(signed)).unwrap();
        assert_eq!(receipt.entry().outcome, Outcome::Applied);
        receipt.entry().id
    }

    /// The claim of the first number of this series, if that is free.
    fn first_number(&self, sender: &str, spelling: &str) -> Option<BookClaim> {
        let name = format!("return 0 of {} {spelling} USD", self.wallet(sender));
        let key = Reference(*Digest::sha256(name.as_bytes()).0.first_chunk().unwrap());
        self.runtime.block_on(async {
            let outbox = Outbox::new(self.folder.client(), self.folder.path("reader"));
            let book = outbox.book(self.wallet(BOB));
            book.catch_up().await.unwrap();
            match book.search(key).await.unwrap() {
                Search::Free(head) => Some(BookClaim { signer: 0, head, key }),
                Search::Used(_) => None,
            }
        })
    }

    /// Refunds as a2ceeff6 did.
    fn refund_under(&self, paid: TransferId, to: &str, spelling: &str, dollars: u64) {
        let claim = self.first_number(to, spelling).unwrap();
        self.submit(&[(BOB, to, dollars)], |it| {
            (it.reference, it.claims) = (Reference(rand::random()), vec![claim]);
            it.memo = format!("refund:{paid}:AC04").into();
        });
    }

    /// Its reason, its message, or else its status.
    pub fn refund(&self, paid: TransferId, to: &str, amount: &str) -> String {
        let body = json!({ "to": self.wallet(to), "amount": amount, "currency": "USD", "refund_of": paid });
        let answer = self.connector.order("payments", &rand::random::<u64>().to_string(), body).1;
        let words =
            ["reason", "message", "status"].map(|it| answer.get(it).and_then(Value::as_str));
        words.into_iter().flatten().next().unwrap().into()
    }
}

#[test]
fn a_uetr_in_another_spelling_has_the_gateways_numbers_and_keeps_its_old_refunds() {
    let (bank, capitals) = (Refunder::new(), UETR.to_uppercase());
    let paid = bank.submit(&[(ALICE, BOB, 100)], |it| it.text = capitals.clone().into());
    bank.refund_under(paid, ALICE, &capitals, 60);
    assert_eq!(bank.refund(paid, ALICE, "40.01"), "AM09");
    assert_eq!(bank.refund(paid, ALICE, "40"), "applied");
    assert!(bank.first_number(ALICE, UETR).is_none());
    assert_eq!(bank.refund(paid, ALICE, "0.01"), "AM09");
}

#[test]
fn a_wallet_that_has_only_paid_the_payer_is_no_sender_and_its_old_refunds_count() {
    let bank = Refunder::new();
    let legs = [(ALICE, BOB, 1), (CAROL, ALICE, 2), (ALICE, BOB, 99), (ALICE, CAROL, 2)];
    let paid = bank.submit(&legs, |_| ());
    eventually("both are filed", || bank.connector.movements("").len() == 2);
    assert!(bank.connector.movements("").iter().all(|it| it.get("sender").is_none()));
    assert!(bank.refund(paid, CAROL, "1").contains("must go to its sender"));
    bank.refund_under(paid, CAROL, UETR, 60);
    assert_eq!(bank.refund(paid, ALICE, "40.01"), "AM09");
    assert_eq!(bank.refund(paid, ALICE, "40"), "applied");
}

#[test]
fn each_of_two_senders_gets_back_at_most_its_own_part() {
    let bank = Refunder::new();
    let paid = bank.submit(&[(ALICE, BOB, 10), (CAROL, BOB, 90)], |_| ());
    assert_eq!(bank.refund(paid, ALICE, "10.01"), "AM09");
    assert_eq!(bank.refund(paid, CAROL, "90"), "applied");
    assert_eq!(bank.refund(paid, CAROL, "0.01"), "AM09");
    assert_eq!(bank.refund(paid, ALICE, "10"), "applied");
}

#[test]
fn a_connector_signs_an_sdks_order_for_its_own_other_wallet_that_is_paid() {
    let bank = Refunder::new();
    let options = format!("--key {ALICE} --key {CAROL} --group-key {ALICE}");
    let connector = Connector::named(&bank.folder, "branches", &options);
    let [from, to] = [ALICE, CAROL].map(|it| bank.wallet(it));
    let order = bank.runtime.block_on(async {
        let legs = vec![Leg { from, to, currency: Currency::USD, amount: 1 }];
        let signers = [from, to].map(Signatory::first_key_of).into();
        bank.folder.client().order_for(signers, Action::Pay { legs }).await.unsigned().unwrap()
    });
    let answer = connector.call("signatures", Some(json!({ "order": hex::encode(order.bytes()) })));
    let expected = bank.folder.wallet(CAROL).cosign(&order).unwrap();
    assert_eq!(answer.1["order"], hex::encode(expected.bytes()));
}
