//! Signatures that add up like BLS and cost nanoseconds.
//!
//! They catch every honest mistake (a wrong message, a wrong signer, a signer
//! counted twice) but anyone could forge them. Adversaries are trusted not to.

use std::sync::Arc;

use tidewater_protocol::{
    Claim, Committee, Digest, Ed25519Signature, Genesis, GenesisError, KeyProof, LinkSigner,
    Member, Signature, Signer, Transfer, TransferOrder, ValidatorIndex, ValidatorPublicKey,
    Verifier, WalletId,
};

/// The signer for one validator.
pub fn signer(index: ValidatorIndex) -> Arc<dyn Signer> {
    Arc::new(StandInSigner { index, key: usual_key(index) })
}

/// The signer and the public key of a validator that has chosen its key, which must not be zero.
pub(crate) fn chosen(index: ValidatorIndex, key: i64) -> (Arc<dyn Signer>, ValidatorPublicKey) {
    let key = key.cast_unsigned();
    (Arc::new(StandInSigner { index, key }), ValidatorPublicKey(to_signature(key).0))
}

/// The signer and the public key of a member's keys of some generation, whatever its index.
pub(crate) fn keys_of(
    member: u16,
    generation: u16,
    index: ValidatorIndex,
) -> (Arc<dyn Signer>, ValidatorPublicKey) {
    let key = usual_key(ValidatorIndex(member)) ^ (u64::from(generation) << 1);
    chosen(index, key.cast_signed())
}

pub(crate) fn prove_possession(key: ValidatorPublicKey, message: &[u8]) -> Signature {
    to_signature(checksum(&[&key.0, message].concat()))
}

fn is_good(proof: &KeyProof) -> bool {
    match proof {
        KeyProof::Ed25519(key, message, it) => it.0 == transfer_signature(*key, message),
        KeyProof::Possession(key, message, it) => *it == prove_possession(*key, message),
    }
}

/// Signs a transfer as `sender`.
pub fn sign_transfer(sender: WalletId, order: &TransferOrder) -> Transfer {
    let signed_bytes = order.signed_bytes(sender).expect("the memo fits");
    let signature = transfer_signature(sender, &signed_bytes);
    Transfer::assemble(signed_bytes, &signature).expect("the layout is sound")
}

/// The link key of a member. That of a guest signs nothing that counts.
pub fn link_signer(committee: &Committee, index: ValidatorIndex) -> Arc<dyn LinkSigner> {
    let member = committee.configuration().validators.get(index.as_usize());
    Arc::new(StandInLinkKey(member.map_or(wallet(0), |it| it.link_key.into())))
}

struct StandInLinkKey(WalletId);

impl LinkSigner for StandInLinkKey {
    fn sign_message(&self, message: &[u8]) -> Ed25519Signature {
        Ed25519Signature(transfer_signature(self.0, message))
    }
}

struct StandInSigner {
    index: ValidatorIndex,
    key: u64,
}

impl Signer for StandInSigner {
    fn index(&self) -> ValidatorIndex {
        self.index
    }

    fn sign_message(&self, message: &[u8]) -> Signature {
        to_signature(checksum(message).wrapping_mul(self.key))
    }
}

/// Checks stand-in signatures.
#[derive(Clone, Debug)]
pub struct StandInVerifier {
    keys: Vec<u64>,
}

impl StandInVerifier {
    /// For the validators of `genesis`. One whose public key is all zeros has the usual key.
    pub fn new(genesis: &Genesis) -> Self {
        Self::of(&genesis.validators)
    }

    /// For a later committee.
    pub fn of(members: &[Member]) -> Self {
        let keys = (0..).map(ValidatorIndex).zip(members).map(|(index, member)| {
            let chosen = from_signature(&Signature(member.public_key.0));
            chosen.filter(|&key| key != 0).unwrap_or_else(|| usual_key(index))
        });
        Self { keys: keys.collect() }
    }

    /// Like BLS, it refuses keys that add up to zero.
    fn joint_key(&self, claim: &Claim) -> Option<u64> {
        let mut keys = claim.signers.iter().map(|signer| self.keys.get(signer.as_usize()));
        keys.try_fold(0, |sum: u64, key| Some(sum.wrapping_add(*key?))).filter(|&sum| sum != 0)
    }
}

impl Verifier for StandInVerifier {
    fn for_members(&self, members: &[Member]) -> Result<Box<dyn Verifier>, GenesisError> {
        Ok(Box::new(Self::of(members)))
    }

    fn aggregate(&self, signatures: &[Signature]) -> Option<Signature> {
        let (first, rest) = signatures.split_first()?;
        let add = |sum: u64, signature| Some(sum.wrapping_add(from_signature(signature)?));
        rest.iter().try_fold(from_signature(first)?, add).map(to_signature)
    }

    fn verify(&self, claims: &[Claim]) -> bool {
        claims.iter().all(|claim| {
            let sign = |key| to_signature(checksum(&claim.message).wrapping_mul(key));
            self.joint_key(claim).map(sign) == Some(claim.signature)
        })
    }

    fn verify_key_proofs(&self, proofs: &[KeyProof]) -> bool {
        proofs.iter().all(is_good)
    }

    fn verify_transfers(&self, transfers: &[Transfer]) -> bool {
        transfers.iter().all(|transfer| {
            let bytes = transfer.signed_bytes();
            transfer
                .signatures()
                .all(|(by, signature)| signature == transfer_signature(by.key, bytes))
                && transfer.key_proofs().iter().all(is_good)
        })
    }
}

/// The wallet with this number. Nobody holds a real key for it.
pub fn wallet(number: u64) -> WalletId {
    WalletId(Digest::of("stand-in wallet", &number).0)
}

/// The signature of `key` on a transfer's signed bytes.
pub fn transfer_signature(key: WalletId, signed_bytes: &[u8]) -> [u8; 64] {
    let mut signature = [0; 64];
    signature[..8].copy_from_slice(&checksum(signed_bytes).to_le_bytes());
    signature[32..].copy_from_slice(&key.0);
    signature
}

fn usual_key(validator: ValidatorIndex) -> u64 {
    scramble(u64::from(validator.0) + 1) | 1
}

/// Odd, so that multiplying by it loses nothing.
fn checksum(bytes: &[u8]) -> u64 {
    let (words, rest) = bytes.as_chunks::<8>();
    let words = words.iter().map(|word| u64::from_le_bytes(*word));
    let all = words.chain(rest.iter().map(|&byte| u64::from(byte)));
    all.fold(bytes.len() as u64, |state, word| scramble(state ^ word)) | 1
}

fn scramble(word: u64) -> u64 {
    let product = u128::from(word ^ 0x2545_f491_4f6c_dd1d) * 0x9e37_79b9_7f4a_7c15;
    (product >> 64) as u64 ^ product as u64
}

fn to_signature(value: u64) -> Signature {
    let mut bytes = [0; 96];
    bytes[..8].copy_from_slice(&value.to_le_bytes());
    Signature(bytes)
}

fn from_signature(signature: &Signature) -> Option<u64> {
    let (value, padding) = signature.0.split_first_chunk()?;
    (padding == [0; 88]).then_some(u64::from_le_bytes(*value))
}
