//! One simulated file's bytes, and what a power loss leaves of them.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::packing::Packed;

/// Far smaller than a real sector, so that a simulation's small writes tear too.
const SECTOR_BYTES: usize = 64;

/// Cheap to clone: the bytes are copied only when one of the clones changes.
#[derive(Clone, Default)]
pub struct Content {
    bytes: Arc<Vec<u8>>,
    /// Stands in for `bytes`, which are then empty, until the file next changes.
    packed: Option<Arc<Packed>>,
    synced_bytes: usize,
    discarded_bytes: usize,
    /// The file as it was before a truncation that has not been synced.
    untruncated: Option<Box<Content>>,
    /// The place and the former bytes of each overwrite that has not been.
    overwritten: Vec<(usize, Vec<u8>)>,
}

impl Content {
    pub fn len(&self) -> usize {
        self.packed.as_deref().map_or(self.bytes.len(), Packed::len)
    }

    pub fn read(&self, offset: usize, buffer: &mut [u8]) -> io::Result<()> {
        if buffer.len() > self.len().saturating_sub(offset) {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        match &self.packed {
            _ if buffer.is_empty() => {}
            Some(packed) => packed.read(offset, buffer),
            None => buffer.copy_from_slice(&self.bytes[offset..offset + buffer.len()]),
        }
        Ok(())
    }

    pub fn unpacked(&self) -> Option<Arc<Vec<u8>>> {
        self.packed.is_none().then(|| self.bytes.clone())
    }

    /// Takes the packed form of what [`Self::unpacked`] gave, unless the file has changed since.
    pub fn replace(&mut self, unpacked: &Arc<Vec<u8>>, packed: Packed) {
        if Arc::ptr_eq(&self.bytes, unpacked) {
            (self.bytes, self.packed) = (Arc::default(), Some(Arc::new(packed)));
        }
    }

    pub fn bytes_mut(&mut self) -> &mut Vec<u8> {
        if let Some(packed) = self.packed.take() {
            let mut bytes = vec![0; packed.len()];
            packed.read(0, &mut bytes);
            self.bytes = Arc::new(bytes);
        }
        Arc::make_mut(&mut self.bytes)
    }

    pub fn write(&mut self, start: usize, bytes: &[u8]) {
        let (over, beyond) = bytes.split_at(bytes.len().min(self.len() - start));
        if !over.is_empty() {
            let former = self.bytes_mut().splice(start..start + over.len(), over.iter().copied());
            let former = former.collect();
            self.overwritten.push((start, former));
            self.discarded_bytes = 0;
        }
        self.bytes_mut().extend_from_slice(beyond);
    }

    pub fn used_bytes(&self) -> u64 {
        self.len().saturating_sub(self.discarded_bytes) as u64
    }

    pub fn truncate(&mut self, size_bytes: usize) {
        if size_bytes < self.len() {
            self.untruncated = self.untruncated.take().or_else(|| Some(Box::new(self.clone())));
            self.bytes_mut().truncate(size_bytes);
            self.synced_bytes = self.synced_bytes.min(size_bytes);
        }
    }

    pub fn discard(&mut self, range: Range<usize>) {
        let end = range.end.min(self.len());
        let part = &mut self.bytes_mut()[range.start.min(end)..end];
        if part.iter().any(|&byte| byte != 0) {
            part.fill(0);
            self.discarded_bytes += end - range.start;
        }
    }

    pub fn sync(&mut self) {
        self.synced_bytes = self.len();
        self.untruncated = None;
        self.overwritten.clear();
    }

    /// The unsynced end is lost, kept, or cut anywhere with sectors zeroed or scrambled. Any
    /// overwritten sector may have its former bytes too.
    pub fn after_power_loss(&self, random: &mut ChaCha8Rng) -> Self {
        let untruncated = self.untruncated.as_deref().filter(|_| random.random());
        let mut left = untruncated.unwrap_or(self).clone();
        for (start, former) in std::mem::take(&mut left.overwritten) {
            let (fate, bytes) = (random.random_range(0..4), left.bytes_mut());
            let new = bytes.get_mut(start..).unwrap_or_default().chunks_mut(SECTOR_BYTES);
            for (sector, former) in new.zip(former.chunks(SECTOR_BYTES)) {
                let size_bytes = sector.len().min(former.len());
                match fate {
                    0 => {}
                    1 => tear(&mut sector[..size_bytes], random),
                    2 if random.random() => {}
                    _ => sector[..size_bytes].copy_from_slice(&former[..size_bytes]),
                }
            }
        }
        let unsynced = left.synced_bytes..left.len();
        if !unsynced.is_empty() {
            match random.random_range(0..4) {
                0 => left.bytes_mut().truncate(unsynced.start),
                1 => {}
                2 => left.bytes_mut().truncate(random.random_range(unsynced)),
                _ => tear(&mut left.bytes_mut()[unsynced], random),
            }
        }
        left.sync();
        left
    }
}

fn tear(bytes: &mut [u8], random: &mut ChaCha8Rng) {
    for sector in bytes.chunks_mut(SECTOR_BYTES) {
        match random.random_range(0..8) {
            0 => sector.fill(0),
            1 => random.fill(sector),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::packing::Places;

    #[test]
    fn a_file_that_changes_while_it_is_packed_keeps_the_change() {
        for is_changed in [false, true] {
            let mut content = Content::default();
            content.bytes_mut().extend([1; 10]);
            let unpacked = content.unpacked().unwrap();
            if is_changed {
                content.bytes_mut()[0] = 2;
            }
            content.replace(&unpacked, Places::default().pack(&unpacked));
            let mut first = [0];
            content.read(0, &mut first).unwrap();
            assert_eq!((first[0] == 2, content.unpacked().is_some()), (is_changed, is_changed));
        }
    }
}
