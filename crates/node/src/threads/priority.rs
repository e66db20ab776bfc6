//! Which threads give way when there are more of them than cores.

/// How much lower a thread's priority is than that of those that carry votes, blocks and receipts.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Priority {
    /// A transfer waits for this work, but only at the quickest two thirds of the validators.
    Bulk = 5,
    /// No transfer waits for this work.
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
