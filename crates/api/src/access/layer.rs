//! The check that every request passes first, gRPC and HTTP alike.

use std::sync::Arc;

use axum::Extension;
use axum::body::{Body, Bytes};
use axum::extract::{Request, State};
use axum::http::header::{AUTHORIZATION, CONTENT_TYPE};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use http_body_util::BodyExt;

use super::{Call, Gate};
use crate::Backend;
use crate::connections::Connection;
use crate::error::CallError;
use crate::oversized;
use crate::service::Service;

/// Gives the request its [`Service`], or turns it away.
pub(crate) async fn admit(
    State((gate, backend)): State<(Arc<Gate>, Arc<dyn Backend>)>,
    Extension(connection): Extension<Arc<Connection>>,
    mut request: Request,
    next: Next,
) -> Response {
    let call = match begin_call(&gate, &connection, &request) {
        Ok(call) => call,
        Err(error) if is_grpc(&request) => return tonic::Status::from(error).into_http(),
        Err(error) => return error.into_response(),
    };
    call.overhead_paid().await;
    call.charge_overhead(1);
    request.extensions_mut().insert(Service::new(backend, call.clone()));
    next.run(request).await.map(|body| counted(body, call))
}

fn begin_call(
    gate: &Gate,
    connection: &Connection,
    request: &Request,
) -> Result<Arc<Call>, CallError> {
    oversized::check(request)?;
    let Some(header) = request.headers().get(AUTHORIZATION) else {
        return connection.stranger.clone().begin_call();
    };
    let token = header.as_bytes().strip_prefix(b"Bearer ");
    let account =
        token.and_then(|token| gate.credential(token)).ok_or(CallError::UnknownCredential)?;
    connection.mark_as_authenticated();
    account.begin_call()
}

fn is_grpc(request: &Request) -> bool {
    let content_type = request.headers().get(CONTENT_TYPE);
    content_type.is_some_and(|value| value.as_bytes().starts_with(b"application/grpc"))
}

/// Keeps the call open until its last byte has left our buffers. Otherwise a
/// client that asks and never reads could pile up answers without limit.
fn counted(body: Body, call: Arc<Call>) -> Body {
    Body::new(body.map_frame(move |frame| {
        frame.map_data(|bytes| Bytes::from_owner(Unsent { bytes, _call: call.clone() }))
    }))
}

struct Unsent {
    bytes: Bytes,
    _call: Arc<Call>,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
