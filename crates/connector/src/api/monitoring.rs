//! `/ready` and `/metrics`. They need no token, so they show no wallet, no amount and no cause.

use std::sync::Arc;
use std::time::Instant;

use axum::extract::{MatchedPath, Request, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::{Router, routing};
use prometheus_client::encoding::text;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tokio::sync::Mutex;

use super::feed::{FeedState, progress};
use crate::RETRY_DELAY;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

type Labels<const COUNT: usize> = [(&'static str, String); COUNT];

struct Monitor {
    feed: FeedState,
    calls: Family<Labels<2>, Counter>,
    durations: Family<Labels<1>, Histogram, fn() -> Histogram>,
    /// The last look at the feed. Callers without a token must not keep the database busy.
    health: Mutex<Option<(Instant, bool)>>,
}

/// Counts the calls of `routes`, and adds the two pages.
pub(super) fn watching(routes: Router, feed: FeedState) -> Router {
    let monitor = Arc::new(Monitor {
        feed,
        calls: Family::default(),
        durations: Family::new_with_constructor(|| {
            Histogram::new(exponential_buckets(0.005, 2.0, 14))
        }),
        health: Mutex::default(),
    });
    let pages = Router::new()
        .route("/ready", routing::get(ready))
        .route("/metrics", routing::get(metrics))
        .with_state(monitor.clone());
    pages.merge(routes.route_layer(from_fn_with_state(monitor, count)))
}

async fn count(
    State(monitor): State<Arc<Monitor>>,
    path: MatchedPath,
    request: Request,
    next: Next,
) -> Response {
    let mut call = Call { monitor, path, began: Instant::now(), status: None };
    let response = next.run(request).await;
    call.status.replace(response.status());
    response
}

/// It is counted as it ends, even if its caller has given up.
struct Call {
    monitor: Arc<Monitor>,
    path: MatchedPath,
    began: Instant,
    status: Option<StatusCode>,
}

impl Drop for Call {
    fn drop(&mut self) {
        let path = ("path", self.path.as_str().to_owned());
        let status =
            ("status", self.status.as_ref().map_or("abandoned", StatusCode::as_str).into());
        self.monitor.calls.get_or_create(&[path.clone(), status]).inc();
        self.monitor.durations.get_or_create(&[path]).observe(self.began.elapsed().as_secs_f64());
    }
}

impl Monitor {
    /// Whether `/v1/status` says 200, and soon enough for a probe.
    async fn is_ready(&self) -> bool {
        let mut health = self.health.lock().await;
        if health.is_none_or(|it| it.0.elapsed() > RETRY_DELAY) {
            let answer = tokio::time::timeout(2 * RETRY_DELAY, progress(&self.feed)).await;
            *health = Some((Instant::now(), matches!(answer, Ok(Ok(_)))));
        }
        health.is_some_and(|it| it.1) && self.feed.condition.is_current()
    }
}

async fn ready(State(monitor): State<Arc<Monitor>>) -> (StatusCode, &'static str) {
    match monitor.is_ready().await {
        true => (StatusCode::OK, "ready\n"),
        false => (
            StatusCode::SERVICE_UNAVAILABLE,
            "not ready: /v1/status fails, or its lag_ms is missing or over 10 s\n",
        ),
    }
}

async fn metrics(State(monitor): State<Arc<Monitor>>) -> impl IntoResponse {
    let (is_ready, condition) = (monitor.is_ready().await, &monitor.feed.condition);
    let mut registry = Registry::with_prefix("tidewater_connector");
    let time_left = monitor.feed.payer.directory().time_left();
    let flag = |is_set: bool| Some(f64::from(is_set));
    for (name, help, value) in [
        ("ready", "Whether the feed works, and is up to date", flag(is_ready)),
        (
            "feed_lag_seconds",
            "The age of the oldest record that the feed has not filed",
            condition.lag().map(|it| it.as_secs_f64()),
        ),
        (
            "webhook_failing",
            "Whether the last call of a webhook failed",
            flag(condition.does_a_webhook_fail()),
        ),
        (
            "directory_left_seconds",
            "The time until the directory of firms expires",
            Some(time_left.map_or(f64::INFINITY, |it| it.as_secs_f64())),
        ),
    ] {
        value.into_iter().for_each(|it| registry.register(name, help, ConstGauge::new(it)));
    }
    registry.register("calls", "Answers, by path and HTTP status", monitor.calls.clone());
    registry.register("call_seconds", "How long the answers took", monitor.durations.clone());
    let mut page = String::new();
    text::encode(&mut page, &registry).expect("a string takes all");
    ([(CONTENT_TYPE, OPEN_METRICS)], page)
}
