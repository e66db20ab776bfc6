//! Permissions to read.

pub(crate) mod bound_pass;
pub(crate) mod pass;
