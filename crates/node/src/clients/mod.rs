//! The validator's side of the client API.

pub(crate) mod admission;
pub(crate) mod backend;
pub(crate) mod history;
pub(crate) mod present;
pub(crate) mod queries;
