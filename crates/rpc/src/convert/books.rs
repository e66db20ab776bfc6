//! The questions about a book, and their answers. An answer does not repeat its question.

use tidewater_protocol::{BookEntry, BookStatus, Height, Position};

use super::field::{Field, answer, message};
use super::{Malformed, copy, fixed};
use crate::proto::get_book_entries_request as request;
use crate::{BookAnswer, BookEntriesQuery, BookPage, BookQuery, Origin, RecordsQuery, proto};

message!(BookQuery as GetBookRequest { wallet, height, signed });
answer!(
    BookAnswer { share } as GetBookResponse,
    status: BookStatus { head, count, height; timestamp as timestamp_us },
    asked by BookQuery { wallet }
);

message!(BookEntriesQuery as GetBookEntriesRequest {
    wallet, origin, limit;
    from as from_number, end as end_number
});

impl Field<Option<request::Origin>> for Origin {
    fn encode(self) -> Option<request::Origin> {
        Some(match self {
            Self::Height(height) => request::Origin::Height(height.0),
            Self::Position(position) => request::Origin::Position(position.0),
        })
    }

    fn decode(field: Option<request::Origin>, _: &'static str) -> Result<Self, Malformed> {
        Ok(match field.ok_or(Malformed("height or position"))? {
            request::Origin::Height(height) => Self::Height(Height(height)),
            request::Origin::Position(position) => Self::Position(Position(position)),
        })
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

message!(RecordsQuery as GetRecordsRequest { wallet, positions, proofs });
