//! Joining neighbouring leaves into one.

use std::collections::VecDeque;
use std::sync::Arc;

use super::{Entry, Run, RunWriter};
use crate::Error;
use crate::volume::Volume;

/// Writes one leaf with the newest entry under each key of `leaves`, which come oldest first.
/// If it fails, it leaves nothing on the disk.
pub fn merge(volume: &Volume, leaves: &[Arc<Run>]) -> Result<Run, Error> {
    let segments = leaves[0].summary.segments.start..leaves[leaves.len() - 1].summary.segments.end;
    let mut output = RunWriter::create(volume, segments)?;
    let mut inputs: Vec<_> = leaves.iter().map(|leaf| (VecDeque::new(), leaf.pages())).collect();
    loop {
        for (page, later_pages) in inputs.iter_mut().filter(|(page, _)| page.is_empty()) {
            page.extend(later_pages.next().transpose()?.unwrap_or_default());
        }
        // Of equal keys the first is taken, which in this direction is the newest.
        let heads = inputs.iter().rev().filter_map(|(page, _)| page.front());
        let Some(&next) = heads.min_by_key(|entry: &&Entry| entry.key) else {
            return output.finish();
        };
        output.push(next)?;
        for (page, _) in &mut inputs {
            page.pop_front_if(|entry| entry.key == next.key);
        }
    }
}
