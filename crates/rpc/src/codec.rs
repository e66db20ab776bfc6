//! Protocol Buffers, with a limit on a message's fields.
//!
//! An empty field takes two bytes on the wire and 32 in memory, so a limit on bytes is not enough.

use std::marker::PhantomData;

use bytes::Buf;
use prost::Message;
use prost::encoding::{DecodeContext, decode_key};
use tonic::Status;
use tonic::codec::{Codec, DecodeBuf, Decoder};
use tonic::metadata::MetadataValue;
use tonic_prost::ProstEncoder;

/// Many times what the fullest request or page has.
const MAX_FIELDS: usize = 16 << 10;

/// Sends messages of type `Sent`, and receives messages of type `Received`.
pub(crate) struct BoundedCodec<Sent, Received>(PhantomData<(Sent, Received)>);

impl<Sent, Received> Default for BoundedCodec<Sent, Received> {
    fn default() -> Self {
        Self(PhantomData)
    }
}

impl<Sent, Received> Codec for BoundedCodec<Sent, Received>
where
    Sent: Message + 'static,
    Received: Message + Default + 'static,
{
    type Encode = Sent;
    type Decode = Received;
    type Encoder = ProstEncoder<Sent>;
    type Decoder = Self;

    fn encoder(&mut self) -> Self::Encoder {
        ProstEncoder::default()
    }

    fn decoder(&mut self) -> Self {
        Self::default()
    }
}

impl<Sent, Received: Message + Default> Decoder for BoundedCodec<Sent, Received> {
    type Item = Received;
    type Error = Status;

    fn decode(&mut self, bytes: &mut DecodeBuf<'_>) -> Result<Option<Received>, Status> {
        decode(bytes).map(Some)
    }
}

fn decode<M: Message + Default>(bytes: &mut impl Buf) -> Result<M, Status> {
    let mut message = M::default();
    for _ in 0..=MAX_FIELDS {
        if !bytes.has_remaining() {
            return Ok(message);
        }
        decode_key(bytes)
            .and_then(|(tag, kind)| message.merge_field(tag, kind, bytes, DecodeContext::default()))
            .map_err(|error| Status::internal(error.to_string()))?;
    }
    let mut status = Status::invalid_argument("the message has too many fields");
    status.metadata_mut().insert("tidewater-reason", MetadataValue::from_static("too_large"));
    Err(status)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::proto::GetBatchesRequest;

    #[test]
    fn a_message_of_too_many_fields_is_refused_before_the_rest_is_decoded() {
        let digests = |count| [10, 0].repeat(count);
        let most: GetBatchesRequest = decode(&mut &digests(MAX_FIELDS)[..]).unwrap();
        assert_eq!(most.digests.len(), MAX_FIELDS);

        let mut rest = &digests(1 << 19)[..];
        assert!(decode::<GetBatchesRequest>(&mut rest).is_err());
        assert_eq!(rest.len(), 2 * ((1 << 19) - MAX_FIELDS - 1));
    }
}
