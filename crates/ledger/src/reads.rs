//! Questions about the ledger. They see final blocks only (E11).

use tidewater_protocol::{
    Action, Balance, BlockResults, Currency, Digest, Height, HoldStatus, Position, Rejection,
    Settings, Signatory, Timestamp, Transfer, TransferId, WalletId,
};

use crate::accounts::{AccountNumber, Standing};
use crate::controls::Control;
use crate::holds::{Hold, HoldsBefore};
use crate::rules::is_signing_key;
use crate::table::RowNumber;
use crate::wallet_hash::WalletHash;
use crate::{Bucket, Ledger};

/// What the ledger knows about an id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sighting {
    /// The entry here has the id's fingerprint.
    At(Position),
    /// It is not in the log, but a later block may still put it there.
    NotYet,
    /// It is not in the log, and its deadline has passed.
    Never,
    /// Its bucket has left the ledger. The cut that sealed the bucket knows.
    Archived(Bucket),
}

impl Ledger {
    /// Looks for an id.
    pub fn sight(&self, id: &TransferId) -> Sighting {
        let bucket = Bucket::at(id.deadline());
        if bucket < Bucket::at(self.horizon.1) {
            return Sighting::Archived(bucket);
        }
        match self.seen.find(id) {
            Some(position) if position < self.head.next_position() => Sighting::At(position),
            _ if id.deadline() < self.head.timestamp => Sighting::Never,
            _ => Sighting::NotYet,
        }
    }

    /// Whether the wallet has an account.
    pub fn has_wallet(&self, wallet: &WalletId) -> bool {
        self.accounts.has_wallet(WalletHash::of(wallet), self.final_lengths().accounts)
    }

    /// Whether a signer has an account, or is the resolver of the open hold that the transfer ends.
    pub fn knows_sender(&self, transfer: &Transfer) -> bool {
        let is_resolver = || match transfer.action() {
            Ok(Action::Settle { terms, hold, .. } | Action::Release { terms, hold }) => {
                let memo = Digest::sha256(transfer.memo());
                // A tentative block may have ended it with this very transfer.
                terms.resolver == transfer.sender()
                    && self.is_open(&hold, self.head.height)
                    && self.holds.get(&hold).is_none_or(|hold| hold.has_terms(&terms, memo))
            }
            _ => false,
        };
        transfer.signers().any(|it| self.has_wallet(&it.wallet)) || is_resolver()
    }

    /// Whether the transfer ends a hold that is not open, and never will be.
    pub fn comes_after_its_hold(&self, transfer: &Transfer) -> bool {
        let Ok(Action::Settle { hold, .. } | Action::Release { hold, .. }) = transfer.action()
        else {
            return false;
        };
        self.sight(&hold) != Sighting::NotYet && !self.is_open(&hold, self.head.height)
    }

    /// Whether the transfer's keys are its wallets', as keys stand now (E17). They may be too few.
    pub fn is_authorized(&self, transfer: &Transfer) -> bool {
        let control = |wallet| self.control_of(&wallet, self.head.height);
        let may_pay = |signer: Signatory| is_signing_key(signer, control(signer.wallet));
        if transfer.plain_leg().is_none()
            && let Ok(Action::Change { wallet, setting, .. }) = transfer.action()
        {
            let (unchanged, signers) = (Control::new(wallet), Vec::from_iter(transfer.signers()));
            let role = control(wallet).unwrap_or(&unchanged).role_of(&signers, &setting);
            return role != Err(Rejection::WrongKey);
        }
        transfer.signers().all(may_pay)
    }

    /// The oldest height at which balances and settings can be read.
    pub fn horizon(&self) -> Height {
        self.horizon.0
    }

    /// If it has started too lately to read at every recent height: the time after which a block is recent.
    pub fn unreadable_since(&self) -> Option<Timestamp> {
        Some(self.head().timestamp - crate::ledger::RECENT_FOR).filter(|&it| it < self.horizon.1)
    }

    /// The account after the block at `height`, if that is final and recent, and the position of
    /// its latest movement by then.
    pub fn balance(
        &self,
        wallet: WalletId,
        currency: Currency,
        height: Height,
    ) -> Option<(Balance, Option<Position>)> {
        let BlockResults { timestamp, date, .. } = *self.results_at(height)?;
        let account = self.accounts.find(WalletHash::of(&wallet), currency);
        let Standing { balance, statement_end, count, .. } =
            account.map(|it| self.standing(it, height)).unwrap_or_default();
        let amount = account.map_or(0, |account| self.accounts.shown(account, balance));
        let latest = statement_end.0.checked_sub(1).map(Position);
        Some((Balance { wallet, currency, amount, count, height, timestamp, date }, latest))
    }

    /// The same for its debits alone. The position is that of the latest, or of a credit shortly
    /// after it (E23).
    pub fn debit_count(
        &self,
        wallet: WalletId,
        currency: Currency,
        height: Height,
    ) -> Option<(Balance, Option<Position>)> {
        let BlockResults { timestamp, date, .. } = *self.results_at(height)?;
        let account = self.accounts.find(WalletHash::of(&wallet), currency);
        let standing = account.map(|it| self.standing(it, height)).unwrap_or_default();
        let count = standing.debits;
        let near = (count > 0).then(|| standing.debits_end() - 1);
        Some((Balance { wallet, currency, amount: 0, count, height, timestamp, date }, near))
    }

    /// The position of the latest transfer that moved the wallet's money in this currency.
    pub fn latest_movement(&self, wallet: &WalletId, currency: Currency) -> Option<Position> {
        self.balance(*wallet, currency, self.head.height)?.1
    }

    /// Whether this key has any power over the wallet, after the last final block.
    pub fn is_present_key(&self, signer: tidewater_protocol::Signatory) -> bool {
        match self.control_of(&signer.wallet, self.head().height) {
            Some(it) if it.policy.is_some() => it.is_signing_key(signer.key),
            Some(it) => it.signing_key == signer.key || it.recovery_key == Some(signer.key),
            None => signer.wallet == signer.key,
        }
    }

    /// The wallet's settings after the block at `height`, if that is final and recent.
    pub fn settings(
        &self,
        wallet: WalletId,
        currency: Currency,
        height: Height,
    ) -> Option<Settings> {
        let timestamp = self.results_at(height)?.timestamp;
        let unchanged = Control::new(wallet);
        let control = self.control_of(&wallet, height).unwrap_or(&unchanged);
        let was_open = |&account: &AccountNumber| {
            account < self.accounts.opening_count || self.standing(account, height).count > 0
        };
        let account = self.accounts.find(WalletHash::of(&wallet), currency).filter(was_open);
        let freeze = control.freeze(currency);
        Some(Settings {
            wallet,
            currency,
            signing_key: control.signing_key,
            recovery_key: control.recovery_key,
            consent: control.consent,
            sequence: control.sequence,
            recovery_sequence: control.recovery_sequence,
            locked: account.map_or(0, |account| self.accounts.locked(account, Some(control))),
            frozen: freeze.is_frozen,
            freeze_sequence: freeze.sequence,
            height,
            timestamp,
            held: account.map_or(0, |account| self.held(account, height)),
            policy: control.policy.as_ref().map(|it| (*it.rules).clone()),
            spent_today: control
                .policy
                .as_ref()
                .map_or(0, |it| it.spent_today(currency, timestamp)),
        })
    }

    /// The balance of the currency's `issuer`, with all that is in circulation as its amount.
    pub fn supply(
        &self,
        issuer: WalletId,
        currency: Currency,
        height: Height,
    ) -> Option<(Balance, Option<Position>)> {
        let (balance, latest) = self.balance(issuer, currency, height)?;
        let account = self.accounts.find(WalletHash::of(&issuer), currency);
        let unissued = |it| self.standing(it, height).balance + self.held(it, height);
        let account = account.filter(|&account| self.accounts.is_issuer(account))?;
        Some((Balance { amount: u64::MAX - unissued(account), ..balance }, latest))
    }

    /// What a [`tidewater_protocol::FreezeStatus`] holds. It shows nothing of the account's money.
    pub fn freeze_status(
        &self,
        wallet: WalletId,
        currency: Currency,
        height: Height,
    ) -> Option<Balance> {
        let BlockResults { timestamp, date, .. } = *self.results_at(height)?;
        let freeze =
            self.control_of(&wallet, height).map(|it| it.freeze(currency)).unwrap_or_default();
        let (amount, count) = (freeze.is_frozen.into(), freeze.sequence);
        Some(Balance { wallet, currency, amount, count, height, timestamp, date })
    }

    /// Whether the hold was open after the block at `height`, if that is final and recent.
    pub fn hold_status(&self, id: TransferId, height: Height) -> Option<HoldStatus> {
        let timestamp = self.results_at(height)?.timestamp;
        Some(HoldStatus { id, open: self.is_open(&id, height), height, timestamp })
    }

    fn is_open(&self, id: &TransferId, height: Height) -> bool {
        let then = self.holds_since(height).find_map(|before| before.was_open.get(id).copied());
        then.unwrap_or_else(|| self.holds.get(id).is_some())
    }

    fn held(&self, account: AccountNumber, height: Height) -> u64 {
        let then = self.holds_since(height).find_map(|before| before.held.get(&account).copied());
        then.unwrap_or_else(|| self.holds.held(account))
    }

    pub(crate) fn hold(&self, row: RowNumber, height: Height) -> &Hold {
        let now = &self.holds.table[row];
        let undo_logs = self.recent.undo_logs_above(height, now.changes_end);
        undo_logs.fold(now, |hold, undo_log| undo_log.holds.rows.get(&row).unwrap_or(hold))
    }

    /// How each block above `height` found the holds, oldest first.
    fn holds_since(&self, height: Height) -> impl Iterator<Item = &HoldsBefore> {
        let blocks = (height.0 + 1..).map_while(|height| self.recent.at(Height(height)));
        blocks.map(|block| &block.undo_log.holds)
    }

    /// Those of the block at `height`, if that is final and recent.
    pub fn results_at(&self, height: Height) -> Option<&BlockResults> {
        let is_readable = (self.horizon.0..=self.head.height).contains(&height);
        is_readable.then(|| self.recent.at(height.next()).map_or(&self.head, |child| &child.parent))
    }

    pub(crate) fn standing(&self, account: AccountNumber, height: Height) -> Standing {
        self.standings(&[account], height)[0].1
    }

    /// How these accounts stood after the block at `height`, which must be recent. Ask for about a
    /// hundred at once.
    pub(crate) fn standings(
        &self,
        accounts: &[AccountNumber],
        height: Height,
    ) -> Vec<(AccountNumber, Standing)> {
        let rows = &self.accounts.rows;
        accounts.iter().for_each(|&account| rows.warm(account));
        let mut standings = Vec::from_iter(accounts.iter().map(|&it| (it, rows.standing(it))));
        if let Some(child) = self.recent.at(height.next()) {
            self.recent.wind_back(&mut standings, child.undo_log.first_position);
        }
        standings
    }

    pub(crate) fn control(&self, row: RowNumber, height: Height) -> &Control {
        let now = &self.controls.table[row];
        let undo_logs = self.recent.undo_logs_above(height, now.changes_end);
        undo_logs.fold(now, |control, undo_log| undo_log.control_before(row).unwrap_or(control))
    }

    fn control_of(&self, wallet: &WalletId, height: Height) -> Option<&Control> {
        self.controls.find(WalletHash::of(wallet)).map(|row| self.control(row, height))
    }
}
