//! The files that a validator starts from: its configuration, its keys, and genesis.

mod config;
mod date;
mod files;
mod identity;
mod keyring;
mod keys;
mod mark;
mod network;
mod trust;

pub use config::{
    AdminConfig, LogConfig, LogFormat, NodeConfig, PeersConfig, Resources, ScrubConfig,
    SnapshotsConfig,
};
pub use date::Date;
pub use files::FileError;
pub(crate) use identity::{Identity, Seat};
pub use keys::ValidatorKeys;
pub use mark::CreatedAt;
pub(crate) use mark::{MarkFile, created_at};
pub use network::{Network, NetworkPlan, Site};
pub(crate) use trust::store_trusted_handovers;
