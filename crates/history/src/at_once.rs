//! Waiting for many requests to a distant store at once.

use std::thread;

use itertools::Itertools;
use tidewater_scheduler::{charge_thread, thread_cpu_time};
use tidewater_storage::Error;

/// At 30 ms a request and 4 MiB each, so many bring over a gigabyte a second.
const THREADS: usize = 16;

/// Calls `read` for each item, on threads that end with the call. The answers are in order.
/// Their CPU time counts as the caller's, so that whoever has asked for the read pays for it.
///
/// The order of the calls is left to chance, so they must change nothing that a simulated run depends on.
pub fn at_once<T: Sync, R: Send>(
    items: &[T],
    read: impl Fn(&T) -> Result<R, Error> + Sync,
) -> Result<Vec<R>, Error> {
    let read_all = |share: &[T]| share.iter().map(&read).collect::<Result<Vec<_>, _>>();
    let help = |share| (read_all(share), thread_cpu_time());
    let mut shares = items.chunks(items.len().div_ceil(THREADS).max(1));
    let own = shares.next().unwrap_or_default();
    thread::scope(|scope| {
        let start = |share| thread::Builder::new().spawn_scoped(scope, move || help(share));
        let others = Vec::from_iter(shares.map(|share| start(share).map_err(|_| share)));
        let mut answers = vec![read_all(own)];
        for other in others {
            answers.push(match other {
                Ok(thread) => {
                    let (read, cpu) =
                        thread.join().unwrap_or_else(|it| std::panic::resume_unwind(it));
                    charge_thread(cpu);
                    read
                }
                Err(share) => read_all(share),
            });
        }
        answers.into_iter().flatten_ok().collect()
    })
}

/// The same for more items than fit in memory. Nothing is read beyond the wave that is being taken.
pub fn in_waves<T: Sync, R: Send>(
    mut items: impl Iterator<Item = T>,
    read: impl Fn(&T) -> Result<R, Error> + Sync,
) -> impl Iterator<Item = Result<R, Error>> {
    let waves = std::iter::repeat_with(move || Vec::from_iter(items.by_ref().take(THREADS)));
    waves.take_while(|wave| !wave.is_empty()).map(move |wave| at_once(&wave, &read)).flatten_ok()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn whoever_reads_on_many_threads_pays_for_them_all_even_if_the_read_fails() {
        let (each, before) = (Duration::from_millis(5), thread_cpu_time());
        let work = |(): &()| {
            let began = thread_cpu_time();
            while thread_cpu_time() - began < each {}
            Err::<(), _>(Error::Full)
        };
        assert!(at_once(&[(); THREADS], work).is_err());
        assert!(thread_cpu_time() - before >= each * THREADS as u32);
    }
}
