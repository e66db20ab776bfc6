//! A real S3 server, as a process of its own.

use std::fs;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use crate::claim_ports;

/// The parts of the server. Each has a port for HTTP, and the next for gRPC.
const PARTS: [&str; 4] = ["s3", "master", "volume", "filer"];
const USERS: &str = r#"{"identities": [{"name": "tester", "actions": ["Admin"],
    "credentials": [{"accessKey": "tester", "secretKey": "not-a-secret"}]}]}"#;

/// A SeaweedFS process on loopback, which checks every signature and checksum. Dropping it kills it.
pub struct S3Server {
    process: Child,
    port: u16,
}

impl S3Server {
    /// What a credentials file must hold for it.
    pub const CREDENTIALS: &str = "tester\nnot-a-secret\n";

    /// Keeps its files in `root`, and returns once it has an empty bucket called `bucket`.
    pub fn start(root: &Path) -> Self {
        let port = claim_ports(2 * PARTS.len()).unwrap().start;
        fs::write(root.join("users.json"), USERS).unwrap();
        let ports = ports_from(port).flat_map(|(part, port)| {
            [format!("-{part}.port={port}"), format!("-{part}.port.grpc={}", port + 1)]
        });
        let process = Command::new(program())
            .args(["server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.peers=none"])
            .args(["-master.telemetry=false", "-master.volumeSizeLimitMB=256", "-volume.max=100"])
            .args(["-volume.minFreeSpace=0", "-filer.localSocket=filer.sock"])
            .args(["-s3", "-s3.config=users.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock"])
            .args(ports)
            .current_dir(root)
            .env("TMPDIR", root)
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .expect("SeaweedFS is not installed: run scripts/ci/install-test-tools");
        let server = Self { process, port };
        let is_up = |_| {
            std::thread::sleep(Duration::from_millis(50));
            TcpStream::connect(("127.0.0.1", port)).is_ok() && server.create_bucket()
        };
        assert!((0..2400).any(is_up), "SeaweedFS did not start");
        server
    }

    /// Its URL.
    pub fn endpoint(&self) -> String {
        format!("http://127.0.0.1:{}", self.port)
    }

    /// Its process id, for signals.
    pub fn id(&self) -> u32 {
        self.process.id()
    }

    /// Sends it a signal, such as `STOP` or `CONT`.
    pub fn signal(&self, signal: &str) {
        let command = format!("kill -{signal} {}", self.id());
        assert!(Command::new("sh").args(["-c", &command]).status().unwrap().success());
        // Each thread stops only when it next runs, and on a busy machine another can answer before.
        let deadline = Instant::now() + Duration::from_secs(60);
        while signal == "STOP" && self.has_running_thread() {
            assert!(Instant::now() < deadline, "the server has not stopped");
            std::thread::yield_now();
        }
    }

    fn has_running_thread(&self) -> bool {
        let threads = fs::read_dir(format!("/proc/{}/task", self.id())).into_iter().flatten();
        let status = |it: fs::DirEntry| fs::read_to_string(it.path().join("status")).ok();
        threads
            .flatten()
            .filter_map(status)
            .any(|it| !it.contains("(stopped)") && !it.contains("(zombie)"))
    }

    fn create_bucket(&self) -> bool {
        let mut curl = Command::new("curl");
        curl.args(["--silent", "--fail", "--noproxy", "*", "--request", "PUT"])
            .args(["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", "tester:not-a-secret"])
            .args(["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]);
        curl.arg(self.endpoint() + "/bucket").output().expect("curl is installed").status.success()
    }
}

fn ports_from(first: u16) -> impl Iterator<Item = (&'static str, u16)> {
    PARTS.into_iter().zip((first..).step_by(2))
}

/// The copy that `scripts/ci/install-test-tools` made, or else the one on the `PATH`.
fn program() -> PathBuf {
    let tools = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../target/tools");
    let installed = tools.join("seaweedfs/bin/weed");
    if installed.exists() { installed } else { "weed".into() }
}

impl Drop for S3Server {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
        // It has no setting for where these go.
        for (part, port) in ports_from(self.port) {
            _ = fs::remove_file(format!("/tmp/seaweedfs-{part}-grpc-{}.sock", port + 1));
        }
    }
}
