//! A request is paid for just before it is decoded.
//!
//! Paying for its bytes as they arrive would not do. A sender could hold back the last byte of each
//! of its calls, and then have them all decoded at once.

use std::sync::Arc;

use axum::body::{Body, BodyDataStream, Bytes};
use futures_util::{TryStreamExt, stream};
use tower::BoxError;

use super::{Call, Holding, units_for_bytes};
use crate::http::MAX_BODY_BYTES;

/// Passes each piece of `body` on only when its sender owes nothing.
pub(super) fn paced(body: Body, call: Arc<Call>, is_grpc: bool) -> Body {
    let (pieces, buffer) = (body.into_data_stream(), call.hold_nothing());
    let messages = Messages { prefix: is_grpc.then(Vec::new), ..Messages::default() };
    let pacer = Pacer { pieces, call, messages, buffer };
    Body::from_stream(stream::try_unfold(pacer, async |mut pacer| {
        Ok::<_, BoxError>(pacer.next().await?.map(|piece| (piece, pacer)))
    }))
}

struct Pacer {
    pieces: BodyDataStream,
    call: Arc<Call>,
    messages: Messages,
    /// The decoder's, which grows by doubling.
    buffer: Holding,
}

impl Pacer {
    async fn next(&mut self) -> Result<Option<Bytes>, BoxError> {
        let piece = self.pieces.try_next().await?;
        let complete_bytes = match &piece {
            Some(piece) => self.messages.take(piece),
            None => self.messages.begun_bytes,
        };
        let largest_bytes = self.messages.begun_bytes.max(complete_bytes);
        let kept_bytes = (2 * largest_bytes).min(MAX_BODY_BYTES);
        self.buffer.grow_to(kept_bytes).map_err(tonic::Status::from)?;
        self.call.overhead_paid().await;
        self.call.charge_overhead(units_for_bytes(complete_bytes.min(MAX_BODY_BYTES)));
        Ok(piece)
    }
}

/// Finds where the messages of a body end. Without gRPC, the body is one message.
#[derive(Default)]
struct Messages {
    /// With gRPC, what has come of the five bytes that give the next message's size.
    prefix: Option<Vec<u8>>,
    /// What has come of the message itself.
    begun_bytes: usize,
}

impl Messages {
    /// Gives the size of all messages that `piece` completes.
    fn take(&mut self, mut piece: &[u8]) -> usize {
        let Some(prefix) = &mut self.prefix else {
            self.begun_bytes += piece.len();
            return 0;
        };
        let mut complete_bytes = 0;
        loop {
            let (more, rest) = piece.split_at(piece.len().min(5 - prefix.len()));
            prefix.extend(more);
            let &[_, a, b, c, d] = &prefix[..] else { return complete_bytes };
            let size_bytes = u32::from_be_bytes([a, b, c, d]) as usize;
            let Some(rest) = rest.get(size_bytes - self.begun_bytes..) else {
                self.begun_bytes += rest.len();
                return complete_bytes;
            };
            complete_bytes += prefix.len() + size_bytes;
            prefix.clear();
            (self.begun_bytes, piece) = (0, rest);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_piece_with_a_messages_last_byte_pays_for_all_of_it() {
        let mut messages = Messages { prefix: Some(Vec::new()), ..Messages::default() };
        let pieces: [&[u8]; 5] =
            [&[0, 0, 0], &[0, 3, 7, 7], &[7, 0, 0, 0, 0, 0, 0], &[0, 0, 0, 1], &[7]];
        assert_eq!(pieces.map(|piece| messages.take(piece)), [0, 0, 8 + 5, 0, 6]);
    }
}
