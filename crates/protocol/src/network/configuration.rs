//! What is fixed for the length of one epoch.

use std::collections::BTreeSet;

use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};

use crate::network::parameters::USUAL_MAX_SETTINGS;
use crate::{
    AddedParameter, Committee, Currency, CurrencyRules, FIRST_VERSION, GenesisError, Member,
    Parameters, PublicKey, WalletId,
};

/// The most new accounts in all currencies together. The ledger numbers its accounts in 32 bits.
const MAX_NEW_ACCOUNTS: u64 = 2_000_000_000;

/// One epoch's members and rules. Genesis holds the first, and each handover the next.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Configuration {
    /// The version of the protocol.
    pub version: u32,
    /// The limits.
    #[borsh(serialize_with = "Parameters::write_all", deserialize_with = "Parameters::read_all")]
    pub parameters: Parameters,
    /// The currencies that the network carries.
    pub currencies: Vec<CurrencyRules>,
    /// The committee, in the order of their indices.
    pub validators: Vec<Member>,
}

impl Configuration {
    /// How many validators may crash or lie: f.
    pub fn max_faulty(&self) -> usize {
        (self.validators.len() - 1) / 3
    }

    /// See [`Committee::quorum`].
    pub fn quorum(&self) -> usize {
        (self.validators.len() + self.max_faulty()) / 2 + 1
    }

    /// The member with this governance key.
    pub fn member(&self, governance_key: PublicKey) -> Option<&Member> {
        self.validators.iter().find(|it| it.governance_key == governance_key)
    }

    /// Whether the wallet issues any currency.
    pub fn is_issuer(&self, wallet: WalletId) -> bool {
        self.currencies.iter().any(|rules| rules.issuer == wallet)
    }

    /// Whether only a credit from the currency's issuer opens an account in it (E34).
    pub fn issuer_opens(&self, currency: Currency) -> bool {
        self.parameters.get(AddedParameter::IssuerOpens(currency)) == 1
    }

    /// Whether the currency's issuer may take money from a frozen account (E35).
    pub fn issuer_seizes(&self, currency: Currency) -> bool {
        self.parameters.get(AddedParameter::IssuerSeizes(currency)) == 1
    }

    /// How many losses the members have accepted (G15). The handover that raises it ends the blocks
    /// that were kept: whatever a reader has seen after them is undone.
    pub fn accepted_losses(&self) -> u64 {
        self.parameters.get(AddedParameter::AcceptedLosses)
    }

    /// The most accounts that credits may ever open, in all currencies together (E20).
    pub fn most_new_accounts(&self) -> u64 {
        u64::from(self.parameters.account_limit()) * self.currencies.len() as u64
    }

    /// Each currency's room for settings (E20), if it has a limit. Without one, no bound on memory
    /// can count policies.
    pub fn settings_limit(&self) -> Option<u64> {
        let stated = self.parameters.added.get(&AddedParameter::MaxSettings).copied();
        stated.or(self.rules().own_places.then_some(USUAL_MAX_SETTINGS))
    }

    /// How many places for settings each currency has (E20).
    pub fn most_settings(&self) -> u64 {
        self.settings_limit().unwrap_or(AddedParameter::MaxSettings.default_value())
    }

    /// Checks that a network could run with it, and could amend it again (G5). The ceremony and
    /// every amendment are held to this. Only test networks make do with [`Self::check`].
    pub fn check_workable(&self) -> Result<(), GenesisError> {
        let safe = Parameters { added: [].into(), ..self.parameters.clone() };
        self.check_workable_after(&safe.with_safe_intervals())
    }

    /// The same, but it may keep the long intervals of `former`: a test network's machines may need
    /// them. They count in full in every other rule.
    pub(crate) fn check_workable_after(&self, former: &Parameters) -> Result<(), GenesisError> {
        self.check()?;
        let size = self.validators.len();
        self.parameters.check_room_to_amend(size, former).map_err(GenesisError::Invalid)
    }

    /// Checks every rule but the proofs of possession.
    pub fn check(&self) -> Result<(), GenesisError> {
        self.parameters.check()?;
        let (members, currencies) = (self.validators.iter(), self.currencies.iter());
        let ed25519_keys = members.clone().flat_map(|it| [it.link_key.0, it.governance_key.0]);
        let mut powers = self.parameters.added.keys().filter(|it| it.currency().is_some());
        let broken_rule = if !self.has_reached(FIRST_VERSION) {
            format!("the version must be at least {FIRST_VERSION}")
        } else if self.codes_history() && !self.rules().coding {
            "code_after_ms needs protocol version 5".into()
        } else if self.accepted_losses() > 0 && !self.rules().counted_losses {
            "accepted_losses needs protocol version 8".into()
        } else if let Some(power) = powers.clone().next().filter(|_| !self.rules().issuers_powers) {
            format!("{power} needs protocol version 7")
        } else if let Some(power) =
            powers.find(|it| currencies.clone().all(|rules| Some(rules.currency) != it.currency()))
        {
            format!("{power} names a currency that the network does not carry")
        } else if !(1..=Committee::MAX_SIZE).contains(&members.len()) {
            format!("there must be from 1 to {} validators", Committee::MAX_SIZE)
        } else if !distinct(members.clone().map(|it| it.public_key)) || !distinct(ed25519_keys) {
            "two validators share a key, or one key has two uses".into()
        } else if let Some(member) = members.clone().find(|it| it.governance_key.is_weak()) {
            format!("anyone could sign with the governance key of {}", member.name)
        } else if !distinct(currencies.clone().map(|rules| rules.currency)) {
            "a currency is listed twice".into()
        } else if crate::network::early::is_unstated(&self.parameters.max_new_accounts)
            && self.currencies.is_empty()
        {
            "max_new_accounts is missing".into()
        } else if self.most_new_accounts() > MAX_NEW_ACCOUNTS {
            format!("max_new_accounts times the currencies must be at most {MAX_NEW_ACCOUNTS}")
        } else if let Some(rule) =
            currencies.clone().find_map(|it| it.broken_rule(&self.currencies))
        {
            rule
        } else {
            return Ok(());
        };
        Err(GenesisError::Invalid(broken_rule))
    }
}

pub(crate) fn distinct<T: Ord>(mut items: impl Iterator<Item = T>) -> bool {
    let mut seen = BTreeSet::new();
    items.all(|item| seen.insert(item))
}
