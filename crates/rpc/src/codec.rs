//! Protocol Buffers, with a limit on a message's fields.
//!
//! An empty field takes two bytes on the wire and 32 in memory, so a limit on bytes is not enough.

use std::any::TypeId;
use std::marker::PhantomData;

use bytes::Buf;
use prost::encoding::{DecodeContext, WireType, decode_key, skip_field};
use prost::{DecodeError, Message, decode_length_delimiter};
use tonic::Status;
use tonic::codec::{Codec, DecodeBuf, Decoder};
use tonic::metadata::MetadataValue;
use tonic_prost::ProstEncoder;

use crate::proto::{
    GetStatementResponse, GetTransferResponse, GetTransfersResponse, SubmitResponse,
};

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

impl<Sent, Received: Message + Default + 'static> Decoder for BoundedCodec<Sent, Received> {
    type Item = Received;
    type Error = Status;

    fn decode(&mut self, bytes: &mut DecodeBuf<'_>) -> Result<Option<Received>, Status> {
        decode(bytes).map(Some)
    }
}

/// `bytes` is in one piece, as all that gRPC gives a decoder.
fn decode<M: Message + Default + 'static>(bytes: &mut impl Buf) -> Result<M, Status> {
    let malformed = |error: DecodeError| Status::internal(error.to_string());
    let (mut message, mut fields) = (M::default(), 0);
    while fields <= MAX_FIELDS {
        if !bytes.has_remaining() {
            return Ok(message);
        }
        let (tag, kind) = decode_key(bytes).map_err(malformed)?;
        if kind == WireType::LengthDelimited && holds_a_list::<M>(tag) {
            let is_deep = TypeId::of::<M>() == TypeId::of::<GetTransfersResponse>();
            fields += nested_fields(bytes.chunk(), is_deep).map_err(malformed)?;
        }
        if fields <= MAX_FIELDS {
            message.merge_field(tag, kind, bytes, DecodeContext::default()).map_err(malformed)?;
        }
        fields += 1;
    }
    let mut status = Status::invalid_argument("the message has too many fields");
    status.metadata_mut().insert("tidewater-reason", MetadataValue::from_static("too_large"));
    Err(status)
}

/// Whether this field is itself a message with a repeated field.
fn holds_a_list<M: 'static>(tag: u32) -> bool {
    let holders = [
        TypeId::of::<SubmitResponse>(),
        TypeId::of::<GetTransferResponse>(),
        TypeId::of::<GetTransfersResponse>(),
        TypeId::of::<GetStatementResponse>(),
    ];
    tag == 1 && holders.contains(&TypeId::of::<M>())
}

/// Counts the fields of the message that begins here with its length, and allocates nothing.
/// If it `is_deep`, those of its first field count too.
fn nested_fields(mut bytes: &[u8], is_deep: bool) -> Result<usize, DecodeError> {
    let size_bytes = decode_length_delimiter(&mut bytes)?;
    let (mut rest, mut fields) = (bytes.get(..size_bytes).unwrap_or_default(), 0);
    while !rest.is_empty() && fields <= MAX_FIELDS {
        let (tag, kind) = decode_key(&mut rest)?;
        if is_deep && (tag, kind) == (1, WireType::LengthDelimited) {
            fields += nested_fields(rest, false)?;
        }
        skip_field(kind, tag, &mut rest, DecodeContext::default())?;
        fields += 1;
    }
    Ok(fields)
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

    /// An empty record or inclusion takes two bytes on the wire, and about 100 in memory.
    #[test]
    fn a_message_that_hides_too_many_fields_in_a_nested_list_is_refused() {
        let nested = |tag: u8, count: usize, parts: usize| {
            let mut part = Vec::new();
            prost::encoding::bytes::encode(1, &[tag << 3 | 2, 0].repeat(count), &mut part);
            part.repeat(parts)
        };
        for (count, parts, is_sound) in [(1_024, 1, true), (1 << 20, 1, false), (1_024, 99, false)]
        {
            let (records, inclusions) = (nested(1, count, parts), nested(2, count, parts));
            assert_eq!(decode::<GetStatementResponse>(&mut &records[..]).is_ok(), is_sound);
            assert_eq!(decode::<GetTransferResponse>(&mut &records[..]).is_ok(), is_sound);
            assert_eq!(decode::<SubmitResponse>(&mut &inclusions[..]).is_ok(), is_sound);
        }
    }
}
