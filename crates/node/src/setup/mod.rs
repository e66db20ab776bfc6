//! The files that a validator starts from: its configuration, its keys, and genesis.

mod config;
mod files;
mod keys;
mod network;

pub use config::{AdminConfig, LogConfig, LogFormat, NodeConfig, PeersConfig, Resources};
pub use files::FileError;
pub use keys::ValidatorKeys;
pub use network::{Network, NetworkPlan, Site};
