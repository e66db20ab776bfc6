//! Disks that fail on purpose.
//!
//! [`MemoryDisk`] is for the simulator and for tests: every failure follows from a seed.
//! [`FaultyDisk`] wraps the real disk of a real validator process, and [`corrupt_folder`]
//! damages that process's files from outside.

mod content;
mod corruption;
mod faulty;
mod memory;
mod objects;
mod packer;
mod packing;

pub use corruption::corrupt_folder;
pub use faulty::{Controls, Effects, FaultyDisk};
pub use memory::{Image, MemoryDisk};
pub use objects::{MemoryObjects, ObjectFaults, ObjectRequests, Written};
pub use packer::Packer;
