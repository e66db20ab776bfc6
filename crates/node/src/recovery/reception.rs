//! Whether the others seem to have left this validator out (H11). `/ready` then says so.
//!
//! Members that have left it out say nothing to it, and what those of a later epoch say is dropped.
//! Any quorum without it includes one of any f others. So once f have spoken, there is no such quorum.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tidewater_links::Links;
use tidewater_protocol::{Committee, SignerSet, Uptime, ValidatorIndex};

/// Time for every member that runs to connect, or to pass a handover on.
const CONNECTING_TIME: Duration = Duration::from_secs(3);
/// For how long a message counts. Members send each other one at least every 5 s (C7).
const MESSAGE_LIFETIME: Duration = Duration::from_secs(6);

pub(crate) struct Listener {
    started: Instant,
    /// When each peer last spoke, on its present connection.
    heard: BTreeMap<ValidatorIndex, Uptime>,
}

impl Listener {
    pub(crate) fn new() -> Self {
        Self { started: Instant::now(), heard: BTreeMap::new() }
    }

    pub(crate) fn on_message(&mut self, now: Uptime, from: ValidatorIndex) {
        self.heard.insert(from, now);
    }

    /// It may have started again, although its link never seemed to be down.
    pub(crate) fn on_connected(&mut self, peer: ValidatorIndex) {
        self.heard.remove(&peer);
    }

    /// Forgets peers that have fallen silent or whose links are down, and says whether the rest keep silent.
    pub(crate) fn is_shunned(&mut self, now: Uptime, committee: &Committee, links: &Links) -> bool {
        let connected = links.statistics().filter(|(_, link)| link.is_connected());
        let connected: SignerSet = connected.map(|(peer, _)| peer).collect();
        self.heard.retain(|&peer, at| connected.contains(peer) && now < *at + MESSAGE_LIFETIME);
        let spare = committee.size() - committee.quorum();
        self.heard.len() < spare
            && self.started.elapsed() >= CONNECTING_TIME
            && connected.len() - self.heard.len() > committee.max_faulty()
    }
}
