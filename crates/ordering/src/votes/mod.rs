//! Making QCs of votes, commit certificates of commit votes, and TCs of timeouts, and taking
//! such certificates from peers.

mod ballots;
mod collector;
mod sync_inbox;
mod timeouts;

pub(crate) use self::collector::VoteCollector;
pub(crate) use self::sync_inbox::SyncInbox;
pub(crate) use self::timeouts::TimeoutCollector;
