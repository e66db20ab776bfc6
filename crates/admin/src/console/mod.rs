//! The web console: one page, compiled into the binary, and the calls that feed it.
//!
//! What it guarantees:
//!
//! - It reads only what the validator has published, and never asks the core for anything.
//! - Only the operator may look anything up. The overview names no wallet and no transfer.
//! - However many people watch, the overview is worked out at most twice a second, and one look-up
//!   runs at a time.
//! - Names and memos are other people's text. The page only ever sets them as text, and its policy
//!   makes the browser refuse markup from strings and anything from another origin.

mod look_up;

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::Bytes;
use axum::extract::{Path, Query, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use tidewater_api::{Caller, Unavailable, json};
use tidewater_protocol::TransferId;
use tokio::sync::{Mutex, Semaphore};

use self::look_up::{Finder, Finding, Search};
use crate::login::{self, Login};
use crate::{Reports, run_blocking};

const OVERVIEW_LIFETIME: Duration = Duration::from_millis(500);
const POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; \
                      frame-ancestors 'none'; require-trusted-types-for 'script'";
const SCRIPT: &str = "text/javascript; charset=utf-8";

/// Each file's path, type and content.
const FILES: [(&str, &str, &str); 10] = [
    ("/", "text/html; charset=utf-8", include_str!("web/index.html")),
    ("/console/style.css", "text/css; charset=utf-8", include_str!("web/style.css")),
    ("/console/icon.svg", "image/svg+xml", include_str!("web/icon.svg")),
    ("/console/main.js", SCRIPT, include_str!("web/main.js")),
    ("/console/dom.js", SCRIPT, include_str!("web/dom.js")),
    ("/console/format.js", SCRIPT, include_str!("web/format.js")),
    ("/console/governance.js", SCRIPT, include_str!("web/governance.js")),
    ("/console/traffic.js", SCRIPT, include_str!("web/traffic.js")),
    ("/console/validators.js", SCRIPT, include_str!("web/validators.js")),
    ("/console/look-up.js", SCRIPT, include_str!("web/look-up.js")),
];

struct Console {
    reports: Arc<dyn Reports>,
    /// The last overview, and when it was made.
    overview: Arc<Mutex<Option<(Instant, Bytes)>>>,
    look_up_turn: Semaphore,
}

pub(crate) fn routes(reports: Arc<dyn Reports>, login: Arc<Login>) -> Router {
    let console = Console { reports, overview: Arc::default(), look_up_turn: Semaphore::new(1) };
    let calls = Router::new()
        .route("/console/look-up", get(search))
        .route("/console/receipt/{id}", get(receipt))
        .route_layer(axum::middleware::from_fn_with_state(login, login::demand))
        .route("/console/overview", get(overview));
    let all = FILES.into_iter().fold(calls, |router, (path, kind, content)| {
        router.route(path, get(([(header::CONTENT_TYPE, kind)], content)))
    });
    all.route_layer(axum::middleware::map_response(protect)).with_state(Arc::new(console))
}

async fn protect(response: Response) -> impl IntoResponse {
    let headers =
        [(header::CONTENT_SECURITY_POLICY, POLICY), (header::X_CONTENT_TYPE_OPTIONS, "nosniff")];
    (headers, response)
}

/// It waits for the ledger's lock, which must not hold up `/ready`.
async fn overview(State(console): State<Arc<Console>>) -> impl IntoResponse {
    let mut kept = console.overview.clone().lock_owned().await;
    kept.take_if(|(made, _)| made.elapsed() > OVERVIEW_LIFETIME);
    let json = run_blocking(move || {
        kept.get_or_insert_with(|| (Instant::now(), console.reports.overview().into())).1.clone()
    });
    ([(header::CONTENT_TYPE, "application/json")], json.await)
}

async fn search(
    State(console): State<Arc<Console>>,
    Query(search): Query<Search>,
) -> Result<Json<Finding>, (StatusCode, String)> {
    console.in_turn(console.finder().find(&search)).await
}

async fn receipt(
    State(console): State<Arc<Console>>,
    Path(id): Path<TransferId>,
) -> Result<Json<json::Answer>, (StatusCode, String)> {
    console.in_turn(console.finder().receipt(id)).await
}

impl Console {
    fn finder(&self) -> Finder<'_> {
        Finder { reports: &*self.reports, backend: self.reports.backend(), caller: Caller::local() }
    }

    async fn in_turn<T>(
        &self,
        look_up: impl Future<Output = Result<T, Unavailable>>,
    ) -> Result<Json<T>, (StatusCode, String)> {
        let explain = |error: Unavailable| (StatusCode::SERVICE_UNAVAILABLE, error.to_string());
        let _turn = self.look_up_turn.try_acquire().map_err(|_| explain(Unavailable::Busy))?;
        look_up.await.map(Json).map_err(explain)
    }
}
