//! What only wide seeds are checked for.

use std::time::Duration;

use tidewater_checker::{Promise, Violation};

use super::{Load, World};
use crate::clients::Flight;
use crate::faults::Stability;

/// How many blocks are looked at in each second, for each validator.
const SAMPLED_BLOCKS: usize = 50;
/// The end of the load, in which every member must serve its clients.
const LAST_STRETCH: Duration = Duration::from_secs(15);
/// Fewer transfers than this say too little.
const LEAST_TRANSFERS: usize = 8;

impl World<'_> {
    /// C7: a validator that calls its history whole holds every batch that it has executed. Damage
    /// that nothing has read yet does not count.
    pub(super) fn check_wholeness(&mut self, load: &Load) {
        let watch = &mut self.around.watch;
        for host in &self.hosts {
            let process = host.awake().filter(|_| !watch.is_forgetful(host.id.validator));
            let Some(process) = process.filter(|it| it.status().history.is_whole) else { continue };
            let height = (process.reader.head().height.0 as usize).min(watch.chain.len());
            let stride = 1 + height / SAMPLED_BLOCKS;
            let blocks = watch.chain[..height].iter().skip(load.held_bytes.len() % stride);
            if let Some(block) = blocks.step_by(stride).find(|it| !process.keeps(it)) {
                let detail =
                    format!("says that it is whole, and lacks a batch of {}", block.height());
                watch.accuse(host.id.validator, Promise::AckedIsSaved, &detail);
            }
        }
    }

    /// Long after the last fault, a sound member serves its own clients, if the others do theirs.
    pub(super) fn useless_member(
        &self,
        flights: &[Flight],
        stability: &Stability,
    ) -> Option<Violation> {
        let firsts = flights.iter().filter(|it| !it.is_repeat);
        let end = firsts.clone().map(|it| it.submission.sent_at).max()?;
        let last = firsts.filter(|it| end.since(it.submission.sent_at) < LAST_STRETCH);
        // The clients beside a member that was cut off and replaced ask its successor in vain.
        let arrived = last.clone().filter(|it| !it.was_cut_off);
        let roster = self.around.watch.newest_roster();
        stability.majority.iter().filter(|it| roster.has_member(it.validator)).find_map(|host| {
            let (own, others): (Vec<_>, Vec<_>) =
                arrived.clone().partition(|it| it.first_asked == Some(host.validator));
            let served =
                |some: &[&Flight]| some.iter().filter(|it| it.was_served_at_once()).count();
            // One that stays silent is shunned, and gets only a few of its own clients' transfers.
            let at_home = last.clone().filter(|it| it.submission.home == host.validator.0);
            let at_home =
                at_home.filter(|it| !it.was_cut_off || it.first_asked != Some(host.validator));
            let is_useless = own.len().max(at_home.count()) >= LEAST_TRANSFERS
                && served(&own) <= own.len() / 5
                && served(&others) > others.len() / 2;
            let detail =
                format!("{host} served {} of its last {} transfers", served(&own), own.len());
            is_useless.then(|| Violation::new(Promise::Recovery, detail))
        })
    }
}
