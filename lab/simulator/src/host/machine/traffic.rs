//! A frame's way through a host.
//!
//! ```text
//! core ─► lane's thread ─► tunnel ─► network ─► tunnel ─► lane's thread ─► core
//! ```
//!
//! The tunnel is the single thread that carries all traffic of the hosts that were measured.

use std::collections::VecDeque;

use tidewater_protocol::Lane;

use super::Next;
use super::costs::{self, Cost};
use super::cpu::Cpu;
use super::thread::Thread;
use crate::surroundings::Frame;

/// TCP sends no more payload while the queue on its way is this long. Votes still join the queue.
const LONGEST_TUNNEL_QUEUE_US: f64 = 50_000.0;
/// What may wait for one peer on each lane, in the link's queue and the socket's buffer together.
const OUTBOX_BYTES: [u64; 3] = [8 << 20, 8 << 20, 16 << 20];

/// What waits for one peer on one lane.
#[derive(Clone, Copy, Default)]
struct Outbox {
    unwritten_frames: u32,
    unsent_bytes: u64,
}

pub struct Traffic {
    outboxes: Vec<[Outbox; 3]>,
    /// Payload that TCP holds back, on its way in or out, until the tunnel has room.
    held_back: VecDeque<Frame>,
    /// Whether the tunnel has been woken in this step.
    is_tunnel_awake: bool,
}

impl Traffic {
    pub fn new(committee_size: usize) -> Self {
        let outboxes = vec![Default::default(); committee_size];
        Self { outboxes, held_back: VecDeque::new(), is_tunnel_awake: false }
    }

    pub fn is_holding_back(&self) -> bool {
        !self.held_back.is_empty()
    }

    /// Says whether there was room for the frame. Frames that wait together share a packet.
    pub(super) fn send(&mut self, mut frame: Frame, cpu: &mut Cpu<Next>) -> bool {
        let outbox = self.outbox(&frame);
        if outbox.unsent_bytes >= OUTBOX_BYTES[frame.lane as usize] {
            return false;
        }
        frame.shares_packet = outbox.unwritten_frames > 0;
        outbox.unwritten_frames += 1;
        outbox.unsent_bytes += u64::from(frame.real_bytes);
        cpu.push(
            Thread::Link(frame.lane).index(),
            cost_us(&frame, costs::SEND),
            Next::Written(frame),
        );
        true
    }

    pub(super) fn on_written(&mut self, frame: Frame, cpu: &mut Cpu<Next>) {
        self.outbox(&frame).unwritten_frames -= 1;
        self.enter_tunnel(frame, cpu);
    }

    pub fn on_sent(&mut self, frame: &Frame) {
        self.outbox(frame).unsent_bytes -= u64::from(frame.real_bytes);
    }

    /// Takes a frame from the network, or from a lane's thread.
    pub(super) fn enter_tunnel(&mut self, frame: Frame, cpu: &mut Cpu<Next>) {
        if frame.lane != Lane::Control && (self.is_holding_back() || is_tunnel_full(cpu)) {
            self.held_back.push_back(frame);
        } else {
            self.tunnel(frame, cpu);
        }
    }

    pub(super) fn begin_step(&mut self, cpu: &mut Cpu<Next>) {
        while !is_tunnel_full(cpu)
            && let Some(frame) = self.held_back.pop_front()
        {
            self.tunnel(frame, cpu);
        }
    }

    pub fn end_step(&mut self) {
        self.is_tunnel_awake = false;
    }

    fn outbox(&mut self, frame: &Frame) -> &mut Outbox {
        &mut self.outboxes[frame.to.validator.as_usize()][frame.lane as usize]
    }

    fn tunnel(&mut self, frame: Frame, cpu: &mut Cpu<Next>) {
        let tunnel = Thread::Tunnel.index();
        if cpu.is_idle(tunnel) && !std::mem::replace(&mut self.is_tunnel_awake, true) {
            cpu.charge(tunnel, costs::TUNNEL_WAKE_US);
        }
        cpu.interrupt(cost_us(&frame, costs::KERNEL));
        cpu.push(tunnel, cost_us(&frame, costs::TUNNEL), Next::Tunnelled(frame));
    }
}

pub fn cost_us(frame: &Frame, cost: Cost) -> f64 {
    cost.calls(f64::from(!frame.shares_packet), frame.real_bytes.into())
}

fn is_tunnel_full(cpu: &Cpu<Next>) -> bool {
    let tunnel = Thread::Tunnel.index();
    !cpu.is_idle(tunnel) && cpu.backlog_us(tunnel) > LONGEST_TUNNEL_QUEUE_US
}
