//! What `governance wait` says of a withdrawal.

use crate::harness::{Finished, Folder};

fn run(folder: &Folder, step: &str) {
    let mut command = folder.command(&format!("governance {step}"));
    let finished = Finished::of(command.env("TIDEWATER_HANDOVERS", "known.json"));
    assert_eq!(finished.code, 0, "{}", finished.errors);
}

/// Submits an amendment of a network of one, and saves no handover in the usual file.
pub fn amend(folder: &Folder, name: &str, options: &str) {
    run(folder, &format!("draft {options} --out {name}"));
    run(folder, &format!("sign {name} --key localnet/validator-0/governance.key --out {name}.sig"));
    run(folder, &format!("submit {name} {name}.sig"));
}

#[test]
fn a_withdrawal_is_not_in_force_because_a_later_amendment_has_its_number() {
    let folder = Folder::new();
    let _network = folder.localnet(1);
    amend(&folder, "change", "--set max_deadline_ahead_ms=50000");
    run(&folder, "wait change");
    let mut withdrawal: serde_json::Value = serde_json::from_str(&folder.read("change")).unwrap();
    *withdrawal.pointer_mut("/entry/amend/document/changes").unwrap() = serde_json::json!([]);
    folder.write("withdrawal", withdrawal.to_string());
    folder.run("governance wait withdrawal").assert_fails_with("a later proposal");
}
