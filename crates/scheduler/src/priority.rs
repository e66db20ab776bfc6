//! Which threads give way when the kernel has more of them than cores.

use std::cell::Cell;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// How much lower a thread's priority is than the process's, as Linux's niceness.
#[derive(Clone, Copy, Debug)]
pub enum Priority {
    /// The short steps that every transfer waits for, and execution.
    Prompt = 0,
    /// Work that takes milliseconds: checks, moving and storing batches, and reads. It is only a
    /// little lower, since such a thread may hold a lock that a prompt one needs.
    Bulk = 3,
    /// Work that no transfer waits for.
    Upkeep = 10,
}

impl Priority {
    /// The log has one thread. With several cores it must keep up with several that receive batches.
    pub fn of_log(cores: f64) -> Self {
        if cores >= 2.0 { Self::Prompt } else { Self::Bulk }
    }

    /// Lowers the calling thread, and those that it starts. If the system refuses, it stays as it is.
    pub fn assume(self) {
        // Elsewhere niceness belongs to the whole process.
        if cfg!(target_os = "linux") {
            _ = rustix::process::nice(self as i32);
        }
    }
}

thread_local! {
    static CHARGED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// The CPU time that the calling thread has used, with what it has been [charged](charge_thread).
pub fn thread_cpu_time() -> Duration {
    CHARGED.get() + clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}

/// Counts CPU time as the calling thread's, because another has used it on its behalf.
pub fn charge_thread(cpu: Duration) {
    CHARGED.set(CHARGED.get() + cpu);
}
