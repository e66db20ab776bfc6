//! Whole networks of production validators in virtual time.
//!
//! The validator, its replica, its store, admission control and the SDK's dispatcher are the code
//! that ships. The clock, the network, the disks and the cores are simulated, and all their luck
//! comes from one seed, so a [`Scenario`] always runs the same way. Signatures are stand-ins. On
//! ideal hosts a job takes a short random time. On [hosts with cores](Scenario::on_hosts), every
//! job, message and byte takes the CPU time that it takes on real ones.
//!
//! A run is judged twice: by the checker, from what clients saw, and from the inside, by rules
//! that honest validators must keep even when no client happens to suffer. `lab/simulator/README.md`
//! says how to use it.

mod agenda;
mod campaign;
mod clients;
mod event;
mod faults;
mod host;
mod meter;
mod network;
mod profile;
mod read_back;
mod read_books;
mod report;
mod roster;
mod scenario;
mod surroundings;
mod waste;
mod watch;
mod world;

pub use campaign::run_seeds;
pub use report::{Failure, Run, Service, Spread, Summary};
pub use scenario::{Scenario, Situation, Widening};
pub use surroundings::Trace;
pub use waste::Waste;
pub use world::simulate;
