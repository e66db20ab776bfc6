//! Deciding to join from a snapshot, and from which.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{
    Committee, Height, Now, PeerPicker, Recipients, SignerSet, Uptime, ValidatorIndex,
};

use super::download::Download;
use super::{Description, HistoryMessage, HistoryReply, HistoryRequest, Offer};
use crate::{Action, Tip, Written};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// How many of a peer's snapshots are counted. Only a liar offers more.
const OFFERS_PER_PEER: usize = 2;
/// After a join, the next waits until the lag has not shrunk by `NOTABLE_GAIN` for this long. The lag
/// is what the download and the start took, and another join would only take as long again.
const PATIENCE: Duration = Duration::from_secs(20);
const NOTABLE_GAIN: Duration = Duration::from_secs(1);
/// If execution stands still for this long below a snapshot, any lead will do. Peers may have
/// trimmed what it waits for, or the disk may have no room for that.
const STALL: Duration = Duration::from_secs(4);

pub(crate) struct Joiner {
    committee: Arc<Committee>,
    me: ValidatorIndex,
    /// How far ahead of our execution a snapshot must be, to be worth a restart.
    lead: Duration,
    executed: Tip,
    is_caught_up: bool,
    /// The executed height at the last poll of all peers.
    polled_at: Height,
    /// Since when execution has stood still below a snapshot that f+1 peers vouch for.
    stalled_since: Option<Uptime>,
    is_stalled: bool,
    /// The latest from each peer that has answered a poll.
    offers: BTreeMap<ValidatorIndex, Vec<Offer>>,
    /// Peers that may each answer the poll once.
    polled: SignerSet,
    /// Peers that may each describe a snapshot once, since that costs us a signature check.
    asked: SignerSet,
    picker: PeerPicker,
    next_poll: Uptime,
    download: Option<Download>,
    /// The least lag since a join, and when it was reached. It outlasts a handover.
    pub least_lag: Option<(Duration, Uptime)>,
}

impl Joiner {
    pub fn new(
        committee: Arc<Committee>,
        me: ValidatorIndex,
        lead: Duration,
        executed: Tip,
        now: Uptime,
    ) -> Self {
        Self {
            picker: PeerPicker::new(committee.size(), me),
            committee,
            me,
            lead,
            executed,
            is_caught_up: false,
            polled_at: executed.height,
            stalled_since: None,
            is_stalled: false,
            offers: BTreeMap::new(),
            polled: SignerSet::default(),
            asked: SignerSet::default(),
            next_poll: now + POLL_INTERVAL,
            download: None,
            least_lag: None,
        }
    }

    /// Notes that this start is from a snapshot that peers have supplied.
    pub fn on_joined(&mut self, now: Now) {
        self.least_lag = Some((now.ledger.since(self.executed.timestamp), now.uptime));
    }

    /// Follows the validator's progress. Catching up the ordinary way ends any attempt to join.
    pub fn observe(&mut self, executed: Tip, is_caught_up: bool) {
        if executed.timestamp > self.executed.timestamp {
            // It was only slow, and a restart would make that worse.
            let is_near = |it: &mut Download| it.offer().timestamp < executed.timestamp + self.lead;
            self.download.take_if(|download| self.is_stalled && is_near(download));
            (self.stalled_since, self.is_stalled) = (None, false);
        }
        (self.executed, self.is_caught_up) = (executed, is_caught_up);
        self.download.take_if(|download| is_caught_up || executed.height >= download.height());
    }

    pub fn tick(&mut self, clocks: Now, actions: &mut Vec<Action>) {
        let now = clocks.uptime;
        if let Some(download) = &mut self.download
            && !download.tick(now, actions)
        {
            self.download = None;
            self.offers.clear();
        }
        if self.download.is_none() && !self.is_caught_up && self.next_poll <= now {
            self.next_poll = now + POLL_INTERVAL;
            self.watch_for_a_stall(now);
            self.ask_for_description(now, actions);
            self.poll(clocks, Recipients::All, actions);
            self.polled_at = self.executed.height;
        }
    }

    fn watch_for_a_stall(&mut self, now: Uptime) {
        if self.ahead().next().is_some() {
            self.is_stalled = *self.stalled_since.get_or_insert(now) + STALL <= now;
        }
    }

    /// Asks peers what they offer. A validator that has just started asks each as it connects.
    pub fn poll(&mut self, now: Now, peers: Recipients, actions: &mut Vec<Action>) {
        // Our own clock decides only whether asking is worth the messages.
        let (lag, now) = (now.ledger.since(self.executed.timestamp), now.uptime);
        self.least_lag.take_if(|(_, reached_at)| *reached_at + PATIENCE <= now);
        if let Some(least) = self.least_lag.as_mut().filter(|least| lag + NOTABLE_GAIN <= least.0) {
            *least = (lag, now);
        }
        let is_far_behind = lag >= self.lead;
        let stands_still = self.polled_at == self.executed.height && lag >= STALL;
        if !self.is_caught_up && self.least_lag.is_none() && (is_far_behind || stands_still) {
            self.polled.extend(peers.resolve(self.me, self.committee.size()));
            actions.push(Action::send(peers, HistoryMessage::Request(HistoryRequest::Offers)));
        }
    }

    pub fn on_reply(
        &mut self,
        now: Uptime,
        peer: ValidatorIndex,
        reply: HistoryReply,
        actions: &mut Vec<Action>,
    ) {
        match (reply, &mut self.download) {
            (HistoryReply::Offers(mut offers), _) if self.polled.remove(peer) => {
                let had_choice = self.vouched().next().is_some();
                offers.truncate(OFFERS_PER_PEER);
                offers.shrink_to_fit();
                self.offers.insert(peer, offers);
                self.recruit(now, actions);
                if !had_choice && self.download.is_none() {
                    self.ask_for_description(now, actions);
                }
            }
            (HistoryReply::Description(description), None) => {
                self.on_description(now, peer, description, actions);
            }
            (HistoryReply::Piece(height, index, bytes), Some(download))
                if height == download.height() =>
            {
                download.on_piece(now, peer, (index, bytes), actions);
            }
            _ => {}
        }
    }

    /// The snapshots that f+1 peers vouch for and that are worth joining from, oldest first.
    fn vouched(&self) -> impl Iterator<Item = Offer> {
        let leads = |offer: &Offer| offer.timestamp >= self.executed.timestamp + self.lead;
        self.ahead().filter(move |it| self.is_stalled || leads(it))
    }

    fn ahead(&self) -> impl Iterator<Item = Offer> {
        let mut vouchers = BTreeMap::<Offer, SignerSet>::new();
        for (&peer, offers) in &self.offers {
            offers.iter().for_each(|&offer| _ = vouchers.entry(offer).or_default().insert(peer));
        }
        vouchers.into_iter().filter_map(|(offer, peers)| {
            let is_ahead = offer.height > self.executed.height;
            (is_ahead && peers.len() >= self.committee.one_honest()).then_some(offer)
        })
    }

    fn ask_for_description(&mut self, now: Uptime, actions: &mut Vec<Action>) {
        let Some(newest) = self.vouched().last() else { return };
        let peers = self.picker.next_attempt(now, |_| true);
        self.asked.extend(peers.iter().copied());
        let request = HistoryMessage::Request(HistoryRequest::Description(newest.height));
        actions.push(Action::send(Recipients::Some(peers), request));
    }

    fn on_description(
        &mut self,
        now: Uptime,
        peer: ValidatorIndex,
        description: Box<Description>,
        actions: &mut Vec<Action>,
    ) {
        if self.asked.remove(peer) && self.is_sound(&description) {
            self.picker.answered(now, peer);
            self.download = Some(Download::new(now, description));
            self.recruit(now, actions);
        }
    }

    fn is_sound(&self, description: &Description) -> bool {
        let offer = description.manifest.offer();
        self.vouched().any(|vouched| vouched == offer) && description.is_anchored(&self.committee)
    }

    /// Lets the download draw on every peer that offers its snapshot.
    fn recruit(&mut self, now: Uptime, actions: &mut Vec<Action>) {
        let Some(download) = &mut self.download else { return };
        let offer = download.offer();
        let holders = self.offers.iter().filter(|(_, offers)| offers.contains(&offer));
        download.add_sources(now, holders.map(|(&peer, _)| peer), actions);
    }

    pub fn on_written(&mut self, now: Uptime, written: &Written, actions: &mut Vec<Action>) {
        let Some(download) = &mut self.download else { return };
        let height = download.height();
        for &(_, index) in written.snapshot_steps.iter().filter(|step| step.0 == height) {
            if !written.synced {
                (self.download, self.next_poll) = (None, now + POLL_INTERVAL);
                return;
            }
            download.on_written(now, index, actions);
        }
    }

    pub fn next_wake(&self) -> Uptime {
        match &self.download {
            Some(download) => download.next_wake(),
            None if self.is_caught_up => Uptime::NEVER,
            None => self.next_poll,
        }
    }
}
