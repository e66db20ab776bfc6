//! The commit stream, verified, across failures.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use futures_util::StreamExt;
use futures_util::stream::{self, BoxStream};
use tidewater_protocol::{Position, Timestamp};
use tidewater_rpc::LogRecord;

use crate::validator::Pages;
use crate::{Client, ReadError, Validator};

/// A validator that withholds looks like an idle network, so after this much
/// silence another is asked.
const PAGE_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// A record that is this old when it comes is late. A validator's pace is judged each time that it
/// has been waited for this long for late records.
const PATIENCE: Duration = Duration::from_secs(3);
/// What it must have sent meanwhile: so many records, which cover so much of the log's time.
const LEAST_RECORDS: usize = 300;
const LEAST_SPAN: Duration = Duration::from_secs(6);

/// Follows the log. Every record comes with a verified receipt, in order,
/// and none is skipped or repeated.
pub struct Follower {
    position: Position,
    /// A stream keeps its place if the caller stops waiting in the middle of a page.
    pages: BoxStream<'static, Vec<LogRecord>>,
}

impl Follower {
    pub(super) fn new(client: Client, position: Position) -> Self {
        let reader = Reader { client, position, turn: 0, source: None };
        let pages = stream::unfold(reader, async |mut it| Some((it.next().await, it)));
        Self { position, pages: pages.boxed() }
    }

    /// The position to save, and to resume from.
    pub fn position(&self) -> Position {
        self.position
    }

    /// Waits, for as long as it takes, for the next records.
    pub async fn next(&mut self) -> Vec<LogRecord> {
        let records = self.pages.next().await.expect("it has no end");
        self.position = self.position + records.len() as u64;
        records
    }
}

struct Reader {
    client: Client,
    position: Position,
    turn: usize,
    source: Option<Source>,
}

struct Source {
    validator: Arc<Validator>,
    pages: Pages,
    pace: Pace,
}

impl Reader {
    async fn next(&mut self) -> Vec<LogRecord> {
        loop {
            self.client.directory().stay_current().await;
            match self.next_page().await {
                Ok(records) if !records.is_empty() => {
                    self.position = self.position + records.len() as u64;
                    return records;
                }
                ending => tracing::debug!(?ending, "following another validator"),
            }
            self.source = None;
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    /// Only the validator's part is timed, since verifying a long page may take long.
    async fn next_page(&mut self) -> Result<Vec<LogRecord>, ReadError> {
        let began = Instant::now();
        let fetching = tokio::time::timeout(PAGE_TIMEOUT, self.fetch());
        let (mut source, records) = fetching.await.map_err(|_| ReadError::Timeout)??;
        let (waited, now) = (began.elapsed(), SystemTime::now().into());
        let records = source.validator.check_log(records, self.position, true).await?;
        self.source = source.pace.keeps_up(&records, waited, now).then_some(source);
        Ok(records)
    }

    async fn fetch(&mut self) -> Result<(Source, Vec<LogRecord>), ReadError> {
        let mut source = match self.source.take() {
            Some(source) => source,
            None => self.open_next().await?,
        };
        let records =
            Vec::<LogRecord>::try_from(source.pages.message().await?.unwrap_or_default())?;
        let epochs = records.iter().flat_map(|it| &it.receipt).map(|it| it.results.statement.epoch);
        source.validator.connection.reach(epochs.max().unwrap_or_default()).await?;
        Ok((source, records))
    }

    async fn open_next(&mut self) -> Result<Source, ReadError> {
        let validators = self.client.validators();
        let validator = validators[self.turn % validators.len()].clone();
        self.turn = self.turn.wrapping_add(1);
        let pages = validator.open_log(self.position, true).await?;
        Ok(Source { validator, pages, pace: Pace::default() })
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
                let records = std::mem::take(self).records;
                return records >= LEAST_RECORDS && last.timestamp.since(since) >= LEAST_SPAN;
            }
        }
        true
    }
}
