//! What a validator needs when it is a process of its own: logs, limits and signals.

use std::env;
use std::io::{self, IsTerminal};
use std::os::unix::process::CommandExt;
use std::process::Command;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

use crate::{Hooks, LogConfig, LogFormat, Node, NodeConfig, NodeError};

/// Clearing the unused parts of huge pages takes seconds of a small share of a machine.
const MIN_CORES_FOR_HUGE_PAGES: f64 = 1.0;

/// Runs a validator until SIGTERM or SIGINT, or until it fails. It blocks, and takes over the
/// process's logging.
pub fn run(config: &NodeConfig, hooks: Hooks) -> Result<(), NodeError> {
    start_logging(&config.log)?;
    allow_many_files();
    allow_huge_pages(config.resources.planned_cores() >= MIN_CORES_FOR_HUGE_PAGES);
    let after_recovery = || {
        allow_huge_pages(false);
        // Until now a signal simply kills, so that it never has to wait.
        Ok((signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?))
    };
    let (node, (mut terminate, mut interrupt)) = Node::start_with(config, hooks, after_recovery)?;
    tell_supervisor();
    let ending = node.run_until(async {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        tracing::info!("stopping");
    });
    if let Err(NodeError::Restart) = ending {
        tracing::info!(
            "starting again, from a snapshot that peers vouch for or with a corrected clock"
        );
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

/// Decides whether the memory that this process touches from now on may come in huge pages.
///
/// They speed up a large ledger, which recovery loads. Later they do harm: every thread's heap grows
/// by 2 MiB at a time, and a virtual machine can take a tenth of a second to find so much.
pub fn allow_huge_pages(is_allowed: bool) {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(!is_allowed) {
        tracing::debug!(%error, is_allowed, "cannot decide about huge pages");
    }
}
