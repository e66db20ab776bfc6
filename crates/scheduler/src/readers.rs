//! Where clients' reads wait for their turns.
//!
//! A read may block, so it runs on a thread of its client's, and only begins by a turn. A low
//! priority would not do: a thread that starves may hold a lock that execution needs.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, oneshot};

use crate::lines::{Grant, Lines, SLICE};
use crate::{Party, Stage};

struct Waiter {
    sender: oneshot::Sender<Turn>,
    /// Its CPU time, if that is known beforehand.
    price: Option<Duration>,
}

/// Hands out turns. Cheap to clone.
#[derive(Clone)]
pub struct Readers(Arc<Shared>);

struct Shared {
    lines: Mutex<Lines<Waiter>>,
    /// Says that a read has been left waiting.
    waiting: Notify,
}

impl std::fmt::Debug for Readers {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Readers")
    }
}

impl Readers {
    /// For a validator that has so many cores, which may be less than one.
    pub fn new(cores: f64) -> Self {
        Self(Arc::new(Shared { lines: Mutex::new(Lines::new(cores)), waiting: Notify::new() }))
    }

    /// Says how many cores work of a higher rank now holds.
    pub fn set_taken_cores(&self, count: usize) {
        let mut lines = self.0.lines.lock();
        if std::mem::replace(&mut lines.taken_cores, count) > count {
            self.hand_out(lines);
        }
    }

    /// Takes a place in the party's line at once. Dropping the future gives it up.
    pub fn turn(&self, party: Party, stage: Stage) -> impl Future<Output = Turn> + Send + use<> {
        self.line_up(party, stage, None).turn()
    }

    /// The same for a turn that only pays for `cpu`. It ends as it is handed out, since on a busy
    /// machine it takes many times longer to wake its holder.
    pub fn pay(
        &self,
        party: Party,
        stage: Stage,
        cpu: Duration,
    ) -> impl Future<Output = ()> + Send + use<> {
        let place = self.line_up(party, stage, Some(cpu));
        async { drop(place.turn().await) }
    }

    fn line_up(&self, party: Party, stage: Stage, price: Option<Duration>) -> Place {
        let ((sender, receiver), mut lines) = (oneshot::channel(), self.0.lines.lock());
        lines.waiting_of(party, stage).push(party, stage, Waiter { sender, price });
        if self.hand_out(lines) {
            self.0.waiting.notify_one();
        }
        Place { readers: self.clone(), party, stage, receiver: Some(receiver) }
    }

    /// Hands out the turns that only the passing of time makes due. Somebody must run this.
    pub async fn keep_time(&self) -> Infallible {
        loop {
            self.0.waiting.notified().await;
            while self.hand_out(self.0.lines.lock()) {
                tokio::time::sleep(SLICE).await;
            }
        }
    }

    /// Says whether any read still waits.
    fn hand_out(&self, mut lines: MutexGuard<Lines<Waiter>>) -> bool {
        let now = Instant::now();
        while let Some((grant, Waiter { sender, price })) = lines.begin(now) {
            let readers = price.is_none().then(|| self.clone());
            if let Err(mut unwanted) = sender.send(Turn { readers, grant, cpu: Duration::ZERO }) {
                unwanted.readers = None;
                lines.end(now, grant, Duration::ZERO);
            } else if let Some(cpu) = price {
                lines.end(now, grant, cpu);
            }
        }
        !lines.is_empty()
    }
}

/// A place in a line.
struct Place {
    readers: Readers,
    party: Party,
    stage: Stage,
    /// `None` once its turn has come.
    receiver: Option<oneshot::Receiver<Turn>>,
}

impl Place {
    async fn turn(mut self) -> Turn {
        let turn = self.receiver.as_mut().expect("it is polled until its turn").await;
        self.receiver = None;
        turn.expect("a place is given up only by its holder")
    }
}

impl Drop for Place {
    /// Calls that are cancelled must leave nothing behind, however long the line is.
    fn drop(&mut self) {
        let Some(mut receiver) = self.receiver.take() else { return };
        receiver.close();
        let mut lines = self.readers.0.lines.lock();
        lines
            .waiting_of(self.party, self.stage)
            .retain_of(self.party, self.stage, |waiter| !waiter.sender.is_closed());
        // A turn that has just come takes the lock when it is dropped.
        drop(lines);
    }
}

/// Holds a core until it is dropped.
#[derive(Debug)]
pub struct Turn {
    readers: Option<Readers>,
    grant: Grant,
    cpu: Duration,
}

impl Turn {
    /// Ends a turn in which so much CPU time was used.
    pub fn end(mut self, cpu: Duration) {
        self.cpu = cpu;
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        if let Some(readers) = &self.readers {
            let mut lines = readers.0.lines.lock();
            lines.end(Instant::now(), self.grant, self.cpu);
            readers.hand_out(lines);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BANK: Party = Party::Credential(1);
    const HANG: Duration = Duration::from_secs(30);

    /// No core is idle, and the bank's floor is used up for hours.
    async fn exhausted() -> Readers {
        let readers = Readers::new(1.0);
        readers.set_taken_cores(1);
        readers.turn(BANK, Stage::Answer).await.end(Duration::from_secs(1_000));
        readers
    }

    #[tokio::test]
    async fn a_read_above_its_floor_begins_once_a_core_is_idle() {
        let readers = exhausted().await;
        let mut turn = std::pin::pin!(readers.turn(BANK, Stage::Answer));
        assert!(tokio::time::timeout(2 * SLICE, &mut turn).await.is_err());
        readers.set_taken_cores(0);
        assert!(tokio::time::timeout(HANG, turn).await.is_ok());
    }

    #[tokio::test]
    async fn reads_that_are_cancelled_leave_the_line() {
        let readers = exhausted().await;
        (0..100).for_each(|_| drop(readers.turn(BANK, Stage::Answer)));
        assert!(readers.0.lines.lock().is_empty());
    }

    #[tokio::test]
    async fn a_turn_that_nobody_comes_for_holds_up_no_other_for_long() {
        let readers = Readers::new(1.0);
        let _forgotten = readers.turn(BANK, Stage::Answer);
        tokio::select! {
            turn = tokio::time::timeout(HANG, readers.turn(BANK, Stage::Answer)) => assert!(turn.is_ok()),
            never = readers.keep_time() => match never {},
        }
    }
}
