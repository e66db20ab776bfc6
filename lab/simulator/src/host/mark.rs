//! A host's mark, beside the truth that it must tell (S8, S9).

use std::cell::Cell;

use tidewater_validator::{Mark, VotingRecord};

#[derive(Default)]
pub struct HostMark {
    mark: Cell<Mark>,
    /// The furthest that the host has signed. No fault makes the simulator forget it.
    signed: Cell<Mark>,
}

impl HostMark {
    pub fn get(&self) -> Mark {
        self.mark.get()
    }

    /// What a fault does.
    pub fn set(&self, mark: Mark) {
        self.mark.set(mark);
    }

    pub fn on_signed(&self, record: &VotingRecord) {
        self.signed.set(self.signed.get().max(Mark::At(record.epoch, record.reach)));
    }

    /// What the validator does. A mark that replaces a lost one must cover all that it has signed.
    pub fn write(&self, mark: Mark) -> Result<(), String> {
        let (is_new, signed) = (self.mark.replace(mark) == Mark::Lost, self.signed.get());
        if is_new && mark != Mark::Lost && mark < signed {
            return Err(format!("made the new mark {mark:?}, and has signed {signed:?}"));
        }
        Ok(())
    }
}
