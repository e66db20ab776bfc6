//! Sends the filed movements to the bank: in order, at least once, and signed as the Standard
//! Webhooks specification says.

use std::convert::Infallible;
use std::time::UNIX_EPOCH;

use base64::prelude::{BASE64_STANDARD, Engine};
use hmac::{Hmac, KeyInit, Mac};
use reqwest::{Response, StatusCode, Url};
use serde::Serialize;
use serde_json::value::RawValue;
use sha2::Sha256;
use tidewater_protocol::Digest;
use tokio::sync::Notify;

use crate::condition::Condition;
use crate::deliveries::Delivered;
use crate::movement::Page;
use crate::outgoing::{Failure, PATIENCE, causes, read};
use crate::store::Filter;
use crate::{Http, RETRY_DELAY, Watchlist};

/// The most movements in one call.
const MOVEMENTS_AT_ONCE: usize = 1000;
/// The most bytes that they take. Many servers take no body of over 1 MiB.
const BYTES_AT_ONCE: usize = 1_000_000;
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
}

/// A URL that takes the connector's signed calls.
pub struct Webhook {
    http: Http,
    url: Url,
    key: Hmac<Sha256>,
}

impl Webhook {
    /// `secret` is base64, with or without the prefix `whsec_`.
    pub fn new(http: Http, url: &str, secret: &str) -> Result<Self, WebhookError> {
        let url = Url::parse(url).ok().filter(|url| ["http", "https"].contains(&url.scheme()));
        let key = key_of(secret).ok_or(WebhookError::Secret)?;
        Ok(Self { http, url: url.ok_or(WebhookError::Url)?, key })
    }

    /// What the database calls it. A URL may hold secrets, and a new password is no new receiver.
    pub(crate) fn name(&self) -> Digest {
        let mut url = self.url.clone();
        _ = url.set_password(None);
        Digest::sha256(url.as_str().as_bytes())
    }

    pub(crate) async fn deliver(
        &self,
        watchlist: &Watchlist,
        condition: &Condition,
        filed: &Notify,
    ) -> Infallible {
        let mut delivery = Delivery {
            webhook: self,
            watchlist,
            condition,
            limit: MOVEMENTS_AT_ONCE,
            posted: 0,
            begun: None,
        };
        let mut backoff = RETRY_DELAY;
        loop {
            let outcome = delivery.post_next().await;
            condition.note_webhook(outcome.as_ref().err().map(ToString::to_string));
            match outcome {
                Ok(has_posted) => {
                    backoff = RETRY_DELAY;
                    if !has_posted {
                        // Another copy may file movements, and then die.
                        _ = tokio::time::timeout(RETRY_DELAY, filed.notified()).await;
                    }
                }
                Err(error) => {
                    tracing::warn!(error, "cannot deliver movements just now");
                    let refused = error.downcast_ref::<NotTaken>().filter(|_| delivery.posted > 1);
                    // Any failure that comes again may be the page's size.
                    if refused.is_some_and(|it| it.is_too_much || backoff > RETRY_DELAY) {
                        delivery.limit = delivery.posted / 2;
                    }
                    if !refused.is_some_and(|it| it.is_too_much) {
                        tokio::time::sleep(backoff).await;
                        backoff = PATIENCE.min(2 * backoff);
                    }
                }
            }
        }
    }

    /// Gives the answer's body.
    pub(crate) async fn ask(
        &self,
        message: &impl Serialize,
        max_bytes: usize,
    ) -> Result<Vec<u8>, Failure> {
        read(self.tell(message).await?, max_bytes).await
    }

    /// Each such message is an event of its own, even if an earlier one had the same words.
    pub(crate) async fn tell(&self, message: &impl Serialize) -> Result<Response, Failure> {
        self.post(Digest(rand::random()), serde_json::to_string(message)?).await
    }

    /// A receiver may drop a call whose `id` it has seen.
    async fn post(&self, id: Digest, body: String) -> Result<Response, Failure> {
        let time = UNIX_EPOCH.elapsed()?.as_secs();
        let code = self.key.clone().chain_update(format!("{id}.{time}.{body}")).finalize();
        let request = (self.http.post_json(self.url.clone()))
            .header("webhook-id", id.to_string())
            .header("webhook-timestamp", time)
            .header(
                "webhook-signature",
                format!("v1,{}", BASE64_STANDARD.encode(code.into_bytes())),
            );
        let (why, is_too_much) = match request.body(body).send().await {
            Ok(response) if response.status().is_success() => return Ok(response),
            Ok(response) => {
                let status = response.status();
                (format!("the webhook answered {status}"), status == StatusCode::PAYLOAD_TOO_LARGE)
            }
            Err(error) if error.is_timeout() => ("the webhook did not answer in time".into(), true),
            Err(error) => (causes(error), false),
        };
        Err(NotTaken { why, is_too_much }.into())
    }
}

pub(crate) fn key_of(secret: &str) -> Option<Hmac<Sha256>> {
    let secret = BASE64_STANDARD.decode(secret.trim().trim_start_matches("whsec_")).ok();
    Hmac::new_from_slice(&secret.filter(|it| it.len() >= MIN_SECRET_BYTES)?).ok()
}

#[derive(Debug, thiserror::Error)]
#[error("{why}")]
struct NotTaken {
    why: String,
    is_too_much: bool,
}

struct Delivery<'a> {
    webhook: &'a Webhook,
    watchlist: &'a Watchlist,
    condition: &'a Condition,
    /// The most movements in the next page.
    limit: usize,
    /// How many the last one had.
    posted: usize,
    /// How many movements of the entry after that one the receiver has, if it could not take them all.
    begun: Option<(Delivered, usize)>,
}

impl Delivery<'_> {
    /// Says whether there was a page.
    async fn post_next(&mut self) -> Result<bool, Failure> {
        self.condition.check_movements().await?;
        let Watchlist { store, sidecar, .. } = self.watchlist;
        let delivered = store.delivered(self.webhook.name()).await?;
        let filter = Filter { after: delivered.last, ..Filter::default() };
        let entries = store.entries(filter, self.limit).await?;
        store.check_kept(delivered.last).await??;
        let taken = self.begun.filter(|it| it.0 == delivered).map_or(0, |it| it.1);
        let (page, taken) = cut_page(entries, delivered.last, taken, self.limit);
        if page.count() == 0 {
            return Ok(false);
        }
        self.posted = page.count();
        // A repeat has the same id on every copy. A page that comes again since the feed has gone back has another.
        let rewound = sidecar.trail(store.cursor().await?.rewound).await?.rewound;
        let body = serde_json::to_string(&page)?;
        let id = Digest::sha256(format!("{rewound} {} {body}", delivered.rewinds).as_bytes());
        self.webhook.post(id, body).await?;
        self.limit = MOVEMENTS_AT_ONCE.min(self.limit + self.limit.div_ceil(4));
        store.note_delivered(self.webhook.name(), delivered, page.next).await?;
        self.begun = Some((Delivered { last: page.next, ..delivered }, taken));
        Ok(true)
    }
}

/// The page that follows the first `taken` movements, and how many of the entry after its `next` it completes.
fn cut_page(
    entries: Vec<(i64, Vec<Box<RawValue>>)>,
    after: i64,
    mut taken: usize,
    limit: usize,
) -> (Page, usize) {
    let (mut page, mut bytes) = (Page { next: after, ..Page::default() }, 0);
    for (number, movements) in entries {
        for movement in movements.into_iter().skip(taken) {
            bytes += movement.get().len() + 1;
            if page.count() == limit || bytes > BYTES_AT_ONCE {
                return (page, taken);
            }
            page.push(movement);
            taken += 1;
        }
        (page.next, taken) = (number, 0);
    }
    (page, taken)
}
