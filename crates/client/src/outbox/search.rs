//! Gathers the uses of a key, from some wallets' books and from the folder.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, TryStreamExt, stream};
use tidewater_protocol::{Action, Head, Receipt, Transfer, TransferId, Verified};

use super::answer::Candidate;
use super::choice::{CANCELLED, Question};
use super::used::Used;
use super::wallet::{Kept, Wallet};
use super::{Outbox, OutboxAnswer, OutboxError};
use crate::reads::waits::POLL_INTERVAL;
use crate::{Client, ReadError};

/// So many books catch up at once for one search.
const BOOKS_AT_ONCE: usize = 32;

pub(super) struct Query<'a> {
    pub question: Question<'a>,
    /// Those that the question names.
    pub wallets: &'a [Arc<Wallet>],
    /// Only "applied" or "free" may come from a catch-up that began before this.
    pub moment: Instant,
    /// Whether not even those may.
    pub is_strict: bool,
    /// Whether the folder's answers count. They do not for the note that is to carry one over.
    pub heeds_folder: bool,
    /// A transfer whose record need not be read.
    pub at_hand: Option<(&'a Transfer, &'a Verified<Receipt>)>,
}

#[allow(clippy::large_enum_variant, reason = "there is one at a time")]
pub(super) enum Found {
    /// It is never `Open`.
    Used(OutboxAnswer),
    /// With the head of each book.
    Free(Vec<Head>),
}

impl Outbox {
    /// Keeps asking for `patience`.
    pub(super) async fn search(
        &self,
        mut query: Query<'_>,
        patience: Duration,
    ) -> Result<Found, OutboxError> {
        let began = Instant::now();
        let is_note = query.question.order.is_some_and(|it| it.action == Action::Note);
        loop {
            match gather(&self.client, &query).await {
                Ok((candidates, heads)) => match self.choose(&query.question, candidates) {
                    None => return Ok(Found::Free(heads)),
                    Some(answer) if query.is_strict || (answer.is_applied() && !is_note) => {
                        if query.heeds_folder {
                            Box::pin(answer.fence(query.question.key)).await;
                        }
                        return Ok(Found::Used(Box::pin(answer.keep(&query.question)).await?));
                    }
                    Some(_) => {}
                },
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

/// Brings several books up to date side by side.
async fn catch_up(wallets: &[Arc<Wallet>], moment: Option<Instant>) -> Result<(), OutboxError> {
    let behind = Vec::from_iter(wallets.iter().filter(|it| !it.book.has_snapshot(moment)).cloned());
    let catch_up = |wallet: Arc<Wallet>| async move { wallet.catch_up(moment).await.map(drop) };
    stream::iter(behind).map(catch_up).buffer_unordered(BOOKS_AT_ONCE).try_collect().await
}

/// The key's uses, in the order of sdk/once.md, and the head of each book.
async fn gather(
    client: &Client,
    query: &Query<'_>,
) -> Result<(Vec<Candidate>, Vec<Head>), OutboxError> {
    let (key, moment) = (query.question.key, query.is_strict.then_some(query.moment));
    let (mut heads, mut entries, mut kept) = (Vec::new(), Vec::new(), Vec::new());
    // O8. It can take long, so it comes before the heads are read.
    let order = query.question.order;
    let is_cancellation = order.is_some_and(|it| it.action == Action::Note && it.memo == CANCELLED);
    if is_cancellation {
        for wallet in query.wallets {
            let whole = Box::pin(wallet.whole_book()).await?;
            let (found, _) = Box::pin(whole.entries_since(key, moment)).await?;
            entries.extend(found.into_iter().map(|it| (it, wallet)));
        }
    }
    if query.wallets.len() > 1 {
        Box::pin(catch_up(query.wallets, moment)).await?;
    }
    for wallet in query.wallets {
        let (found, head) = wallet.book.entries_since(key, moment).await?;
        heads.push(head);
        entries.extend(found.into_iter().map(|it| (it, wallet)));
        if query.heeds_folder {
            wallet.catch_up(None).await?;
            kept.extend(wallet.kept(key).await?.into_iter().map(|it| (it, wallet)));
        }
    }
    let may_deny = order.is_none_or(|it| matches!(it.action, Action::Seize { .. }));
    let seizures = match is_cancellation || may_deny {
        true => old_seizures(client, query).await?,
        false => Vec::new(),
    };
    if entries.is_empty() && kept.is_empty() && seizures.is_empty() {
        return Ok((Vec::new(), heads));
    }
    let reading = async {
        entries.sort_by_key(|(entry, wallet)| (entry.position(), wallet.id));
        entries.dedup_by_key(|(entry, wallet)| (*entry, wallet.id));
        let (mut in_books, mut candidates) = (Vec::new(), Vec::new());
        for some in entries.chunk_by(|one, other| one.0 == other.0) {
            let mut used = some[0].1.record(some[0].0, query.at_hand).await?;
            let carried = used.carried();
            if let Some(id) = carried {
                used = read(client, id, &in_books).await?;
            }
            for &(_, wallet) in some {
                let (used, wallet) = (used.clone(), wallet.clone());
                in_books.push(Candidate { used, wallet, is_carried: carried.is_some() });
            }
        }
        let is_new = |new: &Candidate| in_books.iter().all(|it| it.used.id() != new.used.id());
        in_books.extend(Vec::from_iter(seizures.into_iter().filter(is_new)));
        kept.sort_by_key(|it| matches!(it.0, Kept::Told(_)));
        for (answer, wallet) in kept {
            let (used, is_carried) = match answer {
                Kept::Told(id) => (Some(read(client, id, &in_books).await?), false),
                Kept::Earlier(order) => (order.final_answer(client).await?, true),
            };
            candidates.extend(used.map(|used| Candidate {
                used,
                wallet: wallet.clone(),
                is_carried,
            }));
        }
        in_books.splice(..0, candidates);
        Ok::<_, OutboxError>(in_books)
    };
    Ok((Box::pin(reading).await?, heads))
}

/// The key's uses that may be in no book (O11).
async fn old_seizures(client: &Client, query: &Query<'_>) -> Result<Vec<Candidate>, ReadError> {
    let (key, mut found) = (query.question.key, Vec::new());
    for wallet in query.wallets {
        for id in wallet.old_seizures.under(key, (client, wallet.id), query.moment).await? {
            let (used, wallet) = (read(client, id, &[]).await?, wallet.clone());
            found.push(Candidate { used, wallet, is_carried: false });
        }
    }
    Ok(found)
}

/// What is left of a transfer that was a final answer. Mostly it is among those that are `known`.
async fn read(client: &Client, id: TransferId, known: &[Candidate]) -> Result<Used, ReadError> {
    match known.iter().find(|it| it.used.id() == id) {
        Some(it) => Ok(it.used.clone()),
        None => Box::pin(Used::told_as(client, id)).await,
    }
}
