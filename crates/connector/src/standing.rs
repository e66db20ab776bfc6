//! Takes up the wallets of the connector's options. Until that is done, the feed files and answers nothing.
//!
//! To add one to a feed that has run before is like a [call](crate::calls), since a restore may take its option
//! away. And one of the connector's own may have moved already, which a [survey](crate::surveys) shows.

use std::collections::HashSet;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tidewater_protocol::{Position, WalletId};

use crate::calls::new_call_id;
use crate::{CallError, Payer, Watchlist};

/// How long a start waits for the wallets of its options to be watched.
const START_TIMEOUT: Duration = Duration::from_secs(10);

/// The wallets that are to be watched without a call.
pub(crate) struct Standing {
    wallets: Vec<WalletId>,
    /// The same for each attempt at their note, since every id stays among the watched wallets.
    call: WalletId,
}

impl Default for Standing {
    fn default() -> Self {
        Self { wallets: Vec::new(), call: new_call_id() }
    }
}

impl Watchlist {
    /// Watches those of them that are not watched yet, before the feed goes any further. It fails only if
    /// that needs a key and there is none. After any other failure the feed tries again.
    pub async fn always_watch(
        &self,
        wallets: Vec<WalletId>,
        payer: &Payer,
    ) -> Result<(), CallError> {
        self.standing.lock().await.wallets = wallets;
        self.is_taking_up.store(true, SeqCst);
        let taking_up = async {
            self.watch_standing(payer).await?;
            // A short history is compared before the first call can see a 503.
            _ = self.find_old_gaps(payer).await;
            Ok(())
        };
        match tokio::time::timeout(START_TIMEOUT, taking_up).await {
            Ok(Err(error @ CallError::NoKeyForLine(_))) => Err(error),
            _ => Ok(()),
        }
    }

    pub(crate) async fn watch_standing(&self, payer: &Payer) -> Result<(), CallError> {
        let standing = self.standing.lock().await;
        if self.is_taking_up.load(SeqCst) {
            self.watch_new(&standing, payer).await?;
            self.take_back_the_absent(payer).await?;
            self.survey(payer).await?;
            self.is_taking_up.store(false, SeqCst);
        }
        Ok(())
    }

    /// The note comes first, so that no kill leaves a wallet without one.
    async fn watch_new(&self, standing: &Standing, payer: &Payer) -> Result<(), CallError> {
        // In this order, a copy that starts beside the first one sees the wallets of that.
        let has_run = self.store.has_run().await?;
        let (_, known) = self.cursor().await?;
        let new: HashSet<_> =
            standing.wallets.iter().copied().filter(|it| !known.has(it)).collect();
        let needs_note = has_run || known.wallets().next().is_some();
        drop(known);
        let Some(&example) = new.iter().min() else { return Ok(()) };
        // The next start may get an answer, and the feed then names the cure.
        if let Err(denial @ CallError::Forbidden(..)) =
            self.check_readable(&new, &payer.client).await
        {
            return Err(denial);
        }
        let noted = match needs_note {
            true if payer.keepers().is_empty() => return Err(CallError::NoKeyForLine(example)),
            true => Some(self.note_call(standing.call, Vec::new(), None, payer).await?),
            false => None,
        };
        let since = |wallet: &WalletId, reached: Position| match noted {
            // After a restore, readers may be anywhere before the note. The survey must reach as far.
            Some((_, note)) if payer.wallets.contains_key(wallet) => note,
            // Another copy's readers may have passed `since` while the note was made.
            Some((since, _)) => since.min(reached),
            None => reached,
        };
        self.store.watch(&new, true, since).await?;
        Ok(self.cursor().await.map(drop)?)
    }
}
