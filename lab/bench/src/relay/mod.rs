//! A wide-area network on one machine: TCP relays that delay, hold and drop.
//!
//! A relay stands in front of each validator's ports. It needs no privileges and no kernel support
//! for traffic shaping. It knows who is calling from the loopback address that was dialled, so a
//! committee needs a port for each of those and not one for each pair.
//!
//! It is not a packet network. Bytes are delayed faithfully, but TCP's congestion control and
//! retransmission see only the loopback hop to the relay.

mod calls;
mod pipe;
mod route;
#[cfg(test)]
mod tests;

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::watch;
use tokio::task::JoinSet;

use self::calls::Calls;
pub(crate) use self::route::Caller;
use self::route::Route;
use crate::layout::Service;
use crate::strike::{Effects, POLL_INTERVAL};
use crate::{Layout, Strike, clock, process};

/// How many validators one relay process serves. The older of two peers dials, so the last of 100
/// validators is called 400 times, and each call takes two sockets. That makes 6,400 for a process,
/// or a third of a limit of 20,000 open files. The rest is for calls that are still being closed.
const VALIDATORS_PER_PROCESS: usize = 8;

/// What all connections of a relay process share.
struct Shared {
    layout: Layout,
    /// Every strike that the relays must cause, from a little before it begins.
    announced: Mutex<Vec<Strike>>,
    /// Those of them that are in force.
    strikes: watch::Sender<Vec<Strike>>,
    effects: Mutex<Effects>,
    calls: Arc<Calls>,
}

impl Shared {
    fn new(layout: Layout) -> Arc<Self> {
        let (announced, strikes, effects, calls) = Default::default();
        Arc::new(Self { layout, announced, strikes, effects, calls })
    }

    fn read_announcements(&self) -> Result<()> {
        // Locked first, so that an older reading cannot overwrite a newer one.
        let mut announced = self.announced.lock();
        *announced = Strike::published(&self.layout)?;
        announced.retain(|strike| !strike.from_outside);
        drop(announced);
        self.look_at_clock();
        Ok(())
    }

    /// Begins and ends the strikes that are due.
    fn look_at_clock(&self) {
        let (announced, now_us) = (self.announced.lock(), clock::now_us());
        let in_force: Vec<_> = announced.iter().filter(|it| it.is_on(now_us)).cloned().collect();
        if *self.strikes.borrow() != in_force {
            self.strikes.send_replace(in_force);
        }
    }

    fn count(&self, strike: usize, name: &str, count: u64) {
        self.effects.lock().add(strike, name, count);
    }

    fn effects(&self) -> Effects {
        self.effects.lock().clone()
    }
}

/// The relay processes that a run needs, each by the first validator that it serves.
pub(crate) fn processes(layout: &Layout) -> impl Iterator<Item = u16> {
    layout.everyone().step_by(VALIDATORS_PER_PROCESS).filter(|_| layout.relayed)
}

/// Waits until a relay process ends, and says why. From then on a run would blame the validators
/// for a partition that nobody planned.
pub(crate) async fn first_loss(layout: &Layout) -> anyhow::Error {
    loop {
        tokio::time::sleep(Duration::from_millis(200)).await;
        let mut homes = processes(layout).map(|first| layout.relay_home(first));
        if let Err(loss) = homes.try_for_each(|home| process::ensure_running(&home)) {
            return loss;
        }
    }
}

/// Relays all traffic to one process's share of the validators, from `first` on, for ever.
pub async fn run(layout: Layout, first: u16) -> Result<()> {
    let validators = layout.everyone().skip(first.into()).take(VALIDATORS_PER_PROCESS);
    let shared = Shared::new(layout);
    shared.read_announcements()?;
    let mut tasks = JoinSet::new();
    for validator in validators {
        for door in [Service::Peers, Service::Clients] {
            let port = shared.layout.relay_port(validator, door);
            let listener = listen(port).with_context(|| format!("cannot listen on port {port}"))?;
            tasks.spawn(accept(shared.clone(), listener, validator, door));
        }
    }
    tasks.spawn(follow_strikes(shared));
    tasks.join_next().await.expect("a task was just spawned")?
}

/// Listens on every address, since each caller dials another. Strangers are turned away later.
fn listen(port: u16) -> std::io::Result<TcpListener> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind(SocketAddr::from((Ipv4Addr::UNSPECIFIED, port)))?;
    socket.listen(4096)
}

async fn accept(
    shared: Arc<Shared>,
    listener: TcpListener,
    callee: u16,
    door: Service,
) -> Result<()> {
    loop {
        let (socket, _) = listener.accept().await?;
        let caller =
            socket.local_addr().ok().and_then(|dialled| Caller::from_address(dialled.ip()));
        if let Some(caller) =
            caller.filter(|caller| shared.layout.everyone().contains(&caller.home()))
        {
            let place = shared.calls.admit(callee, open_file_limit())?;
            let call = pipe::connect(shared.clone(), socket, Route { caller, callee }, door);
            tokio::spawn(async move {
                call.await;
                drop(place);
            });
        }
    }
}

fn open_file_limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

async fn follow_strikes(shared: Arc<Shared>) -> Result<()> {
    let mut published = Effects::default();
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        shared.read_announcements()?;
        let effects = shared.effects();
        if effects != published {
            effects.publish(&shared.layout)?;
            published = effects;
        }
    }
}
