//! What a client signs, and what the ledger can make of it.

pub(crate) mod action;
pub(crate) mod address;
pub mod amount;
pub(crate) mod book;
pub(crate) mod claim;
pub(crate) mod hold;
pub(crate) mod kept;
pub(crate) mod order;
pub(crate) mod outcome;
pub(crate) mod policy;
pub(crate) mod reference;
pub(crate) mod transfer;
pub(crate) mod wallet;
