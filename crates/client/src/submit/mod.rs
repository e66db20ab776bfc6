//! Making orders, and carrying the signed transfers through [`dispatch`](crate::dispatch).

pub(crate) mod driver;
pub(crate) mod full_id;
pub mod hold_life;
pub(crate) mod holds;
pub(crate) mod lane;
pub(crate) mod ledger_clock;
pub(crate) mod link;
pub(crate) mod orders;
pub(crate) mod owed;
pub(crate) mod pipeline;
pub mod sent_ids;
