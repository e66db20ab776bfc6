//! The questions about a book, and their answers. An answer does not repeat its question.

use tidewater_protocol::{BookEntry, BookStatus, Height, Position, Timestamp};

use super::{Malformed, copy, fixed};
use crate::proto::get_book_entries_request as request;
use crate::{BookAnswer, BookEntriesQuery, BookPage, BookQuery, Origin, RecordsQuery, proto};

impl From<BookQuery> for proto::GetBookRequest {
    fn from(BookQuery { wallet, height, signed }: BookQuery) -> Self {
        Self { wallet: copy(&wallet.0), height: height.map(|height| height.0), signed }
    }
}

impl TryFrom<proto::GetBookRequest> for BookQuery {
    type Error = Malformed;

    fn try_from(message: proto::GetBookRequest) -> Result<Self, Malformed> {
        let proto::GetBookRequest { wallet, height, signed } = message;
        Ok(Self { wallet: fixed(&wallet, "wallet")?, height: height.map(Height), signed })
    }
}

impl From<BookAnswer> for proto::GetBookResponse {
    fn from(BookAnswer { status, share }: BookAnswer) -> Self {
        Self {
            head: copy(&status.head.0),
            count: status.count,
            height: status.height.0,
            timestamp_us: status.timestamp.0,
            share: share.map(Into::into),
        }
    }
}

impl BookAnswer {
    /// Reads the response to `query`.
    pub fn decode(query: &BookQuery, message: proto::GetBookResponse) -> Result<Self, Malformed> {
        let status = BookStatus {
            wallet: query.wallet,
            head: fixed(&message.head, "head")?,
            count: message.count,
            height: Height(message.height),
            timestamp: Timestamp(message.timestamp_us),
        };
        Ok(Self { status, share: message.share.map(TryInto::try_into).transpose()? })
    }
}

impl From<BookEntriesQuery> for proto::GetBookEntriesRequest {
    fn from(BookEntriesQuery { wallet, from, end, origin, limit }: BookEntriesQuery) -> Self {
        let origin = Some(match origin {
            Origin::Height(height) => request::Origin::Height(height.0),
            Origin::Position(position) => request::Origin::Position(position.0),
        });
        let limit = limit.try_into().unwrap_or(u32::MAX);
        Self { wallet: copy(&wallet.0), from_number: from, end_number: end, origin, limit }
    }
}

impl TryFrom<proto::GetBookEntriesRequest> for BookEntriesQuery {
    type Error = Malformed;

    fn try_from(message: proto::GetBookEntriesRequest) -> Result<Self, Malformed> {
        let proto::GetBookEntriesRequest {
            wallet,
            from_number: from,
            end_number: end,
            origin,
            limit,
        } = message;
        let origin = match origin.ok_or(Malformed("height or position"))? {
            request::Origin::Height(height) => Origin::Height(Height(height)),
            request::Origin::Position(position) => Origin::Position(Position(position)),
        };
        Ok(Self { wallet: fixed(&wallet, "wallet")?, from, end, origin, limit: limit as usize })
    }
}

impl From<BookPage> for proto::GetBookEntriesResponse {
    fn from(page: BookPage) -> Self {
        Self { head_before: copy(&page.head_before.0), entries: page.packed_entries().into() }
    }
}

impl TryFrom<proto::GetBookEntriesResponse> for BookPage {
    type Error = Malformed;

    fn try_from(message: proto::GetBookEntriesResponse) -> Result<Self, Malformed> {
        let (entries @ [_, ..], []) = message.entries.as_chunks() else {
            return Err(Malformed("list of entries"));
        };
        let entries = entries.iter().copied().map(BookEntry).collect();
        Ok(Self { head_before: fixed(&message.head_before, "head")?, entries })
    }
}

impl From<RecordsQuery> for proto::GetRecordsRequest {
    fn from(RecordsQuery { wallet, positions, proofs }: RecordsQuery) -> Self {
        let positions = positions.into_iter().map(|position| position.0).collect();
        Self { wallet: copy(&wallet.0), positions, proofs }
    }
}

impl TryFrom<proto::GetRecordsRequest> for RecordsQuery {
    type Error = Malformed;

    fn try_from(message: proto::GetRecordsRequest) -> Result<Self, Malformed> {
        let proto::GetRecordsRequest { wallet, positions, proofs } = message;
        let positions = positions.into_iter().map(Position).collect();
        Ok(Self { wallet: fixed(&wallet, "wallet")?, positions, proofs })
    }
}
