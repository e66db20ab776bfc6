//! The reference of a call that moves money. It arrives as the caller has written it, or is refused.

use axum::http::{HeaderMap, StatusCode};
use percent_encoding::percent_decode_str;
use tidewater_protocol::{Action, Reference, WalletId};
use utoipa::IntoParams;

use super::{Problem, parse_reference};
use crate::Instruction;
use crate::payer::Extras;

/// How a percent-encoded header begins (RFC 8187).
pub(super) const ENCODED: &str = "UTF-8''";
/// What an HTTP library may have made of another text: it writes `?` for a letter that it cannot send, joins
/// a header that was set twice by a comma, and puts a structured field in quotes.
const DOUBTFUL: [char; 3] = ['?', ',', '"'];

/// The header of every call that moves money.
#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
pub(super) struct Key {
    /// Your reference, such as INV-42 or a UETR. Each takes effect at most once. Send one with a comma, a
    /// question mark, a quote or a letter beyond ASCII percent-encoded, as `UTF-8''A%C3%91O-1`.
    #[param(rename = "Idempotency-Key", value_type = String)]
    pub reference: Reference,
    #[param(ignore)]
    text: Vec<u8>,
    #[param(ignore)]
    garbled: Vec<String>,
}

impl Key {
    pub fn parse(text: &str) -> Result<Self, Problem> {
        let lossy = (!text.is_ascii()).then(|| text.replace(|it: char| !it.is_ascii(), "?"));
        let garbled = [format!("{text}, {text}"), format!("{text},{text}")];
        Ok(Self {
            reference: parse_reference(text)?,
            text: Reference::text_to_carry(text).into(),
            garbled: garbled.into_iter().chain(lossy).collect(),
        })
    }

    pub fn instruction(
        self,
        wallet: WalletId,
        action: Action,
        memo: Vec<u8>,
        extras: Extras,
    ) -> (Instruction, Extras) {
        let Self { reference, text, garbled } = self;
        (Instruction { wallet, reference, text, action, memo }, Extras { garbled, ..extras })
    }

    pub fn of(headers: &HeaderMap) -> Result<Self, Problem> {
        let values = Vec::from_iter(headers.get_all("idempotency-key"));
        let text = match values[..] {
            [value] => text_in(value.as_bytes()),
            _ => Err("send your reference as the header `Idempotency-Key`, once".into()),
        };
        Self::parse(&text.map_err(|why| Problem::new(StatusCode::BAD_REQUEST, why))?)
    }
}

pub(super) fn without_prefix(text: &str) -> Option<&str> {
    let (start, rest) = text.split_at_checked(ENCODED.len())?;
    start.eq_ignore_ascii_case(ENCODED).then_some(rest)
}

fn text_in(header: &[u8]) -> Result<String, String> {
    let fault = |what: &str| {
        format!(
            "the header `Idempotency-Key` {what}. Send {ENCODED} and your percent-encoded reference, \
            as {ENCODED}A%C3%91O%201 for AÑO 1"
        )
    };
    let text = str::from_utf8(header).map_err(|_| fault("is not UTF-8"))?;
    if text.contains(DOUBTFUL) {
        return Err(fault(
            "has a question mark, a comma or a quote, which an HTTP library may have put there. An \
            earlier release has taken such a header, so look its text up before you repeat a call. Leave \
            out quotes that are not part of the reference",
        ));
    }
    let Some(encoded) = without_prefix(text) else { return Ok(text.into()) };
    let is_escape =
        |it: &str| it.get(..2).is_some_and(|it| it.bytes().all(|it| it.is_ascii_hexdigit()));
    // Some encoders write a space as `+`, and others leave a `+` as it is.
    if encoded.contains('+') || !encoded.split('%').skip(1).all(is_escape) {
        return Err(fault("must have %20 for a space, %2B for a plus and %25 for a percent sign"));
    }
    percent_decode_str(encoded).decode_utf8().map(Into::into).map_err(|_| fault("is not UTF-8"))
}

#[cfg(test)]
mod tests {
    use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};

    use super::*;

    #[test]
    fn a_header_that_a_library_may_have_changed_is_refused() {
        let changed: [&[u8]; 6] = [b"A?O-1", b"K, K", b"K,K", b"\"K\"", b"A\xd1O-1", b"%\"K\""];
        let encoded =
            ["A+B", "100%", "%4", "%+1", "%D1", "A?O", "K,K"].map(|it| ENCODED.to_owned() + it);
        for header in changed.into_iter().chain(encoded.iter().map(String::as_bytes)) {
            assert!(text_in(header).is_err(), "{}", header.escape_ascii());
        }
        for text in ["INV-42", "AÑO 1", "10%25+", "it's"] {
            assert_eq!(text_in(text.as_bytes()).as_deref(), Ok(text));
        }
    }

    #[test]
    fn any_text_arrives_unchanged_if_it_is_encoded() {
        let alphabet = Vec::from_iter("aÑ請💶 +%?,\"'4".chars());
        for number in 0..alphabet.len().pow(4) {
            let letter = |place| alphabet[number / alphabet.len().pow(place) % alphabet.len()];
            let text = String::from_iter((0..4).map(letter));
            let header = format!("utf-8''{}", utf8_percent_encode(&text, NON_ALPHANUMERIC));
            assert_eq!(text_in(header.as_bytes()), Ok(text));
        }
    }
}
