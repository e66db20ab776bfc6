//! Carries frames both ways over one authenticated connection, until it ends.

use std::convert::Infallible;
use std::io::{self, IoSlice};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::{BufMut, Bytes};
use parking_lot::Mutex;
use rustls::AlertDescription;
use tidewater_protocol::{Epoch, Lane, ValidatorIndex};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::task::JoinSet;

use crate::frame::{EPOCH_BYTES, HEADER_BYTES, Header};
use crate::heartbeat::Heartbeat;
use crate::link::{Link, PeerLinks, Terms};
use crate::rekeying::{Keys, Proof};
use crate::renewal::Renewal;
use crate::socket::{Controls, Stream};
use crate::{Credit, Delivery, Frame, MAX_GUEST_FRAME_BYTES, spare};

/// A shorter frame is all on its way before anyone could stop it.
const LONG_FRAME_BYTES: usize = 256 << 10;
/// How much of a long frame the receiver is shown ahead of the rest.
const OPENING_BYTES: usize = 128;

/// How long one end of a connection waits for the other to enter an epoch too. It is well within
/// the time after which a silent peer is given up.
const HANDOVER_SKEW: Duration = Duration::from_secs(2);

/// Why a connection ended.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Ended {
    #[error(transparent)]
    Io(io::Error),
    #[error("the peer closed the connection")]
    Closed,
    #[error("the peer announced a frame of {0} bytes, more than the lane allows")]
    Oversized(usize),
    #[error("the peer does not accept this validator's key; it may have been replaced or removed")]
    KeyRefused,
    #[error("the peer left the committee in the middle of a long frame")]
    Left,
    #[error("the peer has a new key, and has not proven it")]
    Unproven,
    #[error("the peer fell silent")]
    Silent,
    #[error("the control lane ended")]
    Reset,
    #[error("the lane was shut, and opens again with a new connection")]
    Reopened,
}

impl From<io::Error> for Ended {
    fn from(error: io::Error) -> Self {
        match error.get_ref().and_then(|cause| cause.downcast_ref()) {
            Some(rustls::Error::AlertReceived(AlertDescription::UnknownCA)) => Self::KeyRefused,
            _ if error.kind() == io::ErrorKind::UnexpectedEof => Self::Closed,
            _ => Self::Io(error),
        }
    }
}

type Ending = Result<Infallible, Ended>;

struct Connection {
    peer: Arc<PeerLinks>,
    lane: Lane,
    heartbeat: Heartbeat,
    controls: Controls,
    keys: Keys,
    /// Only on live lanes with BBR.
    renewal: Option<Mutex<Renewal>>,
}

/// Runs `stream` as the connection of `lane` to `peer`. Dropping the future closes it.
pub(crate) async fn carry(peer: &Arc<PeerLinks>, lane: Lane, stream: Stream) {
    let keys = Keys::of(&stream, peer.terms.borrow().own.clone());
    let (controls, keys) = match keys.and_then(|keys| Ok((Controls::of(&stream)?, keys))) {
        Ok(both) => both,
        Err(error) => return tracing::warn!(peer = %peer.id(), %error, "cannot keep a connection"),
    };
    // Repair wants all that its path can carry, and nobody's vote waits for it.
    let is_renewed = lane != Lane::Repair && controls.has_bbr();
    let renewal = is_renewed.then(|| Mutex::new(Renewal::new(Instant::now())));
    let heartbeat = Heartbeat::new();
    let connection =
        Arc::new(Connection { peer: peer.clone(), lane, heartbeat, controls, keys, renewal });
    let (reader, writer) = tokio::io::split(stream);
    let reset = peer.reset.notified();
    let _up = peer.mark_up(lane);
    let reason = tokio::select! {
        Err(reason) = connection.read_until_shut(reader) => reason,
        Err(reason) = apart(connection.clone().write(writer)) => reason,
        () = reset => Ended::Reset,
        reason = connection.until_unproven() => reason,
        reason = connection.until_silent() => reason,
    };
    if lane == Lane::Control {
        tracing::info!(peer = %peer.id(), %reason, "disconnected");
    } else {
        tracing::debug!(peer = %peer.id(), ?lane, %reason, "lane closed");
    }
}

/// Runs one direction in a task of its own, which is never polled again once this future is dropped.
/// A frame then wakes only that, and not the dozen futures that watch over its connection.
async fn apart(direction: impl Future<Output = Ending> + Send + 'static) -> Ending {
    match JoinSet::from_iter([direction]).join_next().await.expect("it has a task") {
        Ok(ending) => ending,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        Err(_) => Err(Ended::Closed),
    }
}

impl Connection {
    fn link(&self) -> &Link {
        self.peer.lane(self.lane)
    }

    async fn read(self: Arc<Self>, mut reader: ReadHalf<Stream>) -> Ending {
        let mut awaited = Epoch(0);
        loop {
            let mut header = [0; HEADER_BYTES];
            reader.read_exact(&mut header).await?;
            self.heartbeat.on_heard();
            self.link().counters.received_bytes.fetch_add(HEADER_BYTES as u64, Relaxed);
            match Header::from(header) {
                Header::Ping => self.on_ping().await,
                Header::Pong => self.on_pong().await?,
                Header::Proof => {
                    let mut proof: Proof = [0; _];
                    self.take_credit(proof.len()).await;
                    reader.read_exact(&mut proof).await?;
                    self.keys.on_proof(proof);
                }
                Header::Message { size_bytes } => {
                    self.deliver(&mut reader, size_bytes, &mut awaited).await?
                }
            }
            // One read from the socket can hold thousands of frames; other peers get their turns.
            tokio::task::coop::consume_budget().await;
        }
    }

    /// Not reading would still let a flooder fill the kernel's buffer, megabytes for each
    /// connection, at the cost of everyone who shares a link with either of us.
    async fn read_until_shut(self: &Arc<Self>, reader: ReadHalf<Stream>) -> Ending {
        let mut shut_until = self.link().shut_until.subscribe();
        let until = tokio::select! {
            biased;
            until = shut_until.wait_for(|&until| until > Instant::now()) => until.map(|it| *it),
            Err(reason) = apart(self.clone().read(reader)) => return Err(reason),
        };
        self.controls.close_receive_window()?;
        tokio::time::sleep_until(until.expect("the link outlives its connections").into()).await;
        Err(Ended::Reopened)
    }

    /// Otherwise the holder of a retired key could keep its connection by keeping silent.
    async fn until_unproven(&self) -> Ended {
        let mut terms = self.peer.terms.subscribe();
        loop {
            let key = terms.borrow_and_update().peers_key;
            if !self.keys.has_shown(&key) {
                tokio::time::sleep(HANDOVER_SKEW).await;
                if !self.keys.has_shown(&key) {
                    return Ended::Unproven;
                }
            }
            terms.changed().await.expect("the link outlives its connections");
        }
    }

    /// H3: members enter an epoch within moments of each other, and what the first send must not be
    /// lost. A peer that says so too early holds up only itself, once in each epoch.
    async fn await_epoch(&self, epoch: Epoch, awaited: &mut Epoch) {
        if epoch == self.peer.terms.borrow().epoch.next()
            && std::mem::replace(awaited, epoch) != epoch
        {
            self.peer.on_heard_in(epoch);
            let mut terms = self.peer.terms.subscribe();
            let entered = async { _ = terms.wait_for(|it| it.epoch >= epoch).await };
            _ = tokio::time::timeout(HANDOVER_SKEW, entered).await;
        }
    }

    /// The peer's index, if a frame of `epoch` is to be delivered.
    fn sender_in(&self, epoch: Epoch) -> Result<Option<ValidatorIndex>, Ended> {
        let sender = self.peer.on_heard_in(epoch);
        let Terms { epoch: ours, peers_key, .. } = *self.peer.terms.borrow();
        match sender.filter(|_| epoch == ours) {
            Some(_) if !self.keys.has_shown(&peers_key) => Err(Ended::Unproven),
            sender => Ok(sender),
        }
    }

    async fn until_silent(&self) -> Ended {
        if self.lane != Lane::Control {
            match self.heartbeat.keep_alive(&self.link().outbox).await {}
        }
        self.heartbeat.until_dead(&self.link().outbox).await;
        self.peer.reset.notify_waiters();
        Ended::Silent
    }

    /// Pings and pongs count toward the rate, or they would be a way to flood.
    async fn on_ping(&self) {
        self.take_credit(0).await;
        self.link().outbox.push(&Frame::PONG);
    }

    async fn on_pong(&self) -> io::Result<()> {
        self.take_credit(0).await;
        let Some(round_trip) = self.heartbeat.on_pong() else { return Ok(()) };
        if self.lane == Lane::Control {
            *self.peer.round_trip.lock() = Some(round_trip);
        }
        match &self.renewal {
            Some(it) if it.lock().on_pong(Instant::now(), round_trip) => self.controls.renew_bbr(),
            _ => Ok(()),
        }
    }

    async fn deliver(
        &self,
        reader: &mut (impl AsyncRead + Unpin),
        size_bytes: usize,
        awaited: &mut Epoch,
    ) -> Result<(), Ended> {
        if size_bytes > self.link().frame_limit_bytes {
            return Err(Ended::Oversized(size_bytes));
        }
        let mut credit = self.take_credit(size_bytes).await;
        let epoch = Epoch(reader.read_u32_le().await?);
        self.await_epoch(epoch, awaited).await;
        let sender = self.sender_in(epoch)?.map(|index| (epoch, index));
        let bytes = self.read_if_wanted(reader, sender, size_bytes).await?;
        self.link().counters.received_bytes.fetch_add((EPOCH_BYTES + size_bytes) as u64, Relaxed);
        if let Some(((epoch, from), bytes)) = sender.zip(bytes) {
            if self.lane == Lane::Repair && self.link().allowance.is_outsize(size_bytes) {
                credit.outsize_place = self.peer.outsize_places.clone().acquire_owned().await.ok();
            }
            let delivery = Delivery { epoch, from, lane: self.lane, bytes, credit };
            self.peer.receiver.on_delivery(delivery);
        }
        Ok(())
    }

    /// A guest can make us hold only short requests, so that there is memory for many (H6).
    async fn read_if_wanted(
        &self,
        reader: &mut (impl AsyncRead + Unpin),
        sender: Option<(Epoch, ValidatorIndex)>,
        size_bytes: usize,
    ) -> Result<Option<Bytes>, Ended> {
        let is_short = size_bytes <= MAX_GUEST_FRAME_BYTES;
        if !(is_short && self.lane == Lane::Control) && *self.peer.is_guest.borrow() {
            tokio::io::copy(&mut reader.take(size_bytes as u64), &mut tokio::io::sink()).await?;
            return Ok(None);
        }
        let left = async { _ = self.peer.is_guest.subscribe().wait_for(|&is| is).await };
        tokio::select! {
            biased;
            bytes = self.read_message(reader, sender, size_bytes) => Ok(Some(bytes?)),
            () = left, if !is_short => Err(Ended::Left),
        }
    }

    async fn take_credit(&self, size_bytes: usize) -> Credit {
        if let Some(credit) = self.link().allowance.try_take(size_bytes) {
            return credit;
        }
        let since = Instant::now();
        self.heartbeat.set_throttled(true);
        let credit = self.link().allowance.take(size_bytes).await;
        self.heartbeat.set_throttled(false);
        self.link().counters.throttled_us.fetch_add(since.elapsed().as_micros() as u64, Relaxed);
        credit
    }

    async fn read_message(
        &self,
        reader: &mut (impl AsyncRead + Unpin),
        sender: Option<(Epoch, ValidatorIndex)>,
        size_bytes: usize,
    ) -> io::Result<Bytes> {
        let mut message = spare::take(size_bytes).limit(size_bytes);
        let mut opener = sender.filter(|_| size_bytes >= LONG_FRAME_BYTES);
        while message.has_remaining_mut() {
            if reader.read_buf(&mut message).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            self.heartbeat.on_heard();
            if let Some(opening) = message.get_ref().get(..OPENING_BYTES)
                && let Some((epoch, from)) = opener.take()
            {
                self.peer.receiver.on_opening(epoch, from, self.lane, opening);
            }
        }
        Ok(spare::lend(message.into_inner()))
    }

    async fn write(self: Arc<Self>, mut writer: WriteHalf<Stream>) -> Ending {
        let mut frames = Vec::new();
        loop {
            self.link().outbox.take(&mut frames).await;
            if let Some(renewal) = &self.renewal
                && frames.iter().any(|frame| frame.message_bytes() > 0)
                && let now = Instant::now()
                && renewal.lock().wants_ping(now)
                && self.heartbeat.begin_ping(now)
            {
                frames.insert(0, Frame::PING);
            }
            if let Some(proof) = self.keys.show(&self.peer.terms.borrow().own) {
                frames.insert(0, proof);
            }
            write_together(&mut writer, &frames).await?;
            let size_bytes: usize = frames.drain(..).map(|frame| frame.size_bytes()).sum();
            self.link().counters.sent_bytes.fetch_add(size_bytes as u64, Relaxed);
            // A thread that was woken to send has not looked at its sockets. This makes it look
            // before it rests, or steady sending would hold receiving up.
            tokio::task::yield_now().await;
        }
    }
}

/// Frames that waited together share TLS records and a system call.
async fn write_together(
    writer: &mut (impl AsyncWrite + Unpin),
    frames: &[Frame],
) -> io::Result<()> {
    let mut slices: Vec<_> = frames.iter().map(|frame| IoSlice::new(frame.as_bytes())).collect();
    let mut unwritten = slices.as_mut_slice();
    while !unwritten.is_empty() {
        match writer.write_vectored(unwritten).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            written_bytes => IoSlice::advance_slices(&mut unwritten, written_bytes),
        }
    }
    writer.flush().await
}
