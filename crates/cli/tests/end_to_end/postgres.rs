//! A real PostgreSQL server, as a process of its own.

use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use tempfile::TempDir;

use crate::harness::{Process, eventually, free_ports, signal};

/// PostgreSQL refuses to run as root.
const NOBODY: u32 = 65534;

pub struct Postgres {
    pub url: String,
    server: Process,
    folder: TempDir,
}

impl Postgres {
    pub fn start() -> Self {
        let programs = Command::new("pg_config").arg("--bindir").output();
        let programs =
            String::from_utf8(programs.expect("these tests need PostgreSQL").stdout).unwrap();
        let (folder, port) = (tempfile::tempdir().unwrap(), free_ports());
        let user =
            Some(rustix::process::geteuid().as_raw()).filter(|&it| it != 0).unwrap_or(NOBODY);
        std::os::unix::fs::chown(&folder, Some(user), None).unwrap();
        let command = |program: &str, arguments: &str| {
            let mut command = Command::new(format!("{}/{program}", programs.trim()));
            command
                .args(arguments.split(' '))
                .current_dir(&folder)
                .env_clear()
                .uid(user)
                .stdout(Stdio::null());
            command
        };
        assert!(
            command("initdb", "-D data -U bank -A trust -E UTF8 --no-sync")
                .status()
                .unwrap()
                .success()
        );
        let address = format!("-h 127.0.0.1 -p {port}");
        let mut server =
            command("postgres", &format!("-D data {address} --unix_socket_directories="));
        let server = Process(server.stderr(Stdio::null()).spawn().unwrap());
        eventually("PostgreSQL is up", || {
            command("pg_isready", &address).status().unwrap().success()
        });
        Self { url: format!("postgres://bank@127.0.0.1:{port}/postgres"), server, folder }
    }

    /// Both are in PEM.
    pub fn serve_tls(&self, certificate: &str, key: &str) {
        let owner = self.folder.path().metadata().unwrap().uid();
        for (name, text) in [("data/server.crt", certificate), ("data/server.key", key)] {
            let path = self.folder.path().join(name);
            std::fs::write(&path, text).unwrap();
            std::fs::set_permissions(&path, PermissionsExt::from_mode(0o600)).unwrap();
            std::os::unix::fs::chown(&path, Some(owner), None).unwrap();
        }
        self.ask("ALTER SYSTEM SET ssl = on");
        self.ask("SELECT pg_reload_conf()");
        eventually("PostgreSQL has TLS", || self.ask("SHOW ssl") == "on\n");
    }

    /// The process of each client's connection.
    pub fn backends(&self) -> Vec<u64> {
        let select =
            "SELECT pid FROM pg_stat_activity WHERE client_port > 0 AND pid <> pg_backend_pid()";
        self.ask(select).lines().map(|it| it.parse().unwrap()).collect()
    }

    /// Runs these statements as one transaction.
    pub fn ask(&self, statements: &str) -> String {
        let ended = Command::new("psql").args(["-Atc", statements, &self.url]).output().unwrap();
        String::from_utf8(ended.stdout).unwrap()
    }

    /// Gives what puts the database back as it is now. That takes an option of `pg_restore`.
    pub fn back_up(&self) -> impl Fn(&str) {
        let run = |program: &str, arguments: &[&str]| {
            let mut command = Command::new(program);
            command.args(["--dbname", &self.url]).args(arguments).current_dir(&self.folder);
            assert!(command.status().unwrap().success());
        };
        run("pg_dump", &["--format=custom", "--file=backup"]);
        move |option| run("pg_restore", &["--clean", "--if-exists", option, "backup"])
    }
}

impl Drop for Postgres {
    /// A kill would leave its shared memory behind.
    fn drop(&mut self) {
        signal("QUIT", self.server.0.id().into());
        _ = self.server.0.wait();
    }
}
