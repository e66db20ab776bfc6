//! What validators exchange to put transfers in order: batches, certificates and blocks.

pub(crate) mod batch;
pub(crate) mod block;
pub(crate) mod bundle;
pub(crate) mod payload;
pub(crate) mod statements;
