//! Bytes that change on the disk behind a validator's back.

use std::fs::{self, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// One byte to change.
pub(crate) struct Hit {
    pub file: usize,
    pub offset: u64,
    /// The bits to flip; never none.
    pub mask: u8,
}

/// Draws `count` bytes evenly from files of these sizes, unless they are all empty.
pub(crate) fn draw(seed: u64, count: u64, sizes: &[u64]) -> Vec<Hit> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let total: u64 = sizes.iter().sum();
    let draw_one = |_| {
        let (mut file, mut offset) = (0, random.random_range(0..total));
        while offset >= sizes[file] {
            offset -= sizes[file];
            file += 1;
        }
        Hit { file, offset, mask: random.random_range(1..=u8::MAX) }
    };
    (0..count.min(total)).map(draw_one).collect()
}

/// Changes `count` bytes of the files in a real data folder, which may be in use.
/// Returns how many it changed: a file may be gone by the time that it is hit.
pub fn corrupt_folder(folder: &Path, seed: u64, count: u64) -> io::Result<u64> {
    let size = |entry: io::Result<fs::DirEntry>| {
        let path = entry.ok()?.path();
        let metadata = path.metadata().ok().filter(fs::Metadata::is_file)?;
        Some((path, metadata.len()))
    };
    let mut files: Vec<_> = fs::read_dir(folder)?.filter_map(size).collect();
    files.sort();
    let (paths, sizes): (Vec<_>, Vec<_>) = files.into_iter().unzip();
    let hits = draw(seed, count, &sizes);
    Ok(hits.iter().filter(|hit| flip(&paths[hit.file], hit).is_ok()).count() as u64)
}

fn flip(path: &Path, hit: &Hit) -> io::Result<()> {
    let file = OpenOptions::new().read(true).write(true).open(path)?;
    let mut byte = [0];
    file.read_exact_at(&mut byte, hit.offset)?;
    file.write_all_at(&[byte[0] ^ hit.mask], hit.offset)
}
