//! What every request passes first, gRPC and HTTP alike.
//!
//! A request's bytes are paid for before anything decodes them, and count as its sender's memory.
//! So does its answer, until the last byte has left.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use axum::Router;
use axum::body::{Body, Bytes};
use axum::extract::Request;
use axum::http::HeaderMap;
use axum::http::header::{AUTHORIZATION, CONTENT_TYPE};
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use futures_util::TryStreamExt;
use http_body_util::{BodyStream, StreamBody};
use hyper::body::{Body as _, Frame};
use tower::ServiceExt;

use super::pacing::paced;
use super::{Call, Gate, Holding};
use crate::connections::Connection;
use crate::error::CallError;
use crate::permission::{Openness, Permission};
use crate::server::uncached;
use crate::service::{Lists, Service};
use crate::{Backend, grpc, grpc_tools, http, oversized};

/// What the queues and the allocator take for each piece of an answer, beside its bytes.
const PIECE_BYTES: usize = 512;
/// The longest text of a gRPC error. A head can outlast its call, so no limit counts it.
const MAX_ERROR_BYTES: usize = 1 << 10;

pub(crate) struct Door {
    pub gate: Gate,
    openness: Openness,
    backend: Arc<dyn Backend>,
    routes: Router,
    lists: Arc<Lists>,
}

impl Door {
    pub fn new(gate: Gate, openness: Openness, backend: Arc<dyn Backend>) -> Self {
        Self {
            gate,
            openness,
            backend,
            lists: Arc::default(),
            routes: http::routes().merge(grpc::routes()).merge(grpc_tools::routes()),
        }
    }

    /// Begins the call, or gives the answer that turns it away. Either way the connection pays.
    pub fn admit(&self, connection: &Connection, head: &Parts) -> Result<Arc<Call>, Box<Response>> {
        let call = self.begin_call(connection, head);
        connection.charge_request();
        call.inspect_err(|_| connection.charge_refusal())
            .map_err(|error| refusal(head, error).into())
    }

    fn begin_call(&self, connection: &Connection, head: &Parts) -> Result<Arc<Call>, CallError> {
        oversized::check(head)?;
        let Some(header) = head.headers.get(AUTHORIZATION) else {
            if connection.lacks_credential() {
                return Err(CallError::OverLimit(super::MAX_CONNECTION_WAIT));
            }
            if is_submission(head) && !connection.is_authenticated() {
                connection.note_submission();
            }
            return connection.begin_strangers_call();
        };
        let token = header.as_bytes().split_at_checked("bearer ".len());
        let token = token.filter(|(scheme, _)| scheme.eq_ignore_ascii_case(b"bearer "));
        let account = token.and_then(|(_, token)| self.gate.credential(token));
        let account = account.ok_or(CallError::UnknownCredential)?;
        connection.note_credential(&account);
        if is_submission(head) {
            connection.note_submission();
        }
        account.begin_call()
    }

    pub async fn answer(
        &self,
        connection: &Connection,
        call: Arc<Call>,
        mut head: Parts,
        body: Body,
    ) -> Response {
        call.overhead_paid().await;
        call.charge_overhead(1.0);
        let mut unserved = Unserved(Some(connection));
        let (is_submission, bad_submissions) =
            (is_submission(&head), &call.account.bad_submissions);
        if (!is_submission || bad_submissions.load(Relaxed) > 0)
            && let Err(busy) = call.caller().begin().await
        {
            return refusal(&head, busy.into()).map(|body| counted(body, call, Kept::Nothing));
        }
        if is_submission {
            _ = bad_submissions.try_update(Relaxed, Relaxed, |count| count.checked_sub(1));
        }
        let permission = Permission::shown_in(&head.headers, self.openness);
        head.extensions.insert(Service::new(
            self.backend.clone(),
            call.clone(),
            permission,
            self.lists.clone(),
        ));
        let is_grpc = grpc::is_routed_here(head.uri.path());
        let kept = Kept::by_encoder_of(head.uri.path());
        let body = paced(body, call.clone(), is_grpc);
        let request = Request::from_parts(head, body);
        let Ok(mut response) = self.routes.clone().oneshot(request).await;
        drop_long_error_text(response.headers_mut());
        let response = uncached(response);
        // A gRPC call that fails outright has its status in its head.
        if response.status().is_success() && !response.headers().contains_key("grpc-status") {
            unserved.0 = None;
        } else if is_submission && call.account.is_stranger() {
            bad_submissions.fetch_add(1, Relaxed);
        }
        response.map(|body| counted(body, call, kept))
    }
}

/// Charges a connection for a call that fails, or that its client gives up on.
struct Unserved<'a>(Option<&'a Connection>);

impl Drop for Unserved<'_> {
    fn drop(&mut self) {
        self.0.inspect(|connection| connection.charge_refusal());
    }
}

fn refusal(head: &Parts, error: CallError) -> Response {
    match is_grpc(head) {
        true => tonic::Status::from(error).into_http(),
        false => uncached(error.into_response()),
    }
}

pub(crate) fn is_submission(head: &Parts) -> bool {
    let path = head.uri.path();
    path == "/v1/transfers" || grpc::is_routed_here(path) && path.ends_with("/Submit")
}

fn is_grpc(head: &Parts) -> bool {
    let content_type = head.headers.get(CONTENT_TYPE);
    content_type.is_some_and(|value| value.as_bytes().starts_with(b"application/grpc"))
}

/// The gRPC library repeats a header that it does not understand, at three times the size.
fn drop_long_error_text(head: &mut HeaderMap) {
    if head.get(tonic::Status::GRPC_MESSAGE).is_some_and(|text| text.len() > MAX_ERROR_BYTES) {
        head.remove(tonic::Status::GRPC_MESSAGE);
    }
}

/// What an encoder keeps for as long as its answer lasts, as a multiple of the largest piece so far.
#[derive(Clone, Copy)]
enum Kept {
    Nothing = 0,
    OneMessage = 1,
    /// The buffer grows by doubling, and is used again and again.
    StreamBuffer = 2,
}

impl Kept {
    fn by_encoder_of(path: &str) -> Self {
        match grpc::is_routed_here(path) {
            true if path.ends_with("/Submit") || path.ends_with("/FollowLog") => Self::StreamBuffer,
            true => Self::OneMessage,
            false => Self::Nothing,
        }
    }
}

/// Keeps the call open until its last byte has left our buffers, and breaks it off if its client
/// has left too much untaken.
fn counted(body: Body, call: Arc<Call>, kept: Kept) -> Body {
    let mut encoder = call.hold_nothing();
    let mut count = move |frame: Frame<Bytes>| {
        let bytes = match frame.into_data() {
            Ok(bytes) => bytes,
            Err(trailers) => return Ok(trailers),
        };
        encoder.grow_to(kept as usize * bytes.len()).map_err(axum::Error::new)?;
        let holding = call.hold(bytes.len() + PIECE_BYTES).map_err(axum::Error::new)?;
        // A copy, because the buffer that it was written into can be twice as large.
        let bytes = Box::from(&bytes[..]);
        let unsent = Unsent { bytes, _holding: holding, _call: call.clone() };
        Ok(Frame::data(Bytes::from_owner(unsent)))
    };
    // An answer without a body must end with its head, as gRPC's errors do.
    if body.is_end_stream() {
        return body;
    }
    let frames = BodyStream::new(body).and_then(move |frame| std::future::ready(count(frame)));
    Body::new(StreamBody::new(frames))
}

#[derive(derive_more::AsRef)]
struct Unsent {
    #[as_ref([u8])]
    bytes: Box<[u8]>,
    _holding: Holding,
    _call: Arc<Call>,
}

#[cfg(test)]
mod tests {
    use futures_util::{FutureExt, StreamExt};

    use super::*;
    use crate::{ApiConfig, Limits};

    #[test]
    fn untaken_answers_count_against_one_limit_over_all_of_a_clients_calls() {
        let gate =
            Gate::for_test(&ApiConfig { anonymous: Some(Limits::STRANGER), ..Default::default() });
        let answer_to = |host: u8| {
            let call = gate.stranger(([10, 0, 0, host], 1).into()).begin_call().unwrap();
            let mut pieces =
                counted(Body::from(vec![0; 5 << 20]), call, Kept::Nothing).into_data_stream();
            pieces.next().now_or_never().flatten().unwrap().ok()
        };
        let untaken: Vec<_> = (0..16).filter_map(|_| answer_to(1)).collect();
        assert_eq!(untaken.len(), Limits::STRANGER.held_bytes() / (5 << 20));
        assert!(answer_to(2).is_some(), "another address has room of its own");
        drop(untaken);
        assert!(answer_to(1).is_some());
    }

    #[test]
    fn an_idle_grpc_stream_counts_the_buffer_of_its_largest_page() {
        let gate =
            Gate::for_test(&ApiConfig { anonymous: Some(Limits::STRANGER), ..Default::default() });
        let call = gate.stranger(([10, 0, 0, 1], 1).into()).begin_call().unwrap();
        let has_room_beside = |bytes| call.hold(Limits::STRANGER.held_bytes() - bytes).is_ok();
        let kept = Kept::by_encoder_of("/tidewater.v1.Tidewater/FollowLog");
        let mut pages = counted(Body::from(vec![0; 1 << 20]), call.clone(), kept);
        drop(http_body_util::BodyExt::frame(&mut pages).now_or_never());
        assert!(has_room_beside(2 << 20) && !has_room_beside((2 << 20) - 1));
        drop(pages);
        assert!(has_room_beside(0));
    }
}
