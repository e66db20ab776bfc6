//! `tidewater credential`.

use clap::Args;
use serde_json::json;
use tidewater_api::Limits;
use tidewater_client::SPONSORED_TOKEN_PREFIX;
use tidewater_protocol::WalletId;

use crate::output::{Ending, Output};

#[derive(Args)]
pub struct Credential {
    /// What to call the client in node.toml.
    name: String,
    /// Open only this wallet, for a firm that you sponsor. Repeat it for more [default: all, and the log].
    #[arg(long, value_name = "ADDRESS")]
    wallet: Vec<WalletId>,
}

impl Credential {
    pub fn run(self, output: Output) -> anyhow::Result<Ending> {
        let prefix = if self.wallet.is_empty() { "" } else { SPONSORED_TOKEN_PREFIX };
        let token = prefix.to_owned() + &hex::encode(rand::random::<[u8; 32]>());
        let mut credential = tidewater_api::Credential::new(&self.name, &token, Limits::CREDENTIAL);
        if !self.wallet.is_empty() {
            credential.wallets = Some(self.wallet.into_iter().collect());
            credential.limits = Some(Limits::SPONSORED);
        }
        let settings = toml::to_string(&json!({ "api": { "clients": [credential] } }))?;
        let text = format!(
            "Give the client this token. It is stored nowhere:\n\n    {token}\n\n\
             Add this to node.toml, and restart the validator:\n\n{settings}"
        );
        output.done(&json!({ "token": token, "settings": settings }), text.trim_end())
    }
}
