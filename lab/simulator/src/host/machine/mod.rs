//! A host with a few cores, on which the node's threads take the time that they take on real ones.
//!
//! ```text
//! core ─► lane's thread ─► tunnel ─► network ─► tunnel ─► lane's thread ─► core
//! ```
//!
//! The code under test runs when its turn in a thread's queue has come. The tunnel is the single
//! thread that carries all traffic of the hosts that were measured.

pub mod costs;
mod cpu;
mod pools;

use std::collections::VecDeque;
use std::time::Duration;

use rand::RngExt;
use tidewater_protocol::{Lane, Timestamp};

pub use self::cpu::ThreadTime;
use self::cpu::{Cpu, STEP_US};
pub use self::pools::{Pools, Work};
use crate::event::{HostId, Task};
use crate::surroundings::{Frame, Surroundings};

/// TCP sends no more payload while the queue on its way is this long. Votes still join the queue.
const LONGEST_TUNNEL_QUEUE_US: f64 = 50_000.0;
/// Other virtual machines take this share of a host's cores on average, so many steps at a time.
/// The share is drawn anew for each spell, and is now and then several times the average.
const MEAN_STOLEN_SHARE: f64 = 0.1;
const MOST_STOLEN_SHARE: f64 = 0.5;
const STOLEN_STEPS: u32 = 8;
const SPELL: Duration = Duration::from_secs(2);
/// Linux's weights for the niceness of 5 and of 10 that the node gives these threads.
const CHECKER_WEIGHT: f64 = 0.33;
const KEEPER_WEIGHT: f64 = 0.11;

/// The node's threads by the names that its metrics give them, and two that run beside it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Thread {
    Tunnel,
    Client,
    Link(Lane),
    Core,
    Log,
    Votes,
    Executor,
    Serve,
    Keeper,
    Api,
    Verifier(usize),
    Checker(usize),
}

impl Thread {
    const SINGLE: [(Self, &str); 12] = [
        (Self::Tunnel, "tunnel"),
        (Self::Client, "client"),
        (Self::Link(Lane::Control), "link-control"),
        (Self::Link(Lane::Batches), "link-batches"),
        (Self::Link(Lane::Repair), "link-repair"),
        (Self::Core, "core"),
        (Self::Log, "log"),
        (Self::Votes, "votes"),
        (Self::Executor, "executor"),
        (Self::Serve, "serve"),
        (Self::Keeper, "keeper"),
        (Self::Api, "api"),
    ];

    /// In the order of [`Self::index`]. Each pool has a thread for each core.
    fn all(cores: usize) -> impl Iterator<Item = (Self, &'static str)> {
        let pooled = |it| [(Self::Verifier(it), "verifier"), (Self::Checker(it), "checker")];
        Self::SINGLE.into_iter().chain((0..cores).flat_map(pooled))
    }

    fn index(self) -> usize {
        match self {
            Self::Tunnel => 0,
            Self::Client => 1,
            Self::Link(lane) => 2 + lane as usize,
            Self::Core => 5,
            Self::Log => 6,
            Self::Votes => 7,
            Self::Executor => 8,
            Self::Serve => 9,
            Self::Keeper => 10,
            Self::Api => 11,
            Self::Verifier(number) => Self::SINGLE.len() + 2 * number,
            Self::Checker(number) => Self::SINGLE.len() + 2 * number + 1,
        }
    }

    fn weight(self) -> f64 {
        match self {
            Self::Checker(_) => CHECKER_WEIGHT,
            Self::Keeper => KEEPER_WEIGHT,
            _ => 1.0,
        }
    }
}

/// What happens when a thread has done a piece of work.
enum Next {
    Written(Frame),
    Tunnelled(Frame),
    Perform(Task),
}

/// What waits for one peer on one lane.
#[derive(Clone, Copy, Default)]
struct Outbox {
    unwritten_frames: u32,
    unsent_bytes: u64,
}

pub struct Machine {
    id: HostId,
    cores: usize,
    cpu: Cpu<Next>,
    outboxes: Vec<[Outbox; 3]>,
    /// Payload that TCP holds back, on its way in or out, until the tunnel has room.
    held_back: VecDeque<Frame>,
    is_tunnel_awake: bool,
    is_step_scheduled: bool,
    measured_until: Timestamp,
    stolen_share: f64,
    spell_ends_at: Timestamp,
}

impl Machine {
    /// `None` if the scenario's hosts are ideal.
    pub fn new(id: HostId, world: &Surroundings<'_>) -> Option<Self> {
        let cores = world.scenario.hardware.cores?;
        let weights = Thread::all(cores).map(|(thread, _)| thread.weight());
        Some(Self {
            id,
            cores,
            cpu: Cpu::new(cores, world.scenario.slowness(id.validator), weights),
            outboxes: vec![Default::default(); world.scenario.validators],
            held_back: VecDeque::new(),
            is_tunnel_awake: false,
            is_step_scheduled: false,
            measured_until: world.now(),
            stolen_share: 0.0,
            spell_ends_at: world.now(),
        })
    }

    /// [`Self::next_task`] returns `task` once the thread has spent this time on it.
    pub fn queue(&mut self, thread: Thread, cost_us: f64, task: Task) {
        self.cpu.push(thread.index(), cost_us, Next::Perform(task));
    }

    /// Gives a thread work that nothing waits for.
    pub fn charge(&mut self, thread: Thread, cost_us: f64) {
        self.cpu.charge(thread.index(), cost_us);
    }

    /// Pays for a packet between a client and a validator on different hosts.
    pub fn charge_packet(&mut self, size_bytes: f64) {
        self.charge(Thread::Tunnel, costs::TUNNEL.of(size_bytes));
        self.cpu.interrupt(costs::KERNEL.of(size_bytes));
    }

    /// A thread of this pool that has nothing to do.
    pub fn idle_thread(&self, pool: fn(usize) -> Thread) -> Option<Thread> {
        (0..self.cores).map(pool).find(|thread| self.cpu.is_idle(thread.index()))
    }

    /// Says whether there was room for the frame. Frames that wait together share a packet.
    pub fn send(&mut self, mut frame: Frame) -> bool {
        let outbox = self.outbox(&frame);
        if outbox.unsent_bytes >= costs::outbox_bytes(frame.lane) {
            return false;
        }
        frame.shares_packet = outbox.unwritten_frames > 0;
        outbox.unwritten_frames += 1;
        outbox.unsent_bytes += u64::from(frame.real_bytes);
        let cost_us = frame.cost_us(costs::SEND);
        self.cpu.push(Thread::Link(frame.lane).index(), cost_us, Next::Written(frame));
        true
    }

    /// Takes a frame from the network, or from a lane's thread.
    pub fn enter_tunnel(&mut self, frame: Frame) {
        if frame.lane != Lane::Control && (!self.held_back.is_empty() || self.is_tunnel_full()) {
            self.held_back.push_back(frame);
        } else {
            self.tunnel(frame);
        }
    }

    /// To be called after anything that may have given a thread work.
    pub fn schedule_step(&mut self, world: &mut Surroundings<'_>) {
        if !self.is_step_scheduled && (self.cpu.has_work() || !self.held_back.is_empty()) {
            self.is_step_scheduled = true;
            let at = Timestamp((world.now().0 / STEP_US + 1) * STEP_US);
            world.assign(at, self.id, Task::Step);
        }
    }

    pub fn begin_step(&mut self, world: &mut Surroundings<'_>) {
        if self.spell_ends_at <= world.now() {
            self.spell_ends_at = world.now() + SPELL.mul_f64(world.random.random_range(0.5..1.5));
            let exponential = -(1.0 - world.random.random::<f64>()).ln();
            self.stolen_share = (MEAN_STOLEN_SHARE * exponential).min(MOST_STOLEN_SHARE);
        }
        for core in 0..self.cores {
            if world.random.random_bool(self.stolen_share / f64::from(STOLEN_STEPS)) {
                self.cpu.steal(core, STOLEN_STEPS);
            }
        }
        while !self.is_tunnel_full()
            && let Some(frame) = self.held_back.pop_front()
        {
            self.tunnel(frame);
        }
        self.cpu.begin_step();
    }

    /// The next task whose time has been spent. After `None`, the step is over.
    pub fn next_task(&mut self, world: &mut Surroundings<'_>) -> Option<Task> {
        while let Some(next) = self.cpu.next_finished() {
            match next {
                Next::Written(frame) => {
                    self.outbox(&frame).unwritten_frames -= 1;
                    self.enter_tunnel(frame);
                }
                Next::Tunnelled(frame) if frame.from == self.id => {
                    self.outbox(&frame).unsent_bytes -= u64::from(frame.real_bytes);
                    world.transmit(frame);
                }
                Next::Tunnelled(frame) => {
                    let cost_us = frame.cost_us(costs::RECEIVE);
                    self.queue(Thread::Link(frame.lane), cost_us, Task::Decoded(frame));
                }
                Next::Perform(task) => return Some(task),
            }
        }
        (self.is_step_scheduled, self.is_tunnel_awake) = (false, false);
        None
    }

    /// Tells the meter what the threads have had since the last call, and runs the client's timers.
    pub fn measure(&mut self, world: &mut Surroundings<'_>) {
        let time = world.now().since(std::mem::replace(&mut self.measured_until, world.now()));
        self.charge(Thread::Client, costs::CLIENT_CORES * micros(time));
        let (times, kernel_us) = self.cpu.take_times();
        let kernel = ("kernel", ThreadTime { ran_us: kernel_us, waited_us: 0.0 });
        let named = Thread::all(self.cores).map(|(_, name)| name).zip(times);
        let times: Vec<_> = named.chain([kernel]).collect();
        world.profile.on_cpu(world.agenda.now(), self.id.validator, micros(time), &times);
    }

    fn outbox(&mut self, frame: &Frame) -> &mut Outbox {
        &mut self.outboxes[frame.to.validator.as_usize()][frame.lane as usize]
    }

    fn is_tunnel_full(&self) -> bool {
        !self.cpu.is_idle(Thread::Tunnel.index())
            && self.cpu.backlog_us(Thread::Tunnel.index()) > LONGEST_TUNNEL_QUEUE_US
    }

    fn tunnel(&mut self, frame: Frame) {
        let tunnel = Thread::Tunnel.index();
        if self.cpu.is_idle(tunnel) && !std::mem::replace(&mut self.is_tunnel_awake, true) {
            self.cpu.charge(tunnel, costs::TUNNEL_WAKE_US);
        }
        self.cpu.interrupt(frame.cost_us(costs::KERNEL));
        self.cpu.push(tunnel, frame.cost_us(costs::TUNNEL), Next::Tunnelled(frame));
    }
}

impl Frame {
    fn cost_us(&self, cost: costs::Cost) -> f64 {
        cost.calls(f64::from(!self.shares_packet), self.real_bytes.into())
    }
}

fn micros(time: Duration) -> f64 {
    time.as_micros() as f64
}
