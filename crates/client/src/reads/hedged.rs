//! A hedged read: asks as few validators as needed, in order of preference, and more if they are
//! slow.

use std::slice;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

use crate::{ReadError, Validator};

/// After this much silence, twice as many validators are asked.
const HEDGE_DELAY: Duration = Duration::from_millis(500);

pub(super) struct HedgedRead<'a, Ask, Asking> {
    unasked: slice::Iter<'a, Arc<Validator>>,
    ask: Ask,
    asking: FuturesUnordered<Asking>,
    last_error: ReadError,
}

impl<'a, Ask, Asking, T> HedgedRead<'a, Ask, Asking>
where
    Ask: Fn(&'a Validator) -> Asking,
    Asking: Future<Output = Result<T, ReadError>>,
{
    pub fn new(validators: &'a [Arc<Validator>], ask: Ask) -> Self {
        let (unasked, asking) = (validators.iter(), FuturesUnordered::new());
        Self { unasked, ask, asking, last_error: ReadError::Unconfirmed }
    }

    /// The next answer, of `wanted` that the caller still needs. When nobody
    /// is left to ask, the last error.
    pub async fn next(&mut self, mut wanted: usize) -> Result<T, ReadError> {
        loop {
            let more = self.unasked.by_ref().take(wanted.saturating_sub(self.asking.len()));
            self.asking.extend(more.map(|validator| (self.ask)(validator)));
            match tokio::time::timeout(HEDGE_DELAY, self.asking.next()).await {
                Ok(Some(Ok(answer))) => return Ok(answer),
                Ok(Some(Err(error))) => self.last_error = error,
                Ok(None) => return Err(self.last_error.clone()),
                Err(_) => wanted = 2 * self.asking.len(),
            }
        }
    }
}
