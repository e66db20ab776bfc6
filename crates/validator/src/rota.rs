//! Whom to ask for something that any peer may have (C4).

use std::collections::VecDeque;

use tidewater_protocol::{Committee, Digest, SignerSet, ValidatorIndex};

/// Takes peers in turn, in an order of its own so that validators who lack the
/// same thing ask different peers. After each fruitless attempt it asks more of
/// them at once, so no run of dead or silent peers can hold it up for long.
#[derive(Debug)]
pub(crate) struct Rota {
    peers: VecDeque<ValidatorIndex>,
    /// Asked, and not helpful since. They are passed over while others remain.
    unhelpful: SignerSet,
    width: usize,
}

impl Rota {
    const WIDENING: usize = 3;

    pub fn new(committee: &Committee, me: ValidatorIndex) -> Self {
        let mut peers: Vec<_> = committee.members().filter(|&peer| peer != me).collect();
        peers.sort_by_cached_key(|peer| Digest::of("rota", &(me, peer)));
        Self { peers: peers.into(), unhelpful: SignerSet::default(), width: 1 }
    }

    /// The peers to ask next.
    pub fn next(&mut self) -> Vec<ValidatorIndex> {
        if self.unhelpful.len() + self.width > self.peers.len() {
            self.unhelpful = SignerSet::default();
        }
        let mut chosen = Vec::new();
        for _ in 0..self.peers.len() {
            if chosen.len() < self.width {
                let peer = self.peers[0];
                self.peers.rotate_left(1);
                chosen.extend(self.unhelpful.insert(peer).then_some(peer));
            }
        }
        self.width = (self.width * Self::WIDENING).min(self.peers.len());
        chosen
    }

    /// Notes that a peer supplied something that we lacked.
    pub fn helped(&mut self, peer: ValidatorIndex) {
        self.unhelpful.remove(peer);
        self.narrow();
    }

    /// Goes back to asking one peer at a time.
    pub fn narrow(&mut self) {
        self.width = 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_testkit::TestNetwork;

    #[test]
    fn four_fruitless_attempts_reach_more_peers_than_can_be_faulty() {
        let mut rota = Rota::new(&TestNetwork::new(100).committee, ValidatorIndex(0));
        let asked: SignerSet = (0..4).flat_map(|_| rota.next()).collect();
        assert_eq!(asked.len(), 1 + 3 + 9 + 27);
        assert!(!asked.contains(ValidatorIndex(0)));

        rota.helped(asked.last().unwrap());
        assert!(matches!(rota.next()[..], [fresh] if !asked.contains(fresh)));
    }
}
