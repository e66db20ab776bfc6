//! Checksums with which the validator that has made a chunk reads it back.
//!
//! They are taken of each page just before its hash is, and are cheaper to compare. They stop
//! only accidents, never leave memory, and serve only the archiver. Readers and the scrub hash every page.

use twox_hash::XxHash3_64;

use crate::Pages;
use crate::pages::PAGE;

const STEP_PAGES: usize = Pages::STEP_BYTES as usize / PAGE;

/// One for each whole [step](Pages::STEP_BYTES) of a file's contents.
#[derive(Clone, Debug, Default)]
pub struct Sums {
    steps: Vec<u64>,
    /// Of the pages after those.
    open: u64,
    page_count: usize,
}

impl Sums {
    /// Adds the next whole pages.
    pub(crate) fn add(&mut self, pages: &[u8]) {
        for page in pages.as_chunks::<PAGE>().0 {
            // The factor is odd, so no change of one page cancels out.
            self.open = (self.open.rotate_left(23) ^ XxHash3_64::oneshot(page))
                .wrapping_mul(0x9e37_79b9_7f4a_7c15);
            self.page_count += 1;
            if self.page_count.is_multiple_of(STEP_PAGES) {
                self.steps.push(std::mem::take(&mut self.open));
            }
        }
    }

    /// Whether `bytes` are the very step that was written at `offset`.
    pub(crate) fn vouch_for(&self, offset: u64, bytes: &[u8]) -> bool {
        let is_step =
            offset.is_multiple_of(Pages::STEP_BYTES) && bytes.len() as u64 == Pages::STEP_BYTES;
        let written = self.steps.get((offset / Pages::STEP_BYTES) as usize).filter(|_| is_step);
        written.is_some_and(|&written| {
            let mut read = Self::default();
            read.add(bytes);
            read.steps == [written]
        })
    }
}
