//! The rules of money and of authority, one transfer at a time, as plainly as they can be put.

use std::time::Duration;

use hashbrown::HashMap;
use tidewater_protocol::Rejection::*;
use tidewater_protocol::{
    Action, AddedParameter, Balance, Change, Committee, Currency, CurrencyRules, Governance,
    GovernanceEntry, Handover, Leg, OpeningBalances, Outcome, PublicKey, Reference, Rejection,
    Setting, Settings, Signatory, Timestamp, Transfer, WalletId,
};

type AccountId = (WalletId, Currency);

#[derive(Clone, Copy, Default)]
struct Account {
    /// Always 0 for an issuer: it mints and redeems.
    balance: u64,
    locked: u64,
    count: u64,
    is_frozen: bool,
    freezes: u64,
}

#[derive(Clone, Copy)]
struct Wallet {
    signing_key: PublicKey,
    recovery_key: Option<PublicKey>,
    consent: bool,
    sequence: u64,
    recovery_sequence: u64,
}

/// Wallets for which credits had opened an account in each of genesis's currencies, before the log.
pub struct EarlierAccounts {
    /// How many there are.
    pub wallets: u32,
    /// What each account holds at first.
    pub balance: u64,
    /// Whether a wallet is one of them.
    pub has: Box<dyn Fn(WalletId) -> bool + Send + Sync>,
}

/// Who holds what, and who may spend it.
pub(crate) struct Replay {
    /// The validators' own code, unlike the rest. Its tests are in the ledger.
    governance: Governance,
    accounts: HashMap<AccountId, Account>,
    /// With the currencies of genesis. Those that the log has touched are in `accounts` too.
    earlier: Option<(EarlierAccounts, Vec<CurrencyRules>)>,
    /// Those that have had a setting.
    wallets: HashMap<WalletId, Wallet>,
    /// All that has been issued. Wider than a balance, so that an overflow can be seen.
    totals: HashMap<Currency, u128>,
    /// How many accounts credits have opened.
    opened: HashMap<Currency, usize>,
    /// How many wallets have locked a reserve for settings, and how many accounts have had a freeze.
    with_settings: HashMap<Currency, u64>,
    with_freezes: HashMap<Currency, u64>,
    /// Until when each claim on a reference holds.
    claims: HashMap<(WalletId, Reference), Timestamp>,
    /// Until when a limit on deadlines that was lowered still counts.
    honoured_until: Timestamp,
}

/// What a payment has done so far. It is kept only if every leg passes.
#[derive(Default)]
struct Draft {
    accounts: Vec<(AccountId, Account)>,
    issued: Vec<(Currency, i128)>,
    opened: Vec<Currency>,
}

/// The leg that fails, and every reason that is true of it.
type Failure = (u8, Vec<Rejection>);

fn unless_any<const N: usize>(leg: u8, faults: [(bool, Rejection); N]) -> Result<(), Failure> {
    let reasons: Vec<_> = faults.into_iter().filter(|it| it.0).map(|it| it.1).collect();
    if reasons.is_empty() { Ok(()) } else { Err((leg, reasons)) }
}

impl Replay {
    pub fn new(committee: &Committee, opening: &OpeningBalances) -> Self {
        let accounts = HashMap::with_capacity(opening.iter().len());
        let governance = Governance::new(committee);
        let (wallets, totals, opened, with_settings, with_freezes, claims, honoured_until) =
            Default::default();
        let mut replay = Self {
            governance,
            accounts,
            earlier: None,
            wallets,
            totals,
            opened,
            with_settings,
            with_freezes,
            claims,
            honoured_until,
        };
        for it in opening.iter() {
            replay.accounts.insert(
                (it.wallet, it.currency),
                Account { balance: it.amount, ..Account::default() },
            );
            *replay.totals.entry(it.currency).or_default() += u128::from(it.amount);
        }
        committee.currencies().iter().for_each(|rules| replay.add_issuer(rules, true));
        replay
    }

    pub fn add_earlier(&mut self, earlier: EarlierAccounts) {
        let currencies = self.governance.configuration().currencies.clone();
        for CurrencyRules { currency, .. } in &currencies {
            let total = u128::from(earlier.wallets) * u128::from(earlier.balance);
            *self.totals.entry(*currency).or_default() += total;
            *self.opened.entry(*currency).or_default() += earlier.wallets as usize;
        }
        self.earlier = Some((earlier, currencies));
    }

    fn add_issuer(&mut self, rules: &CurrencyRules, is_new: bool) {
        self.accounts.insert((rules.issuer, rules.currency), Account::default());
        if is_new {
            let issuer =
                Wallet { recovery_key: Some(rules.recovery_key), ..self.wallet(rules.issuer) };
            self.wallets.insert(rules.issuer, issuer);
        }
    }

    fn rules(&self, currency: Currency) -> Option<CurrencyRules> {
        self.governance
            .configuration()
            .currencies
            .iter()
            .find(|it| it.currency == currency)
            .copied()
    }

    /// Brings these legs' accounts into the processor's cache. Those waits overlap, unlike a replay's.
    pub fn fetch(&self, legs: impl Iterator<Item = Leg>) {
        let accounts = legs.flat_map(|leg| [(leg.from, leg.currency), (leg.to, leg.currency)]);
        let accounts = Vec::from_iter(accounts);
        std::hint::black_box(accounts.iter().filter_map(|it| self.accounts.get(it)).count());
    }

    /// Moves on to a block with this timestamp.
    pub fn pass_time(&mut self, now: Timestamp) {
        if self.governance.has_lapsed(now) {
            self.governance.drop_amendment();
        }
    }

    /// Whether a block with this timestamp that leaves things as they are must end its epoch.
    pub fn is_handover_due(&self, now: Timestamp) -> bool {
        self.governance.is_handover_due(now)
    }

    /// Ends the epoch, and says whether the log so far leads to this very handover.
    pub fn hand_over(&mut self, claimed: &Handover) -> bool {
        self.pass_time(claimed.last.timestamp);
        let was_due = self.is_handover_due(claimed.last.timestamp);
        let mut before = self.governance.configuration().clone();
        for change in self.governance.hand_over(claimed.last) {
            match change {
                Change::AddCurrency { rules, .. } => {
                    self.add_issuer(&rules, !before.is_issuer(rules.issuer));
                    before.currencies.push(rules);
                }
                Change::ResetIssuer { issuer, signing_key, recovery_key } => {
                    let mut wallet = self.wallet(issuer);
                    (wallet.signing_key, wallet.recovery_key) = (signing_key, Some(recovery_key));
                    wallet.sequence += 1;
                    wallet.recovery_sequence = wallet.sequence;
                    self.wallets.insert(issuer, wallet);
                }
                _ => {}
            }
        }
        let [former, limit] =
            [&before, self.governance.configuration()].map(|it| it.parameters.max_deadline_ahead());
        if limit < former {
            self.honoured_until = claimed.last.timestamp + (2 * former - limit);
        }
        // The root covers empty blocks too, which a log of entries does not show.
        let rooted = |handover| Handover { results_root: claimed.results_root, ..handover };
        was_due && self.governance.handover().map(rooted).as_ref() == Some(claimed)
    }

    fn govern(
        &mut self,
        submitter: PublicKey,
        entry: &GovernanceEntry,
        now: Timestamp,
    ) -> Result<(), Failure> {
        let takes_over_wallet = |change: &Change| {
            matches!(change, Change::AddCurrency { rules, .. } if self.wallets.contains_key(&rules.issuer)
                && !self.governance.configuration().is_issuer(rules.issuer))
        };
        if let GovernanceEntry::Amend(amendment) = entry {
            unless_any(
                0,
                [(amendment.document.changes.iter().any(takes_over_wallet), Unworkable)],
            )?;
        }
        self.governance.apply(submitter, entry, now).map_err(|error| (0, vec![error.into()]))
    }

    /// What a validator should have said in place of `said`, if the replay is at its height.
    pub fn balance(&self, said: &Balance) -> Balance {
        let Account { balance, count, .. } = self.account((said.wallet, said.currency));
        Balance { amount: balance, count, ..*said }
    }

    /// The same for settings.
    pub fn settings(&self, said: &Settings) -> Settings {
        let Wallet { signing_key, recovery_key, consent, sequence, recovery_sequence } =
            self.wallet(said.wallet);
        let Account { locked, is_frozen: frozen, freezes: freeze_sequence, .. } =
            self.account((said.wallet, said.currency));
        Settings {
            signing_key,
            recovery_key,
            consent,
            sequence,
            recovery_sequence,
            locked,
            frozen,
            freeze_sequence,
            ..*said
        }
    }

    /// Carries out an action if the rules allow it, and says whether they lead to `claimed`.
    /// Where several reasons for a rejection are true, any of them will do. `None` if no network
    /// should have taken it at all.
    pub fn step(
        &mut self,
        transfer: &Transfer,
        action: &Action,
        claimed: Outcome,
        now: Timestamp,
    ) -> Option<bool> {
        let signers = &Vec::from_iter(transfer.signers());
        let result = match *action {
            Action::Pay { ref legs } => {
                let is_sound = |leg: &Leg| leg.amount > 0 && self.rules(leg.currency).is_some();
                ((1..=8).contains(&legs.len()) && legs.iter().all(is_sound)).then_some(())?;
                let is_debited = |it: &Signatory| legs.iter().any(|leg| leg.from == it.wallet);
                let version = self.governance.configuration().version;
                let named = match transfer.deadline().0 % 1_000_000 {
                    999_983 if version >= 2 => Some(&signers[..0]),
                    it @ 999_984..=999_991 if version >= 3 => signers.get(..it as usize - 999_983),
                    _ => None,
                };
                match named.filter(|it| transfer.bytes()[1] == b'O' && it.iter().all(is_debited)) {
                    Some(named) => self.pay_once(signers, named, legs, transfer.reference(), now),
                    None => self.pay(signers, legs),
                }
            }
            Action::Change { wallet, currency, sequence, setting } => {
                let has_signed = |key| signers[1..].contains(&Signatory { wallet, key });
                (signers[0].wallet == wallet && setting.new_key().is_none_or(has_signed))
                    .then_some(())?;
                self.change(signers[0], &self.rules(currency)?, sequence, setting)
            }
            Action::Freeze { wallet, currency, sequence, frozen } => {
                let issuer = self.rules(currency)?.issuer;
                self.freeze(
                    self.is_signed_by(issuer, signers),
                    (wallet, currency),
                    sequence,
                    frozen,
                )
            }
            Action::Govern { ref entry } => self.govern(signers[0].key, entry, now),
        };
        Some(match (result, claimed) {
            (Ok(()), Outcome::Applied) => true,
            (Err((failed, reasons)), Outcome::Rejected { reason, leg }) => {
                leg == failed && reasons.contains(&reason)
            }
            _ => false,
        })
    }

    fn pay_once(
        &mut self,
        signers: &[Signatory],
        named: &[Signatory],
        legs: &[Leg],
        reference: Reference,
        now: Timestamp,
    ) -> Result<(), Failure> {
        let is_credited = |wallet| legs.iter().any(|leg| leg.to == wallet && leg.from != wallet);
        let mut payers = Vec::from_iter(legs.iter().map(|leg| leg.from));
        if !named.is_empty() {
            payers = named.iter().map(|signer| signer.wallet).collect();
        } else if !payers.iter().all(|&wallet| is_credited(wallet)) {
            payers.retain(|&wallet| wallet == legs[0].from || !is_credited(wallet));
        }
        let is_signed = legs.iter().all(|leg| self.is_signed_by(leg.from, signers));
        for (index, leg) in (0..).zip(legs).filter(|(_, leg)| payers.contains(&leg.from)) {
            let is_claimed = self.claims.get(&(leg.from, reference)).is_some_and(|&end| now <= end);
            unless_any(index, [(is_claimed && is_signed, DuplicateReference)])?;
        }
        self.pay(signers, legs)?;
        let limit = self.governance.configuration().parameters.max_deadline_ahead();
        let end = (now + limit).max(self.honoured_until) + Duration::from_secs(30);
        self.claims.extend(payers.into_iter().map(|payer| ((payer, reference), end)));
        Ok(())
    }

    fn pay(&mut self, signers: &[Signatory], legs: &[Leg]) -> Result<(), Failure> {
        let mut draft = Draft::default();
        (0..)
            .zip(legs)
            .try_for_each(|(index, leg)| self.try_leg(&mut draft, signers, index, leg))?;
        for (id, account) in draft.accounts {
            self.accounts.insert(id, Account { count: account.count + 1, ..account });
        }
        for currency in draft.opened {
            *self.opened.entry(currency).or_default() += 1;
        }
        for (currency, change) in draft.issued {
            let total = self.totals.entry(currency).or_default();
            *total = total.strict_add_signed(change);
        }
        Ok(())
    }

    fn try_leg(
        &self,
        draft: &mut Draft,
        signers: &[Signatory],
        index: u8,
        leg: &Leg,
    ) -> Result<(), Failure> {
        let Leg { from, to, currency, amount } = *leg;
        let rules = self.rules(currency).expect("it was checked");
        let (mints, redeems) = (from == rules.issuer, to == rules.issuer);
        let [payer, payee] = [from, to].map(|wallet| self.drafted(draft, (wallet, currency)));
        let issued: i128 = draft.issued.iter().filter(|it| it.0 == currency).map(|it| it.1).sum();
        let total = self.totals.get(&currency).copied().unwrap_or(0).strict_add_signed(issued);
        let payee_is_listed = signers.iter().any(|signer| signer.wallet == to);
        let opened = self.opened.get(&currency).unwrap_or(&0)
            + draft.opened.iter().filter(|&&it| it == currency).count();
        let max_opened = self.governance.configuration().parameters.max_new_accounts as usize;
        let faults = [
            (!self.is_signed_by(from, signers), WrongKey),
            (payee_is_listed && !self.is_signed_by(to, signers), WrongKey),
            ([payer, payee].iter().flatten().any(|account| account.is_frozen), Frozen),
            (self.wallet(to).consent && !payee_is_listed, ConsentRequired),
            (mints && total + u128::from(amount) > u128::from(u64::MAX), Overflow),
            (!mints && payer.map_or(0, |it| it.balance - it.locked) < amount, InsufficientFunds),
            (payee.is_none() && amount < rules.reserve, BelowReserve),
            (payee.is_none() && opened >= max_opened, TooManyAccounts),
        ];
        unless_any(index, faults)?;
        draft.opened.extend(payee.is_none().then_some(currency));

        for (wallet, change, is_issuer) in
            [(from, -i128::from(amount), mints), (to, amount.into(), redeems)]
        {
            let opened = Account { locked: rules.reserve, ..Account::default() };
            let mut account = self.drafted(draft, (wallet, currency)).unwrap_or(opened);
            if is_issuer {
                draft.issued.push((currency, -change));
            } else {
                account.balance =
                    (i128::from(account.balance) + change).try_into().expect("the total fits");
            }
            draft.accounts.retain(|(id, _)| *id != (wallet, currency));
            draft.accounts.push(((wallet, currency), account));
        }
        Ok(())
    }

    fn change(
        &mut self,
        signer: Signatory,
        rules: &CurrencyRules,
        sequence: u64,
        setting: Setting,
    ) -> Result<(), Failure> {
        let (mut wallet, id) = (self.wallet(signer.wallet), (signer.wallet, rules.currency));
        let is_first = !self.wallets.contains_key(&signer.wallet);
        let by_recovery_key = wallet.recovery_key == Some(signer.key);
        let needs_recovery_key =
            matches!(setting, Setting::RecoveryKey(_)) && wallet.recovery_key.is_some();
        let may_sign = by_recovery_key || (wallet.signing_key == signer.key && !needs_recovery_key);
        let count = if by_recovery_key { wallet.recovery_sequence } else { wallet.sequence };
        let account = self.account(id);
        let is_short = is_first && account.balance - account.locked < rules.reserve;
        unless_any(
            0,
            [
                (!may_sign, WrongKey),
                (count != sequence, WrongSequence),
                (is_short, InsufficientFunds),
                (is_first && self.is_full(&self.with_settings, rules.currency), TooManyAccounts),
            ],
        )?;

        wallet.sequence += 1;
        if matches!(setting, Setting::RecoveryKey(key) if wallet.sequence > 1 || key == signer.wallet)
        {
            wallet.recovery_sequence = wallet.sequence;
        } else if by_recovery_key {
            wallet.recovery_sequence += 1;
        }
        match setting {
            Setting::SigningKey(key) => wallet.signing_key = key,
            Setting::RecoveryKey(key) => wallet.recovery_key = Some(key),
            Setting::Consent(consent) => wallet.consent = consent,
        }
        if is_first {
            *self.with_settings.entry(rules.currency).or_default() += 1;
            self.accounts.insert(id, Account { locked: account.locked + rules.reserve, ..account });
            let pending = self.governance.pending_amendment();
            if pending.is_some_and(|it| it.next.is_issuer(signer.wallet)) {
                self.governance.drop_amendment();
            }
        }
        self.wallets.insert(signer.wallet, wallet);
        Ok(())
    }

    fn is_full(&self, counts: &HashMap<Currency, u64>, currency: Currency) -> bool {
        let limit = self.governance.configuration().parameters.get(AddedParameter::MaxSettings);
        counts.get(&currency).copied().unwrap_or(0) >= limit
    }

    fn freeze(
        &mut self,
        is_by_issuer: bool,
        id: AccountId,
        sequence: u64,
        is_frozen: bool,
    ) -> Result<(), Failure> {
        let (account, exists) = (self.account(id), self.existing(id).is_some());
        unless_any(
            0,
            [
                (!is_by_issuer, WrongKey),
                (!exists, NoAccount),
                (account.freezes != sequence, WrongSequence),
                (account.freezes == 0 && self.is_full(&self.with_freezes, id.1), TooManyAccounts),
            ],
        )?;
        *self.with_freezes.entry(id.1).or_default() += u64::from(account.freezes == 0);
        self.accounts.insert(id, Account { is_frozen, freezes: sequence + 1, ..account });
        Ok(())
    }

    /// Whether the key that controls the wallet just now has signed for it.
    fn is_signed_by(&self, wallet: WalletId, signers: &[Signatory]) -> bool {
        signers.contains(&Signatory { wallet, key: self.wallet(wallet).signing_key })
    }

    fn wallet(&self, id: WalletId) -> Wallet {
        let unchanged = Wallet {
            signing_key: id,
            recovery_key: None,
            consent: false,
            sequence: 0,
            recovery_sequence: 0,
        };
        self.wallets.get(&id).copied().unwrap_or(unchanged)
    }

    fn account(&self, id: AccountId) -> Account {
        self.existing(id).unwrap_or_default()
    }

    fn existing(&self, id @ (wallet, currency): AccountId) -> Option<Account> {
        self.accounts.get(&id).copied().or_else(|| {
            let (earlier, currencies) = self.earlier.as_ref().filter(|it| (it.0.has)(wallet))?;
            let locked = currencies.iter().find(|it| it.currency == currency)?.reserve;
            Some(Account { balance: earlier.balance, locked, ..Account::default() })
        })
    }

    fn drafted(&self, draft: &Draft, id: AccountId) -> Option<Account> {
        let changed = draft.accounts.iter().find(|(it, _)| *it == id).map(|(_, account)| account);
        changed.copied().or_else(|| self.existing(id))
    }
}
