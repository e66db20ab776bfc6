//! The words of a memo by which the ledger keeps what firms have agreed.

use serde::{Deserialize, Serialize};
use tidewater_protocol::{Digest, Transfer, TransferId};
use utoipa::ToSchema;

use super::Bic;

/// An ISO 20022 reason code, such as AC04.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(try_from = "String")]
pub struct Code(pub(crate) String);

/// "Reason not specified."
impl Default for Code {
    fn default() -> Self {
        Self("MS03".into())
    }
}

impl TryFrom<String> for Code {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        // Some languages write a text that was never set as an empty one.
        let text = if text.is_empty() { Self::default().0 } else { text };
        let is_plain = text.bytes().all(|it| it.is_ascii_uppercase() || it.is_ascii_digit());
        let is_code = is_plain && text.len() == 4;
        is_code.then_some(Self(text)).ok_or("a reason code has 4 capitals or digits")
    }
}

/// `refund:ID:CODE` and `details:HASH`. The first of each counts.
#[derive(Default)]
pub(crate) struct Tags {
    pub refund: Option<(TransferId, Code)>,
    pub details: Option<Digest>,
}

impl Tags {
    pub fn of(memo: &[u8]) -> Self {
        let words = memo.split(|&it| it == b' ').filter_map(|it| str::from_utf8(it).ok());
        let refund = |word: &str| {
            let (id, code) = word.strip_prefix("refund:")?.split_once(':')?;
            Some((id.parse().ok()?, code.to_owned().try_into().ok()?))
        };
        let details = |word: &str| word.strip_prefix("details:")?.parse().ok();
        Self { refund: words.clone().find_map(refund), details: words.clone().find_map(details) }
    }

    pub fn words(&self) -> impl Iterator<Item = String> {
        let refund = self.refund.iter().map(|(id, code)| format!("refund:{id}:{}", code.0));
        refund.chain(self.details.map(|hash| format!("details:{hash}")))
    }
}

/// A no that is final once a note has used up the key. An order that was signed earlier may land first.
#[derive(Debug, thiserror::Error)]
#[error("RJCT {} by {}", .code.0, .by.as_ref().map_or("connector", |it| &it.0))]
pub struct Refusal {
    pub(crate) code: Code,
    /// Another firm, or else this connector.
    pub(crate) by: Option<Bic>,
}

impl Refusal {
    /// The one whose text is this note's memo.
    pub(crate) fn noted_by(note: &Transfer) -> Option<Self> {
        let memo = str::from_utf8(note.memo()).ok().filter(|_| note.legs().next().is_none())?;
        let (code, by) = memo.strip_prefix("RJCT ")?.split_once(" by ")?;
        Some(Self { code: code.to_owned().try_into().ok()?, by: by.to_owned().try_into().ok() })
    }
}
