//! What a validator needs when it is a process of its own: logs, limits and signals.

pub(crate) mod logging;
pub(crate) mod service;

use std::ffi::OsStr;
use std::net::SocketAddr;
use std::os::unix::{ffi::OsStrExt, process::CommandExt};
use std::path::Path;
use std::process::{self, Command};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc::{self, RecvTimeoutError, SyncSender};
use std::time::Duration;
use std::{env, io, panic, thread};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::flag;
use tidewater_signer::Server;
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::process::logging::Log;
use crate::{Hooks, LogConfig, Node, NodeConfig, NodeError, SetupError};

/// How long a validator that has failed may take to say why. Nobody may be reading.
const LAST_WORDS_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a stop may take: more than the archive gets, and less than a service manager waits.
const STOP_LIMIT: Duration = Duration::from_secs(28);
/// How often a start looks for a signal.
const SIGNAL_INTERVAL: Duration = Duration::from_millis(10);
/// Clearing the unused parts of huge pages takes seconds of a small share of a machine.
const MIN_CORES_FOR_HUGE_PAGES: f64 = 1.0;

/// Runs a validator until SIGTERM or SIGINT, or until it fails. It blocks, and takes over the
/// process's logging.
pub fn run(config: &NodeConfig, hooks: Hooks) -> Result<(), NodeError> {
    let has_come = note_signals().map_err(NodeError::System)?;
    let log = Log::start(&config.log)?;
    flush_before_abort(log.clone());
    let ending = serve(config, hooks, &log, has_come);
    if let Err(error @ NodeError::Unarchived(_)) = &ending {
        tracing::error!("{error}");
    }
    log.flush();
    ending.inspect_err(|_| end_soon(|| process::exit(1)))
}

/// Runs the signer of a folder in the same way. It is safe to end at any moment.
pub fn run_signer(folder: &Path, address: SocketAddr) -> Result<(), NodeError> {
    note_signals().and_then(|_| exit_on_signals(0)).map_err(NodeError::System)?;
    flush_before_abort(Log::start(&LogConfig::default())?);
    let server = Server::open(folder, address).map_err(SetupError::Signer)?;
    tracing::info!(address = %server.address(), "the signer has started");
    tell_supervisor();
    loop {
        thread::park();
    }
}

fn serve(
    config: &NodeConfig,
    hooks: Hooks,
    log: &Arc<Log>,
    has_come: Arc<AtomicBool>,
) -> Result<(), NodeError> {
    let starting = watch_the_start(has_come.clone(), log.clone()).map_err(NodeError::System)?;
    limit_the_stop(has_come.clone(), log.clone(), |it| NodeError::Unarchived(it).to_string())
        .map_err(NodeError::System)?;
    allow_many_files();
    let wants_huge_pages = config.resources.planned_cores() >= MIN_CORES_FOR_HUGE_PAGES;
    allow_huge_pages(wants_huge_pages);
    let after_recovery = || {
        allow_huge_pages(wants_huge_pages && gives_huge_pages_only_on_request());
        drop(starting);
        Signals::catch(has_come)
    };
    let (node, mut signals) = Node::start_with(config, hooks, after_recovery)?;
    tell_supervisor();
    let drain = node.drain();
    let ending = node.run_until(async {
        signals.next().await;
        tracing::info!("stopping");
        drain.await;
    });
    let Err(NodeError::Restart) = ending else { return ending };
    if signals.stop_catching().map_err(NodeError::System)? {
        return Err(stopped_in_a_start());
    }
    tracing::info!("starting again from a checkpoint that peers vouch for");
    log.flush();
    Err(NodeError::System(same_command().map_err(NodeError::System)?.exec()))
}

/// SIGTERM and SIGINT set the returned flag.
pub(crate) fn note_signals() -> io::Result<Arc<AtomicBool>> {
    let has_come = Arc::<AtomicBool>::default();
    for signal in [SIGTERM, SIGINT] {
        flag::register(signal, has_come.clone())?;
    }
    // Hooks for certificates and logs send this, and by default it would end the process.
    flag::register(SIGHUP, Arc::default())?;
    Ok(has_come)
}

/// From now on they end the process at once.
fn exit_on_signals(status: i32) -> io::Result<()> {
    [SIGTERM, SIGINT].into_iter().try_for_each(|signal| {
        flag::register_conditional_shutdown(signal, status, Arc::new(true.into())).map(drop)
    })
}

/// Until the returned value is dropped, a signal ends the process. It never has to wait for a recovery,
/// which is safe to cut short. But nothing is archived then, so that is no clean stop (A1).
fn watch_the_start(has_come: Arc<AtomicBool>, log: Arc<Log>) -> io::Result<SyncSender<()>> {
    let (starting, started) = mpsc::sync_channel(0);
    thread::Builder::new().spawn(move || {
        while started.recv_timeout(SIGNAL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            if has_come.load(SeqCst) {
                tracing::error!("{}", stopped_in_a_start());
                log.flush();
                signal_hook::low_level::exit(1);
            }
        }
    })?;
    Ok(starting)
}

/// A stop waits for every thread, and one may wait for a disk that hangs. Ending is as safe as a crash.
pub(crate) fn limit_the_stop(
    has_come: Arc<AtomicBool>,
    log: Arc<Log>,
    explain: fn(String) -> String,
) -> io::Result<()> {
    let watch = move || {
        while !has_come.load(SeqCst) {
            thread::sleep(STOP_LIMIT / 100);
        }
        thread::sleep(STOP_LIMIT);
        let reason =
            format!("the stop took longer than {} s, as when a disk hangs", STOP_LIMIT.as_secs());
        tracing::error!("{}", explain(reason));
        log.flush();
        signal_hook::low_level::exit(1);
    };
    thread::Builder::new().spawn(watch).map(drop)
}

fn stopped_in_a_start() -> NodeError {
    NodeError::Unarchived("the validator was stopped while it was starting".into())
}

/// SIGTERM and SIGINT.
pub(crate) struct Signals {
    streams: [Signal; 2],
    /// It also knows of those that came before the streams.
    has_come: Arc<AtomicBool>,
}

impl Signals {
    pub(crate) fn catch(has_come: Arc<AtomicBool>) -> io::Result<Self> {
        let streams = [signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?];
        Ok(Self { streams, has_come })
    }

    pub(crate) async fn next(&mut self) {
        let [terminate, interrupt] = &mut self.streams;
        if !self.has_come.load(SeqCst) {
            tokio::select! {
                _ = terminate.recv() => {}
                _ = interrupt.recv() => {}
            }
        }
    }

    /// Lets the signals end the process, and says whether one has come. A new run would forget it.
    fn stop_catching(self) -> io::Result<bool> {
        exit_on_signals(1).map(|()| self.has_come.load(SeqCst))
    }
}

/// The lines before a panic explain it, and a log that is stuck must not keep the process alive.
pub(crate) fn flush_before_abort(log: Arc<Log>) {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        if cfg!(panic = "abort") {
            end_soon(process::abort);
        }
        log.flush();
        report(panic);
    }));
}

pub(crate) fn end_soon(end: fn() -> !) {
    _ = thread::Builder::new().spawn(move || {
        thread::sleep(LAST_WORDS_TIMEOUT);
        end()
    });
}

/// Lets `systemctl start` return, which would otherwise call a wrong setting a success. It does not
/// wait for readiness: that takes a quorum, which the first validators of a network lack.
fn tell_supervisor() {
    if let Err(error) = sd_notify::notify(&[sd_notify::NotifyState::Ready]) {
        tracing::warn!(%error, "cannot tell systemd that the validator has started");
    }
}

/// Has the allocator give freed memory back once a minute, and not every second. The kernel must then clear
/// all that a cut needs anew, which is slow on a virtual machine (`journal/fewer-copies-and-wake-ups.md`).
///
/// Only `unsafe` code could tell it while it runs. So this starts the program again, unless the operator
/// has set the variable: call it before anything is read or opened.
pub fn keep_freed_memory() -> io::Result<()> {
    const DELAY_MS: &str = "MIMALLOC_PURGE_DELAY";
    if env::var_os(DELAY_MS).is_some() {
        return Ok(());
    }
    Err(same_command()?.env(DELAY_MS, "60000").exec())
}

/// For a new run under the same process id, so that a supervisor notices nothing.
fn same_command() -> io::Result<Command> {
    // If an upgrade has replaced the file, the path leads nowhere, but this version is still open.
    let program = env::current_exe().ok().filter(|path| path.exists());
    // Under `ld.so tidewater`, the program is the loader, and `env::args_os` lacks its arguments.
    let line = std::fs::read("/proc/self/cmdline")?;
    let mut arguments = line[..line.len() - 1].split(|&it| it == 0).map(OsStr::from_bytes);
    let mut command = Command::new(program.unwrap_or_else(|| "/proc/self/exe".into()));
    command.arg0(arguments.next().unwrap_or_default()).args(arguments);
    Ok(command)
}

/// The usual soft limit of 1,024 is less than the peers and clients of a large committee need.
pub(crate) fn allow_many_files() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

/// Decides whether the memory that this process touches from now on may come in huge pages.
///
/// They speed up the accounts, which ask for them. Elsewhere they do harm: every thread's heap grows
/// by 2 MiB at a time, and a virtual machine can take a tenth of a second to find so much.
pub fn allow_huge_pages(is_allowed: bool) {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(!is_allowed) {
        tracing::debug!(%error, is_allowed, "cannot decide about huge pages");
    }
}

fn gives_huge_pages_only_on_request() -> bool {
    let mode = std::fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled");
    mode.is_ok_and(|mode| mode.contains("[madvise]"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_signal_that_nobody_was_waiting_for_prevents_the_new_run() {
        let signals = Signals::catch(note_signals().unwrap()).unwrap();
        signal_hook::low_level::raise(SIGTERM).unwrap();
        assert!(signals.stop_catching().unwrap());
    }

    /// It runs three times: as the test, under a name that it removes, and as the new run.
    #[test]
    fn a_program_whose_file_is_gone_starts_again() {
        let program = env::current_exe().unwrap();
        let Some(name) = env::var_os("NAME_TO_REMOVE") else {
            let folder = tempfile::tempdir_in(program.parent().unwrap()).unwrap();
            let name = folder.path().join("program");
            std::fs::hard_link(program, &name).unwrap();
            let mut command = Command::new(&name);
            let run = command.arg("file_is_gone").env("NAME_TO_REMOVE", &name).output().unwrap();
            let said = String::from_utf8_lossy(&run.stdout);
            return assert!(said.contains(" 1 passed"), "{said}");
        };
        if std::fs::remove_file(name).is_ok() {
            panic!("{}", same_command().unwrap().exec());
        }
    }
}
