//! The second layout of a transfer: any [`Action`], with one or more signers.
//!
//! ```text
//! offset  0     2         18          34         42          44            46             47
//!         | tag | network | reference | deadline | memo size | action size | signer count | signers | action | memo | signatures
//! ```
//!
//! Under a second tag, `text size | text | claim count | claims` lie between the action and the memo.
//!
//! The sizes come first, so the signed bytes and the id can be found without knowing the action.

use std::ops::Range;

use crate::payment::transfer::{SIGNATURE_BYTES, field, text_size};
use crate::{
    Action, BookClaim, GovernanceEntry, Leg, NetworkId, Reference, Signatory, Timestamp, Transfer,
    TransferError, TransferOrder, codec,
};

/// Like that of a plain transfer, with another letter.
pub(crate) const TAG: [u8; 2] = [17, b'O'];
/// That of an order with claims or a text.
pub(crate) const CLAIMING_TAG: [u8; 2] = [17, b'B'];
pub(crate) const REFERENCE_AT: usize = 18;
pub(crate) const DEADLINE_AT: usize = 34;
const MEMO_SIZE_AT: usize = 42;
const ACTION_SIZE_AT: usize = 44;
const SIGNER_COUNT_AT: usize = 46;
const SIGNERS_AT: usize = 47;
pub(crate) const SIGNER_BYTES: usize = 64;

/// Both sides of every leg.
const MAX_SIGNERS: usize = 2 * Action::MAX_LEGS;
/// A payment's kind and its number of legs.
const LEGS_AT: usize = 5;
const PAY: u8 = 0;
const GOVERN: u8 = 3;
const HOLD: u8 = 4;
const SETTLE: u8 = 5;
const RELEASE: u8 = 6;
const SEIZE: u8 = 8;
pub(crate) const MAX_BYTES_WITHOUT_MEMO: usize = SIGNERS_AT
    + MAX_SIGNERS * (SIGNER_BYTES + SIGNATURE_BYTES)
    + LEGS_AT
    + Action::MAX_LEGS * Leg::BYTES;

const TOO_MANY_CLAIMS: TransferError = TransferError::Malformed("an order has at most 8 claims");

/// Any action with its signers, before it is signed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Order {
    /// The only network on which it is valid.
    pub network: NetworkId,
    /// What tells it from an otherwise equal order.
    pub reference: Reference,
    /// The latest block timestamp at which it can take effect.
    pub deadline: Timestamp,
    /// Who must sign.
    pub signers: Vec<Signatory>,
    /// What it does.
    pub action: Action,
    /// Carried and stored, never read.
    pub memo: Vec<u8>,
    /// The keys that it uses up, each in a signer's book (B2).
    pub claims: Vec<BookClaim>,
    /// The reference as text: see [`Reference::text_to_carry`].
    pub text: Vec<u8>,
}

impl Order {
    /// The transfer with zeros in place of every signature. It has its final id already. Each
    /// signer fills in its place with [`Transfer::with_signature`] or [`crate::WalletKey::cosign`].
    pub fn unsigned(&self) -> Result<Transfer, TransferError> {
        let action = codec::encode(&self.action);
        let memo_size = u16::try_from(self.memo.len()).map_err(|_| TransferError::MemoTooLong)?;
        let action_size = u16::try_from(action.len()).map_err(|_| match self.action {
            Action::Pay { .. } => TransferError::TooManyLegs,
            _ => TransferError::Malformed("no action has this size"),
        })?;
        let signer_count =
            u8::try_from(self.signers.len()).map_err(|_| TransferError::SurplusSignature)?;
        let needs_books = !self.claims.is_empty() || !self.text.is_empty();
        let tag = if needs_books { CLAIMING_TAG } else { TAG };
        let mut bytes = codec::encode(&(tag, self.network, self.reference, self.deadline));
        codec::encode_into(&(memo_size, action_size, signer_count), &mut bytes);
        self.signers.iter().for_each(|signer| codec::encode_into(signer, &mut bytes));
        bytes.extend_from_slice(&action);
        if needs_books {
            bytes.push(text_size(&self.text)?);
            bytes.extend_from_slice(&self.text);
            bytes.push(self.claims.len().try_into().map_err(|_| TOO_MANY_CLAIMS)?);
            self.claims.iter().for_each(|claim| codec::encode_into(claim, &mut bytes));
        }
        bytes.extend_from_slice(&self.memo);
        Transfer::assemble(bytes, &vec![0; self.signers.len() * SIGNATURE_BYTES])
    }

    /// The same, but as a plain transfer where that will do: for one leg that the sender's first key
    /// signs, and that claims nothing but its reference.
    pub fn shortest_unsigned(&self) -> Result<Transfer, TransferError> {
        let Action::Pay { legs } = &self.action else { return self.unsigned() };
        let [Leg { from, to: payee, currency, amount }] = legs[..] else { return self.unsigned() };
        let (&Self { network, reference, deadline, .. }, memo) = (self, self.memo.clone());
        let plain = TransferOrder { network, payee, currency, amount, reference, deadline, memo };
        let bytes = match self.claims[..] {
            _ if self.signers != [Signatory::first_key_of(from)] => return self.unsigned(),
            [] if self.text.is_empty() => plain.signed_bytes(from),
            [BookClaim { signer: 0, head, key }] if key == reference => {
                plain.claiming_bytes(from, head, &self.text)
            }
            _ => return self.unsigned(),
        };
        Transfer::assemble(bytes?, &[0; SIGNATURE_BYTES])
    }
}

/// Where the parts of an order lie in its bytes.
pub(crate) struct Layout {
    pub signers: Range<usize>,
    pub action: Range<usize>,
    pub text: Range<usize>,
    pub claims: Range<usize>,
    pub memo: Range<usize>,
    pub signatures: Range<usize>,
}

impl Layout {
    /// Whether `bytes` begins with one of an order's tags.
    #[inline]
    pub fn is_of(bytes: &[u8]) -> bool {
        bytes.starts_with(&TAG) || bytes.starts_with(&CLAIMING_TAG)
    }

    /// What the sizes in `bytes` say, if they are all there.
    pub fn of(bytes: &[u8]) -> Option<Self> {
        let signer_count = usize::from(*bytes.get(SIGNER_COUNT_AT)?);
        let size_at = |offset| usize::from(u16::from_le_bytes(field(bytes, offset)));
        let signers = SIGNERS_AT..SIGNERS_AT + signer_count * SIGNER_BYTES;
        let action = signers.end..signers.end + size_at(ACTION_SIZE_AT);
        let counted = |offset: usize, item_bytes| match bytes.starts_with(&CLAIMING_TAG) {
            true => Some(offset + 1..offset + 1 + item_bytes * usize::from(*bytes.get(offset)?)),
            false => Some(offset..offset),
        };
        let text = counted(action.end, 1)?;
        let claims = counted(text.end, BookClaim::BYTES)?;
        let memo = claims.end..claims.end + size_at(MEMO_SIZE_AT);
        let signatures = memo.end..memo.end + signer_count * SIGNATURE_BYTES;
        Some(Self { signers, action, text, claims, memo, signatures })
    }

    /// Checks the layout of the order that `bytes` begins with, and gives its size.
    pub fn measure(bytes: &[u8]) -> Result<usize, TransferError> {
        let layout = Self::of(bytes).ok_or(TransferError::Malformed("too short"))?;
        let (size, signer_count) = (layout.signatures.end, layout.signer_count());
        if layout.memo.len() > Transfer::MAX_MEMO_BYTES {
            Err(TransferError::MemoTooLong)
        } else if layout.memo.end > bytes.len() {
            Err(TransferError::Malformed("shorter than its sizes say"))
        } else if layout.legs(bytes).len() > Action::MAX_LEGS {
            Err(TransferError::TooManyLegs)
        } else if signer_count == 0 || size > bytes.len() {
            Err(TransferError::MissingSignature)
        } else if signer_count > MAX_SIGNERS {
            Err(TransferError::SurplusSignature)
        } else if layout.claims(bytes).len() > BookClaim::MOST {
            Err(TOO_MANY_CLAIMS)
        } else if layout.claims(bytes).iter().any(|it| usize::from(it[0]) >= signer_count) {
            Err(TransferError::Malformed("a claim names a signer that is not listed"))
        } else if layout.memo.start == layout.action.end + 2 {
            Err(TransferError::Malformed("this format tag needs a claim or a text"))
        } else if !(Transfer::MIN_BYTES..=layout.max_bytes(bytes)).contains(&size) {
            Err(TransferError::Malformed("no action has this size"))
        } else {
            Ok(size)
        }
    }

    fn max_bytes(&self, bytes: &[u8]) -> usize {
        if self.governs(bytes) { Transfer::MAX_GOVERNANCE_BYTES } else { Transfer::MAX_BYTES }
    }

    pub fn governs(&self, bytes: &[u8]) -> bool {
        bytes[self.action.clone()].first() == Some(&GOVERN)
    }

    /// Whether the action settles or releases a hold.
    pub fn resolves(&self, bytes: &[u8]) -> bool {
        matches!(bytes[self.action.clone()], [SETTLE | RELEASE, ..])
    }

    pub fn seizes(&self, bytes: &[u8]) -> bool {
        bytes[self.action.clone()].first() == Some(&SEIZE)
    }

    /// How many legs its terms say that they have, if the action is a step of a hold.
    pub fn held_leg_count(&self, bytes: &[u8]) -> Option<usize> {
        let [HOLD..=RELEASE, count, ..] = bytes[self.action.clone()] else { return None };
        Some(Action::MAX_LEGS.min(count.into()))
    }

    /// The governance entry, if the action is one and is well formed.
    pub fn governance_entry(&self, bytes: &[u8]) -> Option<GovernanceEntry> {
        match self.governs(bytes).then(|| Action::decode(&bytes[self.action.clone()]))?? {
            Action::Govern { entry } => Some(*entry),
            _ => None,
        }
    }

    pub fn weight(&self, bytes: &[u8]) -> usize {
        let inside = if self.governs(bytes) {
            // An entry that is malformed at its very end has cost all of its decoding.
            let by_size = self.action.len().div_ceil(Transfer::MIN_BYTES);
            self.governance_entry(bytes).map_or(by_size, |it| it.weight())
        } else {
            self.held_leg_count(bytes).map_or(self.legs(bytes).len(), |count| 2 * count)
        };
        self.signer_count().max(inside).max(self.claims(bytes).len())
    }

    pub fn signer_count(&self) -> usize {
        self.signers.len() / SIGNER_BYTES
    }

    /// The bytes of each claim.
    pub fn claims<'a>(&self, bytes: &'a [u8]) -> &'a [[u8; BookClaim::BYTES]] {
        bytes[self.claims.clone()].as_chunks().0
    }

    /// The bytes of each leg. There are none unless the action is a payment or a seizure.
    pub fn legs<'a>(&self, bytes: &'a [u8]) -> &'a [[u8; Leg::BYTES]] {
        match &bytes[self.action.clone()] {
            [PAY, _, _, _, _, legs @ ..] | [SEIZE, legs @ ..] => legs.as_chunks().0,
            _ => &[],
        }
    }
}
