//! Pays one cent to each address in a file: `pay_many HOW GENESIS KEY_FILE PAYEES`.
//!
//! `HOW` is `pipeline`, `outbox`, or `grpc` for one validator's stream with no failover.

use std::error::Error;
use std::fs::read_to_string;

use futures_util::{StreamExt, TryStreamExt, stream};
use tidewater_client::{Answer, Client, ClientConfig, Network, Outbox, Route, Submission};
use tidewater_protocol::{
    Action, Currency, Genesis, Leg, Outcome, Receipt, Signatory, Transfer, WalletId, WalletKey,
};

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

/// How many are signed together.
const GROUP: usize = 512;
/// How many an outbox has under way. Divided by the wait for a receipt, that limits its rate.
const UNDER_WAY: usize = 8192;

#[tokio::main]
async fn main() -> Result {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [how, genesis_file, key_file, payees_file] = &arguments[..] else {
        return Err("usage: pay_many pipeline|outbox|grpc GENESIS KEY_FILE PAYEES".into());
    };
    let genesis = Genesis::from_json(&read_to_string(genesis_file)?)?;
    let client = Client::new(Network::new(&genesis)?, ClientConfig::of(&genesis))?;
    let file: serde_json::Value = serde_json::from_str(&read_to_string(key_file)?)?;
    let seed = hex::FromHex::from_hex(file["seed"].as_str().ok_or("not a wallet file")?)?;
    let key = WalletKey::from_seed(&seed);
    let text = read_to_string(payees_file)?;
    let payees = text.lines().map(|it| Ok(it.parse()?)).collect::<Result<Vec<_>>>()?;
    match how.as_str() {
        "pipeline" => by_pipeline(&client, &key, &payees).await,
        "outbox" => by_outbox(&client, &key, &payees).await,
        "grpc" => by_grpc(&client, &key, &payees).await,
        _ => Err(format!("{how} is none of pipeline, outbox and grpc").into()),
    }
}

async fn by_pipeline(client: &Client, key: &WalletKey, payees: &[WalletId]) -> Result {
    let (submitter, mut completions) = client.pipeline();
    let sending = async move {
        let submission = |transfer| Submission { transfer, route: Route::default(), tag: 0 };
        for group in payees.chunks(GROUP) {
            let signed = sign(client, key, group).await?;
            submitter.submit(signed.into_iter().map(submission).collect()).await;
        }
        Result::Ok(())
    };
    let receiving = async {
        while let Some(ended) = completions.next().await {
            ended.into_iter().try_for_each(|it| check(&*it.result?))?;
        }
        Ok(())
    };
    tokio::try_join!(sending, receiving).map(drop)
}

async fn by_outbox(client: &Client, key: &WalletKey, payees: &[WalletId]) -> Result {
    let (outbox, from) = (Outbox::new(client.clone(), "outbox"), key.id());
    client.read_as(from, key);
    let pay = async |to| {
        let legs = vec![Leg { from, to, currency: Currency::USD, amount: 1 }];
        let order = client.order_for(vec![Signatory::first_key_of(from)], Action::Pay { legs });
        let sign = async |it: &Transfer| Result::Ok(key.cosign(it)?);
        check(&*outbox.submit(&order.await, sign).await?.1?)
    };
    stream::iter(payees.iter().copied()).map(&pay).buffer_unordered(UNDER_WAY).try_collect().await
}

async fn by_grpc(client: &Client, key: &WalletKey, payees: &[WalletId]) -> Result {
    let validator = &client.validators()[0];
    let pay = async |group| {
        let answers = validator.submit(&sign(client, key, group).await?).await?;
        answers.iter().try_for_each(|answer| match answer {
            Answer::Settled(receipt) => check(receipt),
            other => Err(format!("{other:?}").into()),
        })
    };
    stream::iter(payees.chunks(GROUP)).map(&pay).buffer_unordered(16).try_collect().await
}

async fn sign(client: &Client, key: &WalletKey, payees: &[WalletId]) -> Result<Vec<Transfer>> {
    let mut signed = Vec::new();
    for &payee in payees {
        signed.push(key.sign(&client.order(payee, Currency::USD, 1).await)?);
    }
    Ok(signed)
}

fn check(receipt: &Receipt) -> Result {
    let outcome = receipt.entry().outcome;
    (outcome == Outcome::Applied).then_some(()).ok_or_else(|| format!("{outcome:?}").into())
}
