//! Short runs of `tidewater-lab` on real validator processes. They assert the promises, that every
//! transfer got its receipt, and that every fault took effect; never a speed.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use tempfile::TempDir;
use tidewater_bench::validator::Embargo;
use tidewater_bench::{Layout, Report, Site, files};
use tidewater_node::{NodeConfig, accept_loss};
use tidewater_protocol::Genesis;
use tidewater_scenario::FaultKind;

const PROGRAM: &str = env!("CARGO_BIN_EXE_tidewater-lab");

/// A folder to work in, and a share of the machine: each run takes about two cores.
struct Lab {
    folder: TempDir,
    _share: Option<RwLockReadGuard<'static, ()>>,
    _whole: Option<RwLockWriteGuard<'static, ()>>,
}

impl Lab {
    fn new() -> Self {
        Self::open(std::thread::available_parallelism().unwrap().get() < 8)
    }

    /// No other test of this file runs meanwhile.
    fn alone() -> Self {
        Self::open(true)
    }

    fn open(is_alone: bool) -> Self {
        static MACHINE: RwLock<()> = RwLock::new(());
        let _whole = is_alone.then(|| MACHINE.write().unwrap_or_else(PoisonError::into_inner));
        let _share = (!is_alone).then(|| MACHINE.read().unwrap_or_else(PoisonError::into_inner));
        let shipped = Path::new(PROGRAM).with_file_name("tidewater");
        assert!(shipped.exists(), "run `cargo build -p tidewater` first, or test the workspace");
        Self { folder: tempfile::tempdir().unwrap(), _share, _whole }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn write(&self, name: &str, text: &str) {
        std::fs::write(self.path(name), text).unwrap();
    }

    fn await_line(&self, log: &str, line: &str) {
        let give_up_at = Instant::now() + Duration::from_secs(180);
        let read = || String::from_utf8_lossy(&std::fs::read(self.path(log)).unwrap()).into_owned();
        while !read().contains(line) {
            assert!(Instant::now() < give_up_at, "no `{line}` in:\n{}", read());
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command.args(arguments.split_whitespace()).current_dir(&self.folder);
        command
    }

    #[track_caller]
    fn expect(&self, status: i32, arguments: &str) -> String {
        let output = self.command(arguments).output().unwrap();
        let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        assert_eq!(output.status.code(), Some(status), "{arguments}\n{said}");
        said
    }

    #[track_caller]
    fn bench(&self, options: &str) -> Report {
        self.expect(0, &format!("bench --wallets 1000 --dir data --json report.json {options}"));
        assert_eq!(std::fs::read_dir(self.path("data")).unwrap().count(), 0, "it cleans up");
        files::read_json(&self.path("report.json")).unwrap()
    }
}

/// Runs four validators under faults, each written `KIND WHO AT_S [FOR_S [AMOUNT]]`.
#[track_caller]
fn assert_all_acked(seconds: u32, faults: &[&str]) -> Report {
    assert_all_acked_with(&format!("--seconds {seconds}"), faults)
}

#[track_caller]
fn assert_all_acked_with(options: &str, faults: &[&str]) -> Report {
    let lab = Lab::new();
    let table = |fault: &&str| {
        let words = ["kind", "who", "at_s", "for_s", "amount"].iter().zip(fault.split(' '));
        let line = |(key, word): (&&str, &str)| match word.starts_with(char::is_alphabetic) {
            true => format!("{key} = '{word}'\n"),
            false => format!("{key} = {word}\n"),
        };
        format!("[[fault]]\n{}", words.map(line).collect::<String>())
    };
    lab.write("faults.toml", &faults.iter().map(table).collect::<String>());
    let report = lab.bench(&format!("--validators 4 --rate 400 {options} --faults faults.toml"));
    assert_eq!(report.acked, report.offered, "{report}");
    assert_eq!(report.faults.len(), faults.len());
    report
}

/// The same, and each fault must have taken effect.
#[track_caller]
fn assert_survives(seconds: u32, faults: &[&str]) -> Report {
    let report = assert_all_acked(seconds, faults);
    assert!(report.faults.iter().all(|fault| fault.took_effect == Some(true)), "{report}");
    report
}

#[test]
fn a_trace_over_a_wide_area_network_gets_every_answer_right() {
    let lab = Lab::new();
    lab.write(
        "wan.toml",
        "regions = ['a', 'b']\nvalidators = [1, 1]\nround_trip_ms = [[2, 80], [80, 2]]",
    );
    lab.write(
        "trace.csv",
        "at_us,from,to,amount,memo_bytes,via\n\
         0,1,2,1000000000,4096,0;1;2;3\n\
         10,3,4,600000000,0,0\n\
         10,3,5,600000000,0,3\n\
         20,6,7,18446744073709551615,0,\n\
         30,8,8,5,0,\n\
         1000000,9,10,0,0,\n",
    );
    let report = lab.bench("--validators 4 --trace trace.csv --wan wan.toml");
    // One of wallet 3's two payments and the huge one are rejected; the zero is refused.
    assert_eq!((report.offered, report.acked, report.rejected, report.refused), (6, 5, 2, 1));
    assert_eq!((report.log_length, report.logs_compared), (5, 4));
    assert!(report.latency_ms.p50.unwrap() >= 80.0, "no quorum is within one region");
    assert_eq!(report.latency_ms.max, None);
    assert!(report.accepted_latency_ms.max.unwrap() >= 80.0, "the refusal does not hide them");
    assert!(report.refusal_latency_ms.max.is_some() && report.expired == 0, "{report}");
    for picture in ["latency", "timeline", "breakdown"] {
        lab.expect(0, &format!("plot {picture} report.json --out picture.svg"));
        assert!(std::fs::read_to_string(lab.path("picture.svg")).unwrap().contains("<text"));
    }
}

#[test]
fn every_extra_works_under_load() {
    let extras = "monitoring,tls,follower,statements,archive";
    let report =
        Lab::new().bench(&format!("--validators 4 --rate 400 --seconds 3 --with {extras}"));
    assert_eq!((report.acked, report.logs_compared), (report.offered, 4), "{report}");
}

#[test]
fn holds_and_policies_survive_a_power_loss_and_a_wiped_disk() {
    let report = assert_all_acked_with(
        "--seconds 12 --with holds",
        &["power-loss all 2 1", "wipe [1] 7 0.5"],
    );
    assert!(report.faults.iter().all(|fault| fault.took_effect == Some(true)), "{report}");
    assert!(report.logs_compared == 4 && report.clients.contains_key("ended_holds"), "{report}");
}

#[test]
fn acks_survive_a_power_loss_everywhere_and_disks_that_forget() {
    let report =
        assert_survives(16, &["power-loss all 2 1", "wipe [1] 7 0.5", "rollback [1] 13 0.5"]);
    // Three connections for each pair, and each client's own.
    assert!(report.faults[0].effects["closes_held"] >= 6 * 3 + 4, "{report}");
}

#[test]
fn payments_in_two_currencies_stay_whole_through_a_power_loss() {
    let lab = Lab::new();
    lab.write("faults.toml", "[[fault]]\nkind = 'power-loss'\nwho = 'all'\nat_s = 2\nfor_s = 1");
    let report =
        lab.bench("--validators 4 --rate 300 --seconds 6 --multi-leg 0.2 --faults faults.toml");
    assert_eq!(report.faults[0].took_effect, Some(true), "{report}");
    assert_eq!((report.acked, report.rejected), (report.offered, 0), "{report}");
}

/// Two claims in a hundred repeat an earlier one. The checker fails the run if any of those is paid.
#[test]
fn a_key_is_paid_once_through_a_power_loss() {
    let lab = Lab::new();
    lab.write("faults.toml", "[[fault]]\nkind = 'power-loss'\nwho = 'all'\nat_s = 2\nfor_s = 1");
    let load = "--rate 400 --seconds 6 --books 0.8 --multi-leg 0.2";
    let report = lab.bench(&format!("--validators 4 {load} --faults faults.toml"));
    assert_eq!(
        (report.faults[0].took_effect, report.acked),
        (Some(true), report.offered),
        "{report}"
    );
    assert!((10..100).contains(&report.rejected), "{report}");
}

/// Those of the first 20 s are signed before the start, and so go stale.
#[test]
fn claims_are_paid_after_a_handover() {
    let lab = Lab::new();
    lab.write("faults.toml", "[[fault]]\nkind = 'amend-rules'\nwho = [0]\nat_s = 1");
    let report = lab.bench("--validators 4 --rate 100 --seconds 40 --books 1 --faults faults.toml");
    assert_eq!(report.faults[0].took_effect, Some(true), "{report}");
    let signed_early: u64 = report.timeline[..=20].iter().map(|second| second.offered).sum();
    assert!(report.acked == report.offered && report.rejected <= signed_early, "{report}");
}

#[test]
fn acks_survive_when_every_validator_is_wiped_in_turn() {
    let report = assert_survives(12, &["wipe-in-turn all 2"]);
    assert_eq!(report.faults[0].effects["processes_restarted"], 4, "{report}");
}

#[test]
fn a_validator_catches_up_while_a_liar_keeps_its_peers_reading_old_data() {
    assert_survives(10, &["read-history [3] 1", "crash [1] 4 2"]);
}

#[test]
fn receipts_resume_when_leaders_stop_and_the_network_splits() {
    let faults = [
        "pause next-leaders:1 1 3",
        "partition [0,1] 6 2",
        "loss all 10 2 2",
        "crash next-leaders:1 13 1",
    ];
    assert_survives(15, &faults);
}

#[test]
fn a_failing_disk_and_a_wrong_clock_cost_no_answer() {
    let faults = [
        "slow-disk [2] 1 2 100",
        "clock-skew [2] 3 2 3000",
        "full-disk [2] 6 2 0",
        "corrupt-disk [2] 9 1 20",
        "crash [2] 10 1",
    ];
    assert_survives(12, &faults);
}

/// The crash and the copy for the rollback need the throttle to find a new process, and to wake
/// none that the lab has frozen.
#[test]
fn a_slow_cpu_outlasts_other_faults_of_its_victim_and_costs_no_answer() {
    let faults = ["slow-cpu [2] 0 20 60", "crash [2] 1 1", "pause [2] 4 2", "rollback [2] 8 1"];
    let report = assert_survives(10, &faults);
    let slow = &report.faults[0];
    assert!((45.0..75.0).contains(&slow.cpu_taken_percent.unwrap()), "{report}");
    assert!(slow.effects["throttled_us"] > 10_000_000, "{report}");
}

#[test]
fn transfers_that_wait_out_their_deadline_expire_and_their_seconds_have_no_goodput() {
    let lab = Lab::new();
    lab.write("faults.toml", "[[fault]]\nkind = 'pause'\nwho = 'all'\nat_s = 2\nfor_s = 12");
    let options = "--rate 100 --seconds 6 --warm-up 1 --deadline-s 5 --faults faults.toml";
    let report = lab.bench(&format!("--validators 4 {options}"));
    assert!(report.expired > 0 && report.expired <= report.offered - report.acked, "{report}");
    assert_eq!((report.worst_second_acked, report.latency_ms.p99), (Some(0), None));
}

#[test]
fn the_simulator_refuses_a_slow_cpu_where_work_takes_no_cpu() {
    let lab = Lab::new();
    lab.write("faults.toml", "[[fault]]\nkind = 'slow-cpu'\nwho = [1]\nat_s = 1\namount = 50");
    let sim = "sim --validators 4 --seeds 0 --faults faults.toml";
    assert!(lab.expect(2, sim).contains("add --hosts or --cores"));
    assert!(lab.expect(0, &format!("{sim} --cores 2")).contains("ms of a core taken"));
}

#[test]
fn one_lie_after_another_costs_no_answer() {
    let faults = [
        "withhold [3] 1 3",
        "swap-data [3] 4 3",
        "replay [3] 1 9",
        "forge [3] 7 3",
        "flood [3] 10 1",
        "lie-to-clients [3] 11 3",
    ];
    let report = assert_all_acked(14, &faults);
    // Once it has withheld, clients may have left it and peers stopped asking it: nothing to swap.
    let mut others = report.faults.iter().filter(|it| it.fault.kind != FaultKind::SwapData);
    assert!(others.all(|fault| fault.took_effect == Some(true)), "{report}");
}

/// Long, because on a small machine the wait before a fetch is some seconds.
#[test]
fn peers_refuse_swapped_batches_from_a_validator_that_they_trusted() {
    assert_survives(14, &["swap-data [3] 1 13"]);
    // A known withholder is hardly asked again (D13), but a backlog is fetched from everyone.
    let report = assert_survives(14, &["swap-data [3] 1 13", "crash [1] 2 5"]);
    assert!(report.faults[0].effects.get("batches_swapped") > Some(&0), "{report}");
}

/// Apart from the other lies, after which no client would still be talking to the liar.
#[test]
fn clients_catch_a_validator_that_lies_to_them() {
    let report = assert_survives(4, &["lie-to-clients [3] 1"]);
    assert!(report.clients["bad_answers"] > 0, "{report}");
    let deceived = report.banks.iter().find(|bank| bank.home == 3).expect("each bank has a row");
    assert!(deceived.client["bad_answers"] > 0, "{report}");
    assert!(report.faults[0].effects["false_expiries"] > 0, "{report}");
    assert!(report.faults[0].effects["false_balances"] > 0, "{report}");
    assert!(report.costs.counters.contains_key("evidence_total/3"), "peers keep the proof");
}

#[test]
fn a_leader_that_turns_cannot_stop_or_fork_the_log() {
    for kind in ["silent-leader", "slow-leader", "censor", "split-votes", "equivocate"] {
        assert_survives(5, &[&format!("{kind} next-leaders:1 1 4")]);
    }
}

/// Six validators call each other 45 times, and the limit leaves their relay room for 32 calls.
/// It must be enough for a validator, which needs about a hundred files.
#[test]
fn a_relay_without_room_for_a_call_ends_the_run_and_says_who_was_called() {
    let lab = Lab::new();
    lab.write("wan.toml", "regions = ['a']\nvalidators = [1]\nround_trip_ms = [[2]]");
    let run =
        "bench --validators 6 --wallets 1000 --rate 10 --seconds 60 --wan wan.toml --dir data";
    let mut command = Command::new("sh");
    command.args(["-c", &format!("ulimit -n 128 && exec \"$0\" {run}"), PROGRAM]);
    let output = command.current_dir(&lab.folder).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(2), "{said}");
    let reason = "error: a limit of 128 open files has room for 32 calls; open calls by callee: {";
    assert!(said.contains("relay-0 has ended") && said.contains(reason), "{said}");
}

#[test]
fn a_relay_that_dies_ends_the_run_and_no_validator_is_blamed() {
    let lab = Lab::new();
    lab.write("wan.toml", "regions = ['a']\nvalidators = [1]\nround_trip_ms = [[2]]");
    let run =
        "bench --validators 4 --wallets 1000 --rate 10 --seconds 60 --wan wan.toml --dir data";
    let relay_id = || {
        let folder = std::fs::read_dir(lab.path("data")).ok()?.next()?.ok()?.path();
        std::fs::read_to_string(folder.join("relay-0/pid")).ok().filter(|id| !id.is_empty())
    };
    std::thread::scope(|scope| {
        let bench = scope.spawn(|| lab.expect(2, run));
        while relay_id().is_none() && !bench.is_finished() {
            std::thread::sleep(Duration::from_millis(50));
        }
        std::thread::sleep(Duration::from_secs(3));
        assert!(Command::new("kill").arg(relay_id().unwrap()).status().unwrap().success());
        assert!(bench.join().unwrap().contains("relay-0 has ended"));
    });
}

/// Two "hosts" in folders of their own, whose validators are stopped however the test ends.
struct Hosts(Lab);

impl Hosts {
    /// Runs a step on both at once, with the host's number for each `#`.
    fn step(&self, step: &str, options: &str) -> [Option<i32>; 2] {
        let command = format!("{step} --dir host# --shard #/2 {options}");
        let start = |host| self.0.command(&command.replace('#', host)).spawn().unwrap();
        ["0", "1"].map(start).map(|mut running| running.wait().unwrap().code())
    }
}

impl Drop for Hosts {
    fn drop(&mut self) {
        for host in ["host0", "host1"] {
            let _ = self.0.command(&format!("stop --dir {host}")).output();
        }
    }
}

#[test]
fn the_steps_run_as_shards_and_validators_that_are_gone_fail_the_check() {
    let hosts = Hosts(Lab::new());
    let (lab, fine) = (&hosts.0, [Some(0); 2]);
    let port = Site::on_loopback(4).unwrap()[0].first_port;
    let network = format!("--hosts 127.0.0.1,127.0.0.1 --first-port {port} --validators 4");
    assert_eq!(hosts.step("prepare", &format!("{network} --wallets 1000")), fine);
    assert_eq!(hosts.step("start", "--wait"), fine);
    let start = (SystemTime::now() + Duration::from_secs(4)).duration_since(UNIX_EPOCH).unwrap();
    let load = format!("--start-at {} --rate 400 --seconds 2 --hot-spot 0:0.5", start.as_secs());
    assert_eq!(hosts.step("load", &load), fine);
    assert_eq!(hosts.step("check", "--summary #.json"), fine);

    lab.expect(0, "merge 0.json 1.json --json report.json");
    let report: Report = files::read_json(&lab.path("report.json")).unwrap();
    assert!(report.offered > 600 && report.acked == report.offered, "{report}");
    assert_eq!((report.log_length, report.logs_compared), (report.offered, 4));
    assert!(lab.expect(2, "merge 0.json").contains("only 1 of 2 shards"));

    lab.expect(0, "stop --dir host1");
    lab.expect(1, "check --dir host1 --shard 1/2 --summary 1.json");
    assert!(lab.expect(1, "merge 0.json 1.json").contains("P2: validator 2 cannot be read"));
}

#[test]
fn the_check_follows_a_handover_that_no_plan_has_made() {
    let hosts = Hosts(Lab::new());
    let (lab, port) = (&hosts.0, Site::on_loopback(4).unwrap()[0].first_port);
    let network = format!("--hosts 127.0.0.1 --first-port {port} --validators 4 --wallets 1000");
    lab.expect(0, &format!("prepare --dir host0 {network}"));
    lab.expect(0, "start --dir host0 --wait");
    lab.expect(0, "stop --dir host0");
    // An accepted loss is the shortest way to a handover.
    let layout = Layout::open(&lab.path("host0")).unwrap();
    for validator in layout.everyone() {
        let config = NodeConfig::read(&layout.config_file(validator.into())).unwrap();
        let genesis = Genesis::from_json(&std::fs::read_to_string(&config.genesis).unwrap());
        accept_loss(&config, genesis.unwrap().hash()).unwrap();
    }
    lab.expect(0, "start --dir host0 --wait");
    // The load is signed by this machine's clock, and the ledger's time is now about 608 s ahead.
    let start = (SystemTime::now() + Duration::from_secs(10)).duration_since(UNIX_EPOCH).unwrap();
    let load = format!("--start-at {} --rate 100 --seconds 2 --deadline-s 630", start.as_secs());
    lab.expect(0, &format!("load --dir host0 {load}"));
    assert!(
        lab.expect(1, "check --dir host0 --summary 0.json").contains("P1: the log does not lead")
    );
    lab.expect(0, "check --dir host0 --summary 0.json --accepted-loss");
    lab.expect(0, "merge 0.json --json report.json");
    let report: Report = files::read_json(&lab.path("report.json")).unwrap();
    // The loss block is empty.
    assert!(
        report.acked > 0 && report.log_length == report.acked && report.epochs == 2,
        "{report}"
    );
}

#[test]
fn every_founder_is_replaced_and_the_last_committee_has_every_transfer() {
    let report = assert_survives(8, &["replace-members all 1"]);
    assert_eq!((report.epochs, report.logs_compared), (5, 4));
    assert_eq!(report.faults[0].effects["members_left"], 4);
}

/// Changes of keys may share a handover with an amendment, but two amendments never do.
#[test]
fn a_validator_that_is_wiped_comes_back_after_the_keys_and_the_rules_have_changed() {
    let faults = ["wipe [0] 1 9", "rotate-keys [1,2] 2", "amend-rules [0] 2", "amend-rules [0] 3"];
    let report = assert_survives(12, &faults);
    assert!(report.epochs >= 3 && report.logs_compared == 4, "{report}");
}

#[test]
fn each_host_rotates_the_keys_of_its_own_validators() {
    let hosts = Hosts(Lab::new());
    let (lab, fine) = (&hosts.0, [Some(0); 2]);
    lab.write("faults.toml", "[[fault]]\nkind = 'rotate-keys'\nwho = 'all'\nat_s = 1");
    let port = Site::on_loopback(4).unwrap()[0].first_port;
    let network = format!("--hosts 127.0.0.1,127.0.0.1 --first-port {port} --validators 4");
    assert_eq!(
        hosts.step("prepare", &format!("{network} --wallets 1000 --faults faults.toml")),
        fine
    );
    assert_eq!(hosts.step("start", "--wait"), fine);
    let start = (SystemTime::now() + Duration::from_secs(4)).duration_since(UNIX_EPOCH).unwrap();
    let load =
        format!("--start-at {} --rate 400 --seconds 4 --faults faults.toml", start.as_secs());
    assert_eq!(hosts.step("load", &load), fine);
    assert_eq!(hosts.step("check", "--summary #.json"), fine);

    lab.expect(0, "merge 0.json 1.json --json report.json");
    let report: Report = files::read_json(&lab.path("report.json")).unwrap();
    assert!(report.acked == report.offered && report.epochs > 1, "{report}");
    assert_eq!((report.faults[0].effects["new_keys_in_force"], report.logs_compared), (4, 4));
}

#[test]
fn each_host_slows_its_own_validators_until_it_is_stopped() {
    let hosts = Hosts(Lab::new());
    let (lab, fine) = (&hosts.0, [Some(0); 2]);
    let fault = |kind, rest| format!("[[fault]]\nkind = '{kind}'\nwho = [0, 3]\n{rest}\n");
    let faults =
        fault("slow-cpu", "at_s = 0\namount = 50") + &fault("pause", "at_s = 2\nfor_s = 4");
    lab.write("faults.toml", &faults);
    let port = Site::on_loopback(4).unwrap()[0].first_port;
    let network = format!("--hosts 127.0.0.1,127.0.0.1 --first-port {port} --validators 4");
    assert_eq!(hosts.step("prepare", &format!("{network} --wallets 1000")), fine);
    assert_eq!(hosts.step("start", "--wait"), fine);
    let start = (SystemTime::now() + Duration::from_secs(4)).duration_since(UNIX_EPOCH).unwrap();
    let load =
        format!("--start-at {} --rate 400 --seconds 7 --faults faults.toml", start.as_secs());
    assert_eq!(hosts.step("load", &load), fine);

    // The system itself must show the stops, also now that `load` has ended.
    let is_ever_stopped = |home: &str| {
        let id = std::fs::read_to_string(lab.path(&format!("{home}/pid"))).unwrap();
        (0..500).any(|_| {
            std::thread::sleep(Duration::from_millis(5));
            std::fs::read_to_string(format!("/proc/{id}/stat")).unwrap().contains(") T ")
        })
    };
    let homes = ["host0/validator-0", "host0/validator-1", "host1/validator-3"];
    assert_eq!(homes.map(is_ever_stopped), [true, false, true]);

    assert_eq!(hosts.step("check", "--summary #.json"), fine);
    lab.expect(0, "merge 0.json 1.json --json report.json");
    let report: Report = files::read_json(&lab.path("report.json")).unwrap();
    assert!(report.acked == report.offered && report.faults[0].took_effect.unwrap(), "{report}");
    assert_eq!(report.worst_second_acked, report.timeline[5..7].iter().map(|it| it.acked).min());
    assert_eq!(report.timeline[5].acked, 0, "no throttle wakes a paused validator");
    assert!(lab.expect(0, "stop --dir host0").contains("3 stopped"));
}

/// The second host cannot ask any validator itself, so it can only have been told.
#[test]
fn hosts_that_send_a_trace_agree_on_the_next_leaders() {
    let hosts = Hosts(Lab::new());
    let (lab, fine) = (&hosts.0, [Some(0); 2]);
    lab.write(
        "faults.toml",
        "[[fault]]\nkind = 'pause'\nwho = 'next-leaders:1'\nat_s = 1\nfor_s = 1",
    );
    let rows: Vec<_> =
        (0..30).map(|row| format!("{},1,2,3,0,{}", row * 100_000, row % 2)).collect();
    lab.write("trace.csv", &rows.join("\n"));
    let port = Site::on_loopback(4).unwrap()[0].first_port;
    let network = format!("--hosts 127.0.0.1,127.0.0.1 --first-port {port} --validators 4");
    assert_eq!(hosts.step("prepare", &format!("{network} --wallets 1000")), fine);
    assert_eq!(hosts.step("start", "--wait"), fine);
    let genesis = std::fs::read_to_string(lab.path("host1/genesis.json")).unwrap();
    lab.write("host1/genesis.json", &genesis.replace("lab-1", "another"));
    let start = (SystemTime::now() + Duration::from_secs(4)).duration_since(UNIX_EPOCH).unwrap();
    let load = format!("--start-at {} --trace trace.csv --faults faults.toml", start.as_secs());
    assert_eq!(hosts.step("load", &load), fine);
    lab.write("host1/genesis.json", &genesis);
    assert_eq!(hosts.step("check", "--summary #.json"), fine);

    lab.expect(0, "merge 0.json 1.json --json report.json");
    let report: Report = files::read_json(&lab.path("report.json")).unwrap();
    assert_eq!((report.acked, report.faults[0].victims.len()), (30, 1));
    assert_eq!(report.workload.rate_per_s.round(), 10.0);
}

/// It also replays the log, and would rightly drop the snapshot if that were done first.
/// So its peers serve it no batches until it has joined. Its load is five times that of the others,
/// with short deadlines, so it runs alone.
#[test]
fn a_wiped_validator_joins_from_a_snapshot_and_ends_with_the_whole_log() {
    let hosts = Hosts(Lab::alone());
    let (lab, fine) = (&hosts.0, [Some(0); 2]);
    lab.write("faults.toml", "[[fault]]\nkind = 'wipe'\nwho = [3]\nat_s = 12\nfor_s = 0.5");
    let port = Site::on_loopback(4).unwrap()[0].first_port;
    let network = format!("--hosts 127.0.0.1,127.0.0.1 --first-port {port} --validators 4");
    let options = format!("{network} --wallets 1000 --faults faults.toml --cut-interval-ms 300");
    assert_eq!(hosts.step("prepare", &options), fine);
    for validator in 0..4 {
        let file = format!("host{}/validator-{validator}/node.toml", validator / 2);
        let settings = std::fs::read_to_string(lab.path(&file)).unwrap();
        lab.write(&file, &settings.replace("join_lead_s = 60", "join_lead_s = 0"));
    }
    let embargo_files = ["host0", "host1"].map(|host| {
        let layout = Layout { hooked: [0, 1, 2].into(), ..Layout::open(&lab.path(host)).unwrap() };
        files::write_json(&lab.path(host).join("lab.json"), &layout).unwrap();
        Embargo::file(&layout)
    });
    assert_eq!(hosts.step("start", "--wait"), fine);
    let start = (SystemTime::now() + Duration::from_secs(4)).duration_since(UNIX_EPOCH).unwrap();
    let load = "--rate 2000 --seconds 16 --deadline-s 8 --faults faults.toml";
    let embargo = Embargo { on: 3, from_us: (start.as_secs() + 12) * 1_000_000 };
    embargo_files.iter().for_each(|file| files::write_json(file, &embargo).unwrap());
    std::thread::scope(|scope| {
        scope.spawn(|| {
            lab.await_line("host1/validator-3/log", "starting again from a checkpoint");
            embargo_files.iter().for_each(|file| std::fs::remove_file(file).unwrap());
        });
        assert_eq!(hosts.step("load", &format!("--start-at {} {load}", start.as_secs())), fine);
    });
    assert_eq!(hosts.step("check", "--resolve --summary #.json"), fine);

    lab.expect(0, "merge 0.json 1.json --json report.json");
    let report: Report = files::read_json(&lab.path("report.json")).unwrap();
    assert_eq!((report.log_length, report.logs_compared), (report.acked, 4), "{report}");
    assert_eq!(report.acked + report.clients["proven_expiries"], report.offered, "{report}");
}

#[test]
fn every_outcome_is_checked_on_an_aged_ledger() {
    let report =
        Lab::new().bench("--validators 1 --rate 400 --seconds 2 --aged 600000 --multi-leg 0.2");
    assert_eq!((report.acked, report.rejected, report.logs_compared), (report.offered, 0, 1));
}
