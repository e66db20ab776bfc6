//! Shows a feed that it has lost a call that watched wallets, even if its whole machine was restored.
//!
//! A call is answered only once the log has a note of it. A restored feed reads that part of the log again,
//! meets the note of a call that it lacks, and [halts](crate::halts). The note names no wallet.

use std::collections::HashSet;
use std::time::Duration;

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
/// How long a start waits for the wallets of its options to be watched.
const START_TIMEOUT: Duration = Duration::from_secs(10);

/// Why a call that watches wallets has no answer.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum CallError {
    #[error(transparent)]
    Database(#[from] sqlx::Error),
    #[error(
        "the connector has no key, so the ledger could not remember this call after a restore; give \
        it a --key or --group-key that has an account, or list the wallets in --watch FILE"
    )]
    NoKey,
    #[error(
        "the ledger has not taken the note of this call, which needs a key with an account: {0}"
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
}

#[derive(Clone, Copy)]
pub(crate) struct Call {
    /// It is random, and is kept among the watched wallets. So whatever keeps or loses them does the same to it.
    pub id: WalletId,
    /// The position from which it has watched its wallets.
    pub since: Position,
}

/// What tells a feed's notes from all others.
struct Identity {
    /// It comes from the database's place, so other feeds may have it too.
    name: String,
    secret: String,
    secret_since: Timestamp,
}

impl Identity {
    fn memo(&self, Call { id, since }: Call, signer: WalletId) -> String {
        let text = format!("{}{} {since}", self.prefix(), Digest(id.0));
        let code = Hmac::<Sha256>::new_from_slice(self.secret.as_bytes());
        let code = code.expect("any length will do").chain_update(&text).chain_update(signer.0);
        format!("{text} {}", Digest(code.finalize().into_bytes().into()))
    }

    fn prefix(&self) -> String {
        format!("{PREFIX}{:.16} ", self.name)
    }

    /// A machine that has gone back to before it had this secret has had another. So one of the payer's
    /// own notes counts too, if it has this name and is older than the secret.
    fn call_in(&self, note: &LogRecord, payer: &Payer) -> Option<Call> {
        let (memo, signer) = (str::from_utf8(note.transfer.memo()).ok()?, note.transfer.sender());
        let mut words = memo.strip_prefix(&self.prefix())?.split(' ');
        let id = WalletId(words.next()?.parse::<Digest>().ok()?.0);
        let call = Call { id, since: Position(words.next()?.parse().ok()?) };
        let is_earlier = payer.signs_for(signer) && note.timestamp <= self.secret_since;
        (is_earlier || memo == self.memo(call, signer)).then_some(call)
    }
}

pub(crate) fn is_call_id(wallet: &WalletId) -> bool {
    wallet.0.starts_with(ID_PREFIX)
}

fn is_like_a_call(record: &LogRecord) -> bool {
    record.transfer.memo().starts_with(PREFIX.as_bytes())
        && record.outcome == Outcome::Applied
        && matches!(record.transfer.action(), Ok(Action::Note))
}

impl Watchlist {
    /// Watches those of them that are not watched yet, before the feed goes any further.
    pub async fn always_watch(&self, wallets: Vec<WalletId>, payer: &Payer) {
        *self.standing.lock().await = wallets;
        // Another copy's feed may be running. If this fails, this copy's feed tries again.
        _ = tokio::time::timeout(START_TIMEOUT, self.watch_standing(payer)).await;
    }

    /// To add one to a feed that has run before is like a call, since a restore may take its option away.
    /// The note comes first, so that no kill leaves a wallet without one.
    pub(crate) async fn watch_standing(&self, payer: &Payer) -> Result<(), CallError> {
        let mut standing = self.standing.lock().await;
        let new = self.new_among(&standing).await?;
        if !new.is_empty() {
            // The next start may get an answer, and the feed then names the cure.
            if let Err(denial @ CallError::Forbidden(..)) =
                self.check_readable(&new, &payer.client).await
            {
                return Err(denial);
            }
            let mut since = None;
            if self.store.identity().await?.secret_since != Timestamp::NEVER {
                since = match self.note_call(Vec::new(), None, payer).await {
                    Err(CallError::NoKey | CallError::Refused(_)) => None,
                    since => Some(since?),
                };
            }
            self.store.watch(&new, false, |_, it| since.unwrap_or(it).min(it)).await?;
            drop(self.cursor().await?);
        }
        *standing = Vec::new();
        Ok(())
    }

    async fn new_among(&self, wallets: &[WalletId]) -> sqlx::Result<HashSet<WalletId>> {
        let (_, known) = self.cursor().await?;
        Ok(wallets.iter().copied().filter(|it| !known.has(it)).collect())
    }

    /// As [`Self::watch`], and then makes the note. Without a key, it only takes watched wallets back.
    pub(crate) async fn watch_with_note(
        &self,
        wallets: Vec<WalletId>,
        from: Option<Position>,
        payer: &Payer,
    ) -> Result<Position, CallError> {
        let new = self.new_among(&wallets).await?;
        if payer.keepers().is_empty() && new.is_empty() {
            return Ok(self.watch(&wallets, from).await?);
        }
        self.check_readable(&new, &payer.client).await?;
        self.note_call(wallets, from, payer).await
    }

    async fn note_call(
        &self,
        mut wallets: Vec<WalletId>,
        from: Option<Position>,
        payer: &Payer,
    ) -> Result<Position, CallError> {
        let (signers, mut error) = (payer.keepers(), CallError::NoKey);
        if signers.is_empty() {
            return Err(error);
        }
        let mut id = WalletId(rand::random());
        id.0[..ID_PREFIX.len()].copy_from_slice(ID_PREFIX);
        wallets.push(id);
        let call = Call { id, since: self.watch(&wallets, from).await? };
        let identity = self.store.identity().await?;
        for signer in signers {
            let memo = identity.memo(call, signer);
            let noted = payer.note(signer, Reference(rand::random()), memo).await;
            error = match (noted.status, noted.reason.unwrap_or_default()) {
                (Status::Applied, _) => return Ok(call.since),
                (Status::Pending | Status::Expired, why) => return Err(CallError::Open(why)),
                (_, why) => CallError::Refused(why),
            };
        }
        Err(error)
    }

    /// The first of these records that notes a call which the feed lacks, with its position.
    pub(crate) async fn lost_call(
        &self,
        records: &[LogRecord],
        payer: &Payer,
    ) -> sqlx::Result<Option<(Position, Call)>> {
        let notes = Vec::from_iter(records.iter().filter(|it| is_like_a_call(it)));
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
    async fn identity(&self) -> sqlx::Result<Identity> {
        let select = query_as("SELECT name, secret, secret_since FROM feed GROUP BY only_row");
        let (name, secret, since): (_, _, Option<i64>) =
            select.fetch_one(&self.readers).in_time().await?;
        let secret_since = since.map_or(Timestamp::NEVER, |it| Timestamp(it.cast_unsigned()));
        Ok(Identity { name, secret, secret_since })
    }

    /// It takes the ledger's time, since a restored machine's clock may have gone back too.
    pub(crate) async fn date_secret(&self, client: &Client) -> Result<(), FeedError> {
        if self.identity().await?.secret_since == Timestamp::NEVER {
            let now = client.confirmed_now().await?.0.cast_signed();
            let update = query("UPDATE feed SET secret_since = $1 WHERE secret_since IS NULL");
            self.write(update.bind(now)).await?;
        }
        Ok(())
    }
}
