//! What the audit, the conversion and a renewal say in the middle of an upgrade.

use std::fs;
use std::path::Path;
use std::time::Duration;

use prost::Message;
use serde_json::{Value, json};
use tidewater_node::NodeConfig;
use tidewater_protocol::{Change, Governance, Timestamp};
use tidewater_rpc::proto::GetGovernanceResponse;

use crate::harness::{ALICE, Folder, Process, curl, eventually};
use crate::upgrade::{
    HALTED, amend, assert_carries_on, config, files, give_signer, home, mark_signer, raise_version,
    start, start_all, take_turn, unpack, upgrade, wait_for_at,
};

/// Step 4 of the upgrade from version 1. Validator 3 has missed the handover.
fn switch_all(folder: &Folder) -> [Process; 4] {
    for member in 0..4 {
        mark_signer(folder, member);
        give_signer(folder, member);
    }
    start_all(folder, 6800)
}

fn never_join(folder: &Folder, member: usize) {
    let settings = format!("localnet/validator-{member}/node.toml");
    let text = folder.read(&settings);
    let lead = text.lines().find(|it| it.starts_with("join_lead_s")).unwrap();
    folder.write(&settings, text.replace(lead, &format!("join_lead_s = {}", u32::MAX)));
}

fn overwrite(folder: &Path, prefix: &str) {
    let chosen = Vec::from_iter(files(folder).into_iter().filter(|it| it.0.starts_with(prefix)));
    assert!(!chosen.is_empty());
    for (name, bytes) in chosen {
        fs::write(folder.join(name), vec![7; bytes.len()]).unwrap();
    }
}

#[test]
fn the_audit_of_a_member_that_missed_the_handover_reads_the_files_on_which_it_has_run() {
    let (_turn, folder) = (take_turn(6800), unpack(HALTED));
    // A join ends with a restart, and that would move the files which this test is about.
    never_join(&folder, 3);
    let nodes = switch_all(&folder);
    let audit = |source: &str| folder.run(&format!("--json audit {source}"));
    let applied = |source: &str| audit(source).json(0)["applied"].as_u64().unwrap();
    let before = applied("--validator 0");
    folder
        .run(&format!("--json send --from {ALICE} --to localnet/wallets/bob.key --amount 1"))
        .json(0);
    eventually("it has executed the payment", || applied("--validator 3") > before);
    let last =
        format!("checkpoint-{:020}", upgrade(&unpack(HALTED), 0, 0)["height"].as_u64().unwrap());
    eventually("it has cut the old log", || home(&folder, 3, "data/upgrade").join(&last).exists());
    drop(nodes);
    let sources = [config(3), "--data localnet/validator-3/data".into()];
    for source in &sources {
        assert_eq!(audit(source).json(0)["epoch"], 2);
        assert!(applied(source) >= before);
    }
    overwrite(&home(&folder, 3, "data/upgrade"), "chunk-");
    for prefix in ["segment-", "handover-", "identity"] {
        overwrite(&home(&folder, 3, "data/upgrade"), prefix);
        sources.iter().for_each(|it| audit(it).assert_fails_with("the audit is incomplete"));
    }
}

#[test]
fn an_archive_that_shows_no_history_is_not_called_sound() {
    let folder = unpack(HALTED);
    upgrade(&folder, 3, 0);
    let audit = folder.run("audit --archive localnet/validator-3/archive");
    audit.assert_fails_with("holds no seal and no ending");
}

/// A mover's declaration was kept, pending keys declared for their member, and an interval is too long.
#[test]
fn an_early_history_is_replayed_by_the_early_rules_of_governance() {
    let folder = unpack("eaedd3b-moves");
    let audited = folder.run(&format!("--json audit {}", config(0))).json(0);
    assert_eq!(audited["epoch"], 4);
    assert!(upgrade(&folder, 0, 0)["height"].as_u64() >= audited["height"].as_u64());
}

fn early_governance() -> Governance {
    let frame = fs::read(unpack("eaedd3b-moves").path("governance.grpc")).unwrap();
    GetGovernanceResponse::decode(&frame[5..]).unwrap().try_into().unwrap()
}

/// A member with a gap learns from it what to declare.
#[test]
fn an_early_validators_state_of_governance_is_read() {
    let governance = early_governance();
    let pending = governance.pending_amendment().unwrap();
    assert_eq!((pending.next.version, governance.pending_key_changes().count()), (6, 1));
    let due = governance.declarations_due(pending.next.validators[0].link_key, false, 6);
    assert_eq!(Vec::from_iter(due.iter().map(|it| it.subject)), [pending.hash]);
}

#[test]
fn an_amendment_sets_no_parameter_that_the_present_validators_cannot_read() {
    let converted = |sample| {
        let folder = unpack(sample);
        let settings = NodeConfig::read(&home(&folder, 3, "node.toml")).unwrap();
        tidewater_upgrade::convert(&settings, &mut drop).unwrap().unwrap().governance
    };
    let [early, first] = [early_governance().into(), converted(HALTED)];
    for (governance, name, value, is_known) in [
        (&early, "max_batch_lifetime_ms", 40_000, true),
        (&early, "cut_weight", 30_000, false),
        (&first, "max_new_accounts", 5_000_000, true),
        (&first, "cut_interval_ms", 20_000, false),
        (&first, "max_settings", 1_000_000, false),
    ] {
        let mut parameters = json!(governance.configuration().parameters);
        parameters[name] = json!(value);
        let set = Change::SetParameters(serde_json::from_value(parameters).unwrap());
        let amendment = governance.draft(vec![set, Change::RaiseVersion(6)], Timestamp(0));
        match governance.check_changes(&amendment) {
            Ok(()) => assert!(is_known, "{name}"),
            Err(why) => {
                assert!(!is_known && why.to_string().contains("raise the version first"), "{why}")
            }
        }
    }
}

#[test]
fn localnet_upgrades_a_network_that_has_removed_a_founder() {
    let (_turn, folder) = (take_turn(6820), unpack("0ee91255-shrunk"));
    let _network = folder.localnet(4);
    folder.assert_balance("localnet/wallets/maria.key", marias_balance(&folder));
}

fn marias_balance(folder: &Folder) -> u64 {
    let old: Value = serde_json::from_str(&folder.read("answers.json")).unwrap();
    old["balances"]["maria"].as_str().unwrap().parse().unwrap()
}

#[test]
fn g14_the_old_log_is_not_ended_with_a_block_that_is_dated_ahead_of_the_clock() {
    let folder = unpack("0ee91255-shrunk");
    let saved: Value = serde_json::from_str(&folder.read("last.json")).unwrap();
    let stopped =
        Timestamp(saved["receipt"]["results"]["statement"]["timestamp"].as_u64().unwrap());
    let configs = [0, 1, 2].map(|it| NodeConfig::read(&home(&folder, it, "node.toml")).unwrap());
    let keys =
        [0, 1, 2].map(|it| folder.wallet(&format!("localnet/validator-{it}/governance.key")));
    let end = |now| tidewater_upgrade::end_old_protocol(&configs, &keys, now, &mut drop);
    let Err(tidewater_upgrade::Error::TooSoon(wait_s)) = end(stopped) else {
        panic!("it did not wait")
    };
    end(stopped + Duration::from_secs(wait_s)).unwrap();
}

#[test]
fn a_renewal_after_the_upgrade_from_version_1_succeeds_only_once_it_lasts() {
    let (_turn, folder) = (take_turn(6800), unpack(HALTED));
    let _nodes = switch_all(&folder);
    let renew = |code| folder.run("--json receipt renew first.json").json(code)["lasting"].clone();
    assert_eq!(renew(6), false);
    folder.run("--json receipt verify first.json").json(0);
    hand_over(&folder, 35_000);
    assert_eq!(renew(0), true);
    hand_over(&folder, 40_000);
    folder.run("--json receipt verify first.json").json(0);
}

fn hand_over(folder: &Folder, lifetime_ms: u32) {
    amend(folder, &lifetime_ms.to_string(), &format!("--set max_batch_lifetime_ms={lifetime_ms}"));
}

#[test]
fn the_first_renewal_after_the_upgrade_from_version_1_outlasts_the_next_handover() {
    let (_turn, folder) = (take_turn(6800), unpack(HALTED));
    let _nodes = switch_all(&folder);
    folder.run("receipt renew first.json");
    hand_over(&folder, 35_000);
    tidewater_testkit::expect_failure("known-38", "it needs a second renewal", || {
        assert_eq!(folder.run("receipt verify first.json").code, 0, "it needs a second renewal");
    });
}

/// It was killed when it had labelled its folder, and had not begun its part of the archive.
#[test]
fn a_conversion_that_was_killed_at_once_does_not_fail_the_audit_of_the_old_files() {
    let [finished, folder] = [HALTED; 2].map(unpack);
    upgrade(&finished, 1, 0);
    fs::create_dir(home(&folder, 1, "data/upgrade")).unwrap();
    let [from, to] = [&finished, &folder].map(|it| home(it, 1, "data/upgrade/identity"));
    fs::copy(from, to).unwrap();
    assert!(
        folder.run(&format!("--json audit {}", config(1))).json(0)["applied"].as_u64() > Some(0)
    );
}

#[test]
fn members_that_start_without_their_archives_finish_the_upgrade_once_those_are_mounted() {
    let (_turn, folder) = (take_turn(6800), unpack(HALTED));
    for member in 0..4 {
        mark_signer(&folder, member);
        give_signer(&folder, member);
    }
    let rename = |member, from, to| {
        fs::rename(home(&folder, member, from), home(&folder, member, to)).unwrap()
    };
    for member in 0..4 {
        let settings = format!("localnet/validator-{member}/node.toml");
        folder.write(&settings, folder.read(&settings).replace("needs_marker = false", ""));
        fs::write(home(&folder, member, "archive/tidewater-archive"), "").unwrap();
        rename(member, "archive", "disk");
        fs::create_dir(home(&folder, member, "archive")).unwrap();
    }
    let _nodes = [0, 1, 2].map(|member| start(&folder, member));
    (0..3).for_each(|member| wait_for_at(6800, "health", member));
    for member in 0..4 {
        rename(member, "archive", "mount-point");
        rename(member, "disk", "archive");
    }
    (0..3).for_each(|member| wait_for_at(6800, "ready", member));
    let _late = start(&folder, 3);
    for page in ["ready", "whole"] {
        (0..4).for_each(|member| wait_for_at(6800, page, member));
    }
    assert_carries_on(&folder);
}

/// That build's checkpoints lack the mover's declaration.
#[test]
fn an_early_history_with_a_move_that_b1e7e849_has_upgraded_is_rebuilt_from_genesis() {
    let (_turn, folder) = (take_turn(6840), unpack("b1e7e849-early-move"));
    for member in 0..4 {
        let archives = fs::read_dir(home(&folder, member, "archive")).unwrap().flatten();
        archives.for_each(|it| _ = fs::remove_dir_all(it.path().join("checkpoints")));
        overwrite(&home(&folder, member, "data"), "checkpoint-");
    }
    let _nodes = start_all(&folder, 6840);
    raise_version(&folder);
    folder.run("--json receipt renew last.json").json(0);
    folder
        .run(&format!("--json send --from {ALICE} --to localnet/wallets/bob.key --amount 1"))
        .json(0);
}

/// They would rather execute that history than join, and would then make other checkpoints.
fn assert_rejoin_an_early_history(wiped: &[usize]) {
    let (_turn, folder) = (take_turn(6840), unpack("b1e7e849-early-move"));
    for &member in wiped {
        for name in ["data", "archive"] {
            fs::remove_dir_all(home(&folder, member, name)).unwrap();
        }
        never_join(&folder, member);
    }
    let mut nodes = [0, 1, 2, 3].map(|member| start(&folder, member));
    for &member in wiped {
        let url = format!("http://127.0.0.1:{}/whole", 6842 + 3 * member);
        eventually("it is whole", || {
            assert!(nodes[member].0.try_wait().unwrap().is_none(), "it has stopped");
            curl(&url, &[], None).0 == 200
        });
    }
    raise_version(&folder);
    for member in wiped {
        folder.run(&format!("--json audit --validator {member}")).json(0);
    }
    assert!(nodes.iter_mut().all(|it| it.0.try_wait().unwrap().is_none()), "it has stopped");
}

#[test]
fn e14_a_wiped_member_joins_past_that_history_and_is_not_called_forked() {
    assert_rejoin_an_early_history(&[3]);
}

#[test]
fn e14_three_wiped_members_join_with_one_survivor_and_its_seal() {
    assert_rejoin_an_early_history(&[1, 2, 3]);
}
