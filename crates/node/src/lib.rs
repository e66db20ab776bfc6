//! The running validator.

mod setup;

pub use setup::{
    AdminConfig, FileError, LogConfig, LogFormat, Network, NetworkPlan, NodeConfig, PeersConfig,
    Resources, Site, ValidatorKeys,
};
