//! The commands that fit in a file each.

pub mod account;
pub mod approvers;
pub mod audit;
pub mod cancel;
pub mod connect;
pub mod credential;
pub mod directory;
pub mod evidence;
pub mod hold;
pub mod hold_status;
mod issuer;
pub mod node;
pub mod outbox_folder;
pub mod pass;
pub mod pay;
pub mod payment;
pub mod pkcs11;
pub mod policy;
pub mod proof;
pub mod read;
pub mod receipt;
pub mod replace_archive;
pub mod signer;
pub mod terms;
pub mod upgrade;
pub mod verdict;
pub mod wallet;
