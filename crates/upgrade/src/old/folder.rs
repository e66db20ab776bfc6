//! An old data folder: its identity and its small files.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use borsh::BorshDeserialize;
use tidewater_protocol::{CertifiedHandover, NetworkId, codec};
use tidewater_storage as storage;
use twox_hash::XxHash3_64;

use super::record::FolderKey;
use crate::error::{Error, In};

/// The format that can be converted. No release wrote any other before the present one.
const FORMAT: u32 = 4;
const SECTOR_BYTES: usize = 4096;
const IDENTITY_BYTES: usize = 512;
const FIXED_NAMES: [&str; 4] = ["identity", "inherited", "stamped", "versions"];
const NUMBERED: [&str; 12] = [
    "damage-",
    "handover-",
    "index-",
    "moved-",
    "scrubbed-",
    "segment-",
    "short-",
    "snapshot-",
    "time-",
    "unchecked-below-",
    "votes-",
    "watermark-",
];

#[derive(BorshDeserialize)]
struct Identity {
    magic: [u8; 8],
    format: u32,
    network: NetworkId,
    owner: u64,
    salt: u64,
    secret: [u8; 32],
}

impl Identity {
    fn decode(copy: &[u8]) -> Option<Self> {
        let (mut fields, checksum) = copy.split_last_chunk()?;
        let is_intact = XxHash3_64::oneshot(fields).to_le_bytes() == *checksum;
        Self::deserialize(&mut fields).ok().filter(|it| is_intact && it.magic == *b"TIDEWATR")
    }
}

/// A data folder of format 4. Its files only grow, so its validator may be running.
#[derive(Clone)]
pub struct OldFolder {
    pub(crate) path: PathBuf,
    pub(crate) network: NetworkId,
    pub(crate) owner: u64,
    pub(super) key: FolderKey,
}

impl OldFolder {
    /// The name of the folder inside it to which its files move.
    pub const ASIDE: &str = "before-upgrade";

    /// `None` unless the folder says that it is of an earlier format.
    pub fn open(path: &Path) -> Result<Option<Self>, Error> {
        let file = read_file(&path.join("identity"))?.unwrap_or_default();
        match file.chunks(IDENTITY_BYTES).find_map(Identity::decode) {
            Some(Identity { format: FORMAT, network, owner, salt, secret, .. }) => Ok(Some(Self {
                path: path.into(),
                network,
                owner,
                key: FolderKey { secret, salt },
            })),
            Some(Identity { format: format @ ..storage::FORMAT, .. }) => {
                Err(Error::Unreleased { path: path.into(), format })
            }
            _ => Ok(None),
        }
    }

    /// The folder inside it that holds its conversion. The validator runs there until that is finished.
    pub fn converted(&self) -> PathBuf {
        self.path.join(crate::layout::NEW)
    }

    pub(crate) fn check_network(&self, expected: NetworkId) -> Result<(), Error> {
        let wrong = storage::Error::WrongNetwork { found: self.network, expected };
        if self.network == expected { Ok(()) } else { Err(wrong.into()) }
    }

    /// Whether a release of this format wrote files of this name.
    pub(crate) fn is_its_name(name: &str) -> bool {
        let name = name.strip_suffix(".draft").unwrap_or(name);
        FIXED_NAMES.contains(&name) || NUMBERED.iter().any(|it| storage::is_numbered(name, it))
    }

    /// Whether any file of its log is still in the folder itself. Only its key makes those checksums.
    pub(crate) fn has_log(&self) -> Result<bool, Error> {
        for prefix in ["votes-", "segment-"] {
            for name in self.numbered(prefix)?.iter().map(|it| format!("{prefix}{it:010}")) {
                let (path, mut start) = (self.path.join(&name), [0; SECTOR_BYTES]);
                let count = File::open(&path).and_then(|it| it.read_at(&mut start, 0)).unwrap_or(0);
                if self.key.of_file(&name).record(&start[..count], 0).is_some() {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// The numbers of the files that are called `prefix` and then a number, in rising order.
    pub(super) fn numbered(&self, prefix: &str) -> Result<Vec<u64>, Error> {
        let mut numbers = Vec::new();
        for entry in self.path.read_dir().in_file(&self.path)? {
            let name = entry.in_file(&self.path)?.file_name();
            let digits = name.to_str().and_then(|name| name.strip_prefix(prefix));
            numbers.extend(digits.and_then(|digits| digits.parse::<u64>().ok()));
        }
        numbers.sort_unstable();
        Ok(numbers)
    }

    /// What a small file says, unless it is absent or both of its copies are damaged.
    pub(super) fn small_file(&self, name: &str) -> Result<Option<Vec<u8>>, Error> {
        let file = read_file(&self.path.join(name))?.unwrap_or_default();
        Ok(self.key.of_file(name).either_copy(&file).map(Vec::from))
    }

    /// The handover that begins `epoch`, unverified.
    pub(super) fn handover(&self, epoch: u32) -> Result<Option<CertifiedHandover>, Error> {
        let body = self.small_file(&format!("handover-{epoch:010}"))?;
        Ok(body.and_then(|body| codec::decode(&body).ok()))
    }
}

/// The whole file, if there is one, with zeros in place of its bad sectors.
pub(super) fn read_file(path: &Path) -> Result<Option<Vec<u8>>, Error> {
    match std::fs::read(path) {
        Err(error) if is_bad_sector(&error) => read_around_bad_sectors(path).map(Some),
        Err(error) if is_absent(&error) => Ok(None),
        read => read.map(Some),
    }
    .in_file(path)
}

fn read_around_bad_sectors(path: &Path) -> io::Result<Vec<u8>> {
    let file = File::open(path)?;
    let mut bytes = vec![0; file.metadata()?.len() as usize];
    for (offset, sector) in (0..).step_by(SECTOR_BYTES).zip(bytes.chunks_mut(SECTOR_BYTES)) {
        match file.read_exact_at(sector, offset) {
            Err(error) if is_bad_sector(&error) => {}
            read => read?,
        }
    }
    Ok(bytes)
}

pub(super) fn is_absent(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
}

pub(super) fn is_bad_sector(error: &io::Error) -> bool {
    rustix::io::Errno::from_io_error(error) == Some(rustix::io::Errno::IO)
}
