//! The validator processes. Each holds the far end of a pipe and exits when it
//! closes, so none is left behind however this process ends.

use std::fs::OpenOptions;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::Context;
use futures_util::future::select_all;
use rustix::process::{Pid, Signal, kill_process};
use tidewater_node::Network;
use tidewater_protocol::ValidatorIndex;
use tokio::process::{Child, ChildStdin, Command};

const STOP_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Process {
    pub config: PathBuf,
    pub log: PathBuf,
    pub id: u32,
    index: ValidatorIndex,
    child: Child,
    /// Held apart, since waiting for a child would close it.
    _stdin: Option<ChildStdin>,
}

pub struct Processes(pub Vec<Process>);

impl Processes {
    pub fn start(folder: &Path, count: usize) -> anyhow::Result<Self> {
        let indices = (0..).map(ValidatorIndex).take(count);
        indices.map(|index| Process::start(folder, index)).collect::<Result<_, _>>().map(Self)
    }

    /// Waits until a validator exits. With none left, it waits forever.
    pub async fn next_exit(&mut self) -> anyhow::Result<(Process, ExitStatus)> {
        if self.0.is_empty() {
            return std::future::pending().await;
        }
        let waits = self.0.iter_mut().map(|process| Box::pin(process.child.wait()));
        let (status, place, _) = select_all(waits).await;
        Ok((self.0.remove(place), status?))
    }

    /// Returns once every validator is gone. Each first adds its last blocks to its archive.
    pub async fn stop(self) {
        let ids = self.0.iter().filter_map(|it| Pid::from_raw(it.child.id()?.cast_signed()));
        // One that the user has paused could not act on the first signal.
        ids.for_each(|id| {
            [Signal::TERM, Signal::CONT].into_iter().for_each(|it| _ = kill_process(id, it))
        });
        let deadline = tokio::time::Instant::now() + STOP_TIMEOUT;
        for mut process in self.0 {
            let _ = tokio::time::timeout_at(deadline, process.child.wait()).await;
            let _ = process.child.kill().await;
        }
    }
}

impl Process {
    fn start(folder: &Path, index: ValidatorIndex) -> anyhow::Result<Self> {
        let config = Network::config_path(folder, index);
        let log = config.with_file_name("node.log");
        let file = OpenOptions::new().create(true).append(true).open(&log);
        let file = file.with_context(|| format!("cannot open {}", log.display()))?;
        let mut child = Command::new(std::env::current_exe()?)
            .args(["node", "--exit-with-stdin", "--confirm-date", "--config"])
            .arg(&config)
            .stdin(Stdio::piped())
            .stdout(file.try_clone()?)
            .stderr(file)
            // Ctrl-C is for this process alone, which then stops the others.
            .process_group(0)
            .spawn()
            .context("cannot start a validator")?;
        let id = child.id().unwrap_or_default();
        Ok(Self { config, log, id, index, _stdin: child.stdin.take(), child })
    }

    /// What to tell the user when it has exited.
    pub fn exit_report(&self, status: ExitStatus) -> String {
        let log = std::fs::read_to_string(&self.log).unwrap_or_default();
        let last_line = log.lines().next_back().filter(|_| status.code().is_some());
        let last_words = last_line.map(|line| format!("\n  {line}")).unwrap_or_default();
        format!(
            "validator {} stopped ({status}); see {}{last_words}",
            self.index,
            self.log.display()
        )
    }
}
