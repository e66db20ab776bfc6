//! A signer's secrets, and the file that holds them.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tidewater_protocol::{Digest, LinkKey, ValidatorKey, WalletKey};

use crate::files::{MARK_FILE, blame, check_private, sync_name};

const FORMAT: &str = "tidewater-signer-keys-1";
/// The most link keys that one signer knows. Retired ones give way to new ones.
const MAX_GRANTS: usize = 64;

/// The key by which a validator knows its signer, and that validator's voting keys.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Keys {
    format: String,
    pub(crate) link_seed: Digest,
    grants: Vec<Grant>,
    /// None if they are only in memory.
    #[serde(skip)]
    path: Option<PathBuf>,
}

/// One of a validator's link keys, and the voting key that goes with it.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Grant {
    validator: LinkKey,
    /// Once it is erased, that link key can only read the mark. A restored validator needs that.
    signing_seed: Option<Digest>,
}

impl Keys {
    /// The file's name in a signer's folder.
    pub const FILE: &str = "signer.key";

    /// Keys in memory, with no voting key yet.
    pub fn new(link_seed: [u8; 32]) -> Self {
        Self { format: FORMAT.into(), link_seed: Digest(link_seed), grants: Vec::new(), path: None }
    }

    /// Reads those in a signer's folder.
    pub fn read(folder: &Path) -> io::Result<Self> {
        let path = folder.join(Self::FILE);
        let read = || {
            check_private(&path)?;
            // The parser's own message might quote a secret.
            let keys = serde_json::from_slice::<Self>(&fs::read(&path)?).ok();
            let keys = keys.filter(|keys| keys.format == FORMAT);
            let keys = keys.ok_or_else(|| io::Error::other(format!("not a `{FORMAT}` file")))?;
            Ok(Self { path: Some(path.canonicalize()?), ..keys })
        };
        read().map_err(blame(&path))
    }

    /// Makes a signer's folder with these keys. It never uses one that holds a key file or a mark.
    pub fn create(&self, folder: &Path) -> io::Result<()> {
        if [Self::FILE, MARK_FILE].iter().any(|name| folder.join(name).exists()) {
            return Err(io::Error::new(
                io::ErrorKind::AlreadyExists,
                "a signer exists there already",
            ));
        }
        folder.parent().map_or(Ok(()), fs::create_dir_all)?;
        DirBuilder::new().mode(0o700).recursive(true).create(folder)?;
        self.write(&folder.join(Self::FILE)).and_then(|()| sync_name(folder))
    }

    /// What the validator knows its signer by.
    pub fn link_key(&self) -> LinkKey {
        LinkKey(WalletKey::from_seed(&self.link_seed.0).id().0)
    }

    /// The voting key that goes with a validator's link key.
    pub fn voting_key(&self, validator: LinkKey) -> Option<ValidatorKey> {
        let seed = self.grants.iter().find(|it| it.validator == validator)?.signing_seed?;
        Some(ValidatorKey::from_seed(&seed.0))
    }

    pub(crate) fn callers(&self) -> Vec<LinkKey> {
        self.grants.iter().map(|it| it.validator).collect()
    }

    pub(crate) fn voters(&self) -> Vec<LinkKey> {
        self.grants.iter().filter(|it| it.signing_seed.is_some()).map(|it| it.validator).collect()
    }

    /// Adds a link key that is new here, with its voting key unless that is erased.
    pub fn add(&mut self, validator: LinkKey, signing_seed: Option<[u8; 32]>) -> io::Result<()> {
        if self.callers().contains(&validator) {
            return Ok(());
        }
        let mut grants = self.grants.clone();
        if grants.len() >= MAX_GRANTS && self.path.is_some() {
            let retired = grants.iter().position(|it| it.signing_seed.is_none());
            grants
                .remove(retired.ok_or_else(|| io::Error::other("it holds too many unused keys"))?);
        }
        grants.push(Grant { validator, signing_seed: signing_seed.map(Digest) });
        self.replace(grants)
    }

    /// They are out of use even if this fails. The next start finds them, and is asked again.
    pub(crate) fn erase(&mut self, retired: &[LinkKey]) -> io::Result<()> {
        let erase = |&Grant { validator, signing_seed }| Grant {
            validator,
            signing_seed: signing_seed.filter(|_| !retired.contains(&validator)),
        };
        self.grants = self.grants.iter().map(erase).collect();
        self.replace(self.grants.clone())
    }

    /// The old file is overwritten afterwards, so that no erased key stays in its blocks.
    fn replace(&mut self, grants: Vec<Grant>) -> io::Result<()> {
        let next = Self { grants, ..self.clone() };
        if let Some(path) = &self.path {
            let replace = || {
                fs::set_permissions(path, PermissionsExt::from_mode(0o600))?;
                let mut old = OpenOptions::new().write(true).open(path)?;
                next.write(path)?;
                old.write_all(&vec![0; old.metadata()?.len() as usize])?;
                old.sync_data()
            };
            replace().map_err(blame(path))?;
        }
        *self = next;
        Ok(())
    }

    fn write(&self, path: &Path) -> io::Result<()> {
        let new = path.with_added_extension("new");
        let mut file =
            File::options().write(true).create(true).truncate(true).mode(0o600).open(&new)?;
        file.write_all((serde_json::to_string_pretty(self)? + "\n").as_bytes())?;
        file.sync_all()?;
        fs::rename(&new, path).and_then(|()| sync_name(path))
    }
}
