//! Who controls each wallet: its keys, its consent to credits, and its frozen accounts.
//!
//! A wallet has a row here only once something about it has changed. Without one, its id is its
//! signing key. Rows are never removed, or a stolen first key would regain the wallet (E17).

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::num::NonZeroU16;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{
    Currency, CurrencyRules, Position, PublicKey, Rejection, Setting, Signatory, WalletId,
};

use crate::policy::PolicyState;
use crate::table::{Row, RowNumber, Table};
use crate::wallet_hash::WalletHash;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Control {
    pub wallet: WalletHash,
    pub signing_key: PublicKey,
    pub recovery_key: Option<PublicKey>,
    pub consent: bool,
    /// While there is one, the two keys above have no power (E28).
    pub policy: Option<Box<PolicyState>>,
    /// How many changes there have been, by either role. It is never below `recovery_sequence`.
    pub sequence: u64,
    pub recovery_sequence: u64,
    /// The account in which the wallet's first change locked a reserve.
    pub reserve_currency: Option<Currency>,
    /// The account in which it has locked reserves for resolvers' books, and how many (B6).
    pub book_reserves: Option<(Currency, NonZeroU16)>,
    /// One for each of its accounts that has ever been frozen or thawed.
    pub freezes: Vec<(Currency, Freeze)>,
    /// One past the position of the latest order that changed this row, or zero.
    pub changes_end: Position,
}

/// The largest policy makes a row so many times as large.
const POLICY_PLACES: u64 = 4;
/// A bit beside that of `consent`, so that a row without a policy has the bytes of version 3.
const HAS_POLICY: u8 = 2;
/// The same for reserves for books.
const HAS_BOOK_RESERVES: u8 = 4;

impl BorshSerialize for Control {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let flags = u8::from(self.consent)
            | self.policy.as_ref().map_or(0, |_| HAS_POLICY)
            | self.book_reserves.map_or(0, |_| HAS_BOOK_RESERVES);
        (self.wallet, self.signing_key, self.recovery_key, flags).serialize(writer)?;
        (self.sequence, self.recovery_sequence, self.reserve_currency).serialize(writer)?;
        (&self.freezes, self.changes_end).serialize(writer)?;
        self.policy.iter().try_for_each(|policy| policy.serialize(writer))?;
        self.book_reserves.iter().try_for_each(|it| it.serialize(writer))
    }
}

impl BorshDeserialize for Control {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (wallet, signing_key, recovery_key, flags) =
            <(_, _, _, u8)>::deserialize_reader(reader)?;
        let (sequence, recovery_sequence, reserve_currency, freezes, changes_end) =
            BorshDeserialize::deserialize_reader(reader)?;
        let policy = (flags & HAS_POLICY != 0).then(|| PolicyState::deserialize_reader(reader));
        let policy = policy.transpose()?.map(Box::new);
        let book_reserves =
            (flags & HAS_BOOK_RESERVES != 0).then(|| BorshDeserialize::deserialize_reader(reader));
        Ok(Self {
            wallet,
            signing_key,
            recovery_key,
            consent: flags & 1 == 1,
            policy,
            sequence,
            recovery_sequence,
            reserve_currency,
            book_reserves: book_reserves.transpose()?,
            freezes,
            changes_end,
        })
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Freeze {
    pub is_frozen: bool,
    pub sequence: u64,
}

/// In which role a key changes a setting.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    Signing,
    Recovery,
    /// Enough of a policy's keys.
    Threshold,
}

impl Control {
    /// How every wallet begins.
    pub fn new(wallet: WalletId) -> Self {
        Self {
            wallet: WalletHash::of(&wallet),
            signing_key: wallet,
            recovery_key: None,
            consent: false,
            policy: None,
            sequence: 0,
            recovery_sequence: 0,
            reserve_currency: None,
            book_reserves: None,
            freezes: Vec::new(),
            changes_end: Position(0),
        }
    }

    /// Whether `key` signs the wallet's payments, alone or with others.
    #[inline]
    pub fn is_signing_key(&self, key: PublicKey) -> bool {
        self.policy.as_ref().map_or(key == self.signing_key, |it| it.rules.keys.contains(&key))
    }

    /// The role in which a change's `signers` may make it, if they may (E17, E28).
    pub fn role_of(&self, signers: &[Signatory], setting: &Setting) -> Result<Role, Rejection> {
        let (Signatory { wallet, key }, approvers) = (signers[0], setting.approvers(signers));
        let is_new = |key| matches!(setting, Setting::Policy(Some(it)) if it.keys.contains(key));
        if let Some(policy) = &self.policy {
            let approvals = policy.approvals(wallet, approvers);
            if approvals == 0
                || !approvers.iter().all(|it| self.is_signing_key(it.key) || is_new(&it.key))
            {
                return Err(Rejection::WrongKey);
            }
            policy.check_threshold(approvals)?;
            // Such a key would have no power, and the one that it seemed to replace would keep its own.
            return setting.new_key().map_or(Ok(Role::Threshold), |_| Err(Rejection::WrongKey));
        }
        let displaces_recovery_key = self.recovery_key.is_some()
            && matches!(setting, Setting::RecoveryKey(_) | Setting::Policy(_));
        if !approvers.iter().skip(1).all(|it| is_new(&it.key)) {
            Err(Rejection::WrongKey)
        } else if self.recovery_key == Some(key) {
            Ok(Role::Recovery)
        } else if self.signing_key == key && !displaces_recovery_key {
            Ok(Role::Signing)
        } else {
            Err(Rejection::WrongKey)
        }
    }

    /// The number that the role's next change must carry.
    pub fn next_sequence(&self, role: Role) -> u64 {
        match role {
            Role::Signing | Role::Threshold => self.sequence,
            Role::Recovery => self.recovery_sequence,
        }
    }

    /// Makes a change, and so voids the orders that it must not be undone by (E17). An order does not
    /// say in which role it was signed, so no key may meet one of its numbers again in the other.
    pub fn change(&mut self, role: Role, first_signer: PublicKey, setting: &Setting) {
        let is_first = self.sequence == 0;
        self.sequence += 1;
        self.recovery_sequence += u64::from(role == Role::Recovery);
        if role == Role::Threshold || matches!(setting, Setting::Policy(_)) {
            self.recovery_sequence = self.sequence;
        }
        match *setting {
            // Nobody has had a reason to guard the former keys, so they never come back (E28).
            Setting::Policy(None) if role == Role::Threshold => {
                (self.policy, self.signing_key, self.recovery_key) = (None, first_signer, None);
            }
            Setting::Policy(ref policy) => self.policy = policy.clone().map(PolicyState::new),
            Setting::SigningKey(key) => self.signing_key = key,
            Setting::Consent(consent) => self.consent = consent,
            Setting::RecoveryKey(key) => {
                self.recovery_key = Some(key);
                // Until the first change, only the wallet's first key can have been the signing key.
                if !is_first || WalletHash::of(&key) == self.wallet {
                    self.recovery_sequence = self.sequence;
                }
            }
        }
    }

    /// Replaces both keys and any policy by an amendment, and voids the orders of both roles (E17).
    pub fn reset(&mut self, signing_key: PublicKey, recovery_key: PublicKey) {
        (self.signing_key, self.recovery_key) = (signing_key, Some(recovery_key));
        self.policy = None;
        self.sequence += 1;
        self.recovery_sequence = self.sequence;
    }

    /// Early builds left both numbers as they were `before`, but for that of the role that had signed.
    pub fn count_as_early(&mut self, before: (u64, u64), signer: Option<Role>) {
        self.sequence = before.0 + u64::from(signer == Some(Role::Signing));
        self.recovery_sequence = before.1 + u64::from(signer == Some(Role::Recovery));
    }

    /// Whether its owner, or genesis, has ever given it a setting. A freeze is not one.
    pub fn has_settings(&self) -> bool {
        self.sequence > 0 || self.recovery_key.is_some()
    }

    /// How many places its settings take in the room of its reserve's currency (E20).
    pub fn places(&self) -> u64 {
        self.reserve_currency.map_or(0, |_| self.policy.as_ref().map_or(1, |_| POLICY_PLACES))
    }

    /// How many reserves it locks in this currency, beyond that of the account.
    #[inline]
    pub fn reserves_in(&self, currency: Currency) -> u64 {
        let for_books = self.book_reserves.filter(|(it, _)| *it == currency);
        u64::from(self.reserve_currency == Some(currency))
            + for_books.map_or(0, |(_, count)| count.get().into())
    }

    pub fn freeze(&self, currency: Currency) -> Freeze {
        self.freezes.iter().find(|(it, _)| *it == currency).map(|(_, it)| *it).unwrap_or_default()
    }

    pub fn set_freeze(&mut self, currency: Currency, freeze: Freeze) {
        self.freezes.retain(|(it, _)| *it != currency);
        self.freezes.reserve_exact(1);
        self.freezes.push((currency, freeze));
    }
}

impl Row for Control {
    type Key = WalletHash;

    fn key(&self) -> &WalletHash {
        &self.wallet
    }
}

#[derive(Clone)]
pub(crate) struct Controls {
    /// A row that a wallet may have changed is replaced with [`Self::replace`].
    pub table: Table<Control, 256>,
    counts: BTreeMap<Currency, Counts>,
}

/// What takes up a currency's room for settings (E20).
#[derive(Clone, Copy, Default)]
pub(crate) struct Counts {
    /// The places of the wallets whose first change locked its reserve.
    pub settings: u64,
    /// Its accounts that have ever been frozen or thawed.
    pub freezes: u64,
}

fn count(counts: &mut BTreeMap<Currency, Counts>, control: &Control, step: i64) {
    let add = |count: &mut u64, places| *count = count.strict_add_signed(step * places as i64);
    if let Some(currency) = control.reserve_currency {
        add(&mut counts.entry(currency).or_default().settings, control.places());
    }
    control.freezes.iter().for_each(|&(it, _)| add(&mut counts.entry(it).or_default().freezes, 1));
}

impl Controls {
    /// Genesis names each issuer's recovery key.
    pub fn new(currencies: &[CurrencyRules]) -> Self {
        let mut controls = Self::from_rows(Vec::new());
        for rules in currencies {
            let row = controls.find_or_add(&Control::new(rules.issuer));
            controls.table[row].recovery_key = Some(rules.recovery_key);
        }
        controls
    }

    pub fn from_rows(rows: Vec<Control>) -> Self {
        let mut counts = BTreeMap::new();
        rows.iter().for_each(|control| count(&mut counts, control, 1));
        Self { table: Table::of(rows), counts }
    }

    pub fn counts(&self, currency: Currency) -> Counts {
        self.counts.get(&currency).copied().unwrap_or_default()
    }

    /// Gives what the row held before.
    pub fn replace(&mut self, row: RowNumber, control: Control) -> Control {
        count(&mut self.counts, &control, 1);
        count(&mut self.counts, &self.table[row], -1);
        std::mem::replace(&mut self.table[row], control)
    }

    #[inline]
    pub fn find(&self, wallet: WalletHash) -> Option<RowNumber> {
        self.table.find(&wallet, |_| true)
    }

    /// The row of this control's wallet. If it has none, the control becomes that row.
    pub fn find_or_add(&mut self, control: &Control) -> RowNumber {
        self.find(control.wallet).unwrap_or_else(|| {
            count(&mut self.counts, control, 1);
            self.table.push(control.clone())
        })
    }

    #[inline]
    pub fn get(&self, wallet: WalletHash) -> Option<&Control> {
        self.find(wallet).map(|row| &self.table[row])
    }

    /// A copy to change, so that a rejected order leaves the table as it was.
    pub fn copy_of(&self, wallet: WalletId) -> Control {
        self.get(WalletHash::of(&wallet)).cloned().unwrap_or_else(|| Control::new(wallet))
    }
}
