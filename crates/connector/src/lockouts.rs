//! Names the wallet whose key the ledger no longer takes. Nothing else would show that the connector cannot pay.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use tidewater_protocol::{Signatory, Transfer, WalletId};

use crate::Payer;

/// The connector's own wallets for which that was so at their last order, each with the message.
#[derive(Default)]
pub(crate) struct Lockouts(Mutex<BTreeMap<WalletId, String>>);

impl Lockouts {
    fn all(&self) -> MutexGuard<'_, BTreeMap<WalletId, String>> {
        self.0.lock().expect("nothing panics with it")
    }

    pub fn check(&self) -> Result<(), String> {
        self.all().values().next().cloned().map_or(Ok(()), Err)
    }

    pub fn note_accepted(&self, sent: &Transfer) {
        let mut all = self.all();
        if !all.is_empty() {
            sent.signers().for_each(|it| _ = all.remove(&it.wallet));
        }
    }
}

impl Payer {
    /// Whose key has made the ledger refuse this order, as far as the connector may read that.
    pub(crate) async fn explain_wrong_key(&self, sent: &Transfer) -> Option<String> {
        let currency =
            self.client.network().committee().configuration().currencies.first()?.currency;
        let (own, others): (Vec<_>, Vec<_>) =
            sent.signers().partition(|it| self.signs_for(it.wallet));
        for Signatory { wallet, key } in own {
            if let Some(why) = self.lockouts.all().get(&wallet) {
                return Some(why.clone());
            }
            let settings = &self.client.confirmed_settings(wallet, currency).await.ok()?.statement;
            if !settings
                .policy
                .as_ref()
                .map_or(settings.signing_key == key, |it| it.keys.contains(&key))
            {
                let why = format!(
                    "the key {key} no longer signs for {wallet}, so the connector cannot pay from it. \
                    Give it the new key. If you have not replaced that, somebody else has"
                );
                tracing::warn!("{why}");
                self.lockouts.all().insert(wallet, why.clone());
                return Some(why);
            }
        }
        let directory = self.directory();
        let firms = others.iter().filter_map(|it| Some(&*directory.owner(it.wallet)?.bic.0));
        let firms = Vec::from_iter(firms).join(" or ");
        (!firms.is_empty()).then(|| format!("the directory may list an old key of {firms}"))
    }
}
