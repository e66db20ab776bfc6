//! A real BLS key whose secret a liar has chosen, where an honest validator derives it from a seed.

use std::sync::Arc;

use blst::min_sig::SecretKey;
use tidewater_protocol::{Member, Signature, Signer, ValidatorIndex, ValidatorPublicKey};

/// The order of the BLS12-381 group: its high and its low 128 bits.
const ORDER: (u128, u128) =
    (0x73ed_a753_299d_7d48_3339_d808_09a1_d805, 0x53bd_a402_fffe_5bfe_ffff_ffff_0000_0001);

struct ChosenKey(ValidatorIndex, SecretKey);

impl Signer for ChosenKey {
    fn index(&self) -> ValidatorIndex {
        self.0
    }

    fn sign_message(&self, message: &[u8]) -> Signature {
        let suite = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
        Signature(self.1.sign(message, suite, &[]).serialize())
    }
}

/// Gives `member` the key `secret`, with a true proof of possession, and returns its signer.
pub(crate) fn register(index: ValidatorIndex, secret: i64, member: &mut Member) -> Arc<dyn Signer> {
    let size = u128::from(secret.unsigned_abs());
    let (high, low) = if secret < 0 { (ORDER.0, ORDER.1 - size) } else { (0, size) };
    let bytes = [high.to_be_bytes(), low.to_be_bytes()].concat();
    let key = SecretKey::from_bytes(&bytes).expect("the secret is not zero");
    member.public_key = ValidatorPublicKey(key.sk_to_pk().compress());
    let suite = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
    member.proof_of_possession = Signature(key.sign(&member.public_key.0, suite, &[]).serialize());
    Arc::new(ChosenKey(index, key))
}
