//! How much of the longer patience is left (L4).
//!
//! Liars can arrange its conditions, so it is rationed twice. A stall gets one *stint* of it,
//! however many leaders it outlasts and whatever they are late with: that keeps P6 within reach.
//! And only so many stints are granted before a leader is deposed, so nobody can drag for good.
//!
//! Waiting does not mend a split vote, so that forfeits the stint. Any liar can make a vote look
//! split, so forfeits are rationed too.

use std::time::Duration;

use tidewater_protocol::{Block, Committee, SignerSet, Timestamp};

/// A stall that lasts this long has lost P6 already, and is more likely congestion than liars.
const RENEWED_AFTER: Duration = Duration::from_secs(10);
/// Long enough for an honest leader to work off the backlog of an outage.
const MOST_SPENT: Duration = Duration::from_secs(10);
const FORGIVEN_AFTER: Duration = Duration::from_secs(60);
/// Less than an honest winner keeps the lead after a liar was deposed (L3).
const FORFEIT_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub(crate) struct Overtime {
    stint: Option<Stint>,
    /// The length of the stints that have ended since the last recovery.
    spent: Duration,
    last_ended_at: Timestamp,
    forfeited_at: Timestamp,
}

#[derive(Debug)]
struct Stint {
    began_at: Timestamp,
    ends_at: Timestamp,
    /// Whose batches have been committed since it began.
    served: SignerSet,
}

impl Overtime {
    /// The leader is late. Says until when that is borne, which is at most `length` from now.
    pub fn claim(&mut self, now: Timestamp, length: Duration, is_split: bool) -> Timestamp {
        self.stint.take_if(|stint| now.since(stint.began_at) >= RENEWED_AFTER);
        if now.since(self.last_ended_at) >= FORGIVEN_AFTER {
            self.spent = Duration::ZERO;
        }
        if self.spent >= MOST_SPENT {
            return now;
        }
        let fresh = || Stint { began_at: now, ends_at: now + length, served: SignerSet::default() };
        let stint = self.stint.get_or_insert_with(fresh);
        if is_split && now < stint.ends_at && now.since(self.forfeited_at) >= FORFEIT_INTERVAL {
            (stint.ends_at, self.forfeited_at) = (now, now);
        }
        stint.ends_at
    }

    /// A stall is over once f+1 authors have been served, since one of them is honest.
    pub fn on_committed(&mut self, block: &Block, committee: &Committee, now: Timestamp) {
        let Some(stint) = &mut self.stint else { return };
        stint.served.extend(block.certificates().iter().map(|it| it.statement.author));
        if stint.served.len() >= committee.one_honest() {
            self.spent += now.min(stint.ends_at).since(stint.began_at);
            (self.stint, self.last_ended_at) = (None, now);
        }
    }

    /// The next leader is not held to what the last one spent, but the stall goes on.
    pub fn on_round_failed(&mut self) {
        self.spent = Duration::ZERO;
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{Batch, ValidatorIndex};
    use tidewater_testkit::{START, TestNetwork};

    use super::*;

    const LENGTH: Duration = Duration::from_millis(1_500);

    fn serve(overtime: &mut Overtime, author: u16, now: Timestamp) {
        let network = TestNetwork::new(4);
        let batch = Batch::seal(ValidatorIndex(author), now, now + LENGTH, []);
        let block = network.block(network.committee.genesis_block(), now, &[batch]);
        overtime.on_committed(&block, &network.committee, now);
    }

    #[test]
    fn l4_a_stall_gets_one_stint_until_an_honest_author_is_served() {
        let (mut overtime, later) = (Overtime::default(), START + 2 * LENGTH);
        assert_eq!(overtime.claim(START, LENGTH, false), START + LENGTH);
        overtime.on_round_failed();
        (0..3).for_each(|_| serve(&mut overtime, 0, later));
        assert!(overtime.claim(later, LENGTH, false) <= later);
        serve(&mut overtime, 1, later);
        assert_eq!(overtime.claim(later, LENGTH, false), later + LENGTH);
        let much_later = later + RENEWED_AFTER;
        assert_eq!(overtime.claim(much_later, LENGTH, false), much_later + LENGTH);
    }

    #[test]
    fn l4_a_split_vote_forfeits_the_stint_but_not_time_after_time() {
        let (mut overtime, soon) = (Overtime::default(), START + LENGTH);
        assert_eq!(overtime.claim(START, LENGTH, true), START);
        assert!(overtime.claim(soon, LENGTH, false) <= soon);
        (0..2).for_each(|author| serve(&mut overtime, author, soon));
        assert_eq!(overtime.claim(soon, LENGTH, true), soon + LENGTH);
        let later = START + FORFEIT_INTERVAL;
        assert_eq!(overtime.claim(later, LENGTH, true), later);
    }

    #[test]
    fn l4_a_leader_that_is_always_late_runs_out_of_stints() {
        let (mut overtime, mut now) = (Overtime::default(), START);
        while overtime.claim(now, LENGTH, false) > now {
            now = now + Duration::from_secs(1);
            assert!(now <= START + MOST_SPENT);
            (0..2).for_each(|author| serve(&mut overtime, author, now));
        }
        overtime.on_round_failed();
        assert!(overtime.claim(now, LENGTH, false) > now);
    }
}
