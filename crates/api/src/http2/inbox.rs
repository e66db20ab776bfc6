//! The part of a request's body that has arrived, and that the call has not read yet.
//!
//! Each frame that `h2` holds is a slice of a read buffer, and keeps all of that alive. A client can
//! fill the rest with other frames, so the window alone bounds nothing. Here frames are copied as
//! they arrive, and the window is given back only as the call reads. A slow call therefore still
//! holds its client back.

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
pub(super) struct Inbox(Weak<Mutex<Unread>>);

impl Inbox {
    pub fn open(received: RecvStream, call: Arc<Call>) -> (Self, Body) {
        let unread = Unread { received: Ok(received), pieces: VecDeque::new(), call };
        let unread = Arc::new(Mutex::new(unread));
        let inbox = Self(Arc::downgrade(&unread));
        (inbox, Body::from_stream(stream::poll_fn(move |context| unread.lock().read(context))))
    }

    /// Runs `work`, and empties `h2` whenever something arrives, whether or not the body is read.
    /// The body must be read by `work` itself, since `h2` wakes only one task.
    pub async fn fill_during(self, work: impl Future<Output = ()>) {
        let mut work = pin!(work);
        poll_fn(|context| {
            if let Some(unread) = self.0.upgrade() {
                unread.lock().fill(context);
            }
            work.as_mut().poll(context)
        })
        .await;
    }
}

struct Unread {
    /// Once it has failed, the error that the call has yet to be told.
    received: Result<RecvStream, Option<BoxError>>,
    pieces: VecDeque<(BytesMut, Holding)>,
    call: Arc<Call>,
}

impl Unread {
    /// Returns whether more may come.
    fn fill(&mut self, context: &mut Context<'_>) -> bool {
        while let Ok(received) = &mut self.received {
            let kept = match received.poll_data(context) {
                Poll::Pending => return true,
                Poll::Ready(None) => break,
                Poll::Ready(Some(frame)) => frame.map_err(Into::into).and_then(|it| self.keep(&it)),
            };
            if let Err(error) = kept {
                self.pieces.clear();
                self.received = Err(Some(error));
            }
        }
        false
    }

    fn keep(&mut self, frame: &[u8]) -> Result<(), BoxError> {
        match self.pieces.back_mut() {
            Some((last, _)) if last.len() + frame.len() <= PIECE_BYTES => {
                last.extend_from_slice(frame);
            }
            _ => {
                let holding = self.call.hold(PIECE_BYTES).map_err(tonic::Status::from)?;
                let mut piece = BytesMut::with_capacity(PIECE_BYTES);
                piece.extend_from_slice(frame);
                self.pieces.push_back((piece, holding));
            }
        }
        Ok(())
    }

    fn read(&mut self, context: &mut Context<'_>) -> Poll<Option<Result<Bytes, BoxError>>> {
        let may_more_come = self.fill(context);
        match (&mut self.received, self.pieces.pop_front()) {
            (Err(error), _) => Poll::Ready(error.take().map(Err)),
            (Ok(received), Some((piece, _))) => {
                // This fails only for a stream that has been reset, which `fill` will report.
                _ = received.flow_control().release_capacity(piece.len());
                Poll::Ready(Some(Ok(piece.freeze())))
            }
            (Ok(_), None) if may_more_come => Poll::Pending,
            (Ok(_), None) => Poll::Ready(None),
        }
    }
}
