//! What becomes of a process that is started as one of a run's validators.

use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, Result};

use crate::{Instance, Layout};

/// Turns this process into the shipped `tidewater node`.
pub fn run(layout: Layout, instance: Instance) -> Result<()> {
    let program = std::env::current_exe()?.with_file_name("tidewater");
    let error =
        Command::new(&program).arg("node").arg("--config").arg(layout.config_file(instance)).exec();
    Err(error).with_context(|| format!("cannot run {}; `cargo build` makes it", program.display()))
}
