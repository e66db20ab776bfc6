//! Reaching validators: their addresses, the connections, and calls to one of them.

pub(crate) mod connection;
pub(crate) mod detour;
pub(crate) mod lookups;
pub(crate) mod roster;
pub(crate) mod validator;
