//! The way in: each frame is paid for with credit before it is read.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_protocol::{Epoch, Epochs, Lane, RateLimiter, ValidatorIndex};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::LaneLimits;

/// What the smallest frame is charged, which turns the bound on bytes into one on frames too.
const MIN_CHARGE_BYTES: usize = 4096;
/// What it counts as toward the rate, for the same reason.
const MIN_RATED_BYTES: usize = 256;
/// The most that a peer may send beyond its rate because we asked, so that unanswered requests do
/// not add up for ever.
const MAX_INVITED_BYTES: usize = 256 << 20;
/// How many frames of the repair lane that are larger than a peer's whole allowance are delivered
/// at once, from all peers together. They can decode to several times their size.
pub const MAX_OUTSIZE_REPAIRS: usize = 4;
/// A guest only asks. Its larger frames, and all on other lanes than control, are dropped as they come.
pub const MAX_GUEST_FRAME_BYTES: usize = 64 << 10;

/// Takes what the links receive. It is called on the lanes' threads and must not block.
pub trait Receiver: Send + Sync + 'static {
    /// A frame has arrived.
    fn on_delivery(&self, delivery: Delivery);

    /// These are the first bytes of a frame of which much is still to be read. A
    /// [long mute](crate::Links::mute) would spare the network the rest.
    fn on_opening(&self, epoch: Epoch, from: ValidatorIndex, lane: Lane, opening: &[u8]);

    /// Called once on each of a lane's threads, as it starts.
    fn on_thread_start(&self, _lane: Lane) {}

    /// A lane's threads have delivered all that they have for now. To wake another thread here, and
    /// not for each delivery, is much cheaper.
    fn on_idle(&self, lane: Lane);

    /// All lanes to `peer` are up, after at least one was not, or it has just been heard in our
    /// epoch. Frames may have been lost.
    fn on_connected(&self, peer: ValidatorIndex);

    /// Verified handovers lead beyond the roster's epoch. This is repeated until a new roster is set.
    fn on_epochs(&self, epochs: Epochs);
}

/// One frame from an authenticated peer.
#[derive(Debug)]
pub struct Delivery {
    /// The epoch that it was sent in, and whose index `from` is. It may have ended since.
    pub epoch: Epoch,
    /// Who sent it.
    pub from: ValidatorIndex,
    /// The lane it came on.
    pub lane: Lane,
    /// The message, without the frame's header.
    pub bytes: Bytes,
    /// To be kept until the work that the message causes is done.
    pub credit: Credit,
}

/// A share of one peer's allowance on one lane. Dropping it lets more of its frames be read.
#[derive(Debug)]
pub struct Credit {
    _permit: OwnedSemaphorePermit,
    /// One of [`MAX_OUTSIZE_REPAIRS`]. It is taken only once the frame has arrived, so no peer can
    /// keep it by sending slowly.
    pub(crate) outsize_place: Option<OwnedSemaphorePermit>,
    rate: Arc<Mutex<RateLimiter<Instant>>>,
}

impl Credit {
    /// Counts so many more bytes towards the peer's rate, for a frame that was slow to read.
    pub fn surcharge(&self, size_bytes: usize) {
        if size_bytes > 0 {
            self.rate.lock().spend(Instant::now(), size_bytes as u64);
        }
    }
}

/// One peer's allowance on one lane. It outlives connections, so reconnecting earns nothing.
pub(crate) struct Allowance {
    available: Arc<Semaphore>,
    /// How many permits there are, which never changes. They stand for `limit_bytes`, so a new limit
    /// changes only their price, and no reader waits for more than there are.
    permits: usize,
    limit_bytes: AtomicUsize,
    rate: Arc<Mutex<RateLimiter<Instant>>>,
    /// What we have asked for, and so is read without regard to the rate.
    invited_bytes: Mutex<usize>,
}

impl Allowance {
    pub(crate) fn new(limits: &LaneLimits) -> Self {
        let (permits, rate) = (limits.intake_bytes.min(u32::MAX as usize), limits.intake_rate);
        Self {
            available: Arc::new(Semaphore::new(permits)),
            permits,
            limit_bytes: permits.into(),
            rate: Mutex::new(RateLimiter::new(rate.bytes_per_second, rate.burst())).into(),
            invited_bytes: Mutex::new(0),
        }
    }

    /// Takes the credit for a frame if it may be read right away.
    pub(crate) fn try_take(&self, size_bytes: usize) -> Option<Credit> {
        let now = Instant::now();
        if !self.delay(now).is_zero() {
            return None;
        }
        let permit = self.available.clone().try_acquire_many_owned(self.charge(size_bytes)).ok()?;
        Some(self.grant(permit, size_bytes, now))
    }

    pub(crate) async fn take(&self, size_bytes: usize) -> Credit {
        let delay = self.delay(Instant::now());
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        let permit = self.available.clone().acquire_many_owned(self.charge(size_bytes)).await;
        self.grant(permit.expect("the semaphore is never closed"), size_bytes, Instant::now())
    }

    /// Runs up a debt that takes `time` to pay off.
    pub(crate) fn suspend(&self, time: Duration) {
        self.rate.lock().empty(Instant::now() + time);
    }

    pub(crate) fn invite(&self, size_bytes: usize) {
        let mut invited_bytes = self.invited_bytes.lock();
        *invited_bytes = invited_bytes.saturating_add(size_bytes).min(MAX_INVITED_BYTES);
    }

    pub(crate) fn is_outsize(&self, size_bytes: usize) -> bool {
        size_bytes > self.limit_bytes.load(Relaxed)
    }

    pub(crate) fn taken_bytes(&self) -> usize {
        let taken = self.permits - self.available.available_permits();
        taken * self.limit_bytes.load(Relaxed) / self.permits
    }

    fn delay(&self, now: Instant) -> Duration {
        self.rate.lock().debt(now)
    }

    pub(crate) fn set_limits(&self, limits: &LaneLimits) {
        self.rate.lock().set_rate(limits.intake_rate.bytes_per_second, limits.intake_rate.burst());
        self.limit_bytes.store(limits.intake_bytes.min(u32::MAX as usize), Relaxed);
    }

    fn grant(&self, permit: OwnedSemaphorePermit, size_bytes: usize, now: Instant) -> Credit {
        let mut invited_bytes = self.invited_bytes.lock();
        let rated_bytes = size_bytes.max(MIN_RATED_BYTES);
        let free_bytes = rated_bytes.min(*invited_bytes);
        *invited_bytes -= free_bytes;
        self.rate.lock().spend(now, (rated_bytes - free_bytes) as u64);
        Credit { _permit: permit, outsize_place: None, rate: self.rate.clone() }
    }

    fn charge(&self, size_bytes: usize) -> u32 {
        let limit_bytes = self.limit_bytes.load(Relaxed);
        let charged_bytes = size_bytes.max(MIN_CHARGE_BYTES).min(limit_bytes);
        (charged_bytes * self.permits).div_ceil(limit_bytes) as u32
    }
}
