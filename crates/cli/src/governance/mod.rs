//! `tidewater governance`: changing a running network, with keys that stay offline.
//!
//! Somebody *drafts* a proposal as a file. Each member has it *shown* in plain words, and *signs*
//! it on an offline machine, which gives a small signature file. Anybody *submits* the proposal
//! with those files. `docs/governance.md` has a procedure for each job.

mod draft;
mod prepare;
mod proposal;
mod status;
mod submit;

use clap::Subcommand;

use crate::output::{Ending, Output};

#[derive(Subcommand)]
pub enum Command {
    /// Show the epoch, the members, what is pending, who signed it and who is ready.
    Status(status::Status),
    /// Write an amendment: admit or remove members, add a currency, change a parameter, and more.
    Draft(draft::Draft),
    /// Write a change of your own validator keys or addresses. Only you need to sign it.
    ChangeKeys(draft::ChangeKeys),
    /// Write an order that the pending amendment need not wait for some members.
    GoWithout(draft::GoWithout),
    /// Say in plain words what a proposal would change, and who has signed it.
    Show(submit::Show),
    /// Sign a proposal with a governance key. This needs no network.
    Sign(proposal::Sign),
    /// Put a proposal and its signatures into the log.
    Submit(submit::Submit),
    /// Wait until a submitted proposal has taken effect, and the new epoch is under way.
    Wait(submit::Wait),
    /// For a firm that wants to join: make keys, settings and an application.
    Apply(prepare::Apply),
    /// For an issuer: describe a new currency, and agree to issue it. This needs no network.
    Currency(prepare::NewCurrency),
}

impl Command {
    pub async fn run(self, output: Output) -> anyhow::Result<Ending> {
        match self {
            Self::Status(command) => command.run(output).await,
            Self::Draft(command) => command.run(output).await,
            Self::ChangeKeys(command) => command.run(output).await,
            Self::GoWithout(command) => command.run(output).await,
            Self::Show(command) => command.run(output).await,
            Self::Sign(command) => command.run(output),
            Self::Submit(command) => command.run(output).await,
            Self::Wait(command) => command.run(output).await,
            Self::Apply(command) => command.run(output),
            Self::Currency(command) => command.run(output),
        }
    }
}

/// Such as `north, south`. Members chose their names, so those must not be able to fake a line.
fn list<'a>(members: impl IntoIterator<Item = &'a tidewater_protocol::Member>) -> String {
    let names: Vec<_> = members.into_iter().map(|it| it.name.escape_debug().to_string()).collect();
    if names.is_empty() { "nobody".into() } else { names.join(", ") }
}
