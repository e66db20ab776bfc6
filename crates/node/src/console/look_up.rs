//! Finds a transfer or a wallet. Their ids look alike, so one search tries both.

use serde::Serialize;
use tidewater_api::{
    Backend, BalanceQuery, LogQuery, LogRecord, Lookup, StatementQuery, Unavailable,
};
use tidewater_protocol::{
    Currency, Height, Outcome, Position, Reference, Timestamp, TransferId, WalletId,
};

const STATEMENT_LINES: usize = 12;

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub(super) enum Finding {
    Transfer(Line),
    Wallet { id: WalletId, accounts: Vec<Account> },
    Nothing,
    Malformed,
}

/// One entry of the log. Amounts are text, because JavaScript would round those above 2^53.
#[derive(Serialize)]
pub(super) struct Line {
    id: TransferId,
    position: Position,
    height: Height,
    timestamp: Timestamp,
    rejection: Option<String>,
    sender: WalletId,
    payee: WalletId,
    currency: Currency,
    amount: String,
    reference: Reference,
    /// In hexadecimal, unless it is UTF-8.
    memo: String,
}

#[derive(Serialize)]
pub(super) struct Account {
    currency: Currency,
    balance: String,
    height: Height,
    /// Newest first.
    lines: Vec<Line>,
}

/// `text` is a transfer's id, a wallet's id or a position in the log.
pub(super) async fn look_up(backend: &impl Backend, text: &str) -> Result<Finding, Unavailable> {
    if let Ok(id) = text.parse::<TransferId>() {
        return find_id(backend, id).await;
    }
    let Ok(position) = text.replace(',', "").parse() else { return Ok(Finding::Malformed) };
    let mut page =
        backend.log(LogQuery { from: Position(position), limit: 1, proofs: false }).await?;
    Ok(page.pop().map_or(Finding::Nothing, |record| Finding::Transfer(record.into())))
}

async fn find_id(backend: &impl Backend, id: TransferId) -> Result<Finding, Unavailable> {
    let otherwise = match backend.transfer(id).await? {
        Lookup::Settled(transfer, receipt) => {
            return Ok(Finding::Transfer(LogRecord::proven(transfer, receipt).into()));
        }
        Lookup::Pending | Lookup::Expired(_) => Ok(Finding::Nothing),
        Lookup::Behind => Err(Unavailable::Behind),
    };
    let (id, mut accounts) = (WalletId(id.0), Vec::new());
    for rules in &backend.genesis().currencies {
        accounts.extend(account(backend, id, rules.currency).await?);
    }
    if accounts.is_empty() { otherwise } else { Ok(Finding::Wallet { id, accounts }) }
}

/// `None` if the wallet holds none of this currency, and has never moved any.
async fn account(
    backend: &impl Backend,
    wallet: WalletId,
    currency: Currency,
) -> Result<Option<Account>, Unavailable> {
    let query =
        StatementQuery { wallet, currency, cursor: None, limit: STATEMENT_LINES, proofs: false };
    let lines: Vec<_> =
        backend.statement(query).await?.records.into_iter().map(Line::from).collect();
    let query = BalanceQuery { wallet, currency, height: None, signed: false };
    let balance = backend.balance(query).await?.balance;
    let exists = balance.amount > 0 || !lines.is_empty();
    let (height, balance) = (balance.height, balance.amount.to_string());
    Ok(exists.then_some(Account { currency, balance, height, lines }))
}

impl From<LogRecord> for Line {
    fn from(LogRecord { transfer, position, outcome, height, timestamp, .. }: LogRecord) -> Self {
        Self {
            id: transfer.id(),
            position,
            height,
            timestamp,
            rejection: match outcome {
                Outcome::Applied => None,
                Outcome::Rejected(rejection) => Some(rejection.to_string()),
            },
            sender: transfer.sender(),
            payee: transfer.payee(),
            currency: transfer.currency(),
            amount: transfer.amount().to_string(),
            reference: transfer.reference(),
            memo: str::from_utf8(transfer.memo())
                .map_or_else(|_| format!("0x{}", hex::encode(transfer.memo())), str::to_owned),
        }
    }
}
