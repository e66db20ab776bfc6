//! What a transfer asks the ledger to do, and who must sign for that.
//!
//! A new kind of log entry is a new variant of [`Action`], with its rules in [`Action::check`] and
//! its effect in the ledger. Batches, receipts and the API carry it without knowing the kind.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Committee, Currency, CurrencyRules, GovernanceEntry, PublicKey, TransferError, WalletId, amount,
};

/// One movement of money.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Leg {
    /// Who pays.
    pub from: WalletId,
    /// Who is paid.
    pub to: WalletId,
    /// In what.
    pub currency: Currency,
    /// How much, in the currency's minor units.
    #[serde(with = "amount")]
    pub amount: u64,
}

/// A key that signs a transfer, and the wallet for which it claims to. The ledger judges that claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Signatory {
    /// For whom it signs.
    pub wallet: WalletId,
    /// What the signature is checked against.
    pub key: PublicKey,
}

/// One of a wallet's settings, with its new value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Setting {
    /// The key that signs the wallet's payments.
    SigningKey(PublicKey),
    /// The key that can change any setting.
    RecoveryKey(PublicKey),
    /// Whether the wallet must sign the payments that credit it.
    Consent(bool),
}

/// What a transfer does. A variant's place in this list is its first byte, so new ones go last.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Action {
    /// Moves money. The legs apply in order, or none does.
    Pay {
        /// From 1 to [`Action::MAX_LEGS`].
        legs: Vec<Leg>,
    },
    /// Changes one of a wallet's settings.
    Change {
        /// Whose.
        wallet: WalletId,
        /// In what the wallet's first change locks its reserve.
        currency: Currency,
        /// The next number of the signer's role, from the wallet's settings.
        sequence: u64,
        /// What changes.
        setting: Setting,
    },
    /// An issuer freezes or thaws an account in its currency.
    Freeze {
        /// Whose account.
        wallet: WalletId,
        /// In what.
        currency: Currency,
        /// How many freezes and thaws the account has had before.
        sequence: u64,
        /// Whether it is to be frozen.
        frozen: bool,
    },
    /// Changes the network itself.
    Govern {
        /// How.
        entry: Box<GovernanceEntry>,
    },
}

impl Leg {
    pub(crate) const BYTES: usize = 75;

    /// Whether it debits or credits this account.
    pub fn touches(&self, wallet: WalletId, currency: Currency) -> bool {
        self.currency == currency && (self.from == wallet || self.to == wallet)
    }

    pub(crate) fn check(&self, committee: &Committee) -> Result<(), TransferError> {
        rules_of(self.currency, committee)?;
        if self.amount == 0 {
            return Err(TransferError::ZeroAmount);
        }
        check_strength([self.from, self.to])
    }
}

impl Signatory {
    /// A wallet that signs with its first key.
    pub fn first_key_of(wallet: WalletId) -> Self {
        Self { wallet, key: wallet }
    }
}

impl Setting {
    /// The key that it names. That key signs too, to prove that somebody holds it.
    pub fn new_key(self) -> Option<PublicKey> {
        match self {
            Self::SigningKey(key) | Self::RecoveryKey(key) => Some(key),
            Self::Consent(_) => None,
        }
    }
}

pub(crate) const MALFORMED: TransferError = TransferError::Malformed("unknown or malformed action");

impl Action {
    /// Reads the action that fills `bytes`.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let early = || Some(Self::Govern { entry: crate::early::decode_entry(bytes)?.into() });
        crate::codec::decode(bytes).ok().or_else(early)
    }

    /// The most legs in a payment.
    pub const MAX_LEGS: usize = 8;

    /// Checks all that needs no state: its fields, and that these are the signers that it needs.
    pub(crate) fn check(
        &self,
        signers: &[Signatory],
        committee: &Committee,
    ) -> Result<(), TransferError> {
        check_strength(signers.iter().flat_map(|signer| [signer.wallet, signer.key]))?;
        match *self {
            Self::Pay { ref legs } => check_payment(legs, signers, committee),
            Self::Change { wallet, currency, setting, .. } => {
                rules_of(currency, committee)?;
                check_strength(setting.new_key())?;
                let new_key = setting.new_key().map(|key| Signatory { wallet, key });
                check_signers(signers, wallet, new_key.as_slice())
            }
            Self::Freeze { wallet, currency, .. } => {
                check_strength([wallet])?;
                check_signers(signers, rules_of(currency, committee)?.issuer, &[])
            }
            Self::Govern { ref entry }
                if entry.is_early() && !committee.configuration().is_early() =>
            {
                Err(MALFORMED)
            }
            Self::Govern { ref entry } => entry.check(signers),
        }
    }
}

fn check_payment(
    legs: &[Leg],
    signers: &[Signatory],
    committee: &Committee,
) -> Result<(), TransferError> {
    if legs.is_empty() {
        return Err(TransferError::Malformed("a payment has no legs"));
    }
    if legs.len() > Action::MAX_LEGS {
        return Err(TransferError::TooManyLegs);
    }
    legs.iter().try_for_each(|leg| leg.check(committee))?;
    let signatures_of = |wallet| signers.iter().filter(|signer| signer.wallet == wallet).count();
    let is_party = |wallet| legs.iter().any(|leg| leg.from == wallet || leg.to == wallet);
    if legs.iter().any(|leg| signatures_of(leg.from) == 0) {
        Err(TransferError::MissingSignature)
    } else if signers.iter().any(|it| !is_party(it.wallet) || signatures_of(it.wallet) > 1) {
        Err(TransferError::SurplusSignature)
    } else {
        Ok(())
    }
}

/// The signers must be `first` with any key, then exactly `others`.
fn check_signers(
    signers: &[Signatory],
    first: WalletId,
    others: &[Signatory],
) -> Result<(), TransferError> {
    match signers {
        [signer, rest @ ..] if signer.wallet == first && rest == others => Ok(()),
        [signer, rest @ ..] if signer.wallet == first && rest.starts_with(others) => {
            Err(TransferError::SurplusSignature)
        }
        _ => Err(TransferError::MissingSignature),
    }
}

fn rules_of(currency: Currency, committee: &Committee) -> Result<&CurrencyRules, TransferError> {
    committee.currency(currency).ok_or(TransferError::UnknownCurrency(currency))
}

fn check_strength(keys: impl IntoIterator<Item = PublicKey>) -> Result<(), TransferError> {
    if keys.into_iter().any(|key| key.is_weak()) { Err(TransferError::WeakKey) } else { Ok(()) }
}
