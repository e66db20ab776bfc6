//! The saved receipts of networks of format 2, which cannot be upgraded.

use borsh::BorshSerialize;
use serde::Deserialize;
use tidewater_protocol::{
    BlockResults, Certified, Claim, Currency, Digest, Epoch, Inclusion, Kind, LinkKey, LogEntry,
    Member, MerklePath, Outcome, Position, ProductionVerifier, ReceiptError, Signature,
    SignatureError, TransferId, ValidatorPublicKey, Verifier, codec,
};

/// The genesis of such a network. It has no governance keys, so nobody can amend it.
#[derive(Deserialize, BorshSerialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    name: String,
    parameters: Parameters,
    currencies: Vec<CurrencyRules>,
    opening_balances: Digest,
    validators: Vec<Validator>,
}

#[derive(Deserialize, BorshSerialize)]
#[serde(deny_unknown_fields)]
struct Parameters {
    max_deadline_ahead_ms: u32,
    max_clock_skew_ms: u32,
    max_batch_lifetime_ms: u32,
    max_batch_bytes: u32,
    max_block_certificates: u32,
    author_rate_bytes_per_s: u64,
    author_window_bytes: u64,
    author_window_batches: u32,
}

#[derive(Deserialize, BorshSerialize)]
struct CurrencyRules {
    currency: Currency,
    #[serde(with = "hex")]
    issuer: [u8; 32],
    minimum_first_credit: u64,
}

#[derive(Clone, Deserialize, BorshSerialize)]
struct Validator {
    name: String,
    region: String,
    public_key: ValidatorPublicKey,
    proof_of_possession: Signature,
    link_key: LinkKey,
    peer_address: String,
    client_url: String,
}

/// A receipt as that build's command saved it.
#[derive(Deserialize)]
pub struct SavedReceipt {
    receipt: Receipt,
}

#[derive(Deserialize)]
struct Receipt {
    inclusion: OldInclusion,
    results: Certified<BlockResults>,
}

#[derive(Deserialize)]
struct OldInclusion {
    entry: OldEntry,
    path: MerklePath,
}

#[derive(Deserialize)]
struct OldEntry {
    id: TransferId,
    position: Position,
    outcome: OldOutcome,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum OldOutcome {
    Applied,
    Rejected(OldRejection),
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum OldRejection {
    InsufficientFunds = 1,
    Overflow = 2,
    BelowMinimumFirstCredit = 3,
}

impl Genesis {
    /// Gives the entry that f+1 of its validators have signed for.
    pub fn verify(&self, saved: SavedReceipt) -> Result<LogEntry, ReceiptError> {
        let Receipt { inclusion: OldInclusion { entry, path }, results } = saved.receipt;
        let code = if let OldOutcome::Rejected(reason) = entry.outcome { reason as u8 } else { 0 };
        let outcome = Outcome::from_code(code).ok_or(ReceiptError::UnknownOutcome)?;
        let entry = LogEntry { id: entry.id, position: entry.position, outcome };
        Inclusion { entry, path }.check(&results.statement)?;

        let hash = Digest::sha256(&codec::encode(&("tidewater genesis", self)));
        let signed = codec::encode(&(Epoch(0), Kind::Results, results.statement));
        let Certified { signers, signature, .. } = results;
        let are_enough = 3 * signers.len() >= self.validators.len();
        let claim = Claim { signers, message: [&hash.0[..16], &signed].concat(), signature };
        let members: Vec<_> = self.validators.iter().cloned().map(Member::from).collect();
        let is_signed = ProductionVerifier::new(&members).is_ok_and(|it| it.verify(&[claim]));
        if are_enough && is_signed { Ok(entry) } else { Err(SignatureError::Invalid.into()) }
    }
}

impl From<Validator> for Member {
    fn from(old: Validator) -> Self {
        Self {
            name: old.name,
            region: old.region,
            public_key: old.public_key,
            proof_of_possession: old.proof_of_possession,
            link_key: old.link_key,
            peer_address: old.peer_address,
            client_url: old.client_url,
            // A verifier does not look at it.
            governance_key: old.link_key.into(),
        }
    }
}
