//! One audit in several parts at once, since a ledger executes on one core.
//!
//! Each part but the first starts from a kept checkpoint, and counts only if the part before it has
//! ended in that very state. Otherwise that one goes on in its place. So no checkpoint is believed, and
//! the verdict is that of an audit in one part.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use tidewater_protocol::{Block, Cut, Height};

use crate::{Audit, AuditError, Kept, Source, Summary};

impl Audit {
    /// Like [`Self::run`], in up to `parts` parts, each with a ledger of its own in memory.
    /// `on_block` is told how many transfers each block had.
    pub fn run_in_parts(
        mut self,
        source: &mut dyn Source,
        last: Height,
        (kept, parts): (&[Kept], u64),
        on_block: impl Fn(u64) + Sync,
    ) -> Result<Summary, AuditError> {
        let starts = evenly_spaced(kept, self.summary.height, last, parts);
        let mut ends = starts.iter().map(|it| it.cut.last_height).chain([last]);
        let (founders, has_failed) = (self.chain.founders(), AtomicBool::new(false));
        let goes_on = |block: &Block, _: &Summary| {
            on_block(block.batches().iter().map(|it| u64::from(it.transfer_count)).sum());
            !has_failed.load(Relaxed)
        };
        let run_part = |kept, end, source: Option<Box<dyn Source + Send>>| {
            let mut source = source?;
            let mut part = Self::from_checkpoint(founders.clone(), &mut *source, kept).ok()?;
            let start = part.fingerprint();
            part.advance(&mut *source, (end, last), goes_on).ok().map(|()| (start, part))
        };
        thread::scope(|scope| {
            let (first_end, run_part) = (ends.next().unwrap_or(last), &run_part);
            let others = Vec::from_iter(starts.iter().zip(ends).map(|(&kept, end)| {
                let source = source.fork();
                (end, scope.spawn(move || run_part(kept, end, source)))
            }));
            let join_all = || {
                self.advance(source, (first_end, last), goes_on)?;
                others.into_iter().try_for_each(|(end, thread)| {
                    let state = self.fingerprint();
                    let part = thread.join().ok().flatten().filter(|(start, _)| *start == state);
                    part.into_iter().for_each(|(_, part)| self.append(part));
                    self.advance(source, (end, last), goes_on)
                })
            };
            join_all().inspect_err(|_| has_failed.store(true, Relaxed))
        })?;
        self.run(source, last, |_| {})
    }
}

/// The checkpoints that divide the blocks after `first` into parts of about equal work.
fn evenly_spaced(kept: &[Kept], first: Height, last: Height, parts: u64) -> Vec<&Kept> {
    let is_inside = |Cut { last_height, .. }: Cut| first < last_height && last_height < last;
    let inside = Vec::from_iter(kept.iter().filter(|it| is_inside(it.cut)));
    // About as much history lies between any two.
    let stretches = inside.len() as u64 + 1;
    let parts = parts.min(stretches);
    (1..parts).map(|part| inside[(part * stretches / parts) as usize - 1]).collect()
}
