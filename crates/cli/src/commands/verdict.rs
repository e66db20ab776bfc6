//! What became of a transfer, as the commands print it and as a receipt file holds it.

use anyhow::ensure;
use serde::{Deserialize, Serialize};
use tidewater_api::json::{self, Status};
use tidewater_client::{Answer, SavedHandovers, SubmitError};
use tidewater_protocol::{
    Committee, Confirmed, Epoch, Epochs, Expired, LogEntry, Receipt, Transfer, TransferId, Verified,
};

use crate::describe;
use crate::output::{self, Ending, Output};

/// The HTTP API's answer, so that either can be given to `receipt verify`,
/// with f+1 signatures for "expired" where the API has one.
#[derive(Serialize, Deserialize)]
pub struct Verdict {
    #[serde(flatten)]
    answer: json::Answer,
    #[serde(skip_serializing_if = "Option::is_none")]
    expired: Option<Confirmed<Expired>>,
}

impl Verdict {
    pub fn new(
        id: TransferId,
        transfer: Option<&Transfer>,
        result: Result<Verified<Receipt>, SubmitError>,
    ) -> Self {
        let (mut answer, expired) = match result {
            Ok(receipt) => (Answer::Settled(receipt.into_inner()).into(), None),
            Err(SubmitError::Refused(refusal)) => (Answer::refused(id, refusal).into(), None),
            Err(SubmitError::Unknown(_)) => (Answer::Pending(id).into(), None),
            Err(SubmitError::Expired(proof)) => {
                (json::Answer::bare(Some(id), Status::Expired), Some(proof.into_inner()))
            }
        };
        answer.transfer = transfer.map(Into::into);
        Self { answer, expired }
    }

    /// Rebuilds the verdict from its proof and its transfer's bytes alone, and
    /// fails if the file claimed anything else.
    pub fn verify(self, expected: Option<TransferId>, epochs: &Epochs) -> anyhow::Result<Self> {
        let claimed = serde_json::to_value(&self)?;
        let transfer = self.answer.transfer.as_ref().map(parse_transfer).transpose()?;
        let Some(id) = expected.or(transfer.as_ref().map(Transfer::id)).or(self.answer.id) else {
            anyhow::bail!("it names no transfer");
        };
        let result = match (self.answer.receipt, self.expired) {
            (Some(receipt), _) => Ok(epochs.verify_saved(id, receipt)?),
            (None, Some(proof)) if proof.statement.id == id => {
                let committee = epochs.witnesses_of(id, proof.epoch)?;
                proof.check(&committee)?;
                epochs.check_signatures_count(proof.epoch)?;
                Err(SubmitError::Expired(Verified::assume(proof)))
            }
            (None, _) => anyhow::bail!("it holds no proof about {id}"),
        };
        ensure!(transfer.as_ref().is_none_or(|it| it.id() == id), "it shows another transfer");
        let proven = Self::new(id, transfer.as_ref(), result);
        ensure!(serde_json::to_value(&proven)? == claimed, "it claims more than its proof shows");
        Ok(proven)
    }

    pub fn ending(&self) -> Ending {
        match self.answer.status {
            Status::Applied => Ending::Success,
            Status::Rejected => Ending::Rejected,
            Status::Expired => Ending::Expired,
            Status::Refused => Ending::Refused,
            Status::Pending | Status::Behind => Ending::Unknown,
        }
    }

    /// The epoch of those who signed its proof, if it has one.
    pub fn epoch(&self) -> Option<Epoch> {
        let of_receipt = self.answer.receipt.as_ref().map(|it| it.results.statement.epoch);
        of_receipt.or(self.expired.as_ref().map(|proof| proof.epoch))
    }

    /// The handovers to save with it.
    pub fn handovers(&self, epochs: &Epochs) -> SavedHandovers {
        match &self.answer.receipt {
            Some(receipt) => SavedHandovers::for_receipt(epochs, receipt),
            None => SavedHandovers::up_to(epochs, self.epoch().unwrap_or_default()),
        }
    }

    /// What its proof is for: the transfer, and its entry unless it has expired.
    pub fn claim(&self) -> Option<(TransferId, Option<LogEntry>)> {
        let settled = self.answer.receipt.as_ref().map(|it| (it.entry().id, Some(*it.entry())));
        settled.or(self.expired.as_ref().map(|proof| (proof.statement.id, None)))
    }

    pub fn is_final(&self) -> bool {
        self.answer.receipt.is_some() || self.expired.is_some()
    }

    pub fn show(&self, committee: &Committee, output: Output) -> anyhow::Result<Ending> {
        output.show(self, self.text(committee))?;
        Ok(self.ending())
    }

    pub fn text(&self, committee: &Committee) -> String {
        let mut table = vec![["outcome".into(), self.headline()]];
        table.extend(self.answer.id.map(|id| ["transfer".into(), id.to_string()]));
        let transfer = self.answer.transfer.as_ref().and_then(|it| parse_transfer(it).ok());
        table.extend(transfer.iter().flat_map(|transfer| describe::terms(committee, transfer)));
        let mut rows = Vec::new();
        if let Some(receipt) = &self.answer.receipt {
            let results = &receipt.results.statement;
            let block = format!("{} at {}", results.height, output::date(results.date()));
            rows.extend([("position", receipt.entry().position.to_string()), ("block", block)]);
        }
        let signers = self.answer.receipt.as_ref().map(|receipt| &receipt.results.signers);
        let is_lasting = self.answer.receipt.iter().any(|it| it.results.is_under_handover());
        if is_lasting {
            rows.push(("verified", "under the root of a handover".into()));
        } else if let Some(signers) = signers.or(self.expired.as_ref().map(|proof| &proof.signers))
        {
            let names: Vec<_> = signers.iter().map(|signer| signer.to_string()).collect();
            rows.push(("verified", format!("signed by validators {}", names.join(", "))));
        }
        rows.extend(self.epoch().filter(|_| committee.epoch() > Epoch(0)).map(|epoch| {
            let advice = "which has ended; `tidewater receipt renew` asks the newest committee";
            let has_ended = epoch < committee.epoch() && !is_lasting;
            ("epoch", if has_ended { format!("{epoch}, {advice}") } else { epoch.to_string() })
        }));
        table.extend(rows.into_iter().map(|(name, value)| [name.into(), value]));
        output::table(&table)
    }

    fn headline(&self) -> String {
        match (&self.answer.receipt, &self.answer.refusal) {
            (Some(receipt), _) => output::outcome(receipt.entry().outcome),
            (_, Some(refusal)) => format!("refused: {}", refusal.message),
            _ if self.expired.is_some() => "expired: it never took effect; sign it anew".into(),
            _ => {
                "not known yet: do not sign anew; ask with `tidewater receipt get` and this genesis"
                    .into()
            }
        }
    }
}

fn parse_transfer(transfer: &json::Transfer) -> anyhow::Result<Transfer> {
    Ok(Transfer::parse(hex::decode(&transfer.bytes)?.into())?)
}
