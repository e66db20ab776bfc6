//! Final answers. Only this module makes one, from [`choose`], and it syncs a "no" first.

use std::sync::Arc;

use tidewater_protocol::{Receipt, Reference, Transfer, TransferId, Verified};

use super::choice::{Choice, Meaning, Question, Use, choose};
use super::used::Used;
use super::wallet::Wallet;
use super::{Outbox, OutboxError};
use crate::SubmitError;

/// What has come of an order under its key.
#[derive(Clone, Debug)]
pub enum OutboxAnswer {
    /// The key is used up, perhaps by another order.
    Final(Final),
    /// This has used up the key, and differs from the order only in [derived](super::Derived) parts.
    /// It may be the same payment, so that is no "no".
    Doubt(Used),
    /// Not paid so far, or not known: keep the key. A receipt here is a rejection that has entered no book.
    Open(Transfer, Result<Verified<Receipt>, SubmitError>),
}

/// The answer for a used key. A "no" among them outlasts an accepted loss.
#[derive(Clone, Debug)]
pub struct Final {
    used: Used,
    meaning: Meaning,
    is_kept: bool,
    has_paid: bool,
    plain: Vec<TransferId>,
    others: Option<Vec<TransferId>>,
}

impl Final {
    /// What the caller is to be told.
    pub fn meaning(&self) -> Meaning {
        self.meaning
    }

    /// The transfer that answers for the key.
    pub fn used(&self) -> &Used {
        &self.used
    }

    /// That transfer's id.
    pub fn id(&self) -> TransferId {
        self.used.id()
    }

    /// Whether it is a "no" or unclear, after which the caller may pay anew under another key. The folder has it.
    pub fn is_kept(&self) -> bool {
        self.is_kept
    }

    /// Whether that transfer has paid the caller's money under this key, also if it conflicts with the order.
    pub fn has_paid(&self) -> bool {
        self.has_paid
    }

    /// What was paid under the key without an outbox, beside a "no" or an [unclear](Meaning::Unclear) answer.
    /// The ledger cannot tell whether those are fees.
    pub fn plain_transfers(&self) -> &[TransferId] {
        &self.plain
    }

    /// The caller's other transfers that have taken effect under the key, whatever the answer is.
    /// There is no list if the key has too many to know them all.
    pub fn other_effects(&self) -> Option<&[TransferId]> {
        self.others.as_deref()
    }

    /// The transfer and its receipt, if it is applied or rejected. Any other meaning is an error.
    pub fn into_receipt(self) -> Result<(Transfer, Verified<Receipt>), OutboxError> {
        let id = self.id();
        match (self.meaning, self.used) {
            (Meaning::Unclear, _) => Err(OutboxError::Unclear(id, self.plain)),
            (_, Used::Undone(_)) => Err(OutboxError::Undone(id)),
            (Meaning::Applied | Meaning::Rejected, Used::Settled(sent, it)) => Ok((sent, it)),
            (Meaning::Cancelled, _) => Err(OutboxError::Cancelled(id)),
            _ => Err(OutboxError::ReferenceInUse(id)),
        }
    }
}

/// A use of a key, and the wallet that has it.
pub(super) struct Candidate {
    pub used: Used,
    pub wallet: Arc<Wallet>,
    /// See [`Use::is_carried`].
    pub is_carried: bool,
}

/// An answer that has not been synced, so that nobody may hear it yet.
pub(super) struct Unkept {
    choice: Choice,
    candidates: Vec<Candidate>,
}

impl Outbox {
    /// There is none without candidates.
    pub(super) fn choose(&self, question: &Question, candidates: Vec<Candidate>) -> Option<Unkept> {
        let now = tidewater_protocol::Timestamp::from(std::time::SystemTime::now());
        let uses = Vec::from_iter(candidates.iter().map(|it| Use {
            wallet: it.wallet.id,
            settled: match &it.used {
                Used::Settled(sent, receipt) => Some((sent, receipt.entry().outcome)),
                Used::Undone(_) => None,
            },
            is_carried: it.is_carried,
            age: match &it.used {
                Used::Settled(_, receipt) => now.since(receipt.results.statement.date()),
                Used::Undone(_) => Default::default(),
            },
        }));
        let choice = choose(question, &uses, self.has_exact_lives)?;
        Some(Unkept { choice, candidates })
    }
}

impl Unkept {
    /// Whether an order's newer entries could not change it, so that it may come from an older copy.
    pub fn is_applied(&self) -> bool {
        self.choice.meaning == Some(Meaning::Applied)
    }

    /// The first release must not pay from this folder what it has called used (O9).
    pub async fn fence(&self, key: Reference) {
        for fences in self.candidates.iter().filter_map(|it| it.wallet.fences.as_ref()) {
            fences.add_if_lacking(key).await;
        }
    }

    /// Syncs what must outlast a loss (O3) or the next reading of a short copy (O7).
    pub async fn keep(mut self, question: &Question<'_>) -> Result<OutboxAnswer, OutboxError> {
        let Choice { index, meaning, is_no, has_paid, plain, others } = self.choice;
        let id = self.candidates[index].used.id();
        for Candidate { used, wallet, .. } in self.candidates.iter().filter(|it| it.used.id() == id)
        {
            let is_old = matches!(used, Used::Settled(_, it)
                if it.results.statement.timestamp < wallet.book.since());
            if is_no || is_old {
                Box::pin(wallet.told.add(vec![(question.key, id)])).await?;
            }
        }
        let used = self.candidates.swap_remove(index).used;
        Ok(match meaning {
            Some(meaning) => OutboxAnswer::Final(Final {
                used,
                meaning,
                is_kept: is_no,
                has_paid,
                plain,
                others,
            }),
            None => OutboxAnswer::Doubt(used),
        })
    }
}
