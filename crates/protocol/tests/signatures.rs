//! Certificates with real BLS keys: what must pass, and the forgeries that must not.

use std::collections::BTreeSet;

use proptest::prelude::*;
use tidewater_protocol::{
    BlockDigest, BlockRef, Certified, Claim, CommitVote, Height, Round, Share, Signature,
    SignatureError, Signed, SignerSet, Tally, Timestamp, ValidatorIndex, Vote, codec,
};
use tidewater_testkit::TestNetwork;

fn block(tag: u8) -> BlockRef {
    BlockRef { round: Round(3), height: Height(2), digest: BlockDigest([tag; 32]) }
}

fn vote(block: BlockRef) -> Vote {
    Vote {
        block,
        timestamp: Timestamp(5),
        date: None,
        next_proposer: ValidatorIndex(1),
        closes_round: false,
        draw: 0,
    }
}

fn validators<const N: usize>(indices: [u16; N]) -> [ValidatorIndex; N] {
    indices.map(ValidatorIndex)
}

#[test]
fn any_two_quorums_share_an_honest_validator_and_the_honest_make_one() {
    for size in 1..=200 {
        let committee = TestNetwork::new(size).committee;
        let (quorum, faulty) = (committee.quorum(), committee.max_faulty());
        assert!(2 * quorum - size > faulty, "quorums of {size} may share only liars");
        assert!(
            3 * faulty < size && size <= 3 * faulty + 3 && committee.one_honest() == faulty + 1
        );
        assert!(quorum <= size - faulty, "the honest of {size} cannot make a quorum");
    }
}

#[test]
fn every_set_of_signers_verifies_as_itself_only() {
    let network = TestNetwork::with_real_keys(19);
    for absent in 0..19 {
        let signers = network.committee.members().filter(|member| member.0 != absent);
        let mut certificate = network.signed_by(vote(block(1)), signers);
        assert_eq!(certificate.check(&network.committee), Ok(()));
        certificate.signers.insert(ValidatorIndex(absent));
        assert_eq!(certificate.check(&network.committee), Err(SignatureError::Invalid));
    }
}

#[test]
fn a_signer_counted_twice_is_no_quorum() {
    let network = TestNetwork::with_real_keys(4);
    let twice = network.signed_by(vote(block(1)), validators([0, 1, 1]));
    let too_few = SignatureError::TooFewSigners { signers: 2, required: 3 };
    assert_eq!(twice.check(&network.committee), Err(too_few));
}

#[test]
fn strangers_do_not_make_up_the_numbers() {
    let network = TestNetwork::with_real_keys(4);
    for stranger in validators([4, 7, 8, 900]) {
        let mut certificate = network.signed_by(vote(block(1)), validators([0, 1]));
        certificate.signers.insert(stranger);
        assert_eq!(certificate.check(&network.committee), Err(SignatureError::Invalid));
    }
}

#[test]
fn a_signature_covers_the_kind_the_network_and_every_field() {
    let network = TestNetwork::with_real_keys(4);
    let Certified { statement: Vote { block: voted, .. }, signers, signature } =
        network.certify(vote(block(1))).into_inner();
    let claim = |block| Certified { statement: vote(block), signers: signers.clone(), signature };

    let as_commit = Certified { statement: CommitVote(voted), signers: signers.clone(), signature };
    assert!(as_commit.check(&network.committee).is_err());

    let mut other_genesis = network.genesis.clone();
    other_genesis.name = "same keys, another network".into();
    assert!(claim(voted).check(&other_genesis.committee().unwrap()).is_err());

    let (round, height) = (voted.round.next(), voted.height.next());
    for changed in [BlockRef { round, ..voted }, BlockRef { height, ..voted }, block(2)] {
        assert!(claim(changed).check(&network.committee).is_err());
    }
}

#[test]
fn swapped_signatures_do_not_cancel_in_a_joint_check() {
    let network = TestNetwork::with_real_keys(4);
    let [mut one, mut two] = [1, 2].map(|tag| network.certify(vote(block(tag))).into_inner());
    assert_eq!(Certified::check_all([&one, &two], &network.committee), Ok(()));
    std::mem::swap(&mut one.signature, &mut two.signature);
    assert!(Certified::check_all([&one, &two], &network.committee).is_err());
}

#[test]
fn a_tally_names_the_liars_and_certifies_without_them() {
    let network = TestNetwork::with_real_keys(10);
    let (committee, truth) = (&network.committee, vote(block(1)));
    let share = |signer| match signer {
        ValidatorIndex(2) => network.signer(signer).share(committee, &vote(block(9))),
        ValidatorIndex(4) => Share { signer, signature: Signature([7; 96]) },
        _ => network.signer(signer).share(committee, &truth),
    };
    let (mut tally, mut liars) = (Tally::new(truth), SignerSet::default());
    let (last, certificate) = (committee.members())
        .find_map(|signer| {
            tally.add(share(signer));
            Some((signer, tally.certify(committee, &mut liars)?))
        })
        .unwrap();
    assert_eq!(last, ValidatorIndex(8));
    assert_eq!(liars, SignerSet::from_iter(validators([2, 4])));
    assert_eq!(certificate.check(committee), Ok(()));
}

#[test]
fn genesis_refuses_a_key_without_proof_of_possession() {
    let mut genesis = TestNetwork::with_real_keys(4).genesis;
    genesis.validators[1].proof_of_possession = genesis.validators[0].proof_of_possession;
    assert!(genesis.committee().unwrap_err().to_string().contains("bank-1 has not proven"));
}

#[test]
fn a_signer_set_has_one_encoding() {
    let set = SignerSet::from_iter(validators([0, 9]));
    assert_eq!(codec::encode(&set), [2, 0, 0, 0, 0b1, 0b10]);
    assert!(codec::decode::<SignerSet>(&[3, 0, 0, 0, 0b1, 0b10, 0]).is_err());
    assert_eq!(
        [128, 129].map(|size| SignerSet::from_bitmap(vec![1; size]).is_some()),
        [true, false]
    );
}

/// A check has one path for a single claim and another for several. Each must refuse each forgery.
#[test]
fn every_forgery_is_refused_alone_and_at_every_place_in_a_joint_check() {
    let network = TestNetwork::with_real_keys(7).with_cancelling_keys(&[5, 6]);
    let claim = |tag, signers: &[u16]| {
        let signers = signers.iter().copied().map(ValidatorIndex);
        let Certified { statement, signers, signature } =
            network.signed_by(vote(block(tag)), signers);
        Claim { signers, message: network.committee.message(&statement), signature }
    };
    let truth = claim(1, &[0, 1, 2]);
    let with_signers = |signers| Claim { signers, ..truth.clone() };
    let with_signature = |signature| Claim { signature, ..truth.clone() };
    let mut flagged = truth.signature;
    flagged.0[0] |= 0x20;
    let forgeries = [
        Claim { message: claim(2, &[0]).message, ..truth.clone() },
        with_signers(SignerSet::from_iter(validators([0, 1, 3]))),
        with_signers(SignerSet::from_iter(validators([0, 1, 2, 7]))),
        with_signers(SignerSet::default()),
        with_signature(Signature([0; 96])),
        with_signature(flagged),
        with_signature(plus_point_outside_the_group(&network, truth.signature)),
        claim(1, &[5, 6]),
    ];
    let verify = |claims: &[Claim]| network.committee.verifier().verify(claims);
    let sound = [claim(3, &[0, 1]), claim(4, &[2]), truth.clone()];
    assert!(verify(&sound) && verify(&sound[2..]));
    for (number, forgery) in forgeries.into_iter().enumerate() {
        assert!(!verify(std::slice::from_ref(&forgery)), "forgery {number} alone");
        for place in 0..=sound.len() {
            let mut claims = sound.to_vec();
            claims.insert(place, forgery.clone());
            assert!(!verify(&claims), "forgery {number} at place {place}");
        }
    }
}

/// Adds a point of the curve that a pairing does not notice: any point outside the group, times
/// the group's order. Without a check of the group, a signature would have several spellings.
fn plus_point_outside_the_group(network: &TestNetwork, signature: Signature) -> Signature {
    use blst::min_sig::{AggregateSignature, Signature as Point};
    let stray = (1..=u8::MAX).find_map(|x| {
        let mut compressed = [0; 48];
        (compressed[0], compressed[47]) = (0x80, x);
        Point::uncompress(&compressed).ok().filter(|point| !point.subgroup_check())
    });
    let stray = AggregateSignature::from_signature(&stray.unwrap());
    let order = "73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001";
    let digits = order.chars().map(|digit| digit.to_digit(16).unwrap());
    let bits = digits.flat_map(|digit| (0..4).rev().map(move |bit| digit >> bit & 1 == 1));
    let mut multiple = stray;
    for is_set in bits.skip_while(|is_set| !is_set).skip(1) {
        multiple.add_aggregate(&{ multiple });
        if is_set {
            multiple.add_aggregate(&stray);
        }
    }
    let outsider = Signature(multiple.to_signature().serialize());
    network.committee.verifier().aggregate(&[signature, outsider]).unwrap()
}

#[test]
fn too_few_signers_are_refused_at_every_place_in_a_joint_check() {
    let network = TestNetwork::with_real_keys(4);
    for place in 0..3 {
        let mut all = [1, 2, 3].map(|tag| network.certify(vote(block(tag))).into_inner());
        all[place] = network.signed_by(vote(block(9)), validators([0, 1]));
        assert!(Certified::check_all(&all, &network.committee).is_err());
    }
}

/// Halving a bad sum can put liars whose keys cancel in a half of their own.
#[test]
fn keys_that_cancel_spoil_no_certificate_and_get_no_honest_validator_blamed() {
    let network = TestNetwork::with_real_keys(10).with_cancelling_keys(&[0, 1]);
    let (committee, truth) = (&network.committee, vote(block(1)));
    for first in 0..10 {
        let (mut tally, mut liars) = (Tally::new(truth), SignerSet::default());
        for signer in (0..10).cycle().skip(first).take(10).map(ValidatorIndex) {
            let statement = if signer.0 == 2 { vote(block(9)) } else { truth };
            tally.add(network.signer(signer).share(committee, &statement));
        }
        assert_eq!(tally.certify(committee, &mut liars).unwrap().check(committee), Ok(()));
        assert_eq!(liars, SignerSet::from_iter(validators([2])));
    }
}

/// Both sides of the pairing would be one, whatever the message.
#[test]
fn the_point_at_infinity_is_no_signature_even_for_keys_that_cancel() {
    let network = TestNetwork::with_real_keys(4).with_cancelling_keys(&[0, 1]);
    let signature = Signature(std::array::from_fn(|place| if place == 0 { 0x40 } else { 0 }));
    let message = network.committee.message(&vote(block(1)));
    for signers in [[0, 1], [2, 3]].map(|it| SignerSet::from_iter(validators(it))) {
        let claim = Claim { signers, message: message.clone(), signature };
        assert!(
            (1..=2).all(|count| !network.committee.verifier().verify(&vec![claim.clone(); count]))
        );
    }
}

#[test]
fn one_share_is_checked_against_its_signer_and_its_statement() {
    let network = TestNetwork::with_real_keys(4);
    let truth = network.signer(ValidatorIndex(1)).sign(&network.committee, vote(block(1)));
    assert_eq!(truth.check(&network.committee), Ok(()));
    let borrowed = Share { signer: ValidatorIndex(2), ..truth.share };
    for lie in [Signed { share: borrowed, ..truth }, Signed { statement: vote(block(2)), ..truth }]
    {
        assert_eq!(lie.check(&network.committee), Err(SignatureError::Invalid));
    }
}

#[test]
fn a_tally_takes_one_share_from_each_signer_and_none_from_known_liars() {
    let network = TestNetwork::new(4);
    let (committee, mut tally) = (&network.committee, Tally::new(vote(block(1))));
    let share = |signer, tag| network.signer(signer).share(committee, &vote(block(tag)));
    assert!(committee.members().all(|signer| tally.add(share(signer, 1))));
    assert!(!tally.add(share(ValidatorIndex(1), 2)));
    assert_eq!(tally.share_of(ValidatorIndex(1)), Some(share(ValidatorIndex(1), 1)));

    let certificate = tally.certify(committee, &mut validators([2]).into_iter().collect());
    assert_eq!(Vec::from(certificate.unwrap().signers.clone()), validators([0, 1, 3]));
    assert_eq!(tally.certify(committee, &mut validators([3]).into_iter().collect()), None);
    assert_eq!(Vec::from(tally.signers().clone()), validators([0, 1]));
}

proptest! {
    #[test]
    fn a_signer_set_behaves_like_any_set(steps: Vec<(bool, u8)>) {
        let (mut set, mut model) = (SignerSet::default(), BTreeSet::new());
        for (is_added, number) in steps {
            let validator = ValidatorIndex(u16::from(number % 16) * 3);
            if is_added {
                prop_assert_eq!(set.insert(validator), model.insert(validator));
            } else {
                prop_assert_eq!(set.remove(validator), model.remove(&validator));
            }
            prop_assert!(set.iter().eq(model.iter().copied()));
            prop_assert_eq!((set.len(), set.is_empty()), (model.len(), model.is_empty()));
            prop_assert_eq!(set.last(), model.last().copied());
            prop_assert_eq!(&set, &SignerSet::from(Vec::from_iter(model.clone())));
            prop_assert_eq!(&set, &codec::decode(&codec::encode(&set)).unwrap());
        }
    }
}
