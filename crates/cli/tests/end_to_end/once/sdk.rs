//! The Rust SDK's outbox. Each copy is one value, which lives until it is stopped.

use std::collections::HashMap;
use std::future::ready;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::FutureExt;
use tidewater_client::{
    Client, Outbox, OutboxAnswer, OutboxError, Reason, Scope, SubmitError, with_reference,
};
use tidewater_protocol::{
    Action, Currency, HoldTerms, Leg, Order, Receipt, Reference, Signatory, Timestamp, Transfer,
    Verified, WalletKey,
};
use tokio::runtime::{Builder, Runtime};

use super::scenario::NamedLeg;
use super::{Answer, Program, Step, World, run_all};

#[test]
fn the_sdk_pays_once() {
    run_all::<Sdk>();
}

#[derive(Default)]
pub struct Sdk(Mutex<HashMap<String, Arc<Running>>>);

/// Its tasks end with its runtime, so a copy that is stopped writes no file.
struct Running {
    client: Client,
    outbox: Outbox,
    runtime: Runtime,
}

impl Sdk {
    /// The step's copy, with the keys that are to sign.
    fn open(&self, world: &World, step: &Step) -> (Arc<Running>, Vec<(Signatory, WalletKey)>) {
        let start = || {
            let runtime =
                Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
            let client = runtime.block_on(async { world.folder.client() });
            let outbox = Outbox::new(client.clone(), world.files_of(&step.outbox));
            Arc::new(Running { client, outbox, runtime })
        };
        let copy = self.0.lock().unwrap().entry(step.outbox.clone()).or_insert_with(start).clone();
        let client = &copy.client;
        let mut names = Vec::from_iter(step.legs.iter().map(|leg| (&*leg.from, &*leg.from)));
        if step.legs.is_empty() {
            names = step.key_names().into_iter().map(|key| (step.giver(), key)).collect();
            client.read_as(world.wallet(step.giver()), &world.key(names[0].1));
        }
        step.payers.iter().for_each(|it| client.read_as(world.wallet(it), &world.key(it)));
        let key = |(wallet, key)| {
            (Signatory { wallet: world.wallet(wallet), key: world.wallet(key) }, world.key(key))
        };
        (copy, names.into_iter().map(key).collect())
    }
}

impl Program for Sdk {
    fn run(&self, world: &World, step: &Step) -> Answer {
        let (copy, keys) = self.open(world, step);
        let Running { client, outbox, runtime } = &*copy;
        let signers = Vec::from_iter(keys.iter().map(|it| it.0));
        let sign = move |draft: &Transfer| ready(Ok::<_, OutboxError>(sign(draft, &keys)));
        // Boxing them shows that the calls can move to another thread.
        if step.verb == "cancel" {
            let (key, scope) = (Reference::from_text(&step.key).unwrap(), Scope::default());
            return of_cancel(
                runtime.block_on(outbox.cancel(signers[0], key, &scope, sign).boxed()),
            );
        }
        let order = runtime.block_on(order(world, client, step, signers));
        let answer = runtime.block_on(outbox.submit(&order, sign).boxed());
        answer.map_or_else(of_error, |it| of_result(it.1))
    }

    fn kill(&self, world: &World, step: &Step) -> Transfer {
        let (copy, keys) = self.open(world, step);
        let Running { client, outbox, runtime } = &*copy;
        let signers = keys.iter().map(|it| it.0).collect();
        let order = runtime.block_on(order(world, client, step, signers));
        sign(&runtime.block_on(outbox.store(&order)).unwrap().into_transfer(), &keys)
    }

    fn stop(&self, outbox: &str) {
        self.0.lock().unwrap().remove(outbox);
    }
}

fn sign(draft: &Transfer, keys: &[(Signatory, WalletKey)]) -> Transfer {
    keys.iter().fold(draft.clone(), |it, (_, key)| key.cosign(&it).unwrap())
}

async fn order(world: &World<'_>, client: &Client, step: &Step, signers: Vec<Signatory>) -> Order {
    let leg = |NamedLeg { from, to, amount }| Leg {
        from: world.wallet(&from),
        to: world.wallet(&to),
        currency: Currency::USD,
        amount,
    };
    let only = NamedLeg { from: step.from.clone(), to: step.to.clone(), amount: step.amount };
    let legs = if step.legs.is_empty() { vec![only] } else { step.legs.clone() };
    let (legs, now) = (legs.into_iter().map(leg).collect(), client.now().await);
    let hold = async || client.find_hold(world.named(&step.hold)).await.unwrap();
    let mut order = match step.verb.as_str() {
        "settle" => client.settle(signers[0], &hold().await, vec![step.amount], None).await,
        "release" => client.release(signers[0], &hold().await).await,
        "hold" => {
            let (resolver, expiry) =
                (world.wallet(&step.resolver), now + Duration::from_secs(step.life_s));
            let terms = HoldTerms { legs, resolver, expiry, lock: None }.into();
            client.order_for(signers, Action::Hold { terms }).await
        }
        _ => client.order_for(signers, Action::Pay { legs }).await,
    };
    order.memo = step.memo.clone().into();
    if let Some(ms) = step.cut_off_ms {
        order.deadline = Timestamp(now.0.saturating_add_signed(ms * 1000));
    }
    with_reference(order, &step.key).unwrap()
}

fn of_result(result: Result<Verified<Receipt>, SubmitError>) -> Answer {
    match result {
        Ok(receipt) => Answer::of(&receipt),
        Err(error @ SubmitError::Unknown(_)) => Answer::bare("error", error),
        Err(SubmitError::Refused(it)) if it.reason == Reason::NoHold => {
            Answer::bare("hold_ended", it)
        }
        Err(error) => Answer::bare("unpaid", error),
    }
}

fn of_error(error: OutboxError) -> Answer {
    match error {
        OutboxError::ReferenceInUse(_) | OutboxError::Cancelled(_) => {
            Answer::bare("conflict", error)
        }
        OutboxError::Unclear(..) => Answer::bare("unclear", error),
        OutboxError::Unpaid(_) => Answer::bare("unpaid", error),
        _ => Answer::bare("error", error),
    }
}

fn of_cancel(answer: Result<OutboxAnswer, OutboxError>) -> Answer {
    let Ok(OutboxAnswer::Final(answer)) = answer else {
        return Answer::bare("error", format!("{answer:?}"));
    };
    match answer.clone().into_receipt() {
        Ok((_, receipt)) => Answer::of(&receipt),
        Err(OutboxError::Cancelled(id)) => {
            Answer { word: "cancelled", id: Some(id), reason: String::new() }
        }
        Err(error) => of_error(error),
    }
}
