//! A wallet's key file.

use std::path::Path;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use tidewater_client::Client;
use tidewater_protocol::{AddressError, Signatory, WalletId, WalletKey};

use crate::files;

#[derive(Serialize, Deserialize)]
struct WalletFile {
    wallet: WalletId,
    /// An RFC 8032 secret key.
    #[serde(with = "hex")]
    seed: [u8; 32],
}

/// A key, and the wallet for which it acts. Only a wallet's first key has the wallet's address.
pub struct KeyFile {
    pub wallet: WalletId,
    pub key: WalletKey,
}

impl KeyFile {
    pub fn signatory(&self) -> Signatory {
        Signatory { wallet: self.wallet, key: self.key.id() }
    }
}

/// Makes a fresh key in a new file that only its owner can read: for `wallet`, or for a new one.
pub fn create(path: &Path, wallet: Option<WalletId>) -> anyhow::Result<KeyFile> {
    let seed = rand::random();
    let key = WalletKey::from_seed(&seed);
    let wallet = wallet.unwrap_or(key.id());
    files::create_json(path, &WalletFile { wallet, seed }, files::PRIVATE)?;
    Ok(KeyFile { wallet, key })
}

/// Lets a command that was cut short be run again with the key that it made.
pub fn read_or_create(path: &Path, wallet: Option<WalletId>) -> anyhow::Result<KeyFile> {
    let file = if path.exists() { read(path) } else { create(path, wallet) }?;
    let is_theirs = wallet.is_none_or(|wallet| wallet == file.wallet);
    ensure!(is_theirs, "{} is another wallet's key; name a new file", path.display());
    // The command that made it may have been killed before it had synced it.
    files::sync(path).with_context(|| format!("cannot sync {}", path.display()))?;
    Ok(file)
}

pub fn read(path: &Path) -> anyhow::Result<KeyFile> {
    let (text, name) = (files::read(path)?, path.display());
    tidewater_signer::check_private(path).with_context(|| name.to_string())?;
    // The parser's own message might quote the secret.
    let file = serde_json::from_str::<WalletFile>(&text).ok();
    let WalletFile { wallet, seed } =
        file.with_context(|| format!("{name} holds no wallet key or governance key"))?;
    Ok(KeyFile { wallet, key: WalletKey::from_seed(&seed) })
}

/// A wallet that an argument names, and its key if the argument is a key file.
#[derive(Clone)]
pub struct Named {
    pub id: WalletId,
    key: Option<Box<WalletKey>>,
}

impl Named {
    /// Lets `client` read this wallet's data, if its key is at hand.
    pub fn open_to(&self, client: &Client) {
        self.key.iter().for_each(|key| client.read_as(self.id, key));
    }
}

/// Reads an argument that is a wallet's address, or the path of its key file.
pub fn parse_named(argument: &str) -> Result<Named, String> {
    let path = Path::new(argument);
    match argument.parse() {
        Ok(id) => Ok(Named { id, key: None }),
        Err(_) if path.exists() => read(path)
            .map(|file| Named { id: file.wallet, key: Some(file.key.into()) })
            .map_err(|it| format!("{it:#}")),
        Err(error @ AddressError::Shape) => Err(format!("there is no such file, and {error}")),
        Err(error @ AddressError::Checksum) => Err(error.to_string()),
    }
}

/// The same, for the address alone.
pub fn parse_wallet(argument: &str) -> Result<WalletId, String> {
    parse_named(argument).map(|wallet| wallet.id)
}
