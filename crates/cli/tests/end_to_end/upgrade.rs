//! Networks that real earlier builds wrote (`samples/old`) carry on under this one.

use std::fs;
use std::net::{Ipv4Addr, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, SystemTime};

use serde_json::Value;
use tidewater_node::{NodeConfig, WaitingSigner, prepare_signer, set_up_signer};
use tidewater_protocol::{Epochs, NEWEST_VERSION};
use tidewater_signer::Server;
use tidewater_testkit::S3Server;

use crate::harness::{ALICE, Folder, Process, curl, eventually};

pub const MARIA: &str = "localnet/wallets/maria.key";
pub const ANY_PORT: &str = "127.0.0.1:0";
pub const HALTED: &str = "0ee91255-halted";

/// Waits until no other test uses the ports that a sample's genesis names.
pub fn take_turn(first_port: u16) -> UdpSocket {
    loop {
        match UdpSocket::bind((Ipv4Addr::LOCALHOST, first_port)) {
            Ok(turn) => return turn,
            Err(error) => assert_eq!(error.kind(), std::io::ErrorKind::AddrInUse),
        }
        std::thread::sleep(Duration::from_millis(100));
    }
}

pub fn unpack(sample: &str) -> Folder {
    let (folder, mut tar) = (Folder::new(), Command::new("tar"));
    let path = format!("{}/../../samples/old/{sample}.tar.xz", env!("CARGO_MANIFEST_DIR"));
    tar.args(["--no-same-owner", "-xf", &path]).current_dir(folder.path(""));
    assert!(tar.status().unwrap().success());
    folder
}

pub fn config(member: usize) -> String {
    format!("--config localnet/validator-{member}/node.toml")
}

pub fn home(folder: &Folder, member: usize, name: &str) -> PathBuf {
    folder.path(format!("localnet/validator-{member}/{name}"))
}

pub fn upgrade(folder: &Folder, member: usize, code: i32) -> Value {
    folder.run(&format!("--json upgrade {}", config(member))).json(code)
}

pub fn start(folder: &Folder, member: usize) -> Process {
    let mut node =
        folder.command(&format!("node --exit-with-stdin --confirm-date {}", config(member)));
    Process(node.env("RUST_LOG", "warn").stdin(Stdio::piped()).spawn().unwrap())
}

pub fn give_signer(folder: &Folder, member: usize) {
    let signer = folder.path(format!("signer-{member}"));
    set_up_signer(&home(folder, member, "node.toml"), &signer, None).unwrap();
}

/// For a member that has forgotten, and that the others wait for (S11).
pub fn learn_handover_and_accept_loss(folder: &Folder, member: usize, handover: &str) -> Process {
    let (learning, settings) = (start(folder, member), home(folder, member, "node.toml"));
    let status = format!("http://{}/v1/status", NodeConfig::read(&settings).unwrap().api.listen);
    eventually("it has the handover", || curl(&status, &[], None).1["handover"] == handover);
    crate::signers::wait_for(folder, settings.to_str().unwrap(), "forgot");
    drop(learning);
    folder
        .run(&format!("--json accept-loss {} --newest-handover {handover}", config(member)))
        .json(0);
    start(folder, member)
}

fn wait_for(page: &str, member: usize) {
    wait_for_at(6800, page, member);
}

pub fn wait_for_at(first_port: usize, page: &str, member: usize) {
    let url = format!("http://127.0.0.1:{}/{page}", first_port + 2 + 3 * member);
    eventually(&format!("{url} answers"), || curl(&url, &[], None).0 == 200);
}

/// The names and bytes of the files right inside a folder.
pub fn files(folder: &Path) -> Vec<(String, Vec<u8>)> {
    let entries = fs::read_dir(folder).unwrap().map(Result::unwrap);
    let read =
        |it: fs::DirEntry| Some((it.file_name().into_string().ok()?, fs::read(it.path()).ok()?));
    let mut files: Vec<_> = entries.filter_map(read).collect();
    files.sort();
    files
}

/// Spoils the header of each record in the folder's segments that has such a kind and number.
fn spoil(folder: &Path, is_chosen: impl Fn(u8, u64) -> bool) -> usize {
    let mut count = 0;
    for (name, mut bytes) in files(folder).into_iter().filter(|it| it.0.starts_with("segment-")) {
        let mut at = 0;
        while let Some(&header) = bytes.get(at..).and_then(<[u8]>::first_chunk::<64>) {
            if is_chosen(header[0], u64::from_be_bytes(header[1..9].try_into().unwrap())) {
                (bytes[at + 63], count) = (!header[63], count + 1);
            }
            let padding_bytes = u16::from_le_bytes([header[42], header[43]]);
            let body_bytes = u32::from_le_bytes(header[44..48].try_into().unwrap());
            at += 64 + usize::from(padding_bytes) + body_bytes as usize;
        }
        fs::write(folder.join(name), bytes).unwrap();
    }
    count
}

/// All that the old build answered still holds, its outbox pays nothing again, and payments go on.
pub fn assert_carries_on(folder: &Folder) {
    let old: Value = serde_json::from_str(&folder.read("answers.json")).unwrap();
    let pay = |terms: &str| {
        folder
            .run(&format!("--json send --from {ALICE} --to {MARIA} --amount 10.50 {terms}"))
            .json(0)
    };
    let entry_of = |verdict: &Value| verdict["receipt"]["inclusion"]["entry"].clone();
    for name in ["first", "last"] {
        let again = pay(&format!("--reference {}", name.to_uppercase()));
        let saved = folder.run(&format!("--json receipt verify {name}.json")).json(0);
        assert_eq!(entry_of(&again), entry_of(&saved));
    }
    for (name, amount) in old["balances"].as_object().unwrap() {
        let amount = amount.as_str().unwrap().parse().unwrap();
        folder.assert_balance(&format!("localnet/wallets/{name}.key"), amount);
    }
    let movements = |csv: &str| {
        Vec::from_iter(csv.lines().filter(|it| !it.ends_with("closing balance")).map(String::from))
    };
    let statement = folder.run(&format!("statement --csv {MARIA}")).output;
    assert_eq!(movements(&statement), movements(old["statement"].as_str().unwrap()));
    pay("");
    for member in 0..4 {
        let log = folder.run(&format!("--json log --limit 10000 --validator {member}")).output;
        let log: Vec<_> =
            log.lines().map(|it| entry_of(&serde_json::from_str(it).unwrap())).collect();
        assert!(log.starts_with(old["entries"].as_array().unwrap()));
        folder.run(&format!("--json audit --validator {member}")).json(0);
    }
    crate::book_reads::assert_opens_with_earlier_debits(folder);
}

/// Validator 0 has archived segments, 1 has inherited an archive, and 2 has been restored
/// from a backup. Validator 3 was stopped before the handover.
#[test]
fn every_kind_of_folder_converts_and_passes_an_audit_and_no_old_file_changes() {
    let folder = unpack(HALTED);
    let finished = upgrade(&unpack(HALTED), 0, 0);
    for member in 0..4 {
        let before = files(&home(&folder, member, "data"));
        let converted = upgrade(&folder, member, 0);
        assert_eq!(converted["handover"].is_null(), member == 3);
        assert_eq!(converted == finished, member < 3);
        assert_eq!(upgrade(&folder, member, 0), converted);
        folder.run(&format!("--json audit {}", config(member))).json(0);
        let after = files(&home(&folder, member, "data"));
        assert!(before.iter().all(|file| after.contains(file)));
    }
}

/// After version 1, a verifier that knows of an epoch's end does not believe that epoch's keys.
pub fn renew_receipts(folder: &Folder) {
    for name in ["first", "last"] {
        folder.run(&format!("--json receipt renew {name}.json")).json(0);
    }
}

pub fn start_all(folder: &Folder, first_port: usize) -> [Process; 4] {
    let nodes = [0, 1, 2, 3].map(|member| start(folder, member));
    for page in ["ready", "whole"] {
        (0..4).for_each(|member| wait_for_at(first_port, page, member));
    }
    nodes
}

/// Passes an amendment with these options of `governance draft`, and waits until it is in force.
pub fn amend(folder: &Folder, name: &str, options: &str) {
    let govern = |arguments: String| folder.run(&format!("--json governance {arguments}")).json(0);
    govern(format!("draft {options} --out {name}.json"));
    for member in 0..3 {
        let key = format!("localnet/validator-{member}/governance.key");
        govern(format!("sign {name}.json --key {key} --out {name}.{member}"));
    }
    govern(format!("submit {name}.json {name}.0 {name}.1 {name}.2"));
    govern(format!("wait {name}.json"));
}

pub fn raise_version(folder: &Folder) {
    amend(folder, "newest", &format!("--raise-version {NEWEST_VERSION}"));
}

#[test]
fn the_archives_catalog_stands_in_for_lost_small_files() {
    let folder = unpack(HALTED);
    for (member, name) in [(1, "data/inherited"), (2, "data/versions")] {
        fs::remove_file(home(&folder, member, name)).unwrap();
        assert_eq!(upgrade(&folder, member, 0), upgrade(&folder, 0, 0));
    }
}

#[test]
fn a_conversion_reports_a_gap_while_the_archive_is_away_and_carries_on_once_it_is_back() {
    let folder = unpack(HALTED);
    let [archive, away] = ["archive", "away"].map(|name| home(&folder, 0, name));
    fs::rename(&archive, &away).unwrap();
    fs::create_dir(&archive).unwrap();
    folder.run(&format!("upgrade {}", config(0))).assert_fails_with("in the archive");
    fs::write(archive.join("tidewater-archive"), "").unwrap();
    assert_eq!(upgrade(&folder, 0, 1)["gap"], 1);
    fs::remove_dir_all(&archive).unwrap();
    fs::rename(&away, &archive).unwrap();
    assert_eq!(upgrade(&folder, 0, 0), upgrade(&folder, 1, 0));
}

#[test]
fn an_old_archive_is_read_from_a_bucket_too() {
    let (folder, root) = (unpack(HALTED), tempfile::tempdir().unwrap());
    let (server, path) = (S3Server::start(root.path()), home(&folder, 1, "node.toml"));
    let mut settings = NodeConfig::read(&path).unwrap();
    let old =
        PathBuf::from(std::mem::replace(&mut settings.archive.location, "s3://bucket/old".into()));
    folder.write("s3.key", S3Server::CREDENTIALS);
    settings.archive.credentials = Some(folder.path("s3.key"));
    settings.archive.endpoint = server.endpoint();
    settings.write(&path).unwrap();
    let objects = settings.archive.objects().unwrap();
    for prefix in fs::read_dir(&old).unwrap().flatten().filter(|it| it.path().is_dir()) {
        for (name, bytes) in files(&prefix.path()) {
            objects
                .put(
                    &format!("{}/{name}", prefix.file_name().display()),
                    &mut [Ok(bytes.into())].into_iter(),
                )
                .unwrap();
        }
    }
    assert_eq!(upgrade(&folder, 1, 0), upgrade(&folder, 0, 0));
}

#[test]
fn a1_a_converted_validator_archives_although_its_operator_never_made_the_marker() {
    let (_turn, folder) = (take_turn(6800), unpack(HALTED));
    let (archive, settings) = (home(&folder, 0, "archive"), home(&folder, 0, "node.toml"));
    upgrade(&folder, 0, 0);
    fs::remove_dir_all(&archive).unwrap();
    let by_default = fs::read_to_string(&settings).unwrap().replace("needs_marker = false", "");
    fs::write(settings, by_default).unwrap();
    give_signer(&folder, 0);
    let _node = start(&folder, 0);
    eventually("a chunk is archived", || {
        let mut inside = fs::read_dir(&archive).into_iter().flatten();
        inside.any(|own| own.unwrap().path().join("chunks").exists())
    });
    assert!(!archive.join("tidewater-archive").exists());
}

#[test]
fn another_validators_folder_is_refused_untouched() {
    let folder = unpack(HALTED);
    fs::copy(home(&folder, 1, "validator.key"), home(&folder, 0, "validator.key")).unwrap();
    folder.run(&format!("upgrade {}", config(0))).assert_fails_with("another validator");
    assert!(!home(&folder, 0, "data/upgrade").exists());
}

/// What steps 1 and 3 of the upgrade do to a signer. The confirmation that step 3 asks for takes the old
/// program, so `scripts/compatibility/upgrade-check` tests that.
pub fn mark_signer(folder: &Folder, member: usize) {
    let (settings, signer) =
        (home(folder, member, "node.toml"), folder.path(format!("signer-{member}")));
    prepare_signer(&settings, &signer, ANY_PORT).unwrap();
    let server = Server::open(&signer, ANY_PORT.parse().unwrap()).unwrap();
    let waiting =
        WaitingSigner::call(&NodeConfig::read(&settings).unwrap(), &server.address().to_string());
    waiting.unwrap().begin_mark(&Epochs::new(folder.genesis().committee().unwrap())).unwrap();
}

#[test]
fn a_halted_network_carries_on_with_a_member_that_has_a_gap_and_one_that_missed_the_end() {
    carry_on_after_the_halt(HALTED, |_| {});
}

#[test]
fn a_halted_network_that_has_handed_over_to_version_3_carries_on() {
    carry_on_after_the_halt("0ee91255-halted-for-3", raise_version);
}

/// The quorum is two members with marks, and one without.
fn carry_on_after_the_halt(sample: &str, once_whole: fn(&Folder)) {
    let (_turn, folder) = (take_turn(6800), unpack(sample));
    let before = files(&home(&folder, 0, "data"));
    assert!(spoil(&home(&folder, 2, "data"), |kind, _| kind == 1) > 0);
    assert!(upgrade(&folder, 2, 1)["gap"].is_u64());
    (0..2).for_each(|member| mark_signer(&folder, member));
    (0..4).for_each(|member| give_signer(&folder, member));
    let handover = upgrade(&folder, 0, 0)["handover"].as_str().unwrap().to_owned();
    folder.run(&format!("--json accept-loss {} --newest-handover {handover}", config(2))).json(0);
    let mut nodes: Vec<_> = (0..3).map(|member| start(&folder, member)).collect();
    nodes.push(learn_handover_and_accept_loss(&folder, 3, &handover));
    (0..4).for_each(|member| wait_for("whole", member));
    once_whole(&folder);
    eventually("the loss has ended its epoch", || folder.run("receipt renew first.json").code == 0);
    renew_receipts(&folder);
    assert_carries_on(&folder);
    assert!(files(&home(&folder, 0, "data/before-upgrade")) == before);

    nodes.truncate(3);
    let _restarted = start(&folder, 3);
    wait_for("whole", 3);
    assert!(home(&folder, 3, "data/before-upgrade").exists());
}

/// Member 2's signer has no mark, so it needs all three others (S8).
#[test]
fn a_member_that_missed_the_end_keeps_its_mark_and_lets_in_one_with_a_gap_and_no_mark() {
    let (_turn, folder) = (take_turn(6800), unpack(HALTED));
    assert!(spoil(&home(&folder, 2, "data"), |kind, _| kind == 1) > 0);
    for member in [0, 1, 3] {
        mark_signer(&folder, member);
    }
    (0..4).for_each(|member| give_signer(&folder, member));
    let _nodes = [0, 1, 2, 3].map(|member| start(&folder, member));
    for page in ["ready", "whole"] {
        (0..4).for_each(|member| wait_for(page, member));
    }
    assert_carries_on(&folder);
}

#[test]
fn an_old_mark_is_not_believed_in_a_copy_nor_in_an_image_of_two_days_ago() {
    let (_turn, folder) = (take_turn(6800), unpack(HALTED));
    crate::without_signers::forget_creation_of_mark(&folder, 0);
    let taken_at = SystemTime::now() - Duration::from_secs(2 * 24 * 3600);
    fs::File::open(home(&folder, 0, "validator.mark")).unwrap().set_modified(taken_at).unwrap();
    for member in 0..2 {
        give_signer(&folder, member);
        let (_node, settings) = (start(&folder, member), home(&folder, member, "node.toml"));
        crate::signers::wait_for(&folder, settings.to_str().unwrap(), "forgot: its mark is lost");
    }
}

#[test]
fn no_signer_takes_the_voting_key_while_the_old_program_may_need_it() {
    let folder = unpack(HALTED);
    let set_up = |member: usize, options: &str| {
        let place = format!("--address 127.0.0.1:6819 --dir signer-{member}");
        folder.run(&format!("--json signer set-up {} {place} {options}", config(member)))
    };
    let before = files(&home(&folder, 3, ""));
    set_up(3, "").assert_fails_with("upgrade the network first");
    set_up(3, "--before-handover").json(0);
    assert!(files(&home(&folder, 3, "")) == before);
    set_up(3, "--missed-handover").json(0);
    set_up(0, "").json(0);
}

#[test]
fn a_signer_that_runs_already_gets_no_second_folder_even_if_the_set_up_is_cut_short() {
    let (folder, settings) = (unpack(HALTED), "localnet/validator-0/node.toml");
    mark_signer(&folder, 0);
    let server = Server::open(&folder.path("signer-0"), ANY_PORT.parse().unwrap()).unwrap();
    let before = folder.read(settings);
    for _ in 0..2 {
        let set_up = format!("--json signer set-up {} --address {}", config(0), server.address());
        assert!(folder.run(&set_up).json(0)["signer"].is_null() && !folder.path("signer").exists());
        assert!(!folder.read("localnet/validator-0/validator.key").contains("signing_seed"));
        assert!(folder.read(settings).contains(&server.address().to_string()));
        folder.write(settings, &before);
    }
}

#[test]
fn a_set_up_that_misses_the_signer_of_step_1_does_not_advise_a_second() {
    let folder = unpack(HALTED);
    mark_signer(&folder, 0);
    let port = tidewater_testkit::claim_ports(1).unwrap().next().unwrap();
    let said =
        folder.run(&format!("signer set-up {} --address 127.0.0.1:{port}", config(0))).output;
    assert!(said.contains("has answered at") && said.contains("Never start a second"), "{said}");
}

#[test]
fn s9_no_member_declares_without_a_signer_and_none_gets_a_mark_after_the_handover() {
    let (_turn, folder) = (take_turn(6800), unpack(HALTED));
    let declare = format!("upgrade {} --declare-ready", config(3));
    folder.run(&declare).assert_fails_with("needs a running signer");
    let _nodes = [0, 1, 2].map(|member| {
        mark_signer(&folder, member);
        give_signer(&folder, member);
        start(&folder, member)
    });
    (0..3).for_each(|member| wait_for("ready", member));
    let settings = home(&folder, 3, "node.toml");
    prepare_signer(&settings, &folder.path("late"), ANY_PORT).unwrap();
    let server = Server::open(&folder.path("late"), ANY_PORT.parse().unwrap()).unwrap();
    let address = server.address().to_string();
    let before = files(&folder.path("localnet"));
    folder.run(&format!("{declare} --signer {address}")).assert_fails_with("gets no mark");
    let late = WaitingSigner::call(&NodeConfig::read(&settings).unwrap(), &address);
    assert!(!late.unwrap().has_mark());
    assert!(files(&folder.path("localnet")) == before, "it has written beside genesis");
}

#[test]
fn localnet_keeps_a_payment_whose_block_only_the_voting_logs_hold() {
    let (_turn, folder) = (take_turn(6820), unpack("0ee91255-localnet"));
    let saved: Value = serde_json::from_str(&folder.read("last.json")).unwrap();
    let last = saved["receipt"]["results"]["statement"]["height"].as_u64().unwrap();
    let is_of_the_commit = |kind, height| (3..=6).contains(&kind) && height >= last;
    assert!(
        (0..4).map(|it| spoil(&home(&folder, it, "data"), is_of_the_commit)).sum::<usize>() > 0
    );
    drop(folder.localnet(4));
    let _network = folder.localnet(4);
    assert_carries_on(&folder);
}

/// As if `localnet` was killed after it had ended the log, and the old program then paid some more.
#[test]
fn an_ending_that_the_old_program_has_gone_past_is_refused() {
    let [earlier, later] = [(); 2].map(|()| unpack("0ee91255-localnet"));
    let saved: Value = serde_json::from_str(&earlier.read("last.json")).unwrap();
    let last = saved["receipt"]["results"]["statement"]["height"].as_u64().unwrap();
    let (mut configs, mut keys) = (Vec::new(), Vec::new());
    for member in 0..4 {
        let data = home(&earlier, member, "data");
        spoil(&data, |kind, height| (3..=6).contains(&kind) && height >= last);
        for (name, _) in files(&data).iter().filter(|it| it.0.starts_with("votes-")) {
            fs::remove_file(data.join(name)).unwrap();
        }
        configs.push(NodeConfig::read(&home(&earlier, member, "node.toml")).unwrap());
        keys.push(earlier.wallet(&format!("localnet/validator-{member}/governance.key")));
    }
    tidewater_upgrade::end_old_protocol(&configs, &keys, SystemTime::now().into(), &mut drop)
        .unwrap();
    fs::rename(home(&earlier, 0, "data/upgrade"), home(&later, 0, "data/upgrade")).unwrap();
    later.run(&format!("upgrade {}", config(0))).assert_fails_with("an earlier conversion");
}

#[test]
fn localnet_refuses_to_drop_a_block_that_every_member_has_lost() {
    let folder = unpack("0ee91255-localnet");
    (0..4).for_each(|member| _ = spoil(&home(&folder, member, "data"), |kind, _| kind == 1));
    folder.run("localnet").assert_fails_with("no member's folder or archive holds all of block");
    assert!(!home(&folder, 0, "data/before-upgrade").exists());
}

#[test]
fn localnet_upgrades_a_network_whose_genesis_has_no_limit_on_accounts() {
    let (_turn, folder) = (take_turn(6840), unpack("eaedd3b-localnet"));
    folder.run("--json receipt verify last.json").json(0);
    let _network = folder.localnet(4);
    assert_carries_on(&folder);
}

#[test]
fn a_network_of_format_2_is_refused_untouched_and_its_receipts_verify() {
    let folder = unpack("77cd891-format-2");
    let before = files(&home(&folder, 0, "data"));
    for command in
        ["localnet", "status", &format!("upgrade {}", config(0)), &format!("node {}", config(0))]
    {
        folder.run(command).assert_fails_with("format 2");
    }
    assert!(files(&home(&folder, 0, "data")) == before);

    assert_eq!(folder.run("--json receipt verify last.json").json(0)["outcome"], "applied");
    let mut forged: Value = serde_json::from_str(&folder.read("last.json")).unwrap();
    forged["receipt"]["results"]["statement"]["timestamp"] = 1.into();
    folder.write("last.json", forged.to_string());
    assert_eq!(folder.run("--json receipt verify last.json").json(7)["status"], "forged");
}
