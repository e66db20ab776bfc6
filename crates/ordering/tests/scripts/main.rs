//! The ordering protocol, tried on small networks in virtual time.
//! Each test is a short script, and cites the rule of `docs/spec/ordering.md` that it holds.

mod backlogs;
mod backoff;
mod bans;
mod complaints;
mod delays;
mod equivocation;
mod forgeries;
mod forgetting;
mod framing;
mod gaps;
mod handovers;
mod invalid_blocks;
mod landmarks;
mod leaders;
mod losses;
mod lotteries;
mod network;
mod normal;
mod old_versions;
mod restarts;
mod sabotage;
mod slow_leaders;
mod slow_voters;
mod statements;
mod timeouts;
