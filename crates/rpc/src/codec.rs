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
    let (mut message, mut fields, holders) = (M::default(), 0, Holders::of::<M>());
    while fields <= MAX_FIELDS {
        if !bytes.has_remaining() {
            return Ok(message);
        }
        let (tag, kind) = decode_key(bytes).map_err(malformed)?;
        fields += holders.fields_in((tag, kind), bytes.chunk()).map_err(malformed)?;
        if fields <= MAX_FIELDS {
            message.merge_field(tag, kind, bytes, DecodeContext::default()).map_err(malformed)?;
        }
        fields += 1;
    }
    let mut status = Status::invalid_argument("the message has too many fields");
    status.metadata_mut().insert("tidewater-reason", MetadataValue::from_static("too_large"));
    Err(status)
}

/// The fields of a message that hold a list at some depth, each with its tag and its own such fields.
struct Holders(&'static [(u32, Holders)]);

impl Holders {
    /// The build reads these from the messages' definitions, so that none is forgotten.
    fn of<M: 'static>() -> Self {
        include!(concat!(env!("OUT_DIR"), "/holders.rs"))
    }

    /// Counts the fields within the one that begins here with its length, if it holds a list. It
    /// allocates nothing.
    fn fields_in(&self, key: (u32, WireType), mut bytes: &[u8]) -> Result<usize, DecodeError> {
        let holder = self.0.iter().find(|it| key == (it.0, WireType::LengthDelimited));
        let Some((_, inner)) = holder else { return Ok(0) };
        let size_bytes = decode_length_delimiter(&mut bytes)?;
        let (mut rest, mut fields) = (bytes.get(..size_bytes).unwrap_or_default(), 0);
        while !rest.is_empty() && fields <= MAX_FIELDS {
            let (tag, kind) = decode_key(&mut rest)?;
            fields += 1 + inner.fields_in((tag, kind), rest)?;
            skip_field(kind, tag, &mut rest, DecodeContext::default())?;
        }
        Ok(fields)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::proto::{
        GetBatchesRequest, GetPagesResponse, GetSettingsResponse, GetStatementResponse,
        GetTransferResponse, GetTransfersResponse, SubmitResponse,
    };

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
            assert_eq!(decode::<GetPagesResponse>(&mut &inclusions[..]).is_ok(), is_sound);
            let [mut answers, mut settings] = [(); 2].map(|()| Vec::new());
            prost::encoding::bytes::encode(1, &records, &mut answers);
            assert_eq!(decode::<GetTransfersResponse>(&mut &answers[..]).is_ok(), is_sound);
            prost::encoding::bytes::encode(
                13,
                &[3 << 3 | 2, 0].repeat(count * parts),
                &mut settings,
            );
            assert_eq!(decode::<GetSettingsResponse>(&mut &settings[..]).is_ok(), is_sound);
        }
    }
}
