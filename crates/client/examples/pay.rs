//! Pays one wallet: `pay GENESIS KEY_FILE PAYEE AMOUNT`.

use std::error::Error;
use std::fs::read_to_string;

use tidewater_client::{Client, ClientConfig, Network, SubmitError};
use tidewater_protocol::{Currency, Genesis, WalletKey};

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [genesis_file, key_file, payee, amount] = &arguments[..] else {
        return Err("usage: pay GENESIS KEY_FILE PAYEE AMOUNT".into());
    };
    let genesis = Genesis::from_json(&read_to_string(genesis_file)?)?;
    let client = Client::new(Network::new(&genesis)?, ClientConfig::of(&genesis))?;

    let cents = client.currency(Currency::USD).await?.parse_amount(amount)?;
    let order = client.order(payee.parse()?, Currency::USD, cents).await;
    let transfer = read_key(key_file)?.sign(&order)?;
    // A real system pays through an `Outbox`, so that a crash here cannot make it pay twice.
    match client.submit(transfer).await {
        Ok(receipt) => {
            println!("{:?} at position {}", receipt.entry().outcome, receipt.entry().position);
        }
        Err(SubmitError::Expired(_)) => println!("It never took effect: sign it anew."),
        Err(SubmitError::Refused(why)) => println!("It is invalid: {why}."),
        Err(SubmitError::Unknown(id)) => println!("Do not sign anew. Resolve {id} later."),
    }
    Ok(())
}

fn read_key(path: &str) -> Result<WalletKey, Box<dyn Error>> {
    let file: serde_json::Value = serde_json::from_str(&read_to_string(path)?)?;
    let mut seed = [0; 32];
    hex::decode_to_slice(file["seed"].as_str().ok_or("not a wallet file")?, &mut seed)?;
    Ok(WalletKey::from_seed(&seed))
}
