//! The commit stream, verified, across failures.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::BoxStream;
use tidewater_protocol::Position;
use tidewater_rpc::LogRecord;

use crate::{Client, ReadError};

/// A validator that withholds looks like an idle network, so after this much
/// silence another is asked.
const PAGE_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Follows the log. Every record comes with a verified receipt, in order,
/// and none is skipped or repeated.
pub struct Follower {
    client: Client,
    position: Position,
    source: usize,
    pages: Option<BoxStream<'static, Result<Vec<LogRecord>, ReadError>>>,
}

impl Follower {
    pub(super) fn new(client: Client, position: Position) -> Self {
        Self { client, position, source: 0, pages: None }
    }

    /// The position to save, and to resume from.
    pub fn position(&self) -> Position {
        self.position
    }

    /// Waits, for as long as it takes, for the next records.
    pub async fn next(&mut self) -> Vec<LogRecord> {
        loop {
            self.client.directory().stay_current().await;
            match tokio::time::timeout(PAGE_TIMEOUT, self.next_page()).await {
                Ok(Ok(records)) if !records.is_empty() => {
                    self.position = self.position + records.len() as u64;
                    return records;
                }
                ending => tracing::debug!(?ending, "following another validator"),
            }
            self.pages = None;
            self.source = self.source.wrapping_add(1);
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    async fn next_page(&mut self) -> Result<Vec<LogRecord>, ReadError> {
        let pages = match &mut self.pages {
            Some(pages) => pages,
            None => {
                let validators = self.client.validators();
                let validator = validators[self.source % validators.len()].clone();
                self.pages.insert(validator.follow(self.position, true).await?.boxed())
            }
        };
        pages.next().await.unwrap_or(Ok(Vec::new()))
    }
}
