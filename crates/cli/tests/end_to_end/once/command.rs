//! The `tidewater` command. Each step is a new process, and a copy is only a folder.

use serde_json::Value;
use tidewater_protocol::Transfer;

use super::{Answer, Program, Step, World, run_all};
use crate::harness::Finished;

#[test]
fn the_command_pays_once() {
    run_all::<Commands>();
}

#[derive(Default)]
struct Commands;

impl Program for Commands {
    fn run(&self, world: &World, step: &Step) -> Answer {
        let finished =
            if step.legs.is_empty() { give(world, step, "") } else { draft(world, step) };
        match finished.code {
            0 if !step.legs.is_empty() && finished.json(0).get("status").is_none() => {
                let signed = hex::encode(cosigned(world, step, &finished).bytes());
                answer(step, &world.folder.run(&format!("--json submit {signed}")))
            }
            _ => answer(step, &finished),
        }
    }

    fn kill(&self, world: &World, step: &Step) -> Transfer {
        match step.legs.is_empty() {
            true => transfer(&give(world, step, "--sign-only")),
            false => cosigned(world, step, &draft(world, step)),
        }
    }
}

fn dollars(cents: u64) -> String {
    format!("{}.{:02}", cents / 100, cents % 100)
}

fn run(world: &World, step: &Step, arguments: &str) -> Finished {
    let mut command = world.folder.command(&format!("--json {arguments} --reference {}", step.key));
    command.arg("--outbox").arg(world.files_of(&step.outbox));
    command.args(step.cut_off_ms.map(|it| format!("--valid-for={}ms", it.max(0))));
    command.args(Some(&step.memo).filter(|it| !it.is_empty()).map(|it| format!("--memo={it}")));
    Finished::of(&mut command)
}

fn give(world: &World, step: &Step, options: &str) -> Finished {
    let keys =
        Vec::from_iter(step.key_names().into_iter().map(|it| world.key_file(step.giver(), it)));
    let (keys, amount) = (keys.join(" --with "), dollars(step.amount));
    let payment = format!("--from {keys} --to {} --amount {amount}", world.wallet(&step.to));
    let arguments = match step.verb.as_str() {
        "hold" => format!(
            "hold {payment} --resolver {} --expires-in {}s",
            world.wallet(&step.resolver),
            step.life_s
        ),
        "settle" => format!("settle {} --key {keys} --amount {amount}", world.named(&step.hold)),
        "release" => format!("release {} --key {keys}", world.named(&step.hold)),
        "cancel" => format!("cancel --from {keys}"),
        _ => format!("send {payment} {options}"),
    };
    run(world, step, &arguments)
}

fn draft(world: &World, step: &Step) -> Finished {
    let mut arguments = "payment draft".to_owned();
    for leg in &step.legs {
        let (from, to) = (world.wallet(&leg.from), world.wallet(&leg.to));
        let from = if step.payers.contains(&leg.from) {
            world.key_file(&leg.from, &leg.from)
        } else {
            from.to_string()
        };
        arguments += &format!(" --leg {from} {to} {} USD", dollars(leg.amount));
    }
    run(world, step, &arguments)
}

fn cosigned(world: &World, step: &Step, draft: &Finished) -> Transfer {
    step.legs.iter().fold(transfer(draft), |it, leg| {
        let (digits, key) = (hex::encode(it.bytes()), world.key_file(&leg.from, &leg.from));
        transfer(&world.folder.run(&format!("--json payment sign {digits} --key {key}")))
    })
}

fn transfer(finished: &Finished) -> Transfer {
    Transfer::parse(hex::decode(finished.json(0)["bytes"].as_str().unwrap()).unwrap().into())
        .unwrap()
}

fn answer(step: &Step, Finished { code, output, errors }: &Finished) -> Answer {
    let shown: Value = serde_json::from_str(output).unwrap_or_default();
    let rejection = shown["receipt"]["inclusion"]["entry"]["outcome"]["rejected"].as_str();
    let word = match (step.verb.as_str(), code) {
        ("cancel", 0) if shown["transfer"]["action"]["kind"] == "note" => "cancelled",
        ("cancel", 0) if rejection.is_some() => "rejected",
        ("cancel", 0) => "error",
        ("cancel", 9) | (_, 0) => "applied",
        (_, 1) if errors.contains("other contents") || errors.contains("was cancelled") => {
            "conflict"
        }
        (_, 6) if errors.contains("without an outbox") => "unclear",
        (_, 3) => "rejected",
        (_, 4 | 5) => "unpaid",
        (_, 8) => "hold_ended",
        _ => "error",
    };
    let id = shown["id"].as_str().map(|it| it.parse().unwrap());
    Answer { word, id, reason: rejection.map_or_else(|| format!("{output}{errors}"), Into::into) }
}
