//! One validator as a state machine.

mod disk;

pub use disk::{
    Executed, Execution, Loaded, Missing, Read, Restored, VotingRecord, Write, Written,
};
