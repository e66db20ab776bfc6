//! One relayed connection.

use std::cell::RefCell;
use std::io;
use std::sync::{Arc, Once};
use std::time::Duration;

use socket2::{SockFilter, SockRef};
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Shared;
use super::route::{Caller, Direction, Route};
use crate::clock;
use crate::layout::{Instance, Service};

/// What may be in flight one way, as with a well-tuned TCP window: 100 MB/s over the longest link.
const WINDOW_BYTES: usize = 16 << 20;
const WINDOW_CHUNKS: usize = 4096;
const CHUNK_BYTES: usize = 256 << 10;

/// How long a call that cannot get through hangs before it fails.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// Carries one connection until either end closes it.
pub(super) async fn connect(shared: Arc<Shared>, caller: TcpStream, route: Route, door: Service) {
    let delay = shared.layout.placement.one_way(route.caller.home(), route.callee);
    let pipe = Pipe { shared, route, delay, called_us: clock::now_us(), held_close: Once::new() };
    // Whatever goes wrong, the right answer is to close both ends.
    let _ = pipe.run(&caller, door).await;
}

struct Pipe {
    shared: Arc<Shared>,
    route: Route,
    delay: Duration,
    called_us: u64,
    held_close: Once,
}

impl Pipe {
    async fn run(&self, caller: &TcpStream, door: Service) -> io::Result<()> {
        self.shared.look_at_clock();
        self.count_hold(&Direction::BOTH, "calls_held");
        timeout(CONNECT_TIMEOUT, self.open(&Direction::BOTH)).await?;
        let target = self.route.target(&self.shared.strikes.borrow());
        let target = target.ok_or(io::ErrorKind::HostUnreachable)?;
        // The round trip of TCP's handshake.
        sleep(2 * self.delay).await;
        let callee = TcpStream::connect(self.shared.layout.address(target, door)).await?;
        caller.set_nodelay(true)?;
        callee.set_nodelay(true)?;
        self.count_twin(target);
        tokio::select! {
            _ = self.pump(caller, &callee, Direction::ToCallee) => {}
            _ = self.pump(&callee, caller, Direction::ToCaller) => {}
            _ = self.follow_strikes([caller, &callee], target) => {}
        }
        // The news that a connection has ended cannot cross a cut either.
        self.note_close();
        self.open(&Direction::BOTH).await;
        Ok(())
    }

    async fn pump(&self, from: &TcpStream, to: &TcpStream, direction: Direction) -> io::Result<()> {
        let window = Semaphore::new(WINDOW_BYTES);
        let (queue, mut in_flight) = mpsc::channel::<(Instant, Vec<u8>)>(WINDOW_CHUNKS);
        let take_in = async {
            let queue = queue;
            while let Some(chunk) = read(from).await {
                let due = Instant::now() + self.delay;
                window.acquire_many(chunk.len() as u32).await.map_err(io::Error::other)?.forget();
                queue.send((due, chunk)).await.map_err(io::Error::other)?;
            }
            // The close may have to wait behind bytes that are held, until the strike is over.
            self.note_close();
            io::Result::Ok(())
        };
        let give_out = async {
            while let Some((due, chunk)) = in_flight.recv().await {
                if due > Instant::now() {
                    sleep_until(due).await;
                }
                self.count_hold(&[direction], "streams_held");
                self.open(&[direction]).await;
                write(to, &chunk).await?;
                window.add_permits(chunk.len());
            }
            Ok(())
        };
        tokio::try_join!(take_in, give_out).map(drop)
    }

    /// The strike that keeps bytes from passing in any of `directions`.
    fn held_by(&self, directions: &[Direction]) -> Option<usize> {
        let strikes = self.shared.strikes.borrow();
        directions.iter().find_map(|&direction| self.route.held_by(direction, &strikes))
    }

    /// Waits until bytes may pass in all of `directions`.
    async fn open(&self, directions: &[Direction]) {
        if self.held_by(directions).is_some() {
            let mut strikes = self.shared.strikes.subscribe();
            while self.held_by(directions).is_some() && strikes.changed().await.is_ok() {}
        }
    }

    fn count_hold(&self, directions: &[Direction], effect: &str) {
        if let Some(strike) = self.held_by(directions) {
            self.shared.count(strike, effect, 1);
        }
    }

    /// A power loss is announced before it kills, but its closes can come sooner than the relay's
    /// next look at the announcements. A relay that was itself held up sees them only afterwards.
    fn note_close(&self) {
        // If they cannot be read, the next regular look ends the relay.
        let _ = self.shared.read_announcements();
        let since_call = self.called_us..clock::now_us();
        let outlived = || self.route.power_loss_during(since_call, &self.shared.announced.lock());
        if let Some(strike) = self.held_by(&Direction::BOTH).or_else(outlived) {
            self.held_close.call_once(|| self.shared.count(strike, "closes_held", 1));
        }
    }

    /// Keeps the packet loss up to date, and returns once the route leads elsewhere.
    async fn follow_strikes(&self, ends: [&TcpStream; 2], target: Instance) -> io::Result<()> {
        let mut strikes = self.shared.strikes.subscribe();
        let mut applied = None;
        while self.route.target(&strikes.borrow_and_update()) == Some(target) {
            let loss = self.route.loss(&strikes.borrow());
            if loss != applied {
                for end in ends {
                    lose_packets(end, loss.map(|(_, percent)| percent))?;
                }
                if let Some((strike, _)) = loss {
                    self.shared.count(strike, "connections_losing_packets", 1);
                }
                applied = loss;
            }
            strikes.changed().await.map_err(io::Error::other)?;
        }
        Ok(())
    }

    fn count_twin(&self, target: Instance) {
        let caller = match self.route.caller {
            Caller::Peer(peer) => Some(peer),
            Caller::Client(_) => None,
        };
        for twin in caller.into_iter().chain([target]).filter(|instance| instance.twin) {
            if let Some(strike) = Route::doubling(twin.validator, &self.shared.strikes.borrow()) {
                self.shared.count(strike, "connections_with_twins", 1);
            }
        }
    }
}

/// The bytes that have arrived, or nothing at the end of the stream. A buffer for each of tens of
/// thousands of streams would take gigabytes, so each thread has one.
async fn read(from: &TcpStream) -> Option<Vec<u8>> {
    thread_local!(static BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; CHUNK_BYTES]));
    loop {
        from.readable().await.ok()?;
        match BUFFER.with_borrow_mut(|buffer| from.try_read(buffer).map(|n| buffer[..n].to_vec())) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            outcome => return outcome.ok().filter(|chunk| !chunk.is_empty()),
        }
    }
}

async fn write(to: &TcpStream, mut bytes: &[u8]) -> io::Result<()> {
    while !bytes.is_empty() {
        to.writable().await?;
        match to.try_write(bytes) {
            Ok(written) => bytes = &bytes[written..],
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// Has the kernel drop a share of the packets that arrive at a socket, before TCP sees them.
/// The losses and retransmissions are real, and a socket filter needs no privileges.
fn lose_packets(socket: &TcpStream, percent: Option<f64>) -> io::Result<()> {
    const LOAD_WORD: u16 = 0x20;
    const JUMP_IF_GREATER: u16 = 0x25;
    const KEEP_BYTES: u16 = 0x06;
    const RANDOM_NUMBER: u32 = 0xffff_f038;
    let Some(percent) = percent else { return SockRef::from(socket).detach_filter() };
    let threshold = (percent / 100.0 * f64::from(u32::MAX)) as u32;
    SockRef::from(socket).attach_filter(&[
        SockFilter::new(LOAD_WORD, 0, 0, RANDOM_NUMBER),
        SockFilter::new(JUMP_IF_GREATER, 0, 1, threshold),
        SockFilter::new(KEEP_BYTES, 0, 0, u32::MAX),
        SockFilter::new(KEEP_BYTES, 0, 0, 0),
    ])
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn lost_packets_are_really_lost_and_sent_again() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let sender = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (receiver, _) = listener.accept().await.unwrap();
        lose_packets(&receiver, Some(100.0)).unwrap();
        write(&sender, b"payment").await.unwrap();
        assert!(timeout(Duration::from_millis(100), read(&receiver)).await.is_err());
        lose_packets(&receiver, None).unwrap();
        assert_eq!(read(&receiver).await.unwrap(), b"payment");
    }
}
