//! The bytes of the log's segments, wherever they are by now.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::ErrorKind;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use lru::LruCache;
use tidewater_protocol::Height;
use tidewater_storage::disk::{Caching, Objects};

use super::folder::{is_absent, is_bad_sector, read_file};
use super::record::{FileKey, FolderKey};
use crate::error::{Error, In};

/// The archive is read in windows of this size, since the next record is nearly always close by.
const WINDOW_BYTES: u64 = 8 << 20;
const CACHED_WINDOWS: NonZeroUsize = NonZeroUsize::new(16).unwrap();

/// The object store, if one is known.
#[derive(Clone)]
pub struct Archive(pub Option<Arc<dyn Objects>>);

impl Archive {
    fn window(&self, object: &str, number: u64) -> Result<Option<Vec<u8>>, Error> {
        let Some(objects) = &self.0 else { return Ok(None) };
        let range = number * WINDOW_BYTES..(number + 1) * WINDOW_BYTES;
        match objects.get(object, range, Caching::Allowed) {
            Ok(bytes) => Ok(Some(bytes.into())),
            Err(error) if is_absent(&error) || is_bad_sector(&error) => Ok(None),
            Err(source) => Err(Error::Archive { object: object.into(), source }),
        }
    }

    pub fn read_all(&self, object: &str) -> Result<Option<Vec<u8>>, Error> {
        let (mut bytes, mut number) = (Vec::new(), 0);
        while bytes.len() as u64 == number * WINDOW_BYTES {
            let Some(window) = self.window(object, number)? else { return Ok(None) };
            bytes.extend(window);
            number += 1;
        }
        Ok(Some(bytes))
    }
}

/// The windows that were read last, by the object's name and their number.
pub struct Windows(LruCache<(String, u64), Vec<u8>>);

impl Default for Windows {
    fn default() -> Self {
        Self(LruCache::new(CACHED_WINDOWS))
    }
}

/// The segments that one data folder has written.
pub struct Segments {
    pub key: FolderKey,
    /// Where those are that have not moved to the archive, unless the folder has been wiped.
    pub folder: Option<PathBuf>,
    pub archive: Archive,
    pub count: u64,
    /// The version of their objects' names. Each holds from its segment up to the next listed.
    pub versions: BTreeMap<u64, u32>,
    /// The last block for which the validator has accepted them.
    pub last_height: Height,
}

impl Segments {
    pub fn file_key(&self, segment: u64) -> FileKey {
        self.key.of_file(&file_name(segment))
    }

    /// Whether the validator may still add to it.
    pub fn is_open(&self, segment: u64) -> bool {
        self.folder.is_some() && segment + 1 == self.count
    }

    /// `None` if it is lost. A segment is in the archive before it leaves the folder.
    pub fn read_all(&self, segment: u64) -> Result<Option<Vec<u8>>, Error> {
        match self.path(segment).map(|path| read_file(&path)).transpose()?.flatten() {
            None => self.archive.read_all(&self.object(segment)),
            local => Ok(local),
        }
    }

    /// What cannot be read is left out, which the record's checksum then shows.
    pub fn read(
        &self,
        segment: u64,
        range: Range<u64>,
        windows: &mut Windows,
    ) -> Result<Vec<u8>, Error> {
        if let Some(path) = self.path(segment) {
            let mut bytes = vec![0; (range.end - range.start) as usize];
            match File::open(&path).and_then(|file| file.read_exact_at(&mut bytes, range.start)) {
                Err(error) if is_absent(&error) || is_bad_sector(&error) => {}
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => {}
                read => return read.map(|()| bytes).in_file(&path),
            }
        }
        let (mut bytes, object) = (Vec::new(), self.object(segment));
        for number in range.start / WINDOW_BYTES..range.end.div_ceil(WINDOW_BYTES) {
            let fetch = || self.archive.window(&object, number).map(Option::unwrap_or_default);
            let window = windows.0.try_get_or_insert((object.clone(), number), fetch)?;
            let [start, end] = [range.start, range.end]
                .map(|it| window.len().min(it.saturating_sub(number * WINDOW_BYTES) as usize));
            bytes.extend_from_slice(&window[start..end]);
        }
        Ok(bytes)
    }

    fn path(&self, segment: u64) -> Option<PathBuf> {
        self.folder.as_ref().map(|folder| folder.join(file_name(segment)))
    }

    fn object(&self, segment: u64) -> String {
        let name = format!("{}/{}", self.key.id(), file_name(segment));
        match self.versions.range(..=segment).next_back() {
            Some((_, version @ 1..)) => format!("{name}.{version}"),
            _ => name,
        }
    }
}

fn file_name(segment: u64) -> String {
    format!("segment-{segment:010}")
}
