//! A log that can stop nothing.
//!
//! Standard error may be a full disk, a closed pipe, or a pipe that nobody reads. So one thread
//! writes all lines, and a line that finds no room in its queue, or cannot be written, is dropped.

use std::collections::VecDeque;
use std::io::{self, IsTerminal, Write};
use std::sync::Arc;
use std::time::Duration;
use std::{env, mem, thread};

use parking_lot::{Condvar, Mutex};
use tracing_subscriber::EnvFilter;

use crate::{LogConfig, LogFormat, NodeError};

/// Some thousands of lines.
const QUEUE_BYTES: usize = 1 << 20;
/// How long the last lines may delay an exit.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Log {
    queue: Mutex<Queue>,
    changed: Condvar,
}

#[derive(Default)]
struct Queue {
    lines: VecDeque<Vec<u8>>,
    /// With the line that is being written.
    size_bytes: usize,
    dropped_lines: u64,
}

impl Log {
    /// Takes over the process's logging, unless the embedding program has set up its own.
    pub(crate) fn start(config: &LogConfig) -> Result<Arc<Self>, NodeError> {
        let filter = env::var(EnvFilter::DEFAULT_ENV).unwrap_or_else(|_| config.filter.clone());
        let filter =
            EnvFilter::try_new(filter).map_err(|it| NodeError::LogFilter(it.to_string()))?;
        let log = Arc::<Self>::default();
        let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(log.clone());
        // It would report them on standard error, and panic if that fails.
        let logger = logger.log_internal_errors(false);
        _ = match config.format {
            LogFormat::Text => logger.with_ansi(io::stderr().is_terminal()).try_init(),
            LogFormat::Json => logger.json().flatten_event(true).try_init(),
        };
        let writer = log.clone();
        let thread = thread::Builder::new().name("logger".into());
        thread.spawn(move || writer.write_forever()).map_err(NodeError::System)?;
        Ok(log)
    }

    /// Waits, but not long, until every line so far has been written.
    pub(crate) fn flush(&self) {
        let is_writing = |queue: &mut Queue| queue.size_bytes > 0;
        self.changed.wait_while_for(&mut self.queue.lock(), is_writing, FLUSH_TIMEOUT);
    }

    fn write_forever(&self) {
        loop {
            let mut queue = self.queue.lock();
            self.changed.wait_while(&mut queue, |queue| queue.lines.is_empty());
            let line = queue.lines.pop_front().expect("it has waited for one");
            drop(queue);
            let is_written = io::stderr().write_all(&line).is_ok();

            let mut queue = self.queue.lock();
            queue.size_bytes -= line.len();
            queue.dropped_lines += u64::from(!is_written);
            let has_recovered = is_written && queue.lines.is_empty();
            let lines = if has_recovered { mem::take(&mut queue.dropped_lines) } else { 0 };
            drop(queue);
            if lines > 0 {
                tracing::warn!(lines, "the log could not be written, and lacks some lines");
            }
            self.changed.notify_all();
        }
    }
}

/// The logger writes each line in one call.
impl Write for &Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = self.queue.lock();
        if queue.size_bytes < QUEUE_BYTES {
            queue.size_bytes += line.len();
            queue.lines.push_back(line.to_vec());
            self.changed.notify_all();
        } else {
            queue.dropped_lines += 1;
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
