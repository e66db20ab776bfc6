//! Which threads give way when there are more of them than cores.
//!
//! The fewer validators can do a job in this one's place, the higher it ranks. Votes, execution and
//! receipts keep the priority that the process started with.

/// How much lower a thread's priority is, as Linux's niceness.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Priority {
    /// Checks of blocks, votes and our own clients' transfers. Each takes milliseconds, and would
    /// otherwise hold up the short steps before and after it. Also signing old blocks again, which
    /// limits itself.
    Checks = 3,
    /// Sending, receiving and storing batches. Every validator must, but a block's commit hides the wait.
    Payload = 5,
    /// Checks of peers' batches, which only the quickest two thirds need finish, and upkeep.
    Background = 10,
}

impl Priority {
    /// Lowers the calling thread. If the system refuses, it merely stays as it is.
    pub(crate) fn assume(self) {
        // Elsewhere niceness belongs to the whole process.
        if cfg!(target_os = "linux") {
            _ = rustix::process::nice(self as i32);
        }
    }
}
