//! What a quorum of the members can change, and the configuration that results.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::error::{GovernanceError, unworkable};
use super::proof::{Applicant, Document, Ed25519Signature};
use crate::network::added_parameters;
use crate::{
    AddedParameter, Configuration, CurrencyRules, Digest, Parameters, PublicKey, Timestamp,
    WalletId, codec,
};

/// Any member can force a handover this often, and each pauses the network for up to 2 s (G5).
/// Only genesis can set less, which suits a test network.
const MIN_KEY_CHANGE_INTERVAL_MS: u32 = 10_000;

/// Announces the added parameters of the [`Change::SetParameters`] that follows. It is no change's tag.
const ADDED_MARKER: [u8; 1] = [0xff];

/// Changes to the network that take effect together, or not at all.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Amendment {
    /// One more than the number of amendments that the network has accepted (G2).
    pub number: u64,
    /// The hash of the last amendment that took effect, or of genesis.
    pub previous: Digest,
    /// It lapses unless it takes effect in a block dated no later than this.
    pub expiry: Timestamp,
    /// Made in this order. Without any, it only withdraws the amendment that is pending.
    #[borsh(serialize_with = "write_changes", deserialize_with = "read_changes")]
    pub changes: Vec<Change>,
}

impl Document for Amendment {
    const KIND: u8 = 1;
}

/// One part of an amendment. Members are named by their governance keys.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Change {
    /// Adds a member.
    Admit(Box<Applicant>),
    /// Removes a member.
    Remove(PublicKey),
    /// Gives a member another governance key.
    ReplaceGovernanceKey {
        /// The key that it has.
        member: PublicKey,
        /// The key that it gets.
        new_key: PublicKey,
    },
    /// Adds a currency.
    AddCurrency {
        /// Its issuer and rules.
        rules: CurrencyRules,
        /// The issuer's signature on `rules`. A wallet that is an issuer already needs none (G7).
        consent: Option<Ed25519Signature>,
    },
    /// Replaces both keys of an issuer. Its wallet id stays.
    ResetIssuer {
        /// Whose.
        issuer: WalletId,
        /// Its new signing key.
        signing_key: PublicKey,
        /// Its new recovery key.
        recovery_key: PublicKey,
    },
    /// Replaces the parameters.
    SetParameters(Parameters),
    /// Raises the version of the protocol to this.
    RaiseVersion(u32),
}

fn write_changes(changes: &[Change], writer: &mut impl Write) -> io::Result<()> {
    BorshSerialize::serialize(&(changes.len() as u32), writer)?;
    for change in changes {
        if let Change::SetParameters(Parameters { added, .. }) = change
            && !added.is_empty()
        {
            writer.write_all(&ADDED_MARKER)?;
            added_parameters::write_list(added, writer)?;
        }
        BorshSerialize::serialize(change, writer)?;
    }
    Ok(())
}

fn read_changes(reader: &mut impl Read) -> io::Result<Vec<Change>> {
    (0..u32::deserialize_reader(reader)?).map(|_| read_change(reader)).collect()
}

fn read_change(reader: &mut impl Read) -> io::Result<Change> {
    match codec::read_with_addition(reader, ADDED_MARKER, added_parameters::read_list)? {
        (None, change) => Ok(change),
        (Some(added), Change::SetParameters(first)) if !added.is_empty() => {
            Ok(Change::SetParameters(Parameters { added, ..first }))
        }
        _ => Err(codec::second_encoding()),
    }
}

impl Amendment {
    /// A parameter that it sets and the `present` validators cannot read, with the version that can.
    pub(super) fn parameter_unknown_to(
        &self,
        present: &Configuration,
    ) -> Option<(AddedParameter, u32)> {
        self.changes.iter().find_map(|change| {
            let Change::SetParameters(set) = change else { return None };
            let mut added = set.added.keys().map(|&it| (it, it.first_version()));
            added.find(|(_, version)| !present.has_reached(*version))
        })
    }

    /// Those whom it admits.
    pub fn applicants(&self) -> impl Iterator<Item = &Applicant> {
        self.changes.iter().filter_map(|change| match change {
            Change::Admit(applicant) => Some(&**applicant),
            _ => None,
        })
    }

    /// Whether it admits the member with this governance key.
    pub fn admits(&self, member: PublicKey) -> bool {
        self.applicants().any(|it| it.member.governance_key == member)
    }

    /// The configuration that it makes of `current`, not yet checked as a whole. Newcomers take the
    /// places of those who leave, so that as few members as possible change their index.
    pub fn applied_to(&self, current: &Configuration) -> Result<Configuration, GovernanceError> {
        let mut next = current.clone();
        let mut leavers = Vec::new();
        for change in &self.changes {
            change.make(&mut next, &mut leavers)?;
        }
        let mut newcomers = self.applicants().map(|it| it.member.clone());
        let places = next.validators.into_iter().enumerate();
        next.validators = places
            .filter_map(
                |(place, it)| if leavers.contains(&place) { newcomers.next() } else { Some(it) },
            )
            .collect();
        next.validators.extend(newcomers);
        Ok(next)
    }
}

impl Change {
    fn make(
        &self,
        next: &mut Configuration,
        leavers: &mut Vec<usize>,
    ) -> Result<(), GovernanceError> {
        let place_of = |key: PublicKey| {
            let place = next.validators.iter().position(|it| it.governance_key == key);
            place.filter(|it| !leavers.contains(it)).ok_or(GovernanceError::NotAMember(key))
        };
        match *self {
            Self::Admit(_) => {}
            Self::Remove(member) => leavers.push(place_of(member)?),
            Self::ReplaceGovernanceKey { member, new_key } => {
                let place = place_of(member)?;
                next.validators[place].governance_key = new_key;
            }
            Self::AddCurrency { rules, consent } => {
                if consent.is_none() && !next.is_issuer(rules.issuer) {
                    return Err(unworkable(format!(
                        "{} has not agreed to be an issuer",
                        rules.issuer
                    )));
                }
                next.currencies.push(rules);
            }
            Self::ResetIssuer { issuer, signing_key, recovery_key } => {
                if !next.is_issuer(issuer) {
                    return Err(unworkable(format!("{issuer} is not an issuer")));
                }
                if signing_key.is_weak() || signing_key == recovery_key {
                    return Err(unworkable("an issuer needs two sound keys that differ"));
                }
                let currencies = next.currencies.iter_mut().filter(|it| it.issuer == issuer);
                currencies.for_each(|rules| rules.recovery_key = recovery_key);
            }
            Self::SetParameters(ref parameters) => {
                let least_ms =
                    MIN_KEY_CHANGE_INTERVAL_MS.min(next.parameters.key_change_interval_ms);
                if parameters.key_change_interval_ms < least_ms {
                    return Err(unworkable(format!(
                        "key_change_interval_ms cannot be lowered to less than \
                         {MIN_KEY_CHANGE_INTERVAL_MS}: one member could then keep the network \
                         paused by changing its keys again and again"
                    )));
                }
                let states_limit =
                    |it: &Parameters| !crate::network::early::is_unstated(&it.max_new_accounts);
                if states_limit(&next.parameters) && !states_limit(parameters) {
                    return Err(unworkable("max_new_accounts is missing"));
                }
                if next.codes_history()
                    && !parameters.added.contains_key(&AddedParameter::CodeAfterMs)
                {
                    return Err(unworkable("code_after_ms is missing: coded history stays coded"));
                }
                let losses = next.accepted_losses();
                if parameters.get(AddedParameter::AcceptedLosses) != losses {
                    return Err(unworkable(format!(
                        "accepted_losses is {losses}, and no amendment changes it; draft this again"
                    )));
                }
                check_rooms(parameters, next)?;
                next.parameters = parameters.clone();
            }
            Self::RaiseVersion(version) => {
                if next.has_reached(version) {
                    return Err(unworkable(format!("the version is {} already", next.version)));
                }
                next.version = version;
            }
        }
        Ok(())
    }
}

/// No room may shrink (E20).
fn check_rooms(parameters: &Parameters, before: &Configuration) -> Result<(), GovernanceError> {
    let former = &before.parameters;
    if parameters.account_limit() < former.account_limit() {
        return Err(unworkable(
            "max_new_accounts cannot be lowered: accounts are never closed, so \
                         validators must keep the memory for them",
        ));
    }
    let after = Configuration { parameters: parameters.clone(), ..before.clone() };
    if before.settings_limit().is_some_and(|it| after.most_settings() < it) {
        return Err(unworkable("max_settings cannot be lowered: none is ever forgotten"));
    }
    let max_holds = |it: &Parameters| it.get(AddedParameter::MaxHolds);
    if max_holds(parameters) < max_holds(former) {
        return Err(unworkable("max_holds cannot be lowered: their table never shrinks"));
    }
    Ok(())
}
