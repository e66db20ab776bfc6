//! How handovers reach a validator that is in an older epoch (H9).
//!
//! It may have slept through many, and know none of today's keys, and its own key may be unknown
//! to its old peers. So this needs no link. A *greeting* is a short connection to the peer port, in
//! which each side names its newest epoch, and the one that is ahead sends what the other lacks.
//! Handovers are public and prove themselves, so nothing is encrypted and nobody is believed.
//!
//! ```text
//! caller:   'H'  network [32]  epoch u32
//! callee:   epoch u32
//! whoever is ahead, for each handover:   length u32  the certified handover
//! ```

use std::collections::HashSet;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tidewater_protocol::{CertifiedHandover, Digest, Epoch, Epochs, Handover, codec};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::link::PeerLinks;
use crate::listener::HANDSHAKE_TIMEOUT;
use crate::lookups::{Lookups, Owner};
use crate::table::SharedTable;
use crate::{Peer, Rate, Receiver, dialer};

/// A TLS handshake begins with 22 instead.
pub(crate) const FIRST_BYTE: u8 = b'H';
const INTERVAL: Duration = Duration::from_millis(200);
/// Between two comparisons by a validator that is no member.
const COMPARING_INTERVAL: Duration = Duration::from_millis(500);
/// For so long it doubts its handovers after a start, or after a member has lacked one. Recovery
/// without it takes longer (S11), so it doubts them before there can be a rival.
const DOUBT: Duration = Duration::from_secs(3);
/// Of the peers that say they are ahead. Some may be lying.
const AHEAD_AT_ONCE: usize = 2;
const MAX_HANDOVER_BYTES: u32 = 1 << 20;
/// What one stranger may have us send. A chain too long for one greeting goes on in the next.
const SENDING_RATE: Rate = Rate { bytes_per_second: 2 << 20, burst_bytes: 0 };

pub(crate) struct Greeter {
    network: [u8; 32],
    table: SharedTable,
    receiver: Arc<dyn Receiver>,
    /// At least those of the roster.
    epochs: Mutex<Epochs>,
    rosters_epochs: Mutex<Epochs>,
    /// The hash of a handover that is known to be true.
    pin: Mutex<Option<Digest>>,
    /// The addresses whose greetings are being answered. Each gets one at a time.
    callers: Mutex<HashSet<IpAddr>>,
    lookups: Lookups,
    /// Whether a member has shown that an accepted loss has undone one of our handovers (H11).
    pub(crate) is_undone: AtomicBool,
    /// Until when it doubts them, unless a member shows it the newest.
    pub(crate) doubted_until: Mutex<Instant>,
}

impl Greeter {
    pub(crate) fn new(
        network: [u8; 32],
        table: SharedTable,
        receiver: Arc<dyn Receiver>,
        epochs: Epochs,
    ) -> Self {
        let (callers, lookups, pin, is_undone) = Default::default();
        let (rosters_epochs, epochs) = (Mutex::new(epochs.clone()), Mutex::new(epochs));
        let doubted_until = Mutex::new(Instant::now() + DOUBT);
        Self {
            network,
            table,
            receiver,
            epochs,
            rosters_epochs,
            pin,
            callers,
            lookups,
            is_undone,
            doubted_until,
        }
    }

    /// What greetings have brought so far may be forged, unless it leads to `handover`.
    pub(crate) fn pin(&self, handover: Digest) {
        let mut epochs = self.epochs.lock();
        *self.pin.lock() = Some(handover);
        if !epochs.includes(handover) {
            *epochs = self.rosters_epochs.lock().clone();
        }
    }

    fn leads_to_pin(&self, epochs: &Epochs) -> bool {
        self.pin.lock().is_none_or(|pin| epochs.includes(pin))
    }

    pub(crate) fn learn(&self, epochs: Epochs) {
        *self.rosters_epochs.lock() = epochs.clone();
        self.adopt(epochs);
    }

    fn adopt(&self, epochs: Epochs) {
        let mut known = self.epochs.lock();
        if epochs.newest().epoch() > known.newest().epoch() {
            *known = epochs;
        }
    }

    fn newest(&self) -> Epoch {
        self.epochs.lock().newest().epoch()
    }

    /// Greets, for ever, those whose epoch is or may be another than ours.
    pub(crate) async fn run(self: Arc<Self>, seeds: Vec<String>) {
        tokio::spawn(self.clone().compare_with_members());
        loop {
            sleep(INTERVAL).await;
            self.report();
            for (owner, address) in self.choose(&seeds) {
                let greeter = self.clone();
                tokio::spawn(async move {
                    // A peer that is down is reported by its dialler.
                    _ = timeout(HANDSHAKE_TIMEOUT, greeter.greet(owner, &address)).await;
                });
            }
        }
    }

    /// No member answers a former one, which has thus no witnesses for its handovers. But any caller may
    /// greet as if it lacked one, and see whether the members have another.
    async fn compare_with_members(self: Arc<Self>) {
        loop {
            sleep(COMPARING_INTERVAL).await;
            let choose = || {
                let (ours, table, random) = (self.newest().0, self.table.read(), &mut rand::rng());
                let others = table.members().filter(|_| table.me.as_usize() >= table.member_count);
                let peer = table.get(others.choose(random)?.0)?.peer.read();
                // Any may be the first that was undone, but the newest is the likeliest.
                let before =
                    if rand::random() { (0..ours).choose(random) } else { ours.checked_sub(1) };
                Some((Owner::of(&peer, false), peer.address.clone(), Epoch(before?)))
            };
            if let Some((owner, address, before)) = choose() {
                let greeter = self.clone();
                tokio::spawn(async move {
                    _ = timeout(HANDSHAKE_TIMEOUT, greeter.compare(owner, &address, before)).await;
                });
            }
        }
    }

    async fn compare(&self, owner: Owner, address: &str, before: Epoch) -> io::Result<()> {
        let (mut socket, theirs) = self.call(owner, address, before).await?;
        let known = self.epochs.lock().clone();
        let ours = known.newest().epoch();
        if theirs < ours {
            *self.doubted_until.lock() = Instant::now() + DOUBT;
        }
        let Some(own) = known.handovers_after(before).first().filter(|_| theirs > before) else {
            return Ok(());
        };
        let shown: CertifiedHandover =
            codec::decode(&read_handover(&mut socket).await?).map_err(io::Error::other)?;
        if shown.statement == own.statement && shown.statement.epoch == ours {
            *self.doubted_until.lock() = Instant::now();
        }
        let rank = |it: &Handover| (it.configuration.accepted_losses(), it.last.timestamp);
        if rank(&shown.statement) > rank(&own.statement)
            && let Some(signers) = known.committee(before)
            && Epochs::new(signers).extend(shown).is_ok()
            && !self.is_undone.swap(true, Relaxed)
        {
            tracing::error!("an accepted loss has undone this validator's handovers; wipe it");
        }
        Ok(())
    }

    /// Both sides try, since a firewall may let only one of them dial.
    fn choose(&self, seeds: &[String]) -> Vec<(Owner, String)> {
        let (ours, table, random) = (self.newest(), self.table.read(), &mut rand::rng());
        let peers = |is_wanted: fn(&PeerLinks, Epoch) -> bool| {
            table.all().filter(move |it| is_wanted(&it.links, ours)).map(|it| &it.peer)
        };
        let ahead = peers(|peer, ours| peer.epoch() > Some(ours));
        let mut chosen = ahead.sample(random, AHEAD_AT_ONCE);
        // A peer that is connected may say nothing, as a guest does in a former version.
        let behind_or_unknown = peers(|peer, ours| peer.epoch().is_none_or(|it| it < ours));
        chosen.extend(behind_or_unknown.choose(random));
        let is_alone = peers(|peer, _| peer.is_connected()).next().is_none();
        let seed = seeds.iter().filter(|_| is_alone).choose(random);
        let mut addresses = Vec::from_iter(seed.map(|it| (Owner::Seed(it.clone()), it.clone())));
        for peer in chosen.into_iter().map(|it| it.read()) {
            addresses.push((Owner::of(&peer, false), peer.address.clone()));
            let former = peer.former_addresses.iter().choose(random);
            addresses.extend(former.map(|it| (Owner::of(&peer, true), it.clone())));
        }
        addresses
    }

    fn report(&self) {
        let (epochs, running) = (self.epochs.lock().clone(), self.table.read().epoch);
        if epochs.newest().epoch() > running {
            self.receiver.on_epochs(epochs);
        }
    }

    async fn greet(&self, owner: Owner, address: &str) -> io::Result<()> {
        let ours = self.newest();
        let (socket, theirs) = self.call(owner, address, ours).await?;
        self.exchange(socket, Some(address), ours, theirs).await
    }

    /// Returns the callee's epoch too.
    async fn call(
        &self,
        owner: Owner,
        address: &str,
        ours: Epoch,
    ) -> io::Result<(TcpStream, Epoch)> {
        let mut socket = dialer::connect(self.lookups.find(owner, address).await?).await?;
        socket.write_all(&codec::encode(&(FIRST_BYTE, self.network, ours))).await?;
        let theirs = Epoch(socket.read_u32_le().await?);
        Ok((socket, theirs))
    }

    pub(crate) async fn answer(&self, mut socket: TcpStream, caller: IpAddr) -> io::Result<()> {
        let mut opening = [0; 33];
        socket.read_exact(&mut opening).await?;
        let (theirs, ours) = (Epoch(socket.read_u32_le().await?), self.newest());
        if opening[1..] != self.network {
            return Err(io::Error::other("the greeting is from another network"));
        }
        socket.set_nodelay(true)?;
        socket.write_u32_le(ours.0).await?;
        if ours == theirs || !self.callers.lock().insert(caller) {
            return Ok(());
        }
        let _turn = Turn { greeter: self, caller };
        self.exchange(socket, None, ours, theirs).await
    }

    /// A handover that has been undone still verifies, and a caller does not say who it is (H11).
    fn takes_handover_after(&self, known: &Epochs, dialled: Option<&str>) -> bool {
        let table = self.table.read();
        // A pin further on shows that the epoch of that loss has ended, and how.
        if table.halts_at.is_some_and(|it| known.includes(it)) && self.leads_to_pin(known) {
            return false;
        }
        let is_at = |peer: &Peer| {
            peer.former_addresses.iter().chain([&peer.address]).any(|it| Some(&**it) == dialled)
        };
        let remaining = table.members().filter(|(index, _)| !table.left_out.contains(*index));
        table.left_out.is_empty()
            || remaining.filter_map(|(index, _)| table.get(index)).any(|it| is_at(&it.peer.read()))
    }

    async fn exchange(
        &self,
        mut socket: TcpStream,
        dialled: Option<&str>,
        ours: Epoch,
        theirs: Epoch,
    ) -> io::Result<()> {
        let lacking = self.epochs.lock().handovers_after(theirs).to_vec();
        for handover in lacking.iter().filter(|it| it.statement.epoch <= ours) {
            let bytes = codec::encode(&codec::encode(handover));
            socket.write_all(&bytes).await?;
            sleep(SENDING_RATE.time_for(bytes.len() as u64)).await;
        }
        // Short of the pin, each greeting has a chain of its own, so a forged one keeps no other out.
        let known = self.epochs.lock().clone();
        let mut apart = (!self.leads_to_pin(&known)).then(|| Mutex::new(known));
        for epoch in (ours.0..theirs.0).map(|before| Epoch(before).next()) {
            self.receive(&mut socket, dialled, epoch, apart.as_ref()).await?;
            if let Some(pinned) = apart.take_if(|it| self.leads_to_pin(it.get_mut())) {
                self.adopt(pinned.into_inner());
            }
        }
        self.report();
        Ok(())
    }

    async fn receive(
        &self,
        socket: &mut TcpStream,
        dialled: Option<&str>,
        epoch: Epoch,
        apart: Option<&Mutex<Epochs>>,
    ) -> io::Result<()> {
        let bytes = read_handover(socket).await?;
        let mut epochs = apart.unwrap_or(&self.epochs).lock();
        if apart.is_none() && !self.leads_to_pin(&epochs) {
            return Err(io::Error::other("a handover was pinned meanwhile"));
        }
        // Another greeting may have brought it meanwhile.
        if epoch > epochs.newest().epoch() {
            if !self.takes_handover_after(&epochs, dialled) {
                return Err(io::Error::other("the handover may be one that was undone"));
            }
            let handover: CertifiedHandover = codec::decode(&bytes).map_err(io::Error::other)?;
            // Its signatures do not name the handover before it, which may be one that was lost.
            let newest = epochs.handovers_after(Epoch(0)).last();
            if newest
                .is_some_and(|it| handover.statement.last.timestamp < it.statement.last.timestamp)
            {
                return Err(io::Error::other("the handover ends its epoch before that began"));
            }
            let losses = epochs.newest().configuration().accepted_losses();
            if handover.statement.configuration.accepted_losses() < losses {
                return Err(io::Error::other("the handover is from before an accepted loss"));
            }
            epochs.extend(handover).map_err(io::Error::other)?;
        }
        Ok(())
    }
}

async fn read_handover(socket: &mut TcpStream) -> io::Result<Vec<u8>> {
    let size_bytes = socket.read_u32_le().await?.min(MAX_HANDOVER_BYTES);
    let mut bytes = Vec::new();
    socket.take(size_bytes.into()).read_to_end(&mut bytes).await?;
    Ok(bytes)
}

/// Frees the caller's address, however its greeting ends.
struct Turn<'a> {
    greeter: &'a Greeter,
    caller: IpAddr,
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.greeter.callers.lock().remove(&self.caller);
    }
}
