//! Who the other validators are, and what is known against them.

pub(crate) mod chain_tag;
pub(crate) mod evidence;
pub(crate) mod roster;
