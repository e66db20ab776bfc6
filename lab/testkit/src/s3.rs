//! A real S3-compatible server, as a process of its own.

use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

/// An `s3s-fs` process, which checks every request's signature. Dropping it kills it.
pub struct S3Server(Child);

impl S3Server {
    /// What a credentials file must hold for it.
    pub const CREDENTIALS: &str = "tester\nnot-a-secret\n";

    /// Serves the folder `bucket` under `root` on loopback, and returns once it listens.
    pub fn start(root: &Path, port: u16) -> Self {
        std::fs::create_dir_all(root.join("bucket")).unwrap();
        let server = Command::new(program())
            .args(["--host", "127.0.0.1", "--port", &port.to_string()])
            .args(["--access-key", "tester", "--secret-key", "not-a-secret"])
            .arg(root)
            .stdout(Stdio::null())
            .spawn()
            .map(Self)
            .expect("s3s-fs is not installed: run scripts/install-test-tools");
        let is_listening = |_| {
            std::thread::sleep(Duration::from_millis(20));
            TcpStream::connect(("127.0.0.1", port)).is_ok()
        };
        assert!((0..1000).any(is_listening), "s3s-fs did not start");
        server
    }

    /// Its process id, for signals.
    pub fn id(&self) -> u32 {
        self.0.id()
    }
}

/// The copy that `scripts/install-test-tools` made, or else the one on the `PATH`.
fn program() -> PathBuf {
    let installed = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../target/tools/bin/s3s-fs");
    if installed.exists() { installed } else { "s3s-fs".into() }
}

impl Drop for S3Server {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}
