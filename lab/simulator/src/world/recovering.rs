//! The fault of a recovering seed. After clean stops the archives hold everything, so the network must go
//! on by itself, whichever folders are emptied or restored, and however late the archives are mounted (A3).

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use tidewater_checker::Promise;
use tidewater_lab_disk::Image;
use tidewater_protocol::{Height, Timestamp};

use super::rebuilding::archive_for_a_stop;
use super::{Load, STEP, World};
use crate::event::HostId;
use crate::host::Host;

/// From the last mount. One member's archive may be of use only once another has taken up its own.
const LIMIT: Duration = Duration::from_secs(90);

impl World<'_> {
    pub(super) fn stop_all_and_recover(&mut self, load: &mut Load) {
        let mut backups = vec![vec![Image::default()]; self.hosts.len()];
        let mut back_up = |hosts: &[Host]| {
            hosts.iter().zip(&mut backups).for_each(|(host, all)| all.push(host.disk.image()));
        };
        self.pass(500..=4_000, load);
        back_up(&self.hosts);
        while self.is_sound() && load.is_busy() {
            self.advance(STEP, Some(load));
        }
        let mut running =
            Vec::from_iter(self.hosts.iter().filter_map(|it| it.awake().and(Some(it.id))));
        running.shuffle(&mut self.around.random);
        let began_at = self.around.now();
        // It is catching up at the stop, and so knows of more than it holds.
        let laggard = running.first().copied().filter(|_| self.around.random.random());
        laggard.into_iter().for_each(|id| _ = self.stop_cleanly(id));
        self.pass(0..=5_000, load);
        back_up(&self.hosts);
        laggard.into_iter().for_each(|id| self.hosts[id.index()].resume(&mut self.around));
        self.pass(0..=1_000, load);
        back_up(&self.hosts);

        let mut goal = Height(0);
        // The second stop may come before the recovery from the first.
        for round in 0..self.around.random.random_range(1..=2) {
            if round > 0 {
                self.pass(0..=30_000, load);
            }
            let mut mounts = Vec::new();
            for &id in running.iter().rev() {
                let is_clean = self.stop_cleanly(id);
                let backup = backups[id.index()].choose(&mut self.around.random);
                if let Some(backup) =
                    backup.filter(|_| is_clean && self.around.random.random_ratio(7, 8))
                {
                    self.around.meter.count("folders emptied or restored", 1);
                    self.around.watch.forget(id.validator);
                    self.hosts[id.index()].disk.restore(backup);
                }
                let pause_ms =
                    *[0, 20, 200].choose(&mut self.around.random).expect("there are some");
                self.pass(0..=pause_ms, load);
            }
            goal = Height(self.around.watch.chain.len() as u64).next();
            for &id in &running {
                mounts.extend(
                    self.around
                        .random
                        .random::<bool>()
                        .then_some(id)
                        .inspect(|&id| self.unmount(id)),
                );
                self.hosts[id.index()].resume(&mut self.around);
            }
            for id in mounts {
                self.pass(0..=12_000, load);
                self.mount(id);
            }
        }
        self.await_recovery(&running, goal, load);
        load.stability.excuse(began_at..self.around.now());
    }

    fn pass(&mut self, milliseconds: RangeInclusive<u64>, load: &mut Load) {
        let until = self.around.now()
            + Duration::from_millis(self.around.random.random_range(milliseconds));
        self.advance(until.since(self.around.now()), Some(load));
    }

    fn stop_cleanly(&mut self, id: HostId) -> bool {
        let (host, world) = (&mut self.hosts[id.index()], &mut self.around);
        let stopped = host.stop(world);
        let is_clean =
            stopped.is_some_and(|it| archive_for_a_stop(host.archive.clone(), id, it, world));
        world.note(format_args!("{id} is stopped, cleanly: {is_clean}"));
        is_clean
    }

    /// It gives errors, or else passes for an empty one.
    fn unmount(&mut self, id: HostId) {
        let (host, is_bare) = (&mut self.hosts[id.index()], self.around.random.random::<bool>());
        self.around.note(format_args!("{id} lacks its archive, on a bare mount point: {is_bare}"));
        self.around.meter.count("late mounts", 1);
        (host.is_archive_away, host.archive.faults.lock().is_unmounted) = (!is_bare, is_bare);
    }

    fn mount(&mut self, id: HostId) {
        let host = &mut self.hosts[id.index()];
        self.around.note(format_args!("{id} has its archive"));
        (host.is_archive_away, host.archive.faults.lock().is_unmounted) = (false, false);
        // It has lost what was stored under the mount point, and cannot know that yet.
        host.was_archive_struck = true;
    }

    fn await_recovery(&mut self, running: &[HostId], goal: Height, load: &mut Load) {
        let limit: Timestamp = self.around.now() + LIMIT;
        while self.is_sound() {
            let height_of =
                |id: &HostId| self.hosts[id.index()].awake().map(|it| it.reader.head().height);
            let roster = self.around.watch.newest_roster();
            let members = running.iter().filter(|it| roster.has_member(it.validator));
            let Some(id) = members.copied().find(|it| height_of(it) < Some(goal)) else { return };
            if self.around.now() > limit {
                let detail = format!(
                    "{id} stays at {:?}, below {goal}, after clean stops (A3)",
                    height_of(&id)
                );
                self.around.watch.report(Promise::Recovery, detail);
            }
            self.advance(STEP, Some(load));
        }
    }
}
