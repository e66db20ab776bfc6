//! What became of a transfer, as the commands print it and as a receipt file holds it.

use anyhow::ensure;
use serde::{Deserialize, Serialize};
use tidewater_api::json::{self, Status};
use tidewater_client::{Answer, FullId, Outbox, Reason, SavedHandovers, SubmitError};
use tidewater_protocol::{
    Committee, Confirmed, Epoch, Epochs, Expired, Height, LogEntry, NetworkId, Outcome, Receipt,
    Rejection, Transfer, TransferId, Verified,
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
    /// What to ask by, for as long as there is no receipt.
    #[serde(skip_serializing_if = "Option::is_none")]
    full_id: Option<String>,
    /// Whether an outbox has used up its reference. A late end of a hold does not do that by itself (O4).
    #[serde(skip)]
    is_from_outbox: bool,
}

impl Verdict {
    pub fn new(
        full_id: FullId,
        transfer: Option<&Transfer>,
        result: Result<Verified<Receipt>, SubmitError>,
    ) -> Self {
        let id = full_id.id;
        let full_id = (result.is_err() && full_id.network.is_some()).then(|| full_id.to_string());
        let (mut answer, expired) = match result {
            Ok(receipt) => (Answer::Settled(receipt.into_inner()).into(), None),
            Err(SubmitError::Refused(refusal)) => (Answer::refused(id, refusal).into(), None),
            Err(SubmitError::Unknown(_)) => (Answer::Pending(id).into(), None),
            Err(SubmitError::Expired(proof)) => {
                (json::Answer::bare(Some(id), Status::Expired), Some(proof.into_inner()))
            }
        };
        if let Some(transfer) = transfer {
            answer = answer.for_payer(transfer);
        }
        Self { answer, expired, full_id, is_from_outbox: false }
    }

    /// What an outbox has answered.
    pub fn of_outbox(sent: &Transfer, result: Result<Verified<Receipt>, SubmitError>) -> Self {
        Self { is_from_outbox: true, ..Self::new(sent.into(), Some(sent), result) }
    }

    /// A rejection that has left its reference free. After "rejected", a script would pay under another.
    pub fn unpaid(transfer: &Transfer, outcome: Outcome) -> Self {
        let refused = Err(SubmitError::Refused(Reason::WouldBeRejected.into()));
        let mut verdict = Self::new(transfer.into(), Some(transfer), refused);
        if let Some(refusal) = &mut verdict.answer.refusal {
            refusal.message = try_again(outcome);
        }
        verdict
    }

    /// Rebuilds the verdict from its proof and its transfer's bytes alone, and
    /// fails if the file claimed anything else.
    pub fn verify(mut self, expected: Option<FullId>, epochs: &Epochs) -> anyhow::Result<Self> {
        let named: Option<FullId> = self.full_id.take().map(|it| it.parse()).transpose()?;
        let transfer = self.answer.transfer.as_ref().map(parse_transfer).transpose()?;
        // A validator's answer and the files of earlier releases call a note applied.
        if let Some(transfer) = &transfer {
            let shown = self.answer.transfer.take();
            self.answer = json::Answer { transfer: shown, ..self.answer.for_payer(transfer) };
        }
        let claimed = serde_json::to_value(&self)?;
        let names =
            [expected, transfer.as_ref().map(Into::into), self.answer.id.map(Into::into), named];
        let Some(&FullId { id, .. }) = names.iter().flatten().next() else {
            anyhow::bail!("it names no transfer");
        };
        let networks = Vec::from_iter(names.iter().flatten().filter_map(|it| it.network));
        let ours = epochs.newest().network();
        ensure!(networks.iter().all(|it| *it == ours), "it is about a transfer of another network");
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
        ensure!(named.is_none_or(|it| it.id == id), "it names another transfer");
        let full_id = FullId { id, network: networks.first().copied() };
        let mut proven = Self::new(full_id, transfer.as_ref(), result);
        let full_id = proven.full_id.take();
        ensure!(serde_json::to_value(&proven)? == claimed, "it claims more than its proof shows");
        Ok(Self { full_id, ..proven })
    }

    pub fn ending(&self) -> Ending {
        let outcome = self.answer.receipt.as_ref().map(|receipt| receipt.entry().outcome);
        let is = |why| matches!(outcome, Some(Outcome::Rejected { reason, .. }) if reason == why);
        match self.answer.status {
            // A script would pay anew under another reference after "rejected".
            _ if is(Rejection::DuplicateReference) || is(Rejection::StaleBook) => Ending::Unknown,
            _ if is(Rejection::NoHold) => Ending::HoldEnded,
            _ if is(Rejection::HoldExpired) && self.is_bare_draft() => Ending::HoldEnded,
            _ if self.answer.refusal.as_ref().is_some_and(|it| it.reason == "no_hold") => {
                Ending::HoldEnded
            }
            Status::Applied => Ending::Success,
            Status::Rejected if self.leaves_key_free() => Ending::Refused,
            Status::Rejected => Ending::Rejected,
            Status::Expired => Ending::Expired,
            Status::Refused => Ending::Refused,
            Status::Pending | Status::Behind => Ending::Unknown,
        }
    }

    /// Whether it claims a reference, and its receipt has come past the outbox.
    fn is_bare_draft(&self) -> bool {
        !self.is_from_outbox && self.settled().is_some_and(|it| it.0.claims().next().is_some())
    }

    /// Without its transfer, only the reason can show that.
    fn leaves_key_free(&self) -> bool {
        let Some(receipt) = &self.answer.receipt else { return false };
        match self.answer.transfer.as_ref().and_then(|it| parse_transfer(it).ok()) {
            Some(sent) => Outbox::leaves_key_free(&sent, receipt),
            None => {
                matches!(receipt.entry().outcome, Outcome::Rejected { reason, .. } if !reason.is_kept())
            }
        }
    }

    /// The network for which its transfer was signed, if it says.
    pub fn network(&self) -> Option<NetworkId> {
        let transfer = self.answer.transfer.as_ref().and_then(|it| parse_transfer(it).ok());
        let named = || self.full_id.as_ref()?.parse::<FullId>().ok()?.network;
        transfer.map(|it| it.network()).or_else(named)
    }

    /// Whether its proof of expiry may be about another network's transfer.
    pub fn is_only_absent(&self) -> bool {
        self.expired.is_some() && self.full_id.is_none()
    }

    /// The epoch of those who signed its proof, if it has one.
    pub fn epoch(&self) -> Option<Epoch> {
        let of_receipt = self.answer.receipt.as_ref().map(|it| it.results.statement.epoch);
        of_receipt.or(self.expired.as_ref().map(|proof| proof.epoch))
    }

    /// The height of its receipt's block.
    pub fn height(&self) -> Option<Height> {
        self.answer.receipt.as_ref().map(|it| it.results.statement.height)
    }

    /// Whether its proof stays valid after every later handover.
    pub fn is_lasting(&self) -> bool {
        self.answer.receipt.iter().any(|it| it.results.is_under_handover())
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

    /// Its transfer and its receipt, if it has both.
    pub fn settled(&self) -> Option<(Transfer, Verified<Receipt>)> {
        let transfer = self.answer.transfer.as_ref()?;
        parse_transfer(transfer).ok().zip(self.answer.receipt.clone().map(Verified::assume))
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
        let id = self.full_id.clone().or(self.answer.id.map(|id| id.to_string()));
        table.extend(id.map(|id| ["transfer".into(), id]));
        let transfer = self.answer.transfer.as_ref().and_then(|it| parse_transfer(it).ok());
        table.extend(transfer.iter().flat_map(|transfer| describe::terms(committee, transfer)));
        let mut rows = Vec::new();
        if let Some(receipt) = &self.answer.receipt {
            let results = &receipt.results.statement;
            let block = format!("{} at {}", results.height, output::date(results.date()));
            rows.extend([("position", receipt.entry().position.to_string()), ("block", block)]);
        }
        let signers = self.answer.receipt.as_ref().map(|receipt| &receipt.results.signers);
        let is_lasting = self.is_lasting();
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
            (Some(receipt), _) if self.ending() == Ending::Refused => {
                format!("refused: {}", try_again(receipt.entry().outcome))
            }
            (Some(receipt), _)
                if self.ending() == Ending::Rejected
                    && receipt.entry().outcome == Outcome::Applied =>
            {
                "not paid: a note has used up this reference, as after a cancellation or a refusal"
                    .into()
            }
            (Some(receipt), _) => output::outcome(receipt.entry().outcome),
            (_, Some(refusal)) => format!("refused: {}", refusal.message),
            _ if self.expired.is_some() => {
                "expired: this order never took effect; sign it anew, with the same reference"
                    .into()
            }
            _ => {
                "not known yet: do not sign anew; ask with `tidewater receipt get` and this genesis"
                    .into()
            }
        }
    }
}

fn try_again(outcome: Outcome) -> String {
    format!("this try was {outcome}; correct that, and use the same reference again")
}

fn parse_transfer(transfer: &json::Transfer) -> anyhow::Result<Transfer> {
    Ok(Transfer::parse(hex::decode(&transfer.bytes)?.into())?)
}
