//! What a transfer asks the ledger to do, and who must sign for that.
//!
//! A new kind of log entry is a new variant of [`Action`], with its rules in [`Action::check`] and
//! its effect in the ledger. Batches, receipts and the API carry it without knowing the kind.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    BookClaim, Committee, Currency, CurrencyRules, GovernanceEntry, HoldTerms, Policy, PublicKey,
    Secret, Timestamp, TransferError, TransferId, WalletId, amount,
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
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Setting {
    /// The key that signs the wallet's payments.
    SigningKey(PublicKey),
    /// The key that can change any setting.
    RecoveryKey(PublicKey),
    /// Whether the wallet must sign the payments that credit it.
    Consent(bool),
    /// The keys that act in place of those two. `None` leaves the order's first signer as the only key.
    Policy(Option<Policy>),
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
    /// Takes money from its senders, and keeps it until it is settled or released.
    Hold {
        /// What, for whom, and who decides.
        terms: Box<HoldTerms>,
    },
    /// The resolver pays a hold out, in whole or in part. The rest goes back.
    Settle {
        /// The same as when it was placed.
        terms: Box<HoldTerms>,
        /// The order that placed it.
        hold: TransferId,
        /// What each leg pays.
        #[serde(with = "amount::list")]
        amounts: Vec<u64>,
        /// If the hold has a lock.
        secret: Option<Secret>,
    },
    /// Gives all of a hold back.
    Release {
        /// The same as when it was placed.
        terms: Box<HoldTerms>,
        /// The order that placed it.
        hold: TransferId,
    },
    /// Uses up the keys that its order claims, unpaid (B7).
    Note,
    /// An issuer takes money from a frozen account, and so redeems it (E35).
    Seize {
        /// From that account to the issuer.
        leg: Leg,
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
    pub fn new_key(&self) -> Option<PublicKey> {
        match *self {
            Self::SigningKey(key) | Self::RecoveryKey(key) => Some(key),
            Self::Consent(_) | Self::Policy(_) => None,
        }
    }

    /// The signers of a change to it, but for the new key that comes last.
    pub fn approvers<'a>(&self, signers: &'a [Signatory]) -> &'a [Signatory] {
        &signers[..signers.len().saturating_sub(self.new_key().iter().len())]
    }
}

pub(crate) const MALFORMED: TransferError = TransferError::Malformed("unknown or malformed action");

impl Action {
    /// Reads the action that fills `bytes`.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let early =
            || Some(Self::Govern { entry: crate::network::early::decode_entry(bytes)?.into() });
        crate::codec::decode(bytes).ok().or_else(early)
    }

    /// The most legs in a payment.
    pub const MAX_LEGS: usize = 8;

    /// Checks all that needs no state: its fields, and that these are the signers that it needs.
    pub fn check(
        &self,
        signers: &[Signatory],
        deadline: Timestamp,
        committee: &Committee,
    ) -> Result<(), TransferError> {
        self.check_with(signers, None, deadline, committee)
    }

    /// The same. An order has `claims`, if only none, if it has the tag that came with books.
    pub(crate) fn check_with(
        &self,
        signers: &[Signatory],
        claims: Option<&[BookClaim]>,
        deadline: Timestamp,
        committee: &Committee,
    ) -> Result<(), TransferError> {
        let listed = claims.unwrap_or_default();
        BookClaim::check_all(listed, signers)?;
        // A wallet may sign only to claim (B2), as a group key did before (E32).
        let is_claimant =
            |it| listed.iter().any(|claim| signers[claim.signer as usize].wallet == it);
        let parties = |legs| match claims {
            Some(_) => signers,
            None => without_group_key(legs, signers, deadline, committee),
        };
        check_strength(signers.iter().flat_map(|signer| [signer.wallet, signer.key]))?;
        let is_policy = matches!(self, Self::Change { setting: Setting::Policy(_), .. });
        if (is_policy || self.terms().is_some()) && !committee.configuration().rules().holds {
            return Err(TransferError::Malformed("holds and policies need protocol version 4"));
        }
        if let Some(terms) = self.terms() {
            check_legs(&terms.legs, committee)?;
            check_strength([terms.resolver])?;
        }
        match *self {
            Self::Pay { ref legs } => {
                check_legs(legs, committee)?;
                check_parties(legs, parties(legs), is_claimant, committee)
            }
            Self::Change { wallet, currency, ref setting, .. } => {
                rules_of(currency, committee)?;
                check_change(wallet, setting, signers, committee)
            }
            Self::Freeze { wallet, currency, .. } => {
                check_strength([wallet])?;
                check_sole_party(rules_of(currency, committee)?.issuer, signers, committee)
            }
            Self::Seize { leg } => {
                leg.check(committee)?;
                let issuer = rules_of(leg.currency, committee)?.issuer;
                if !committee.configuration().issuer_seizes(leg.currency) {
                    return Err(TransferError::Malformed("this currency allows no seizure"));
                }
                if leg.to != issuer || leg.from == issuer {
                    return Err(TransferError::Malformed(
                        "a seizure moves another's money to the issuer",
                    ));
                }
                check_sole_party(issuer, signers, committee)
            }
            Self::Govern { .. } if claims.is_some() => {
                Err(TransferError::Malformed("a governance entry has no claim and no text"))
            }
            Self::Govern { ref entry } if !entry.is_known_to(committee.configuration()) => {
                Err(MALFORMED)
            }
            Self::Govern { ref entry } => entry.check(signers),
            Self::Hold { ref terms } if terms.expiry > deadline + HoldTerms::MAX_LIFE => {
                Err(TransferError::Malformed("a hold lasts 30 days at most"))
            }
            Self::Hold { ref terms } => {
                check_parties(&terms.legs, parties(&terms.legs), is_claimant, committee)
            }
            Self::Settle { ref terms, ref amounts, secret, .. } => {
                terms.check_settlement(amounts, secret)?;
                check_resolver(terms.resolver, parties(&terms.legs), is_claimant, committee)
            }
            Self::Release { .. } => {
                check_resolver(signers[0].wallet, signers, is_claimant, committee)
            }
            Self::Note if listed.is_empty() => {
                Err(TransferError::Malformed("a note needs a claim"))
            }
            Self::Note => check_signers([], is_claimant, signers, committee),
        }
    }
}

fn check_legs(legs: &[Leg], committee: &Committee) -> Result<(), TransferError> {
    if legs.is_empty() {
        return Err(TransferError::Malformed("a payment has no legs"));
    }
    if legs.len() > Action::MAX_LEGS {
        return Err(TransferError::TooManyLegs);
    }
    legs.iter().try_for_each(|leg| leg.check(committee))
}

/// Every debited wallet must sign, and any credited or claiming one may.
fn check_parties(
    legs: &[Leg],
    signers: &[Signatory],
    is_claimant: impl Fn(WalletId) -> bool,
    committee: &Committee,
) -> Result<(), TransferError> {
    let is_party = |wallet| legs.iter().any(|leg| leg.from == wallet || leg.to == wallet);
    let may_sign = |wallet| is_party(wallet) || is_claimant(wallet);
    check_signers(legs.iter().map(|leg| leg.from), may_sign, signers, committee)
}

/// The wallet that ends a hold signs first, and claiming ones may follow.
fn check_resolver(
    wallet: WalletId,
    signers: &[Signatory],
    is_claimant: impl Fn(WalletId) -> bool,
    committee: &Committee,
) -> Result<(), TransferError> {
    check_signers([wallet], |it| it == wallet || is_claimant(it), signers, committee)?;
    let is_first = signers[0].wallet == wallet;
    is_first.then_some(()).ok_or(TransferError::Malformed("the resolver signs first"))
}

fn without_group_key<'a>(
    legs: &[Leg],
    signers: &'a [Signatory],
    deadline: Timestamp,
    committee: &Committee,
) -> &'a [Signatory] {
    let has_one = committee.configuration().claims_widely(deadline)
        && Signatory::group_key(signers, legs).is_some();
    &signers[..signers.len() - usize::from(has_one)]
}

fn check_sole_party(
    wallet: WalletId,
    signers: &[Signatory],
    committee: &Committee,
) -> Result<(), TransferError> {
    check_signers([wallet], |it| it == wallet, signers, committee)
}

/// No key signs twice for one wallet, or it would count twice towards a threshold.
fn check_signers(
    needed: impl IntoIterator<Item = WalletId>,
    may_sign: impl Fn(WalletId) -> bool,
    signers: &[Signatory],
    committee: &Committee,
) -> Result<(), TransferError> {
    let has_policies = committee.configuration().rules().holds;
    let is_surplus = |(index, signer): (usize, &Signatory)| {
        let mut earlier = signers[..index].iter().filter(|it| it.wallet == signer.wallet);
        !may_sign(signer.wallet) || earlier.any(|it| it.key == signer.key || !has_policies)
    };
    if needed.into_iter().any(|wallet| signers.iter().all(|signer| signer.wallet != wallet)) {
        Err(TransferError::MissingSignature)
    } else if signers.iter().enumerate().any(is_surplus) {
        Err(TransferError::SurplusSignature)
    } else {
        Ok(())
    }
}

/// New keys sign too, to prove that the wallet can still be used.
fn check_change(
    wallet: WalletId,
    setting: &Setting,
    signers: &[Signatory],
    committee: &Committee,
) -> Result<(), TransferError> {
    check_strength(setting.new_key())?;
    let is_proven = if let Setting::Policy(Some(policy)) = setting {
        policy.check(committee)?;
        signers.iter().filter(|it| policy.keys.contains(&it.key)).count() >= policy.threshold.into()
    } else {
        setting.new_key().is_none_or(|key| signers.last() == Some(&Signatory { wallet, key }))
    };
    if !is_proven {
        return Err(TransferError::MissingSignature);
    }
    check_sole_party(wallet, setting.approvers(signers), committee)
}

pub(crate) fn rules_of(
    currency: Currency,
    committee: &Committee,
) -> Result<&CurrencyRules, TransferError> {
    committee.currency(currency).ok_or(TransferError::UnknownCurrency(currency))
}

pub(crate) fn check_strength(
    keys: impl IntoIterator<Item = PublicKey>,
) -> Result<(), TransferError> {
    if keys.into_iter().any(|key| key.is_weak()) { Err(TransferError::WeakKey) } else { Ok(()) }
}
