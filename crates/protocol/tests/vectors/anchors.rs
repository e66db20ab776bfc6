//! A network that passes from version 1 to version 2, and its receipts under seals and handovers.

use std::sync::Arc;

use serde_json::{Value, json};
use tidewater_protocol::*;

use crate::{NOON, certify, genesis};

const QUORUM: &[u8] = &[0, 1, 2];

/// The root over so many cuts, and the path to it from `results`, which are in the second cut.
fn range(results: &BlockResults, cuts: u8) -> (Digest, MerklePath) {
    let other = |number: u8| Digest([number; 32]);
    let blocks = MerkleTree::new(vec![other(0x71), other(0x72), results.leaf()]);
    let leaves = (0..cuts).map(|cut| if cut == 1 { blocks.root() } else { other(cut) });
    let (tree, mut path) = (MerkleTree::new(leaves.collect()), blocks.path(2));
    tree.extend_path(&mut path, 1);
    (tree.root(), path)
}

fn with_added(parameters: Parameters) -> Parameters {
    parameters.with(AddedParameter::CutWeight, 100_000).with(AddedParameter::CutBytes, 64 << 20)
}

fn handover(committee: &Committee, results: &BlockResults) -> Handover {
    let mut configuration = Configuration { version: 2, ..committee.configuration().clone() };
    let results_root = committee.configuration().rules().seals.then(|| range(results, 7).0);
    if results_root.is_some() {
        configuration.parameters = with_added(configuration.parameters);
    }
    let height = committee.root().height + 50;
    let last = BlockResults { height, timestamp: NOON, ..*results };
    Handover { epoch: committee.epoch().next(), last, configuration, results_root }
}

fn forged_handovers(chains: &[Epochs], results: &BlockResults) -> Vec<Value> {
    type Flaw = (&'static str, usize, bool, fn(&mut Handover));
    let flaws: [Flaw; 6] = [
        ("a root from version 1", 0, true, |it| it.results_root = Some(Digest([1; 32]))),
        ("no root from version 2", 1, true, |it| it.results_root = None),
        ("the root removed", 1, false, |it| it.results_root = None),
        ("the root changed", 1, false, |it| it.results_root = Some(Digest([1; 32]))),
        ("added parameters removed", 1, false, |it| it.configuration.parameters.added.clear()),
        ("an added parameter changed", 1, false, |it| {
            it.configuration.parameters.added.insert(AddedParameter::CutWeight, 1);
        }),
    ];
    let forge = |(flaw, known, is_signed_anew, change): Flaw| {
        let committee = chains[known].newest();
        let mut forged = certify(committee, handover(committee, results), QUORUM);
        change(&mut forged.statement);
        if is_signed_anew {
            forged = certify(committee, forged.statement, QUORUM);
        }
        assert!(chains[known].clone().extend(forged.clone()).is_err(), "{flaw}");
        json!({ "flaw": flaw, "known": known, "handover": forged })
    };
    flaws.map(forge).into()
}

/// Each with its flaw, and with the number of handovers that its verifier knows.
fn alterations(
    [signed, sealed, lasting]: [&ProvenResults; 3],
) -> Vec<(&'static str, usize, ProvenResults)> {
    let results = signed.statement.results;
    let changed = |proof: &ProvenResults, change: &dyn Fn(&mut ProvenResults)| {
        let mut forged = proof.clone();
        change(&mut forged);
        forged
    };
    let own_root = |it: &mut ProvenResults| {
        let anchor = it.anchor.as_mut().unwrap();
        anchor.path = MerklePath::default();
        anchor.seal.as_mut().unwrap().results_root = results.leaf();
    };
    let swap_sides = |it: &mut ProvenResults| it.anchor.as_mut().unwrap().path.left_sides ^= 2;
    vec![
        (
            "other results under a seal",
            1,
            changed(sealed, &|it| it.statement.results.height.0 += 1),
        ),
        ("another root in the seal", 1, changed(sealed, &own_root)),
        ("the anchor removed", 1, changed(sealed, &|it| it.anchor = None)),
        (
            "a seal with the block's signatures",
            1,
            changed(signed, &|it| it.anchor.clone_from(&sealed.anchor)),
        ),
        ("another basis", 1, changed(sealed, &|it| it.statement.basis = Basis::CommitVoted)),
        (
            "other results under a handover",
            2,
            changed(lasting, &|it| it.statement.results.height.0 += 1),
        ),
        ("sides swapped", 2, changed(lasting, &swap_sides)),
        ("a handover without a root", 2, changed(lasting, &|it| it.statement.epoch = Epoch(1))),
        ("genesis for a handover", 0, changed(lasting, &|it| it.statement.epoch = Epoch(0))),
        (
            "signers who signed nothing",
            2,
            changed(lasting, &|it| it.signers = sealed.signers.clone()),
        ),
        ("an unknown handover", 1, lasting.clone()),
    ]
}

/// `model` is a receipt of block 77, which is in epoch 1.
pub fn vectors(founders: &Arc<Committee>, model: &Receipt) -> Value {
    let (id, results) = (model.entry().id, model.results.statement.results);
    let mut chains = vec![Epochs::new(founders.clone())];
    for known in 0..2 {
        let (mut epochs, committee) = (chains[known].clone(), chains[known].newest());
        epochs.extend(certify(committee, handover(committee, &results), QUORUM)).unwrap();
        chains.push(epochs);
    }
    let committee = |epoch: u32| chains[epoch as usize].newest();
    let under_seal = |epoch, signers: &[u8]| {
        let (results_root, path) = range(&results, 3);
        let (checkpoint, history_root) = (Digest([0xc1; 32]), Digest([0xc2; 32]));
        let seal =
            Seal { cut: CutNumber(2), height: Height(80), checkpoint, history_root, results_root };
        let sealed = certify(committee(epoch), seal.vote(Epoch(epoch)), signers);
        ProvenResults::under_seal(results, path, &sealed)
    };
    let signed = certify(committee(1), results.vote(Basis::Committed, Epoch(1)), QUORUM);
    let (signed, sealed) = (ProvenResults::from(signed), under_seal(1, QUORUM));
    let lasting = ProvenResults::under_handover(results, range(&results, 7).1, Epoch(2));
    let mut forgeries = alterations([&signed, &sealed, &lasting]);
    forgeries.push(("only f+1 sealed it", 1, under_seal(1, &[0, 1])));
    forgeries.push(("sealed in version 1", 0, under_seal(0, QUORUM)));
    let case = |(name, known, results): (&str, usize, ProvenResults), expected: &str| {
        let receipt = Receipt { results, ..model.clone() };
        let verdict = match chains[known].verify_saved(id, receipt.clone()) {
            Ok(_) => "valid",
            Err(ReceiptError::NeedsRenewal(_)) => "needs_renewal",
            Err(_) => "forged",
        };
        assert_eq!(verdict, expected, "{name}");
        json!({ "name": name, "known": known, "verdict": verdict, "receipt": receipt })
    };
    let early = BlockResults { height: Height(7), ..results }.vote(Basis::Committed, Epoch(0));
    let early = ProvenResults::from(certify(committee(0), early, QUORUM));
    let genuine = [
        case(("signed in version 1", 0, early.clone()), "valid"),
        case(("signed in version 1, before a handover with a root", 2, early), "needs_renewal"),
        case(("signed", 1, signed.clone()), "valid"),
        case(("under a seal", 1, sealed.clone()), "valid"),
        case(("under a handover", 2, lasting), "valid"),
        case(("signed by retired keys", 2, signed), "needs_renewal"),
        case(("sealed by retired keys", 2, sealed.clone()), "needs_renewal"),
    ];
    let receipts = genuine.into_iter().chain(forgeries.into_iter().map(|it| case(it, "forged")));
    let genesis = Genesis { version: 2, parameters: with_added(genesis().parameters), ..genesis() };
    json!({
        "handovers": Vec::from_iter(chains[2].handovers_after(Epoch(0)).iter().map(|it| &**it)),
        "hashes": Vec::from_iter(chains[2].hashes()),
        "forged_handovers": forged_handovers(&chains, &results),
        "id": id,
        "results_leaf": results.leaf(),
        "seal_message": hex::encode(committee(1).message(&sealed.sealed().unwrap().statement)),
        "receipts": Vec::from_iter(receipts),
        "other_genesis": { "version": 2, "parameters": genesis.parameters },
        "other_genesis_hash": genesis.hash(),
    })
}
