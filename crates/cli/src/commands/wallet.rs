//! `tidewater wallet`.

use std::path::PathBuf;

use clap::Subcommand;
use serde_json::json;

use crate::output::{Ending, Output};
use crate::wallet_file;

#[derive(Subcommand)]
pub enum Wallet {
    /// Make a key, and print the wallet's id. The wallet exists once it is credited.
    New {
        /// The key file to create. Only you will be able to read it.
        file: PathBuf,
    },
    /// Print the id of the wallet that a key file spends from.
    Show {
        /// The key file.
        file: PathBuf,
    },
}

impl Wallet {
    pub fn run(self, output: Output) -> anyhow::Result<Ending> {
        let key = match self {
            Self::New { file } => wallet_file::create(&file)?,
            Self::Show { file } => wallet_file::read(&file)?,
        };
        output.show(&json!({ "wallet": key.id() }), key.id())?;
        Ok(Ending::Success)
    }
}
