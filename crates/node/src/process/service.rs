//! A validator's care for logs, signals and open files, for other programs that run on.

use std::pin::{Pin, pin};
use std::process;
use std::sync::Arc;

use crate::process::logging::Log;
use crate::process::{
    Signals, allow_many_files, end_soon, flush_before_abort, limit_the_stop, note_signals,
};
use crate::{LogConfig, NodeError};

/// A log of warnings that can stop nothing. Drop it only when the process is about to end.
pub struct Warnings(Arc<Log>);

impl Warnings {
    /// Takes over the process's logging.
    pub fn show() -> Result<Self, NodeError> {
        let log = Log::start(&LogConfig { filter: "warn".into(), ..LogConfig::default() })?;
        flush_before_abort(log.clone());
        Ok(Self(log))
    }
}

impl Drop for Warnings {
    fn drop(&mut self) {
        self.0.flush();
    }
}

/// Runs `work` on a runtime of its own, and takes over the process's logging. It is given a future that
/// ends with SIGTERM or SIGINT, and must then end soon. After an error the process must end.
pub fn run_service<T, E: From<NodeError>>(
    work: impl AsyncFnOnce(Pin<&mut dyn Future<Output = ()>>) -> Result<T, E>,
) -> Result<T, E> {
    let has_come = note_signals().map_err(NodeError::System)?;
    let warnings = Warnings::show()?;
    limit_the_stop(has_come.clone(), warnings.0.clone(), |it| it).map_err(NodeError::System)?;
    allow_many_files();
    let runtime = tokio::runtime::Runtime::new().map_err(NodeError::System)?;
    let ending = runtime.block_on(async {
        let mut signals = Signals::catch(has_come).map_err(NodeError::System)?;
        work(pin!(signals.next())).await
    });
    drop((runtime, warnings));
    ending.inspect_err(|_| end_soon(|| process::exit(1)))
}
