//! Whether the others seem to have left this validator out (H11). It then says so, and gives no handover.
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

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reception {
    /// It has only just started.
    Unknown,
    /// Members speak to it, or too few are in reach to tell.
    Usual,
    /// Members are connected, and keep silent.
    Shunned,
}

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

    /// Forgets peers that have fallen silent or whose links are down, and judges by the rest.
    pub(crate) fn reception(
        &mut self,
        now: Uptime,
        committee: &Committee,
        links: &Links,
    ) -> Reception {
        let connected = links.statistics().filter(|(_, link)| link.is_connected());
        let connected: SignerSet = connected.map(|(peer, _)| peer).collect();
        self.heard.retain(|&peer, at| connected.contains(peer) && now < *at + MESSAGE_LIFETIME);
        let spare = committee.size() - committee.quorum();
        if self.heard.len() >= spare {
            Reception::Usual
        } else if self.started.elapsed() < CONNECTING_TIME {
            Reception::Unknown
        } else if connected.len() - self.heard.len() > committee.max_faulty() {
            Reception::Shunned
        } else {
            Reception::Usual
        }
    }
}
