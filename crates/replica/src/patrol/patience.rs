//! Telling a block that the archive will never give back from an outage of the archive (W10).
//!
//! A bad sector, or an object that has been put in cold storage, gives errors as an outage does.
//! But in an outage the archive's stamp cannot be read either.

use tidewater_protocol::Height;
use tidewater_storage::Error;

use crate::shared::Shared;

/// After so many failures while the archive answers, a block counts as damaged. The slow scrub tries
/// once a second, so an error that passes has had time to.
const MOST_FAILURES: u32 = 100;

/// One reader's failures since it last got past a block that had failed.
#[derive(Default)]
pub(super) struct Patience {
    failed_at: Option<Height>,
    failures: u32,
}

pub(super) enum Reading {
    /// It took so many bytes. If the block is not whole, that is noted.
    Done(usize),
    /// It may be this block alone that fails.
    Failed,
    /// The archive does not answer.
    Outage,
}

impl Patience {
    /// Checks a block, and notes it as damaged if it has failed too often. The repair then fetches
    /// only what it cannot read, within the limit of W16.
    pub fn check(&mut self, shared: &Shared, height: Height) -> Result<Reading, Error> {
        let is_retry = self.failed_at == Some(height);
        // This is asked first, because the archive's client rests after a read that timed out.
        let counts = is_retry && (shared.is_salvaged() || shared.store.does_archive_answer());
        if let Some(bytes) = super::check(shared, height)? {
            if is_retry {
                *self = Self::default();
            }
            return Ok(Reading::Done(bytes));
        }
        self.failed_at = Some(height);
        self.failures += u32::from(counts);
        if self.failures < MOST_FAILURES {
            return Ok(if is_retry && !counts { Reading::Outage } else { Reading::Failed });
        }
        tracing::warn!(height = height.0, "the archive answers, but an old block stays unreadable");
        shared.store.damage().add(height);
        *self = Self::default();
        Ok(Reading::Done(0))
    }
}
