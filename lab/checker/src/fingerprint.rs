//! Compares logs without holding them, or even moving them between hosts.

use serde::{Deserialize, Serialize};
use tidewater_protocol::Height;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::violation::Findings;
use crate::{Entry, Promise, Violation};

/// A running hash of every byte of a log, noted at the end of each block. Two logs are prefixes
/// of one another exactly if their lists are. The hash is fast and not cryptographic, which is
/// enough: only honest validators are compared, and their bugs do not hunt for collisions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    /// The log's length and hash after each block that has entries.
    blocks: Vec<(u64, u64)>,
    length: u64,
    hash: u64,
    height: Height,
    payload_bytes: u64,
}

impl Fingerprint {
    /// Takes in the next entries.
    pub fn read(&mut self, entries: &[Entry]) {
        for Entry { position, height, timestamp, transfer, outcome, .. } in entries {
            if std::mem::replace(&mut self.height, *height) != *height {
                self.end_block();
            }
            let place = [position.0, height.0, timestamp.0, outcome.code().into()];
            self.hash = xxh3_64_with_seed(place.map(u64::to_le_bytes).as_flattened(), self.hash);
            self.hash = xxh3_64_with_seed(transfer.bytes(), self.hash);
            self.length += 1;
            self.payload_bytes += transfer.bytes().len() as u64;
        }
    }

    /// Says that the last entry read ended its block, as the last of a whole log does.
    pub fn end_block(&mut self) {
        if self.length > self.whole_length() {
            self.blocks.push((self.length, self.hash));
        }
    }

    /// How many entries were read in whole blocks.
    pub fn whole_length(&self) -> u64 {
        self.blocks.last().map_or(0, |&(length, _)| length)
    }

    /// The size of all transfers read.
    pub fn payload_bytes(&self) -> u64 {
        self.payload_bytes
    }
}

/// What could be read from one honest validator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadBack {
    /// From whom.
    pub validator: u16,
    /// What.
    pub fingerprint: Fingerprint,
    /// Whether it must hold every acked transfer. One that is still down or cut off may lag.
    pub must_be_complete: bool,
}

/// Checks that the logs agree (P1), and reach past the last acked position (P2). Together with a
/// [`Judge`](crate::Judge) over one of them, that finds every acked transfer in every log.
pub fn compare_logs(logs: &[ReadBack], acked_length: u64) -> Vec<Violation> {
    let mut findings = Findings::default();
    let Some(longest) = logs.iter().max_by_key(|log| log.fingerprint.whole_length()) else {
        return vec![Violation::new(Promise::AckedIsSaved, "no honest validator's log was read")];
    };
    for ReadBack { validator, fingerprint, must_be_complete } in logs {
        let mut pairs = fingerprint.blocks.iter().zip(&longest.fingerprint.blocks);
        if let Some((&(end, _), _)) = pairs.find(|(ours, theirs)| ours != theirs) {
            let other = longest.validator;
            let detail = format_args!("validators {validator} and {other} differ before {end}");
            findings.add(Promise::OneLog, detail);
        }
        let length = fingerprint.whole_length();
        if *must_be_complete && length < acked_length {
            let detail = format_args!(
                "validator {validator} gave {length} entries, and receipts reach {acked_length}"
            );
            findings.add(Promise::AckedIsSaved, detail);
        }
    }
    findings.into_list()
}
