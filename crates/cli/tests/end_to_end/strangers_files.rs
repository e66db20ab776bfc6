//! No command changes or removes a file only because it has a fitting name (W7).

use std::fs;
use std::path::Path;

use tidewater_node::{NodeConfig, set_up_signer};

use crate::harness::{Folder, curl, eventually};
use crate::upgrade::{HALTED, config, home, take_turn, unpack, upgrade};

const SETTINGS: &str = "localnet/validator-0/node.toml";
const TEXT: &str = "the bank's own";

fn plant(folder: &Path, names: &[&str]) {
    for path in names.iter().map(|it| folder.join(it)) {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, TEXT).unwrap();
    }
}

#[track_caller]
fn assert_untouched(folder: &Path, names: &[&str]) {
    for name in names {
        assert_eq!(fs::read_to_string(folder.join(name)).ok().as_deref(), Some(TEXT), "{name}");
    }
}

#[test]
fn w7_a_validator_leaves_other_files_in_its_folder_alone_and_takes_no_name_from_them() {
    let folder = Folder::new();
    drop(folder.localnet(1));
    let (data, archive) = (home(&folder, 0, "data"), home(&folder, 0, "archive"));
    for name in ["cuts", "repair", "turn", "admin.netrc", "identity", "chunk.draft"] {
        fs::remove_dir_all(&data).unwrap();
        plant(&data, &[name]);
        let mut node = folder.node(SETTINGS);
        eventually("it is refused", || node.0.try_wait().unwrap().is_some());
        folder.run(&format!("node --config {SETTINGS}")).assert_fails_with("set `data` to a new");
        assert_untouched(&data, &[name]);
        assert_eq!(data.read_dir().unwrap().count(), 1);
    }

    fs::remove_dir_all(&data).unwrap();
    let others = ["rent.draft", "checkpoint-500", "votes-2024", "segment-1", "drafts/letter"];
    [&data, &archive].into_iter().for_each(|it| plant(it, &others));
    for _ in 0..2 {
        let _node = folder.node(SETTINGS);
        let health = format!(
            "http://{}/health",
            NodeConfig::read(&folder.path(SETTINGS)).unwrap().admin.listen
        );
        eventually("it has started", || curl(&health, &[], None).0 == 200);
    }
    [&data, &archive].into_iter().for_each(|it| assert_untouched(it, &others));
}

#[test]
fn w7_an_upgrade_moves_and_removes_only_a_validators_files() {
    let (_turn, folder) = (take_turn(6820), unpack("0ee91255-localnet"));
    let data = home(&folder, 0, "data");
    let others = ["validator.key.copy", "notes.draft", "index-2024", "upgrade-trial/plan.txt"];
    plant(&data, &others);
    folder.run("localnet").assert_fails_with("upgrade-trial is not the old release's");
    assert_untouched(&data, &others);
    fs::remove_dir_all(data.join("upgrade-trial")).unwrap();
    drop(folder.localnet(4));
    assert!(data.join("before-upgrade/identity").exists());
    assert_untouched(&data, &others[..3]);
}

#[test]
fn w7_an_upgrade_stops_at_an_operators_own_folder_or_file_of_a_name_that_it_needs() {
    let folder = unpack(HALTED);
    let (data, command) = (home(&folder, 0, "data"), format!("upgrade {}", config(0)));
    plant(&data, &["cuts"]);
    folder.run(&command).assert_fails_with("the new one needs its name");
    fs::remove_file(data.join("cuts")).unwrap();

    upgrade(&folder, 0, 0);
    let segments = || {
        let all = data.read_dir().unwrap().map(|it| it.unwrap().path());
        let segments = all.filter(|it| it.to_str().unwrap().contains("segment-"));
        std::collections::BTreeSet::from_iter(segments.map(|it| fs::read(it).unwrap()))
    };
    let before = segments();
    plant(&data, &["before-upgrade/node.toml"]);
    folder.run(&command).assert_fails_with("If that is your own, move it away");
    assert!(segments() == before, "the old log is overwritten");
}

#[test]
fn setting_up_a_signer_takes_no_other_validators_key_and_replaces_no_genesis() {
    let (folder, other) = (unpack(HALTED), Folder::new());
    drop(other.localnet(1));
    let (settings, signer) = (home(&folder, 0, "node.toml"), other.path("localnet"));
    let genesis = other.read("localnet/genesis.json");
    let refusal = set_up_signer(&settings, &signer, None).unwrap_err().to_string();
    assert!(refusal.contains("of another network"), "{refusal}");
    assert!(other.read("localnet/genesis.json") == genesis && !signer.join("signer.key").exists());

    let strangers = home(&folder, 0, "validator.key.test");
    fs::copy(home(&folder, 1, "validator.key"), &strangers).unwrap();
    let before = fs::read(&strangers).unwrap();
    set_up_signer(&settings, &folder.path("signer"), None).unwrap();
    assert!(fs::read(&strangers).unwrap() == before, "its voting key is taken");
}

#[test]
fn localnet_runs_no_network_that_it_has_not_made() {
    let folder = Folder::new();
    drop(folder.localnet(1));
    let genesis = folder.read("localnet/genesis.json").replace("\"localnet\"", "\"kelpline\"");
    folder.write("localnet/genesis.json", genesis);
    fs::remove_dir_all(folder.path("localnet/wallets")).unwrap();
    folder.run("localnet --validators 4").assert_fails_with("that `localnet` has not made");
}
