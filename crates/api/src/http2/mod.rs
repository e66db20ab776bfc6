//! Serves one HTTP/2 connection.
//!
//! The usual server, `hyper`, leaves the unread part of a request in the `h2` library, where a few
//! bytes can keep a large buffer alive. So this drives `h2` itself, and gives each call an [`Inbox`].

mod inbox;

use std::convert::Infallible;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

use axum::body::Body;
use axum::http::Method;
use axum::response::Response;
use bytes::Bytes;
use h2::server::{Builder, SendResponse};
use h2::{Ping, PingPong, Reason, SendStream};
use http_body_util::BodyExt;
use hyper::body::Body as _;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::task::JoinSet;
use tower::BoxError;

use self::inbox::Inbox;
use crate::access::Door;
use crate::connections::Connection;
use crate::oversized::MAX_READ_BYTES;

/// What a client says first if it speaks HTTP/2.
pub(crate) const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

const PING_INTERVAL: Duration = Duration::from_secs(30);
const PING_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_STREAMS: u32 = 128;
/// Enough for 40,000 average transfers a second over a 100 ms round trip.
const WINDOW_BYTES: u32 = 2 << 20;

pub(crate) async fn serve(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    door: Arc<Door>,
    connection: Arc<Connection>,
) -> Result<(), BoxError> {
    let mut requests = Builder::new()
        .max_header_list_size(MAX_READ_BYTES as u32)
        .max_concurrent_streams(MAX_STREAMS)
        .initial_window_size(WINDOW_BYTES)
        .initial_connection_window_size(2 * WINDOW_BYTES)
        .handshake::<_, Bytes>(stream)
        .await?;
    let pings = requests.ping_pong().expect("it is taken only here");
    let accept_all = async {
        let mut calls = JoinSet::new();
        while let Some((request, respond)) = requests.accept().await.transpose()? {
            while calls.try_join_next().is_some() {}
            let (head, received) = request.into_parts();
            match door.admit(&connection, &head) {
                Ok(call) => {
                    let (inbox, body) = Inbox::open(received, call.clone());
                    let door = door.clone();
                    let response = async move { door.answer(call, head, body).await };
                    calls.spawn(inbox.fill_during(reply(response, respond)))
                }
                Err(refusal) if head.method == Method::HEAD => {
                    calls.spawn(reply(async { refusal.map(|_| Body::empty()) }, respond))
                }
                Err(refusal) => calls.spawn(reply(async { *refusal }, respond)),
            };
        }
        Ok(())
    };
    tokio::select! {
        result = accept_all => result,
        Err(error) = keep_alive(pings) => Err(error),
    }
}

/// Fails once the client's host no longer answers.
async fn keep_alive(mut pings: PingPong) -> Result<Infallible, BoxError> {
    loop {
        tokio::time::sleep(PING_INTERVAL).await;
        tokio::time::timeout(PING_TIMEOUT, pings.ping(Ping::opaque())).await??;
    }
}

/// Sends the response, and drops all work on it as soon as the client cancels the call.
async fn reply(response: impl Future<Output = Response>, mut respond: SendResponse<Bytes>) {
    let (head, body) = tokio::select! {
        response = response => response.into_parts(),
        _ = poll_fn(|context| respond.poll_reset(context)) => return,
    };
    let is_complete = body.is_end_stream();
    if let Ok(mut stream) = respond.send_response(Response::from_parts(head, ()), is_complete)
        && !is_complete
        && let Err(error) = send_body(body, &mut stream).await
    {
        tracing::debug!(%error, "an answer was broken off");
        stream.send_reset(Reason::INTERNAL_ERROR);
    }
}

async fn send_body(mut body: Body, stream: &mut SendStream<Bytes>) -> Result<(), BoxError> {
    loop {
        let frame = tokio::select! {
            frame = body.frame() => frame,
            _ = poll_fn(|context| stream.poll_reset(context)) => return Ok(()),
        };
        let Some(frame) = frame else { return Ok(stream.send_data(Bytes::new(), true)?) };
        match frame?.into_data() {
            Ok(data) => {
                wait_for_room(stream).await?;
                stream.send_data(data, false)?;
            }
            Err(frame) => {
                return Ok(stream.send_trailers(frame.into_trailers().unwrap_or_default())?);
            }
        }
    }
}

/// One byte of room is enough: `h2` takes the rest of a piece as the client makes more. Room is
/// asked for only with a piece in hand, or an idle stream would hold room that another needs.
async fn wait_for_room(stream: &mut SendStream<Bytes>) -> Result<(), h2::Error> {
    stream.reserve_capacity(1);
    poll_fn(|context| {
        while stream.capacity() == 0 {
            ready!(stream.poll_capacity(context)).ok_or(Reason::CANCEL)??;
        }
        Poll::Ready(Ok(()))
    })
    .await
}
