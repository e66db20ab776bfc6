//! Whether a payment in the group wallet's book is the bank's own.
//!
//! Any one key of a policy can enter an outsider's payment there, which looks just like that of another copy's
//! wallet. So it counts only if it is of this copy's wallets, or the group wallet's full authority has claimed it.

use std::sync::Arc;
use std::time::Instant;

use tidewater_client::{Client, Final, OutboxError, ReadError, Used};
use tidewater_protocol::{Action, Leg, PublicKey, Transfer, WalletId};
use tokio::sync::Mutex;

use crate::{Failure, Payer, Payment};

/// Who controls a wallet.
struct Authority {
    keys: Vec<PublicKey>,
    threshold: usize,
}

impl Authority {
    async fn read(client: &Client, wallet: WalletId) -> Result<Arc<Self>, ReadError> {
        let committee = client.network().committee();
        let listed = committee.configuration().currencies.first().ok_or(ReadError::Unconfirmed)?;
        let settings = &client.confirmed_settings(wallet, listed.currency).await?.statement;
        Ok(Arc::new(match &settings.policy {
            Some(it) => Self { keys: it.keys.clone(), threshold: it.threshold.into() },
            None => Self { keys: vec![settings.signing_key], threshold: 1 },
        }))
    }

    /// A transfer that the wallet has not signed was carried over by a note, which takes one key.
    fn vouches_for(&self, wallet: WalletId, transfer: &Transfer) -> bool {
        let signers = Vec::from_iter(transfer.signers().filter(|it| it.wallet == wallet));
        let valid = signers.iter().filter(|it| self.keys.contains(&it.key)).count();
        valid >= self.threshold || (signers.is_empty() && self.threshold == 1)
    }
}

type Reading = (Instant, Result<Arc<Authority>, ReadError>);

/// The last reading of the group wallet's authority, and when that began. The calls that wait share the next.
#[derive(Default)]
pub(crate) struct GroupAuthority(Mutex<Option<Reading>>);

impl GroupAuthority {
    async fn since(
        &self,
        client: &Client,
        group: WalletId,
        moment: Instant,
    ) -> Result<Arc<Authority>, ReadError> {
        let mut reading = self.0.lock().await;
        if reading.as_ref().is_none_or(|it| it.0 < moment) {
            *reading = Some((Instant::now(), Authority::read(client, group).await));
        }
        reading.as_ref().expect("there has been one").1.clone()
    }
}

impl Payer {
    /// What a look-up or a cancellation is told that began at `moment`.
    pub(crate) async fn found(&self, answer: &Final, moment: Instant) -> Result<Payment, Failure> {
        if let (Some(&(group, _)), Used::Settled(sent, _)) = (self.named_group(), answer.used())
            && answer.has_paid()
            && !self.has_made(sent)
        {
            let authority = Box::pin(self.authority.since(&self.client, group, moment)).await;
            if !authority.map_err(OutboxError::from)?.vouches_for(group, sent) {
                return Ok(Payment::unvouched(answer.id()));
            }
        }
        Ok(Payment::found(answer))
    }

    /// Whether it belongs to one of this copy's wallets.
    fn has_made(&self, sent: &Transfer) -> bool {
        let debits_own = |legs: &[Leg]| legs.iter().any(|leg| self.signs_for(leg.from));
        match sent.action() {
            Ok(Action::Pay { legs }) => debits_own(&legs),
            Ok(Action::Settle { terms, .. }) => {
                self.signs_for(terms.resolver) || debits_own(&terms.legs)
            }
            _ => self.signs_for(sent.sender()),
        }
    }
}
