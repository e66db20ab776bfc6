//! Holds and policies beside the load. The check finds them in the log, and replays them like the rest.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use tidewater_client::{Client, ReadError, Validator};
use tidewater_protocol::{
    Currency, Settings, Signatory, Timestamp, TransferId, WalletId, WalletKey,
};
use tidewater_rpc::SettingsQuery;
use tidewater_testkit::{Outlook, Treasurers};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::{Layout, clock};

/// From one reading of the settings to the next. A validator that takes ten times as long is passed over.
const PAUSE: Duration = Duration::from_millis(50);
const ORDERS_AT_ONCE: usize = 3;
const LIFETIME: Duration = Duration::from_secs(10);

/// The issuer's key, and then those of the treasurers' wallets.
pub(crate) fn keys(layout: &Layout) -> [WalletKey; 4] {
    ["issuer", "treasury 1", "treasury 2", "treasury 3"]
        .map(|it| WalletKey::from_seed(&layout.secret(it)))
}

pub(crate) async fn settings(
    validator: &Validator,
    wallet: WalletId,
) -> Result<Settings, ReadError> {
    let query = SettingsQuery { wallet, currency: Currency::USD, height: None, signed: false };
    Ok(validator.settings(query).await?.settings)
}

/// Relies on each validator in turn, and waits for no outcome.
pub(crate) async fn run(keys: [WalletKey; 4], client: Client) -> Result<Infallible> {
    let (wallets, client) = (keys.each_ref().map(WalletKey::id), Arc::new(client));
    let mut treasurers =
        Treasurers::new(&client.network().committee(), wallets[1..].to_vec(), rand::random());
    let mut sending = JoinSet::new();
    for validator in client.validators().iter().cycle() {
        sleep(PAUSE).await;
        let read = try_join_all(wallets.map(|wallet| settings(validator, wallet)));
        let Ok(Ok(known)) = timeout(10 * PAUSE, read).await else { continue };
        let settings = |id| known.iter().find(|it| it.wallet == id).expect("it was read").clone();
        let now = Timestamp(clock::now_us());
        let has_had_time = |hold: TransferId| hold.deadline() + 10 * PAUSE < now + LIFETIME;
        let outlook = Outlook { now, settings: &settings, is_open: &has_had_time };
        for _ in 0..ORDERS_AT_ONCE {
            let order = treasurers.draw(&outlook, outlook.now + LIFETIME);
            let mut transfer = order.unsigned()?;
            for key in keys
                .iter()
                .filter(|key| order.signers.iter().any(|it: &Signatory| it.key == key.id()))
            {
                transfer = key.cosign(&transfer)?;
            }
            let client = client.clone();
            sending.spawn(async move { drop(client.submit(transfer).await) });
        }
        while sending.try_join_next().is_some() {}
    }
    anyhow::bail!("there is no validator")
}
