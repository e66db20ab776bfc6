//! What the kernel knows about this process. Without `/proc` it is simply unknown.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::Duration;

/// How the threads of one name have spent their time.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ThreadTimes {
    /// On a core.
    pub(crate) running: Duration,
    /// Ready to run, but waiting for a core.
    pub(crate) waiting: Duration,
}

/// The times of this process's threads, added up by name.
pub(crate) fn times_by_name() -> BTreeMap<String, ThreadTimes> {
    let mut sums = BTreeMap::<String, ThreadTimes>::new();
    let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    for (name, times) in threads.filter_map(|thread| read_thread(&thread.path())) {
        let sum = sums.entry(name).or_default();
        sum.running += times.running;
        sum.waiting += times.waiting;
    }
    sums
}

fn read_thread(folder: &Path) -> Option<(String, ThreadTimes)> {
    let name = fs::read_to_string(folder.join("comm")).ok()?.trim().to_owned();
    let statistics = fs::read_to_string(folder.join("schedstat")).ok()?;
    let mut times = statistics.split(' ').map(|field| field.parse().ok().map(Duration::from_nanos));
    Some((name, ThreadTimes { running: times.next()??, waiting: times.next()?? }))
}

/// How much of this process is in memory.
pub(crate) fn resident_bytes() -> Option<u64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:"))?;
    Some(line.trim_end_matches("kB").trim().parse::<u64>().ok()? * 1024)
}
