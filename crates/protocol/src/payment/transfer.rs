//! Whatever a client signs and submits. Each transfer takes one position in the log.
//!
//! A transfer stays in the bytes that were signed, from the client to the disk, and its fields are
//! read from them in place. It is either an [`Order`](crate::Order), or a *plain transfer*: the
//! short form of a payment of one leg, signed by the sender's first key.
//!
//! ```text
//! offset  0       2        18      50     82        85      93         109       117        119
//!         | tag   | network | sender | payee | currency | amount | reference | deadline | memo size | memo | signature
//! ```
//!
//! Under a second tag it claims its reference, and has `head | text size | text` before the memo.
//!
//! Every signature is plain Ed25519 over everything before the signatures, judged by ZIP-215.

use std::fmt;
use std::ops::{Deref, Range};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::codec::{self, byte_string};
use crate::payment::order::{self, Layout};
use crate::{
    Action, BookClaim, Committee, Currency, Digest, GovernanceEntry, Head, KeyProof, Leg,
    NetworkId, PublicKey, Signatory, Timestamp, WalletId,
};

/// The length of the format letter and network id together, then that letter.
/// Read this way the signed bytes begin with a length-prefixed namespace,
/// which is the only shape that the batch verifier accepts.
const TAG: [u8; 2] = [17, b'T'];
/// That of a plain transfer that claims its reference in its sender's book.
const CLAIMING_TAG: [u8; 2] = [17, b'C'];
const NETWORK_AT: usize = 2;
const SENDER_AT: usize = 18;
const CURRENCY_AT: usize = 82;
const REFERENCE_AT: usize = 93;
const DEADLINE_AT: usize = 109;
const MEMO_SIZE_AT: usize = 117;
const MEMO_AT: usize = 119;
const HEAD_AT: usize = MEMO_AT;
const TEXT_SIZE_AT: usize = HEAD_AT + size_of::<Head>();
const TEXT_AT: usize = TEXT_SIZE_AT + 1;
pub(crate) const SIGNATURE_BYTES: usize = 64;
/// Nothing weighs more for its size than an applicant with empty names, which takes a little more.
const LEAST_BYTES_PER_WEIGHT: usize = 2;

byte_string! {
    /// Chosen by the sender to tell its transfers apart. An ISO 20022 UETR fits.
    Reference, 16
}

byte_string! {
    /// A transfer's name: its deadline, big-endian so that ids sort by time,
    /// then 24 bytes of the SHA-256 of its signed bytes. Signatures are left
    /// out, so signing the same order twice gives one transfer.
    TransferId, 32
}

impl TransferId {
    /// The last moment at which the transfer can take effect.
    pub fn deadline(&self) -> Timestamp {
        Timestamp(u64::from_be_bytes(field(&self.0, 0)))
    }

    /// The part that is a hash.
    pub fn hash(&self) -> [u8; 24] {
        field(&self.0, 8)
    }
}

/// Why some bytes are not a transfer that this network can take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TransferError {
    /// The bytes do not have a transfer's layout.
    #[error("not a transfer: {0}")]
    Malformed(&'static str),
    /// The memo is over the limit.
    #[error("the memo is longer than {} bytes", Transfer::MAX_MEMO_BYTES)]
    MemoTooLong,
    /// It was signed for another network.
    #[error(
        "signed for another network, and only that one can tell its outcome; check the genesis"
    )]
    WrongNetwork,
    /// Genesis names no issuer for the currency.
    #[error("this network does not carry {0}")]
    UnknownCurrency(Currency),
    /// It would move nothing.
    #[error("the amount is zero")]
    ZeroAmount,
    /// It names a wallet or a key for which anyone could sign.
    #[error("a wallet or key is a point of small order, for which anyone can sign")]
    WeakKey,
    /// A signer did not sign these bytes.
    #[error("a signature is not its signer's")]
    BadSignature,
    /// The payment is over the limit.
    #[error("a payment has at most {} legs", Action::MAX_LEGS)]
    TooManyLegs,
    /// A signer has not signed yet, or the action needs one that is not listed.
    #[error("a signature is missing")]
    MissingSignature,
    /// There is a signer that the action has no place for, or anything after the last signature.
    #[error("a signature or a signer is surplus")]
    SurplusSignature,
}

/// A plain transfer before it is signed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TransferOrder {
    /// The only network on which it is valid.
    pub network: NetworkId,
    /// Who is paid.
    pub payee: WalletId,
    /// In what.
    pub currency: Currency,
    /// How much, in the currency's minor units.
    pub amount: u64,
    /// What tells it from an otherwise equal transfer.
    pub reference: Reference,
    /// The latest block timestamp at which it can take effect.
    pub deadline: Timestamp,
    /// Carried and stored, never read.
    pub memo: Vec<u8>,
}

impl TransferOrder {
    /// The bytes for `sender` to sign, with any Ed25519 signer.
    pub fn signed_bytes(&self, sender: WalletId) -> Result<Vec<u8>, TransferError> {
        self.write(TAG, sender, &[])
    }

    /// The same for a transfer that claims its reference in the sender's book, whose copy had this
    /// `head` when it was searched. For `text`, see [`Reference::text_to_carry`].
    pub fn claiming_bytes(
        &self,
        sender: WalletId,
        head: Head,
        text: &[u8],
    ) -> Result<Vec<u8>, TransferError> {
        self.write(CLAIMING_TAG, sender, &[&head.0[..], &[text_size(text)?], text].concat())
    }

    fn write(
        &self,
        tag: [u8; 2],
        sender: WalletId,
        claim: &[u8],
    ) -> Result<Vec<u8>, TransferError> {
        let memo_size = u16::try_from(self.memo.len())
            .ok()
            .filter(|&size| usize::from(size) <= Transfer::MAX_MEMO_BYTES)
            .ok_or(TransferError::MemoTooLong)?;
        let mut bytes = Vec::with_capacity(Transfer::MIN_BYTES + claim.len() + self.memo.len());
        codec::encode_into(&(tag, self.network, sender, self.payee, self.currency), &mut bytes);
        codec::encode_into(&(self.amount, self.reference, self.deadline, memo_size), &mut bytes);
        bytes.extend_from_slice(claim);
        bytes.extend_from_slice(&self.memo);
        Ok(bytes)
    }
}

/// A transfer with a sound layout. Cloning shares the bytes. A `Transfer<&[u8]>` only borrows them.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Transfer<B = Bytes>(pub(crate) B);

impl Transfer {
    /// The longest memo.
    pub const MAX_MEMO_BYTES: usize = 4096;
    /// The longest text of a reference.
    pub const MAX_TEXT_BYTES: usize = u8::MAX as usize;
    /// The size of the smallest transfer: a plain one without a memo.
    pub const MIN_BYTES: usize = MEMO_AT + SIGNATURE_BYTES;
    /// The size of the largest governance entry. Its weight grows with its size.
    pub const MAX_GOVERNANCE_BYTES: usize = 64_000;
    /// The size of the largest other: a payment with the most legs and signers, and the longest memo.
    pub const MAX_BYTES: usize = order::MAX_BYTES_WITHOUT_MEMO + Self::MAX_MEMO_BYTES;

    /// Reads a transfer that fills `bytes` exactly. A fault after the signed bytes is one of the
    /// signatures: whoever holds the transfer can mend it, and its id stays the same.
    pub fn parse(bytes: Bytes) -> Result<Self, TransferError> {
        let is_exact = Self::measure(&bytes)? == bytes.len();
        is_exact.then_some(Self(bytes)).ok_or(TransferError::SurplusSignature)
    }

    /// Joins [`TransferOrder::signed_bytes`] and the signature made over them.
    pub fn assemble(mut signed_bytes: Vec<u8>, signature: &[u8]) -> Result<Self, TransferError> {
        signed_bytes.extend_from_slice(signature);
        Self::parse(signed_bytes.into())
    }

    /// The same transfer with `signature` in the place of every signer that has this key.
    pub fn with_signature(
        &self,
        key: PublicKey,
        signature: &[u8; SIGNATURE_BYTES],
    ) -> Result<Self, TransferError> {
        if self.signers().all(|signer| signer.key != key) {
            return Err(TransferError::SurplusSignature);
        }
        let fill = |(signer, old): (Signatory, _)| if signer.key == key { *signature } else { old };
        let signatures: Vec<_> = self.signatures().map(fill).collect();
        Self::assemble(self.signed_bytes().to_vec(), signatures.as_flattened())
    }

    /// Takes the first transfer off the front of `bytes`.
    pub fn split_from(bytes: &mut Bytes) -> Result<Self, TransferError> {
        Ok(Self(bytes.split_to(Self::measure(bytes)?)))
    }

    /// Checks the layout of the transfer that `bytes` begins with, and gives its size.
    pub(crate) fn measure(bytes: &[u8]) -> Result<usize, TransferError> {
        if Layout::is_of(bytes) {
            return Layout::measure(bytes);
        }
        let text = plain_text(bytes).filter(|_| bytes.len() >= MEMO_AT);
        let memo_at = text.ok_or(TransferError::Malformed("too short"))?.end;
        if !bytes.starts_with(&TAG) && !bytes.starts_with(&CLAIMING_TAG) {
            return Err(TransferError::Malformed("unknown format tag"));
        }
        if Currency::new(field(bytes, CURRENCY_AT)).is_err() {
            return Err(TransferError::Malformed("the currency is not three capital letters"));
        }
        let memo_bytes = usize::from(u16::from_le_bytes(field(bytes, MEMO_SIZE_AT)));
        let size = memo_at + memo_bytes + SIGNATURE_BYTES;
        if memo_bytes > Self::MAX_MEMO_BYTES {
            return Err(TransferError::MemoTooLong);
        }
        if size - SIGNATURE_BYTES > bytes.len() {
            return Err(TransferError::Malformed("shorter than its memo size says"));
        }
        if size > bytes.len() {
            return Err(TransferError::MissingSignature);
        }
        Ok(size)
    }

    /// Splits signed bytes into the namespace and message that, joined again
    /// by the signature library, are those same bytes.
    pub(crate) fn split_namespace(signed_bytes: &[u8]) -> (&[u8], &[u8]) {
        signed_bytes[1..].split_at(usize::from(TAG[0]))
    }

    #[inline]
    pub(crate) fn is_governing(bytes: &[u8]) -> bool {
        layout_of(bytes).is_some_and(|order| order.governs(bytes))
    }

    /// The weight of the transfer that `bytes` begins with, whose layout has been checked.
    pub(crate) fn weigh(bytes: &[u8]) -> usize {
        layout_of(bytes).map_or(1, |order| order.weight(bytes))
    }

    /// The whole transfer.
    pub fn bytes(&self) -> &Bytes {
        &self.0
    }

    /// The same transfer, borrowed.
    pub fn view(&self) -> Transfer<&[u8]> {
        Transfer(&self.0)
    }
}

impl<B: Deref<Target = [u8]>> Transfer<B> {
    /// Checks all that needs neither a signature, nor a clock, nor the ledger.
    pub fn check_fields(&self, committee: &Committee) -> Result<(), TransferError> {
        if self.network() != committee.network() {
            return Err(TransferError::WrongNetwork);
        }
        if self.needs_books() && !committee.configuration().rules().books {
            return Err(TransferError::Malformed("claims and texts need protocol version 7"));
        }
        if let Some(leg) = self.plain_leg() {
            return leg.check(committee);
        }
        if self.0.len() > committee.parameters().max_batch_bytes as usize {
            return Err(TransferError::Malformed("it is larger than a batch"));
        }
        let (signers, claims) = (Vec::from_iter(self.signers()), self.claims().map(|it| it.1));
        let claims = self.needs_books().then(|| Vec::from_iter(claims));
        self.action()?.check_with(&signers, claims.as_deref(), self.deadline(), committee)?;
        self.missing_signers().next().map_or(Ok(()), |_| Err(TransferError::MissingSignature))
    }

    /// The transfer's name. Each call hashes the transfer.
    pub fn id(&self) -> TransferId {
        self.id_from(Digest::sha256(self.signed_bytes()).0)
    }

    /// The [`Self::id`] of each. Many at once take half the time.
    pub fn ids(transfers: &[Self]) -> Vec<TransferId> {
        let signed: Vec<_> = transfers.iter().map(Self::signed_bytes).collect();
        let hashes = tidewater_sha256::of_each(&signed);
        transfers.iter().zip(hashes).map(|(transfer, hash)| transfer.id_from(hash)).collect()
    }

    fn id_from(&self, hash: [u8; 32]) -> TransferId {
        let mut id = [0; 32];
        id[..8].copy_from_slice(&self.deadline().0.to_be_bytes());
        id[8..].copy_from_slice(&hash[..24]);
        TransferId(id)
    }

    /// The only network on which it is valid.
    pub fn network(&self) -> NetworkId {
        NetworkId(field(&self.0, NETWORK_AT))
    }

    /// What it does. This fails if the action is malformed, or of a kind that came after this code.
    pub fn action(&self) -> Result<Action, TransferError> {
        let Some(order) = self.order() else {
            return Ok(Action::Pay { legs: self.legs().collect() });
        };
        Action::decode(&self.0[order.action]).ok_or(crate::payment::action::MALFORMED)
    }

    /// The bytes of its action. A plain transfer has none.
    pub fn action_bytes(&self) -> &[u8] {
        self.order().map_or(&[], |order| &self.0[order.action])
    }

    /// The governance entry that it carries, if it does.
    pub fn governance_entry(&self) -> Option<GovernanceEntry> {
        self.order()?.governance_entry(&self.0)
    }

    /// The signatures inside its action, which a verifier checks as well as those of its signers.
    pub fn key_proofs(&self) -> Vec<KeyProof> {
        self.governance_entry().map_or_else(Vec::new, |entry| entry.proofs(self.network()))
    }

    /// The one leg of a plain transfer, or `None` for an order.
    pub fn plain_leg(&self) -> Option<Leg> {
        self.order().is_none().then(|| leg(&field(&self.0, SENDER_AT)))?
    }

    /// The money that it moves, in order. For a step of a hold, see [`Action::legs`].
    pub fn legs(&self) -> impl Iterator<Item = Leg> + Clone {
        let plain = || self.0[SENDER_AT..REFERENCE_AT].as_chunks().0;
        let paid = self.order().map_or_else(plain, |order| order.legs(&self.0));
        let step = self.order().and_then(|order| order.held_leg_count(&self.0));
        let held = step.and_then(|_| Some(Action::decode(self.action_bytes())?.legs()));
        paid.iter().map_while(leg).chain(held.unwrap_or_default())
    }

    /// Whether it settles or releases a hold. The wallets that its legs debit have not signed it then.
    pub fn resolves(&self) -> bool {
        self.order().is_some_and(|order| order.resolves(&self.0))
    }

    /// Whether an issuer takes money with it.
    pub fn seizes(&self) -> bool {
        self.order().is_some_and(|order| order.seizes(&self.0))
    }

    /// Whether it is a payment or places a hold, so that the wallets that it debits have given it.
    pub fn spends(&self) -> bool {
        !self.resolves() && !self.seizes() && self.legs().next().is_some()
    }

    /// Whether it has a leg from or to this account.
    pub fn touches(&self, wallet: WalletId, currency: Currency) -> bool {
        self.legs().any(|leg| leg.touches(wallet, currency))
    }

    /// Whether it has a leg from this account.
    pub fn debits(&self, wallet: WalletId, currency: Currency) -> bool {
        self.legs().any(|leg| leg.from == wallet && leg.currency == currency)
    }

    /// Whether its action is of the kind that holds a governance entry, well formed or not.
    pub fn governs(&self) -> bool {
        Transfer::is_governing(&self.0)
    }

    /// How many plain transfers it counts as in quotas and limits. If it [governs](Self::governs),
    /// this decodes the entry, so its bytes must have been charged to their sender first.
    pub fn weight(&self) -> usize {
        Transfer::weigh(&self.0)
    }

    /// At least its weight, found without decoding anything. It is exact unless it governs.
    pub fn weight_bound(&self) -> usize {
        if self.governs() { self.0.len() / LEAST_BYTES_PER_WEIGHT } else { self.weight() }
    }

    /// Who must sign. There is at least one.
    pub fn signers(&self) -> impl ExactSizeIterator<Item = Signatory> + Clone {
        // In a plain transfer the sender's 32 bytes are both the wallet and the key.
        let (place, size) = self
            .order()
            .map_or((SENDER_AT..SENDER_AT + 32, 32), |order| (order.signers, order::SIGNER_BYTES));
        self.0[place].chunks_exact(size).map(move |signer| Signatory {
            wallet: WalletId(field(signer, 0)),
            key: WalletId(field(signer, size - 32)),
        })
    }

    /// Each signer with its Ed25519 signature.
    pub fn signatures(&self) -> impl Iterator<Item = (Signatory, [u8; SIGNATURE_BYTES])> {
        self.signers().zip(self.0[self.signed_bytes().len()..].as_chunks().0.iter().copied())
    }

    /// The signers whose places are still all zero.
    pub fn missing_signers(&self) -> impl Iterator<Item = Signatory> {
        self.signatures().filter(|(_, it)| *it == [0; SIGNATURE_BYTES]).map(|(signer, _)| signer)
    }

    /// The first signer's wallet. In a plain transfer, that is who pays.
    pub fn sender(&self) -> WalletId {
        WalletId(field(&self.0, self.order().map_or(SENDER_AT, |order| order.signers.start)))
    }

    /// The first signer's signature.
    pub fn signature(&self) -> [u8; SIGNATURE_BYTES] {
        field(&self.0, self.signed_bytes().len())
    }

    /// What tells it from an otherwise equal transfer.
    pub fn reference(&self) -> Reference {
        Reference(field(&self.0, self.order().map_or(REFERENCE_AT, |_| order::REFERENCE_AT)))
    }

    /// The latest block timestamp at which it can take effect.
    pub fn deadline(&self) -> Timestamp {
        let offset = self.order().map_or(DEADLINE_AT, |_| order::DEADLINE_AT);
        Timestamp(u64::from_le_bytes(field(&self.0, offset)))
    }

    /// Whether it has one of the tags that came with books. Its deadline then claims nothing.
    #[inline]
    pub fn needs_books(&self) -> bool {
        self.0.starts_with(&CLAIMING_TAG) || self.0.starts_with(&order::CLAIMING_TAG)
    }

    /// The keys that it claims, each with the wallet in whose book (B2).
    pub fn claims(&self) -> impl Iterator<Item = (WalletId, BookClaim)> + Clone {
        let key = self.reference();
        let own = self.plain_head().map(|head| (self.sender(), BookClaim { signer: 0, head, key }));
        let listed = self.order().map_or(&[][..], |order| order.claims(&self.0));
        own.into_iter().chain(listed.iter().map(BookClaim::from_bytes).map(|claim| {
            let signer = self.signers().nth(claim.signer.into()).expect("the layout was checked");
            (signer.wallet, claim)
        }))
    }

    /// The head with which a plain transfer claims its reference, if it does.
    #[inline]
    pub fn plain_head(&self) -> Option<Head> {
        self.0.starts_with(&CLAIMING_TAG).then(|| Head(field(&self.0, HEAD_AT)))
    }

    /// What its signers give as the text of its reference. Show [`Self::reference_text`] instead.
    pub fn text(&self) -> &[u8] {
        &self.0[self.order().map_or_else(|| self.plain_text(), |order| order.text)]
    }

    fn plain_text(&self) -> Range<usize> {
        plain_text(&self.0).expect("the layout was checked")
    }

    /// The signers' free text.
    pub fn memo(&self) -> &[u8] {
        let start = self.order().map_or_else(|| self.plain_text().end, |order| order.memo.start);
        &self.signed_bytes()[start..]
    }

    /// The memo as text if it is UTF-8, and otherwise as `0x` and hexadecimal digits.
    pub fn memo_text(&self) -> String {
        let memo = self.memo();
        str::from_utf8(memo).map_or_else(|_| format!("0x{}", hex::encode(memo)), str::to_owned)
    }

    /// Everything but the signatures.
    pub fn signed_bytes(&self) -> &[u8] {
        &self.0[..self.order().map_or(self.0.len() - SIGNATURE_BYTES, |order| order.memo.end)]
    }

    fn order(&self) -> Option<Layout> {
        layout_of(&self.0)
    }
}

#[inline]
fn layout_of(bytes: &[u8]) -> Option<Layout> {
    Layout::is_of(bytes).then(|| Layout::of(bytes))?
}

/// Where a plain transfer's text lies, if its size is there. The memo follows it.
#[inline]
fn plain_text(bytes: &[u8]) -> Option<Range<usize>> {
    match bytes.starts_with(&CLAIMING_TAG) {
        true => Some(TEXT_AT..TEXT_AT + usize::from(*bytes.get(TEXT_SIZE_AT)?)),
        false => Some(MEMO_AT..MEMO_AT),
    }
}

pub(crate) fn text_size(text: &[u8]) -> Result<u8, TransferError> {
    text.len().try_into().map_err(|_| TransferError::Malformed("a text has at most 255 bytes"))
}

/// `None` if the currency is not a code. A plain transfer holds its leg in these same bytes.
#[inline]
fn leg(bytes: &[u8; Leg::BYTES]) -> Option<Leg> {
    Some(Leg {
        from: WalletId(field(bytes, 0)),
        to: WalletId(field(bytes, 32)),
        currency: Currency::new(field(bytes, 64)).ok()?,
        amount: u64::from_le_bytes(field(bytes, 67)),
    })
}

#[inline]
pub(crate) fn field<const SIZE: usize>(bytes: &[u8], offset: usize) -> [u8; SIZE] {
    *bytes[offset..].first_chunk().expect("the length was checked first")
}

impl BorshSerialize for Transfer {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        self.0[..].serialize(writer)
    }
}

impl BorshDeserialize for Transfer {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        Self::parse(codec::read_bytes(reader)?.into()).map_err(codec::invalid)
    }
}

impl<B: Deref<Target = [u8]>> fmt::Debug for Transfer<B> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Transfer({:?})", self.id())
    }
}
