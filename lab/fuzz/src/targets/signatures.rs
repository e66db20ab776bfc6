//! Client signatures, judged by every verifier that a validator may use and by ed25519-consensus.
//!
//! Validators that disagree on one signature would ban each other. Random bytes are never a valid
//! signature, so an input is a recipe: the fuzzer signs, with keys and nonces of odd kinds.

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_consensus::VerificationKey;
use sha2::{Digest, Sha512};
use tidewater_ed25519::{BatchVerifier, SignedMessage};
use tidewater_protocol::{Transfer, TransferOrder, WalletId, codec};

use super::proofs::NETWORK;

/// Several vectors' worth, and beyond the size at which the last verifier takes over.
const MOST_TRANSFERS: usize = 40;

#[derive(BorshSerialize, BorshDeserialize)]
struct Recipe {
    key: Point,
    r: Point,
    memo_bytes: u16,
    /// A place in the signature, and the bits to flip there.
    damage: Option<(u8, u8)>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
enum Point {
    /// A multiple of the base point, plus a point of small order.
    Known {
        factor: u8,
        torsion: u8,
    },
    /// One of the 256 highest values of y, of which 19 are p or more.
    NearModulus {
        lowest_byte: u8,
        is_negative: bool,
    },
    Any([u8; 32]),
}

impl Point {
    /// Its encoding, and the secret to sign with. Zero is right for every point of small order.
    fn open(self) -> ([u8; 32], Scalar) {
        match self {
            Self::Known { factor, torsion } => {
                let secret = Scalar::from(factor) * Scalar::from_bytes_mod_order([0x5a; 32]);
                let torsion = EIGHT_TORSION[usize::from(torsion % 8)];
                ((EdwardsPoint::mul_base(&secret) + torsion).compress().0, secret)
            }
            Self::NearModulus { lowest_byte, is_negative } => {
                let mut bytes = [0xff; 32];
                (bytes[0], bytes[31]) = (lowest_byte, if is_negative { 0xff } else { 0x7f });
                (bytes, Scalar::ZERO)
            }
            Self::Any(bytes) => (bytes, Scalar::ZERO),
        }
    }
}

impl Recipe {
    fn sign(&self) -> Transfer {
        let ((key, secret), (r, nonce)) = (self.key.open(), self.r.open());
        let memo = vec![0; usize::from(self.memo_bytes) % (Transfer::MAX_MEMO_BYTES + 1)];
        let order = TransferOrder { memo, ..NETWORK.order(1, 1) };
        let message = order.signed_bytes(WalletId(key)).expect("the memo fits");
        let hash = Sha512::digest([&r[..], &key, &message].concat());
        let s = nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * secret;
        let mut signature = [r, s.to_bytes()].concat();
        if let Some((place, bits)) = self.damage {
            signature[usize::from(place % 64)] ^= bits;
        }
        Transfer::assemble(message, &signature).expect("the layout is sound")
    }
}

pub fn examples() -> Vec<Vec<u8>> {
    let recipe = |number: u8| {
        let usual = |factor| Point::Known { factor, torsion: number };
        let zero_respelled = Point::NearModulus { lowest_byte: 0xed, is_negative: number > 20 };
        let (key, r) = match number % 7 {
            3 => (usual(number), zero_respelled),
            4 => (zero_respelled, usual(number)),
            5 => (usual(number), Point::Any([0; 32])),
            _ => (usual(number % 3), usual(!number)),
        };
        Recipe { key, r, memo_bytes: u16::from(number) * 13, damage: Some((number * 5, 0)) }
    };
    let batch = |count| codec::encode(&(0..count).map(recipe).collect::<Vec<_>>());
    [1, 4, 7, 12, 33].map(batch).into()
}

pub fn run(input: &[u8]) -> bool {
    let Ok(recipes) = codec::decode::<Vec<Recipe>>(input) else { return false };
    let transfers: Vec<_> = recipes.iter().take(MOST_TRANSFERS).map(Recipe::sign).collect();
    let (good, bad): (Vec<_>, Vec<_>) = transfers.iter().cloned().partition(is_valid_by_reference);
    assert_verdict(&transfers, bad.is_empty());
    assert_verdict(&good, true);
    bad.chunks(1).for_each(|alone| assert_verdict(alone, false));
    true
}

fn is_valid_by_reference(transfer: &Transfer) -> bool {
    VerificationKey::try_from(transfer.sender().0)
        .and_then(|key| key.verify(&transfer.signature().into(), transfer.signed_bytes()))
        .is_ok()
}

fn assert_verdict(transfers: &[Transfer], expected: bool) {
    assert_eq!(NETWORK.committee.verifier().verify_transfers(transfers), expected);
    let batch: Vec<_> = transfers.iter().map(signed_message).collect();
    for verifier in BatchVerifier::available() {
        assert_eq!(verifier.verify(&batch), expected, "{verifier:?}");
    }
}

fn signed_message(transfer: &Transfer) -> SignedMessage<'_> {
    let (key, signature) = (transfer.sender().0, transfer.signature());
    SignedMessage { key, signature, message: transfer.signed_bytes() }
}
