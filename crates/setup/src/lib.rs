//! The files that a validator starts from: its configuration, its keys, and genesis.

mod config;
mod custody;
mod date;
mod error;
mod files;
mod keyring;
mod keys;
mod network;
mod new_signer;
mod rehearsal;
mod waiting_signer;

pub use config::{
    AdminConfig, LogConfig, LogFormat, NodeConfig, PeersConfig, Resources, ScrubConfig,
    SignerConfig, SnapshotsConfig,
};
pub use custody::Custody;
pub use date::Date;
pub use error::SetupError;
pub use files::{FileError, InFile, parse_file, write_file};
pub use keyring::Keyring;
pub use keys::ValidatorKeys;
pub use network::{Network, NetworkPlan, Site};
pub use new_signer::{prepare_signer, set_up_signer};
pub use waiting_signer::WaitingSigner;
