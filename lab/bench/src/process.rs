//! Starting, finding and stopping the processes of a run.
//!
//! A process is found through the file with its id in its home folder, so any step on that host
//! can watch or strike it, whoever started it and however often it was restarted.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use procfs::process::Process;
use rustix::process::{Pid, Signal, kill_process};

use crate::{Instance, Layout, Strike, clock};

const ID_FILE: &str = "pid";
const LOG_FILE: &str = "log";
/// Is there for a newcomer until its turn comes, and for a leaver once it is switched off.
const OUT_OF_SERVICE_FILE: &str = "out-of-service";

/// How processes are started.
#[derive(Clone, Debug)]
pub struct Launcher {
    /// The `tidewater-lab` program.
    pub program: PathBuf,
    /// Whether they die with the thread that starts them, even if that is killed.
    pub tethered: bool,
    /// The only CPUs on which validators may run, as `taskset` lists them.
    pub validator_cpus: Option<String>,
}

impl Launcher {
    /// Starts a validator, unless it runs already or is out of service.
    pub fn validator(&self, layout: &Layout, instance: Instance) -> Result<()> {
        if layout.home(instance.validator.into()).join(OUT_OF_SERVICE_FILE).exists() {
            return Ok(());
        }
        let index = instance.validator.to_string();
        let mut arguments = vec!["validator", "--index", &index];
        arguments.extend(instance.twin.then_some("--twin"));
        self.start(layout, &layout.home(instance), self.validator_cpus.as_deref(), &arguments)
    }

    /// Starts a newcomer. If a fault keeps it down, the end of that fault starts it.
    pub(crate) fn put_in_service(&self, layout: &Layout, newcomer: u16) -> Result<()> {
        fs::remove_file(layout.home(newcomer.into()).join(OUT_OF_SERVICE_FILE))?;
        let keeps_down =
            |it: &Strike| it.kind().kills() && it.hits(newcomer) && it.is_on(clock::now_us());
        if Strike::published(layout)?.iter().any(keeps_down) {
            return Ok(());
        }
        self.validator(layout, newcomer.into())
    }

    /// Starts the relay process that serves validators from `first` on.
    pub(crate) fn relay(&self, layout: &Layout, first: u16) -> Result<()> {
        let home = layout.relay_home(first);
        fs::create_dir_all(&home)?;
        self.start(layout, &home, None, &["relay", "--first", &first.to_string()])
    }

    /// Starts the process that slows a validator's CPU, unless it runs already.
    pub(crate) fn throttle(&self, layout: &Layout, validator: u16) -> Result<()> {
        let home = layout.folder.join(format!("throttle-{validator}"));
        fs::create_dir_all(&home)?;
        self.start(layout, &home, None, &["throttle", "--index", &validator.to_string()])
    }

    fn start(
        &self,
        layout: &Layout,
        home: &Path,
        cpus: Option<&str>,
        arguments: &[&str],
    ) -> Result<()> {
        if find(home).is_some() {
            return Ok(());
        }
        let log = File::options().create(true).append(true).open(home.join(LOG_FILE));
        let log = log.with_context(|| format!("{} was not prepared here", home.display()))?;
        let mut command = tokio::process::Command::new(&self.program);
        if let Some(cpus) = cpus {
            command = tokio::process::Command::new("taskset");
            command.args(["--cpu-list", cpus]).arg(&self.program);
        }
        command.args(arguments).arg("--dir").arg(&layout.folder);
        command.args(self.tethered.then_some("--tethered")).current_dir(home);
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        // A group of its own keeps a terminal's Ctrl-C from it: the run ends it, in order.
        command.as_std_mut().process_group(0);
        let child = command.spawn().with_context(|| format!("cannot start {arguments:?}"))?;
        Ok(fs::write(home.join(ID_FILE), child.id().unwrap_or(0).to_string())?)
    }
}

/// Keeps a validator from being started.
pub(crate) fn take_out_of_service(layout: &Layout, validator: u16) -> Result<()> {
    Ok(fs::write(layout.home(validator.into()).join(OUT_OF_SERVICE_FILE), "")?)
}

/// Switches leavers off for good, and deletes their history, which would fill a memory disk.
pub(crate) async fn retire(layout: &Layout, leavers: &[u16]) -> Result<()> {
    leavers.iter().try_for_each(|&leaver| take_out_of_service(layout, leaver))?;
    let homes =
        |&validator: &u16| [false, true].map(|twin| layout.home(Instance { validator, twin }));
    let homes: Vec<_> = leavers.iter().flat_map(homes).collect();
    kill(&homes).await?;
    let folders = homes.into_iter().flat_map(|home| ["data", "archive"].map(|it| home.join(it)));
    // An overlapping fault may still want a disk to copy or damage.
    let empty = |it: PathBuf| fs::remove_dir_all(&it).and_then(|()| fs::create_dir(&it));
    let delete = move || folders.filter(|it| it.exists()).try_for_each(empty);
    Ok(tokio::task::spawn_blocking(delete).await??)
}

/// Makes this process die with its parent, also after it has become another program.
pub fn tether() -> Result<()> {
    Ok(rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?)
}

/// Allows this process, and those it starts, as many sockets as the system does.
pub fn raise_open_file_limit() -> Result<()> {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Resource::Nofile).maximum;
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?)
}

/// The living process of a home folder. Ids are reused, so it must also be working there.
pub(crate) fn find(home: &Path) -> Option<Process> {
    last_started(home).filter(|process| process.cwd().is_ok_and(|folder| folder == home))
}

fn last_started(home: &Path) -> Option<Process> {
    Process::new(fs::read_to_string(home.join(ID_FILE)).ok()?.trim().parse().ok()?).ok()
}

/// Signals the process of a home folder, and says whether there was one.
pub(crate) fn signal(home: &Path, signal: Signal) -> bool {
    let id = find(home).and_then(|process| Pid::from_raw(process.pid));
    id.is_some_and(|id| kill_process(id, signal).is_ok())
}

/// Kills the processes of some home folders at once, waits until their ports and files are free,
/// and returns how many there were.
pub(crate) async fn kill(homes: &[PathBuf]) -> Result<u64> {
    let doomed: Vec<Process> = homes.iter().filter_map(|home| find(home)).collect();
    let killed = homes.iter().filter(|home| signal(home, Signal::KILL)).count();
    wait_until(|| !doomed.iter().any(lingers)).await.context("a process outlived SIGKILL")?;
    Ok(killed as u64)
}

/// Sends SIGTERM to the processes of some home folders, and returns how many there were.
pub(crate) fn terminate(homes: &[PathBuf]) -> u64 {
    homes.iter().filter(|home| signal(home, Signal::TERM)).count() as u64
}

/// Waits until those have ended, and their ports and files are free.
pub(crate) async fn await_ends(homes: &[PathBuf]) -> Result<()> {
    // One that is ending has no working folder any more, by which `find` would know it.
    let ending: Vec<Process> = homes.iter().filter_map(|home| last_started(home)).collect();
    wait_until(|| !ending.iter().any(lingers)).await.context("a process outlived SIGTERM")
}

/// A process lets go of its files only when the last of its threads has gone.
fn lingers(process: &Process) -> bool {
    process.stat().is_ok_and(|stat| stat.state != 'Z' || stat.num_threads > 1)
}

/// Freezes the processes of some home folders, and returns how many the system shows as stopped.
pub(crate) async fn freeze(homes: &[PathBuf]) -> Result<u64> {
    let frozen: Vec<_> = homes.iter().filter(|home| signal(home, Signal::STOP)).collect();
    let runs = |home: &&PathBuf| {
        let threads = find(home).and_then(|process| process.tasks().ok()).into_iter().flatten();
        threads.flatten().any(|thread| thread.stat().is_ok_and(|stat| stat.state != 'T'))
    };
    wait_until(|| !frozen.iter().any(runs)).await.context("a process outran SIGSTOP")?;
    Ok(frozen.len() as u64)
}

/// Whether the system shows the main thread of a home folder's process as stopped.
pub(crate) fn is_stopped(home: &Path) -> bool {
    find(home).is_some_and(|process| process.stat().is_ok_and(|stat| stat.state == 'T'))
}

/// Kills every process that was started for a run on this host.
pub async fn stop_all(layout: &Layout) -> Result<u64> {
    let entries = fs::read_dir(&layout.folder)?.flatten().map(|entry| entry.path());
    kill(&entries.filter(|path| path.is_dir()).collect::<Vec<_>>()).await
}

/// Fails with the end of its log if the process of a home folder is gone.
pub(crate) fn ensure_running(home: &Path) -> Result<()> {
    let name = home.file_name().unwrap_or_default().display();
    ensure!(find(home).is_some(), "{name} has ended:\n{}", last_words(home));
    Ok(())
}

fn last_words(home: &Path) -> String {
    let log = fs::read(home.join(LOG_FILE)).unwrap_or_default();
    let text = String::from_utf8_lossy(&log[log.len().saturating_sub(2000)..]).into_owned();
    let lines: Vec<&str> = text.lines().collect();
    lines[lines.len().saturating_sub(5)..].join("\n")
}

async fn wait_until(is_done: impl Fn() -> bool) -> Result<()> {
    let give_up_at = tokio::time::Instant::now() + Duration::from_secs(30);
    while !is_done() {
        ensure!(tokio::time::Instant::now() < give_up_at, "waited for 30 s");
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    Ok(())
}
