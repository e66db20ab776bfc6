//! The running validator: the threads, sockets, files and clock around the state machine.
//!
//! [`run`] is the whole process; [`Node`] is the same without logging and signals, for a program
//! that embeds one. Both start from a [`NodeConfig`].
//!
//! What it guarantees:
//!
//! - One thread owns the state machine, and never waits for a disk, a peer or a client.
//! - Every queue is bounded, by a share of one setting, and peers and clients take equal turns.
//! - Each submitted transfer gets exactly one answer, and a repeat gets the first receipt.
//! - A wrong file, folder or port is one clear error, before anything is written.
//! - If one thread fails, all stop. Stopping at any moment is safe, however it comes about.

mod archiving;
mod clients;
mod clock;
mod error;
mod hooks;
mod identity;
mod mailboxes;
mod memory;
mod metrics;
mod node;
mod parts;
mod peers;
mod ports;
mod process;
mod queues;
mod recovery;
mod reports;
mod signer;
mod stopped;
mod threads;

pub use clock::{SteadyClock, WallClock};
pub use error::NodeError;
pub use hooks::{Hooks, Wrap, WrapLedger, WrapMachine};
pub use memory::MemoryPlan;
pub use node::Node;
pub use process::service::{Warnings, run_service};
pub use process::{allow_huge_pages, keep_freed_memory, run, run_signer};
pub use recovery::loss::{
    accept_loss, accept_loss_and_drop_incomplete, accept_loss_without, begin_mark,
};
pub use stopped::Stopped;
pub use tidewater_setup::{
    AdminConfig, Custody, Date, FileError, LogConfig, LogFormat, Network, NetworkPlan, NodeConfig,
    PeersConfig, Resources, ScrubConfig, SetupError, SignerConfig, Site, SnapshotsConfig,
    ValidatorKeys, WaitingSigner, prepare_signer, set_up_signer,
};
