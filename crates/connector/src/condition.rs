//! Whether the feed and the webhook get on, for those who must not take silence for good news.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use tidewater_client::ReadError;
use tokio::sync::SetOnce;

use crate::FeedError;

/// A feed that has failed for so long stands still. Validators recover well within it.
const LASTING: Duration = Duration::from_secs(20);
/// A feed with a longer lag is behind.
const MAX_LAG: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Condition {
    /// Set once the feed has tried to compare the database with the log.
    has_looked: SetOnce<()>,
    troubles: Mutex<Troubles>,
}

#[derive(Default)]
struct Troubles {
    undone: Option<String>,
    /// Since when the feed has failed, and why it last did.
    feed: Option<(Instant, String)>,
    webhook: Option<String>,
    /// Whether the last attempt to tell of low balances failed.
    low_balances: bool,
    /// As last measured, if that has worked.
    lag: Option<Duration>,
    /// Since when it has been behind, and by how much it last was.
    behind: Option<(Instant, Duration)>,
}

impl Condition {
    fn troubles(&self) -> std::sync::MutexGuard<'_, Troubles> {
        self.troubles.lock().expect("nothing panics under this lock")
    }

    /// The log leads to where the feed stands.
    pub fn note_agreement(&self) {
        self.troubles().undone = None;
        _ = self.has_looked.set(());
    }

    pub fn note_progress(&self) {
        self.troubles().feed = None;
    }

    pub fn note_failure(&self, error: &FeedError) {
        tracing::warn!(%error, "cannot file movements just now");
        let mut troubles = self.troubles();
        // The database tells of a halt, so that all copies hear at once when it has ended.
        if !matches!(error, FeedError::Halted(_)) {
            troubles.feed.get_or_insert((Instant::now(), String::new())).1 = error.to_string();
        }
        if matches!(error, FeedError::Undone(_) | FeedError::Log(ReadError::Forgery(_))) {
            troubles.undone = Some(error.to_string());
        }
        _ = self.has_looked.set(());
    }

    pub fn note_lag(&self, lag: Option<Duration>) {
        let mut troubles = self.troubles();
        troubles.lag = lag;
        match lag {
            Some(lag) if lag > MAX_LAG => {
                troubles.behind.get_or_insert((Instant::now(), lag)).1 = lag
            }
            Some(_) => troubles.behind = None,
            None => {}
        }
        drop(troubles);
        if let Err(why) = self.check_lag() {
            tracing::warn!("{why}");
        }
    }

    pub fn lag(&self) -> Option<Duration> {
        self.troubles().lag
    }

    /// Whether the feed is known not to be behind.
    pub fn is_current(&self) -> bool {
        self.lag().is_some_and(|it| it <= MAX_LAG)
    }

    /// Fails while the feed stays behind.
    pub fn check_lag(&self) -> Result<(), String> {
        let behind = self.troubles().behind.filter(|it| it.0.elapsed() > LASTING);
        behind.map_or(Ok(()), |(_, lag)| {
            Err(format!(
                "the feed is {} s behind the ledger. If that does not shrink, check the database, and \
                give --validator and --token: without a credential it reads about 4,000 records a second",
                lag.as_secs()
            ))
        })
    }

    pub fn note_webhook(&self, failure: Option<String>) {
        self.troubles().webhook = failure;
    }

    pub fn note_low_balances(&self, has_failed: bool) {
        self.troubles().low_balances = has_failed;
    }

    pub fn does_a_webhook_fail(&self) -> bool {
        let troubles = self.troubles();
        troubles.webhook.is_some() || troubles.low_balances
    }

    pub fn feed_failure(&self) -> Option<String> {
        self.troubles().feed.clone().map(|it| it.1)
    }

    pub fn webhook_failure(&self) -> Option<String> {
        self.troubles().webhook.clone()
    }

    /// Fails while the database holds movements that may be void.
    pub async fn check_movements(&self) -> Result<(), String> {
        self.has_looked.wait().await;
        self.troubles().undone.clone().map_or(Ok(()), Err)
    }

    /// Fails while the feed stands still.
    pub fn check_feed(&self) -> Result<(), String> {
        let troubles = self.troubles();
        let lasting = troubles.feed.clone().filter(|it| it.0.elapsed() > LASTING);
        troubles.undone.clone().or(lasting.map(|it| it.1)).map_or(Ok(()), Err)
    }
}
