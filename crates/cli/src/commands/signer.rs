//! `tidewater signer`.

use std::net::SocketAddr;
use std::path::PathBuf;

use clap::{Args, Subcommand};
use serde_json::json;
use tidewater_node::NodeConfig;
use tidewater_signer::{Keys, Marks};
use tidewater_upgrade::may_need_old_program;

use super::node::exit_with_stdin;
use crate::output::{Ending, Output};

/// What a signer's folder is called, until it is moved to its machine.
pub const FOLDER: &str = "signer";
/// What to do with that folder.
pub const ADVICE: &str = "move to another machine, and run `tidewater signer` there";
/// What an operator is told whose settings name no signer.
pub const ADD_ADDRESS: &str =
    "Add to node.toml where the signer runs:\n\n[signer]\naddress = \"HOST:7403\"";

#[derive(Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Signer {
    /// The signer's folder.
    #[arg(long, default_value = FOLDER)]
    dir: PathBuf,
    /// Where the validator connects. Nobody else is served.
    #[arg(long, default_value = "0.0.0.0:7403", value_name = "ADDRESS:PORT")]
    listen: SocketAddr,
    /// Exit when standard input closes, so as not to outlive the program that started it.
    #[arg(long)]
    exit_with_stdin: bool,
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(Subcommand)]
enum Command {
    /// Move the voting key out of a stopped validator's key file, into a new signer's folder.
    SetUp {
        /// The validator's settings. They get a `[signer]` table.
        #[arg(long, env = "TIDEWATER_CONFIG", default_value = "node.toml", value_name = "FILE")]
        config: PathBuf,
        /// Where the validator will reach its signer.
        #[arg(long, value_name = "HOST:PORT", value_parser = host_and_port)]
        address: String,
        /// The folder to make.
        #[arg(long, default_value = FOLDER)]
        dir: PathBuf,
        /// The network has handed over to protocol version 8, although this validator missed that.
        #[arg(long)]
        missed_handover: bool,
        /// Only make the folder, while the old program goes on running. The upgrade from protocol
        /// version 1 needs that signer before `upgrade --declare-ready`.
        #[arg(long, conflicts_with = "missed_handover")]
        before_handover: bool,
    },
    /// Make a stopped signer count its mark as lost. Do so after you have had to restore it, and
    /// before `tidewater accept-loss`.
    GiveUpMark {
        /// The signer's folder.
        #[arg(long, default_value = FOLDER)]
        dir: PathBuf,
    },
}

impl Signer {
    pub fn run(self, output: Output) -> anyhow::Result<Ending> {
        if let Some(Command::GiveUpMark { dir }) = &self.command {
            Marks::open(dir, &Keys::read(dir)?)?.give_up()?;
            return output
                .done(&json!({ "signer": dir }), "The mark is lost now. Start the signer.");
        }
        if let Some(Command::SetUp { config, address, dir, missed_handover, before_handover }) =
            self.command
        {
            let has_made_folder = if before_handover {
                tidewater_node::prepare_signer(&config, &dir, &address).map(|()| true)?
            } else {
                anyhow::ensure!(
                    missed_handover || !may_need_old_program(&NodeConfig::read(&config)?)?,
                    "this validator is still in protocol version 1. Only the old program votes in \
                     that, and it cannot use a signer, so upgrade the network first. To make the \
                     signer that this needs, add --before-handover. If the others have handed over \
                     without this validator, add --missed-handover"
                );
                tidewater_node::set_up_signer(&config, &dir, Some(&address))?
            };
            let text = match has_made_folder {
                true if before_handover => format!("{}  {ADVICE}", dir.display()),
                true => format!(
                    "No signer with these keys has answered at {address}.\n\
                     If they have had none, this is their first:\n\n{}  {ADVICE}\n\n\
                     If they have one, as from before the handover, start that, and delete this folder \
                     once the validator is ready. Never start a second signer.",
                    dir.display()
                ),
                false => format!("Only the signer at {address} has the voting key now."),
            };
            return output.done(&json!({ "signer": has_made_folder.then_some(dir) }), text);
        }
        if self.exit_with_stdin {
            exit_with_stdin(0);
        }
        tidewater_node::run_signer(&self.dir, self.listen)?;
        Ok(Ending::Success)
    }
}

pub fn host_and_port(text: &str) -> Result<String, &'static str> {
    let is_sound = |(host, port): (&str, &str)| !host.is_empty() && port.parse::<u16>().is_ok();
    text.rsplit_once(':')
        .is_some_and(is_sound)
        .then(|| text.into())
        .ok_or("it must be a host and a port")
}
