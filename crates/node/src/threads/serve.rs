//! The threads that read for peers (C8).
//!
//! A read may wait seconds for the archive, and nobody knows beforehand which will. So one thread
//! is always kept free: when the last free one takes a line, it starts another. There are at most
//! three lines for each peer, and its lanes, which bounds the threads.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::thread::{self, Scope};
use std::time::{Duration, Instant};

use tidewater_scheduler::thread_cpu_time as cpu_time;
use tidewater_validator::Input;

use super::Stop;
use crate::mailboxes::{Allowance, Line, Reads};
use crate::parts::Parts;
use crate::queues::Closed;

/// A read stops after this long, or once it has used the CPU time that is earned in this long, and
/// answers with what it has. The peer asks again for the rest.
const TIME_SLICE: Duration = Duration::from_millis(250);

pub(crate) fn serve(parts: &Parts, cores: f64) -> Result<(), Stop> {
    let server = Server { parts, cores, free_threads: AtomicUsize::new(1) };
    Ok(thread::scope(|scope| server.run(scope))?)
}

struct Server<'a> {
    parts: &'a Parts,
    cores: f64,
    free_threads: AtomicUsize,
}

impl Server<'_> {
    fn run<'scope>(&'scope self, scope: &'scope Scope<'scope, '_>) -> Result<(), Closed> {
        let _stops_all = StopsAll(self.parts);
        loop {
            let line = self.parts.mailboxes.reads.take(Reads::take_line)?;
            if self.free_threads.fetch_sub(1, SeqCst) == 1 {
                self.add_thread(scope);
            }
            self.empty(line)?;
            self.free_threads.fetch_add(1, SeqCst);
        }
    }

    fn add_thread<'scope>(&'scope self, scope: &'scope Scope<'scope, '_>) {
        self.free_threads.fetch_add(1, SeqCst);
        let builder = thread::Builder::new().name("serve".into());
        if let Err(error) = builder.spawn_scoped(scope, move || self.run(scope)) {
            self.free_threads.fetch_sub(1, SeqCst);
            tracing::warn!(%error, "cannot start another thread, so peers wait for each other");
        }
    }

    fn empty(&self, line: Line) -> Result<(), Closed> {
        let Parts { mailboxes, metrics, queries, .. } = self.parts;
        // With f+1 shares, all liars together keep less than one thread busy with each kind of line.
        let shares = self.parts.seat().committee.one_honest() as u32;
        let allowance = Allowance { shares, cores: self.cores };
        while let Some((epoch, read, queued)) =
            mailboxes.reads.take(|reads| Some(reads.next_in(line)))?
        {
            let (started, cpu_before) = (Instant::now(), cpu_time());
            let has_time = || {
                started.elapsed().max(allowance.time_to_earn(cpu_time() - cpu_before)) < TIME_SLICE
            };
            let work = || queries.reader.read_while(read, &has_time);
            let loaded = metrics.time_work("read-for-peer", queued, work);
            let (span, cpu) = ((started, Instant::now()), cpu_time() - cpu_before);
            mailboxes.answer_core(epoch, Input::Loaded(loaded), None);
            let charge = |reads: &mut Reads| Some(reads.charge(line, span, cpu, allowance));
            mailboxes.rest(mailboxes.reads.take(charge)?)?;
        }
        Ok(())
    }
}

/// A scope reports a panic only when all its threads have ended, so the first must end the others.
struct StopsAll<'a>(&'a Parts);

impl Drop for StopsAll<'_> {
    fn drop(&mut self) {
        self.0.mailboxes.close();
    }
}
