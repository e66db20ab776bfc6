//! What a client believes: genesis, the handovers since, and the proofs that rest on them.

pub(crate) mod dissent;
pub(crate) mod network;
pub(crate) mod proof;
pub(crate) mod refresh;
pub(crate) mod saved_handovers;
