//! `tidewater node` and `tidewater accept-loss`.

use std::path::PathBuf;
use std::time::SystemTime;
use std::{io, process, thread};

use clap::Args;
use serde_json::json;
use tidewater_node::{
    Date, Hooks, NodeConfig, accept_loss_and_drop_incomplete, accept_loss_without,
};
use tidewater_protocol::Digest;

use crate::output::{Ending, Output};

#[derive(Args)]
pub struct Node {
    /// The validator's settings.
    #[arg(long, env = "TIDEWATER_CONFIG", default_value = "node.toml", value_name = "FILE")]
    config: PathBuf,
    /// Exit when standard input closes, so as not to outlive the program that started it.
    #[arg(long)]
    exit_with_stdin: bool,
    /// Believe the system's date, even if it is over 30 days after the newest block.
    #[arg(long)]
    confirm_date: bool,
    /// Give receipts even if too few members answer, as from the only archive that is left. If the
    /// others have accepted a loss, some may have been undone.
    #[arg(long)]
    alone: bool,
}

impl Node {
    pub fn run(self) -> anyhow::Result<Ending> {
        tidewater_node::keep_freed_memory()?;
        let mut config = super::upgrade::read_config(&self.config)?;
        if self.confirm_date {
            config.confirmed_date = Some(Date::of(SystemTime::now()));
        }
        config.is_alone = self.alone;
        if self.exit_with_stdin {
            // That archives nothing, so it is no clean stop (A1).
            exit_with_stdin(1);
        }
        let unfinished = super::upgrade::before_start(&mut config)?;
        let hooks = unfinished.as_ref().map_or_else(Hooks::default, |it| it.hooks());
        tidewater_node::run(&config, hooks)?;
        Ok(Ending::Success)
    }
}

pub fn exit_with_stdin(status: i32) {
    thread::spawn(move || {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        // Nothing is promised before it is on disk, so any moment will do.
        process::exit(status);
    });
}

#[derive(Args)]
pub struct AcceptLoss {
    /// The validator's settings.
    #[arg(long, env = "TIDEWATER_CONFIG", default_value = "node.toml", value_name = "FILE")]
    config: PathBuf,
    /// The hash of the network's newest handover, or of genesis if there has been none. Confirm it
    /// with the other members.
    #[arg(long, value_name = "HASH")]
    newest_handover: Digest,
    /// Go on without these members, and undo whatever only they hold. Every other member must run
    /// this command with the same names. Without this option, the validator waits for all.
    #[arg(long, value_name = "NAME", num_args = 1..)]
    without: Vec<String>,
    /// Also give up the blocks that this validator knows of and cannot supply. Use this only once
    /// `/ready` goes on saying that blocks are lacking, and then at every member.
    #[arg(long)]
    drop_incomplete: bool,
    /// Do so even if it undoes payments that this validator holds. Without this, the command names their blocks.
    #[arg(long, requires = "drop_incomplete")]
    even_held: bool,
}

impl AcceptLoss {
    pub fn run(self, output: Output) -> anyhow::Result<Ending> {
        let mut config = NodeConfig::read(&self.config)?;
        let _old_files = super::upgrade::before_start(&mut config)?;
        let (newest, without) = (self.newest_handover, &self.without);
        let epoch = match self.drop_incomplete {
            true => accept_loss_and_drop_incomplete(&config, newest, without, self.even_held),
            false => accept_loss_without(&config, newest, without),
        }?;
        let members =
            if self.without.is_empty() { "every member" } else { "every remaining member" };
        let text = format!(
            "Start this validator. Once {members} has shown it what it holds, it signs in epoch {epoch} \
             as if it had forgotten nothing."
        );
        output.done(&json!({ "epoch": epoch }), text)
    }
}
