//! The JSON shapes of types from other crates, for the OpenAPI document only.
//! A test holds each against the real type's JSON.
#![allow(dead_code, reason = "the fields are described, never read")]

use serde::Deserialize;
use utoipa::ToSchema;

/// Proof of a transfer's final outcome. docs/spec/formats.md says how to verify it.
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
#[serde(untagged)]
pub enum Outcome {
    Applied(#[schema(inline)] Applied),
    Rejected {
        rejected: Rejection,
        /// The first leg that failed, counted from 0.
        leg: u8,
    },
}

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Applied {
    Applied,
}

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Rejection {
    InsufficientFunds,
    Overflow,
    BelowReserve,
    WrongKey,
    Frozen,
    ConsentRequired,
    WrongSequence,
    NoAccount,
    ShortOfSignatures,
    Lapsed,
    KeyReused,
    Unworkable,
    NotAwaited,
    NotAMember,
    TooManyAccounts,
    DuplicateReference,
    NoHold,
    HoldExpired,
    TooManyHolds,
    ApprovalRequired,
    StaleBook,
    NotOpened,
    NotFrozen,
}

/// A key that signs, and the wallet for which it does.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Signatory {
    wallet: String,
    key: String,
}

/// What a transfer does. docs/spec/formats.md explains each kind.
#[derive(Deserialize, ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum Action {
    Pay {
        legs: Vec<Leg>,
    },
    Change {
        wallet: String,
        currency: String,
        /// A whole number. In a rejected order it may not fit in 63 bits.
        sequence: f64,
        setting: Setting,
    },
    Freeze {
        wallet: String,
        currency: String,
        /// A whole number. In a rejected order it may not fit in 63 bits.
        sequence: f64,
        frozen: bool,
    },
    /// See docs/governance.md.
    Govern {
        #[schema(value_type = Object)]
        entry: serde_json::Value,
    },
    Hold {
        terms: HoldTerms,
    },
    Settle {
        terms: HoldTerms,
        hold: String,
        /// What each leg pays, in minor units.
        amounts: Vec<String>,
        secret: Option<String>,
    },
    Release {
        terms: HoldTerms,
        hold: String,
    },
    /// Uses up the keys that its order claims, unpaid.
    Note,
    /// An issuer takes money from a frozen account.
    Seize {
        leg: Leg,
    },
}

/// What a hold keeps, for whom, and who decides until when.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct HoldTerms {
    legs: Vec<Leg>,
    resolver: String,
    /// A whole number. In a rejected order it may not fit in 63 bits.
    expiry: f64,
    /// The SHA-256 of a secret that a settlement must show.
    lock: Option<String>,
}

/// Whether a hold was open after the block at `height`.
#[derive(Deserialize, ToSchema)]
pub struct HoldStatus {
    id: String,
    open: bool,
    height: u64,
    timestamp: u64,
}

/// A wallet's book after the block at `height`.
#[derive(Deserialize, ToSchema)]
pub struct BookStatus {
    wallet: String,
    /// The hash of all its entries.
    head: String,
    /// How many entries it has.
    count: u64,
    height: u64,
    timestamp: u64,
}

/// `threshold` of the keys can do anything, and fewer can spend up to the daily limits.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Policy {
    keys: Vec<String>,
    threshold: u8,
    daily_limits: Vec<DailyLimit>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DailyLimit {
    currency: String,
    /// In minor units.
    amount: String,
}

/// One movement of money.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Leg {
    from: String,
    to: String,
    currency: String,
    /// In minor units.
    amount: String,
}

/// One of a wallet's settings, with its new value.
#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Setting {
    SigningKey(String),
    RecoveryKey(String),
    Consent(bool),
    Policy(Option<Policy>),
}

/// An account after the block at `height`.
#[derive(Deserialize, ToSchema)]
pub struct SignedBalance {
    wallet: String,
    currency: String,
    /// In minor units, reserves included.
    amount: String,
    /// How many applied transfers have had a leg from or to the account.
    count: u64,
    height: u64,
    timestamp: u64,
    /// The block's date, if that is not its timestamp.
    #[schema(nullable = false)]
    date: Option<u64>,
}

/// A wallet's settings after the block at `height`.
#[derive(Deserialize, ToSchema)]
pub struct SignedSettings {
    wallet: String,
    currency: String,
    signing_key: String,
    recovery_key: Option<String>,
    /// Whether it must sign the payments that credit it.
    consent: bool,
    /// The number that the next change by its signing key must carry.
    sequence: u64,
    /// The number that the next change by its recovery key must carry.
    recovery_sequence: u64,
    /// The part of the balance that is reserves, in minor units.
    locked: String,
    frozen: bool,
    /// How many freezes and thaws the account has had.
    freeze_sequence: u64,
    height: u64,
    timestamp: u64,
    /// What the account has in open holds, in minor units. That is not part of its balance.
    held: String,
    policy: Option<Policy>,
    /// How much of the policy's daily limit in this currency has been used.
    spent_today: String,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MerklePath {
    /// Bit i is set if sibling i goes on the left.
    left_sides: u64,
    /// Nearest to the leaf first.
    siblings: Vec<String>,
}

/// A block's results, signed by f+1 validators or tied to a seal or a handover.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CertifiedResults {
    statement: BlockResults,
    /// Who signed the statement, or the anchor's seal. Under a handover, nobody.
    signers: Vec<u16>,
    signature: String,
    anchor: Option<Anchor>,
}

/// Ties an old block's results to the results root of the seal. Without a seal, the root is in the
/// handover that began the proof's epoch.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Anchor {
    path: MerklePath,
    seal: Option<Seal>,
}

/// Fixes the state after one cut of the log, and all history and results up to it.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Seal {
    cut: u64,
    height: u64,
    checkpoint: String,
    history_root: String,
    results_root: String,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BlockResults {
    height: u64,
    block: String,
    timestamp: u64,
    /// The block's date, if that is not its timestamp.
    #[schema(nullable = false)]
    date: Option<u64>,
    first_position: u64,
    entry_count: u32,
    root: String,
    basis: Basis,
    /// The epoch in which this proof is given.
    epoch: u32,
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
    /// The epoch that the signature names, and in which `signer` is an index.
    epoch: u32,
    signer: u16,
    signature: String,
}

/// A handover, signed by a quorum of the committee that it ends.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CertifiedHandover {
    statement: Handover,
    signers: Vec<u16>,
    signature: String,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Handover {
    /// The epoch that begins.
    epoch: u32,
    last: LastBlock,
    /// `version`, `parameters`, `currencies` and `validators`, each as in the genesis file.
    #[schema(value_type = Object)]
    configuration: serde_json::Value,
    /// The root over the results of all blocks up to `last`. A committee of version 1 signed none.
    results_root: Option<String>,
}

/// The last block of the epoch that ends, and its results.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LastBlock {
    height: u64,
    block: String,
    timestamp: u64,
    /// The block's date, if that is not its timestamp.
    #[schema(nullable = false)]
    date: Option<u64>,
    first_position: u64,
    entry_count: u32,
    root: String,
}

/// How far a validator has come, in its own words.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NodeStatus {
    network: String,
    epoch: u32,
    /// The hash of the handover that began that epoch. Epoch 0 has none.
    handover: Option<String>,
    /// Its index in that epoch. One that is not a member gives an index outside the committee.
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
    /// Its release, and after a slash the newest protocol version of that: "0.1.0/7".
    release: String,
    /// By each member's index, the percentage of the last 100 blocks for which its vote came here in time.
    votes_in_time: std::collections::BTreeMap<String, u8>,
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
        (0..=255)
            .filter_map(real::Outcome::from_code)
            .for_each(|it| assert_describes::<Outcome>(&it));
        assert_describes::<SignedBalance>(&vectors["balance"]["certified"]["statement"]);
        assert_describes::<SignedSettings>(&vectors["settings"]["certified"]["statement"]);
        let holds = &vectors["holds"];
        assert_describes::<SignedSettings>(&holds["settings"][1]["certified"]["statement"]);
        assert_describes::<HoldStatus>(&holds["status"]["certified"]["statement"]);
        for order in [&vectors, holds].into_iter().flat_map(|it| it["orders"].as_array().unwrap()) {
            assert_describes::<Action>(&order["action"]);
            assert_describes::<Vec<Signatory>>(&order["signers"]);
        }
        let validator = ValidatorIndex(0);
        let share = real::Share { signer: validator, signature: Signature([0; 96]) };
        assert_describes::<Share>(&real::EpochShare { epoch: Default::default(), share });
        assert_describes::<NodeStatus>(&crate::NodeStatus {
            network: NetworkId([0; 16]),
            epoch: Default::default(),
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
            release: "0.1.0/7".into(),
            votes_in_time: [(validator, 100)].into(),
            handover: Some(Default::default()),
        });
    }
}
