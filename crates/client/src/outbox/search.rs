//! Finds what has used up a key, in some wallets' books and in the folder.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, TryStreamExt, stream};
use tidewater_protocol::{Head, Order, Receipt, Reference, Transfer, Verified};

use super::used::Used;
use super::wallet::{Kept, Wallet};
use super::{Outbox, OutboxError};
use crate::reads::waits::POLL_INTERVAL;
use crate::{Client, Search};

/// So many books catch up at once for one search.
const BOOKS_AT_ONCE: usize = 32;

pub(super) struct Query<'a> {
    pub key: Reference,
    pub wallets: &'a [Arc<Wallet>],
    /// Only "paid" or "free" may come from a catch-up that began before this.
    pub moment: Instant,
    /// Whether not even those may.
    pub is_strict: bool,
    /// Whether the folder's answers count. They do not for the note that is to carry one over.
    pub heeds_folder: bool,
    /// The order that is to be answered. Another's payment is a final "no" to it.
    pub order: Option<&'a Order>,
    /// A transfer whose record need not be read.
    pub at_hand: Option<(&'a Transfer, &'a Verified<Receipt>)>,
}

#[allow(clippy::large_enum_variant, reason = "there is one at a time")]
pub(super) enum Found {
    Used(Used),
    /// With the head of each book.
    Free(Vec<Head>),
}

impl Outbox {
    /// Keeps asking for `patience`. A "no" is synced before it is given, so that it outlasts an accepted loss.
    pub(super) async fn search(
        &self,
        mut query: Query<'_>,
        patience: Duration,
    ) -> Result<Found, OutboxError> {
        let began = Instant::now();
        loop {
            match search_once(&self.client, &query).await {
                Ok((Found::Used(used), _)) if !used.is_paid() && !query.is_strict => {}
                Ok((Found::Used(used), wallets)) => {
                    Box::pin(tell(&used, query.key, query.order, &wallets)).await?;
                    return Ok(Found::Used(used));
                }
                Ok((free, _)) => return Ok(free),
                Err(OutboxError::Unchecked(_)) if began.elapsed() < patience => {
                    tokio::time::sleep(POLL_INTERVAL).await;
                    query.moment = Instant::now();
                }
                Err(error) => return Err(error),
            }
            query.is_strict = true;
        }
    }
}

pub(super) async fn tell(
    used: &Used,
    key: Reference,
    order: Option<&Order>,
    wallets: &[Arc<Wallet>],
) -> Result<(), OutboxError> {
    let is_no = used.is_final_no() || order.is_some_and(|it| used.conflicts_with(it));
    for wallet in wallets.iter().filter(|_| is_no) {
        wallet.told.add(vec![(key, used.id())]).await?;
    }
    Ok(())
}

/// Brings several books up to date side by side.
pub(super) async fn catch_up(
    wallets: &[Arc<Wallet>],
    moment: Option<Instant>,
) -> Result<(), OutboxError> {
    let behind = Vec::from_iter(wallets.iter().filter(|it| !it.book.has_snapshot(moment)).cloned());
    let catch_up = |wallet: Arc<Wallet>| async move { wallet.catch_up(moment).await.map(drop) };
    stream::iter(behind).map(catch_up).buffer_unordered(BOOKS_AT_ONCE).try_collect().await
}

/// Also gives the wallets whose key that transfer has used up.
async fn search_once(
    client: &Client,
    query: &Query<'_>,
) -> Result<(Found, Vec<Arc<Wallet>>), OutboxError> {
    let (key, moment) = (query.key, query.is_strict.then_some(query.moment));
    if query.wallets.len() > 1 {
        Box::pin(catch_up(query.wallets, moment)).await?;
    }
    let (mut heads, mut entries, mut kept) = (Vec::new(), Vec::new(), Vec::new());
    for wallet in query.wallets {
        let search = wallet.book.search_since(key, moment).await?;
        match search {
            Search::Free(head) => heads.push(head),
            Search::Used(entry) => entries.push((entry, wallet)),
        }
        if query.heeds_folder {
            wallet.catch_up(None).await?;
            let answers = wallet.kept(key, matches!(search, Search::Used(_))).await?;
            kept.extend(answers.into_iter().map(|it| (it, wallet)));
        }
    }
    if entries.is_empty() && kept.is_empty() {
        return Ok((Found::Free(heads), Vec::new()));
    }
    // An earlier release's answer stands as if it were the key's first entry.
    let reading = async {
        let mut candidates = Vec::new();
        for (answer, wallet) in kept {
            let used = match answer {
                Kept::Told(id) => Some(Used::told_as(client, id).await?),
                Kept::Earlier(order) => order.final_answer(client).await?,
            };
            candidates.extend(used.map(|it| (it, wallet)));
        }
        entries.sort_by_key(|(entry, _)| entry.position());
        for same in entries.chunk_by(|one, other| one.0 == other.0) {
            let (entry, first) = same[0];
            let mut used = first.record(entry, query.at_hand).await?.unwrapped(client, key).await?;
            // A veto gives way to the rejection for which it stands.
            if let (Used::Settled(veto, _), Some(id)) = (&used, first.told.get(key))
                && Outbox::is_veto(veto)
            {
                used = Used::told_as(client, id).await?;
            }
            candidates.extend(same.iter().map(|it| (used.clone(), it.1)));
        }
        Ok::<_, OutboxError>(candidates)
    };
    let candidates = Box::pin(reading).await?;
    // Another book may have the note of the rejection for which a veto stands.
    let is_veto = |it: &Used| matches!(it, Used::Settled(sent, _) if Outbox::is_veto(sent));
    let Some((used, _)) = candidates.iter().min_by_key(|it| (!it.0.is_paid(), is_veto(&it.0)))
    else {
        return Ok((Found::Free(heads), Vec::new()));
    };
    let wallets = candidates.iter().filter(|it| it.0.id() == used.id()).map(|it| it.1.clone());
    Ok((Found::Used(used.clone()), wallets.collect()))
}
