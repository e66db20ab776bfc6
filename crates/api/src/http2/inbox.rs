//! The part of a request's body that has arrived, and that the call has not read yet.
//!
//! Each frame that `h2` holds is a slice of a read buffer, and keeps all of that alive. A client can
//! fill the rest with other frames, so the window alone bounds nothing. Here frames are copied as
//! they arrive, and the window is given back only as the call reads. A slow call therefore still
//! holds its client back. Trailers are thrown away, and so is a body that the call does not want.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};

use axum::body::Body;
use bytes::{Bytes, BytesMut};
use futures_util::stream;
use h2::RecvStream;
use parking_lot::Mutex;
use tower::BoxError;

use crate::access::{Call, Holding};

/// The largest frame that a client may send.
const PIECE_BYTES: usize = 16 << 10;

/// The end that takes from the connection. The call's body is the other.
pub(super) struct Inbox(Arc<Mutex<Unread>>);

impl Inbox {
    pub fn open(received: RecvStream, call: &Arc<Call>) -> (Self, Body) {
        let call = Arc::downgrade(call);
        let unread = Unread { received, state: State::Wanted, pieces: VecDeque::new(), call };
        let unread = Arc::new(Mutex::new(unread));
        let inbox = Self(unread.clone());
        (inbox, Body::from_stream(stream::poll_fn(move |context| unread.lock().read(context))))
    }

    /// Runs `work`, and empties `h2` whenever something arrives, whether or not the body is read.
    /// The body must be read by `work` itself, since `h2` wakes only one task.
    pub async fn fill_during(self, work: impl Future<Output = ()>) {
        let mut work = pin!(work);
        poll_fn(|context| {
            self.0.lock().fill(context);
            let outcome = work.as_mut().poll(context);
            if Arc::strong_count(&self.0) == 1 {
                self.0.lock().give_up(None);
            }
            outcome
        })
        .await;
    }
}

struct Unread {
    received: RecvStream,
    state: State,
    pieces: VecDeque<(BytesMut, Holding)>,
    /// The inbox waits for the call's end, so it must not keep the call open.
    call: Weak<Call>,
}

enum State {
    Wanted,
    /// With the error that the call has yet to be told, if any.
    GivenUp(Option<BoxError>),
}

impl Unread {
    /// Returns whether more may come.
    fn fill(&mut self, context: &mut Context<'_>) -> bool {
        loop {
            match (self.received.poll_data(context), &self.state) {
                (Poll::Pending, _) => return true,
                (Poll::Ready(Some(Ok(frame))), State::Wanted) => {
                    if let Err(error) = self.keep(&frame) {
                        self.give_up(Some(error));
                    }
                }
                (Poll::Ready(Some(Ok(_))), State::GivenUp(_)) => self.give_up(None),
                (Poll::Ready(Some(Err(error))), _) => {
                    self.give_up(Some(error.into()));
                    return false;
                }
                (Poll::Ready(None), _) => {
                    _ = self.received.poll_trailers(context);
                    return false;
                }
            }
        }
    }

    /// Frees what is kept, and its part of the window, which the connection's other calls share.
    fn give_up(&mut self, error: Option<BoxError>) {
        if let State::Wanted = self.state {
            self.state = State::GivenUp(error);
        }
        self.pieces.clear();
        let window = self.received.flow_control();
        _ = window.release_capacity(window.used_capacity());
    }

    fn keep(&mut self, frame: &[u8]) -> Result<(), BoxError> {
        match self.pieces.back_mut() {
            Some((last, _)) if last.len() + frame.len() <= PIECE_BYTES => {
                last.extend_from_slice(frame);
            }
            _ => {
                let call = self.call.upgrade().ok_or("the call has ended")?;
                let holding = call.hold(PIECE_BYTES).map_err(tonic::Status::from)?;
                let mut piece = BytesMut::with_capacity(PIECE_BYTES);
                piece.extend_from_slice(frame);
                self.pieces.push_back((piece, holding));
            }
        }
        Ok(())
    }

    fn read(&mut self, context: &mut Context<'_>) -> Poll<Option<Result<Bytes, BoxError>>> {
        let may_more_come = self.fill(context);
        match (&mut self.state, self.pieces.pop_front()) {
            (State::GivenUp(error), _) => Poll::Ready(error.take().map(Err)),
            (State::Wanted, Some((piece, _))) => {
                // This fails only for a stream that has been reset, which `fill` will report.
                _ = self.received.flow_control().release_capacity(piece.len());
                Poll::Ready(Some(Ok(piece.freeze())))
            }
            (State::Wanted, None) if may_more_come => Poll::Pending,
            (State::Wanted, None) => Poll::Ready(None),
        }
    }
}
