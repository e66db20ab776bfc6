//! The connector. Each copy is a process for each set of keys, and all of those share the copy's outbox.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use serde_json::{Value, json};

use super::{Answer, Program, Scenario, Step, World, run_all};
use crate::connector::Connector;

#[test]
fn the_connector_pays_once() {
    run_all::<Connectors>();
}

#[derive(Default)]
struct Connectors(Mutex<HashMap<(String, String), Arc<Connector>>>);

impl Connectors {
    fn of(&self, world: &World, step: &Step) -> Arc<Connector> {
        let (giver, keys) = (step.giver(), step.key_names());
        let start = || {
            let files = keys.iter().map(|it| format!(" --key {}", world.key_file(giver, it)));
            let (outbox, name) = (world.files_of(&step.outbox), rand::random::<u64>());
            let options =
                format!("--database sqlite:{name}?mode=rwc --outbox {}", outbox.display());
            Connector::start(world.folder, &(options + &String::from_iter(files))).into()
        };
        let name = (step.outbox.clone(), format!("{giver} {keys:?}"));
        self.0.lock().unwrap().entry(name).or_insert_with(start).clone()
    }
}

impl Program for Connectors {
    fn can_run(scenario: &Scenario) -> bool {
        !scenario.needs.iter().any(|it| it == "legs" || it == "cut_off")
    }

    fn run(&self, world: &World, step: &Step) -> Answer {
        let amount = format!("{}.{:02}", step.amount / 100, step.amount % 100);
        let payment = json!({ "to": world.wallet(&step.to), "amount": amount, "currency": "USD", "memo": step.memo });
        let (path, body) = match step.verb.as_str() {
            "hold" => {
                let (life, resolver) = (format!("{}s", step.life_s), world.wallet(&step.resolver));
                (
                    "holds".into(),
                    json!({ "payment": payment, "expires_in": life, "resolver": resolver }),
                )
            }
            "settle" => {
                (format!("holds/{}/settle", world.named(&step.hold)), json!({ "amount": amount }))
            }
            "release" => (format!("holds/{}/release", world.named(&step.hold)), json!({})),
            "cancel" => ("payments/cancel".into(), json!({})),
            _ => ("payments".into(), payment),
        };
        let (status, answer) = self.of(world, step).order(&path, &step.key, body);
        let reason = answer["reason"].as_str().map_or_else(|| answer.to_string(), Into::into);
        let word = match (status, answer["status"].as_str()) {
            (200, Some("applied")) => "applied",
            (200, Some("cancelled")) => "cancelled",
            (200, _) if reason == "no_hold" => "hold_ended",
            (200, _) => "rejected",
            (422, _) if reason.contains("another order has ended its hold") => "hold_ended",
            (422, _) if reason.contains("without an outbox") => "unclear",
            (409, _) => "conflict",
            (422, _) => "unpaid",
            _ => "error",
        };
        Answer {
            word,
            id: answer.get("id").and_then(Value::as_str).map(|it| it.parse().unwrap()),
            reason,
        }
    }

    fn stop(&self, outbox: &str) {
        self.0.lock().unwrap().retain(|name, _| name.0 != outbox);
    }
}
