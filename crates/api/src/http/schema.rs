//! The JSON shapes of types from other crates, for the OpenAPI document only.
//! A test holds each against the real type's JSON.
#![allow(dead_code, reason = "the fields are described, never read")]

use serde::Deserialize;
use utoipa::ToSchema;

/// Proof of a transfer's final outcome. docs/formats.md says how to verify it.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Receipt {
    inclusion: Inclusion,
    results: CertifiedResults,
}

/// A log entry and its path to the results root.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Inclusion {
    entry: LogEntry,
    path: MerklePath,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LogEntry {
    id: String,
    position: u64,
    outcome: Outcome,
}

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Applied,
    Rejected(Rejection),
}

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Rejection {
    InsufficientFunds,
    Overflow,
    BelowMinimumFirstCredit,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MerklePath {
    /// Bit i is set if sibling i goes on the left.
    left_sides: u64,
    /// Nearest to the leaf first.
    siblings: Vec<String>,
}

/// A block's results, signed by f+1 validators.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CertifiedResults {
    statement: BlockResults,
    signers: Vec<u16>,
    signature: String,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BlockResults {
    height: u64,
    block: String,
    timestamp: u64,
    first_position: u64,
    entry_count: u32,
    root: String,
    basis: Basis,
}

/// What the signers knew about the block, and so how many must have signed: f+1 if `committed`,
/// and a quorum if `commit_voted`.
#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Basis {
    Committed,
    CommitVoted,
}

/// One validator's signature.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Share {
    signer: u16,
    signature: String,
}

/// How far a validator has come, in its own words.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NodeStatus {
    network: String,
    validator: u16,
    /// Whether it takes transfers, rather than answering "behind".
    caught_up: bool,
    round: u64,
    committed_height: u64,
    executed_height: u64,
    executed_timestamp: u64,
    log_length: u64,
    connected_peers: u32,
    /// The leader, then those most likely to follow it.
    leaders: Vec<u16>,
    /// Whether it has caught up and holds every block since genesis.
    history_whole: bool,
    /// How many old blocks it must still fetch or check.
    refill_blocks: u64,
    /// How many members say that their history is whole, itself included.
    whole_members: u32,
}

#[cfg(test)]
mod tests {
    use serde::de::DeserializeOwned;
    use serde_json::{Value, from_value, to_value};

    use super::*;

    fn assert_describes<Schema: DeserializeOwned>(real: &impl serde::Serialize) {
        from_value::<Schema>(to_value(real).unwrap()).unwrap();
    }

    #[test]
    fn the_schemas_have_exactly_the_fields_of_the_real_types() {
        use tidewater_protocol::{self as real, NetworkId, Signature, ValidatorIndex};

        let vectors: Value =
            serde_json::from_str(include_str!("../../../../docs/vectors.json")).unwrap();
        assert_describes::<Receipt>(&vectors["receipts"][0]["receipt"]);
        real::Outcome::ALL.iter().for_each(assert_describes::<Outcome>);
        let validator = ValidatorIndex(0);
        assert_describes::<Share>(&real::Share {
            signer: validator,
            signature: Signature([0; 96]),
        });
        assert_describes::<NodeStatus>(&crate::NodeStatus {
            network: NetworkId([0; 16]),
            validator,
            caught_up: true,
            round: Default::default(),
            committed_height: Default::default(),
            executed_height: Default::default(),
            executed_timestamp: Default::default(),
            log_length: Default::default(),
            connected_peers: 0,
            leaders: vec![validator],
            history_whole: true,
            refill_blocks: 0,
            whole_members: 1,
        });
    }
}
