//! Makes the rejections that earlier releases have told outlast the database.

use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use tidewater_protocol::{Signatory, Transfer};

use crate::Payer;

/// The pause between two looks at the epoch.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The pause after a failure. Each try searches all orders.
const RETRY_INTERVAL: Duration = Duration::from_mins(10);

impl Payer {
    /// [Has the ledger keep them](tidewater_client::Outbox::keep_early_rejections), and says whether nothing failed.
    pub async fn keep_early_rejections(&self) -> bool {
        let (mut is_done, all) = (true, Vec::from_iter(self.wallets.keys().copied()));
        for (&wallet, keys) in &self.wallets {
            let signers =
                Vec::from_iter(keys.signers.iter().map(|it| Signatory { wallet, key: it.id() }));
            let keys = keys.clone();
            let sign = move |veto: &Transfer| {
                let veto = veto.clone();
                keys.clone()
                    .with(move |all| all.iter().try_fold(veto, |it, key| key.cosign(&it)))
                    .boxed()
            };
            if let Err(error) = self.outbox.keep_early_rejections(&signers, &all, sign).await {
                tracing::warn!(%wallet, %error, "only the database knows some earlier rejections");
                is_done = false;
            }
        }
        is_done
    }

    /// The same in each epoch, until it succeeds. One may bring protocol version 6, or follow a loss of the vetoes.
    pub async fn keep_early_rejections_when_possible(self: Arc<Self>) {
        loop {
            let epoch = self.outbox.epoch_name();
            while !self.keep_early_rejections().await {
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            while self.outbox.epoch_name() == epoch {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
    }
}
