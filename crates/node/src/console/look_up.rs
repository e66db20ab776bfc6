//! Finds a transfer or a wallet.

use serde::Serialize;
use tidewater_api::{
    Backend, BalanceQuery, Caller, LogQuery, LogRecord, Lookup, StatementQuery, Unavailable,
};
use tidewater_protocol::{
    Action, Currency, Height, Outcome, Position, Reference, Timestamp, TransferId, WalletId,
};

const STATEMENT_LINES: usize = 12;

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub(super) enum Finding {
    Transfer(Box<Line>),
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
    /// Those of the first leg, if there is one.
    payee: Option<WalletId>,
    currency: Option<Currency>,
    amount: Option<String>,
    action: Option<Action>,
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

/// `text` is a transfer's id, an address or a position in the log.
pub(super) async fn look_up(
    backend: &impl Backend,
    caller: &Caller,
    text: &str,
) -> Result<Finding, Unavailable> {
    if let Ok(id) = text.parse::<TransferId>() {
        return find_transfer(backend, caller, id).await;
    }
    if let Ok(wallet) = text.parse::<WalletId>() {
        return find_wallet(backend, caller, wallet).await;
    }
    let Ok(position) = text.replace(',', "").parse() else { return Ok(Finding::Malformed) };
    let mut page =
        backend.log(caller, LogQuery { from: Position(position), limit: 1, proofs: false }).await?;
    Ok(page.pop().map_or(Finding::Nothing, |record| Finding::Transfer(Box::new(record.into()))))
}

async fn find_transfer(
    backend: &impl Backend,
    caller: &Caller,
    id: TransferId,
) -> Result<Finding, Unavailable> {
    match backend.transfer(caller, id).await? {
        Lookup::Settled(transfer, receipt) => {
            Ok(Finding::Transfer(Box::new(LogRecord::proven(transfer, receipt).into())))
        }
        Lookup::Pending | Lookup::Expired(_) => Ok(Finding::Nothing),
        Lookup::Behind => Err(Unavailable::Behind),
    }
}

async fn find_wallet(
    backend: &impl Backend,
    caller: &Caller,
    id: WalletId,
) -> Result<Finding, Unavailable> {
    let mut accounts = Vec::new();
    for rules in &backend.genesis().currencies {
        accounts.extend(account(backend, caller, id, rules.currency).await?);
    }
    Ok(if accounts.is_empty() { Finding::Nothing } else { Finding::Wallet { id, accounts } })
}

/// `None` if the wallet holds none of this currency, and has never moved any.
async fn account(
    backend: &impl Backend,
    caller: &Caller,
    wallet: WalletId,
    currency: Currency,
) -> Result<Option<Account>, Unavailable> {
    let query = StatementQuery::newest(wallet, currency, STATEMENT_LINES);
    let lines: Vec<_> =
        backend.statement(caller, query).await?.records.into_iter().map(Line::from).collect();
    let query = BalanceQuery::latest(wallet, currency);
    let balance = backend.balance(caller, query).await?.balance;
    let exists = balance.amount > 0 || !lines.is_empty();
    let (height, balance) = (balance.height, balance.amount.to_string());
    Ok(exists.then_some(Account { currency, balance, height, lines }))
}

impl From<LogRecord> for Line {
    fn from(LogRecord { transfer, position, outcome, height, timestamp, .. }: LogRecord) -> Self {
        let leg = transfer.legs().next();
        Self {
            id: transfer.id(),
            position,
            height,
            timestamp,
            rejection: match outcome {
                Outcome::Applied => None,
                Outcome::Rejected { reason, .. } => Some(reason.to_string()),
            },
            sender: transfer.sender(),
            payee: leg.map(|leg| leg.to),
            currency: leg.map(|leg| leg.currency),
            amount: leg.map(|leg| leg.amount.to_string()),
            action: transfer.action().ok(),
            reference: transfer.reference(),
            memo: str::from_utf8(transfer.memo())
                .map_or_else(|_| format!("0x{}", hex::encode(transfer.memo())), str::to_owned),
        }
    }
}
