//! A real PostgreSQL server, as a process of its own.

use std::net::TcpStream;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use tempfile::TempDir;

use crate::harness::{Process, eventually, free_ports, signal};

/// PostgreSQL refuses to run as root.
const NOBODY: u32 = 65534;

fn user() -> u32 {
    Some(rustix::process::geteuid().as_raw()).filter(|&it| it != 0).unwrap_or(NOBODY)
}

fn command(folder: &TempDir, program: &str, arguments: &str) -> Command {
    let mut command = Command::new(program);
    command.args(arguments.split(' ')).current_dir(folder).env_clear().uid(user());
    command.stdout(Stdio::null());
    command
}

pub struct Postgres {
    pub url: String,
    pub port: u16,
    server: Process,
    folder: TempDir,
}

impl Postgres {
    pub fn start() -> Self {
        Self::made_by("initdb", "-U bank -A trust -E UTF8")
    }

    pub fn standby(&self) -> Self {
        Self::made_by("pg_basebackup", &format!("-d {} -R -c fast", self.url))
    }

    fn made_by(maker: &str, options: &str) -> Self {
        let programs = Command::new("pg_config").arg("--bindir").output();
        let programs =
            String::from_utf8(programs.expect("these tests need PostgreSQL").stdout).unwrap();
        let (folder, port) = (tempfile::tempdir().unwrap(), free_ports());
        std::os::unix::fs::chown(&folder, Some(user()), None).unwrap();
        let command = |program: &str, arguments: &str| {
            command(&folder, &format!("{}/{program}", programs.trim()), arguments)
        };
        assert!(
            command(maker, &format!("-D data --no-sync {options}")).status().unwrap().success()
        );
        let address = format!("-h 127.0.0.1 -p {port}");
        let mut server =
            command("postgres", &format!("-D data {address} --unix_socket_directories="));
        let server = Process(server.stderr(Stdio::null()).spawn().unwrap());
        eventually("PostgreSQL is up", || {
            command("pg_isready", &address).status().unwrap().success()
        });
        Self { url: format!("postgres://bank@127.0.0.1:{port}/postgres"), port, server, folder }
    }

    /// PgBouncer with these settings, and its URL.
    pub fn pooler(&self, settings: &str) -> (Process, String) {
        let port = free_ports();
        let text = format!(
            "[databases]\n* = host=127.0.0.1 port={} user=bank\n[pgbouncer]\nlisten_addr = 127.0.0.1\n\
            listen_port = {port}\nunix_socket_dir =\nauth_type = any\n\
            ignore_startup_parameters = extra_float_digits\n{settings}\n",
            self.port
        );
        let path = self.folder.path().join("pooler.ini");
        std::fs::write(&path, text).unwrap();
        std::os::unix::fs::chown(&path, Some(user()), None).unwrap();
        let mut pooler = command(&self.folder, "pgbouncer", "--quiet pooler.ini");
        pooler.env("PATH", std::env::var("PATH").unwrap() + ":/usr/sbin");
        let pooler = Process(pooler.spawn().expect("this test needs PgBouncer"));
        eventually("PgBouncer is up", || TcpStream::connect(("127.0.0.1", port)).is_ok());
        (pooler, format!("postgres://bank@127.0.0.1:{port}/postgres"))
    }

    /// Has the running pooler take a changed setting.
    pub fn reload(&self, pooler: &Process, old: &str, new: &str) {
        let path = self.folder.path().join("pooler.ini");
        std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replace(old, new)).unwrap();
        signal("HUP", pooler.0.id().into());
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
