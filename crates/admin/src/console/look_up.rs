//! Finds a transfer, a wallet or a block.

use serde::{Deserialize, Serialize};
use tidewater_api::{
    Backend, BalanceQuery, Caller, LogQuery, LogRecord, Lookup, SettingsQuery, StatementQuery,
    Unavailable, json,
};
use tidewater_protocol::{
    Action, BlockResults, Currency, CurrencyRules, Height, Outcome, Position, Settings, Timestamp,
    TransferId, WalletId,
};

use crate::Reports;

const PAGE_LINES: usize = 12;

#[derive(Deserialize)]
pub(super) struct Search {
    /// A transfer's id, an address, a position in the log, or `block` and a height.
    text: String,
    /// For a later page of a wallet, which account.
    currency: Option<Currency>,
    /// The position that a later page begins with.
    cursor: Option<Position>,
}

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub(super) enum Finding {
    Transfer(Box<Line>),
    Wallet { id: WalletId, accounts: Vec<Account> },
    Block { results: BlockResults, lines: Vec<Line>, next: Option<Position> },
    Nothing,
    BadAddress { why: String },
    Malformed,
}

/// One entry of the log.
#[derive(Serialize)]
pub(super) struct Line {
    id: TransferId,
    position: Position,
    height: Height,
    timestamp: Timestamp,
    rejection: Option<String>,
    legs: Vec<Leg>,
    action: Option<Action>,
    reference: String,
    memo: String,
}

/// Amounts are decimals in a string, because JavaScript would round large numbers.
#[derive(Serialize)]
struct Leg {
    from: WalletId,
    to: WalletId,
    currency: Currency,
    amount: String,
}

#[derive(Serialize)]
pub(super) struct Account {
    balance: String,
    settings: Settings,
    /// Newest first.
    lines: Vec<Line>,
    next: Option<Position>,
}

pub(super) struct Finder<'a> {
    pub(super) reports: &'a dyn Reports,
    pub(super) backend: &'a dyn Backend,
    pub(super) caller: Caller,
}

impl Finder<'_> {
    pub(super) async fn find(&self, search: &Search) -> Result<Finding, Unavailable> {
        let text = search.text.trim().replace(',', "");
        let lower_case = text.to_ascii_lowercase();
        if let Ok(id) = text.parse() {
            let record = self.record(id).await?;
            Ok(record.map_or(Finding::Nothing, |it| Finding::Transfer(Box::new(self.line(it)))))
        } else if let Ok(position) = text.parse() {
            let line = self.log(Position(position), 1).await?.pop();
            Ok(line.map_or(Finding::Nothing, |line| Finding::Transfer(Box::new(line))))
        } else if let Some(Ok(height)) =
            lower_case.strip_prefix("block").map(|it| it.trim().parse())
        {
            self.block(Height(height), search.cursor).await
        } else if lower_case.starts_with("tw1") {
            match text.parse() {
                Ok(wallet) => self.wallet(wallet, search).await,
                Err(why) => Ok(Finding::BadAddress { why: why.to_string() }),
            }
        } else {
            Ok(Finding::Malformed)
        }
    }

    /// In the form that `tidewater receipt verify` reads.
    pub(super) async fn receipt(&self, id: TransferId) -> Result<json::Answer, Unavailable> {
        Ok(json::Answer::of_lookup(id, self.backend.transfer(&self.caller, id).await?))
    }

    async fn record(&self, id: TransferId) -> Result<Option<LogRecord>, Unavailable> {
        match self.backend.transfer(&self.caller, id).await? {
            Lookup::Settled(transfer, receipt) => Ok(Some(LogRecord::proven(transfer, receipt))),
            Lookup::Pending | Lookup::Expired(_) => Ok(None),
            Lookup::Behind => Err(Unavailable::Behind),
        }
    }

    async fn log(&self, from: Position, limit: usize) -> Result<Vec<Line>, Unavailable> {
        let page = self.backend.log(&self.caller, LogQuery { from, limit, proofs: false }).await?;
        Ok(page.into_iter().map(|record| self.line(record)).collect())
    }

    async fn block(
        &self,
        height: Height,
        cursor: Option<Position>,
    ) -> Result<Finding, Unavailable> {
        let Some(results) = self.reports.block(&self.caller, height).await? else {
            return Ok(Finding::Nothing);
        };
        let (first, end) = (results.first_position, results.next_position());
        let from = cursor.unwrap_or(first).clamp(first, end);
        let count = PAGE_LINES.min((end.0 - from.0) as usize);
        let lines = if count == 0 { Vec::new() } else { self.log(from, count).await? };
        let next = Some(from + lines.len() as u64).filter(|&next| next < end);
        Ok(Finding::Block { results, lines, next })
    }

    async fn wallet(&self, id: WalletId, search: &Search) -> Result<Finding, Unavailable> {
        let mut accounts = Vec::new();
        for rules in self.backend.committee().currencies() {
            if search.currency.is_none_or(|only| only == rules.currency) {
                let cursor = search.currency.and(search.cursor);
                accounts.extend(self.account(id, rules, cursor).await?);
            }
        }
        Ok(if accounts.is_empty() { Finding::Nothing } else { Finding::Wallet { id, accounts } })
    }

    /// `None` if the wallet holds none of this currency, and has never moved any.
    async fn account(
        &self,
        wallet: WalletId,
        rules: &CurrencyRules,
        cursor: Option<Position>,
    ) -> Result<Option<Account>, Unavailable> {
        let (Self { backend, caller, .. }, currency) = (self, rules.currency);
        let balance =
            backend.balance(caller, BalanceQuery::latest(wallet, currency)).await?.balance;
        if balance.amount == 0 && balance.count == 0 && wallet != rules.issuer {
            return Ok(None);
        }
        let query = SettingsQuery { wallet, currency, height: None, signed: false };
        let settings = backend.settings(caller, query).await?.settings;
        let query =
            StatementQuery { cursor, ..StatementQuery::newest(wallet, currency, PAGE_LINES) };
        let page = backend.statement(caller, query).await?;
        let lines = page.records.into_iter().map(|record| self.line(record)).collect();
        let balance = rules.format_amount(balance.amount);
        Ok(Some(Account { balance, settings, lines, next: page.next_cursor }))
    }

    fn line(&self, record: LogRecord) -> Line {
        let timestamp = record.date();
        let LogRecord { transfer, position, outcome, height, .. } = record;
        let legs = transfer.legs().filter_map(|leg| {
            let amount = self.backend.committee().currency(leg.currency)?.format_amount(leg.amount);
            Some(Leg { from: leg.from, to: leg.to, currency: leg.currency, amount })
        });
        let legs: Vec<_> = legs.collect();
        let rejection = match outcome {
            Outcome::Applied => None,
            Outcome::Rejected { reason, leg } if legs.len() > 1 => {
                Some(format!("{reason}, in leg {leg}"))
            }
            Outcome::Rejected { reason, .. } => Some(reason.to_string()),
        };
        let (reference, memo) = (transfer.reference_text(), transfer.memo_text());
        let (id, action) = (transfer.id(), transfer.action().ok());
        Line { id, position, height, timestamp, rejection, legs, action, reference, memo }
    }
}
