//! The metrics, and the alerts and dashboard in `deploy/`, against a real Prometheus.
//!
//! These tests are a program of their own because they start processes. Until its exec, a child
//! holds every port of its parent, even one that another test has just closed to restart a node.

#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "node/harness.rs"]
mod harness;

use std::collections::BTreeSet;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use serde_json::Value;
use tidewater_testkit::claim_ports;

use crate::harness::{Testnet, wait_until};

const MISSING_TOOL: &str = "Prometheus is needed: run scripts/ci/install-test-tools";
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
    address: SocketAddr,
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
        let address = SocketAddr::from(([127, 0, 0, 1], claim_ports(1).unwrap().start));
        let process = Command::new("prometheus")
            .args(["--config.file=prometheus.yml", "--storage.tsdb.path=series"])
            .arg(format!("--web.listen-address={address}"))
            .current_dir(home)
            .stderr(Stdio::null())
            .spawn();
        Self { process: process.expect(MISSING_TOOL), address }
    }

    /// The labels of each series in the answer whose value is a number.
    fn series(&self, query: &str) -> Vec<Value> {
        let url = format!("http://{}", self.address);
        let (_, answer) = promtool(&["query", "instant", "--format=json", &url, query]);
        let samples: Vec<Value> = serde_json::from_str(&answer).unwrap_or_default();
        let numbers = samples.into_iter().filter(|sample| sample["value"][1] != "NaN");
        numbers.map(|sample| sample["metric"].clone()).collect()
    }

    fn has_data(&self, query: &str) -> bool {
        !self.series(query).is_empty()
    }

    /// Makes traffic until the query has an answer.
    fn wait_for(&self, query: &str, testnet: &Testnet) -> Vec<Value> {
        let mut series = Vec::new();
        wait_until(query, || {
            make_traffic(testnet);
            series = self.series(query);
            !series.is_empty()
        });
        series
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
    for arguments in [
        ["check", "config", "prometheus.yml"],
        ["test", "rules", "alerts.test.yml"],
        ["test", "rules", "connector-alerts.test.yml"],
    ] {
        let (succeeded, output) = promtool(&arguments);
        assert!(succeeded, "{output}");
    }
}

#[test]
fn every_panel_has_data_and_a_name_of_its_own_for_each_line() {
    let testnet = Testnet::running(4);
    let prometheus = Prometheus::watch(&testnet);
    let instance = &prometheus.wait_for("tidewater_ready", &testnet)[0]["instance"];
    let dashboard: Value = serde_json::from_str(&read("deploy/dashboard.json")).unwrap();
    let panels = dashboard["panels"].as_array().unwrap().iter();
    for target in panels.filter_map(|panel| panel["targets"].as_array()).flatten() {
        let query = (target["expr"].as_str().unwrap())
            .replace("$instance", instance.as_str().unwrap())
            .replace("$__rate_interval", "1m");
        let mut names = BTreeSet::new();
        for labels in prometheus.wait_for(&query, &testnet) {
            let name = fill_in(target["legendFormat"].as_str().unwrap(), &labels);
            assert!(!name.contains("{{") && names.insert(name.clone()), "{name} in {query}");
        }
    }
}

/// Puts a series' labels into a legend, as Grafana does.
fn fill_in(legend: &str, labels: &Value) -> String {
    labels.as_object().unwrap().iter().fold(legend.into(), |legend, (label, value)| {
        legend.replace(&["{{", label, "}}"].concat(), value.as_str().unwrap())
    })
}

/// The rules' own test feeds them made-up series, so it cannot tell a label that no node has.
#[test]
fn every_alert_watches_real_series_and_a_lost_peer_raises_one() {
    let mut testnet = Testnet::running(4);
    let prometheus = Prometheus::watch(&testnet);
    let alerts = read("deploy/alerts.yml");
    let words = alerts.split(|letter: char| letter.is_whitespace() || "()[".contains(letter));
    let selectors = words.filter(|word| word.starts_with("tidewater_") || word.starts_with("up{"));
    for selector in selectors.filter(|it| !RARE_METRICS.iter().any(|rare| it.starts_with(rare))) {
        prometheus.wait_for(selector, &testnet);
    }
    let rules = harness::get(prometheus.address, "/api/v1/rules").1;
    assert!(!rules.contains("lastError") && rules.contains(r#""health":"ok""#), "{rules}");

    let alert = r#"ALERTS{alertname="TidewaterQuorumAtRisk"}"#;
    assert!(!prometheus.has_data(alert));
    testnet.stop(3);
    wait_until(alert, || prometheus.has_data(alert));
}

#[test]
fn the_guide_names_only_metrics_that_there_are_and_each_alert_says_what_to_do() {
    let testnet = Testnet::running(2);
    make_traffic(&testnet);
    let page = testnet.admin(0, "/metrics").1;
    let guide = ["docs/monitoring.md", "docs/spec/admin-port.md"].map(read).concat();
    let served = &metrics_in(&page) | &BTreeSet::from(RARE_METRICS);
    let documented = metrics_in(&guide);
    assert_eq!(&documented - &served, BTreeSet::new());
    let helps = page.lines().filter_map(|line| line.strip_prefix("# HELP ")?.split_once(' '));
    let explained = helps.filter(|(_, help)| help.contains(' ')).flat_map(|it| metrics_in(it.0));
    assert_eq!(&metrics_in(&page) - &explained.collect(), BTreeSet::new());

    let alerts = read("deploy/alerts.yml");
    assert_eq!(&metrics_in(&alerts) - &served, BTreeSet::new());
    for alert in alerts.split("- alert: ").skip(1) {
        assert!(alert.contains("description: "), "{alert}");
    }
}

#[test]
fn a_transfer_is_timed_once_in_every_stage() {
    let testnet = Testnet::running(4);
    testnet.pay(0, &testnet.transfer()).unwrap();
    for stage in ["door", "queue", "order", "commit", "fetch", "execute", "sign"] {
        let series = format!(r#"tidewater_stage_seconds_count{{stage="{stage}"}}"#);
        assert_eq!((stage, testnet.metric(0, &series)), (stage, Some(1.0)));
    }
}
