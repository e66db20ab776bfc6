//! Giving space back: holes over released batches, and trimming whole segments.

use super::Log;
use crate::Error;
use crate::record::{Key, Kind, Location, Record};

/// A segment whose needed records take at most this share of it is removed after they are copied.
/// Otherwise one batch that is never committed could keep each segment for its whole lifetime.
const COPIED_SHARE: u64 = 8;

impl Log {
    /// Gives back the space of the batches whose release is durable, and of spare segments beyond `most_spares`.
    pub fn reclaim(&self, most_spares: usize) -> Result<(), Error> {
        self.segments.shed_spares(most_spares)?;
        let mut released = self.state.write().index.take_released();
        released.sort_by_key(|location| location.segment);
        for batches in released.chunk_by(|one, other| one.segment == other.segment) {
            let _freeing = self.segments.freeing.lock();
            let Ok(file) = self.segments.open(batches[0].segment) else { continue };
            batches.iter().try_for_each(|location| file.discard_body(location.extent))?;
            file.sync()?;
        }
        Ok(())
    }

    /// Copies all records that are `kept` to new segments, and removes the old ones, oldest first. Nothing
    /// else may use the log meanwhile. If this is cut short, some of the others are still there.
    pub fn retain(&self, is_kept: impl Fn(&Key) -> bool) -> Result<(), Error> {
        self.write(&[])?;
        if self.writer.lock().take().is_some() {
            self.state.write().open_segment += 1;
        }
        let segments = self.state.read().index.segments();
        for segment in segments {
            let kept = Vec::from_iter(
                self.state.read().index.live_in(segment).filter(|it| is_kept(&it.0)),
            );
            self.copy_to_the_end(kept)?;
            self.state.write().index.remove_segment(segment);
            self.segments.remove(segment, 0)?;
            self.volume.sync_names()?;
        }
        Ok(())
    }

    fn copy_to_the_end(&self, records: Vec<(Key, Location)>) -> Result<(), Error> {
        let mut copies = Vec::new();
        for (key, location) in records {
            match self.read(key, location) {
                Err(error @ Error::Damaged { .. }) => self.note(&error, key, location),
                read => copies.push(read?),
            }
        }
        if !copies.is_empty() {
            self.append(&copies, true)?;
        }
        Ok(())
    }

    /// Removes the oldest segment, unless it is among the newest `kept_segments` or holds too much
    /// that `is_needed`. Says whether it did. `keep_proof` is given its last proof of a commit.
    pub fn trim(
        &self,
        (kept_segments, most_spares): (usize, usize),
        is_needed: impl Fn(&Key) -> bool,
        keep_proof: impl FnOnce(Record),
    ) -> Result<bool, Error> {
        let state = self.state.read();
        let segments = state.index.segments();
        if segments.len() <= kept_segments.max(1) {
            return Ok(false);
        }
        let oldest = segments[0];
        let needed = Vec::from_iter(state.index.live_in(oldest).filter(|(key, _)| is_needed(key)));
        let proof = state.index.live_in(oldest).filter(|it| it.0.kind == Kind::CommitProof).last();
        drop(state);
        let needed_bytes: u64 = needed.iter().map(|(_, at)| u64::from(at.extent.size_bytes)).sum();
        if needed_bytes > self.options.segment_bytes / COPIED_SHARE
            || needed.iter().any(|(key, _)| key.kind != Kind::Batch)
        {
            return Ok(false);
        }
        self.copy_to_the_end(needed)?;
        proof.and_then(|(key, at)| self.read(key, at).ok()).map(keep_proof);
        // A sector that has failed once may do so again.
        let is_flawed = self.state.read().index.flawed_segments.contains(&oldest);
        self.state.write().index.remove_segment(oldest);
        self.segments.remove(oldest, if is_flawed { 0 } else { most_spares }).map(|()| true)
    }
}
