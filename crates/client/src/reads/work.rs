//! Counts the work that a long read has done on this thread. A liar can keep a client busy with what it
//! then throws away, so being busy does not count.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::time::{Duration, Instant};

thread_local! {
    static DONE: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// How long a future was running, as against waiting, and how much of that is known to be work.
#[derive(Default)]
pub(super) struct Spent {
    pub busy: Duration,
    pub work: Duration,
}

pub(crate) fn add(work: Duration) {
    DONE.set(DONE.get() + work);
}

/// Around a check of signatures.
pub(crate) fn counting<T>(check: impl FnOnce() -> T) -> T {
    let began = Instant::now();
    let result = check();
    add(began.elapsed());
    result
}

pub(super) async fn measure<T>(future: impl Future<Output = T>) -> (T, Spent) {
    let (mut future, mut spent) = (pin!(future), Spent::default());
    let timed = poll_fn(|context| {
        let (began, before) = (Instant::now(), DONE.get());
        let poll = future.as_mut().poll(context);
        spent.busy += began.elapsed();
        spent.work += DONE.get() - before;
        poll
    });
    (timed.await, spent)
}
