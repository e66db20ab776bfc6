//! Certificates with real BLS keys: what must pass, and the forgeries that must not.

use tidewater_protocol::{
    BlockDigest, BlockRef, Certified, CommitVote, Height, Round, Share, Signature, SignatureError,
    SignerSet, Tally, Timestamp, ValidatorIndex, Vote, codec,
};
use tidewater_testkit::TestNetwork;

fn block(tag: u8) -> BlockRef {
    BlockRef { round: Round(3), height: Height(2), digest: BlockDigest([tag; 32]) }
}

fn vote(block: BlockRef) -> Vote {
    Vote {
        block,
        timestamp: Timestamp(5),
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
}
