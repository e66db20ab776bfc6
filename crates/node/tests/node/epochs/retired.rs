//! What is left of a key that a handover has retired, and what a copy of it can do.

use std::collections::BTreeSet;
use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;

use tidewater_node::{NodeConfig, NodeError, accept_loss};
use tidewater_protocol::{Epoch, Handover, Tally, ValidatorKey, codec};
use tidewater_testkit::TestNetwork;

use super::operators::{Operators, Payers};
use super::{assert_votes, other_skew};
use crate::forgetting::BEHIND_MARK;
use crate::harness::wait_until;
use crate::rebuilding::stop_and_wipe_all;

/// Every 32 bytes that a file under `folder` spells in hexadecimal, as key files do.
fn gather_seeds(folder: &Path, seeds: &mut BTreeSet<[u8; 32]>, files: &mut Vec<Vec<u8>>) {
    for path in fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path()) {
        gather_seeds(&path, seeds, files);
        let bytes = fs::read(path).unwrap_or_default();
        let words = bytes.split(|letter| !letter.is_ascii_hexdigit());
        seeds.extend(words.filter_map(|word| <[u8; 32]>::try_from(hex::decode(word).ok()?).ok()));
        files.push(bytes);
    }
}

/// The secrets of the founders' voting keys that all of the network's files hold. Those that are
/// `known` are also looked for as raw bytes.
fn founders_secrets(operators: &Operators, known: &[[u8; 32]]) -> Vec<[u8; 32]> {
    let (mut seeds, mut files) = (BTreeSet::new(), Vec::new());
    gather_seeds(operators.testnet.folder.path(), &mut seeds, &mut files);
    seeds.extend(
        known.iter().filter(|seed| files.iter().any(|it| it.windows(32).any(|it| it == *seed))),
    );
    let founders = &operators.testnet.genesis.validators;
    let is_founders = |seed: &[u8; 32]| {
        let key = ValidatorKey::from_seed(seed).public_key();
        founders.iter().any(|founder| founder.public_key == key)
    };
    seeds.into_iter().filter(is_founders).collect()
}

/// A receipt takes two of these keys, and a handover three. Not even one is left.
#[test]
fn all_files_of_retired_machines_hold_no_key_to_forge_a_receipt_or_a_handover() {
    let mut operators = Operators::found([1; 4]);
    let secrets = founders_secrets(&operators, &[]);
    assert_eq!(secrets.len(), 4, "the search must find keys that are in use");
    let payers = Payers::start(&operators, 0);
    let admission = operators.prepare_newcomer();
    operators.start(4, 1);
    operators.amend(vec![
        tidewater_protocol::Change::Remove(operators.governance_key(3).id()),
        admission,
    ]);
    operators.wait_for_epoch(1);
    operators.testnet.wait_for_readiness(3, "following");
    operators.testnet.stop(3);
    for node in 0..3 {
        operators.change_keys(node);
        operators.wait_for_epoch(2 + node as u32);
    }
    let paid = payers.finish(&operators);
    wait_until("they are erased", || founders_secrets(&operators, &secrets).is_empty());

    // What is left of the key files still opens the data folders and the archives.
    for node in [1, 2] {
        operators.testnet.stop(node);
        operators.start(node, 1);
        operators.testnet.wait_for_readiness(node, "ready");
        operators.read_back(node, 4, &paid);
    }
}

#[test]
fn a5_a_network_that_loses_every_folder_and_a_handover_goes_on_from_the_epoch_before() {
    let mut operators = Operators::found([1; 4]);
    let testnet = &mut operators.testnet;
    let archived = testnet.transfer();
    let receipt = testnet.pay(0, &archived).unwrap();
    stop_and_wipe_all(testnet);
    (0..4).for_each(|node| operators.start(node, 1));
    operators.testnet.start_the_rest();
    let configs = operators.testnet.configs.clone();
    let away = |config: &NodeConfig| format!("{}-away", config.archive.location);
    configs.iter().for_each(|it| fs::rename(&it.archive.location, away(it)).unwrap());
    // Without these two first keys, the founders would have no quorum.
    for node in 1..=2 {
        operators.change_keys(node);
        operators.wait_for_epoch(node as u32);
    }
    Payers::start(&operators, 0).finish(&operators);

    let testnet = &mut operators.testnet;
    assert!(testnet.admin(1, "/whole").1.contains("keep the old key file"));
    for node in testnet.nodes.iter_mut().filter_map(Option::take) {
        assert!(matches!(node.run_until(async {}), Err(NodeError::Unarchived(_))));
    }
    for (node, config) in configs.iter().enumerate() {
        fs::remove_dir_all(&config.data).unwrap();
        fs::rename(away(config), &config.archive.location).unwrap();
        let accept = || accept_loss(config, testnet.genesis.hash());
        assert!(matches!(accept(), Err(NodeError::EndedEpoch(Epoch(0)))) || node > 0);
        fs::remove_file(testnet.mark_path(node)).unwrap();
        accept().unwrap();
    }
    (0..4).for_each(|node| operators.start(node, 1));
    operators.testnet.start_the_rest();
    operators.wait_for_epoch(1);
    operators.amend(vec![other_skew(&operators)]);
    operators.wait_for_epoch(2);
    assert_votes(&mut operators, 1, 3, 2);
    operators.read_back(1, 2, &[(archived, receipt)]);
}

/// Without the two that have left, the five founders would have no quorum.
#[test]
fn a5_members_that_have_left_keep_their_keys_while_their_handovers_can_be_lost() {
    let mut operators = Operators::run(Operators::write(5), &[1; 5]);
    let archived = operators.testnet.transfer();
    let receipt = operators.testnet.pay(0, &archived).unwrap();
    stop_and_wipe_all(&mut operators.testnet);
    (0..5).for_each(|node| operators.start(node, 1));
    operators.testnet.start_the_rest();
    let configs = operators.testnet.configs.clone();
    let away = |config: &NodeConfig| format!("{}-away", config.archive.location);
    configs.iter().for_each(|it| fs::rename(&it.archive.location, away(it)).unwrap());
    for (epoch, leaver) in [(1, 4), (2, 3)] {
        let member = operators.governance_key(leaver).id();
        operators.amend(vec![tidewater_protocol::Change::Remove(member)]);
        operators.wait_for_epoch(epoch);
        operators.testnet.wait_for_readiness(leaver, "following");
    }
    for node in operators.testnet.nodes.iter_mut().filter_map(Option::take) {
        assert!(matches!(node.run_until(async {}), Err(NodeError::Unarchived(_))));
    }
    assert_eq!(founders_secrets(&operators, &[]).len(), 5, "a key is erased");

    for (node, config) in configs.iter().enumerate() {
        fs::remove_dir_all(&config.data).unwrap();
        fs::rename(away(config), &config.archive.location).unwrap();
        fs::remove_file(operators.testnet.mark_path(node)).unwrap();
        accept_loss(config, operators.testnet.genesis.hash()).unwrap();
    }
    (0..5).for_each(|node| operators.start(node, 1));
    operators.testnet.start_the_rest();
    operators.wait_for_epoch(1);
    operators.read_back(4, 1, &[(archived, receipt)]);
}

#[test]
fn h9_a_wiped_validator_takes_no_chain_that_its_mark_does_not_name() {
    let mut operators = Operators::found([1; 4]);
    for epoch in 1..=2 {
        operators.amend(vec![other_skew(&operators)]);
        operators.wait_for_epoch(epoch);
    }
    assert_votes(&mut operators, 3, 0, 2);
    operators.wipe(3);
    (1..3).for_each(|node| operators.testnet.stop(node));
    operators.start(3, 1);
    let testnet = &operators.testnet;
    testnet.wait_for_readiness(3, BEHIND_MARK);

    let (made_up, mut committee) = (TestNetwork::new(4), testnet.genesis.committee().unwrap());
    let mut forged = Vec::new();
    // Shorter than the true chain, as long, and longer.
    for epoch in (1..=3).map(Epoch) {
        let model = made_up.hand_over(&made_up.committee, epoch.0.into(), &[0], |_| ()).statement;
        let configuration = committee.configuration().clone();
        let mut tally = Tally::new(Handover { epoch, configuration, ..model });
        (0..3).for_each(|it| _ = tally.add(testnet.key(it).share(&committee, tally.statement())));
        forged.extend(codec::encode(&codec::encode(&tally.sum(&committee).unwrap())));
        committee = committee.after(tally.statement()).unwrap().into();

        let mut greeting = TcpStream::connect(testnet.configs[3].peers.listen).unwrap();
        greeting.write_all(&codec::encode(&(b'H', committee.genesis_hash(), epoch))).unwrap();
        greeting.write_all(&forged).unwrap();
        let mut answer = Vec::new();
        greeting.read_to_end(&mut answer).unwrap();
        assert_eq!(answer, codec::encode(&Epoch(0)), "it has taken a forged handover");
    }
    (0..3).for_each(|node| operators.start(node, 1));
    assert_votes(&mut operators, 3, 1, 2);
}
