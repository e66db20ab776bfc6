//! The operator's endpoints, on a port of their own. All only read, except that one can take a
//! turn at maintenance. That, and whatever shows a wallet or a transfer, takes a login.

mod console;
mod login;
mod server;

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Query, State};
use axum::http::{StatusCode, header};
use axum::middleware::from_fn_with_state;
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Json, Router};
use serde::Deserialize;
use tidewater_api::{Backend, Caller, NodeStatus, Unavailable};
use tidewater_protocol::{BlockResults, Height, parse_duration};
use tidewater_validator::{Evidence, TIME_TO_STOP};

use self::login::Login;
pub use self::server::{start, telling_of_a_replay};

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// A validator, as its operator sees it. Every method runs on the port's one thread, and must not
/// block it: whatever may wait for a lock or the disk goes through [`run_blocking`].
#[async_trait::async_trait]
pub trait Reports: Send + Sync + 'static {
    /// What its clients can read.
    fn backend(&self) -> &dyn Backend;
    /// Whether only a restart would help.
    fn is_stuck(&self) -> bool;
    /// Why clients should not be sent here.
    fn obstacle(&self) -> Option<String>;
    /// The proofs of lies that it has witnessed.
    fn evidence(&self) -> Vec<Evidence>;
    /// All that the console shows by itself, as JSON. Only this method may block.
    fn overview(&self) -> Vec<u8>;
    /// Its metrics, as OpenMetrics text.
    async fn metrics(&self) -> String;
    /// How far it has come.
    async fn status(&self) -> NodeStatus;
    /// Succeeds if it is a complete copy of the log, all read `within` this time.
    async fn whole(&self, within: Duration) -> Result<String, String>;
    /// Takes a turn at maintenance (C10). Says why that is safe, or why not.
    async fn take_turn(&self) -> Result<String, String>;
    /// A block's results, unless there is no such block.
    async fn block(&self, caller: &Caller, at: Height)
    -> Result<Option<BlockResults>, Unavailable>;
}

type Validator = State<Arc<dyn Reports>>;
type Verdict = (StatusCode, String);

fn routes(reports: Arc<dyn Reports>, login: Arc<Login>) -> Router {
    let take_turn =
        post(safe_to_stop).route_layer(from_fn_with_state(login.clone(), login::demand));
    Router::new()
        .route("/metrics", get(metrics))
        .route("/health", get(health))
        .route("/ready", get(ready))
        .route("/whole", get(whole))
        .route("/safe-to-stop", take_turn.get(point_to_post))
        .route("/status", get(async |it: Validator| Json(it.status().await)))
        .route("/evidence", get(async |it: Validator| Json(it.evidence())))
        .with_state(reports.clone())
        .merge(console::routes(reports, login))
}

fn verdict(words: Result<String, String>) -> Verdict {
    match words {
        Ok(words) => (StatusCode::OK, words + "\n"),
        Err(words) => (StatusCode::SERVICE_UNAVAILABLE, words + "\n"),
    }
}

async fn metrics(validator: Validator) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, OPEN_METRICS)], validator.metrics().await)
}

/// Fails only when a restart would help. A validator that is merely behind is healthy.
async fn health(validator: Validator) -> Verdict {
    verdict(if validator.is_stuck() { Err("stuck".into()) } else { Ok("ok".into()) })
}

/// Succeeds while clients should be sent here.
async fn ready(validator: Validator) -> Verdict {
    verdict(validator.obstacle().map_or(Ok("ready".into()), Err))
}

/// A `GET` takes no turn, so it is never told "safe". It gets 503 and not 405, because a script
/// may take any other status than 503 as leave to stop.
async fn point_to_post() -> Verdict {
    verdict(Err("not safe: a GET takes no turn, so send a POST".into()))
}

async fn safe_to_stop(validator: Validator) -> Verdict {
    let safe = |count| format!("safe: {count}. Stop it within {} s", TIME_TO_STOP.as_secs());
    verdict(validator.take_turn().await.map(safe).map_err(|reason| format!("not safe: {reason}")))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WholeQuery {
    /// In seconds, or with a unit, as in `12h`.
    within: Option<String>,
}

/// Succeeds while this validator is a complete copy of the log. A ready one may not be.
async fn whole(validator: Validator, Query(query): Query<WholeQuery>) -> Verdict {
    let parse =
        |text: String| text.parse().map(Duration::from_secs).or_else(|_| parse_duration(&text));
    match query.within.map_or(Ok(Duration::MAX), parse) {
        Ok(within) => verdict(validator.whole(within).await),
        Err(error) => {
            let advice = format!("`within` must be a time such as 3600 or 12h: {error}\n");
            (StatusCode::BAD_REQUEST, advice)
        }
    }
}

/// The whole admin port while a start replays, which may take hours. A restart would not help.
fn routes_of_a_replay(
    replay: impl Fn() -> Option<String> + Clone + Send + Sync + 'static,
) -> Router {
    let progress = move || std::future::ready(verdict(Err(replay().unwrap_or("starting".into()))));
    Router::new().route("/health", get("ok\n")).fallback(progress)
}

/// Does something that waits for the disk. If a stop cancels it, the caller gets no answer.
pub async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Err(error) if error.is_cancelled() => std::future::pending().await,
        outcome => outcome.expect("a panic stops the process"),
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Waker};

    use super::*;

    /// A stop closes the runtime's pool of threads while its worker may still be serving a request.
    #[test]
    fn work_that_a_stop_cancels_is_no_panic() {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let handle = runtime.handle().clone();
        drop(runtime);
        let _inside = handle.enter();
        let request = pin!(run_blocking(|| ()));
        assert!(request.poll(&mut Context::from_waker(Waker::noop())).is_pending());
    }
}
