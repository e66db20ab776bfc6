//! The end of a run: every log is read, and held against all that clients were told.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_checker::{Log, Lookup, Promise, RECOVERY_LIMIT, judge};
use tidewater_protocol::Position;
use tidewater_replica::Reader;
use tidewater_scenario::MarkFate;

use super::{Load, STEP, World};
use crate::event::HostId;
use crate::read_back::ReadBack;

/// How long an honest validator may go without getting any closer to having everything.
const REPAIR_LIMIT: Duration = Duration::from_secs(30);
/// Logs with more entries than this are read from so many validators at once.
const LONG_LOG: u64 = 100_000;
const READERS: usize = 6;

impl World<'_> {
    /// A receipt that comes during a reading may be for a later block than was read. It must be
    /// in every log like any other, so then the logs are read again. Each reading is judged,
    /// against the record as it was when that reading began: a wrong entry may heal in between.
    pub(super) fn read_back_and_judge(&mut self, load: &mut Load) {
        let (mut lookups, mut judged_receipt_count) = (Vec::new(), None);
        self.around.is_scrubbing = self.around.scenario.is_wide();
        loop {
            self.hear_answers_on_their_way(load);
            let late_receipt_count = Some(load.clients.late_receipt_count());
            if !self.is_sound() || judged_receipt_count == late_receipt_count {
                return;
            }
            judged_receipt_count = late_receipt_count;
            let mut record = load.clients.record();
            let mut faults = self.around.scenario.faults.faults.iter();
            record.has_accepted_loss = faults.any(|it| it.mark == Some(MarkFate::Accepted));
            self.await_execution(record.acked_length(), load);
            let logs = self.read_back(REPAIR_LIMIT, &mut lookups, load);
            record.lookups.extend(&lookups);
            if self.is_sound() {
                let (keys, handovers) = (&self.around.keys, self.around.watch.handovers());
                self.around.watch.violations =
                    judge(&keys.committee, &keys.opening_balances, &handovers, &record, &logs);
            }
        }
    }

    /// Only members sign results, so only they can prove their logs.
    fn is_member(&self, host: HostId) -> bool {
        self.around.watch.newest_roster().has_member(host.validator)
    }

    fn hear_answers_on_their_way(&mut self, load: &mut Load) {
        while self.is_sound() && self.around.now() < self.around.last_answer_at {
            self.advance(self.around.last_answer_at.since(self.around.now()), Some(load));
        }
    }

    /// A quorum's commit votes make a block final, and a liar may count them first. Its client then
    /// holds a receipt while those votes are still on their way to the honest validators.
    fn await_execution(&mut self, acked_length: u64, load: &mut Load) {
        let limit = self.around.now() + RECOVERY_LIMIT;
        while self.is_sound()
            && !self.is_ready_to_be_read(acked_length, load)
            && self.around.now() < limit
        {
            self.advance(STEP, Some(load));
        }
    }

    /// Without a sound quorum the reading waits for nobody, and an entry cannot be read until its
    /// results are certified. So then an honest validator must serve the last one before it begins.
    fn is_ready_to_be_read(&self, acked_length: u64, load: &Load) -> bool {
        let Some(last) = acked_length.checked_sub(1).map(Position) else { return true };
        let members = self.honest_hosts().filter(|host| self.is_member(host.id));
        let mut pages =
            members.filter_map(|host| host.awake()?.reader.log(last, 1, Reader::proven).ok());
        self.around.watch.log_length() >= acked_length
            && (!load.stability.majority.is_empty() || pages.any(|page| !page.is_empty()))
    }

    fn read_ahead<'r>(&self, readings: impl Iterator<Item = (HostId, &'r mut ReadBack)>) {
        std::thread::scope(|scope| {
            for (host, reading) in readings.take(READERS) {
                if let Some(process) = &self.hosts[host.index()].process {
                    let reader = &process.reader;
                    scope.spawn(move || reading.read_ahead(reader));
                }
            }
        });
    }

    /// Waits until every sound validator serves all that was committed, and reads it. None may stand
    /// still for longer than `limit`.
    pub(super) fn read_back(
        &mut self,
        limit: Duration,
        lookups: &mut Vec<Lookup>,
        load: &mut Load,
    ) -> Vec<Log> {
        let acked = [load.clients.acked(), load.clients.acked_late()];
        let height = self.around.watch.chain.len();
        let running =
            self.honest_hosts().filter(|host| host.process.is_some() && self.is_member(host.id));
        let stride = running.clone().count().div_ceil(self.around.scenario.most_logs_read);
        let mut unfinished: Vec<_> = running
            .step_by(stride.max(1))
            .map(|host| (host.id, ReadBack::new(host.id.validator, &acked), self.around.now()))
            .collect();
        let (mut logs, mut transfers) = (Vec::new(), Vec::new());
        while self.is_sound() && !unfinished.is_empty() {
            // At first the last block may be committed, and not yet executed anywhere.
            let length = self.around.watch.log_length_at(height);
            let mut waiting = VecDeque::from(std::mem::take(&mut unfinished));
            for turn in 0..waiting.len() {
                if turn % READERS == 0 && length > LONG_LOG {
                    self.read_ahead(waiting.iter_mut().map(|(host, reading, _)| (*host, reading)));
                }
                let (host, mut reading, mut advanced_at) = waiting.pop_front().expect("one a turn");
                let Some(process) = self.hosts[host.index()].process.as_deref() else { continue };
                let before = reading.progress(length);
                let lack = reading.advance(process, height, &mut transfers, &mut self.around);
                if reading.progress(length) > before {
                    advanced_at = self.around.now();
                }
                match lack
                    .as_ref()
                    .filter(|_| load.stability.majority.contains(&host) && self.is_member(host))
                {
                    None => {
                        lookups.append(&mut reading.lookups);
                        logs.push(reading.into_log(lack.is_none()));
                    }
                    Some(lack) if self.around.now().since(advanced_at) > limit => {
                        self.around.watch.accuse(host.validator, Promise::AckedIsSaved, lack);
                    }
                    Some(_) => unfinished.push((host, reading, advanced_at)),
                }
            }
            self.advance(STEP * u32::from(!unfinished.is_empty()), Some(load));
        }
        logs
    }
}
