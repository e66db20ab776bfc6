//! The questions about the log and the validator, and their answers.

use std::collections::BTreeMap;

use tidewater_protocol::{
    Height, Inclusion, LogEntry, Position, ProvenResults, Receipt, Timestamp, Transfer,
    ValidatorIndex,
};

use super::field::{Field, message};
use super::proofs::{outcome, outcome_fields};
use super::{Malformed, copy};
use crate::proto::get_transfer_response::Answer;
use crate::{LogQuery, LogRecord, Lookup, NodeStatus, proto};

impl From<Vec<LogRecord>> for proto::LogPage {
    fn from(records: Vec<LogRecord>) -> Self {
        let receipts = records.iter().filter_map(|record| record.receipt.as_ref());
        let results: BTreeMap<_, _> =
            receipts.map(|receipt| (receipt.results.statement.height, &receipt.results)).collect();
        let line = |record: &LogRecord| proto::LogRecord {
            transfer: record.transfer.bytes().clone(),
            position: record.position.0,
            outcome: outcome_fields(record.outcome).0,
            leg: outcome_fields(record.outcome).1,
            height: record.height.0,
            timestamp_us: record.timestamp.0,
            date_us: record.date.map(|it| it.0),
            path: record.receipt.as_ref().map(|receipt| (&receipt.inclusion.path).into()),
        };
        Self {
            records: records.iter().map(line).collect(),
            results: results.into_values().map(Into::into).collect(),
        }
    }
}

/// A record with a path takes all of its fields from its receipt, so verifying
/// the receipt verifies the record.
impl TryFrom<proto::LogPage> for Vec<LogRecord> {
    type Error = Malformed;

    fn try_from(page: proto::LogPage) -> Result<Self, Malformed> {
        let mut results = BTreeMap::<u64, ProvenResults>::new();
        for certified in page.results {
            results.insert(certified.height, certified.try_into()?);
        }
        let record = |line: proto::LogRecord| {
            // A copy, or each record would keep alive all that a liar has padded its page with.
            let transfer =
                Transfer::parse(copy(&line.transfer)).map_err(|_| Malformed("transfer"))?;
            let (position, outcome) = (Position(line.position), outcome(line.outcome, line.leg)?);
            let Some(path) = line.path else {
                let (height, timestamp) = (Height(line.height), Timestamp(line.timestamp_us));
                let (date, receipt) = (line.date_us.map(Timestamp), None);
                return Ok(LogRecord {
                    hold: None,
                    transfer,
                    position,
                    outcome,
                    height,
                    timestamp,
                    date,
                    receipt,
                });
            };
            let entry = LogEntry { id: transfer.id(), position, outcome };
            let inclusion = Inclusion { entry, path: path.try_into()? };
            let results = results.get(&line.height).ok_or(Malformed("results"))?.clone();
            Ok(LogRecord::proven(transfer, Receipt { inclusion, results }))
        };
        page.records.into_iter().map(record).collect()
    }
}

impl From<Lookup> for proto::GetTransferResponse {
    fn from(lookup: Lookup) -> Self {
        let answer = match lookup {
            Lookup::Settled(transfer, receipt) => {
                Answer::Settled(vec![LogRecord::proven(transfer, receipt)].into())
            }
            Lookup::Expired(share) => Answer::Expired(share.into()),
            Lookup::Pending => Answer::Pending(proto::Nothing {}),
            Lookup::Behind => Answer::Behind(proto::Nothing {}),
        };
        Self { answer: Some(answer) }
    }
}

impl TryFrom<proto::GetTransferResponse> for Lookup {
    type Error = Malformed;

    fn try_from(message: proto::GetTransferResponse) -> Result<Self, Malformed> {
        Ok(match message.answer.ok_or(Malformed("answer"))? {
            Answer::Settled(page) => {
                let record = Vec::<LogRecord>::try_from(page)?.pop().ok_or(Malformed("record"))?;
                Self::Settled(record.transfer, record.receipt.ok_or(Malformed("receipt"))?)
            }
            Answer::Expired(share) => Self::Expired(share.try_into()?),
            Answer::Pending(_) => Self::Pending,
            Answer::Behind(_) => Self::Behind,
        })
    }
}

message!(LogQuery as GetLogRequest { limit, proofs; from as from_position });

message!(NodeStatus as NodeStatus {
    network, epoch, handover, validator, caught_up, round, committed_height, executed_height,
    log_length, connected_peers, leaders, history_whole, refill_blocks, whole_members, release,
    votes_in_time;
    executed_timestamp as executed_timestamp_us
});

impl Field<Vec<proto::VotesInTime>> for BTreeMap<ValidatorIndex, u8> {
    fn encode(self) -> Vec<proto::VotesInTime> {
        let votes = |(member, percentage): (ValidatorIndex, u8)| proto::VotesInTime {
            validator: member.encode(),
            percentage: percentage.into(),
        };
        self.into_iter().map(votes).collect()
    }

    fn decode(field: Vec<proto::VotesInTime>, name: &'static str) -> Result<Self, Malformed> {
        let votes = |it: proto::VotesInTime| {
            Ok((Field::decode(it.validator, name)?, it.percentage.min(100) as u8))
        };
        field.into_iter().map(votes).collect()
    }
}
