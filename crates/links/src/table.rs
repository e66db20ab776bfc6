//! The peers of the current roster, each with the tasks that keep it connected.

use std::sync::Arc;

use parking_lot::RwLock;
use tidewater_protocol::{Digest, Epoch, Lane, SignerSet, ValidatorIndex};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::task::AbortHandle;

use crate::dialer::Dialer;
use crate::link::{PeerLinks, Terms};
use crate::lookups::Lookups;
use crate::socket::Stream;
use crate::tls::{Acceptor, Identity};
use crate::{Peer, Receiver, Roster, StartError, listener};

pub(crate) type SharedTable = Arc<RwLock<Table>>;

pub(crate) struct Table {
    pub(crate) epoch: Epoch,
    pub(crate) me: ValidatorIndex,
    pub(crate) member_count: usize,
    pub(crate) acceptor: Arc<Acceptor>,
    pub(crate) quorum: usize,
    pub(crate) left_out: SignerSet,
    pub(crate) halts_at: Option<Digest>,
    pub(crate) own: Peer,
    pub(crate) secret_key: [u8; 32],
    /// By index. Our own place is empty.
    entries: Vec<Option<Arc<PeerSlot>>>,
}

/// Dropping it closes its connections.
pub(crate) struct PeerSlot {
    /// Shared with its diallers, since its addresses can change while it stays connected.
    pub(crate) peer: Arc<RwLock<Peer>>,
    pub(crate) links: Arc<PeerLinks>,
    /// Where the listener puts each lane's new connections.
    pub(crate) inlets: Vec<mpsc::Sender<Stream>>,
    tasks: Vec<AbortHandle>,
}

impl Drop for PeerSlot {
    fn drop(&mut self) {
        self.tasks.iter().for_each(AbortHandle::abort);
    }
}

impl Table {
    pub(crate) fn get(&self, index: ValidatorIndex) -> Option<&PeerSlot> {
        self.entries.get(index.as_usize())?.as_deref()
    }

    /// Members and guests.
    pub(crate) fn all(&self) -> impl Iterator<Item = &PeerSlot> {
        self.entries.iter().flatten().map(|entry| &**entry)
    }

    /// Every validator starts with the one after itself, so that none is always served last.
    pub(crate) fn members(&self) -> impl Iterator<Item = (ValidatorIndex, &PeerLinks)> {
        let count = self.member_count;
        let indices = (1..=count).map(move |step| (self.me.as_usize() + step) % count);
        let indices = indices.map(|index| ValidatorIndex(index as u16));
        indices.filter_map(|index| Some((index, &*self.get(index)?.links)))
    }

    /// The peers that dial us.
    pub(crate) fn callers(&self) -> impl Iterator<Item = &PeerSlot> {
        self.all().filter(|entry| entry.links.terms.borrow().is_caller)
    }

    /// A peer that can stay as it is. One that is not connected starts afresh in a new epoch, since
    /// its dialler has long been backing off, and the peer may just now have taken up its key.
    fn staying(&self, peer: &Peer, epoch: Epoch) -> Option<Arc<PeerSlot>> {
        let is_same = |it: &&Arc<PeerSlot>| {
            it.peer.read().public_key == peer.public_key
                && (epoch == self.epoch || it.links.is_connected())
        };
        self.entries.iter().flatten().find(is_same).cloned()
    }

    /// A connected member whose key `roster` retires. It is heard again once it [proves](crate::rekeying)
    /// the key of `peer`.
    fn changing_keys(&self, peer: &Peer, roster: &Roster) -> Option<Arc<PeerSlot>> {
        let mut members = self.entries.iter().take(self.member_count).flatten();
        let entry = members.find(|it| it.peer.read().name == peer.name)?;
        let is_retired =
            roster.peers.iter().all(|it| it.public_key != entry.peer.read().public_key);
        (is_retired && entry.links.is_connected()).then(|| entry.clone())
    }
}

/// Makes tables, and starts the tasks of their new peers.
pub(crate) struct TableMaker {
    pub(crate) network: [u8; 32],
    pub(crate) receiver: Arc<dyn Receiver>,
    pub(crate) outsize_places: Arc<Semaphore>,
    pub(crate) congestion_control: Option<String>,
    /// See [`crate::incumbent`].
    pub(crate) process: u64,
    /// See [`crate::stray`].
    pub(crate) is_yielding: watch::Sender<bool>,
    /// Each lane's threads, in the order of `Lane::ALL`.
    pub(crate) lanes: [Vec<Handle>; 3],
    /// In the same order.
    pub(crate) lookups: [Lookups; 3],
}

impl TableMaker {
    pub(crate) fn make(&self, roster: &Roster, old: Option<&Table>) -> Result<Table, StartError> {
        let identity = Arc::new(Identity::new(self.network, &roster.secret_key)?);
        let own = roster.peers.get(roster.me.as_usize());
        let own =
            own.filter(|it| identity.has_public_key(&it.public_key)).ok_or(StartError::WrongKey)?;
        let is_caller =
            |peer: &Peer| (peer.seniority, peer.public_key) < (own.seniority, own.public_key);
        let callers = roster.peers.iter().filter(|peer| is_caller(peer));
        let acceptor = Arc::new(identity.acceptor(callers.map(|peer| peer.public_key))?);

        let committee = roster.epochs.newest();
        let (epoch, mut entries) = (committee.epoch(), Vec::new());
        for (index, peer) in (0..).map(ValidatorIndex).zip(&roster.peers) {
            let (peers_key, is_caller) = (peer.public_key, is_caller(peer));
            let terms = Terms { epoch, own: identity.clone(), peers_key, is_caller };
            let kept = old.and_then(|old| {
                let rekeyed =
                    || old.changing_keys(peer, roster).filter(|_| committee.contains(index));
                old.staying(peer, epoch).or_else(rekeyed)
            });
            entries.push(match kept {
                _ if index == roster.me => None,
                Some(entry) => {
                    entry.links.reseat(terms, index, roster.limits);
                    *entry.peer.write() = peer.clone();
                    Some(entry)
                }
                None => {
                    let (to, places) = (self.receiver.clone(), self.outsize_places.clone());
                    Some(
                        self.connect(peer, PeerLinks::new(terms, index, roster.limits, to, places)),
                    )
                }
            });
        }
        for entry in entries.iter().flatten() {
            entry.links.set_guest(!committee.contains(entry.links.id()));
        }
        let (member_count, quorum) = (committee.size(), committee.quorum());
        let Roster { me, secret_key, .. } = *roster;
        Ok(Table {
            epoch,
            me,
            member_count,
            acceptor,
            quorum,
            left_out: roster.left_out.clone(),
            halts_at: roster.halts_at,
            own: own.clone(),
            secret_key,
            entries,
        })
    }

    fn connect(&self, peer: &Peer, links: PeerLinks) -> Arc<PeerSlot> {
        let (peer, links) = (Arc::new(RwLock::new(peer.clone())), Arc::new(links));
        let mut entry = PeerSlot { peer, links, inlets: Vec::new(), tasks: Vec::new() };
        for (lane, threads) in Lane::ALL.into_iter().zip(&self.lanes) {
            let runtime = &threads[entry.links.id().as_usize() % threads.len()];
            let dialer = Dialer {
                peer: entry.links.clone(),
                lane,
                listing: entry.peer.clone(),
                lookups: self.lookups[lane as usize].clone(),
                process: self.process,
                is_yielding: self.is_yielding.clone(),
                congestion_control: self.congestion_control.clone(),
            };
            let (inlet, streams) = mpsc::channel(1);
            entry.inlets.push(inlet);
            entry.tasks.push(runtime.spawn(listener::serve(dialer, streams)).abort_handle());
        }
        Arc::new(entry)
    }
}
