//! Following the chain of handovers from genesis.

use tidewater_protocol::*;
use tidewater_testkit::{START, TestNetwork};

/// A handover from `committee` at `height`, to the first `size` founders.
fn handover(committee: &Committee, height: u64, size: usize) -> Handover {
    let mut configuration = committee.configuration().clone();
    configuration.validators.truncate(size);
    let last = BlockResults {
        height: Height(height),
        block: BlockDigest([height as u8; 32]),
        timestamp: START,
        date: None,
        first_position: Position(0),
        entry_count: 1,
        root: Digest::default(),
    };
    let results_root = committee.configuration().rules().seals.then(|| last.leaf());
    Handover { epoch: committee.epoch().next(), last, configuration, results_root }
}

fn signed(network: &TestNetwork, by: &Committee, it: Handover, count: u16) -> CertifiedHandover {
    let signers: SignerSet = (0..count).map(ValidatorIndex).collect();
    let shares = signers.iter().map(|signer| network.signer(signer).share(by, &it).signature);
    let signature = by.verifier().aggregate(&shares.collect::<Vec<_>>()).unwrap();
    Certified { statement: it, signers, signature }
}

#[test]
fn each_handover_is_judged_by_the_committee_that_it_ends() {
    let network = TestNetwork::with_real_keys(7);
    let (founders, mut epochs) = (&network.committee, Epochs::new(network.committee.clone()));
    let first = handover(founders, 10, 4);
    assert!(epochs.extend(signed(&network, founders, first.clone(), 4)).is_err(), "no quorum");
    epochs.extend(signed(&network, founders, first.clone(), 5)).unwrap();
    assert!(epochs.extend(signed(&network, founders, first.clone(), 5)).is_err(), "a replay");

    let four = epochs.newest().clone();
    assert_eq!((four.epoch(), four.quorum(), four.root().digest), (Epoch(1), 3, first.last.block));
    assert_eq!((four.root_timestamp(), four.genesis_hash()), (START, network.genesis.hash()));
    let second = handover(&four, 20, 1);
    let retired = signed(&network, founders, second.clone(), 4);
    assert!(epochs.extend(retired).is_err(), "signed in the name of the epoch before");
    let skipping = Handover { epoch: Epoch(3), ..second.clone() };
    assert!(epochs.extend(signed(&network, &four, skipping, 3)).is_err());
    epochs.extend(signed(&network, &four, second, 3)).unwrap();

    let at = [1, 10, 11, 20, 21].map(|height| epochs.epoch_at(Height(height)).0);
    assert_eq!(at, [0, 0, 1, 1, 2]);
    let sizes = [0, 1, 2, 3].map(|epoch| epochs.committee(Epoch(epoch)).map(|it| it.size()));
    assert_eq!(sizes, [Some(7), Some(4), Some(1), None]);
    assert_eq!([0, 1, 2].map(|epoch| epochs.handovers_after(Epoch(epoch)).len()), [2, 1, 0]);
}

#[test]
fn a_retired_committee_of_version_1_proves_receipts_only_up_to_its_last_block() {
    let network = TestNetwork::with_real_keys(4);
    let founders = &Genesis { version: 1, ..network.genesis.clone() }.committee().unwrap();
    let (first, mut epochs) = (handover(founders, 10, 4), Epochs::new(founders.clone()));
    epochs.extend(signed(&network, founders, first.clone(), 3)).unwrap();

    let id = network.transfer(0, 1, 1).id();
    let entry = LogEntry { id, position: Position(0), outcome: Outcome::Applied };
    for (height, is_proof) in [(10, true), (11, false)] {
        let results = BlockResults { height: Height(height), root: entry.leaf(), ..first.last };
        let results = network.certify_in(founders, results.vote(Basis::Committed, Epoch(0))).into();
        let receipt = Receipt { inclusion: Inclusion { entry, path: Default::default() }, results };
        assert_eq!(epochs.verify_saved(id, receipt).is_ok(), is_proof);
    }
    let mut rival = Epochs::new(founders.clone());
    rival.extend(signed(&network, founders, handover(founders, 10, 3), 3)).unwrap();
    let hashes = [&epochs, &rival].map(|it| it.hashes().next().unwrap());
    assert_eq!(hashes.map(|hash| epochs.includes(hash)), [true, false]);
}

/// The founders sign a later end to their epoch, and name the true next committee.
#[test]
fn k5_a_handovers_hash_rules_out_another_past() {
    let network = TestNetwork::new(4);
    let [truth, forgery] = [10, 1_000_000].map(|founders_last| {
        let mut epochs = Epochs::new(network.committee.clone());
        for height in [founders_last, 20, 30] {
            let next = handover(epochs.newest(), height, 4);
            epochs.extend(signed(&network, epochs.newest(), next, 3)).unwrap();
        }
        epochs
    });
    assert_eq!(truth.hashes().filter(|hash| truth.includes(*hash)).count(), 3);
    assert!(!truth.hashes().any(|hash| forgery.includes(hash)), "a forged past is trusted");
}

#[test]
fn g14_a_lowered_limit_on_deadlines_is_honoured_once_more_however_the_epoch_was_reached() {
    let network = TestNetwork::new(4);
    let mut epochs = Epochs::new(network.committee.clone());
    for (height, limit_ms) in [(1, 100_000), (2, 10_000)] {
        let mut next = handover(epochs.newest(), height, 4);
        next.configuration.parameters.max_deadline_ahead_ms = limit_ms;
        epochs.extend(signed(&network, epochs.newest(), next, 3)).unwrap();
    }
    let stored = epochs.handovers_after(Epoch(0)).iter().map(|it| (**it).clone()).collect();
    let at = |seconds| START + std::time::Duration::from_secs(seconds);
    for epochs in [Epochs::assume(network.committee.clone(), stored), epochs] {
        for (now_s, latest_s) in [(0, 100), (100, 200), (150, 200), (190, 200), (300, 310)] {
            assert_eq!(epochs.newest().latest_deadline(at(now_s)), at(latest_s));
        }
    }
}

/// All four founders' keys are in wrong hands. Genesis alone cannot tell their chain from the true
/// one, which is why signers erase retired keys, and why clients keep their handovers.
#[test]
fn retired_keys_prove_nothing_to_whoever_knows_their_handover_or_its_hash() {
    let network = TestNetwork::new(4);
    let (founders, mut epochs) = (&network.committee, Epochs::new(network.committee.clone()));
    let truth = network.hand_over(founders, 10, &[4, 5, 6, 7], |_| ());
    epochs.extend(truth.clone()).unwrap();
    let forged = network.hand_over(founders, 10, &[8, 9, 10, 11], |_| ());
    assert!(epochs.extend(forged.clone()).is_err());
    let mut deceived = Epochs::new(founders.clone());
    deceived.extend(forged).unwrap();
    assert!(!deceived.includes(epochs.hash_of(Epoch(1)).unwrap()));

    let id = network.transfer(0, 1, 1).id();
    let entry = LogEntry { id, position: Position(10), outcome: Outcome::Applied };
    let block = BlockResults { root: entry.leaf(), ..truth.statement.last };
    let (root, path, height) = (block.leaf(), MerklePath::default(), block.height);
    let seal = Seal {
        cut: CutNumber(0),
        height,
        checkpoint: root,
        history_root: root,
        results_root: root,
    };
    let proofs = [
        network.signed_in(founders, block.vote(Basis::Committed, Epoch(0)), 0..4).into(),
        ProvenResults::under_seal(
            block,
            path.clone(),
            &network.signed_in(founders, seal.vote(Epoch(0)), 0..4),
        ),
    ];
    for results in proofs {
        let receipt = Receipt { inclusion: Inclusion { entry, path: path.clone() }, results };
        assert!(receipt.clone().verify(id, founders).is_ok());
        assert_eq!(epochs.verify_saved(id, receipt), Err(ReceiptError::NeedsRenewal(Epoch(0))));
    }
}
