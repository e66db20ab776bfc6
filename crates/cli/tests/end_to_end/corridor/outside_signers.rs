//! Firms whose key is in an outside signer.

use super::*;

impl Corridor {
    /// The firm's key signs after this command from now on. That finds the message in `m$$`.
    fn move_key_outside(&mut self, firm: usize, before: &str) {
        let name = key_file(NAMES[firm]);
        let file: Value = serde_json::from_str(&self.folder.read(&name)).unwrap();
        let pkcs8 = format!("302e020100300506032b657004220420{}", file["seed"].as_str().unwrap());
        self.folder.write("firm.der", hex::decode(pkcs8).unwrap());
        let signer = format!(
            "cat > m$$; {before}; openssl pkeyutl -sign -rawin -keyform DER -inkey firm.der -in m$$"
        );
        let outside = json!({ "wallet": file["wallet"], "key": file["wallet"], "signer": signer });
        self.folder.write(&name, outside.to_string());
        self.restart(firm, "");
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
