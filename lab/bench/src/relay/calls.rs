//! The calls that a relay process carries. Each that it takes has room for both of its sockets.
//!
//! A call that was dropped or kept waiting would be a fault that nobody planned, and the run would
//! blame the validators for it. So a relay without room ends the run, and says who was called.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, ensure};
use parking_lot::Mutex;

/// Open files that are not for calls: 16 listeners, a new call at each, and the process's own.
const RESERVED_FILES: u64 = 64;

/// How many calls are open to each validator.
#[derive(Default)]
pub(super) struct Calls(Mutex<BTreeMap<u16, u64>>);

/// One call's room, until it is dropped.
pub(super) struct Place {
    calls: Arc<Calls>,
    callee: u16,
}

impl Calls {
    pub fn admit(self: &Arc<Self>, callee: u16, file_limit: u64) -> Result<Place> {
        let (mut open, room) = (self.0.lock(), file_limit.saturating_sub(RESERVED_FILES) / 2);
        ensure!(
            open.values().sum::<u64>() < room,
            "a limit of {file_limit} open files has room for {room} calls; open calls by callee: {open:?}"
        );
        *open.entry(callee).or_default() += 1;
        Ok(Place { calls: self.clone(), callee })
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.calls.0.lock().entry(self.callee).and_modify(|count| *count -= 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_has_room_for_two_sockets_until_it_ends() {
        let calls = Arc::<Calls>::default();
        let admit = |callee| calls.admit(callee, RESERVED_FILES + 5);
        let [first, _second] = [3, 7].map(|callee| admit(callee).unwrap());
        let refusal = admit(7).err().unwrap().to_string();
        assert!(refusal.ends_with("2 calls; open calls by callee: {3: 1, 7: 1}"), "{refusal}");
        drop(first);
        assert!(admit(7).is_ok());
    }
}
