//! One budget for the answers to all peers' reads, which follows what our link carries (C4).
//!
//! Answers leave in rounds of one *window*. A probe follows each full round to several peers, and
//! the first echo shows how long it has queued behind that round. One more round may leave meanwhile.
//! The window grows while the queue stays short. Otherwise it halves, and the link gets a rest.
//!
//! A liar can neither echo a probe before it has left, nor keep an honest peer from echoing it.

mod audience;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{Lane, Recipients, Uptime, ValidatorIndex, codec};

use self::audience::Audience;
use crate::{Action, Message, Read, ResultsMessage};

/// The first window, and the smallest. A link of 20 Mbit/s carries it in 26 ms.
const LEAST_WINDOW_BYTES: usize = 64 << 10;
/// How much a window may grow at once, since a link may let a short burst pass faster than its rate.
const MOST_GROWTH: f64 = 4.0;
/// How many full rounds may wait for their echoes. With one, the link would idle for each round trip.
const OPEN_ROUNDS: usize = 2;
/// For how long one round may hold up the votes behind it.
const LONGEST_QUEUE: Duration = Duration::from_millis(150);
/// Of a longer round trip, the rest counts as a queue, even if no shorter one has been seen.
const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(350);
/// After this long a probe counts as lost, a round that is not full is forgotten, and a rest is over.
const PATIENCE: Duration = Duration::from_secs(1);
/// Further answers to one peer are dropped. Its reads make far fewer, but a refusal needs no read.
const LONGEST_LINE: usize = 64;
/// For how long a peer that has guessed at a probe is not believed.
const GUESSERS_BAN: Duration = Duration::from_secs(10);

/// Measures the queue on the sender's link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum UplinkMessage {
    /// I have sent this at that time of mine.
    Probe(Uptime),
    /// Your probe has come.
    Echo(Uptime),
}

#[derive(Clone, Copy, Default)]
struct Round {
    began_at: Uptime,
    size_bytes: usize,
}

/// What waits for one peer.
#[derive(Default)]
struct Line {
    answers: VecDeque<Message>,
    /// They begin once its answers have left, so that waiting answers take no more memory than reads.
    reads: Vec<Read>,
    /// Grows by what it is sent. The line with the least goes next.
    drawn_bytes: u64,
}

pub(crate) struct Uplink {
    audience: Audience,
    lines: BTreeMap<ValidatorIndex, Line>,
    waiting_answers: usize,
    /// That of the line that was served last. An idle line saves up nothing below it.
    drawn_bytes: u64,
    window_bytes: usize,
    round: Round,
    /// When each open probe was sent, and behind which round. The oldest is first.
    probes: VecDeque<(Uptime, Round)>,
    /// When the newest probe was sent that is no longer open.
    closed_until: Uptime,
    /// Who has echoed a probe that was never sent, and so is guessing.
    ignored_until: BTreeMap<ValidatorIndex, Uptime>,
    shortest_round_trips: BTreeMap<ValidatorIndex, Duration>,
    rests_until: Uptime,
    /// A long queue may only be a longer route. A probe behind no round tells which.
    doubts_round_trips: bool,
}

impl Uplink {
    pub fn new(members: usize, me: ValidatorIndex) -> Self {
        Self {
            audience: Audience::new(members, me),
            lines: BTreeMap::new(),
            waiting_answers: 0,
            drawn_bytes: 0,
            window_bytes: 0,
            round: Round::default(),
            probes: VecDeque::new(),
            closed_until: Uptime(0),
            ignored_until: BTreeMap::new(),
            shortest_round_trips: BTreeMap::new(),
            rests_until: Uptime(0),
            doubts_round_trips: false,
        }
    }

    pub fn on_message(
        &mut self,
        now: Uptime,
        peer: ValidatorIndex,
        message: UplinkMessage,
        actions: &mut Vec<Action>,
    ) {
        match message {
            UplinkMessage::Probe(sent_at) => {
                actions.push(Action::send_to(peer, Message::Uplink(UplinkMessage::Echo(sent_at))))
            }
            UplinkMessage::Echo(sent_at) => self.on_echo(now, peer, sent_at),
        }
    }

    fn on_echo(&mut self, now: Uptime, peer: ValidatorIndex, sent_at: Uptime) {
        if sent_at <= self.closed_until || self.ignored_until.get(&peer).is_some_and(|&it| now < it)
        {
            return;
        }
        let Some(&(_, round)) = self.probes.iter().find(|open| open.0 == sent_at) else {
            self.ignored_until.insert(peer, now + GUESSERS_BAN);
            return;
        };
        self.audience.quickest = Some(peer);
        self.close_until(sent_at);
        if round.size_bytes == 0 {
            self.shortest_round_trips = [(peer, now.since(sent_at).min(LONGEST_ROUND_TRIP))].into();
            return;
        }
        let shortest = self.shortest_round_trips.entry(peer).or_insert(LONGEST_ROUND_TRIP);
        *shortest = now.since(sent_at).min(*shortest);
        let queue = now.since(sent_at) - *shortest;
        if queue > LONGEST_QUEUE {
            self.window_bytes = self.window_bytes.min(round.size_bytes / 2);
            self.doubts_round_trips = true;
            self.rests_until = now + (2 * queue).min(PATIENCE);
        } else {
            // What the link has just shown that it carries in a round trip and a short queue.
            let rounds = (*shortest + LONGEST_QUEUE).div_duration_f64(now.since(round.began_at));
            let shown_bytes = round.size_bytes as f64 * rounds.min(MOST_GROWTH);
            self.window_bytes = self.window_bytes.max(shown_bytes as usize);
        }
    }

    fn close_until(&mut self, sent_at: Uptime) {
        self.probes.retain(|open| open.0 > sent_at);
        self.closed_until = sent_at;
    }

    /// Takes the answers and reads for peers out of `actions[first..]`, and adds those whose turn it is.
    pub fn pace(&mut self, now: Uptime, actions: &mut Vec<Action>, first: usize) {
        for action in actions.extract_if(first.., |it| is_answer(it)) {
            if let Action::Send { to: Recipients::One(peer), message } = action {
                let line = self.lines.entry(peer).or_default();
                line.drawn_bytes = line.drawn_bytes.max(self.drawn_bytes);
                if line.answers.len() < LONGEST_LINE {
                    line.answers.push_back(message);
                    self.waiting_answers += 1;
                }
            }
        }
        if self.waiting_answers == 0 {
            return;
        }
        while let Some(&(sent_at, _)) = self.probes.front()
            && sent_at + PATIENCE <= now
        {
            self.close_until(sent_at);
            self.window_bytes /= 2;
            self.audience.quickest = None;
        }
        while self.next_wake() <= now {
            self.send_next(now, actions);
        }
        let is_waiting = |peer| self.lines.get(&peer).is_some_and(|line| !line.answers.is_empty());
        let is_early = |it: &mut Action| matches!(it, Action::Read(read) if asker(read).is_some_and(is_waiting));
        for action in Vec::from_iter(actions.extract_if(first.., is_early)) {
            if let Action::Read(read) = action
                && let Some(peer) = asker(&read)
            {
                self.lines.entry(peer).or_default().reads.push(read);
            }
        }
    }

    pub fn next_wake(&self) -> Uptime {
        match self.probes.front() {
            _ if self.waiting_answers == 0 => Uptime::NEVER,
            Some(&(sent_at, _)) if self.probes.len() == OPEN_ROUNDS => {
                self.rests_until.max(sent_at + PATIENCE)
            }
            _ => self.rests_until,
        }
    }

    fn send_next(&mut self, now: Uptime, actions: &mut Vec<Action>) {
        let waiting = self.lines.iter().filter(|(_, line)| !line.answers.is_empty());
        let (&peer, _) = waiting.min_by_key(|(_, line)| line.drawn_bytes).expect("an answer waits");
        if self.probes.is_empty() && std::mem::take(&mut self.doubts_round_trips) {
            self.probe(now, peer, Round::default(), actions);
        }
        let line = self.lines.entry(peer).or_default();
        let message = line.answers.pop_front().expect("it has one");
        let size_bytes = codec::encoded_size(&message);
        self.drawn_bytes = line.drawn_bytes;
        line.drawn_bytes += size_bytes as u64;
        self.waiting_answers -= 1;
        actions.push(Action::send_to(peer, message));
        if line.answers.is_empty() {
            actions.extend(line.reads.drain(..).map(Action::Read));
        }
        if self.round.size_bytes == 0 || self.round.began_at + PATIENCE <= now {
            self.round = Round { began_at: now, size_bytes: 0 };
        }
        self.round.size_bytes += size_bytes;
        if self.round.size_bytes >= self.window_bytes.max(LEAST_WINDOW_BYTES) {
            let round = std::mem::take(&mut self.round);
            self.probe(now, peer, round, actions);
        }
    }

    fn probe(
        &mut self,
        now: Uptime,
        peer: ValidatorIndex,
        round: Round,
        actions: &mut Vec<Action>,
    ) {
        // Its time names a probe, so no two may have the same.
        let latest = self.probes.back().map_or(self.closed_until, |open| open.0);
        let sent_at = now.max(latest.next());
        self.probes.push_back((sent_at, round));
        let probe = Message::Uplink(UplinkMessage::Probe(sent_at));
        // A lone member has only its guest to echo it.
        actions.extend(self.audience.is_guest(peer).then(|| Action::send_to(peer, probe.clone())));
        actions.push(Action::send(self.audience.choose(now), probe));
    }
}

fn is_answer(action: &Action) -> bool {
    let Action::Send { to: Recipients::One(_), message } = action else { return false };
    message.lane() == Lane::Repair
        || matches!(message, Message::Results(ResultsMessage::Certificates(_)))
}

/// The peer that is to be sent what this read finds.
fn asker(read: &Read) -> Option<ValidatorIndex> {
    match *read {
        Read::Batches { peer, .. }
        | Read::Chain { peer, .. }
        | Read::Ancestors { peer, .. }
        | Read::Results { peer, .. }
        | Read::History { peer, .. }
        | Read::Part { peer, .. }
        | Read::Slices { peer, .. } => Some(peer),
        Read::StoredBatch(_) | Read::OwnLog(_) | Read::Delivered { .. } | Read::Gathered { .. } => {
            None
        }
    }
}

#[cfg(test)]
mod tests;
