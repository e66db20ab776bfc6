//! Why clients should not be sent here. `/ready` and the console say the same.

use std::time::Duration;

use tidewater_history::Replay;
use tidewater_validator::Hindrance;

use crate::parts::Parts;
use crate::threads::TooOld;

/// A validator whose clients have got nothing for this long is not ready, whatever the cause (P6).
const LONGEST_DELAY: Duration = Duration::from_secs(10);

/// Tools that replace one machine after another wait until there is none, so a wiped validator has
/// one until it is a copy of the history again.
pub(crate) fn obstacle(parts: &Parts) -> Option<String> {
    let (seat, signer) = (parts.seat(), parts.signer.standing());
    if let Some(too_old) = TooOld::for_epoch(&seat.committee, parts.newest_version) {
        return Some(format!("too old: {too_old}"));
    }
    if let Some(fault) = parts.clock.fault() {
        return Some(format!("clock: {fault}"));
    }
    if let Some(problem) = signer.problem.filter(|_| !seat.has_retired(seat.keys.link_key())) {
        return Some(format!("signer: {problem}"));
    }
    let progress = parts.queries.progress.borrow();
    let (hindrance, is_stuck) = (progress.status.hindrance, progress.is_stuck());
    let (awaited, is_shunned) = (progress.status.ordering.awaited.clone(), progress.is_shunned);
    let awaits_only_blocks = progress.status.ordering.awaits_only_blocks;
    let has_lasted =
        |since: Option<_>| since.is_some_and(|it| it + LONGEST_DELAY < parts.clock.now().uptime);
    let is_refusing = has_lasted(progress.status.refusing_since);
    let is_passed_over = has_lasted(progress.status.dissemination.uncommitted_since);
    let lacks_blocks = progress.lacks_blocks;
    drop(progress);
    let obstacle = match hindrance {
        Some(Hindrance::Stopping) => "stopping",
        _ if is_stuck => "stuck",
        _ if is_shunned => "left out: members are connected, but do not speak to it in its epoch",
        _ if parts.queries.reader.is_join_outpaced() => {
            "too slow: it fetches state no faster than its peers change it"
        }
        Some(Hindrance::Recovering) => {
            let members = &seat.committee.configuration().validators;
            let names = awaited.iter().filter_map(|it| Some(&*members.get(it.as_usize())?.name));
            let what = if awaits_only_blocks { "blocks that are known to " } else { "" };
            return Some(format!(
                "recovering: it waits for {what}{}",
                Vec::from_iter(names).join(", ")
            ));
        }
        Some(Hindrance::MarkLost) => {
            "forgot: its mark is lost, so it waits for a quorum of the other members"
        }
        Some(Hindrance::BehindMark) => {
            "forgot: its data folder is behind its mark, so it waits for peers"
        }
        Some(Hindrance::Starting | Hindrance::Behind)
            if let Some(replay) = unfinished_replay(parts) =>
        {
            return Some(replaying(replay) + ", whose chunk it fetches");
        }
        Some(Hindrance::Starting | Hindrance::Behind) if lacks_blocks => {
            "behind: it waits for blocks that are final, and that no peer has supplied for 20 s"
        }
        Some(Hindrance::Starting) => "starting",
        Some(Hindrance::Behind) => "behind",
        Some(Hindrance::DiskFull) => "disk full",
        Some(Hindrance::VotesUnwritten) => "disk: it cannot write its votes",
        Some(Hindrance::LogUnwritten) => "disk: it cannot write its log",
        _ if !parts.queries.is_caught_up() => "behind",
        _ if !seat.is_member() => "following",
        Some(Hindrance::SignerAway) => "signer: it has not answered yet",
        None if is_refusing => "behind: it is slower than most members, and turns clients away",
        None if is_passed_over => "passed over: blocks come, but without its batches",
        None if parts.queries.reader.is_refilling() => "refilling",
        None => return None,
    };
    Some(obstacle.into())
}

pub(crate) fn replaying(Replay { block, last }: Replay) -> String {
    format!("replaying: block {} of {}", block.0, last.0)
}

/// The start has met a chunk that it could not read, and peers have not brought it further.
fn unfinished_replay(parts: &Parts) -> Option<Replay> {
    let executed = parts.queries.progress.borrow().status.executed.height;
    parts.archiving.history.replay().filter(|it| executed < it.block)
}
