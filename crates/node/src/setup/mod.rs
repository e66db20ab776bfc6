//! The files that a validator starts from: its configuration, its keys, and genesis.

mod config;
mod custody;
mod date;
mod files;
mod identity;
mod keyring;
mod keys;
mod network;
mod new_signer;
mod opening;
mod rehearsal;
mod trust;
mod waiting_signer;

pub use config::{
    AdminConfig, LogConfig, LogFormat, NodeConfig, PeersConfig, Resources, ScrubConfig,
    SignerConfig, SnapshotsConfig,
};
pub use custody::Custody;
pub use date::Date;
pub use files::FileError;
pub(crate) use files::{InFile, parse_file, write_file};
pub(crate) use identity::{Identity, Seat};
pub use keys::ValidatorKeys;
pub use network::{Network, NetworkPlan, Site};
pub use new_signer::{prepare_signer, set_up_signer};
pub(crate) use opening::OpeningFile;
pub(crate) use trust::{newest_trusted_handover, store_trusted_handovers};
pub use waiting_signer::WaitingSigner;
