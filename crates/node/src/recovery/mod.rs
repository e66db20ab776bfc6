//! Going on after more validators have lost their data than the protocol tolerates.

pub(crate) mod accepted_loss;
pub(crate) mod former_member;
pub(crate) mod incomplete;
pub(crate) mod loss;
pub(crate) mod loss_inquiry;
mod lost_handover;
pub(crate) mod reception;
pub(crate) mod standstill;
pub(crate) mod unkept;
