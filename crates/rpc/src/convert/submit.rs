//! The answers on a submission stream. A block's results travel once in each
//! message, however many of its receipts do.

use std::time::Duration;

use tidewater_protocol::{Inclusion, ProvenResults, TransferId};

use super::{Malformed, copy, fixed, required};
use crate::proto::{self, refused};
use crate::{Answer, Reason, Refusal, Subject};

const REASONS: [(Reason, proto::Reason); 20] = [
    (Reason::Busy, proto::Reason::Busy),
    (Reason::OverLimit, proto::Reason::OverLimit),
    (Reason::Behind, proto::Reason::Behind),
    (Reason::Malformed, proto::Reason::Malformed),
    (Reason::MemoTooLong, proto::Reason::MemoTooLong),
    (Reason::WrongNetwork, proto::Reason::WrongNetwork),
    (Reason::UnknownCurrency, proto::Reason::UnknownCurrency),
    (Reason::ZeroAmount, proto::Reason::ZeroAmount),
    (Reason::WeakKey, proto::Reason::WeakKey),
    (Reason::BadSignature, proto::Reason::BadSignature),
    (Reason::UnknownSender, proto::Reason::UnknownSender),
    (Reason::DeadlinePassed, proto::Reason::DeadlinePassed),
    (Reason::DeadlineTooFar, proto::Reason::DeadlineTooFar),
    (Reason::TooManyLegs, proto::Reason::TooManyLegs),
    (Reason::MissingSignature, proto::Reason::MissingSignature),
    (Reason::SurplusSignature, proto::Reason::SurplusSignature),
    (Reason::WrongKey, proto::Reason::WrongKey),
    (Reason::WouldBeRejected, proto::Reason::WouldBeRejected),
    (Reason::NoHold, proto::Reason::NoHold),
    (Reason::Upgrading, proto::Reason::Upgrading),
];

/// One decoded [`proto::SubmitResponse`], its receipts still grouped by block.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Replies {
    /// Each block's results, with the inclusions that lead to them.
    pub receipts: Vec<(ProvenResults, Vec<Inclusion>)>,
    /// What was not taken, or of which the validator cannot tell, as it is behind.
    pub refused: Vec<(Subject, Refusal)>,
    /// What the validator no longer waits for.
    pub pending: Vec<TransferId>,
}

impl From<&[Answer]> for proto::SubmitResponse {
    fn from(answers: &[Answer]) -> Self {
        let mut message = Self::default();
        let mut receipts = Vec::new();
        for answer in answers {
            match answer {
                Answer::Settled(receipt) => receipts.push(receipt),
                Answer::Refused(subject, refusal) => message.refused.push(refuse(subject, refusal)),
                Answer::Pending(id) => message.pending.push(copy(&id.0)),
                Answer::Behind(id) => {
                    message.refused.push(refuse(&Subject::Id(*id), &Reason::Behind.into()));
                }
            }
        }
        receipts.sort_by_key(|receipt| receipt.results.statement.height);
        for block in receipts.chunk_by(|one, other| one.results == other.results) {
            message.receipts.push(proto::BlockReceipts {
                results: Some((&block[0].results).into()),
                inclusions: block.iter().map(|receipt| (&receipt.inclusion).into()).collect(),
            });
        }
        message
    }
}

impl TryFrom<proto::SubmitResponse> for Replies {
    type Error = Malformed;

    fn try_from(message: proto::SubmitResponse) -> Result<Self, Malformed> {
        let block = |block: proto::BlockReceipts| {
            let inclusions = block.inclusions.into_iter().map(Inclusion::try_from);
            Ok((required(block.results, "results")?, inclusions.collect::<Result<_, _>>()?))
        };
        let id = |id: &bytes::Bytes| fixed(id, "transfer id");
        Ok(Self {
            receipts: message.receipts.into_iter().map(block).collect::<Result<_, _>>()?,
            refused: message.refused.into_iter().map(refusal).collect::<Result<_, _>>()?,
            pending: message.pending.iter().map(id).collect::<Result<_, _>>()?,
        })
    }
}

fn refuse(subject: &Subject, refusal: &Refusal) -> proto::Refused {
    let known = REASONS.iter().find(|(reason, _)| *reason == refusal.reason);
    proto::Refused {
        subject: Some(match subject {
            Subject::Id(id) => refused::Subject::Id(copy(&id.0)),
            Subject::Index(index) => refused::Subject::Index(*index),
        }),
        reason: known.expect("every reason is listed").1.into(),
        message: refusal.to_string(),
        retry_after_ms: refusal.retry_after_ms(),
    }
}

fn refusal(message: proto::Refused) -> Result<(Subject, Refusal), Malformed> {
    let known = REASONS.iter().find(|(_, number)| *number == message.reason());
    let reason = known.ok_or(Malformed("reason"))?.0;
    let subject = match message.subject.ok_or(Malformed("subject"))? {
        refused::Subject::Id(id) => Subject::Id(fixed(&id, "transfer id")?),
        refused::Subject::Index(index) => Subject::Index(index),
    };
    let retry_after = Duration::from_millis(message.retry_after_ms.into());
    Ok((subject, Refusal { reason, retry_after }))
}
