//! The parts of a receipt.

use tidewater_protocol::{
    Anchor, Basis, BlockResults, CertifiedResults, Digest, Epoch, EpochShare, Height, Inclusion,
    LogEntry, MerklePath, Outcome, Position, ProvenResults, Seal, Share, SignerSet, Timestamp,
};

use super::field::{Field, message, travel};
use super::{Malformed, copy, fixed, required};
use crate::proto;

/// As many as `left_sides` has bits.
const MAX_SIBLINGS: usize = 64;

/// An outcome's two fields: its number and its leg.
pub(super) fn outcome_fields(outcome: Outcome) -> (i32, u32) {
    let (number, leg) = outcome.parts();
    (i32::from(number) + 1, leg.into())
}

pub(super) fn outcome(number: i32, leg: u32) -> Result<Outcome, Malformed> {
    let parse =
        || Outcome::from_parts(number.checked_sub(1)?.try_into().ok()?, leg.try_into().ok()?);
    parse().ok_or(Malformed("outcome"))
}

impl From<&CertifiedResults> for proto::CertifiedResults {
    fn from(certified: &CertifiedResults) -> Self {
        let results = &certified.statement;
        Self {
            height: results.height.0,
            block: copy(&results.block.0),
            timestamp_us: results.timestamp.0,
            date_us: results.date.map(|it| it.0),
            first_position: results.first_position.0,
            entry_count: results.entry_count,
            root: copy(&results.root.0),
            signers: copy(certified.signers.bitmap()),
            signature: copy(&certified.signature.0),
            epoch: results.epoch.0,
            anchor: None,
            basis: match results.basis {
                Basis::Committed => proto::Basis::Committed.into(),
                Basis::CommitVoted => proto::Basis::CommitVoted.into(),
            },
        }
    }
}

impl TryFrom<proto::CertifiedResults> for CertifiedResults {
    type Error = Malformed;

    fn try_from(message: proto::CertifiedResults) -> Result<Self, Malformed> {
        let basis = match message.basis() {
            proto::Basis::Committed => Basis::Committed,
            proto::Basis::CommitVoted => Basis::CommitVoted,
            proto::Basis::Unspecified => return Err(Malformed("basis")),
        };
        let results = BlockResults {
            height: Height(message.height),
            block: fixed(&message.block, "block digest")?,
            timestamp: Timestamp(message.timestamp_us),
            date: message.date_us.map(Timestamp),
            first_position: Position(message.first_position),
            entry_count: message.entry_count,
            root: fixed(&message.root, "results root")?,
        };
        let signers = SignerSet::from_bitmap(message.signers.into()).ok_or(Malformed("signers"))?;
        let signature = fixed(&message.signature, "signature")?;
        Ok(Self { statement: results.vote(basis, Epoch(message.epoch)), signers, signature })
    }
}

impl From<&ProvenResults> for proto::CertifiedResults {
    fn from(proven: &ProvenResults) -> Self {
        let ProvenResults { statement, signers, signature, anchor } = proven.clone();
        let anchor = anchor.map(|it| proto::Anchor {
            path: Some((&it.path).into()),
            seal: it.seal.map(Into::into),
        });
        Self { anchor, ..Self::from(&CertifiedResults { statement, signers, signature }) }
    }
}

impl TryFrom<proto::CertifiedResults> for ProvenResults {
    type Error = Malformed;

    fn try_from(mut message: proto::CertifiedResults) -> Result<Self, Malformed> {
        let anchor = |it: proto::Anchor| {
            let seal = it.seal.map(Seal::try_from).transpose()?;
            Ok(Box::new(Anchor { path: required(it.path, "path")?, seal }))
        };
        let anchor = message.anchor.take().map(anchor).transpose()?;
        Ok(Self { anchor, ..CertifiedResults::try_from(message)?.into() })
    }
}

message!(Seal as Seal { cut, height, checkpoint, history_root, results_root });

impl From<&MerklePath> for proto::MerklePath {
    fn from(path: &MerklePath) -> Self {
        let siblings: Vec<[u8; 32]> = path.siblings.iter().map(|sibling| sibling.0).collect();
        Self { left_sides: path.left_sides, siblings: siblings.into_flattened().into() }
    }
}

impl TryFrom<proto::MerklePath> for MerklePath {
    type Error = Malformed;

    fn try_from(message: proto::MerklePath) -> Result<Self, Malformed> {
        match message.siblings.as_chunks() {
            (siblings, []) if siblings.len() <= MAX_SIBLINGS => Ok(Self {
                left_sides: message.left_sides,
                siblings: siblings.iter().copied().map(Digest).collect(),
            }),
            _ => Err(Malformed("path")),
        }
    }
}

impl From<&Inclusion> for proto::Inclusion {
    fn from(Inclusion { entry, path }: &Inclusion) -> Self {
        let (outcome, leg) = outcome_fields(entry.outcome);
        Self {
            id: copy(&entry.id.0),
            position: entry.position.0,
            outcome,
            leg,
            path: Some(path.into()),
        }
    }
}

impl TryFrom<proto::Inclusion> for Inclusion {
    type Error = Malformed;

    fn try_from(message: proto::Inclusion) -> Result<Self, Malformed> {
        let entry = LogEntry {
            id: fixed(&message.id, "transfer id")?,
            position: Position(message.position),
            outcome: outcome(message.outcome, message.leg)?,
        };
        Ok(Self { entry, path: required(message.path, "path")? })
    }
}

impl From<EpochShare> for proto::Share {
    fn from(EpochShare { epoch, share }: EpochShare) -> Self {
        Self { signer: share.signer.0.into(), signature: copy(&share.signature.0), epoch: epoch.0 }
    }
}

impl TryFrom<proto::Share> for EpochShare {
    type Error = Malformed;

    fn try_from(message: proto::Share) -> Result<Self, Malformed> {
        let signature = fixed(&message.signature, "signature")?;
        let share = Share { signer: Field::decode(message.signer, "signer")?, signature };
        Ok(Self { epoch: Epoch(message.epoch), share })
    }
}

travel!(EpochShare as proto::Share, |it| it.into(), it.try_into().ok());
