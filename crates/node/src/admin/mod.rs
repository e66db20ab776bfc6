//! The operator's endpoints, on a port of their own. All only read, except that one can take a
//! turn at maintenance. That, and whatever shows a wallet or a transfer, takes a [login].

pub(crate) mod attendance;
pub(crate) mod console;
pub(crate) mod login;
pub(crate) mod members;
pub(crate) mod readiness;
mod server;
pub(crate) mod turn_file;
mod turns;
pub(crate) mod wholeness;

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Query, State};
use axum::http::{StatusCode, header};
use axum::middleware::from_fn_with_state;
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Json, Router};
use prometheus_client::registry::Registry;
use serde::Deserialize;
use tidewater_api::{Backend, NodeStatus};
use tidewater_history::History;
use tidewater_validator::Evidence;
use tokio::sync::Mutex;

use self::login::Login;
pub(crate) use self::server::{start, telling_of_a_replay};
use crate::admin::wholeness::Wholeness;
use crate::clients::backend::NodeBackend;
use crate::metrics::Readings;
use crate::parts::Parts;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

struct Admin {
    parts: Arc<Parts>,
    registry: Registry,
    /// One request at a time may wait for a lock or the disk.
    turn_to_wait: Arc<Mutex<()>>,
}

fn routes(parts: Arc<Parts>, login: Arc<Login>) -> Router {
    let take_turn =
        post(turns::safe_to_stop).route_layer(from_fn_with_state(login.clone(), login::demand));
    let registry = parts.metrics.registry(Readings(parts.clone()));
    Router::new()
        .route("/metrics", get(metrics))
        .route("/health", get(health))
        .route("/ready", get(ready))
        .route("/whole", get(whole))
        .route("/safe-to-stop", take_turn.get(turns::point_to_post))
        .route("/status", get(status))
        .route("/evidence", get(evidence))
        .with_state(Arc::new(Admin {
            parts: parts.clone(),
            registry,
            turn_to_wait: Arc::default(),
        }))
        .merge(console::routes(parts, login))
}

impl Admin {
    fn is_stuck(&self) -> bool {
        self.parts.queries.progress.borrow().is_stuck()
    }

    /// Reads what a starved thread or a slow disk may hold up. `/health` and `/ready` go on meanwhile.
    async fn read<T: Send + 'static>(
        self: Arc<Self>,
        read: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let turn = self.turn_to_wait.clone().lock_owned().await;
        run_blocking(move || (read(&self), turn).0).await
    }
}

async fn metrics(State(admin): State<Arc<Admin>>) -> impl IntoResponse {
    let text = admin.read(|admin| {
        let mut text = String::new();
        let encoded = prometheus_client::encoding::text::encode(&mut text, &admin.registry);
        encoded.expect("writing to memory cannot fail");
        text
    });
    ([(header::CONTENT_TYPE, OPEN_METRICS)], text.await)
}

/// Fails only when a restart would help. A validator that is merely behind is healthy.
async fn health(State(admin): State<Arc<Admin>>) -> (StatusCode, &'static str) {
    if admin.is_stuck() {
        (StatusCode::SERVICE_UNAVAILABLE, "stuck\n")
    } else {
        (StatusCode::OK, "ok\n")
    }
}

/// Succeeds while clients should be sent here.
async fn ready(State(admin): State<Arc<Admin>>) -> (StatusCode, String) {
    match readiness::obstacle(&admin.parts) {
        Some(obstacle) => (StatusCode::SERVICE_UNAVAILABLE, obstacle + "\n"),
        None => (StatusCode::OK, "ready\n".into()),
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WholeQuery {
    /// In seconds, or with a unit, as in `12h`.
    within: Option<String>,
}

/// Succeeds while this validator is a complete copy of the log. A ready one may not be.
async fn whole(
    State(admin): State<Arc<Admin>>,
    Query(query): Query<WholeQuery>,
) -> (StatusCode, String) {
    let parse = |text: String| {
        text.parse().map(Duration::from_secs).or_else(|_| humantime::parse_duration(&text))
    };
    let within = match query.within.map_or(Ok(Duration::MAX), parse) {
        Ok(within) => within,
        Err(error) => {
            let advice = format!("`within` must be a time such as 3600 or 12h: {error}\n");
            return (StatusCode::BAD_REQUEST, advice);
        }
    };
    // The network may have handed over already, and the operator be about to drop the old keys (A5).
    let (backend, asked_at) = (NodeBackend(admin.parts.clone()), admin.parts.clock.now().uptime);
    let is_current = !admin.clone().read(|admin| admin.parts.awaits_new_keys()).await
        || backend.confirm_current(asked_at).await.is_ok();
    match admin.read(move |admin| Wholeness::of(&admin.parts, within)).await {
        whole if whole.is_whole() && is_current => (StatusCode::OK, format!("{whole}\n")),
        Wholeness::Whole(_) => {
            (StatusCode::SERVICE_UNAVAILABLE, format!("{}\n", Wholeness::CatchingUp))
        }
        obstacle => (StatusCode::SERVICE_UNAVAILABLE, format!("{obstacle}\n")),
    }
}

/// The whole admin port while a start replays, which may take hours. A restart would not help.
fn routes_of_a_replay(history: Arc<History>) -> Router {
    let progress = move || {
        let obstacle = history.replay().map_or("starting".into(), readiness::replaying);
        std::future::ready((StatusCode::SERVICE_UNAVAILABLE, obstacle + "\n"))
    };
    Router::new().route("/health", get("ok\n")).fallback(progress)
}

/// Does something that waits for the disk. If a stop cancels it, the caller gets no answer.
pub(crate) async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    match tokio::task::spawn_blocking(work).await {
        Err(error) if error.is_cancelled() => std::future::pending().await,
        outcome => outcome.expect("a panic stops the process"),
    }
}

async fn status(State(admin): State<Arc<Admin>>) -> Json<NodeStatus> {
    Json(admin.read(|admin| NodeBackend(admin.parts.clone()).status()).await)
}

async fn evidence(State(admin): State<Arc<Admin>>) -> Json<Vec<Evidence>> {
    Json(admin.parts.evidence.all())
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
