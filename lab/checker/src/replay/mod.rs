//! The rules of money and of authority, one transfer at a time, as plainly as they can be put.

mod books;
mod holds;
mod policies;

use std::time::Duration;

use hashbrown::HashMap;
use tidewater_protocol::Rejection::*;
use tidewater_protocol::{
    Action, AddedParameter, Balance, Change, Committee, Currency, CurrencyRules, Governance,
    GovernanceEntry, Handover, Leg, OpeningBalances, Outcome, Position, PublicKey, Reference,
    Rejection, Setting, Settings, Signatory, Timestamp, Transfer, TransferId, WalletId,
};

use self::books::{Book, Debits};
use self::holds::OpenHold;
use self::policies::Guarded;
use crate::Entry;

type AccountId = (WalletId, Currency);

#[derive(Clone, Copy, Default)]
struct Account {
    /// Always 0 for an issuer: it mints and redeems.
    balance: u64,
    locked: u64,
    held: u64,
    count: u64,
    debits: Debits,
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
    /// The same for group keys.
    group_claims: HashMap<(WalletId, Reference), Timestamp>,
    /// The same for the payments of wallets with a policy, and their holds (`true`).
    twins: HashMap<(Reference, Vec<Leg>, bool), Timestamp>,
    policies: HashMap<WalletId, Guarded>,
    /// Until when E31 still applies to each wallet that has had a policy.
    guarded_until: HashMap<WalletId, Timestamp>,
    holds: HashMap<TransferId, OpenHold>,
    held_legs: HashMap<Currency, u64>,
    pub ended_holds: u64,
    /// Until when a limit on deadlines that was lowered still counts.
    honoured_until: Timestamp,
    /// Those that are open.
    books: HashMap<WalletId, Book>,
    books_without_account: u32,
    /// When the latest row of their window ends.
    window_end: Timestamp,
    /// That of the entry that is being replayed, and whether its claims have passed.
    position: Position,
    have_claims_passed: bool,
    /// The time by which that entry finds a hold expired.
    time_of_holds: Timestamp,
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
            group_claims: HashMap::new(),
            twins: HashMap::new(),
            policies: HashMap::new(),
            guarded_until: HashMap::new(),
            holds: HashMap::new(),
            held_legs: HashMap::new(),
            ended_holds: 0,
            honoured_until,
            books: HashMap::new(),
            books_without_account: 0,
            window_end: Timestamp(0),
            position: Position(0),
            have_claims_passed: false,
            time_of_holds: Timestamp(0),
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

    /// Takes the handover's word that its block is a loss block, if that is empty. Only a header shows it.
    pub fn allow_loss_block(&mut self, claimed: &Handover) {
        let losses = self.governance.configuration().accepted_losses();
        if claimed.last.entry_count == 0 && claimed.configuration.accepted_losses() > losses {
            self.governance.begin_loss_block();
        }
    }

    /// Ends the epoch, and says whether the log so far leads to this very handover.
    pub fn hand_over(&mut self, claimed: &Handover) -> bool {
        self.pass_time(claimed.last.timestamp);
        let was_due = self.is_handover_due(claimed.last.timestamp);
        let mut before = self.governance.configuration().clone();
        let claim_end = self.claim_end(claimed.last.timestamp);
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
                    if before.version >= 6 && self.is_guarded(issuer, claimed.last.timestamp) {
                        self.guarded_until.insert(issuer, claim_end);
                    }
                    self.policies.remove(&issuer);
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

    /// The same for a currency's supply.
    pub fn supply(&self, said: &Balance) -> Balance {
        let issued = self.totals.get(&said.currency).copied().unwrap_or(0) as u64;
        Balance {
            amount: issued - self.account((said.wallet, said.currency)).held,
            ..self.balance(said)
        }
    }

    /// The same for settings.
    pub fn settings(&self, said: &Settings) -> Settings {
        let Wallet { signing_key, recovery_key, consent, sequence, recovery_sequence } =
            self.wallet(said.wallet);
        let Account { locked, held, is_frozen: frozen, freezes: freeze_sequence, .. } =
            self.account((said.wallet, said.currency));
        let guarded = self.policies.get(&said.wallet);
        Settings {
            held,
            policy: guarded.map(|it| it.policy.clone()),
            spent_today: guarded.map_or(0, |it| it.spent(said.currency, said.timestamp)),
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
    pub fn step(&mut self, entry: &Entry, action: &Action) -> Option<bool> {
        let &Entry { ref transfer, outcome: claimed, timestamp: now, position, .. } = entry;
        self.position = position;
        let is_dated = self.governance.configuration().version >= 8;
        self.time_of_holds = entry.date.filter(|_| is_dated).unwrap_or(now);
        let result = self.act(transfer, action, now)?;
        self.enter(transfer, action, result.is_ok(), now);
        if result.is_ok() {
            self.count_debits(&action.legs());
        }
        Some(match (result, claimed) {
            (Ok(()), Outcome::Applied) => true,
            (Err((failed, reasons)), Outcome::Rejected { reason, leg }) => {
                leg == failed && reasons.contains(&reason)
            }
            _ => false,
        })
    }

    fn act(
        &mut self,
        transfer: &Transfer,
        action: &Action,
        now: Timestamp,
    ) -> Option<Result<(), Failure>> {
        (b"TO".contains(&transfer.bytes()[1]) || self.governance.configuration().version >= 7)
            .then_some(())?;
        let signers = &Vec::from_iter(transfer.signers());
        let legs = if let Action::Pay { legs } = action {
            Some(legs)
        } else {
            action.terms().map(|it| &it.legs)
        };
        let is_sound = |leg: &Leg| leg.amount > 0 && self.rules(leg.currency).is_some();
        legs.is_none_or(|it| (1..=8).contains(&it.len()) && it.iter().all(is_sound))
            .then_some(())?;
        let is_recent = action.terms().is_some()
            || matches!(action, Action::Change { setting: Setting::Policy(_), .. });
        (!is_recent || self.governance.configuration().version >= 4).then_some(())?;
        Some(match *action {
            Action::Pay { ref legs } => {
                self.spend(transfer, (legs, None), now, |it| it.pay(signers, legs))
            }
            Action::Hold { ref terms } => {
                (terms.expiry <= transfer.deadline() + Duration::from_hours(720)).then_some(())?;
                let place =
                    |it: &mut Self| it.place((transfer.id(), transfer.memo()), signers, terms);
                self.spend(transfer, (&terms.legs, Some(terms.resolver)), now, place)
            }
            Action::Settle { ref terms, hold, ref amounts, secret } => {
                (holds::is_fair(terms, amounts, secret) && signers[0].wallet == terms.resolver)
                    .then_some(())?;
                self.resolve(transfer, (hold, terms), Some(amounts), now)
            }
            Action::Note => {
                transfer.claims().next()?;
                self.check_every_key(transfer, &[]).and_then(|()| self.check_books(transfer, now))
            }
            Action::Release { ref terms, hold } => self.resolve(transfer, (hold, terms), None, now),
            Action::Change { wallet, currency, sequence, ref setting } => {
                let approvers = policies::approvers_of_change(wallet, signers, setting)?;
                let lasts =
                    self.governance.configuration().version >= 6 && self.is_guarded(wallet, now);
                let result = self.change(
                    (transfer, now),
                    approvers,
                    &self.rules(currency)?,
                    sequence,
                    setting,
                );
                if lasts && result.is_ok() {
                    self.guarded_until.insert(wallet, self.claim_end(now));
                }
                result
            }
            Action::Freeze { wallet, currency, sequence, frozen } => {
                let issuer = self.rules(currency)?.issuer;
                self.freeze(
                    (transfer, now),
                    (issuer, signers),
                    (wallet, currency),
                    sequence,
                    frozen,
                )
            }
            Action::Seize { ref leg } => {
                let issuer = self.rules(leg.currency)?.issuer;
                let is_allowed = self.has_power(AddedParameter::IssuerSeizes(leg.currency));
                (is_allowed && leg.amount > 0 && leg.to == issuer && leg.from != issuer)
                    .then_some(())?;
                self.seize((transfer, now), signers, leg)
            }
            Action::Govern { ref entry } => self.govern(signers[0].key, entry, now),
        })
    }

    /// Lets a payment have its `effect`, or a hold with this `resolver`, unless it repeats another or is
    /// over a daily limit.
    fn spend(
        &mut self,
        transfer: &Transfer,
        (legs, resolver): (&[Leg], Option<WalletId>),
        now: Timestamp,
        effect: impl FnOnce(&mut Self) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        let guarded = legs.iter().position(|leg| self.is_guarded(leg.from, now));
        if transfer.bytes()[1] == b'T' && guarded.is_none() {
            return effect(self);
        }
        self.check_every_key(transfer, legs)?;
        let (signers, reference) = (&Vec::from_iter(transfer.signers()), transfer.reference());
        let (payers, is_running) = (self.claimants(transfer, legs), |&end: &Timestamp| now <= end);
        // E33.
        let keeps_rejection = self.keeps_rejections()
            && transfer.deadline().0 % 1_000_000 != 999_983
            && !payers.is_empty();
        let is_kept = |(_, reasons): &Failure| {
            keeps_rejection && !reasons.contains(&WrongKey) && !reasons.contains(&ApprovalRequired)
        };
        if let Some(index) = legs.iter().position(|leg| !self.is_signed_by(leg.from, signers)) {
            let result = effect(self);
            unless_any(index as u8, [(result.as_ref().is_err_and(is_kept), WrongKey)])?;
            return result;
        }
        for (index, leg) in (0..).zip(legs).filter(|(_, leg)| payers.contains(&leg.from)) {
            let is_claimed = self.claims.get(&(leg.from, reference)).is_some_and(is_running);
            let has_book = self.books.contains_key(&leg.from);
            unless_any(index, [(is_claimed, DuplicateReference)])?;
            unless_any(index, [(has_book, StaleBook)])?;
        }
        let group = self.group(transfer, legs).filter(|_| !payers.is_empty());
        let is_claimed = group.and_then(|it| self.group_claims.get(&it)).is_some_and(is_running);
        let has_book = group.is_some_and(|(key, _)| self.books.contains_key(&key));
        unless_any(0, [(is_claimed, DuplicateReference)])?;
        unless_any(0, [(has_book, StaleBook)])?;
        let twin = (reference, legs.to_vec(), resolver.is_some());
        if let Some(index) = guarded {
            let has_claim =
                |leg: &Leg| self.claims.get(&(leg.from, reference)).is_some_and(is_running);
            let is_twin =
                self.twins.get(&twin).is_some_and(is_running) || legs.iter().all(has_claim);
            unless_any(index as u8, [(is_twin, DuplicateReference)])?;
        }
        let spender = |&leg: &Leg| {
            let counts = resolver != Some(leg.from) && self.is_short_of_keys(leg.from, signers);
            (counts.then_some(leg.from), leg)
        };
        let result = self.within_limits(&Vec::from_iter(legs.iter().map(spender)), now, |it| {
            it.check_books(transfer, now)?;
            effect(it)
        });
        if let Err(failure) = &result {
            if !is_kept(failure) {
                return result;
            }
            let (mut unmet, mut keeping) = (payers.clone(), Vec::new());
            for (index, leg) in (0..).zip(legs) {
                let lacks_account = !self.accounts.contains_key(&(leg.from, leg.currency));
                unless_any(index, [(unmet.contains(&leg.from) && lacks_account, NoAccount)])?;
                keeping.extend(unmet.contains(&leg.from).then_some((leg.from, leg.currency)));
                unmet.retain(|&payer| payer != leg.from);
            }
            keeping.into_iter().for_each(|id| self.count_kept_rejection(id));
        }
        let end = self.claim_end(now);
        self.group_claims.extend(group.map(|it| (it, end)));
        self.claims.extend(payers.into_iter().map(|payer| ((payer, reference), end)));
        self.twins.extend(guarded.map(|_| (twin, end)));
        result
    }

    /// E33.
    pub fn keeps_rejections(&self) -> bool {
        self.governance.configuration().version >= 6
    }

    fn is_guarded(&self, wallet: WalletId, now: Timestamp) -> bool {
        self.policies.contains_key(&wallet)
            || self.guarded_until.get(&wallet).is_some_and(|&end| now <= end)
    }

    fn claim_end(&self, now: Timestamp) -> Timestamp {
        let limit = self.governance.configuration().parameters.max_deadline_ahead();
        (now + limit).max(self.honoured_until) + Duration::from_secs(30)
    }

    /// Whether E32 applies to it.
    fn claims_widely(&self, transfer: &Transfer) -> bool {
        self.governance.configuration().version >= 5
            && transfer.bytes()[1] == b'O'
            && (999_983..=999_991).contains(&(transfer.deadline().0 % 1_000_000))
    }

    /// Its group key, with the reference that this claims.
    fn group(&self, transfer: &Transfer, legs: &[Leg]) -> Option<(WalletId, Reference)> {
        let mut signers = Vec::from_iter(transfer.signers());
        let Signatory { wallet, key } = signers.pop().filter(|_| self.claims_widely(transfer))?;
        let ends = legs.iter().flat_map(|leg| [leg.from, leg.to]);
        let is_party = ends.chain([signers.first()?.wallet]).any(|it| it == key);
        (wallet == key && !is_party).then(|| (key, transfer.reference()))
    }

    /// The wallets for which the transfer claims its reference.
    fn claimants(&self, transfer: &Transfer, legs: &[Leg]) -> Vec<WalletId> {
        let mut payers = Vec::from_iter(legs.iter().map(|leg| leg.from));
        let is_credited = |wallet| legs.iter().any(|leg| leg.to == wallet && leg.from != wallet);
        let version = self.governance.configuration().version;
        match (transfer.bytes()[1], transfer.deadline().0 as usize % 1_000_000) {
            (b'O', 999_983) if version >= 2 => {
                if !payers.iter().all(|&wallet| is_credited(wallet)) {
                    payers.retain(|&wallet| wallet == legs[0].from || !is_credited(wallet));
                }
                payers
            }
            (b'O', sign @ 999_984..=999_991) if version >= 3 => {
                let named =
                    Vec::from_iter(transfer.signers().take(sign - 999_983).map(|it| it.wallet));
                let is_sound =
                    named.len() == sign - 999_983 && named.iter().all(|it| payers.contains(it));
                if is_sound { named } else { Vec::new() }
            }
            _ => Vec::new(),
        }
    }

    fn pay(&mut self, signers: &[Signatory], legs: &[Leg]) -> Result<(), Failure> {
        let mut draft = Draft::default();
        for (index, leg) in (0..).zip(legs) {
            self.check_parties(signers, index, leg, None)?;
            self.try_leg(&mut draft, index, leg)?;
        }
        self.keep(draft);
        Ok(())
    }

    fn keep(&mut self, draft: Draft) {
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
    }

    /// A hold's `resolver` need not consent.
    fn check_parties(
        &self,
        signers: &[Signatory],
        index: u8,
        leg: &Leg,
        resolver: Option<WalletId>,
    ) -> Result<(), Failure> {
        let payee_is_listed = signers.iter().any(|signer| signer.wallet == leg.to);
        let must_consent = self.wallet(leg.to).consent && resolver != Some(leg.to);
        let faults = [
            (!self.is_signed_by(leg.from, signers), WrongKey),
            (payee_is_listed && !self.is_signed_by(leg.to, signers), WrongKey),
            (self.meets_freeze(leg), Frozen),
            (must_consent && !payee_is_listed, ConsentRequired),
        ];
        unless_any(index, faults)
    }

    fn meets_freeze(&self, leg: &Leg) -> bool {
        [leg.from, leg.to]
            .into_iter()
            .any(|it| self.accounts.get(&(it, leg.currency)).is_some_and(|it| it.is_frozen))
    }

    fn try_leg(&self, draft: &mut Draft, index: u8, leg: &Leg) -> Result<(), Failure> {
        let Leg { to, currency, amount, .. } = *leg;
        let CurrencyRules { reserve, issuer, .. } = self.rules(currency).expect("it was checked");
        let is_barred = self.has_power(AddedParameter::IssuerOpens(currency)) && leg.from != issuer;
        self.try_debit(draft, index, leg)?;
        if self.drafted(draft, (to, currency)).is_none() {
            let opened = self.opened.get(&currency).unwrap_or(&0)
                + draft.opened.iter().filter(|&&it| it == currency).count();
            let max_opened = self.governance.configuration().parameters.max_new_accounts as usize;
            unless_any(
                index,
                [
                    (is_barred, NotOpened),
                    (amount < reserve, BelowReserve),
                    (opened >= max_opened, TooManyAccounts),
                ],
            )?;
            draft.opened.push(currency);
        }
        self.book(draft, (to, currency), amount.into());
        Ok(())
    }

    fn try_debit(&self, draft: &mut Draft, index: u8, leg: &Leg) -> Result<(), Failure> {
        let Leg { from, currency, amount, .. } = *leg;
        let mints = from == self.rules(currency).expect("it was checked").issuer;
        let payer = self.drafted(draft, (from, currency));
        let issued: i128 = draft.issued.iter().filter(|it| it.0 == currency).map(|it| it.1).sum();
        let total = self.totals.get(&currency).copied().unwrap_or(0).strict_add_signed(issued);
        let faults = [
            (mints && total + u128::from(amount) > u128::from(u64::MAX), Overflow),
            (!mints && payer.map_or(0, |it| it.balance - it.locked) < amount, InsufficientFunds),
        ];
        unless_any(index, faults)?;
        self.book(draft, (from, currency), -i128::from(amount));
        Ok(())
    }

    fn book(&self, draft: &mut Draft, id @ (wallet, currency): AccountId, change: i128) {
        let rules = self.rules(currency).expect("it was checked");
        let opened = Account { locked: rules.reserve, ..Account::default() };
        let mut account = self.drafted(draft, id).unwrap_or(opened);
        if wallet == rules.issuer {
            draft.issued.push((currency, -change));
        } else {
            account.balance =
                (i128::from(account.balance) + change).try_into().expect("the total fits");
        }
        draft.accounts.retain(|(it, _)| *it != id);
        draft.accounts.push((id, account));
    }

    fn change(
        &mut self,
        (transfer, now): (&Transfer, Timestamp),
        approvers: &[Signatory],
        rules: &CurrencyRules,
        sequence: u64,
        setting: &Setting,
    ) -> Result<(), Failure> {
        let (signer, is_guarded) = (approvers[0], self.policies.contains_key(&approvers[0].wallet));
        let (mut wallet, id) = (self.wallet(signer.wallet), (signer.wallet, rules.currency));
        let is_first = !self.wallets.contains_key(&signer.wallet);
        let by_recovery_key = !is_guarded && wallet.recovery_key == Some(signer.key);
        let count = if by_recovery_key { wallet.recovery_sequence } else { wallet.sequence };
        let account = self.account(id);
        let is_policy = matches!(setting, Setting::Policy(Some(_)));
        let needs_room = is_first && (is_policy || self.governance.configuration().version < 6);
        let is_short = is_first && account.balance - account.locked < rules.reserve;
        unless_any(
            0,
            [
                (!self.may_change(approvers, setting), WrongKey),
                (self.is_short_of_keys(signer.wallet, approvers), ApprovalRequired),
                (is_guarded && setting.new_key().is_some(), WrongKey),
            ],
        )?;
        self.check_books(transfer, now)?;
        unless_any(
            0,
            [
                (count != sequence, WrongSequence),
                (is_short, InsufficientFunds),
                (needs_room && self.is_full(&self.with_settings, rules.currency), TooManyAccounts),
            ],
        )?;

        wallet.sequence += 1;
        if is_guarded
            || matches!(setting, Setting::Policy(_))
            || matches!(*setting, Setting::RecoveryKey(key) if wallet.sequence > 1 || key == signer.wallet)
        {
            wallet.recovery_sequence = wallet.sequence;
        } else if by_recovery_key {
            wallet.recovery_sequence += 1;
        }
        match *setting {
            Setting::Policy(None) => {
                if self.policies.remove(&signer.wallet).is_some() {
                    (wallet.signing_key, wallet.recovery_key) = (signer.key, None);
                }
            }
            Setting::Policy(Some(ref it)) => {
                drop(self.policies.insert(signer.wallet, Guarded::by(it)))
            }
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
        let configuration = self.governance.configuration();
        let unstated = if configuration.version >= 6 { 1_000_000 } else { 1 << 32 };
        let limit =
            *configuration.parameters.added.get(&AddedParameter::MaxSettings).unwrap_or(&unstated);
        counts.get(&currency).copied().unwrap_or(0) >= limit
    }

    fn has_power(&self, power: AddedParameter) -> bool {
        self.governance.configuration().parameters.added.get(&power) == Some(&1)
    }

    fn check_issuer(
        &mut self,
        (transfer, now): (&Transfer, Timestamp),
        issuer: WalletId,
        signers: &[Signatory],
    ) -> Result<(), Failure> {
        unless_any(
            0,
            [
                (!self.is_signed_by(issuer, signers), WrongKey),
                (self.is_short_of_keys(issuer, signers), ApprovalRequired),
            ],
        )?;
        self.check_books(transfer, now)
    }

    fn seize(
        &mut self,
        order: (&Transfer, Timestamp),
        signers: &[Signatory],
        leg: &Leg,
    ) -> Result<(), Failure> {
        self.check_issuer(order, leg.to, signers)?;
        unless_any(0, [(!self.account((leg.from, leg.currency)).is_frozen, NotFrozen)])?;
        let mut draft = Draft::default();
        self.try_leg(&mut draft, 0, leg)?;
        self.keep(draft);
        Ok(())
    }

    fn freeze(
        &mut self,
        (transfer, now): (&Transfer, Timestamp),
        (issuer, signers): (WalletId, &[Signatory]),
        id: AccountId,
        sequence: u64,
        is_frozen: bool,
    ) -> Result<(), Failure> {
        let (account, exists) = (self.account(id), self.existing(id).is_some());
        let needs_room = account.freezes == 0 && self.governance.configuration().version < 6;
        self.check_issuer((transfer, now), issuer, signers)?;
        unless_any(
            0,
            [
                (!exists, NoAccount),
                (account.freezes != sequence, WrongSequence),
                (needs_room && self.is_full(&self.with_freezes, id.1), TooManyAccounts),
            ],
        )?;
        *self.with_freezes.entry(id.1).or_default() += u64::from(account.freezes == 0);
        self.accounts.insert(id, Account { is_frozen, freezes: sequence + 1, ..account });
        Ok(())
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
