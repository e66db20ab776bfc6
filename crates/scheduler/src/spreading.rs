//! Spreading a burst of upkeep over time.
//!
//! Every validator makes each cut at the same moment. A low priority does not keep such a burst off
//! the disk, or off cores that the validator shares with other processes.

use std::cell::Cell;
use std::time::Duration;

/// A few times as long as it takes to read and check the 4 MiB between two pauses. So a pass over a
/// full chunk takes under a second, and at the peak load the next comes after 1.6 s.
const PAUSE: Duration = Duration::from_millis(10);

thread_local! {
    static IS_SPREADING: Cell<bool> = const { Cell::new(false) };
}

/// Does `work`, which pauses wherever it calls [`give_way`], unless it is urgent.
pub fn spread<T>(is_urgent: bool, work: impl FnOnce() -> T) -> T {
    let before = IS_SPREADING.replace(!is_urgent);
    let outcome = work();
    IS_SPREADING.set(before);
    outcome
}

/// Pauses if this thread is [spreading](spread) its work, and says whether it did. Hold no lock.
pub fn give_way() -> bool {
    IS_SPREADING.get().then(|| std::thread::sleep(PAUSE)).is_some()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_work_that_is_spread_and_not_urgent_pauses() {
        assert!(spread(false, give_way));
        assert!(!give_way() && !spread(true, give_way));
        assert_eq!(spread(false, || (spread(true, give_way), give_way())), (false, true));
    }
}
