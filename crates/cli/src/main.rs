//! The `tidewater` command: run a validator, found a network, pay, and verify.

// These macros panic on a full disk. Use `Output` and `output::note`.
#![deny(clippy::print_stderr, clippy::print_stdout)]

mod ceremony;
mod commands;
mod connection;
mod dates;
mod describe;
mod files;
mod governance;
mod localnet;
mod output;
mod pay_file;
mod wallet_file;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

use crate::commands::{
    account, audit, cancel, connect, credential, directory, evidence, hold, hold_status, node,
    pass, pay, payment, pkcs11, proof, read, receipt, replace_archive, signer, upgrade, wallet,
};
use crate::output::{Ending, Output};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Byzantine-fault-tolerant payments: a signed transfer in, a verifiable receipt out.
///
/// New here? `tidewater localnet` starts a network on this machine and shows what to try.
#[derive(Parser)]
#[command(version, after_help = Ending::HELP)]
struct Arguments {
    /// Print JSON instead of text.
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a network of validators on this machine, until Ctrl-C.
    Localnet(localnet::Localnet),
    /// Make a wallet, replace its keys, or change its settings.
    #[command(subcommand)]
    Wallet(wallet::Wallet),
    /// Pay one wallet, and wait for the verified receipt.
    Send(pay::Send),
    /// Make sure that a reference is never paid, or learn that it has been.
    ///
    /// It exits with 0 if nothing was paid and nothing will be, and with 9 if a payment came first.
    Cancel(cancel::Cancel),
    /// Pay each row of a CSV file once. Run it again after any doubt.
    PayFile(pay_file::PayFile),
    /// Draft and sign a payment of several legs, such as an exchange of currencies.
    #[command(subcommand)]
    Payment(payment::Payment),
    /// Send a signed transfer or payment, again or for the first time. Always safe.
    Submit(pay::Submit),
    /// Reserve money for a payee, until it is settled or released.
    Hold(hold::Hold),
    /// As a hold's resolver, pay it out, in whole or in part. The rest goes back.
    Settle(hold::Settle),
    /// Give all of a hold back: as its resolver, or as anyone after its expiry.
    Release(hold::Decision),
    /// List the open holds on a wallet's money.
    Holds(hold_status::Holds),
    /// Show whether a hold is open, or how it ended.
    HoldStatus(hold_status::HoldStatus),
    /// Show a wallet's balance, confirmed by f+1 validators.
    Balance(account::Balance),
    /// Show a wallet's movements between two dates, proven complete.
    Statement(account::Statement),
    /// Show how much of a currency is in circulation. It takes its issuer's or a member's pass.
    Supply(proof::Supply),
    /// Check the proof of a statement, a balance or a supply against genesis. Only --received needs the network.
    Verify(proof::Verify),
    /// Show a wallet's movements as they happen, until Ctrl-C.
    Follow(account::Follow),
    /// Run the connector: a JSON API that pays, and a verified feed of movements with webhooks.
    Connect(connect::Connect),
    /// Sign the list of firms by which connectors find and know one another.
    Directory(directory::Directory),
    /// Show the log of transfers, each with its receipt verified.
    Log(read::Log),
    /// Show how far each validator has come.
    Status(read::Status),
    /// Fetch a transfer's receipt, or verify one offline.
    #[command(subcommand)]
    Receipt(receipt::Receipt),
    /// Replay a validator's history from genesis, and check every signature and result.
    ///
    /// It reads a running validator through its API, or with --data or --config a stopped one's disk.
    Audit(audit::Audit),
    /// Verify proof that a validator lied.
    #[command(subcommand)]
    Evidence(evidence::Evidence),
    /// Run one validator.
    Node(node::Node),
    /// Run a validator's signer, which holds its voting key on another machine.
    Signer(signer::Signer),
    /// Let a stopped validator sign again although its data folder is old or its mark is lost.
    ///
    /// This is the last resort when more than f validators have forgotten and the network stands
    /// still. Acknowledged transfers that no member holds any more are lost, and the log can fork.
    AcceptLoss(node::AcceptLoss),
    /// Tell a stopped validator that its archive is lost for good, so that it starts a new one.
    ReplaceArchive(replace_archive::ReplaceArchive),
    /// Convert a data folder of protocol version 1 or 2, beside its old files.
    ///
    /// Run it as often as you like, while the old validator runs. Once the members have passed the
    /// amendment to version 8, run it with --declare-ready. `tidewater node` converts the rest.
    Upgrade(upgrade::Upgrade),
    /// Found a network together with other firms.
    #[command(subcommand)]
    Genesis(ceremony::Ceremony),
    /// Change a running network: its members, their keys, its currencies and its rules.
    #[command(subcommand)]
    Governance(governance::Command),
    /// Make a pass, with which a client can read at every validator. It moves no money.
    Pass(pass::Pass),
    /// Sign standard input with a key in an HSM. Give this command to `wallet new --signer`.
    Pkcs11(pkcs11::Pkcs11),
    /// Make a bearer token for a client of this validator's API.
    Credential(credential::Credential),
}

fn main() -> ExitCode {
    let Arguments { json, command } = Arguments::parse();
    let output = Output { json };
    run(command, output).unwrap_or_else(|error| output.failed(&error)).into()
}

fn run(command: Command, output: Output) -> anyhow::Result<Ending> {
    match command {
        Command::Localnet(command) => block_on(command.run(output)),
        Command::Wallet(command) => block_on(command.run(output)),
        Command::Payment(command) => block_on(command.run(output)),
        Command::Send(command) => block_on(command.run(output)),
        Command::Cancel(command) => block_on(command.run(output)),
        Command::Submit(command) => block_on(command.run(output)),
        Command::Hold(command) => block_on(command.run(output)),
        Command::Settle(command) => block_on(command.run(output)),
        Command::Release(command) => block_on(command.release(output)),
        Command::Holds(command) => block_on(command.run(output)),
        Command::HoldStatus(command) => block_on(command.run(output)),
        Command::Balance(command) => block_on(command.run(output)),
        Command::Supply(command) => block_on(command.run(output)),
        Command::Verify(command) => block_on(command.run(output)),
        Command::Follow(command) => block_on(command.run(output)),
        Command::Statement(command) => block_on(command.run(output)),
        Command::PayFile(command) => command.run(output),
        Command::Connect(command) => command.run(output),
        Command::Directory(command) => command.run(output),
        Command::Log(command) => block_on(command.run(output)),
        Command::Status(command) => block_on(command.run(output)),
        Command::Receipt(command) => block_on(command.run(output)),
        Command::Audit(command) => command.run(output),
        Command::Evidence(command) => command.run(output),
        Command::Node(command) => command.run(),
        Command::Signer(command) => command.run(output),
        Command::AcceptLoss(command) => command.run(output),
        Command::ReplaceArchive(command) => command.run(output),
        Command::Upgrade(command) => command.run(output),
        Command::Genesis(command) => command.run(output),
        Command::Governance(command) => block_on(command.run(output)),
        Command::Pass(command) => command.run(output),
        Command::Pkcs11(command) => command.run(output),
        Command::Credential(command) => command.run(output),
    }
}

/// A validator brings its own threads; every other command needs just this one.
fn block_on(command: impl Future<Output = anyhow::Result<Ending>>) -> anyhow::Result<Ending> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}
