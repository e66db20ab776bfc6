//! What a leader owes: one bundle of each author (L4).
//!
//! An author sends its bundle's certificate to all. Each passes it to the leader, and times how long
//! that takes to propose it, or one as new. That always fits a block, whatever liars have hoarded.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_protocol::{
    Bundle, BundleCertificate, Bundled, Recipients, Timestamp, Uptime, ValidatorIndex, Verified,
};

use super::intake::Intake;
use crate::blocks::{BatchKey, Chain};
use crate::message::Message;
use crate::outbox::Outbox;
use crate::view::View;

/// An author's oldest few certificates keep their times, and the last place goes to its newest.
const MAX_PER_AUTHOR: usize = 4;

#[derive(Debug)]
struct HeldBundle {
    certificate: BundleCertificate,
    batches: Vec<BatchKey>,
    held_since: Uptime,
    is_passed: bool,
    /// When the leader's time for it began.
    since: Option<Uptime>,
    /// Closing a round (L3, L8) restarts that time only once, or liars could censor by taking turns.
    is_extended: bool,
}

impl HeldBundle {
    fn bundle(&self) -> &Bundle {
        &self.certificate.statement
    }

    /// Whether the branch lacks a bundle as new, and any of its batches.
    fn is_owed(&self, chain: &Chain) -> bool {
        !chain.covers(self.bundle())
            && self.batches.iter().any(|batch| !chain.names(batch) && !chain.is_settled(batch))
    }
}

#[derive(Debug, Default)]
pub(crate) struct Bundles {
    /// Verified, by author and date, until one as new is committed.
    held: BTreeMap<ValidatorIndex, BTreeMap<Timestamp, HeldBundle>>,
    intake: Intake,
    /// The draw of the last election.
    draw: u64,
}

impl Bundles {
    pub fn waiting_count(&self, chain: &Chain) -> usize {
        self.entries().filter(|entry| entry.is_owed(chain)).count()
    }

    /// Those of a block's certificates that have not been verified here.
    pub fn unknown_among(&self, bundles: &[Bundled]) -> Vec<BundleCertificate> {
        let is_held = |certificate: &BundleCertificate| {
            let Bundle { author, sealed_at, .. } = &certificate.statement;
            let entry = self.held.get(author).and_then(|held| held.get(sealed_at));
            entry.is_some_and(|entry| entry.certificate == *certificate)
        };
        bundles.iter().map(|it| &it.certificate).filter(|it| !is_held(it)).cloned().collect()
    }

    pub fn on_received(&mut self, from: ValidatorIndex, certificate: BundleCertificate) {
        self.intake.push(from, certificate);
    }

    pub fn forget(&mut self, peer: ValidatorIndex) {
        self.intake.forget(peer);
    }

    /// A bundle with nothing left to order is news too: it may stand for an older one.
    pub fn check(&mut self, chain: &Chain, view: &View, out: &mut Outbox) {
        let is_news = |bundle: &Bundle| {
            let as_new = bundle.sealed_at..=view.horizon().max(bundle.sealed_at);
            let held = self.held.get(&bundle.author);
            held.is_none_or(|held| held.range(as_new).next().is_none())
                && is_alive(bundle, chain, view)
        };
        self.intake.check(is_news, view, out);
    }

    pub fn on_checked(&mut self, sound: Vec<Verified<BundleCertificate>>, view: &View) {
        self.intake.on_checked();
        sound.into_iter().for_each(|certificate| self.add(certificate, view));
    }

    /// Takes a certificate that this validator has made or verified. A newer one restarts no time,
    /// and one that is dated ahead never takes the place of one that is due.
    pub fn add(&mut self, certificate: Verified<BundleCertificate>, view: &View) {
        let (certificate, held_since) = (certificate.into_inner(), view.now);
        let Bundle { author, sealed_at, ref batches, .. } = certificate.statement;
        let batches = batches.iter().map(BatchKey::of).collect();
        let (is_passed, since, is_extended) = (false, None, false);
        let entry = HeldBundle { certificate, batches, held_since, is_passed, since, is_extended };
        let held = self.held.entry(author).or_default();
        held.entry(sealed_at).or_insert(entry);
        if held.len() > MAX_PER_AUTHOR {
            let due_count = held.range(..=view.horizon()).count();
            let spare = if due_count >= MAX_PER_AUTHOR { due_count - 2 } else { MAX_PER_AUTHOR };
            let spare = *held.keys().nth(spare).expect("there are more than that");
            held.remove(&spare);
        }
    }

    pub fn prune(&mut self, chain: &Chain, view: &View) {
        self.held.retain(|_, held| {
            held.retain(|_, entry| is_alive(entry.bundle(), chain, view));
            !held.is_empty()
        });
    }

    /// Our own newest that is due, and any that are dated ahead, for peers that may have missed them.
    pub fn own(&self, view: &View) -> impl Iterator<Item = Message> {
        let held = self.held.get(&view.me).into_iter();
        let newest_due = |held: &BTreeMap<_, _>| held.range(..=view.horizon()).count().max(1) - 1;
        let own = held.flat_map(move |held| held.values().skip(newest_due(held)));
        own.map(|entry| Message::Bundles(vec![entry.certificate.clone()]))
    }

    pub fn dates(&self) -> impl Iterator<Item = Timestamp> {
        self.entries().map(|entry| entry.bundle().sealed_at)
    }

    pub fn may_fill(&self, chain: &Chain, view: &View, out: &mut Outbox) -> bool {
        let ahead = view.horizon().since(view.clocks.ledger);
        let mut uncovered = self.entries().map(HeldBundle::bundle).filter(|it| !chain.covers(it));
        uncovered.any(|bundle| out.is_due(view.clocks.uptime_at(bundle.sealed_at - ahead)))
    }

    /// Each author's newest for a block of this timestamp, even if it has nothing left to order:
    /// it may stand for an older one that a follower is timing.
    pub fn select(&self, timestamp: Timestamp, chain: &Chain) -> Vec<Bundled> {
        let newest = self.held.values().filter_map(|held| held.range(..=timestamp).next_back());
        let bundled = |(_, entry): (_, &HeldBundle)| Bundled {
            certificate: entry.certificate.clone(),
            ordered: chain.left_to_order(entry.bundle(), timestamp),
        };
        newest.filter(|(_, entry)| !chain.covers(entry.bundle())).map(bundled).collect()
    }

    /// Sends the next proposer what it owes and has not been given yet, and starts its time for that.
    pub fn pass(&mut self, chain: &Chain, view: &View, out: &mut Outbox) {
        let Some(proposer) = view.next_proposer().filter(|&it| it != view.me) else { return };
        // A leader need not date its blocks ahead by more than half the skew, and may wait out the rest.
        let skew = view.committee.parameters().max_clock_skew();
        let clock_lag = view.peers.clock_lag(proposer).min(skew).saturating_sub(skew / 2);
        let mut unpassed = Vec::new();
        for held in self.held.values_mut() {
            let mut newest = None;
            for entry in held.values_mut().filter(|it| !it.is_passed && it.is_owed(chain)) {
                if out.is_due(view.clocks.uptime_at(entry.bundle().sealed_at + clock_lag)) {
                    entry.is_passed = true;
                    entry.since.get_or_insert_with(|| time_starts_at(view));
                    newest = Some(&entry.certificate);
                }
            }
            unpassed.extend(newest.cloned());
        }
        if !unpassed.is_empty() {
            out.send(Recipients::One(proposer), Message::Bundles(unpassed));
        }
    }

    pub fn repeat(&mut self) {
        self.reopen(|_| {});
    }

    /// Any liar can have a round closed, and that stalls even a leader that stays. But the closing
    /// block, which came at `closed_at`, had to hold what was passed well before. And what is on the
    /// branch needs no more time: only a liar would drop its own block.
    pub fn on_closed(&mut self, closed_at: Uptime, chain: &Chain, view: &View) {
        let in_time_by = closed_at - view.timing.leader_timeout() * 2 / 3;
        self.reopen(|entry| {
            if let Some(since) = entry.since
                && !std::mem::replace(&mut entry.is_extended, true)
                && since > in_time_by
                && !chain.covers(entry.bundle())
            {
                entry.since = None;
            }
        });
    }

    /// An election has begun, or has passed this validator by, and its winner owes nothing yet.
    /// These have waited long enough, so it cannot buy more time by passing the lead on.
    pub fn on_election(&mut self, draw: u64) {
        self.draw = draw;
        self.reopen(|entry| (entry.since, entry.is_extended) = (None, true));
    }

    pub fn on_new_round(&mut self, view: &View) {
        if view.safety.certified().draw != self.draw {
            self.on_election(view.safety.certified().draw);
        }
    }

    fn reopen(&mut self, change: impl Fn(&mut HeldBundle)) {
        for entry in self.held.values_mut().flat_map(BTreeMap::values_mut) {
            entry.is_passed = false;
            change(entry);
        }
    }

    /// Since when another validator, as next proposer, has owed a certificate.
    pub fn owed_since(&self, chain: &Chain, view: &View) -> Option<Uptime> {
        view.next_proposer().filter(|&proposer| proposer != view.me)?;
        self.entries().fold(None, |earliest, entry| {
            let is_earlier = |&since: &Uptime| earliest.is_none_or(|it| since < it);
            let counts = |&since: &_| entry.is_owed(chain) && lasts(entry.bundle(), since, view);
            entry.since.filter(is_earlier).filter(counts).or(earliest)
        })
    }

    /// L5: whether the branch lacks a certificate of ours that every honest candidate has had. One
    /// window is enough for its way there, and for the candidate's head start. It must have been due
    /// by then on the slowest clock too.
    pub fn is_left_out_by_winner(&self, chain: &Chain, view: &View) -> bool {
        let Some(began_at) = view.election_began_at else { return false };
        let sent_by = began_at - view.timing.election_window();
        let due_by = sent_by - view.committee.parameters().max_clock_skew();
        self.held.get(&view.me).into_iter().flat_map(BTreeMap::values).any(|entry| {
            entry.held_since <= sent_by
                && view.clocks.uptime_at(entry.bundle().sealed_at) <= due_by
                && entry.is_owed(chain)
                && lasts(entry.bundle(), view.now, view)
        })
    }

    fn entries(&self) -> impl Iterator<Item = &HeldBundle> {
        self.held.values().flat_map(BTreeMap::values)
    }
}

/// A bundle lives as long as a batch may. So a newer one outlives the one that it stands for.
fn is_alive(bundle: &Bundle, chain: &Chain, view: &View) -> bool {
    let lifetime = view.committee.parameters().max_batch_lifetime();
    !chain.has_committed(bundle) && bundle.sealed_at + lifetime >= chain.time()
}

/// Whether a leader that gets the bundle at `given_at` is sure to find it alive. Its clock may be
/// ahead by the skew, and it dates its blocks ahead by half as much again. Most of a bundle's life
/// must count, though, or a leader could ignore them all.
fn lasts(bundle: &Bundle, given_at: Uptime, view: &View) -> bool {
    let parameters = view.committee.parameters();
    let (lifetime, skew) = (parameters.max_batch_lifetime(), parameters.max_clock_skew());
    let margin = view.timing.leader_timeout() + (skew * 3 / 2).min(lifetime / 4);
    given_at + margin < view.clocks.uptime_at(bundle.sealed_at + lifetime)
}

/// A winner has had the honest authors' certificates already, so it gets a fifth of the timeout less,
/// which shortens what a liar gains by winning. But it may have to verify those of liars. And liars
/// can make us vote for it before its other voters will.
fn time_starts_at(view: &View) -> Uptime {
    let Some(closes_at) = view.window_closes_at().filter(|_| view.is_electing()) else {
        return view.now;
    };
    let head_start: Duration = view.timing.leader_timeout() / 5;
    closes_at.max(view.now) - head_start.saturating_sub(view.timing.time_for_checks())
}
