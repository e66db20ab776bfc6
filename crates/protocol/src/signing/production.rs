//! The real cryptography: BLS12-381 for validators, with signatures in G1 and
//! proofs of possession, and Ed25519 under the ZIP-215 rules for wallets.

use std::ops::Deref;
use std::sync::{Arc, LazyLock};

use blst::min_sig::{self as bls, AggregatePublicKey, AggregateSignature};
use blst::{BLST_ERROR, Pairing, blst_p2_affine, blst_scalar};
use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing as ed25519;
use commonware_parallel::Sequential;
use tidewater_ed25519::{Hint, SignedMessage};

use crate::codec::byte_string;
use crate::{
    Batch, Claim, GenesisError, KeyProof, Member, Signature, Signer, SignerSet, Transfer,
    ValidatorIndex, Verifier,
};

const SIGNATURE_SUITE: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_SUITE: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

/// A forged claim passes a joint check with a chance of 2^-63.
const WEIGHT_BITS: usize = 64;

/// Up to this many signatures are cheaper to check one by one than as a batch.
const MAX_SIGNATURES_ALONE: usize = 4;
/// Fewer than this do not repay the higher fixed cost of our own batch verifier.
const MIN_SIGNATURES_IN_BULK: usize = 12;

byte_string! {
    /// A validator's BLS public key: a compressed point of G2.
    ValidatorPublicKey, 96
}

impl ValidatorPublicKey {
    /// The key as a point, if it is a sound one and `proof` shows that its secret is known.
    fn proven_by(&self, message: &[u8], proof: &Signature) -> Option<bls::PublicKey> {
        let key = bls::PublicKey::key_validate(&self.0).ok()?;
        let verdict = point(proof)?.verify(true, message, POSSESSION_SUITE, &[], &key, false);
        (verdict == BLST_ERROR::BLST_SUCCESS).then_some(key)
    }
}

/// A validator's BLS secret key.
#[derive(Clone)]
pub struct ValidatorKey(bls::SecretKey);

impl ValidatorKey {
    /// The key for a secret seed.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(bls::SecretKey::key_gen(seed, &[]).expect("the seed is long enough"))
    }

    /// What genesis lists.
    pub fn public_key(&self) -> ValidatorPublicKey {
        ValidatorPublicKey(self.0.sk_to_pk().compress())
    }

    /// Proof for genesis that the owner of the public key knows its secret.
    pub fn proof_of_possession(&self) -> Signature {
        self.prove_possession(&self.public_key().0)
    }

    /// The same proof over a message that contains the public key, and says more.
    pub fn prove_possession(&self, message: &[u8]) -> Signature {
        Signature(self.0.sign(message, POSSESSION_SUITE, &[]).serialize())
    }

    /// Signs as the validator at `index`.
    pub fn into_signer(self, index: ValidatorIndex) -> std::sync::Arc<dyn Signer> {
        std::sync::Arc::new(ProductionSigner { key: self, index })
    }
}

struct ProductionSigner {
    key: ValidatorKey,
    index: ValidatorIndex,
}

impl Signer for ProductionSigner {
    fn index(&self) -> ValidatorIndex {
        self.index
    }

    fn sign_message(&self, message: &[u8]) -> Signature {
        Signature(self.key.0.sign(message, SIGNATURE_SUITE, &[]).serialize())
    }
}

/// Checks real signatures.
pub struct ProductionVerifier {
    /// One for each byte of a signer bitmap.
    groups: Vec<Arc<KeyGroup>>,
}

/// The keys of eight members.
struct KeyGroup {
    keys: Vec<ValidatorPublicKey>,
    /// For each value of the byte but zero, the sum of those signers' keys: 13 additions for a
    /// certificate instead of 67.
    sums: Vec<AggregatePublicKey>,
}

impl ProductionVerifier {
    /// Checks each member's key and proof of possession.
    pub fn new(members: &[Member]) -> Result<Self, GenesisError> {
        Self::with_keys(members, &[], |member| {
            member.public_key.proven_by(&member.public_key.0, &member.proof_of_possession)
        })
    }

    /// Shares the groups in `before` whose keys are the same, as most are in the next committee.
    fn with_keys(
        members: &[Member],
        before: &[Arc<KeyGroup>],
        key_of: impl Fn(&Member) -> Option<bls::PublicKey>,
    ) -> Result<Self, GenesisError> {
        let proven_key = |member: &Member| {
            key_of(member).ok_or_else(|| {
                GenesisError::Invalid(format!(
                    "{} has not proven that it holds its key",
                    member.name
                ))
            })
        };
        let group = |(place, members): (usize, &[Member])| {
            let keys: Vec<_> = members.iter().map(|member| member.public_key).collect();
            if let Some(same) = before.get(place).filter(|it| it.keys == keys) {
                return Ok(same.clone());
            }
            let points = members.iter().map(proven_key).collect::<Result<Vec<_>, _>>()?;
            Ok(Arc::new(KeyGroup { keys, sums: sums_of_subsets(&points) }))
        };
        Ok(Self {
            groups: members
                .chunks(8)
                .enumerate()
                .map(group)
                .collect::<Result<_, GenesisError>>()?,
        })
    }

    fn joint_key(&self, signers: &SignerSet) -> Option<bls::PublicKey> {
        let mut parts = (signers.bitmap().iter().enumerate())
            .filter(|&(_, &bits)| bits != 0)
            .map(|(byte, &bits)| self.groups.get(byte)?.sums.get(usize::from(bits) - 1));
        let mut sum = *parts.next()??;
        for part in parts {
            sum.add_aggregate(part?);
        }
        Some(sum.to_public_key())
    }

    fn verify_claims(&self, claims: &[Claim]) -> Option<bool> {
        let keys: Vec<_> =
            claims.iter().map(|claim| self.joint_key(&claim.signers)).collect::<Option<_>>()?;
        let signatures: Vec<_> =
            claims.iter().map(|claim| point(&claim.signature)).collect::<Option<_>>()?;
        let messages: Vec<_> = claims.iter().map(|claim| claim.message.as_slice()).collect();
        if let ([key], [signature], [message]) = (&keys[..], &signatures[..], &messages[..]) {
            // One claim cannot be offset by another, so it needs no weight.
            return Some(verify_alone(key, message, signature));
        }
        let weights: Vec<_> = claims.iter().map(|_| random_weight()).collect();
        let verdict = bls::Signature::verify_multiple_aggregate_signatures(
            &messages,
            SIGNATURE_SUITE,
            &keys.iter().collect::<Vec<_>>(),
            false,
            &signatures.iter().collect::<Vec<_>>(),
            true,
            &weights,
            WEIGHT_BITS,
        );
        Some(verdict == BLST_ERROR::BLST_SUCCESS)
    }
}

impl Verifier for ProductionVerifier {
    fn for_members(&self, members: &[Member]) -> Result<Box<dyn Verifier>, GenesisError> {
        let key_of = |member: &Member| bls::PublicKey::key_validate(&member.public_key.0).ok();
        Ok(Box::new(Self::with_keys(members, &self.groups, key_of)?))
    }

    fn aggregate(&self, signatures: &[Signature]) -> Option<Signature> {
        let (first, rest) = signatures.split_first()?;
        let mut sum = AggregateSignature::from_signature(&point(first)?);
        for signature in rest {
            sum.add_signature(&point(signature)?, false).ok()?;
        }
        Some(Signature(sum.to_signature().serialize()))
    }

    fn verify(&self, claims: &[Claim]) -> bool {
        claims.is_empty() || self.verify_claims(claims) == Some(true)
    }

    fn verify_transfers(&self, transfers: &[Transfer]) -> bool {
        let mut messages = Vec::with_capacity(transfers.len());
        messages.extend(transfers.iter().flat_map(signed_messages));
        verify_ed25519(&messages, &[])
            && transfers.iter().all(|it| !it.governs() || verify_key_proofs(&it.key_proofs()))
    }

    fn verify_batches(&self, batches: &[&Batch]) -> bool {
        let views: Vec<_> = batches.iter().map(|batch| Vec::from_iter(batch.views())).collect();
        let count = views.iter().map(Vec::len).sum();
        let (mut messages, mut hints) = (Vec::with_capacity(count), Vec::with_capacity(count));
        for (batch, transfers) in batches.iter().zip(&views) {
            batch.warm();
            transfers.iter().for_each(|transfer| messages.extend(signed_messages(transfer)));
            hints.extend(batch.hints().as_chunks().0.iter().map(Some));
            hints.resize(messages.len(), None);
        }
        let mut governing = batches.iter().filter(|it| it.governs()).flat_map(|it| it.views());
        verify_ed25519(&messages, &hints) && governing.all(|it| verify_key_proofs(&it.key_proofs()))
    }
}

/// Whether e(hash, key) · e(signature, −generator) = 1. The library's `verify` compares two pairings
/// instead, which then share no squarings.
fn verify_alone(key: &bls::PublicKey, message: &[u8], signature: &bls::Signature) -> bool {
    static NEGATED_GENERATOR: LazyLock<blst_p2_affine> = LazyLock::new(|| {
        const SIGN_BIT: u8 = 0x20;
        let one: [u8; 32] = std::array::from_fn(|place| (place == 31).into());
        let mut bytes =
            bls::SecretKey::from_bytes(&one).expect("it is a key").sk_to_pk().compress();
        bytes[0] ^= SIGN_BIT;
        bls::PublicKey::uncompress(&bytes).expect("a point has a negative").into()
    });
    let (mut pairing, key) = (Pairing::new(true, SIGNATURE_SUITE), blst_p2_affine::from(*key));
    // These refuse a signature outside the group, and a signature or a key at infinity.
    if signature.validate(true).is_err()
        || pairing.aggregate(&key, false, &(), false, message, &[]) != BLST_ERROR::BLST_SUCCESS
    {
        return false;
    }
    pairing.raw_aggregate(&NEGATED_GENERATOR, signature.into());
    pairing.commit();
    pairing.finalverify(None)
}

fn verify_ed25519(messages: &[SignedMessage], hints: &[Option<&Hint>]) -> bool {
    bulk_verifier(messages)
        .map_or_else(|| verify_by_library(messages), |it| it.verify_with_hints(messages, hints))
}

fn bulk_verifier(messages: &[SignedMessage]) -> Option<tidewater_ed25519::BatchVerifier> {
    let fastest = tidewater_ed25519::BatchVerifier::available().next();
    fastest.filter(|_| messages.len() >= MIN_SIGNATURES_IN_BULK)
}

/// There are none for so few signatures that a checker would not use them.
pub(crate) fn make_hints(transfers: &[Transfer<&[u8]>], room_bytes: usize) -> Vec<u8> {
    let messages = transfers.iter().flat_map(signed_messages).take(room_bytes / size_of::<Hint>());
    let messages: Vec<_> = messages.collect();
    bulk_verifier(&messages).map_or_else(Vec::new, |it| it.hints(&messages).into_flattened())
}

/// Whether all of these real signatures are good. The cheap ones are checked first.
pub fn verify_key_proofs(proofs: &[KeyProof]) -> bool {
    let (mut messages, mut possessions) = (Vec::new(), Vec::new());
    for proof in proofs {
        match proof {
            KeyProof::Ed25519(key, message, signature) => {
                messages.push(SignedMessage { key: key.0, signature: signature.0, message });
            }
            KeyProof::Possession(key, message, proof) => possessions.push((key, message, proof)),
        }
    }
    (messages.is_empty() || verify_ed25519(&messages, &[]))
        && possessions.iter().all(|(key, message, proof)| key.proven_by(message, proof).is_some())
}

fn signed_messages<B: Deref<Target = [u8]>>(
    transfer: &Transfer<B>,
) -> impl Iterator<Item = SignedMessage<'_>> {
    let message = transfer.signed_bytes();
    transfer.signatures().map(move |(signer, signature)| SignedMessage {
        key: signer.key.0,
        signature,
        message,
    })
}

/// The same verdict, on any processor.
fn verify_by_library(messages: &[SignedMessage]) -> bool {
    let parts: Vec<_> = messages.iter().map(SignedParts::of).collect();
    if parts.len() <= MAX_SIGNATURES_ALONE {
        return parts.iter().all(|it| it.key.verify(it.namespace, it.message, &it.signature));
    }
    ed25519::VerifyingKey::verify_batch(
        &mut rand::rng(),
        &parts,
        |_, SignedParts { key, signature, namespace, message }| BatchEntry {
            namespace,
            message,
            public_key: key,
            signature,
        },
        &Sequential,
    )
}

/// A signed message as the Ed25519 library wants it.
struct SignedParts<'a> {
    key: ed25519::VerifyingKey,
    signature: ed25519::Signature,
    namespace: &'a [u8],
    message: &'a [u8],
}

impl<'a> SignedParts<'a> {
    fn of(&SignedMessage { key, signature, message }: &SignedMessage<'a>) -> Self {
        let (namespace, message) = Transfer::split_namespace(message);
        Self {
            key: DecodeExt::decode(Copying(&key)).expect("any 32 bytes decode"),
            signature: DecodeExt::decode(Copying(&signature)).expect("any 64 bytes decode"),
            namespace,
            message,
        }
    }
}

/// The sums of all non-empty subsets of `keys`. Subset `bits` is at `bits - 1`.
fn sums_of_subsets(keys: &[bls::PublicKey]) -> Vec<AggregatePublicKey> {
    let mut sums: Vec<AggregatePublicKey> = Vec::new();
    for key in keys.iter().map(AggregatePublicKey::from_public_key) {
        let without_key = sums.len();
        sums.push(key);
        sums.extend_from_within(..without_key);
        sums[without_key + 1..].iter_mut().for_each(|sum| sum.add_aggregate(&key));
    }
    sums
}

/// Reads a point of the curve. Only the uncompressed form is taken, so each
/// signature has one spelling and a recovery ticket cannot be redrawn.
fn point(signature: &Signature) -> Option<bls::Signature> {
    const FLAG_BITS: u8 = 0xe0;
    (signature.0[0] & FLAG_BITS == 0).then(|| bls::Signature::deserialize(&signature.0).ok())?
}

fn random_weight() -> blst_scalar {
    let mut weight = blst_scalar::default();
    weight.b[..8].copy_from_slice(&(rand::random::<u64>() | 1).to_le_bytes());
    weight
}
