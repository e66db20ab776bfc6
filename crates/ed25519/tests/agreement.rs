//! Every verdict is held against ed25519-consensus, which defines ZIP-215 and shares no code with us.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_consensus::{SigningKey, VerificationKey};
use rand::RngExt;
use rand::seq::IndexedMutRandom;
use sha2::{Digest, Sha512};
use tidewater_ed25519::{BatchVerifier, Hint, SignedMessage};

static TEXT: [u8; 5000] = [b'x'; 5000];

fn signed_by(seed: [u8; 32]) -> SignedMessage<'static> {
    let (key, message) = (SigningKey::from(seed), &TEXT[..rand::random_range(0..TEXT.len())]);
    let signature = key.sign(message).to_bytes();
    SignedMessage { key: key.verification_key().to_bytes(), signature, message }
}

/// Honest signatures, a third of them by one of four keys.
fn honest(count: usize) -> Vec<SignedMessage<'static>> {
    let seed = |n: usize| if n.is_multiple_of(3) { [n as u8 % 4; 32] } else { rand::random() };
    (0..count).map(seed).map(signed_by).collect()
}

fn assert_verdict(batch: &[SignedMessage], expected: bool) {
    for verifier in BatchVerifier::available() {
        assert_eq!(verifier.verify(batch), expected, "{verifier:?}, {} signatures", batch.len());
        let mut hints = verifier.hints(batch);
        for spoil in [|_: &mut _| {}, negate, spell_with_p_added, |it: &mut _| *it = rand::random()]
        {
            if let Some(hint) = hints.choose_mut(&mut rand::rng()) {
                hint.as_chunks_mut().0.iter_mut().for_each(spoil);
            }
            let count = batch.len() - rand::random_range(0..=batch.len().min(1));
            let hints: Vec<Option<&Hint>> = hints.iter().take(count).map(Some).collect();
            assert_eq!(verifier.verify_with_hints(batch, &hints), expected, "{verifier:?}, hinted");
        }
    }
}

/// p − x, which is the other true hint.
fn negate(x: &mut [u8; 32]) {
    let [low, high] = bytemuck::cast::<_, [[u8; 16]; 2]>(*x).map(u128::from_le_bytes);
    let (low, borrows) = (u128::MAX - 18).overflowing_sub(low);
    *x =
        bytemuck::cast([low, (u128::MAX >> 1) - high - u128::from(borrows)].map(u128::to_le_bytes));
}

/// x + p, which is read as x if it fits in 255 bits, and is a false hint otherwise.
fn spell_with_p_added(x: &mut [u8; 32]) {
    let [low, high] = bytemuck::cast::<_, [[u8; 16]; 2]>(*x).map(u128::from_le_bytes);
    let (low, carries) = (u128::MAX - 18).overflowing_add(low);
    *x =
        bytemuck::cast([low, (u128::MAX >> 1) + high + u128::from(carries)].map(u128::to_le_bytes));
}

/// Judges a signature alone and somewhere in `company`, and returns the verdict that all share.
fn agreed_verdict(signed: SignedMessage<'static>, company: &[SignedMessage<'static>]) -> bool {
    let reference = VerificationKey::try_from(signed.key)
        .and_then(|key| key.verify(&signed.signature.into(), signed.message))
        .is_ok();
    let mut batch = company.to_vec();
    batch.insert(rand::random_range(0..=company.len()), signed);
    assert_verdict(&[signed], reference);
    assert_verdict(&batch, reference);
    reference
}

fn join(r: [u8; 32], s: [u8; 32]) -> [u8; 64] {
    bytemuck::cast([r, s])
}

fn with_s_plus(mut signed: SignedMessage<'static>, addend: Scalar) -> SignedMessage<'static> {
    let [r, s] = bytemuck::cast(signed.signature);
    signed.signature = join(r, (Scalar::from_bytes_mod_order(s) + addend).to_bytes());
    signed
}

/// Every y from 0 to 18, spelled both ways and with both signs, and the points of small order.
fn odd_encodings() -> Vec<[u8; 32]> {
    let spell = |first: u8, middle: u8, last: u8| {
        std::array::from_fn(|at| [first, middle, last][usize::from(at > 0) + usize::from(at == 31)])
    };
    let small = (0..19).flat_map(|y| [spell(y, 0, 0), spell(0xed + y, 0xff, 0x7f)]);
    let all = small.chain(EIGHT_TORSION.map(|point| point.compress().0));
    let with_other_sign = |mut bytes: [u8; 32]| {
        bytes[31] ^= 0x80;
        bytes
    };
    all.flat_map(|bytes| [bytes, with_other_sign(bytes)]).collect()
}

#[test]
#[cfg(target_arch = "x86_64")]
fn a_processor_with_avx2_has_a_verifier() {
    assert_eq!(BatchVerifier::available().count() > 0, is_x86_feature_detected!("avx2"));
}

#[test]
fn batches_of_every_shape_pass_until_one_signature_is_off_by_one() {
    let all = honest(6_000);
    assert_verdict(&[], true);
    for count in (1..=70).chain([100, 190, 255, 256, 257, 500, 1_000, 2_500, 6_000]) {
        let mut batch = all[..count].to_vec();
        assert_verdict(&batch, true);
        let victim = rand::random_range(0..count);
        batch[victim] = with_s_plus(batch[victim], Scalar::ONE);
        assert_verdict(&batch, false);
    }
}

#[test]
fn no_place_in_a_batch_goes_unchecked() {
    let good = honest(67);
    for victim in 0..good.len() {
        let mut batch = good.clone();
        batch[victim].message = b"not what was signed";
        assert_verdict(&batch, false);
    }
}

#[test]
fn any_flipped_bit_of_a_key_or_signature_is_refused() {
    let (good, company) = (signed_by(rand::random()), honest(10));
    for bit in 0..96 * 8 {
        let mut bad = good;
        *bad.key.iter_mut().chain(&mut bad.signature).nth(bit / 8).unwrap() ^= 1 << (bit % 8);
        assert!(!agreed_verdict(bad, &company));
    }
}

#[test]
fn two_faults_do_not_cancel_even_under_one_key() {
    let signed = signed_by([1; 32]);
    assert_verdict(&[with_s_plus(signed, Scalar::ONE), with_s_plus(signed, -Scalar::ONE)], false);
    assert_verdict(&[signed; 300], true);
}

#[test]
fn s_must_be_below_the_order_of_the_group() {
    let mut signed = signed_by(rand::random());
    let (order_less_one, mut carry) = ((-Scalar::ONE).to_bytes(), true);
    for (byte, addend) in signed.signature[32..].iter_mut().zip(order_less_one) {
        (*byte, carry) = byte.carrying_add(addend, carry);
    }
    assert!(!agreed_verdict(signed, &honest(10)));
}

/// With a key of small order any s can be made to fit, even those that no honest signer meets.
#[test]
fn the_largest_s_is_taken_and_the_next_is_not() {
    let (key, largest) = (EIGHT_TORSION[0].compress().0, -Scalar::ONE);
    let signature = join(EdwardsPoint::mul_base(&largest).compress().0, largest.to_bytes());
    assert!(agreed_verdict(SignedMessage { key, signature, message: b"" }, &honest(10)));
    let mut order = largest.to_bytes();
    order[0] += 1;
    let signature = join(key, order);
    assert!(!agreed_verdict(SignedMessage { key, signature, message: b"" }, &honest(10)));
}

#[test]
fn small_orders_and_unusual_spellings_get_the_reference_verdict() {
    let (encodings, company) = (odd_encodings(), honest(3));
    let mut accepted = std::collections::BTreeSet::new();
    for (&key, &r) in encodings.iter().flat_map(|key| encodings.iter().map(move |r| (key, r))) {
        let signed = SignedMessage { key, signature: join(r, [0; 32]), message: b"Zcash" };
        if agreed_verdict(signed, &company) {
            accepted.insert((key, r));
        }
    }
    assert_eq!(accepted.len(), 196, "the test vectors of ZIP-215");
}

#[test]
fn a_part_of_small_order_in_the_key_or_in_r_is_ignored() {
    let (mut random, company) = (rand::rng(), honest(10));
    for (key_part, r_part) in EIGHT_TORSION.iter().flat_map(|a| EIGHT_TORSION.map(|r| (a, r))) {
        let [secret, nonce] = [(); 2].map(|()| Scalar::from_bytes_mod_order(random.random()));
        let key = (EdwardsPoint::mul_base(&secret) + key_part).compress().0;
        let r = (EdwardsPoint::mul_base(&nonce) + r_part).compress().0;
        let hash = Scalar::from_bytes_mod_order_wide(&Sha512::digest(join(r, key)).into());
        let signature = join(r, (nonce + hash * secret).to_bytes());
        let signed = SignedMessage { key, signature, message: b"" };
        assert!(agreed_verdict(signed, &company));
        assert!(!agreed_verdict(with_s_plus(signed, Scalar::ONE), &company));
    }
}

/// The vectors of ZIP-215 have s = 0 and pass whatever the hash is. These are the kinds in
/// "Taming the many EdDSAs" that do not: one point is ordinary, so the hash counts.
#[test]
fn an_unusual_spelling_of_r_is_hashed_as_it_was_sent() {
    let (secret, company) = (Scalar::from_bytes_mod_order(rand::random()), honest(10));
    let key = (EdwardsPoint::mul_base(&secret) + EIGHT_TORSION[1]).compress().0;
    let mut respelled = std::collections::BTreeSet::new();
    for r in odd_encodings() {
        let point = CompressedEdwardsY(r).decompress().filter(EdwardsPoint::is_small_order);
        let Some(usual) = point.map(|it| it.compress().0).filter(|&it| it != r) else { continue };
        let verdict_when_hashing = |hashed| {
            let hash = Scalar::from_bytes_mod_order_wide(&Sha512::digest(join(hashed, key)).into());
            let signature = join(r, (hash * secret).to_bytes());
            agreed_verdict(SignedMessage { key, signature, message: b"" }, &company)
        };
        assert_eq!([r, usual].map(verdict_when_hashing), [true, false]);
        respelled.insert(r);
    }
    assert_eq!(respelled.len(), 6);
}

/// Hashes are made side by side, and SHA-512 pads to blocks of 128 bytes.
#[test]
fn messages_of_every_length_are_hashed_to_their_last_byte() {
    let key = SigningKey::from([3; 32]);
    let sign = |message| SignedMessage {
        key: key.verification_key().to_bytes(),
        signature: key.sign(message).to_bytes(),
        message,
    };
    let all: Vec<_> = (0..400).map(|length| sign(&TEXT[..length])).collect();
    for batch in all.windows(9) {
        assert_verdict(batch, true);
        let longer = SignedMessage { message: batch[1].message, ..batch[0] };
        assert_verdict(&[&[longer], &batch[1..]].concat(), false);
    }
}
