//! What every part that talks to peers needs: whom to ask, how fast, and by which way.

pub(crate) mod bans;
pub(crate) mod peer_picker;
pub(crate) mod rate_limiter;
pub(crate) mod routing;
