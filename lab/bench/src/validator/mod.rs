//! What becomes of a process that is started as one of a run's validators.
//!
//! Most turn into the shipped `tidewater node`. One that a fault may have to reach into runs the
//! same node library here, with an adversary, a faulty disk and a clock of the lab's around its
//! parts. Until a strike names it, those change nothing.

mod embargo;
mod lying;
mod moments;
mod schedule;

use std::fs::File;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use tidewater_adversary::{Adversary, ClientLies, Kit, Plot};
use tidewater_lab_disk::{Controls, FaultyDisk};
use tidewater_node::{Hooks, NodeConfig, WrapMachine};
use tidewater_protocol::{Committee, ValidatorIndex, ValidatorKey};
use tidewater_scenario::FaultKind;
use tidewater_signer::Keys;

pub use self::embargo::Embargo;
use self::embargo::Obedient;
use self::lying::LyingBackend;
use self::moments::Noting;
use self::schedule::Schedule;
use crate::aged::Aged;
use crate::strike::{Effects, POLL_INTERVAL};
use crate::{Instance, Layout, Strike, clock, files};

const HELD_WRITES_INTERVAL: Duration = Duration::from_secs(1);

/// Runs the validator until it is told to stop.
pub fn run(layout: Layout, instance: Instance) -> Result<()> {
    let config_file = layout.config_file(instance);
    if !layout.hooked.contains(&instance.validator) && layout.aged_accounts == 0 {
        if layout.moments_folder().exists() {
            let hooks = noting_moments(Hooks::default(), &layout, instance)?;
            return Ok(tidewater_node::run(&NodeConfig::read(&config_file)?, hooks)?);
        }
        let program = std::env::current_exe()?.with_file_name("tidewater");
        let error = Command::new(&program).arg("node").arg("--config").arg(config_file).exec();
        return Err(error).context(format!("cannot run {}; is it built?", program.display()));
    }
    let switches = Switches::default();
    if layout.may_lose_power {
        // What an earlier process held proves nothing about this one.
        _ = std::fs::remove_file(layout.held_writes_file(instance));
        switches.disk.hold_unsynced_writes();
    }
    let hooks = noting_moments(switches.hooks(&layout, instance), &layout, instance)?;
    let mut follower = Follower {
        layout,
        instance,
        switches,
        schedule: Schedule::new(clock::now_us()),
        published: Effects::default(),
        held_writes_due_us: 0,
    };
    // A fault that outlasts a restart is in force before the node does anything.
    follower.poll()?;
    std::thread::Builder::new().name("lab".into()).spawn(move || {
        loop {
            std::thread::sleep(POLL_INTERVAL);
            follower.poll().expect("without its strikes a run would prove nothing");
        }
    })?;
    Ok(tidewater_node::run(&NodeConfig::read(&config_file)?, hooks)?)
}

/// Adds the notes of [`moments`], if the run wants them.
fn noting_moments(hooks: Hooks, layout: &Layout, instance: Instance) -> Result<Hooks> {
    if !layout.moments_folder().exists() {
        return Ok(hooks);
    }
    let path = layout.moments_folder().join(format!("validator-{}", instance.validator));
    let (file, mut inner) = (File::options().create(true).append(true).open(path)?, hooks.machine);
    let machine: WrapMachine = Box::new(move |honest, committee, me| {
        let file = file.try_clone().expect("a process has files to spare");
        Box::new(Noting::new(inner(honest, committee, me), me, file))
    });
    Ok(Hooks { machine, ..hooks })
}

/// All that a strike can turn on inside the process.
#[derive(Clone, Default)]
struct Switches {
    plot: Plot,
    disk: Controls,
    clock: Arc<SkewedClock>,
}

#[derive(Default)]
struct SkewedClock {
    skew_us: AtomicI64,
    skewed_readings: AtomicU64,
}

impl Switches {
    fn hooks(&self, layout: &Layout, instance: Instance) -> Hooks {
        let (seed, embargo_file) = (layout.seed, Embargo::file(layout));
        let Self { plot, disk, clock } = self.clone();
        // A liar takes the key from its signer. One that has no seat signs nothing that counts.
        let folder = layout.signer_folder(instance);
        let kit_of = move |committee: &Arc<Committee>, me: ValidatorIndex| {
            let member = committee.configuration().validators.get(me.as_usize());
            let key = member.and_then(|it| Keys::read(&folder).ok()?.voting_key(it.link_key));
            let key = key.unwrap_or_else(|| ValidatorKey::from_seed(&[0; 32]));
            Kit::new(committee.clone(), key.into_signer(me), seed)
        };
        let (client_plot, clients_kit_of) = (plot.clone(), kit_of.clone());
        Hooks {
            machine: Box::new(move |honest, committee, me| {
                let kit = kit_of(committee, me);
                let machine = Box::new(Adversary::new(honest, kit, plot.clone()));
                Box::new(Obedient { machine, embargo_file: embargo_file.clone() })
            }),
            backend: Box::new(move |honest, committee, me| {
                let kit = clients_kit_of(committee, me);
                Arc::new(LyingBackend::new(honest, ClientLies::new(kit, client_plot)))
            }),
            disk: Box::new(move |real, _, _| Arc::new(FaultyDisk::new(real, &disk))),
            wall_clock: Arc::new(move || {
                let skew_us = clock.skew_us.load(Relaxed);
                clock.skewed_readings.fetch_add(u64::from(skew_us != 0), Relaxed);
                UNIX_EPOCH + Duration::from_micros(clock::now_us().saturating_add_signed(skew_us))
            }),
            first_ledger: Aged::of(layout).hook(),
            ..Hooks::default()
        }
    }

    fn turn(&self, strike: &Strike, is_on: bool) {
        let amount = strike.fault.amount.filter(|_| is_on);
        let thousandths = (amount.unwrap_or(0.0) * 1e3) as i64;
        match strike.kind() {
            FaultKind::SlowDisk => {
                self.disk.set_sync_delay(Duration::from_micros(thousandths as u64))
            }
            FaultKind::FullDisk => self.disk.set_space_left(amount.map(|mb| (mb * 1e6) as u64)),
            FaultKind::ClockSkew => self.clock.skew_us.store(thousandths, Relaxed),
            // Two processes do this one, each of them honestly.
            FaultKind::Equivocate => {}
            lie if lie.is_malicious() && is_on => self.plot.engage(lie, &strike.victims),
            lie if lie.is_malicious() => self.plot.stand_down(lie),
            _ => {}
        }
    }

    /// What faults of a kind have done in this process.
    fn counts(&self, kind: FaultKind) -> Vec<(String, u64)> {
        let disk = self.disk.effects();
        let (name, count) = match kind {
            FaultKind::SlowDisk => ("syncs_delayed", disk.delayed_syncs),
            FaultKind::FullDisk => ("space_shortages", disk.space_shortages),
            FaultKind::ClockSkew => {
                ("clock_readings_skewed", self.clock.skewed_readings.load(Relaxed))
            }
            _ => {
                let deeds = self.plot.deeds().into_iter().filter(|deed| deed.kind == kind);
                return deeds.map(|deed| (deed.name.replace(' ', "_"), deed.count)).collect();
            }
        };
        vec![(name.into(), count)]
    }
}

/// Keeps the switches as the published strikes want them, and publishes what came of it.
struct Follower {
    layout: Layout,
    instance: Instance,
    switches: Switches,
    schedule: Schedule,
    published: Effects,
    held_writes_due_us: u64,
}

impl Follower {
    /// A power loss may come without notice, so its proof must be on file beforehand.
    fn report_held_writes(&mut self, now_us: u64) -> Result<()> {
        let count = self.switches.disk.effects().held_writes;
        if count > 0 && self.held_writes_due_us <= now_us {
            self.held_writes_due_us = now_us + clock::micros(HELD_WRITES_INTERVAL);
            files::write_json(&self.layout.held_writes_file(self.instance), &count)?;
        }
        Ok(())
    }

    fn poll(&mut self) -> Result<()> {
        let now_us = clock::now_us();
        let mut ours = Strike::published(&self.layout)?;
        ours.retain(|strike| strike.hits(self.instance.validator) && !strike.from_outside);
        self.schedule.follow(&ours, now_us, &self.switches);
        self.report_held_writes(now_us)?;

        let mut effects = self.published.clone();
        for strike in self.schedule.credited() {
            for (name, count) in self.switches.counts(strike.kind()) {
                let same_kind = ours.iter().filter(|other| other.kind() == strike.kind());
                let known = same_kind.filter_map(|other| effects.of(other.index).remove(&name));
                effects.add(strike.index, &name, count - known.sum::<u64>());
            }
        }
        if effects != self.published {
            effects.publish(&self.layout)?;
            self.published = effects;
        }
        Ok(())
    }
}
