//! Reads that reach the device, although the kernel has the pages in memory.

use std::os::unix::fs::FileExt;
use std::{fs, io};

use super::buffer::{Buffer, REQUEST_BYTES, SECTOR_BYTES, is_aligned};

/// Fills `buffer` from `offset`, past the page cache, or fails with [`io::ErrorKind::UnexpectedEof`].
pub fn read_uncached(file: &fs::File, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
    let Some(direct) = platform::open_direct_or_drop_pages(file)? else {
        return file.read_exact_at(buffer, offset);
    };
    let skipped = (offset % SECTOR_BYTES as u64) as usize;
    if skipped == 0 && is_aligned(buffer) {
        return read_blocks(&direct, offset, buffer, buffer.len());
    }
    let wanted = skipped + buffer.len();
    let mut aligned = Buffer::unfilled(wanted.next_multiple_of(SECTOR_BYTES));
    read_blocks(&direct, offset - skipped as u64, &mut aligned, wanted)?;
    buffer.copy_from_slice(&aligned[skipped..wanted]);
    Ok(())
}

/// The file may end inside the last block, after the `wanted` bytes.
fn read_blocks(direct: &fs::File, offset: u64, blocks: &mut [u8], wanted: usize) -> io::Result<()> {
    let mut filled = 0;
    while filled < wanted {
        let end = blocks.len().min(filled + REQUEST_BYTES);
        let count = direct.read_at(&mut blocks[filled..end], offset + filled as u64)?;
        filled += count;
        if filled < wanted && (count == 0 || !count.is_multiple_of(SECTOR_BYTES)) {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(())
}

#[cfg(target_os = "linux")]
mod platform {
    use std::os::fd::AsRawFd;

    use rustix::fs::{Advice, Mode, OFlags};

    use super::{fs, io};

    /// A second handle, since the flag would change every other read of the first. Where direct
    /// reads are refused, the kernel is told to forget the file's pages.
    pub fn open_direct_or_drop_pages(file: &fs::File) -> io::Result<Option<fs::File>> {
        let path = format!("/proc/self/fd/{}", file.as_raw_fd());
        let flags = OFlags::RDONLY | OFlags::DIRECT | OFlags::CLOEXEC;
        if let Ok(direct) = rustix::fs::open(path, flags, Mode::empty()) {
            return Ok(Some(direct.into()));
        }
        rustix::fs::fadvise(file, 0, None, Advice::DontNeed)?;
        Ok(None)
    }
}

/// Other systems are for development, and read through their cache.
#[cfg(not(target_os = "linux"))]
mod platform {
    use super::{fs, io};

    pub fn open_direct_or_drop_pages(_: &fs::File) -> io::Result<Option<fs::File>> {
        Ok(None)
    }
}
