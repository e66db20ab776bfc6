//! What a validator needs when it is a process of its own: logs, limits and signals.

use std::env;
use std::io::{self, IsTerminal};
use std::os::unix::process::CommandExt;
use std::process::Command;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

use crate::{Hooks, LogConfig, LogFormat, Node, NodeConfig, NodeError};

/// Huge pages speed up a large ledger, but each thread's heap then grows by 2 MiB at a time, and
/// clearing what it never uses takes seconds of a small share of a machine.
const LEAST_CORES_FOR_HUGE_PAGES: f64 = 1.0;

/// Runs a validator until SIGTERM or SIGINT, or until it fails. It blocks, and takes over the
/// process's logging.
pub fn run(config: &NodeConfig, hooks: Hooks) -> Result<(), NodeError> {
    start_logging(&config.log)?;
    allow_many_files();
    if config.resources.planned_cores() < LEAST_CORES_FOR_HUGE_PAGES {
        forgo_huge_pages();
    }
    // During recovery a signal simply kills, so that it never has to wait.
    let listen = || Ok((signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?));
    let (node, (mut terminate, mut interrupt)) = Node::start_with(config, hooks, listen)?;
    tell_supervisor();
    let ending = node.run_until(async {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        tracing::info!("stopping");
    });
    if let Err(NodeError::Restart) = ending {
        tracing::info!("starting again from a snapshot that peers vouch for");
        return Err(NodeError::System(start_again()));
    }
    ending
}

/// Lets `systemctl start` return, which would otherwise call a wrong setting a success. It does not
/// wait for readiness: that takes a quorum, which the first validators of a network lack.
fn tell_supervisor() {
    if let Err(error) = sd_notify::notify(&[sd_notify::NotifyState::Ready]) {
        tracing::warn!(%error, "cannot tell systemd that the validator has started");
    }
}

/// Replaces this process with a new run of the same command, under the same process id, so that
/// a supervisor notices nothing. It returns only if it fails.
fn start_again() -> io::Error {
    let exec = |program| Command::new(program).args(env::args_os().skip(1)).exec();
    env::current_exe().map_or_else(|error| error, exec)
}

fn start_logging(config: &LogConfig) -> Result<(), NodeError> {
    let filter = env::var(EnvFilter::DEFAULT_ENV).unwrap_or_else(|_| config.filter.clone());
    let filter = EnvFilter::try_new(filter).map_err(|it| NodeError::LogFilter(it.to_string()))?;
    let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(io::stderr);
    // This fails only if the embedding program has set up logging of its own, which then stays.
    _ = match config.format {
        LogFormat::Text => logger.with_ansi(io::stderr().is_terminal()).try_init(),
        LogFormat::Json => logger.json().flatten_event(true).try_init(),
    };
    Ok(())
}

/// The usual soft limit of 1,024 is less than the peers and clients of a large committee need.
fn allow_many_files() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

fn forgo_huge_pages() {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::debug!(%error, "cannot turn huge pages off");
    }
}
