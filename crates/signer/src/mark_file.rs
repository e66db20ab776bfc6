//! A small value in a file, which a power cut leaves either old or new.
//!
//! The file has two slots, which are overwritten in turn, and the later counts. Once a slot is
//! synced it is copied to the other, so that later damage to one cannot bring an old value back.
//! A slot's checksum is keyed, so another signer's file is as good as none.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{Digest, codec};

use crate::files::{blame, sync_name};

/// A page, so that writing one slot never touches the other's sectors.
const SLOT_BYTES: usize = 4096;

pub(crate) struct MarkFile {
    path: PathBuf,
    pub(crate) file: File,
    secret: Digest,
    /// That of the newest slot that is synced.
    sequence: u64,
}

impl MarkFile {
    /// Locks the file, and returns its value unless that is missing or damaged.
    pub(crate) fn open<T: BorshDeserialize>(
        path: &Path,
        secret: Digest,
    ) -> io::Result<(Self, Option<T>)> {
        let file = lock_or_create(path).map_err(blame(path))?;
        let (sequence, value) = newest(&fs::read(path).map_err(blame(path))?, secret);
        Ok((Self { path: path.into(), file, secret, sequence }, value))
    }

    /// After an error the next write goes to the same slot, so the other stays good.
    pub(crate) fn write(&mut self, value: &impl BorshSerialize) -> io::Result<()> {
        let (sequence, body) = (self.sequence + 1, codec::encode(value));
        let mut slot = codec::encode(&(checksum_of(self.secret, sequence, &body), sequence, body));
        if slot.len() > SLOT_BYTES {
            return Err(blame(&self.path)(io::Error::other("the value is too large")));
        }
        slot.resize(SLOT_BYTES, 0);
        let offset = |sequence| sequence % 2 * SLOT_BYTES as u64;
        let write = || {
            self.file.write_all_at(&slot, offset(sequence))?;
            self.file.sync_data()?;
            // This costs no sync, since the next write goes to the same page.
            self.file.write_all_at(&slot, offset(sequence + 1))
        };
        write().map_err(blame(&self.path))?;
        self.sequence = sequence;
        Ok(())
    }
}

impl Drop for MarkFile {
    /// Closing is not enough: a child process shares the lock from its fork until its exec.
    fn drop(&mut self) {
        let _ = self.file.unlock();
    }
}

/// The sequence number and the value of the later sound slot among a file's bytes.
pub(crate) fn newest<T: BorshDeserialize>(bytes: &[u8], secret: Digest) -> (u64, Option<T>) {
    let decode = |mut slot: &[u8]| {
        let (checksum, sequence) = <(Digest, u64)>::deserialize(&mut slot).ok()?;
        let body = codec::read_bytes(&mut slot).ok()?;
        (checksum == checksum_of(secret, sequence, &body)).then_some((sequence, body))
    };
    let (sequence, body) = bytes.chunks(SLOT_BYTES).filter_map(decode).max().unwrap_or_default();
    (sequence, codec::decode(&body).ok())
}

fn checksum_of(secret: Digest, sequence: u64, body: &[u8]) -> Digest {
    Digest::of("mark 4", &(secret, sequence, body))
}

/// The file has its full size afterwards, so that a later write needs no more room. It is
/// synced, since after a kill its newest slot may be in the page cache alone.
fn lock_or_create(path: &Path) -> io::Result<File> {
    let advise =
        |error| io::Error::other(format!("{error}; the mark needs a file that can be written"));
    let file =
        File::options().write(true).create(true).truncate(false).open(path).map_err(advise)?;
    file.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => {
            io::Error::new(io::ErrorKind::ResourceBusy, "another process uses this mark")
        }
        TryLockError::Error(error) => error,
    })?;
    let found_bytes = file.metadata()?.len();
    let lacking_bytes = (2 * SLOT_BYTES).saturating_sub(found_bytes as usize);
    file.write_all_at(&vec![0; lacking_bytes], found_bytes)?;
    file.sync_all()?;
    sync_name(path).map(|()| file)
}
