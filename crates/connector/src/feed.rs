//! Follows the log into the database.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rayon::prelude::*;
use tidewater_client::{LogRecord, ReadError};
use tidewater_protocol::{Outcome, Position};
use tokio::sync::{Notify, mpsc};

use crate::condition::Condition;
use crate::halts::Halt;
use crate::movement::MovementRow;
use crate::payer::MAX_SOUGHT;
use crate::source::{Reading, Source};
use crate::store::{Cursor, Encoded};
use crate::watchlist::Known;
use crate::{CallError, FeedError, Payer, RETRY_DELAY, Store, Watchlist};

/// The most pages that are verified ahead. Those that wait are filed in one transaction.
pub(crate) const PAGES_AHEAD: usize = 32;
/// Fewer are not worth waking another core for.
const RECORDS_FOR_A_CORE: usize = 512;
/// After so long without a record, it looks whether the database or the log has gone back.
const QUIET: Duration = Duration::from_secs(2);

type Readings = mpsc::Receiver<Result<Reading, FeedError>>;

pub(crate) struct Feed<'a> {
    pub payer: &'a Arc<Payer>,
    pub store: &'a Store,
    pub watchlist: &'a Arc<Watchlist>,
    pub condition: &'a Condition,
    /// It is told of each new movement.
    pub filed: &'a Notify,
}

impl Feed<'_> {
    /// Goes on for as long as the validators allow it, or the connector has payments to make.
    pub async fn follow(&self) -> ReadError {
        loop {
            match self.follow_from_the_cursor().await {
                Err(
                    FeedError::Log(denial @ ReadError::Forbidden(_))
                    | FeedError::Standing(CallError::Forbidden(_, denial)),
                ) if self.payer.keepers().is_empty() => return denial,
                Err(error @ FeedError::Database(sqlx::Error::Database(_))) => {
                    self.condition.note_failure(&error);
                    // If this fails too, the next attempt reports the same error.
                    _ = self
                        .store
                        .migrate_again(self.payer.client.network().committee().network())
                        .await;
                }
                Err(error) => self.condition.note_failure(&error),
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    async fn follow_from_the_cursor(&self) -> Result<Infallible, FeedError> {
        drop(self.watchlist.cursor().await?);
        self.watchlist.watch_standing(self.payer).await?;
        let mut end = self.watchlist.cursor().await?.0.next_position;
        self.compare_with_the_log().await?;
        self.store.date_secret(&self.payer.client).await?;
        let (mut readings, mut watched) = (self.readings_from(end), None);
        // The second says whether it read statements when it last heeded the notes.
        let (mut last_survey, mut heeded) = (None::<(Instant, i64)>, None);
        loop {
            let mut ready = Vec::new();
            _ = tokio::time::timeout(QUIET, readings.recv_many(&mut ready, PAGES_AHEAD)).await;
            let ready: Vec<_> = ready.into_iter().collect::<Result<_, _>>()?;
            let mut reading = ready.into_iter().reduce(Reading::and).unwrap_or_default();
            let last_watched = self.watchlist.cursor().await?.0.last_watched;
            let is_due =
                last_survey.is_none_or(|it| it.0.elapsed() >= QUIET || it.1 != last_watched);
            if is_due {
                self.watchlist.survey(self.payer).await?;
                last_survey = Some((Instant::now(), last_watched));
            }
            self.store.check_halt().await?;
            if !reading.marks.is_empty() {
                let way = Some(reading.watched.is_some());
                if self.watchlist.heed_notes(&reading, heeded != way, self.payer).await? {
                    self.store.check_halt().await?;
                }
                heeded = way;
            }
            if let Some((position, call)) =
                self.watchlist.lost_call(&reading.records, self.payer).await?
            {
                // The bank's `from` then lies behind the feed, and gets it no earlier movement.
                reading.records.retain(|it| it.position < position);
                reading.marks.retain(|it| it.position < position);
                reading.marks.extend(
                    self.payer.client.bookmark(position).await?.filter(|it| it.block.is_some()),
                );
                self.file(&mut reading).await?;
                self.store.halt_for(call).await?;
                return Err(Halt::LostCall(call.since).into());
            }
            end = reading.marks.last().map_or(end, |it| it.position);
            let is_heard = !reading.marks.is_empty() || self.compare_with_the_log().await?;
            let cursor = self.file(&mut reading).await?;
            if is_heard {
                self.condition.note_progress();
            }
            if is_due && heeded.is_some() && end <= cursor.next_position {
                let reached = (cursor.next_position, heeded == Some(false));
                self.watchlist.end_absences_of_others(reached, self.payer).await?;
            }
            watched = reading.watched.or(watched);
            // Statements are dear to begin anew, so a copy that is a little behind another reads on.
            let may_trail = watched.is_some() && reading.records.len() < MAX_SOUGHT;
            let is_in_step =
                cursor.next_position == end || (may_trail && end < cursor.next_position);
            if !is_in_step || watched.is_some_and(|it| it != cursor.last_watched) {
                // The database may have been restored.
                heeded = heeded.filter(|_| end <= cursor.next_position);
                (end, watched) = (cursor.next_position, None);
                readings = self.readings_from(end);
            }
            // Nothing need wait until so many records are freed.
            rayon::spawn(|| drop(reading));
        }
    }

    /// Says whether the validators have answered. Only the follower judges that they forbid it.
    async fn compare_with_the_log(&self) -> Result<bool, FeedError> {
        match self.watchlist.undone_from(&self.payer.client).await {
            Ok(None) => self.condition.note_agreement(),
            Ok(Some(position)) => {
                if let Err(error) = self.watchlist.share_trail(&self.payer.client).await {
                    tracing::warn!(%error, "cannot note how far this copy has come just now");
                }
                return Err(FeedError::Undone(position));
            }
            Err(error @ FeedError::Log(_)) => {
                self.condition.note_failure(&error);
                return self
                    .condition
                    .check_movements()
                    .await
                    .map(|()| false)
                    .or(Err(ReadError::Unconfirmed.into()));
            }
            Err(error) => return Err(error),
        }
        Ok(true)
    }

    /// Gives the database's cursor. Another copy may have filed some of the records.
    async fn file(&self, reading: &mut Reading) -> Result<Cursor, FeedError> {
        let mut tied_at = None;
        loop {
            let (cursor, watched) = self.watchlist.cursor().await?;
            if let Some(position) = cursor.differs_at {
                return Err(FeedError::Undone(position));
            } else if cursor.untold_loss(&self.payer.client).is_some() {
                return Err(ReadError::Undone.into());
            }
            let is_for_these = reading.watched.is_none_or(|it| it == cursor.last_watched);
            let Some(&end) = reading.marks.last().filter(|_| is_for_these) else {
                return Ok(cursor);
            };
            let trail = self.watchlist.sidecar.trail(cursor.rewound).await?;
            for ours in [cursor.bookmark, trail.newest_first.first().copied()].into_iter().flatten()
            {
                if reading.contradicts(ours, &self.payer.client).await? {
                    return Err(ReadError::Undone.into());
                }
            }
            if cursor.bookmark.is_none() && tied_at != Some(cursor.next_position) {
                drop(watched);
                if !self.compare_with_the_log().await? {
                    return Err(ReadError::Unconfirmed.into());
                }
                if !self.store.reread_the_unproven().await? {
                    tied_at = Some(cursor.next_position);
                }
                continue;
            }
            self.watchlist.sidecar.extend(&trail, end).await?;
            let has_news = cursor.next_position < end.position || cursor.bookmark.is_none();
            if !has_news || !(reading.first..=end.position).contains(&cursor.next_position) {
                return Ok(cursor);
            }
            let lacks_hold = |it: &&mut LogRecord| {
                let is_watched = |wallet| watched.includes(&wallet, it.position);
                it.position >= cursor.next_position
                    && it.outcome == Outcome::Applied
                    && it.reference().is_none()
                    && it.transfer.legs().any(|leg| is_watched(leg.from) || is_watched(leg.to))
            };
            let endings = Vec::from_iter(reading.records.iter_mut().filter(lacks_hold));
            if !endings.is_empty() {
                drop(watched);
                self.payer.client.add_holds(endings).await?;
                continue;
            }
            let entries = self.entries_of(reading, cursor.next_position, &watched);
            let left_out = self.watchlist.left_out_of(reading, cursor.next_position, &watched);
            drop(watched);
            self.watchlist.note_left_out(left_out, end.position, self.payer).await?;
            let has_movements = !entries.is_empty();
            if self.store.file(cursor, end, entries).await? {
                if has_movements {
                    self.filed.notify_one();
                }
                return Ok(Cursor { next_position: end.position, ..cursor });
            }
        }
    }

    /// What is to be filed of a reading, from this position on.
    fn entries_of(&self, reading: &Reading, start: Position, watched: &Known) -> Vec<Encoded> {
        let (committee, directory) =
            (self.payer.client.network().committee(), self.payer.directory());
        let records = reading.records.par_iter().with_min_len(RECORDS_FOR_A_CORE);
        let rows_of = |it: &LogRecord| {
            MovementRow::all_in(it, &committee, &directory, |wallet| watched.wants(wallet, it))
        };
        records
            .filter(|it| it.position >= start)
            .flat_map_iter(rows_of)
            .map(Encoded::from)
            .collect()
    }

    /// Reads on a task of its own, for as long as the readings are wanted.
    fn readings_from(&self, start: Position) -> Readings {
        let (sender, readings) = mpsc::channel(PAGES_AHEAD);
        let (payer, watchlist) = (self.payer.clone(), self.watchlist.clone());
        tokio::spawn(async move {
            let mut source = Source::Unchosen(start);
            let reading = async {
                // A stretch of statements may be as large as all those pages.
                while let Ok(mut room) = sender.reserve_many(source.pages_in_a_reading()).await {
                    let reading = source.next(&payer, &watchlist).await;
                    let has_failed = reading.is_err();
                    room.next().expect("there is some").send(reading);
                    if has_failed {
                        return;
                    }
                }
            };
            tokio::select! {
                () = reading => {}
                () = sender.closed() => {}
            }
        });
        readings
    }
}
