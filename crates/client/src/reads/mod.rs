//! Reads that fail over, and that gather f+1 signatures where one validator's
//! word is not enough.

mod absence;
mod accounts;
mod blocks;
mod book;
mod follower;
mod governance;
mod hedged;
mod history;
pub(crate) mod log_access;
mod pages;
mod race;
mod rotation;
pub(crate) mod standing;
pub(crate) mod statement;
pub(crate) mod statement_stream;
mod survey;
pub(crate) mod waits;
mod wallet_follower;
mod wallets_follower;
pub(crate) mod work;

use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use tidewater_protocol::{
    BlockResults, Committee, Confirmed, Expired, Position, Receipt, SignerSet, Statement, Tally,
    Transfer, TransferError, TransferId, Verified,
};
use tidewater_rpc::{LogQuery, LogRecord, Lookup, MAX_LOOKED_UP_IDS};

pub use self::absence::NotInLog;
pub(crate) use self::book::{BookCursor, EarlierDebit, earlier_entry};
pub use self::follower::{Bookmark, Follower};
use self::hedged::HedgedRead;
pub use self::history::{Checkpoint, StatementEvidence};
pub(crate) use self::history::{Period, Start};
pub use self::survey::{Findings, Survey};
pub use self::wallet_follower::WalletFollower;
pub use self::wallets_follower::{Stretch, WalletsFollower};
use crate::reads::waits::POLL_INTERVAL;
use crate::transport::connection::with_retries;
use crate::transport::roster::Roster;
use crate::{Client, FullId, ReadError, SubmitError, Validator, sent_ids};

/// So many reads of one task are under way at once, within a stranger's limits.
pub(crate) const CALLS_AT_ONCE: usize = 8;

/// What the network knows of a transfer.
#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "the large variant is the common one")]
pub enum Resolution {
    /// Final: it is in the log, applied or rejected.
    Settled(Transfer, Verified<Receipt>),
    /// Final: it never took effect and never will.
    Expired(Verified<Confirmed<Expired>>),
    /// It is not in this network's log, and never will be. But it is not known to be this network's,
    /// so it may have been paid on another. Ask by its [`FullId`], on its own network.
    Absent,
    /// Nothing is certain yet.
    Pending,
}

impl Client {
    /// Asks once what became of a transfer. Give it the transfer or its [`FullId`]: a bare id is
    /// called expired only if this client has lately sent that transfer, or it is [noted](sent_ids).
    pub async fn lookup(&self, id: impl Into<FullId>) -> Result<Resolution, ReadError> {
        let full @ FullId { id, network } = id.into();
        if self.is_foreign(full) {
            return Ok(Resolution::Absent);
        }
        let is_ours = network.is_some() || self.network().sent_ids.contains(id);
        let file = self.network().trust.file.as_deref();
        let is_noted = || {
            file.and_then(|it| sent_ids::complete(it, full).network)
                == Some(self.network().committee().network())
        };
        Ok(match self.in_newest_epoch(|roster| look_up(roster, id)).await? {
            Resolution::Expired(_) if !is_ours && !is_noted() => Resolution::Absent,
            resolution => resolution,
        })
    }

    fn is_foreign(&self, id: FullId) -> bool {
        id.network.is_some_and(|network| network != self.network().committee().network())
    }

    /// Waits for a transfer's final outcome, without sending it. This is what to call after a timeout
    /// or a crash if only its [`FullId`] was saved. A bare id that is [absent](Resolution::Absent)
    /// stays unknown.
    pub async fn resolve(&self, id: impl Into<FullId>) -> Result<Verified<Receipt>, SubmitError> {
        let full @ FullId { id, .. } = id.into();
        if self.is_foreign(full) {
            return Err(SubmitError::Refused(TransferError::WrongNetwork.into()));
        }
        let asking = async {
            loop {
                match self.lookup(full).await {
                    Ok(Resolution::Settled(_, receipt)) => return Ok(receipt),
                    Ok(Resolution::Expired(proof)) => return Err(SubmitError::Expired(proof)),
                    Ok(Resolution::Absent) => return Err(SubmitError::Unknown(id)),
                    Ok(Resolution::Pending) | Err(_) => tokio::time::sleep(POLL_INTERVAL).await,
                }
            }
        };
        let longest = self.network().committee().parameters().max_deadline_ahead();
        let until_deadline = id.deadline().since(self.network().clock.estimate()).min(longest);
        let timeout = self.directory().config.resolve_timeout;
        let outcome = tokio::time::timeout(until_deadline + timeout, asking).await;
        outcome.unwrap_or(Err(SubmitError::Unknown(id)))
    }

    /// A page of the log with verified receipts, from the first validator that has any. An empty
    /// page comes with no proof, so it takes a quorum to say that the log ends before `from`.
    pub async fn log(&self, from: Position, limit: usize) -> Result<Vec<LogRecord>, ReadError> {
        let query = LogQuery { from, limit, proofs: true };
        let page = |it: Arc<Validator>| async move {
            Ok(Some(with_retries(|| it.log(query)).await?).filter(|it| !it.is_empty()))
        };
        Ok(self.in_newest_epoch(|roster| unless_ended(roster, page)).await?.unwrap_or_default())
    }

    /// The same for the results of the block that holds a position. It takes no pass.
    pub async fn results_at(&self, position: Position) -> Result<Option<BlockResults>, ReadError> {
        let results =
            |it: Arc<Validator>| async move { with_retries(|| it.results(position)).await };
        self.in_newest_epoch(|roster| unless_ended(roster, results)).await
    }

    /// Where a follower stands that has this position next, if the log reaches it.
    pub async fn bookmark(&self, position: Position) -> Result<Option<Bookmark>, ReadError> {
        let Some(last) = position.0.checked_sub(1) else { return Ok(Some(position.into())) };
        Ok(self
            .results_at(Position(last))
            .await?
            .map(|it| Bookmark { position, block: Some(it.block) }))
    }

    /// As [`Self::lookup`] for each. Those that are in the log take one call for every 100.
    pub async fn lookup_all(&self, ids: &[TransferId]) -> Result<Vec<Resolution>, ReadError> {
        let mut all = Vec::new();
        for ids in ids.chunks(MAX_LOOKED_UP_IDS) {
            let read = |roster| look_up_in_bulk(roster, ids);
            let mut lookups = self.in_newest_epoch(read).await.unwrap_or_default().into_iter();
            let resolve = |(id, lookup): (TransferId, _)| async move {
                match lookup {
                    Some(Lookup::Settled(it, receipt)) => {
                        Ok(Resolution::Settled(it, Verified::assume(receipt)))
                    }
                    _ => self.lookup(id).await,
                }
            };
            let first = Vec::from_iter(ids.iter().map(|&id| (id, lookups.next())));
            all.append(
                &mut stream::iter(first).map(resolve).buffered(CALLS_AT_ONCE).try_collect().await?,
            );
        }
        Ok(all)
    }

    /// Follows the log from a position on, or from a saved [`Bookmark`].
    pub fn follow(&self, from: impl Into<Bookmark>) -> Follower {
        Follower::new(self.clone(), from.into())
    }

    /// Puts a read to the newest committee. If a newer one becomes known meanwhile, the read starts
    /// again, since signatures of two epochs do not add up.
    async fn in_newest_epoch<T, Reading>(
        &self,
        read: impl Fn(Arc<Roster>) -> Reading,
    ) -> Result<T, ReadError>
    where
        Reading: Future<Output = Result<T, ReadError>>,
    {
        let directory = self.directory();
        loop {
            directory.stay_current().await;
            let roster = directory.roster();
            let result = read(roster.clone()).await;
            directory.network.check_sound()?;
            if !directory.has_ended(&roster) {
                return result;
            }
        }
    }
}

/// A follower that cannot report an error goes on once that has been mended, as with a valid pass.
async fn wait_for_a_cure(error: &ReadError) {
    tracing::warn!(%error, "cannot follow");
    tokio::time::sleep(crate::transport::connection::CONNECT_TIMEOUT).await;
}

/// The first answer that has anything, or `None` once a quorum has said that the log ends before it.
async fn unless_ended<T, Asking>(
    roster: Arc<Roster>,
    ask: impl Fn(Arc<Validator>) -> Asking,
) -> Result<Option<T>, ReadError>
where
    Asking: Future<Output = Result<Option<T>, ReadError>>,
{
    let mut read = HedgedRead::new(&roster.validators, |validator| {
        let shared = roster.validators.iter().find(|it| it.member == validator.member);
        let asking = ask(shared.expect("it is one of them").clone());
        async move { Ok((validator.connection.is_detour().await?, asking.await?)) }
    });
    let enough = roster.committee.quorum().min(roster.validators.len());
    // Anybody may answer at a former URL, so f+1 of them must be at their published ones (K4).
    let mut members_lacking = roster.committee.one_honest().min(enough);
    let mut ends = 0;
    while ends < enough || members_lacking > 0 {
        let wanted = if ends == 0 { 1 } else { enough.saturating_sub(ends).max(members_lacking) };
        match read.next(wanted).await {
            Ok((_, found @ Some(_))) => return Ok(found),
            Ok((true, _)) => {}
            Ok((false, _)) => members_lacking = members_lacking.saturating_sub(1),
            Err(error) => return Err(if ends == 0 { error } else { ReadError::Unconfirmed }),
        }
        ends += 1;
    }
    Ok(None)
}

/// One validator's "pending" proves nothing. So f+1 are asked for what the first has not shown, and
/// whoever has not shown what another does is set back.
async fn look_up_in_bulk(
    roster: Arc<Roster>,
    ids: &[TransferId],
) -> Result<Vec<Lookup>, ReadError> {
    async fn ask<'a>(
        validator: &'a Validator,
        ids: &[TransferId],
    ) -> Result<(&'a Validator, Vec<Lookup>), ReadError> {
        Ok((validator, with_retries(|| validator.transfers(ids)).await?))
    }
    let is_shown = |it: &Lookup| matches!(it, Lookup::Settled(..));
    let (first, mut all) = HedgedRead::new(&roster.validators, |it| ask(it, ids)).next(1).await?;
    let open = Vec::from_iter((0..ids.len()).filter(|&it| !is_shown(&all[it])));
    let open_ids = Vec::from_iter(open.iter().map(|&it| ids[it]));
    let mut read = HedgedRead::new(&roster.validators, |it| ask(it, &open_ids));
    let mut earlier = vec![first];
    for wanted in (1..=roster.committee.one_honest()).rev() {
        if all.iter().all(is_shown) {
            break;
        }
        let Ok((validator, lookups)) = read.next(wanted).await else { break };
        for (&place, lookup) in open.iter().zip(lookups) {
            if is_shown(&lookup) && !is_shown(&all[place]) {
                all[place] = lookup;
                earlier.drain(..).for_each(|it| it.standing.set_back());
            }
        }
        earlier.push(validator);
    }
    Ok(all)
}

async fn look_up(roster: Arc<Roster>, id: TransferId) -> Result<Resolution, ReadError> {
    let committee = &roster.committee;
    let mut read = HedgedRead::new(&roster.validators, |validator| validator.transfer(id));
    let mut expired = Tally::new(Expired { id });
    let (mut answered, mut pending) = (false, 0);
    loop {
        let missing = committee.one_honest() - expired.signers().len().max(pending);
        match read.next(if answered { missing } else { 1 }).await {
            Ok(Lookup::Settled(transfer, receipt)) => {
                return Ok(Resolution::Settled(transfer, Verified::assume(receipt)));
            }
            Ok(Lookup::Expired(it)) if it.epoch == committee.epoch() => _ = expired.add(it.share),
            Ok(Lookup::Expired(_)) => return Err(ReadError::Unconfirmed),
            Ok(Lookup::Pending) => pending += 1,
            Ok(Lookup::Behind) => {}
            Err(_) if answered => return Ok(Resolution::Pending),
            Err(error) => return Err(error),
        }
        answered = true;
        if let Some(proof) = confirmed(&mut expired, committee) {
            return Ok(Resolution::Expired(proof));
        }
        if pending == committee.one_honest() {
            return Ok(Resolution::Pending);
        }
    }
}

fn confirmed<S: Statement + Clone>(
    tally: &mut Tally<S>,
    committee: &Committee,
) -> Option<Verified<Confirmed<S>>> {
    let certified = tally.certify(committee, &mut SignerSet::default())?.into_inner();
    Some(Verified::assume(Confirmed { epoch: committee.epoch(), certified }))
}
