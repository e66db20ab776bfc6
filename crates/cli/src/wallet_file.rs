//! A wallet's key file.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use tidewater_protocol::{WalletId, WalletKey};

use crate::files;

#[derive(Serialize, Deserialize)]
struct WalletFile {
    /// For people; the seed alone decides.
    wallet: WalletId,
    /// An RFC 8032 secret key.
    #[serde(with = "hex")]
    seed: [u8; 32],
}

/// Makes a fresh key in a new file that only its owner can read.
pub fn create(path: &Path) -> anyhow::Result<WalletKey> {
    let seed = rand::random();
    let key = WalletKey::from_seed(&seed);
    files::create_json(path, &WalletFile { wallet: key.id(), seed }, files::PRIVATE)?;
    Ok(key)
}

pub fn read(path: &Path) -> anyhow::Result<WalletKey> {
    let (text, name) = (files::read(path)?, path.display());
    let is_private = path.metadata()?.permissions().mode() & 0o077 == 0;
    ensure!(is_private, "other users have access to {name}; `chmod 600` it");
    // The parser's own message might quote the secret.
    let file = serde_json::from_str::<WalletFile>(&text).ok();
    Ok(WalletKey::from_seed(&file.with_context(|| format!("{name} is not a wallet file"))?.seed))
}

/// Reads an argument that is a wallet's id, or the path of its key file.
pub fn parse_wallet(argument: &str) -> Result<WalletId, String> {
    argument.parse().or_else(|_| {
        let key = read(Path::new(argument));
        key.map(|key| key.id()).map_err(|error| format!("not 64 hexadecimal digits, and {error:#}"))
    })
}
