//! Shows a feed that it has lost a call that watched wallets, even if its whole machine was restored.
//!
//! A call is answered only once the log has a note of it. A restored feed reads that part of the log again,
//! meets the note of a call that it lacks, and [halts](crate::halts). The note names no wallet.

use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;
use sqlx::{query, query_as};
use tidewater_client::{Client, LogRecord, ReadError};
use tidewater_protocol::{Action, Digest, Outcome, Position, Reference, Timestamp, WalletId};

use crate::database::InTime;
use crate::{FeedError, Payer, Status, Store, Watchlist};

/// How the memo of a call's note begins.
const PREFIX: &str = "watch ";
/// How a call's id begins. No key does.
const ID_PREFIX: &[u8; 16] = b"a call to watch.";

/// Why a call that watches wallets has no answer.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum CallError {
    #[error(transparent)]
    Database(#[from] sqlx::Error),
    #[error(
        "the connector has no key, so the ledger could not remember this call after a restore; give \
        it a --key or --group-key that has an account"
    )]
    NoKey,
    #[error(
        "{0} is new in --watch, and the connector has no key, so nothing would show that a restore has \
        taken that line away; give it a --group-key that has an account, or begin a --database in a new place"
    )]
    NoKeyForLine(WalletId),
    #[error(
        "the ledger has not taken the note of this call, which needs a valid key with an account: {0}"
    )]
    Refused(String),
    #[error("the ledger has no note of this call yet: {0}; repeat the call")]
    Open(String),
    #[error(
        "the connector may not read the log, so it watches only wallets whose key or pass it has, and not {0}: {1}"
    )]
    Forbidden(WalletId, ReadError),
    #[error("cannot tell whether the connector may read the log: {0}; repeat the call")]
    Unchecked(ReadError),
    #[error("cannot tell whether a wallet of --key has moved before it was watched: {0}")]
    Unsurveyed(ReadError),
}

#[derive(Clone, Copy)]
pub(crate) struct Call {
    /// It is random, and is kept among the watched wallets. So whatever keeps or loses them does the same to it.
    pub id: WalletId,
    /// The position from which it has watched its wallets.
    pub since: Position,
}

/// What tells a feed's notes from all others.
pub(crate) struct Identity {
    /// It comes from the database's place, so other feeds may have it too.
    name: String,
    secret: String,
    secret_since: Timestamp,
}

impl Identity {
    fn memo(&self, text: &str, signer: WalletId) -> String {
        format!("{text} {}", code(&self.secret, text.as_bytes(), signer))
    }

    /// How the memos of this kind begin.
    pub fn prefix(&self, kind: &str) -> String {
        format!("{kind}{:.16} ", self.name)
    }

    /// Stands for a wallet in a note. It needs no secret, which a restore may change.
    pub fn tag(&self, wallet: WalletId, time: Timestamp) -> Digest {
        code(&self.name, &time.0.to_be_bytes(), wallet)
    }

    /// What follows the prefix in a note of this feed.
    ///
    /// A machine that has gone back to before it had this secret has had another. So one of the payer's
    /// own notes counts too, if it has this name and is older than the secret.
    pub fn text_in<'a>(&self, note: &'a LogRecord, kind: &str, payer: &Payer) -> Option<&'a str> {
        let (memo, signer) = (str::from_utf8(note.transfer.memo()).ok()?, note.transfer.sender());
        let text = memo.rsplit_once(' ')?.0;
        let is_earlier = payer.signs_for(signer) && note.timestamp <= self.secret_since;
        text.strip_prefix(&self.prefix(kind))
            .filter(|_| is_earlier || memo == self.memo(text, signer))
    }

    fn call_in(&self, note: &LogRecord, payer: &Payer) -> Option<Call> {
        let (id, since) = self.text_in(note, PREFIX, payer)?.split_once(' ')?;
        Some(Call {
            id: WalletId(id.parse::<Digest>().ok()?.0),
            since: Position(since.parse().ok()?),
        })
    }

    /// Gives the note's position.
    pub async fn note(&self, text: &str, payer: &Payer) -> Result<Position, CallError> {
        let mut error = CallError::NoKey;
        for signer in payer.keepers() {
            let noted =
                payer.note(signer, Reference(rand::random()), self.memo(text, signer)).await;
            error = match (noted.status, noted.reason.unwrap_or_default()) {
                (Status::Applied, _) => {
                    return Ok(Position(noted.position.expect("it has a receipt")));
                }
                (Status::Pending | Status::Expired, why) => return Err(CallError::Open(why)),
                (_, why) => CallError::Refused(why),
            };
        }
        Err(error)
    }
}

fn code(key: &str, text: &[u8], wallet: WalletId) -> Digest {
    let code = Hmac::<Sha256>::new_from_slice(key.as_bytes()).expect("any length will do");
    Digest(code.chain_update(text).chain_update(wallet.0).finalize().into_bytes().into())
}

pub(crate) fn new_call_id() -> WalletId {
    let mut id = WalletId(rand::random());
    id.0[..ID_PREFIX.len()].copy_from_slice(ID_PREFIX);
    id
}

pub(crate) fn is_call_id(wallet: &WalletId) -> bool {
    wallet.0.starts_with(ID_PREFIX)
}

pub(crate) fn is_note_with(record: &LogRecord, prefix: &str) -> bool {
    record.transfer.memo().starts_with(prefix.as_bytes())
        && record.outcome == Outcome::Applied
        && matches!(record.transfer.action(), Ok(Action::Note))
}

impl Watchlist {
    /// As [`Self::watch`], and then makes the note. Without a key, it only takes watched wallets back.
    pub(crate) async fn watch_with_note(
        &self,
        wallets: Vec<WalletId>,
        from: Option<Position>,
        payer: &Payer,
    ) -> Result<Position, CallError> {
        let (_, known) = self.cursor().await?;
        let new = Vec::from_iter(wallets.iter().copied().filter(|it| !known.has(it)));
        drop(known);
        if payer.keepers().is_empty() && new.is_empty() {
            return Ok(self.watch(&wallets, from).await?);
        }
        self.check_readable(&new, &payer.client).await?;
        Ok(self.note_call(new_call_id(), wallets, from, payer).await?.0)
    }

    /// Gives the position from which they are watched, and that of the note.
    pub(crate) async fn note_call(
        &self,
        id: WalletId,
        mut wallets: Vec<WalletId>,
        from: Option<Position>,
        payer: &Payer,
    ) -> Result<(Position, Position), CallError> {
        if payer.keepers().is_empty() {
            return Err(CallError::NoKey);
        }
        wallets.push(id);
        let (since, identity) = (self.watch(&wallets, from).await?, self.store.identity().await?);
        let text = format!("{}{} {since}", identity.prefix(PREFIX), Digest(id.0));
        Ok((since, identity.note(&text, payer).await?))
    }

    /// The first of these records that notes a call which the feed lacks, with its position.
    pub(crate) async fn lost_call(
        &self,
        records: &[LogRecord],
        payer: &Payer,
    ) -> sqlx::Result<Option<(Position, Call)>> {
        let notes = Vec::from_iter(records.iter().filter(|it| is_note_with(it, PREFIX)));
        if notes.is_empty() {
            return Ok(None);
        }
        let (identity, acknowledged) =
            (self.store.identity().await?, self.store.acknowledged().await?);
        let (cursor, known) = self.cursor().await?;
        let mut new = notes.into_iter().filter(|it| it.position >= cursor.furthest());
        Ok(new.find_map(|note| {
            let call = identity.call_in(note, payer)?;
            let is_made_up_for =
                acknowledged.is_some_and(|it| it.0 <= call.since && note.timestamp <= it.1);
            (!known.has(&call.id) && !is_made_up_for).then_some((note.position, call))
        }))
    }
}

impl Store {
    pub(crate) async fn identity(&self) -> sqlx::Result<Identity> {
        let select = query_as("SELECT name, secret, secret_since FROM feed GROUP BY only_row");
        let (name, secret, since): (_, _, Option<i64>) =
            select.fetch_one(&self.readers).in_time().await?;
        let secret_since = since.map_or(Timestamp::NEVER, |it| Timestamp(it.cast_unsigned()));
        Ok(Identity { name, secret, secret_since })
    }

    /// Whether a feed has begun to follow the log into it.
    pub(crate) async fn has_run(&self) -> sqlx::Result<bool> {
        Ok(self.identity().await?.secret_since != Timestamp::NEVER)
    }

    /// It takes the ledger's time, since a restored machine's clock may have gone back too.
    pub(crate) async fn date_secret(&self, client: &Client) -> Result<(), FeedError> {
        if !self.has_run().await? {
            let now = client.confirmed_now().await?.0.cast_signed();
            let update = query("UPDATE feed SET secret_since = $1 WHERE secret_since IS NULL");
            self.write(update.bind(now)).await?;
        }
        Ok(())
    }
}
