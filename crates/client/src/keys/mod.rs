//! Signing with a wallet's key, wherever it is kept.

pub(crate) mod passes;
pub(crate) mod queue;
pub(crate) mod signer;
pub(crate) mod signer_command;
