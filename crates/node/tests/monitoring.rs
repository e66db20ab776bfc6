//! The metrics, and the alerts and dashboard in `deploy/`, against a real Prometheus.
//!
//! These tests are a program of their own because they start processes. Until its exec, a child
//! holds every port of its parent, even one that another test has just closed to restart a node.

#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "node/harness.rs"]
mod harness;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use serde_json::Value;
use tidewater_testkit::claim_ports;

use crate::harness::{Testnet, wait_until};

const MISSING_TOOL: &str = "Prometheus is needed: run scripts/install-test-tools";
/// These have no series until a peer has misbehaved.
const RARE_METRICS: [&str; 2] = ["tidewater_evidence", "tidewater_peer_malformed_messages"];

fn repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

fn read(path: &str) -> String {
    fs::read_to_string(repository(path)).unwrap()
}

/// Whether `promtool` succeeded, and what it printed.
fn promtool(arguments: &[&str]) -> (bool, String) {
    let mut command = Command::new("promtool");
    let output =
        command.args(arguments).current_dir(repository("deploy")).output().expect(MISSING_TOOL);
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

/// The metrics that a text names, without the endings of their series.
fn metrics_in(text: &str) -> BTreeSet<&str> {
    let words = text.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
    let series = words.filter(|word| word.starts_with("tidewater_"));
    let endings = ["_total", "_bucket", "_sum", "_count"];
    series
        .map(|it| endings.iter().find_map(|ending| it.strip_suffix(ending)).unwrap_or(it))
        .collect()
}

/// Enough of everything for each ordinary metric to have a series.
fn make_traffic(testnet: &Testnet) {
    testnet.pay(0, &testnet.transfer()).unwrap();
    let stranger = tidewater_protocol::WalletKey::from_seed(&[9; 32]);
    testnet.pay(0, &stranger.sign(&testnet.order()).unwrap()).unwrap_err();
}

struct Prometheus {
    process: Child,
    url: String,
}

impl Prometheus {
    /// With the shipped settings, but hurried, and watching validator 0.
    fn watch(testnet: &Testnet) -> Self {
        let settings = read("deploy/prometheus.yml")
            .replace("10s", "250ms")
            .replace("alerts.yml", repository("deploy/alerts.yml").to_str().unwrap())
            .replace("127.0.0.1:7402", &testnet.configs[0].admin.listen.to_string());
        let home = testnet.configs[0].data.parent().unwrap();
        fs::write(home.join("prometheus.yml"), settings).unwrap();
        let address = format!("127.0.0.1:{}", claim_ports(1).unwrap().start);
        let process = Command::new("prometheus")
            .args(["--config.file=prometheus.yml", "--storage.tsdb.path=series"])
            .arg(format!("--web.listen-address={address}"))
            .current_dir(home)
            .stderr(Stdio::null())
            .spawn();
        Self { process: process.expect(MISSING_TOOL), url: format!("http://{address}") }
    }

    fn has_data(&self, query: &str) -> bool {
        let (succeeded, answer) = promtool(&["query", "instant", &self.url, query]);
        succeeded && answer.contains("=>")
    }
}

impl Drop for Prometheus {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

#[test]
fn promtool_accepts_the_settings_and_each_alert_fires_only_when_it_should() {
    for arguments in [["check", "config", "prometheus.yml"], ["test", "rules", "alerts.test.yml"]] {
        let (succeeded, output) = promtool(&arguments);
        assert!(succeeded, "{output}");
    }
}

#[test]
fn every_panel_has_data_and_a_lost_peer_raises_an_alert() {
    let mut testnet = Testnet::running(4);
    let prometheus = Prometheus::watch(&testnet);
    let dashboard: Value = serde_json::from_str(&read("deploy/dashboard.json")).unwrap();
    let panels = dashboard["panels"].as_array().unwrap().iter();
    for target in panels.filter_map(|panel| panel["targets"].as_array()).flatten() {
        let query = (target["expr"].as_str().unwrap())
            .replace("$instance", &testnet.configs[0].admin.listen.to_string())
            .replace("$__rate_interval", "1m");
        wait_until(&query, || {
            make_traffic(&testnet);
            prometheus.has_data(&query)
        });
    }

    let alert = r#"ALERTS{alertname="TidewaterQuorumAtRisk"}"#;
    assert!(!prometheus.has_data(alert));
    testnet.stop(3);
    wait_until(alert, || prometheus.has_data(alert));
}

#[test]
fn the_guide_explains_exactly_the_metrics_and_alerts_that_there_are() {
    let testnet = Testnet::running(2);
    make_traffic(&testnet);
    let (page, guide) = (testnet.admin(0, "/metrics").1, read("docs/operations.md"));
    let served = &metrics_in(&page) | &BTreeSet::from(RARE_METRICS);
    let documented = metrics_in(&guide);
    assert_eq!(&served ^ &documented, BTreeSet::new());

    let alerts = read("deploy/alerts.yml");
    assert_eq!(&metrics_in(&alerts) - &served, BTreeSet::new());
    for alert in alerts.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")) {
        assert!(guide.contains(alert), "{alert}");
    }
}

#[test]
fn a_transfer_is_timed_once_in_every_stage() {
    let testnet = Testnet::running(4);
    testnet.pay(0, &testnet.transfer()).unwrap();
    for stage in ["door", "queue", "certify", "order", "commit", "fetch", "execute", "sign"] {
        let series = format!(r#"tidewater_stage_seconds_count{{stage="{stage}"}}"#);
        assert_eq!((stage, testnet.metric(0, &series)), (stage, Some(1.0)));
    }
}
