//! "There is no such thing" takes proof, at the connector and in the command.

use serde_json::json;
use tidewater_protocol::TransferId;

use crate::connector::Connector;
use crate::harness::{ALICE, BOB, Folder, curl, eventually, signal};
use crate::pay_file::pay;

#[test]
fn nothing_is_denied_without_proof() {
    let folder = Folder::new();
    let localnet = folder.localnet(4);
    let (connector, bob) =
        (Connector::start(&folder, &format!("--key {ALICE}")), folder.wallet(BOB).id());
    let euros = json!({ "to": bob, "amount": "1", "currency": "EUR" });
    let answers = |id: &str| {
        let statuses = [
            connector.call(&format!("receipts/{id}"), None),
            connector.order(&format!("holds/{id}/settle"), "END", json!({})),
            connector.order("payments", "EUR-1", euros.clone()),
            connector.call("payments/batch", Some(json!([{ "reference": "A", "payment": euros }]))),
        ];
        let runs = [
            folder.run(&format!("hold-status {id}")),
            folder.run(&format!("send --from {ALICE} --to {BOB} --amount 1 --currency EUR")),
            pay(
                &folder,
                "to,amount,reference\n@,1,A",
                "--currency EUR --run A --count 1 --total 1",
            ),
        ];
        (statuses.map(|it| it.0), runs.map(|it| it.code))
    };
    for never in [0, 0x77] {
        assert_eq!(answers(&TransferId([never; 32]).to_string()), ([404, 404, 422, 422], [1; 3]));
    }

    // Only a validator that has missed the hold is left.
    let validators = localnet.validator_processes();
    signal("KILL", validators[3]);
    let payment = json!({ "to": bob, "amount": "7", "currency": "USD" });
    let hold =
        connector.order("holds", "HOLD", json!({ "payment": payment, "expires_in": "1h" })).1;
    assert_eq!(hold["status"], "applied");
    drop(localnet);
    let _lagging = folder.node("localnet/validator-3/node.toml");
    let url = format!("{}/v1/status", folder.genesis().validators[3].client_url);
    eventually("it answers", || curl(&url, &[], None).0 == 200);
    assert_eq!(answers(hold["id"].as_str().unwrap()), ([503; 4], [6; 3]));
}
