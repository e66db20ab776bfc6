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
use axum::http::{Method, Request};
use axum::response::Response;
use bytes::Bytes;
use h2::server::{self, Builder, SendResponse};
use h2::{Ping, PingPong, Reason, RecvStream, SendStream};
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
/// Those that are open, and those that have just been cancelled or reset.
const MAX_REMEMBERED_STREAMS: usize = 4 * MAX_STREAMS as usize;
/// Enough for 15,000 orders a second over a round trip of 0.8 s. One call leaves an eighth to the others.
const WINDOW_BYTES: u32 = 4 << 20;

pub(crate) async fn serve(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    door: Arc<Door>,
    connection: Arc<Connection>,
) -> Result<(), BoxError> {
    let mut requests = Builder::new()
        .max_header_list_size(MAX_READ_BYTES as u32)
        .max_concurrent_streams(MAX_STREAMS)
        .initial_window_size(WINDOW_BYTES / 8 * 7)
        .initial_connection_window_size(WINDOW_BYTES)
        .handshake::<_, Bytes>(stream)
        .await?;
    let pings = requests.ping_pong().expect("it is taken only here");
    let accept_all = async {
        let mut calls = JoinSet::new();
        while let Some((request, respond)) = accept(&mut requests).await? {
            while calls.try_join_next().is_some() {}
            let (head, received) = request.into_parts();
            let call = door.admit(&connection, &head);
            if connection.lacks_credential() {
                return Err("its address opens too many connections".into());
            }
            match call {
                Ok(call) => {
                    let (inbox, body) = Inbox::open(received, &call);
                    let (ended, evicted) = (call.ended(), call.evicted());
                    let (door, connection) = (door.clone(), connection.clone());
                    let response = async move { door.answer(&connection, call, head, body).await };
                    calls.spawn(inbox.fill_during(attend(response, respond, ended, evicted)));
                }
                Err(refusal) => _ = refuse(*refusal, &head.method, respond).await,
            }
        }
        Ok(())
    };
    tokio::select! {
        result = accept_all => result,
        Err(error) = keep_alive(pings) => Err(error),
    }
}

/// `h2` forgets a cancelled stream only when its turn to be written comes. So a client that reads
/// nothing could pile them up, and loses its connection instead.
async fn accept(
    requests: &mut server::Connection<impl AsyncRead + AsyncWrite + Unpin, Bytes>,
) -> Result<Option<(Request<RecvStream>, SendResponse<Bytes>)>, BoxError> {
    let request = requests.accept().await.transpose()?;
    if requests.num_wired_streams() > MAX_REMEMBERED_STREAMS {
        return Err("it cancels calls, and reads nothing".into());
    }
    Ok(request)
}

/// Fails once the client's host no longer answers.
async fn keep_alive(mut pings: PingPong) -> Result<Infallible, BoxError> {
    loop {
        tokio::time::sleep(PING_INTERVAL).await;
        tokio::time::timeout(PING_TIMEOUT, pings.ping(Ping::opaque())).await??;
    }
}

/// Hands all of a refusal to `h2` without waiting for room, so that `h2` closes the stream and
/// ignores whatever else comes on it. It is no call, so no limit would count what it kept.
async fn refuse(
    refusal: Response,
    method: &Method,
    mut respond: SendResponse<Bytes>,
) -> Result<(), BoxError> {
    let (head, body) = refusal.into_parts();
    let is_complete = body.is_end_stream() || method == Method::HEAD;
    let mut stream = respond.send_response(Response::from_parts(head, ()), is_complete)?;
    if !is_complete {
        stream.send_data(body.collect().await?.to_bytes(), true)?;
    }
    Ok(())
}

/// Stays with a call until its last byte has left `h2`, so that an eviction can free those too.
async fn attend(
    response: impl Future<Output = Response>,
    mut respond: SendResponse<Bytes>,
    ended: impl Future<Output = ()>,
    evicted: impl Future<Output = ()>,
) {
    let whole_call = async {
        reply(response, &mut respond).await;
        ended.await;
    };
    tokio::select! {
        () = whole_call => {}
        () = evicted => respond.send_reset(Reason::ENHANCE_YOUR_CALM),
    }
}

/// Sends the response, and drops all work on it as soon as the client cancels the call.
async fn reply(response: impl Future<Output = Response>, respond: &mut SendResponse<Bytes>) {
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

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;

    use super::*;

    const HEADERS: u8 = 1;
    const RESET: u8 = 3;
    const SETTINGS: u8 = 4;

    fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
        [&[0, 0, payload.len() as u8, kind, flags][..], &stream.to_be_bytes(), payload].concat()
    }

    #[tokio::test]
    async fn a_client_that_reads_nothing_cannot_pile_up_cancelled_calls() {
        let (mut client, socket) = tokio::io::duplex(1 << 10);
        client.write_all(&[PREFACE, &frame(SETTINGS, 0, 0, &[])].concat()).await.unwrap();
        let mut requests = Builder::new().handshake(socket).await.unwrap();
        let (get, cancel) = ([0x82, 0x86, 0x84], u32::from(Reason::CANCEL).to_be_bytes());
        for stream in (1..20_000).step_by(2) {
            client.write_all(&frame(HEADERS, 5, stream, &get)).await.unwrap();
            let (_, respond) = match accept(&mut requests).await {
                Ok(request) => request.unwrap(),
                Err(error) => return assert!(error.to_string().contains("reads nothing")),
            };
            refuse(Response::new(vec![0; 100].into()), &Method::GET, respond).await.unwrap();
            // The call before this one has had its chance to be written.
            if stream > 1 {
                client.write_all(&frame(RESET, 0, stream - 2, &cancel)).await.unwrap();
            }
        }
        panic!("{} streams are remembered", requests.num_wired_streams());
    }
}
