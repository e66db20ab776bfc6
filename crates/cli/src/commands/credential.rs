//! `tidewater credential`.

use clap::Args;
use serde_json::json;
use tidewater_api::Limits;

use crate::output::{Ending, Output};

#[derive(Args)]
pub struct Credential {
    /// What to call the client in node.toml.
    name: String,
}

impl Credential {
    pub fn run(self, output: Output) -> anyhow::Result<Ending> {
        let token = hex::encode(rand::random::<[u8; 32]>());
        let credential = tidewater_api::Credential::new(&self.name, &token, Limits::CREDENTIAL);
        let settings = toml::to_string(&json!({ "api": { "clients": [credential] } }))?;
        let text = format!(
            "Give the client this token. It is stored nowhere:\n\n    {token}\n\n\
             Add this to node.toml, and restart the validator:\n\n{settings}"
        );
        output.show(&json!({ "token": token, "settings": settings }), text.trim_end())?;
        Ok(Ending::Success)
    }
}
