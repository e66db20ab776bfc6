//! Firms whose key is in an outside signer.

use super::*;

impl Corridor {
    /// The firm's key signs after this command from now on. That finds the message in `m$$`.
    fn move_key_outside(&mut self, firm: usize, before: &str) {
        self.wrap_key(&key_file(NAMES[firm]), before);
        self.restart(firm, "");
    }

    pub(super) fn wrap_key(&self, name: &str, before: &str) {
        let file: Value = serde_json::from_str(&self.folder.read(name)).unwrap();
        let pkcs8 = format!("302e020100300506032b657004220420{}", file["seed"].as_str().unwrap());
        self.folder.write("firm.der", hex::decode(pkcs8).unwrap());
        let signer = format!(
            "cat > m$$; {before}; openssl pkeyutl -sign -rawin -keyform DER -inkey firm.der -in m$$"
        );
        let outside = json!({ "wallet": file["wallet"], "key": file["wallet"], "signer": signer });
        self.folder.write(name, outside.to_string());
    }

    fn remit_batch(&self, count: usize) -> Vec<Value> {
        let item = |it| json!({ "reference": format!("REMIT-{it}"), "payment": remittance() });
        let answer = self.firm(US).call("payments/batch", Some((0..count).map(item).collect()));
        answer.1.as_array().unwrap().clone()
    }
}

/// The calls alone take the signer longer than a firm has for its answer.
#[test]
fn a_batch_of_remittances_is_paid_at_the_pace_of_the_payers_signer() {
    let mut corridor = Corridor::new();
    corridor.move_key_outside(US, "sleep 0.15");
    let answers = corridor.remit_batch(40);
    assert!(answers.iter().all(|it| it["status"] == "applied"), "{answers:?}");
}

#[test]
fn another_firms_calls_do_not_pile_up_before_a_providers_signer() {
    let mut corridor = Corridor::new();
    let gate = "grep -q REMIT- m$$ && echo >> asked && for _ in $(seq 600); do test -e open && break; sleep 0.1; done";
    let to = corridor.wallet(US);
    corridor.move_key_outside(FX, gate);
    assert!(corridor.remit_batch(20).iter().all(|it| it["status"] == "pending"));
    corridor.folder.write("open", "");
    let own = json!({ "to": to, "amount": "1", "currency": "MXN" });
    assert_eq!(corridor.pay(FX, "OWN", own)["status"], "applied");
    assert_eq!(corridor.folder.read("asked"), "\n", "it has signed for calls that had ended");
}

#[test]
fn a_single_payment_does_not_wait_for_a_batch_of_refunds() {
    let mut corridor = Corridor::new();
    let sender =
        Connector::named(&corridor.folder, "sender", &format!("--key {}", key_file("bob")));
    let cent = |to| json!({ "to": to, "amount": "0.01", "currency": "USD" });
    let item = |it| json!({ "reference": format!("P-{it}"), "payment": cent(corridor.wallet(US)) });
    let paid = sender.call("payments/batch", Some((0..60).map(item).collect())).1;
    let back = cent(corridor.folder.wallet(&key_file("bob")).id());
    let refunds = Value::from_iter(paid.as_array().unwrap().iter().map(|it| {
        let payment = with(back.clone(), "refund_of", it["id"].clone());
        json!({ "reference": format!("BACK-{}", it["position"]), "payment": payment })
    }));
    // Refunds are slow only until the single payment has been signed.
    let signer = "grep -q SINGLE m$$ && cp signed before; \
        grep -q BACK- m$$ && echo >> signed && ! test -e before && sleep 0.3";
    corridor.folder.write("signed", "");
    corridor.move_key_outside(US, signer);
    let (connector, folder) = (corridor.firm(US), &corridor.folder);
    std::thread::scope(|scope| {
        scope.spawn(|| connector.call("payments/batch", Some(refunds)));
        eventually("the batch is under way", || folder.read("signed").len() >= 8);
        assert_eq!(connector.order("payments", "SINGLE", back).0, 200);
    });
    assert!(folder.read("before").len() < 50, "it has waited for the batch");
}

#[test]
fn a_batch_of_remittances_is_not_dated_ahead_of_the_group_wallets_signer() {
    let mut corridor = Corridor::new();
    let gate =
        "grep -q REMIT- m$$ && for _ in $(seq 600); do test -e open && break; sleep 0.1; done";
    corridor.wrap_key(&key_file("bob"), gate);
    corridor.restart(US, &format!("--group-key {}", key_file("bob")));
    let item = |it| json!({ "reference": format!("REMIT-{it}"), "payment": remittance() });
    let (connector, questions) = (corridor.firm(US), &corridor.banks[MX].questions);
    let dated = std::thread::scope(|scope| {
        scope.spawn(|| connector.call("payments/batch", Some((0..20).map(item).collect())));
        let (began, count) = (std::time::Instant::now(), || questions.lock().unwrap().len());
        while count() < 10 && began.elapsed().as_secs() < 25 {
            std::thread::sleep(std::time::Duration::from_millis(50));
        }
        let dated = count();
        corridor.folder.write("open", "");
        dated
    });
    assert!(dated < 10, "they pile up before the signer");
}
