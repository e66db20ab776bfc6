//! Sends the filed movements to the bank: in order, at least once, and signed as the Standard
//! Webhooks specification says.

use std::convert::Infallible;
use std::error::Error;
use std::time::{Duration, UNIX_EPOCH};

use base64::prelude::{BASE64_STANDARD, Engine};
use hmac::{Hmac, KeyInit, Mac};
use reqwest::Url;
use reqwest::redirect::Policy;
use sha2::Sha256;
use tidewater_protocol::Digest;
use tokio::sync::Notify;

use crate::store::Filter;
use crate::{RETRY_DELAY, Store};

/// The most movements in one call.
const MOVEMENTS_AT_ONCE: u16 = 1000;
/// How long the receiver may take, which is also the longest pause after a failure.
const PATIENCE: Duration = Duration::from_secs(30);
/// The shortest secret that the specification allows.
const MIN_SECRET_BYTES: usize = 24;

/// Why a webhook cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum WebhookError {
    /// Its URL is not one.
    #[error("the webhook must be an http:// or https:// URL")]
    Url,
    /// Its secret is too short, or not base64.
    #[error("the webhook's secret must be at least 24 bytes in base64: `openssl rand -base64 32`")]
    Secret,
    /// TLS cannot be set up.
    #[error(transparent)]
    Http(#[from] reqwest::Error),
}

/// A URL that takes movements.
pub struct Webhook {
    http: reqwest::Client,
    url: Url,
    key: Hmac<Sha256>,
}

impl Webhook {
    /// `secret` is base64, with or without the prefix `whsec_`.
    pub fn new(url: &str, secret: &str) -> Result<Self, WebhookError> {
        let url = Url::parse(url).ok().filter(|url| ["http", "https"].contains(&url.scheme()));
        let secret = BASE64_STANDARD.decode(secret.trim().trim_start_matches("whsec_")).ok();
        let secret =
            secret.filter(|it| it.len() >= MIN_SECRET_BYTES).ok_or(WebhookError::Secret)?;
        Ok(Self {
            http: reqwest::Client::builder().timeout(PATIENCE).redirect(Policy::none()).build()?,
            url: url.ok_or(WebhookError::Url)?,
            key: Hmac::new_from_slice(&secret).expect("HMAC takes a key of any length"),
        })
    }

    pub(crate) async fn deliver(&self, store: &Store, filed: &Notify) -> Infallible {
        let mut backoff = RETRY_DELAY;
        loop {
            match self.deliver_all(store).await {
                // Another copy may file movements, and then die.
                Ok(()) => {
                    backoff = RETRY_DELAY;
                    _ = tokio::time::timeout(RETRY_DELAY, filed.notified()).await;
                }
                Err(error) => {
                    tracing::warn!(error, "cannot deliver movements just now");
                    tokio::time::sleep(backoff).await;
                    backoff = PATIENCE.min(2 * backoff);
                }
            }
        }
    }

    async fn deliver_all(&self, store: &Store) -> Result<(), Box<dyn Error + Send + Sync>> {
        loop {
            let filter = Filter { after: store.last_delivered().await?, ..Filter::default() };
            let page = store.page(filter, MOVEMENTS_AT_ONCE).await?;
            if page.movements.is_empty() {
                return Ok(());
            }
            let body = serde_json::to_string(&page)?;
            let (id, time) = (Digest::sha256(body.as_bytes()), UNIX_EPOCH.elapsed()?.as_secs());
            let code = self.key.clone().chain_update(format!("{id}.{time}.{body}")).finalize();
            let request = (self.http.post(self.url.clone()))
                .header("content-type", "application/json")
                .header("webhook-id", id.to_string())
                .header("webhook-timestamp", time)
                .header(
                    "webhook-signature",
                    format!("v1,{}", BASE64_STANDARD.encode(code.into_bytes())),
                );
            let status = request.body(body).send().await.map_err(|it| it.without_url())?.status();
            if !status.is_success() {
                return Err(format!("the webhook answered {status}").into());
            }
            store.note_delivered(page.next).await?;
        }
    }
}
