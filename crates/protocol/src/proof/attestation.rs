//! What a validator signs, alone, when a client asks. The client gathers f+1.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::time::dated;
use crate::{
    Certified, Committee, Currency, Digest, Epoch, Governance, Height, Kind, Policy, PublicKey,
    Share, Signer, Statement, Threshold, Timestamp, TransferId, WalletId, amount, codec,
};

/// Each is a fact that every honest validator would report alike, and has the kind of its own name.
macro_rules! attestations {
    ($($name:ident),+) => {$(
        impl Statement for crate::$name {
            const KIND: Kind = Kind::$name;
            const THRESHOLD: Threshold = Threshold::OneHonest;
        }
    )+};
}

attestations!(Expired, LatestHeight, LatestGovernance);
attestations!(
    Balance,
    DebitCount,
    Supply,
    FreezeStatus,
    Settings,
    HoldStatus,
    BookStatus,
    SurveyStatus
);

/// One validator's signature for a client, who may not know yet which epoch has begun.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochShare {
    /// The signer's epoch.
    pub epoch: Epoch,
    /// The signer's index in that epoch, and its signature.
    #[serde(flatten)]
    pub share: Share,
}

impl EpochShare {
    /// Signs `statement` as a member of `committee`.
    pub fn sign(signer: &dyn Signer, committee: &Committee, statement: &impl Statement) -> Self {
        Self { epoch: committee.epoch(), share: signer.share(committee, statement) }
    }
}

/// An answer that f+1 validators of one epoch have signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, derive_more::Deref)]
pub struct Confirmed<S> {
    /// The signers' epoch.
    pub epoch: Epoch,
    /// The answer and its signatures.
    #[serde(flatten)]
    #[deref]
    pub certified: Certified<S>,
}

/// "I have executed past this transfer's deadline, I know every transfer in
/// the log over its whole lifetime, and it is not among them."
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Expired {
    /// Which transfer.
    pub id: TransferId,
}

/// "After the block at this height, this wallet held this much."
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[derive(Serialize, Deserialize)]
pub struct Balance {
    /// Whose.
    pub wallet: WalletId,
    /// In what.
    pub currency: Currency,
    /// In minor units, reserves included.
    #[serde(with = "amount")]
    pub amount: u64,
    /// How many applied transfers have had a leg from or to the account. Two counts prove a
    /// statement complete.
    pub count: u64,
    /// As of which block.
    pub height: Height,
    /// That block's time.
    pub timestamp: Timestamp,
    /// The block's date, if the ledger's time was ahead of the clocks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub date: Option<Timestamp>,
}

dated!(Balance, [wallet, currency, amount, count, height], []);

/// "After the block at this height, `count` applied transfers had a leg from this account" (E23).
/// Its `amount` is always 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize)]
pub struct DebitCount(pub Balance);

/// "After I had received this challenge, I made sure that I was up to date, and had this height."
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct LatestHeight {
    /// The client's random choice, so that no older answer can be played back.
    pub challenge: Digest,
    /// The last block that the signer had executed.
    pub height: Height,
}

/// "After I had received this challenge, I made sure that I was up to date, and this was in force
/// and pending."
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct LatestGovernance {
    /// The client's random choice, so that no older answer can be played back.
    pub challenge: Digest,
    /// SHA-256 of the state's encoding.
    pub state: Digest,
}

impl LatestGovernance {
    /// The answer to `challenge` in this state.
    pub fn new(challenge: Digest, state: &Governance) -> Self {
        Self { challenge, state: Digest::sha256(&codec::encode(state)) }
    }
}

/// "After the block at this height, this wallet had these settings."
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Settings {
    /// Whose.
    pub wallet: WalletId,
    /// Which of its accounts the amounts and the freeze are about.
    pub currency: Currency,
    /// The key that signs its payments.
    pub signing_key: PublicKey,
    /// The key that can change any setting.
    pub recovery_key: Option<PublicKey>,
    /// Whether it must sign the payments that credit it.
    pub consent: bool,
    /// The number that the next change by its signing key must carry.
    pub sequence: u64,
    /// The number that the next change by its recovery key must carry.
    pub recovery_sequence: u64,
    /// The part of the balance that is reserves, and cannot be spent.
    #[serde(with = "amount")]
    pub locked: u64,
    /// Whether the issuer has frozen the account.
    pub frozen: bool,
    /// How many freezes and thaws the account has had.
    pub freeze_sequence: u64,
    /// As of which block.
    pub height: Height,
    /// That block's time.
    pub timestamp: Timestamp,
    /// What the account has in open holds. That is not part of its balance.
    #[serde(default, with = "amount")]
    pub held: u64,
    /// The keys that act in place of the signing key and the recovery key.
    pub policy: Option<Policy>,
    /// How much of the policy's daily limit has been used on that block's day.
    #[serde(default, with = "amount")]
    pub spent_today: u64,
}

/// A wallet without holds or a policy has the bytes of version 3, which older clients verify.
impl BorshSerialize for Settings {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        let keys = (self.wallet, self.currency, self.signing_key, self.recovery_key, self.consent);
        let numbers = (self.sequence, self.recovery_sequence, self.locked);
        let (freeze, block) = ((self.frozen, self.freeze_sequence), (self.height, self.timestamp));
        BorshSerialize::serialize(&(keys, numbers, freeze, block), writer)?;
        match (self.held, &self.policy, self.spent_today) {
            (0, None, 0) => Ok(()),
            more => BorshSerialize::serialize(&more, writer),
        }
    }
}

/// "After the block at this height, `amount` of this currency was in circulation." The rest is the
/// balance of its issuer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, Serialize, Deserialize)]
pub struct Supply(pub Balance);

/// "After the block at this height, the account had had `count` freezes and thaws." Its `amount` is 1
/// if it was frozen, or else 0. That is all that an issuer may read of another's account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, Serialize, Deserialize)]
pub struct FreezeStatus(pub Balance);

impl FreezeStatus {
    /// Whether the account was frozen.
    pub fn is_frozen(&self) -> bool {
        self.0.amount != 0
    }
}

/// "After the block at this height, this hold was open, or was not."
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, Serialize, Deserialize)]
pub struct HoldStatus {
    /// The order that placed it.
    pub id: TransferId,
    /// False if it has been settled or released, or was never placed.
    pub open: bool,
    /// As of which block.
    pub height: Height,
    /// That block's time.
    pub timestamp: Timestamp,
}
