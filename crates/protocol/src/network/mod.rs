//! What defines a network: genesis, and each epoch's committee and parameters.

pub(crate) mod added_parameters;
pub(crate) mod committee;
pub(crate) mod configuration;
pub(crate) mod early;
pub(crate) mod genesis;
pub(crate) mod opening_balances;
pub(crate) mod parameters;
