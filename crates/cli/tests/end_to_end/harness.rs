//! Runs `tidewater` and `curl` in a temporary folder.

use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use serde_json::Value;
use tempfile::TempDir;
use tidewater_client::{Client, ClientConfig, Network};
use tidewater_protocol::{Genesis, WalletKey};

/// Generous: these tests assert that things happen, never how fast.
const PATIENCE: Duration = Duration::from_secs(60);

pub const ALICE: &str = "localnet/wallets/alice.key";
pub const BOB: &str = "localnet/wallets/bob.key";

/// The first of enough free ports for any network of these tests.
pub fn free_ports() -> u16 {
    tidewater_testkit::claim_ports(16).unwrap().start
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < PATIENCE, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

pub fn signal(name: &str, process: u64) {
    let command = format!("kill -s {name} {process}");
    assert!(Command::new("sh").args(["-c", &command]).status().unwrap().success());
}

/// Killed when dropped, so that a failing test leaves nothing running.
pub struct Process(pub Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

pub struct Finished {
    pub code: i32,
    pub output: String,
    pub errors: String,
}

impl Finished {
    pub fn of(command: &mut Command) -> Self {
        let finished = command.output().unwrap();
        let [output, errors] = [finished.stdout, finished.stderr].map(String::from_utf8);
        let code = finished.status.code().expect("it exits by itself");
        Self { code, output: output.unwrap(), errors: errors.unwrap() }
    }

    #[track_caller]
    pub fn json(&self, code: i32) -> Value {
        assert_eq!(self.code, code, "{}{}", self.output, self.errors);
        serde_json::from_str(&self.output).unwrap()
    }

    #[track_caller]
    pub fn assert_fails_with(&self, text: &str) {
        assert!(self.code != 0 && self.errors.contains(text), "{}{}", self.output, self.errors);
    }
}

pub struct Folder(TempDir);

impl Folder {
    /// A founder's first voting key, if its signer's files still hold that.
    pub fn voting_key(&self, index: u16) -> Option<std::sync::Arc<dyn tidewater_protocol::Signer>> {
        let keys = tidewater_signer::Keys::read(&self.path(format!("localnet/signer-{index}")));
        let key =
            keys.unwrap().voting_key(self.genesis().validators[usize::from(index)].link_key)?;
        Some(key.into_signer(tidewater_protocol::ValidatorIndex(index)))
    }

    pub fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    pub fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn read(&self, name: &str) -> String {
        std::fs::read_to_string(self.path(name)).unwrap()
    }

    pub fn write(&self, name: &str, contents: impl AsRef<[u8]>) {
        std::fs::write(self.path(name), contents).unwrap();
    }

    pub fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater"));
        command.current_dir(&self.0).env_clear().args(arguments.split_whitespace());
        command
    }

    /// Runs `tidewater` to its end.
    pub fn run(&self, arguments: &str) -> Finished {
        Finished::of(&mut self.command(arguments))
    }

    /// Starts the local network of this folder, and waits for its welcome.
    pub fn localnet(&self, validators: usize) -> Localnet {
        self.localnet_with(&format!("--validators {validators}"))
    }

    pub fn localnet_with(&self, options: &str) -> Localnet {
        let arguments = format!("--json localnet {options}");
        let mut command = self.command(&format!("{arguments} --first-port {}", free_ports()));
        let mut process = Process(command.stdout(Stdio::piped()).spawn().unwrap());
        let line = BufReader::new(process.0.stdout.take().unwrap()).lines().next();
        let welcome = serde_json::from_str(&line.expect("it starts").unwrap()).unwrap();
        Localnet { process, welcome }
    }

    /// Starts one validator.
    pub fn node(&self, config: &str) -> Process {
        let mut command = self.command(&format!("node --exit-with-stdin --config {config}"));
        command.env("RUST_LOG", "warn").stdin(Stdio::piped());
        Process(command.spawn().unwrap())
    }

    pub fn signer(&self, dir: &str, address: &str) -> Process {
        let mut command =
            self.command(&format!("signer --exit-with-stdin --dir {dir} --listen {address}"));
        Process(command.env("RUST_LOG", "warn").stdin(Stdio::piped()).spawn().unwrap())
    }

    pub fn wallet(&self, name: &str) -> WalletKey {
        let file: Value = serde_json::from_str(&self.read(name)).unwrap();
        let seed = hex::decode(file["seed"].as_str().unwrap()).unwrap();
        WalletKey::from_seed(&seed.try_into().unwrap())
    }

    pub fn genesis(&self) -> Genesis {
        Genesis::from_json(&self.read("localnet/genesis.json")).unwrap()
    }

    pub fn client(&self) -> Client {
        let genesis = self.genesis();
        Client::new(Network::of(genesis.committee().unwrap()), ClientConfig::of(&genesis)).unwrap()
    }

    /// Waits for a confirmed balance, which may trail a receipt by a moment.
    #[track_caller]
    pub fn assert_balance(&self, wallet: &str, amount: u64) {
        let balance = || self.run(&format!("--json balance {wallet}")).json(0);
        eventually("the balance is right", || {
            balance()["statement"]["amount"].as_str() == Some(&amount.to_string())
        });
    }
}

pub struct Localnet {
    pub process: Process,
    pub welcome: Value,
}

impl Localnet {
    pub fn api(&self) -> &str {
        self.welcome["validators"][0]["api"].as_str().unwrap()
    }

    pub fn validator_processes(&self) -> Vec<u64> {
        let validators = self.welcome["validators"].as_array().unwrap();
        validators.iter().map(|validator| validator["process"].as_u64().unwrap()).collect()
    }

    pub fn has_live_validators(&self) -> bool {
        self.validator_processes().iter().any(|process| {
            let mut ps = Command::new("ps");
            let state = ps.args(["-o", "stat=", "-p", &process.to_string()]).output().unwrap();
            // An orphan that has exited stays listed, as Z, until somebody collects it. While
            // it is also marked l, it still has threads, and they hold its ports and its folder.
            let state = state.stdout.trim_ascii();
            !state.is_empty() && (!state.starts_with(b"Z") || state.contains(&b'l'))
        })
    }
}

impl Drop for Localnet {
    fn drop(&mut self) {
        let _ = self.process.0.kill();
        eventually("the validators have exited", || !self.has_live_validators());
    }
}

/// The HTTP status and the JSON body. A `body` makes it a POST.
pub fn curl(url: &str, options: &[&str], body: Option<&str>) -> (u16, Value) {
    let mut command = Command::new("curl");
    command
        .args(["--silent", "--noproxy", "*", "--write-out", "\n%{http_code}", url])
        .args(options);
    command.args(body.iter().flat_map(|_| ["--data-binary", "@-"]));
    let child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
    let mut child = child.expect("these tests need curl");
    child.stdin.take().unwrap().write_all(body.unwrap_or_default().as_bytes()).unwrap();
    let text = String::from_utf8(child.wait_with_output().unwrap().stdout).unwrap();
    let (body, status) = text.rsplit_once('\n').unwrap();
    (status.parse().unwrap(), serde_json::from_str(body).unwrap_or_default())
}
