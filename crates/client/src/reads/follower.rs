//! The commit stream, verified, across failures.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::{self, BoxStream};
use tidewater_protocol::{BlockDigest, Position, PublicKey, Timestamp};
use tidewater_rpc::LogRecord;

use super::rotation::Rotation;
use crate::error::Denials;
use crate::reads::waits::{LONG_SILENCE, RETRY_DELAY};
use crate::transport::validator::LogStream;
use crate::{Client, ReadError, Validator};

/// A record that is this old when it comes is late. A validator's pace is judged each time that it
/// has been waited for this long for late records. After so long a silence another is asked.
const PATIENCE: Duration = Duration::from_secs(3);
/// What it must have sent for each second of that: so many records, and so much of the log's time.
const LEAST_RECORDS: u32 = 100;
const LEAST_SPAN_S: u32 = 2;

/// Where a follower stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bookmark {
    /// That of the next record.
    pub position: Position,
    /// The block of the record before it. Members that accept a loss use positions again, and only
    /// this shows that.
    pub block: Option<BlockDigest>,
}

impl Bookmark {
    /// Just after this record.
    pub fn after(record: &LogRecord) -> Self {
        let block = record.receipt.as_ref().map(|it| it.results.statement.block);
        Self { position: record.position + 1, block }
    }
}

impl From<Position> for Bookmark {
    fn from(position: Position) -> Self {
        Self { position, block: None }
    }
}

/// Follows the log. Every record comes with a verified receipt, in order,
/// and none is skipped or repeated.
pub struct Follower {
    bookmark: Bookmark,
    /// A stream keeps its place if the caller stops waiting in the middle of a page.
    pages: BoxStream<'static, Result<Vec<LogRecord>, ReadError>>,
}

impl Follower {
    pub(super) fn new(client: Client, bookmark: Bookmark) -> Self {
        let reader = Reader {
            client,
            bookmark,
            rotation: Rotation::default(),
            source: None,
            heard: Instant::now(),
            refusers: HashSet::new(),
        };
        let pages = stream::unfold(reader, async |mut it| Some((it.next().await, it)));
        Self { bookmark, pages: pages.boxed() }
    }

    /// That of the next record.
    pub fn position(&self) -> Position {
        self.bookmark.position
    }

    /// What to save, and to resume from.
    pub fn bookmark(&self) -> Bookmark {
        self.bookmark
    }

    /// Waits, for as long as it takes, for the next records.
    pub async fn next(&mut self) -> Vec<LogRecord> {
        loop {
            match self.try_next().await {
                Ok(records) => return records,
                Err(error) => super::wait_for_a_cure(&error).await,
            }
        }
    }

    /// The same, but it gives the errors that waiting does not mend, such as [`ReadError::Forbidden`]
    /// and [`ReadError::Undone`]. Of a failure that only lasts, it logs a warning.
    pub async fn try_next(&mut self) -> Result<Vec<LogRecord>, ReadError> {
        let records = self.pages.next().await.expect("it has no end")?;
        self.bookmark = records.last().map_or(self.bookmark, Bookmark::after);
        Ok(records)
    }
}

struct Reader {
    client: Client,
    bookmark: Bookmark,
    rotation: Rotation,
    source: Option<Source>,
    /// When a validator last showed that the log leads to the bookmark.
    heard: Instant,
    /// The members that have refused it the log in this round.
    refusers: HashSet<PublicKey>,
}

struct Source {
    validator: Arc<Validator>,
    pages: LogStream,
    /// That of its next record. It begins with the one before the bookmark, to show that it has the same log.
    position: Position,
    pace: Pace,
}

impl Reader {
    async fn next(&mut self) -> Result<Vec<LogRecord>, ReadError> {
        loop {
            let size = self.client.directory().roster().validators.len();
            let (mut denials, mut verdict, mut other_logs) = (Denials::default(), Ok(()), 0);
            self.refusers.clear();
            for _ in 0..size {
                match self.next_page().await {
                    Ok(records) if records.is_empty() => {}
                    Ok(records) => return Ok(records),
                    Err(ReadError::Undone) => other_logs += 1,
                    Err(error) => {
                        tracing::debug!(%error, "following another validator");
                        verdict = verdict.and(denials.add(&error, size));
                    }
                }
                self.source = None;
                self.client.network().check_sound()?;
                if 3 * other_logs >= size {
                    return Err(ReadError::Undone);
                }
                // A validator that knows the client's token may need no pass, and just have no news.
                let endpoints = &self.client.directory().config.endpoints;
                if endpoints
                    .iter()
                    .all(|it| it.token.is_none() || self.refusers.contains(&it.member))
                {
                    verdict.clone()?;
                }
                if self.heard.elapsed() > LONG_SILENCE {
                    self.explain_silence().await?;
                }
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
    }

    async fn explain_silence(&mut self) -> Result<(), ReadError> {
        let (client, Bookmark { position, block }) = (self.client.clone(), self.bookmark);
        let last = Position(position.0.saturating_sub(1));
        // A read may take turns with other calls, so it must go on even if our caller stops waiting.
        let page = tokio::spawn(async move { client.log(last, 1).await }).await;
        match page.unwrap_or(Err(ReadError::Timeout)) {
            Ok(page) if !page.is_empty() || last == position => {}
            Ok(_) if block.is_some() => return Err(ReadError::Undone),
            Ok(_) => tracing::warn!(%position, "following from beyond the end of the log"),
            Err(error) => tracing::warn!(%error, "cannot follow the log"),
        }
        self.heard = Instant::now();
        Ok(())
    }

    /// Only the validator's part is timed, since verifying a long page may take long.
    async fn next_page(&mut self) -> Result<Vec<LogRecord>, ReadError> {
        loop {
            // While the ledger is ahead, no record is late by our own clock (K7). Asking takes turns with
            // other calls, so it must go on even if our caller stops waiting.
            let client = self.client.clone();
            let asking = tokio::spawn(async move { client.now().await });
            let now = asking.await.map_err(|_| ReadError::Timeout)?;
            let began = Instant::now();
            let fetching = tokio::time::timeout(PATIENCE, self.fetch());
            let (mut source, records) = fetching.await.map_err(|_| ReadError::Timeout)??;
            let waited = began.elapsed();
            let mut records = source.validator.check_log(records, source.position, true).await?;
            let Some(end) = records.last().map(Bookmark::after) else { return Ok(records) };
            if source.position < self.bookmark.position
                && Bookmark::after(&records.remove(0)) != self.bookmark
            {
                return Err(ReadError::Undone);
            }
            (source.position, self.bookmark, self.heard) = (end.position, end, Instant::now());
            self.source = source.pace.keeps_up(&records, waited, now + waited).then_some(source);
            if let Some(first) = records.first() {
                let age = (now + waited).since(first.timestamp);
                if self.rotation.returns_after_page(&self.client, end.position, age) {
                    self.source = None;
                }
                return Ok(records);
            }
        }
    }

    async fn fetch(&mut self) -> Result<(Source, Vec<LogRecord>), ReadError> {
        let mut source = match self.source.take() {
            Some(source) => source,
            None => self.open_next().await?,
        };
        let page =
            source.pages.message().await.map_err(|it| source.validator.connection.failure(it))?;
        let records = Vec::<LogRecord>::try_from(page.unwrap_or_default())?;
        let epochs = records.iter().flat_map(|it| &it.receipt).map(|it| it.results.statement.epoch);
        source.validator.connection.reach(epochs.max().unwrap_or_default()).await?;
        Ok((source, records))
    }

    async fn open_next(&mut self) -> Result<Source, ReadError> {
        let validator = self.rotation.next(&self.client.validators());
        let Bookmark { position, block } = self.bookmark;
        let position = Position(position.0.saturating_sub(block.is_some().into()));
        let pages = validator.open_log(position, true).await;
        if pages.as_ref().is_err_and(ReadError::is_refused_outright) {
            self.refusers.insert(validator.member);
        }
        let pages = pages?;
        Ok(Source { validator, pages, position, pace: Pace::default() })
    }
}

/// Whether a validator brings its follower nearer to the present. Any record starts the timeout
/// anew, so without this a liar that drips true records would set the pace.
#[derive(Default)]
struct Pace {
    waited: Duration,
    records: usize,
    since: Option<Timestamp>,
}

impl Pace {
    fn keeps_up(&mut self, page: &[LogRecord], waited: Duration, now: Timestamp) -> bool {
        let (Some(first), Some(last)) = (page.first(), page.last()) else { return true };
        if now.since(first.timestamp) > PATIENCE {
            let since = *self.since.get_or_insert(first.timestamp);
            self.waited += waited;
            self.records += page.len();
            if self.waited > PATIENCE {
                let Self { waited, records, .. } = std::mem::take(self);
                let by_records = Duration::from_secs(records as u64) / LEAST_RECORDS;
                return by_records.min(last.timestamp.since(since) / LEAST_SPAN_S) >= waited;
            }
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{Height, Outcome};
    use tidewater_testkit::{START, TestNetwork};

    use super::*;

    /// Two pages, each just within its timeout, take almost twice the patience.
    #[test]
    fn a_validator_must_bring_more_the_longer_it_is_waited_for() {
        let keys = TestNetwork::new(4);
        let transfer = keys.sign(0, &keys.order(1, 1));
        let record = |second| LogRecord {
            position: Position(0),
            height: Height(1),
            timestamp: START + Duration::from_secs(second),
            date: None,
            outcome: Outcome::Applied,
            transfer: transfer.clone(),
            receipt: None,
            hold: None,
        };
        let (waited, now) = (Duration::from_millis(2990), START + Duration::from_secs(3600));
        for (records, span_s, keeps_up) in [(300, 12, true), (300, 6, false), (150, 12, false)] {
            let mut pace = Pace::default();
            assert!(pace.keeps_up(&vec![record(0); records], waited, now));
            assert_eq!(pace.keeps_up(&vec![record(span_s); records], waited, now), keeps_up);
        }
    }
}
