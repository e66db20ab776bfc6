//! Certificates on their way into a block: verified, queued, and passed to whoever proposes next.
//!
//! A validator may also *announce* a certificate, so that everyone passes it on and times the
//! leader (L4), and so that every candidate of the next election carries it (L5).

mod dealer;
mod intake;
mod queues;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{
    Block, Certificate, Committee, Recipients, Round, Timestamp, Uptime, ValidatorIndex, Verified,
    Vote,
};

use self::dealer::{Dealer, dealing_period};
use self::intake::Intake;
use self::queues::{Queues, Terms};
use crate::Message;
use crate::blocks::{BatchKey, Chain};
use crate::context::{Outbox, View};
use crate::job::Task;

/// Keeps a message far below the limit of its lane, in any committee.
const MAX_MESSAGE_CERTIFICATES: usize = 256;
/// For how long after a complaint authors announce their new certificates at once.
const ANNOUNCE_AT_ONCE_FOR: Duration = Duration::from_secs(5);
/// All authors together make at most one such announcement in this time, since one liar's complaint
/// is enough to start them.
const ANNOUNCEMENT_SPACING: Duration = Duration::from_millis(50);
/// The proposer starts checks only this often in a block interval. A certificate costs over twice
/// as much alone as in a group, and checking each as it comes would take a whole core.
const CHECKS_PER_BLOCK: u32 = 8;

/// For how long a leader gets no time at all after a decoy. By then the time that the decoy gained
/// it has run out too.
const DISTRUST_FOR: Duration = Duration::from_secs(5);

/// A new leader has verified what we announced, and needs only three message delays to propose it.
/// So it gets this part of the timeout less, which shortens what a liar gains by winning an election.
const HEAD_START_DIVISOR: u32 = 5;

#[derive(Debug)]
pub(crate) struct Pool {
    queues: Queues,
    intake: Intake,
    dealer: Dealer,
    /// When a check of certificates was last started.
    checked_at: Uptime,
    /// Who the waiting certificates were last passed to.
    next_proposer: Option<ValidatorIndex>,
    /// The round in which it will propose.
    next_round: Round,
    /// When anyone last said that a certificate was overdue.
    overdue_at: Option<Uptime>,
    /// The draw of the last decoy, and when it left the branch.
    decoy: Option<(u64, Uptime)>,
    /// When this validator last had a new certificate of its own, and last announced one at once.
    offered_at: Uptime,
    announced_at: Uptime,
    /// Its last announcement to all, and from when peers are sure to take that batch.
    last_announced: Option<(BatchKey, Uptime)>,
    heeded_from: Uptime,
    /// When a new certificate was last taken from each peer's announcements.
    taken_at: BTreeMap<ValidatorIndex, Uptime>,
}

impl Pool {
    pub fn new(committee: &Committee) -> Self {
        // Signers let no author have nearly this many batches uncommitted.
        let max_backlog = 4 * committee.parameters().author_window_batches as usize;
        Self {
            queues: Queues::new(max_backlog),
            intake: Intake::new(max_backlog),
            dealer: Dealer::default(),
            checked_at: Uptime(0),
            next_proposer: None,
            next_round: Round::default(),
            overdue_at: None,
            decoy: None,
            offered_at: Uptime(0),
            announced_at: Uptime(0),
            last_announced: None,
            heeded_from: Uptime(0),
            taken_at: BTreeMap::new(),
        }
    }

    pub fn next_proposer(&self) -> Option<ValidatorIndex> {
        self.next_proposer
    }

    pub fn waiting_count(&self) -> usize {
        self.queues.waiting_count()
    }

    pub fn has_waiting(&self) -> bool {
        self.queues.has_waiting()
    }

    /// Whether this very certificate has been verified here.
    pub fn holds(&self, certificate: &Certificate) -> bool {
        self.queues.get(certificate) == Some(certificate)
    }

    /// The timestamp and the certificates for a child of `parent`, which must end the branch.
    pub fn fill_block(&self, parent: &Vote, view: &View) -> (Timestamp, Vec<Certificate>) {
        // Batches need not wait for a leader whose clock is a little behind their authors'.
        let horizon = view.clocks.ledger + view.committee.parameters().max_clock_skew() / 2;
        let timestamp =
            self.queues.latest_start(horizon).unwrap_or_default().max(view.clocks.ledger);
        self.fill_at(timestamp, parent, view)
    }

    /// The same for a block that is dated `time`, or just after its parent if that is later.
    pub fn fill_at(
        &self,
        time: Timestamp,
        parent: &Vote,
        view: &View,
    ) -> (Timestamp, Vec<Certificate>) {
        let timestamp = time.max(earliest_child_of(parent));
        (timestamp, self.queues.select(timestamp, view.block_capacity()))
    }

    /// Takes a certificate that this validator has made or verified.
    pub fn add(&mut self, certificate: Verified<Certificate>, chain: &Chain) {
        let batch = BatchKey::of(&certificate.statement);
        if !chain.is_settled(&batch) {
            self.queues.insert(certificate, chain.names(&batch));
        }
    }

    /// It takes f+1 complaints to depose a leader. Under a light load few validators have a
    /// certificate waiting, and a leader could use up the author's timeout and then everyone's.
    /// So after one complaint, authors announce at once. Busy ones need not: the others are busy too.
    pub fn on_own_certificate(&mut self, certificate: &Certificate, view: &View, out: &mut Outbox) {
        let (now, size) = (view.now, view.committee.size() as u32);
        let last = std::mem::replace(&mut self.offered_at, now);
        if self.overdue_at.is_some_and(|at| now.since(at) < ANNOUNCE_AT_ONCE_FOR)
            && now.since(last) >= view.timing.leader_timeout()
            && now.since(self.announced_at) >= ANNOUNCEMENT_SPACING * size
        {
            self.announced_at = now;
            self.note_announced(certificate, view);
            out.send(Recipients::All, Message::Waiting(certificate.clone()));
        }
    }

    /// Announces one certificate as this validator gives up a round.
    pub fn announce_one(&mut self, view: &View, out: &mut Outbox) {
        if let Some(certificate) = self.queues.next_to_announce(view.me).cloned() {
            self.note_announced(&certificate, view);
            out.send(Recipients::All, Message::Waiting(certificate));
        }
    }

    /// This validator announces `overdue` in a complaint.
    pub fn on_own_complaint(&mut self, overdue: &Certificate, view: &View) {
        self.overdue_at = Some(view.now);
        if overdue.statement.author == view.me {
            self.dealer.on_complaint(BatchKey::of(&overdue.statement), view.now);
        }
        self.note_announced(overdue, view);
        self.queues.pass_again();
    }

    /// Peers may pass an announcement over while we deal, or if it follows soon on another. The next
    /// leader may then not have had it.
    fn note_announced(&mut self, certificate: &Certificate, view: &View) {
        let (batch, now) = (BatchKey::of(&certificate.statement), view.now);
        if let Some((_, then)) =
            self.last_announced.replace((batch, now)).filter(|it| it.0 != batch)
        {
            self.heeded_from = then + view.timing.config().leader_timeout;
        }
        if now >= self.heeded_from && !self.dealer.is_dealing(now) {
            self.queues.note_announced(certificate, now);
        }
    }

    /// Deals our certificates out, if the leader holds them back.
    pub fn deal(&mut self, view: &View, out: &mut Outbox) {
        self.dealer.deal(&mut self.queues, view, out);
    }

    pub fn on_overdue(&mut self, from: ValidatorIndex, certificate: Certificate, view: &View) {
        self.overdue_at = Some(view.now);
        self.on_announced(from, certificate, view);
    }

    /// Takes a certificate that a peer has announced, unless that peer announces too many.
    pub fn on_announced(&mut self, from: ValidatorIndex, certificate: Certificate, view: &View) {
        // An honest peer complains more often than this, so one that is passed over comes again.
        let usual = view.timing.config().leader_timeout;
        let is_own = certificate.statement.author == from;
        let pause = if is_own { dealing_period(view) } else { usual } * 3 / 4;
        if self.queues.get(&certificate).is_none()
            && self.taken_at.get(&from).is_none_or(|&then| view.now.since(then) >= pause)
        {
            self.taken_at.insert(from, view.now);
            self.intake.push_overdue(from, certificate);
        }
    }

    pub fn on_passed(&mut self, from: ValidatorIndex, certificates: Vec<Certificate>) {
        self.intake.push(from, certificates);
    }

    pub fn forget(&mut self, peer: ValidatorIndex) {
        self.intake.forget(peer);
    }

    /// Starts the checks of what peers have sent.
    pub fn check(&mut self, chain: &Chain, view: &View, out: &mut Outbox) {
        let is_proposer = self.next_proposer == Some(view.me);
        let spacing = view.committee.parameters().block_interval() / CHECKS_PER_BLOCK;
        if is_proposer && self.intake.has_passed() && !out.is_due(self.checked_at + spacing) {
            return;
        }
        let is_new = |batch: &BatchKey, certificate: &Certificate| {
            !chain.is_settled(batch) && self.queues.get(certificate).is_none()
        };
        while let Some(offers) = self.intake.start_job(is_proposer, is_new) {
            out.run(Task::Certificates(offers));
            self.checked_at = view.now;
        }
    }

    pub fn on_checked(
        &mut self,
        sound: Vec<Verified<Certificate>>,
        forged: &[BatchKey],
        chain: &Chain,
    ) {
        self.intake.finish_job(sound.iter().map(|it| BatchKey::of(&it.statement)), forged);
        sound.into_iter().for_each(|certificate| self.add(certificate, chain));
    }

    /// Sends the next proposer what it has not been given yet, and starts its time for that.
    pub fn pass(&mut self, view: &View, out: &mut Outbox) {
        let tip = view.tip();
        let is_open = view.leader.is_none() && tip.block.round < view.round;
        let proposer = (!is_open).then_some(tip.next_proposer);
        // Any liar can have a round closed, and that stalls even a leader that stays.
        if (self.next_proposer, self.next_round) != (proposer, tip.next_round()) {
            (self.next_proposer, self.next_round) = (proposer, tip.next_round());
            self.queues.hand_over(view.clocks.ledger);
        }
        let Some(proposer) = proposer.filter(|&proposer| proposer != view.me) else { return };
        let head_start = view.timing.leader_timeout() / HEAD_START_DIVISOR;
        // Liars can choose what we announce, so a winner is hurried for the rest too. It has yet to
        // verify those.
        let unannounced_head_start = if view.is_electing() {
            head_start.saturating_sub(view.timing.time_for_checks())
        } else {
            Duration::ZERO
        };
        // Liars can make us vote for a candidate before its other voters will.
        let owed_from = view.window_closes_at().filter(|_| view.is_electing());
        let owed_from = owed_from.unwrap_or_default().max(view.now);
        // A leader dates its blocks ahead by half the skew at most, and must wait out the rest.
        let skew = view.committee.parameters().max_clock_skew();
        let clock_lag = view.peers.clock_lag(proposer).min(skew).saturating_sub(skew / 2);
        let spacing = view.timing.time_for_a_certificate();
        let terms = Terms { spacing, head_start, unannounced_head_start, clock_lag };
        let mut unpassed = self.queues.pass(view.clocks, owed_from, terms);
        // The leader takes only so many from one peer, and others' are mostly repeats.
        unpassed.sort_by_key(|certificate| certificate.statement.author != view.me);
        for certificates in unpassed.chunks(MAX_MESSAGE_CERTIFICATES) {
            out.send(Recipients::One(proposer), Message::Certificates(certificates.to_vec()));
        }
    }

    pub fn on_connected(&mut self, peer: ValidatorIndex) {
        if self.next_proposer == Some(peer) {
            self.queues.pass_again();
        }
    }

    /// The certificate that another validator, as next proposer, has had for longest, and since when.
    pub fn longest_waiting(&self, view: &View) -> Option<(Uptime, &Certificate)> {
        self.next_proposer.filter(|&proposer| proposer != view.me)?;
        self.queues.longest_waiting(view.clocks, expiry_margin(view))
    }

    /// L5: a certificate that every honest candidate of this round has had from us, and so would
    /// have carried. One window is enough for its way there, and for the candidate's head start.
    /// It must have been in force by then on the slowest clock too.
    pub fn owed_by_winner(&self, view: &View) -> Option<&Certificate> {
        let announced_by = view.election_began_at? - view.timing.election_window();
        let in_force_from = view.clocks.ledger
            - view.now.since(announced_by)
            - view.committee.parameters().max_clock_skew();
        self.queues
            .announced_by(announced_by, in_force_from..view.clocks.ledger + expiry_margin(view))
    }

    /// L4: a certificate that is not final, if a leader has lately been caught with a decoy.
    /// That is not held against the winner of a later election.
    pub fn owed_after_decoy(&self, view: &View) -> Option<&Certificate> {
        let (draw, left_at) = self.decoy?;
        let is_held = view.now.since(left_at) < DISTRUST_FOR
            && draw == view.safety.certified().draw
            && !view.is_electing();
        is_held.then(|| self.queues.next_to_announce(view.me))?
    }

    pub fn on_election(&mut self) {
        self.dealer = Dealer::default();
        self.queues.start_over();
    }

    /// The block has joined the branch.
    pub fn on_joined(&mut self, block: &Block, view: &View) {
        let skew = view.committee.parameters().max_clock_skew();
        self.queues
            .on_joined(block, view.now.min(view.clocks.uptime_at(block.timestamp() + skew / 2)));
        if block.certificates().len() >= view.block_capacity() {
            self.queues.excuse(block, view.timing.time_for_a_full_block(), view.now);
        }
    }

    /// These blocks have left the branch, and `rival` has taken the place of the first. If one
    /// proposer made both with no election between, they were *decoys*: only a liar drops its own
    /// block. A leader's credit for a block holds only if that becomes final.
    pub fn on_left(&mut self, blocks: &[Arc<Block>], rival: Option<&Arc<Block>>, view: &View) {
        let maker = |block: &Arc<Block>| (block.header().proposer, block.header().draw);
        if let Some(dropped) = blocks.first().filter(|it| Some(maker(it)) == rival.map(maker)) {
            self.decoy = Some((dropped.header().draw, view.now));
        }
        blocks.iter().for_each(|block| self.queues.on_left(block));
    }

    pub fn on_committed(&mut self, block: &Block) {
        self.queues.on_committed(block);
    }
}

/// V2: the earliest date that a child of `parent` can have.
pub(crate) fn earliest_child_of(parent: &Vote) -> Timestamp {
    parent.timestamp + Duration::from_micros(1)
}

/// A certificate that is this close to its expiry is not held against a leader, whose clock may
/// be ahead by the allowed skew, and which dates its blocks ahead by half as much again.
/// Most of a certificate's life must be left, though, or a leader could ignore them all.
fn expiry_margin(view: &View) -> Duration {
    let parameters = view.committee.parameters();
    let ahead = parameters.max_clock_skew() * 3 / 2;
    view.timing.leader_timeout() + ahead.min(parameters.max_batch_lifetime() / 4)
}
