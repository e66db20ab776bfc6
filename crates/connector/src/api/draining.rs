//! Lets the open calls end before the connector does. Cutting one loses nothing, but leaves its caller in doubt.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::http::header::CONNECTION;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use tokio::sync::RwLock;
use tokio::time::{sleep, timeout};

use super::Problem;

/// How long the open calls may take. A payment mostly takes a second.
const PATIENCE: Duration = Duration::from_secs(10);
/// For the last answers to reach their sockets.
const FLUSH_TIME: Duration = Duration::from_millis(250);

/// Each open call holds it for reading. It lets no reader in while a writer waits.
#[derive(Clone, Default)]
pub(crate) struct Gate(Arc<RwLock<()>>);

impl Gate {
    pub fn before(&self, routes: Router) -> Router {
        routes.layer(from_fn_with_state(self.clone(), admit))
    }

    /// Turns new calls away, and waits for the open ones.
    pub async fn close(&self) {
        if let Ok(_closed) = timeout(PATIENCE, self.0.write()).await {
            sleep(FLUSH_TIME).await;
        }
    }
}

async fn admit(State(gate): State<Gate>, request: Request, next: Next) -> Response {
    let Ok(_open) = gate.0.try_read() else {
        let why = "the connector is stopping, and has not begun this call; repeat it";
        let problem = Problem::new(StatusCode::SERVICE_UNAVAILABLE, why);
        return ([(CONNECTION, "close")], problem).into_response();
    };
    next.run(request).await
}
