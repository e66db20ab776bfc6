//! A validator's two secret keys, and the file that holds them.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use serde::{Deserialize, Serialize};
use tidewater_protocol::{Configuration, Digest, LinkKey, ValidatorIndex, ValidatorKey, WalletKey};
use tidewater_signer::{Keys, Marks, check_private};

use crate::files::{FileError, InFile, parse_file, write_secret};

/// Of a file with the voting key, and of one without.
const FORMATS: [&str; 2] = ["tidewater-validator-keys-1", "tidewater-validator-keys-2"];

/// The Ed25519 key of a validator's links, and its BLS voting key unless a signer has that.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ValidatorKeys {
    format: String,
    /// None if a signer has it, or it is retired.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) signing_seed: Option<Digest>,
    #[serde(with = "hex")]
    pub(crate) link_seed: [u8; 32],
    /// That of the validator's first voting key, unless that key is here.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    storage_secret: Option<Digest>,
    /// The public key of the signer that has the voting key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) signer: Option<LinkKey>,
    /// Set if these are the validator's first keys, although they name the storage secret.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_first: bool,
}

impl ValidatorKeys {
    /// Fresh keys, from the operating system's randomness.
    pub fn generate() -> Self {
        Self::derive(&rand::random(), ValidatorIndex(0))
    }

    /// The keys of one validator of a test network. Whoever knows `seed` has them all.
    pub fn derive(seed: &[u8; 32], validator: ValidatorIndex) -> Self {
        Self {
            format: FORMATS[0].into(),
            signing_seed: Some(Digest::of("signing key", &(seed, validator))),
            link_seed: Digest::of("link key", &(seed, validator)).0,
            storage_secret: None,
            signer: None,
            is_first: false,
        }
    }

    /// Fresh keys for the same validator. They open its data folder and its archive.
    pub fn successor(&self) -> Self {
        self.succeeded_by(Self::generate())
    }

    /// Whether they replace earlier keys of the same validator.
    pub fn is_successor(&self) -> bool {
        self.storage_secret.is_some() && !self.is_first
    }

    /// Makes `next` a [successor](Self::successor) of these keys.
    pub fn succeeded_by(&self, next: Self) -> Self {
        Self { storage_secret: Some(Digest(self.storage_secret())), ..next }
    }

    /// Reads a key file, to which no other user may have access.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        check_private(path).in_file(path)?;
        // The parser's own message might quote a secret.
        parse_file(path, |text| {
            let keys = serde_json::from_str::<Self>(text).ok();
            keys.filter(Self::is_well_formed)
                .ok_or(format!("not a `{}` file, nor a `{}` one", FORMATS[0], FORMATS[1]))
        })
    }

    fn is_well_formed(&self) -> bool {
        match self.signing_seed {
            Some(_) => self.format == FORMATS[0] && self.signer.is_none(),
            None => self.format == FORMATS[1] && self.storage_secret.is_some(),
        }
    }

    /// Writes a key file, for its owner alone. It never replaces one.
    pub fn write(&self, path: &Path) -> Result<(), FileError> {
        write_secret(path, self)
    }

    /// The same, but root writes it for whoever may read the key file `old`.
    pub fn write_like(&self, path: &Path, old: &Path) -> Result<(), FileError> {
        self.write(path)?;
        let is_root = rustix::process::geteuid().is_root();
        let copy = || fs::metadata(old).and_then(|old| copy_access(&old, path)).in_file(path);
        if is_root { copy() } else { Ok(()) }
    }

    /// Makes a signer's folder for keys that have never signed, and returns what the validator keeps.
    pub fn entrust_new(&self, folder: &Path) -> Result<Self, FileError> {
        let signers = Self::entrust(std::slice::from_ref(self), folder)?;
        Marks::create(folder, &signers).in_file(folder)?;
        Ok(self.without_voting_key(Some(signers.link_key())))
    }

    /// Makes a signer's folder with these voting keys, and with no mark.
    pub(crate) fn entrust(all: &[Self], folder: &Path) -> Result<Keys, FileError> {
        let keys = Self::for_signer(all).in_file(folder)?;
        keys.create(folder).in_file(folder).map(|()| keys)
    }

    /// The keys of that signer. The same key files always give the same.
    pub(crate) fn for_signer(all: &[Self]) -> io::Result<Keys> {
        let seeds = Vec::from_iter(all.iter().filter_map(|it| it.signing_seed));
        if seeds.is_empty() {
            return Err(io::Error::other("the validator's key files hold no voting key"));
        }
        let mut keys = Keys::new(Digest::of("signer's link key", &seeds).0);
        all.iter()
            .try_for_each(|it| keys.add(it.link_key(), it.signing_seed.map(|seed| seed.0)))?;
        Ok(keys)
    }

    /// Whether this file would lose nothing if it left its voting key to that signer.
    pub(crate) fn is_entrusted_to(&self, signer: &Keys) -> bool {
        let held = signer.voting_key(self.link_key()).map(|it| it.public_key());
        self.signer.is_none_or(|named| named == signer.link_key())
            && self.voting_key().is_none_or(|own| Some(own.public_key()) == held)
    }

    pub(crate) fn without_voting_key(&self, signer: Option<LinkKey>) -> Self {
        Self {
            format: FORMATS[1].into(),
            signing_seed: None,
            link_seed: self.link_seed,
            storage_secret: Some(Digest(self.storage_secret())),
            signer,
            is_first: signer.is_some() && !self.is_successor(),
        }
    }

    /// Puts these keys in the place of a key file, and keeps who may read it.
    pub(crate) fn replace(&self, path: &Path) -> Result<(), FileError> {
        let path = &path.canonicalize().in_file(path)?;
        let (new, old) = (path.with_file_name(".new-keys"), fs::metadata(path).in_file(path)?);
        let _ = fs::remove_file(&new);
        self.write(&new)?;
        let replace = || {
            let blank = File::options().write(true).open(path)?;
            copy_access(&old, &new)?;
            fs::rename(&new, path)?;
            File::open(path.with_file_name("."))?.sync_all()?;
            blank.write_all_at(&vec![0; old.len() as usize], 0).and_then(|()| blank.sync_data())
        };
        replace().in_file(path)
    }

    /// The key that signs votes, batches and results, unless a signer has it or it is erased.
    pub fn voting_key(&self) -> Option<ValidatorKey> {
        self.signing_seed.map(|seed| ValidatorKey::from_seed(&seed.0))
    }

    /// Whether the voting key was given to a signer.
    pub fn has_signer(&self) -> bool {
        self.signer.is_some()
    }

    /// The key that authenticates peer links.
    pub fn link_secret(&self) -> ed25519_consensus::SigningKey {
        self.link_seed.into()
    }

    /// The same key, for signing statements, and the declaration that this validator is ready.
    pub fn declaring_key(&self) -> WalletKey {
        WalletKey::from_seed(&self.link_seed)
    }

    /// What keys the checksums of its data folder and its archive.
    pub fn storage_secret(&self) -> [u8; 32] {
        let derived = || self.signing_seed.map(|seed| Digest::of("storage secret", &seed));
        self.storage_secret.or_else(derived).expect("keys have one of the two").0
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

    /// Which member has these keys, if any.
    pub fn place_in(&self, configuration: &Configuration) -> Option<ValidatorIndex> {
        let (voting_key, link_key) = (self.voting_key().map(|it| it.public_key()), self.link_key());
        let mut members = (0..).map(ValidatorIndex).zip(&configuration.validators);
        let (index, member) = members.find(|(_, it)| it.link_key == link_key)?;
        voting_key.is_none_or(|key| key == member.public_key).then_some(index)
    }
}

fn copy_access(from: &fs::Metadata, to: &Path) -> io::Result<()> {
    let group = (from.mode() & 0o040 != 0).then_some(from.gid());
    std::os::unix::fs::chown(to, Some(from.uid()), group)?;
    fs::set_permissions(to, from.permissions())
}
