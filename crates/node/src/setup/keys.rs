//! A validator's two secret keys, and the file that holds them.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Applicant, Configuration, Digest, LinkKey, Member, NetworkId, ValidatorIndex, ValidatorKey,
    WalletKey,
};

use super::files::{FileError, InFile, parse_file, write_secret};
use super::mark::{self, MarkFile};

const FORMAT: &str = "tidewater-validator-keys-1";

/// The BLS key with which a validator signs, and the Ed25519 key of its peer links.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ValidatorKeys {
    format: String,
    #[serde(with = "hex")]
    signing_seed: [u8; 32],
    #[serde(with = "hex")]
    link_seed: [u8; 32],
    /// That of the validator's first keys, if these are later ones.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    storage_secret: Option<Digest>,
}

impl ValidatorKeys {
    /// Fresh keys, from the operating system's randomness.
    pub fn generate() -> Self {
        Self::derive(&rand::random(), ValidatorIndex(0))
    }

    /// The keys of one validator of a test network. Whoever knows `seed` has them all.
    pub fn derive(seed: &[u8; 32], validator: ValidatorIndex) -> Self {
        Self {
            format: FORMAT.into(),
            signing_seed: Digest::of("signing key", &(seed, validator)).0,
            link_seed: Digest::of("link key", &(seed, validator)).0,
            storage_secret: None,
        }
    }

    /// Fresh keys for the same validator. They open its data folder and its archive.
    pub fn successor(&self) -> Self {
        self.succeeded_by(Self::generate())
    }

    pub(crate) fn is_successor(&self) -> bool {
        self.storage_secret.is_some()
    }

    /// Makes `next` a [successor](Self::successor) of these keys.
    pub fn succeeded_by(&self, next: Self) -> Self {
        Self { storage_secret: Some(Digest(self.storage_secret())), ..next }
    }

    /// Reads a key file, which only its owner may have access to.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        if fs::metadata(path).in_file(path)?.permissions().mode() & 0o077 != 0 {
            return Err(FileError::new(path, "other users have access to it; `chmod 600` it"));
        }
        // The parser's own message might quote a secret.
        parse_file(path, |text| {
            let keys = serde_json::from_str::<Self>(text).ok();
            keys.filter(|keys| keys.format == FORMAT).ok_or(format!("not a `{FORMAT}` file"))
        })
    }

    /// Writes the file of keys that have just been made, for its owner alone. It never replaces
    /// one. Beside a validator's first keys goes a mark which says that they have never signed (S7).
    pub fn write(&self, path: &Path) -> Result<(), FileError> {
        write_secret(path, self)?;
        if self.is_successor() {
            return Ok(());
        }
        MarkFile::create(&mark::beside(path), self)
    }

    /// The key that signs votes, batches and results.
    pub fn signing_key(&self) -> ValidatorKey {
        ValidatorKey::from_seed(&self.signing_seed)
    }

    /// The key that authenticates peer links.
    pub fn link_secret(&self) -> ed25519_consensus::SigningKey {
        self.link_seed.into()
    }

    /// `member` with these keys, and with the proofs that a running network asks for.
    pub fn applicant(&self, network: NetworkId, member: Member) -> Applicant {
        Applicant::new(network, member, &self.signing_key(), &self.declaring_key())
    }

    /// The same key, for signing the declaration that this validator is ready.
    pub fn declaring_key(&self) -> WalletKey {
        WalletKey::from_seed(&self.link_seed)
    }

    /// What keys the checksums of its data folder and its archive.
    pub fn storage_secret(&self) -> [u8; 32] {
        self.storage_secret.unwrap_or_else(|| Digest::of("storage secret", &self.signing_seed)).0
    }

    /// What tells this validator's data folder from another's.
    pub fn owner(&self) -> u64 {
        let digest = Digest::of("folder owner", &self.storage_secret());
        u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
    }

    /// The public half of [`Self::link_secret`], which genesis lists.
    pub fn link_key(&self) -> LinkKey {
        LinkKey(self.link_secret().verification_key().to_bytes())
    }

    /// Which member has both of these keys, if any.
    pub fn place_in(&self, configuration: &Configuration) -> Option<ValidatorIndex> {
        let keys = (self.signing_key().public_key(), self.link_key());
        let mut members = (0..).map(ValidatorIndex).zip(&configuration.validators);
        members.find(|(_, it)| (it.public_key, it.link_key) == keys).map(|(index, _)| index)
    }
}
