//! A wallet's key file.

use std::path::Path;

use anyhow::{Context, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};
use tidewater_client::{Client, SignError, Signer};
use tidewater_protocol::{AddressError, PublicKey, Signatory, WalletId, WalletKey};

use crate::files;

/// What comes before an Ed25519 key in the DER of a SubjectPublicKeyInfo (RFC 8410).
const DER_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

#[derive(Serialize, Deserialize)]
struct WalletFile {
    wallet: WalletId,
    #[serde(flatten)]
    secret: Secret,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Secret {
    /// A public key, and the command that signs with it.
    Outside {
        key: PublicKey,
        signer: String,
        /// Whether that stays running, and answers line by line.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        resident: bool,
    },
    /// An RFC 8032 secret key.
    Inside {
        #[serde(with = "hex")]
        seed: [u8; 32],
    },
}

impl From<WalletFile> for KeyFile {
    fn from(WalletFile { wallet, secret }: WalletFile) -> Self {
        let key = match secret {
            Secret::Inside { seed } => WalletKey::from_seed(&seed).into(),
            Secret::Outside { key, signer, resident } => outside(key, signer, resident),
        };
        Self { wallet, key }
    }
}

fn outside(key: PublicKey, line: String, is_resident: bool) -> Signer {
    if is_resident { Signer::resident(key, line) } else { Signer::command(key, line) }
}

/// A key, and the wallet for which it acts. Only a wallet's first key has the wallet's address.
pub struct KeyFile {
    pub wallet: WalletId,
    pub key: Signer,
}

impl KeyFile {
    pub fn signatory(&self) -> Signatory {
        Signatory { wallet: self.wallet, key: self.key.id() }
    }
}

/// Makes a fresh key in a new file that only its owner can read: for `wallet`, or for a new one.
pub fn create(path: &Path, wallet: Option<WalletId>) -> anyhow::Result<KeyFile> {
    let seed = rand::random();
    let wallet = wallet.unwrap_or(WalletKey::from_seed(&seed).id());
    write(path, WalletFile { wallet, secret: Secret::Inside { seed } })
}

/// The same for a key that stays with an outside signer, once that has shown that it holds it.
pub fn create_for_signer(
    path: &Path,
    wallet: Option<WalletId>,
    key: PublicKey,
    signer: String,
    resident: bool,
) -> anyhow::Result<KeyFile> {
    outside(key, signer.clone(), resident).check()?;
    write(
        path,
        WalletFile {
            wallet: wallet.unwrap_or(key),
            secret: Secret::Outside { key, signer, resident },
        },
    )
}

fn write(path: &Path, file: WalletFile) -> anyhow::Result<KeyFile> {
    files::create_json(path, &file, files::PRIVATE).map(|()| file.into())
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
    parse(path).map(Into::into)
}

/// The secret key itself, unless an outside signer keeps it.
pub fn read_secret(path: &Path) -> anyhow::Result<Option<WalletKey>> {
    let Secret::Inside { seed } = parse(path)?.secret else { return Ok(None) };
    Ok(Some(WalletKey::from_seed(&seed)))
}

fn parse(path: &Path) -> anyhow::Result<WalletFile> {
    let (text, name) = (files::read(path)?, path.display());
    tidewater_signer::check_private(path).with_context(|| name.to_string())?;
    // The parser's own message might quote the secret.
    let file = serde_json::from_str(&text).ok();
    file.with_context(|| format!("{name} holds no wallet key or governance key"))
}

/// A key that an argument names. It can sign if the argument is a key file.
#[derive(Clone)]
pub struct NamedKey {
    pub id: PublicKey,
    pub signer: Option<Signer>,
}

/// Reads an argument that is a public key: an address, a key file, or a file in PEM or DER.
pub fn parse_key(argument: &str) -> Result<NamedKey, String> {
    let bytes = std::fs::read(argument).unwrap_or_default();
    let text = String::from_utf8_lossy(&bytes);
    let body: String = text.lines().filter(|line| !line.starts_with('-')).collect();
    let der = BASE64_STANDARD.decode(body).unwrap_or(bytes);
    match der.strip_prefix(DER_PREFIX).and_then(|key| key.try_into().ok()) {
        Some(key) => Ok(NamedKey { id: WalletId(key), signer: None }),
        None => parse_named(argument).map(|Named { id, key }| NamedKey {
            id: key.as_ref().map_or(id, Signer::id),
            signer: key,
        }),
    }
}

/// A wallet that an argument names, and its key if the argument is a key file.
#[derive(Clone)]
pub struct Named {
    pub id: WalletId,
    pub key: Option<Signer>,
}

impl Named {
    /// Lets `client` read this wallet's data, if its key is at hand.
    pub fn open_to(&self, client: &Client) -> Result<(), SignError> {
        self.key.iter().try_for_each(|key| client.read_with(self.id, key))
    }
}

/// Reads an argument that is a wallet's address, or the path of its key file.
pub fn parse_named(argument: &str) -> Result<Named, String> {
    let path = Path::new(argument);
    match argument.parse() {
        Ok(id) => Ok(Named { id, key: None }),
        Err(_) if path.exists() => read(path)
            .map(|file| Named { id: file.wallet, key: Some(file.key) })
            .map_err(|it| format!("{it:#}")),
        Err(_)
            if let Some((wallet, customer)) = argument.split_once(':')
                && wallet.parse::<WalletId>().is_ok() =>
        {
            Err(format!("give only the wallet here, and begin the memo with customer:{customer}"))
        }
        Err(error @ AddressError::Shape) => Err(format!("there is no such file, and {error}")),
        Err(error @ AddressError::Checksum) => Err(error.to_string()),
    }
}

/// The same, for the address alone.
pub fn parse_wallet(argument: &str) -> Result<WalletId, String> {
    parse_named(argument).map(|wallet| wallet.id)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_customers_address_gets_the_advice_to_use_the_memo() {
        let error = parse_wallet(&format!("{}:007-84", WalletId::HELD)).unwrap_err();
        assert!(error.ends_with("begin the memo with customer:007-84"), "{error}");
    }

    #[test]
    fn a_public_key_is_read_as_key_services_export_it() {
        let (key, file) = (WalletId([7; 32]), tempfile::NamedTempFile::new().unwrap());
        let body = "MCowBQYDK2VwAyEABwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwc=";
        let pem = format!("-----BEGIN PUBLIC KEY-----\r\n{body}\r\n-----END PUBLIC KEY-----\r\n");
        for contents in [pem.into_bytes(), BASE64_STANDARD.decode(body).unwrap()] {
            std::fs::write(&file, contents).unwrap();
            assert_eq!(parse_key(file.path().to_str().unwrap()).unwrap().id, key);
        }
    }
}
