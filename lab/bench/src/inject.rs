//! Injects a fault file into the processes on this host.
//!
//! | kinds | done by | how |
//! |---|---|---|
//! | crash, restart, wipe, rollback, pause, corrupt-disk | this module | signals, and the files of the data folder |
//! | wipe-in-turn | this module | as wipe, when the [operator's test](crate::turns) allows |
//! | slow-cpu | a [throttle](crate::throttle) for each victim | short stops |
//! | partition, loss | the [relays](crate::relay) | bytes are held; packets are dropped |
//! | slow-disk, full-disk, clock-skew, the lies | a [lab validator](crate::validator) | the node's hooks |
//! | power-loss | all three | unsynced writes stay in the process, which is killed behind a silent relay |
//! | replace-members, rotate-keys and other changes | the [operators](crate::operators) | governance entries, key files, newcomers' processes |
//! | equivocate | this module and the relays | a second process with a copy of the disk |

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use rayon::prelude::*;
use rustix::process::Signal;
use tidewater_scenario::{Fault, FaultKind, FaultPlan, Who};
use tidewater_signer::Marks;

use crate::leaders::{AGREEMENT_TIME, LeaderAgreement};
use crate::process::{self, Launcher};
use crate::strike::Effects;
use crate::turns::{self, Move, Turns};
use crate::{Instance, Layout, Strike, clock, files, members, network, throttle};

/// How long before it begins a strike is published, so that every process knows of it in time.
const NOTICE: Duration = Duration::from_millis(200);

/// Whether a plan needs the relays.
pub fn needs_relays(plan: &FaultPlan) -> bool {
    use FaultKind::{Equivocate, Loss, Partition, PowerLoss};
    plan.faults.iter().any(|fault| matches!(fault.kind, Partition | Loss | PowerLoss | Equivocate))
}

/// The validators that a plan may need to run with the lab's hooks. All others are the shipped
/// program.
pub fn needs_hooks(plan: &FaultPlan, validators: usize, seed: u64) -> BTreeSet<u16> {
    use FaultKind::{
        CorruptDisk, Crash, Equivocate, Loss, Partition, Pause, Restart, Rollback, SlowCpu, Wipe,
        WipeInTurn,
    };
    let is_outside = |kind| {
        matches!(
            kind,
            Crash
                | Restart
                | Wipe
                | WipeInTurn
                | Rollback
                | Pause
                | Partition
                | Loss
                | SlowCpu
                | CorruptDisk
                | Equivocate
        )
    };
    let possible_victims = |fault: &Fault| {
        let founders = match &fault.who {
            Who::NextLeaders(_) => Who::All.resolve(validators, seed, &[]),
            known => known.resolve(validators, seed, &[]),
        };
        // Any newcomer may have taken a victim's place by then.
        founders.into_iter().chain((validators as u16..).take(plan.newcomer_count(validators)))
    };
    let inside = plan.faults.iter().filter(|it| !is_outside(it.kind) && !it.kind.is_change());
    inside.flat_map(possible_victims).collect()
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Announce,
    Begin,
    /// Looks whether a wipe in turn can go on.
    Turn,
    End,
}

/// Carries out one plan, on those of its victims that are on this host.
pub(crate) struct Injector<'a> {
    layout: &'a Layout,
    launcher: &'a Launcher,
    local: &'a [u16],
    start_us: u64,
    strikes: Vec<Strike>,
    effects: Effects,
    /// The wipes in turn that are under way, by their strike.
    turns: BTreeMap<usize, Turns>,
    /// The power losses that have been announced and not yet ended, by their strike.
    power_losses: BTreeSet<usize>,
}

impl<'a> Injector<'a> {
    pub fn new(
        layout: &'a Layout,
        launcher: &'a Launcher,
        local: &'a [u16],
        start_us: u64,
    ) -> Self {
        let (strikes, effects, turns, power_losses) = Default::default();
        Self { layout, launcher, local, start_us, strikes, effects, turns, power_losses }
    }

    /// Refuses a plan that this network could not really suffer.
    pub fn check(&self, plan: &FaultPlan) -> Result<()> {
        plan.check(self.layout.validators())?;
        ensure!(
            self.layout.relayed || !needs_relays(plan),
            "partition, loss, power-loss and equivocate need the relays of `bench`; on real hosts, \
             cause them from outside and describe them with --outside-faults"
        );
        ensure!(
            plan.faults.iter().all(|fault| fault.kind != FaultKind::CancelKeys),
            "cancel-keys needs keys that the liars chose at genesis, which only `sim` makes"
        );
        ensure!(
            self.local.len() >= self.layout.validators()
                || plan.faults.iter().all(|fault| fault.kind != FaultKind::WipeInTurn),
            "wipe-in-turn needs all validators on one host, so that one process can keep the order"
        );
        let is_amendment = |it: &Fault| it.kind.is_change() && it.kind != FaultKind::RotateKeys;
        ensure!(
            plan.newcomer_count(self.layout.validators()) <= self.layout.newcomers
                && (self.local.len() >= self.layout.validators()
                    || !plan.faults.iter().any(is_amendment)),
            "only `bench` can make amendments; on many hosts, the only change is rotate-keys"
        );
        ensure!(
            self.layout.has_changes || !plan.has_changes(),
            "give these changes to `prepare` too"
        );
        let hooked = needs_hooks(plan, self.layout.validators(), self.layout.seed);
        let lacking = hooked.iter().find(|validator| !self.layout.hooked.contains(validator));
        ensure!(lacking.is_none(), "give these faults to `prepare` too, for the hooks they need");
        Ok(())
    }

    /// Returns when the last fault that ends has ended. Faults from `outside` are only noted.
    pub async fn run(
        mut self,
        plan: &FaultPlan,
        outside: &FaultPlan,
        agreement: &LeaderAgreement<'_>,
    ) -> Result<()> {
        let faults: Vec<&Fault> = plan.faults.iter().chain(&outside.faults).collect();
        let mut steps = Vec::new();
        for (index, fault) in faults.iter().enumerate() {
            let is_ours = index < plan.faults.len();
            let is_rollback = is_ours && fault.kind == FaultKind::Rollback;
            let notice = match fault.who {
                _ if is_rollback => fault.age(),
                Who::NextLeaders(_) if self.local.len() < self.layout.validators() => {
                    AGREEMENT_TIME
                }
                _ => NOTICE,
            };
            let begin_us = self.start_us + clock::micros(fault.start());
            steps.push((begin_us - clock::micros(notice), Step::Announce, index));
            if is_ours && fault.kind == FaultKind::WipeInTurn {
                steps.push((begin_us, Step::Turn, index));
            } else if is_ours {
                steps.push((begin_us, Step::Begin, index));
                steps.extend(
                    fault.end().map(|t| (self.start_us + clock::micros(t), Step::End, index)),
                );
            }
        }
        let mut steps = BTreeSet::from_iter(steps);
        Strike::publish(self.layout, &[])?;
        while let Some((due_us, step, index)) = steps.pop_first() {
            tokio::time::sleep(clock::until(due_us)).await;
            match step {
                Step::Announce => {
                    let leaders = match faults[index].who {
                        Who::NextLeaders(_) => {
                            agreement.next_leaders(index, &self.strikes, due_us).await?
                        }
                        _ => Vec::new(),
                    };
                    self.announce(index, faults[index], &leaders, index >= plan.faults.len())
                        .await?
                }
                Step::Begin => self.begin(&self.strike(index)).await?,
                Step::Turn => {
                    let pause = self.take_turn(&self.strike(index)).await?;
                    steps
                        .extend(pause.map(|it| (clock::now_us() + clock::micros(it), step, index)));
                }
                Step::End => self.end(&self.strike(index), due_us).await?,
            }
            self.effects.publish(self.layout)?;
        }
        Ok(())
    }

    async fn announce(
        &mut self,
        index: usize,
        fault: &Fault,
        leaders: &[u16],
        from_outside: bool,
    ) -> Result<()> {
        let named = fault.who.resolve(self.layout.validators(), self.layout.seed, leaders);
        let victims = match fault.who {
            Who::All if !fault.kind.is_change() => self.layout.everyone().collect(),
            _ => members::holders(self.layout, &named)?,
        };
        let strike = Strike { from_outside, ..Strike::new(index, fault, victims, self.start_us) };
        self.strikes.push(strike.clone());
        if fault.kind == FaultKind::PowerLoss && !from_outside {
            self.power_losses.insert(index);
        }
        self.publish()?;
        if fault.kind == FaultKind::SlowCpu && !from_outside {
            let start = |validator| self.launcher.throttle(self.layout, validator);
            self.victims(&strike).into_iter().try_for_each(start)?;
        }
        if fault.kind == FaultKind::Rollback && !from_outside {
            self.copy_disks(&strike, |validator| self.old_disk(index, validator)).await?;
        }
        Ok(())
    }

    /// A power loss is published without its end until that has come. So the relays are silent
    /// when the victims die, however late that is.
    fn publish(&self) -> Result<()> {
        let mut strikes = self.strikes.clone();
        for strike in strikes.iter_mut().filter(|it| self.power_losses.contains(&it.index)) {
            strike.until_us = None;
        }
        Strike::publish(self.layout, &strikes)
    }

    async fn begin(&mut self, strike: &Strike) -> Result<()> {
        let homes = self.homes(strike, false);
        let (effect, count) = match strike.kind() {
            FaultKind::Pause => {
                let _held = throttle::hold(self.layout, &self.victims(strike))?;
                ("processes_frozen", process::freeze(&homes).await?)
            }
            FaultKind::CorruptDisk => ("bytes_damaged", self.corrupt_disks(strike)?),
            FaultKind::Equivocate => ("twins_started", self.start_twins(strike).await?),
            FaultKind::Restart => ("processes_told_to_stop", process::terminate(&homes)),
            kind if kind.kills() => ("processes_killed", process::kill(&homes).await?),
            _ => return Ok(()),
        };
        self.effects.add(strike.index, effect, count);
        if strike.kind() == FaultKind::PowerLoss {
            for validator in self.victims(strike) {
                let file = self.layout.held_writes_file(validator.into());
                let held = if file.exists() { files::read_json(&file)? } else { 0 };
                self.effects.add(strike.index, "writes_held_until_sync", held);
            }
        }
        if matches!(strike.kind(), FaultKind::Wipe | FaultKind::Rollback) {
            for validator in self.victims(strike) {
                self.replace_disk(strike, validator)?;
            }
        }
        Ok(())
    }

    fn replace_disk(&mut self, strike: &Strike, validator: u16) -> Result<()> {
        anyhow::ensure!(
            strike.fault.mark != Some(tidewater_scenario::MarkFate::Accepted),
            "only the simulator accepts a loss"
        );
        let disk = self.layout.data_folder(validator.into());
        let before = files::allocated_bytes(&disk);
        fs::remove_dir_all(&disk)?;
        if strike.kind() == FaultKind::Rollback {
            fs::rename(self.old_disk(strike.index, validator), &disk)?;
        }
        if strike.fault.mark.is_some() {
            fs::write(self.layout.signer_folder(validator.into()).join(Marks::FILE), [])?;
        }
        // An empty disk is still a disk, for an overlapping fault to copy or damage.
        fs::create_dir_all(&disk)?;
        let lost = before.saturating_sub(files::allocated_bytes(&disk));
        self.effects.add(strike.index, "disk_bytes_lost", lost);
        Ok(())
    }

    /// Makes the next move of a wipe in turn, and says when to come back unless it is over.
    async fn take_turn(&mut self, strike: &Strike) -> Result<Option<Duration>> {
        let turns = self.turns.entry(strike.index).or_insert_with(|| Turns::of(&strike.victims));
        match tokio::task::block_in_place(|| turns.next_move(self.layout))? {
            Move::Wait => {}
            Move::Wipe(validator) => {
                let killed = process::kill(&[self.layout.home(validator.into())]).await?;
                self.effects.add(strike.index, "processes_killed", killed);
                self.replace_disk(strike, validator)?;
                return Ok(Some(Duration::from_secs_f64(strike.fault.for_s.unwrap_or(0.0))));
            }
            // If another fault keeps it down, the end of that fault starts it.
            Move::Start(validator)
                if self.suffers(validator, clock::now_us(), FaultKind::kills) => {}
            Move::Start(validator) => {
                self.launcher.validator(self.layout, validator.into())?;
                self.effects.add(strike.index, "processes_restarted", 1);
            }
            Move::Finish => return Ok(None),
        }
        Ok(Some(turns::POLL_INTERVAL))
    }

    async fn end(&mut self, strike: &Strike, now_us: u64) -> Result<()> {
        if self.power_losses.remove(&strike.index) {
            self.publish()?;
        }
        if strike.kind() == FaultKind::Equivocate {
            process::kill(&self.homes(strike, true)).await?;
        }
        if strike.kind() == FaultKind::Restart {
            process::await_ends(&self.homes(strike, false)).await?;
        }
        for validator in self.victims(strike) {
            if strike.kind().kills() && !self.suffers(validator, now_us, FaultKind::kills) {
                self.launcher.validator(self.layout, validator.into())?;
                self.effects.add(strike.index, "processes_restarted", 1);
            }
            let is_paused = self.suffers(validator, now_us, |kind| kind == FaultKind::Pause);
            let signal = if is_paused { Signal::STOP } else { Signal::CONT };
            process::signal(&self.layout.home(validator.into()), signal);
        }
        Ok(())
    }

    fn corrupt_disks(&self, strike: &Strike) -> Result<u64> {
        let places = strike.fault.amount.unwrap_or(0.0).ceil() as u64;
        let damage = |validator: u16| {
            let seed = self.layout.seed ^ ((strike.index as u64) << 16 | u64::from(validator));
            tidewater_lab_disk::corrupt_folder(
                &self.layout.data_folder(validator.into()),
                seed,
                places,
            )
        };
        Ok(self.victims(strike).into_iter().map(damage).sum::<Result<u64, _>>()?)
    }

    async fn start_twins(&self, strike: &Strike) -> Result<u64> {
        let twin = |validator| Instance { validator, twin: true };
        self.copy_disks(strike, |validator| self.layout.data_folder(twin(validator))).await?;
        for validator in self.victims(strike) {
            network::configure(self.layout, twin(validator))?;
            self.launcher.validator(self.layout, twin(validator))?;
        }
        Ok(self.victims(strike).len() as u64)
    }

    /// Copies the victims' disks as they are at one instant, which means holding them still.
    async fn copy_disks(&self, strike: &Strike, to: impl Fn(u16) -> PathBuf + Sync) -> Result<()> {
        let _held = throttle::hold(self.layout, &self.victims(strike))?;
        process::freeze(&self.homes(strike, false)).await?;
        let copy = |&validator: &u16| {
            let _ = fs::remove_dir_all(to(validator));
            files::copy_folder(&self.layout.data_folder(validator.into()), &to(validator))?;
            // One signer would keep the twins from contradicting each other, so a liar runs two.
            if strike.kind() == FaultKind::Equivocate {
                let [first, second] = [false, true]
                    .map(|twin| self.layout.signer_folder(Instance { validator, twin }));
                let _ = fs::remove_dir_all(&second);
                files::copy_folder(&first, &second)?;
            }
            if !self.suffers(validator, clock::now_us(), |kind| kind == FaultKind::Pause) {
                process::signal(&self.layout.home(validator.into()), Signal::CONT);
            }
            Ok(())
        };
        tokio::task::block_in_place(|| self.victims(strike).par_iter().try_for_each(copy))
    }

    fn suffers(&self, validator: u16, now_us: u64, kind: impl Fn(FaultKind) -> bool) -> bool {
        self.strikes.iter().any(|one| kind(one.kind()) && one.hits(validator) && one.is_on(now_us))
    }

    fn strike(&self, index: usize) -> Strike {
        let strike = self.strikes.iter().find(|strike| strike.index == index);
        strike.expect("a strike is announced before it begins").clone()
    }

    fn victims(&self, strike: &Strike) -> Vec<u16> {
        self.local.iter().copied().filter(|&validator| strike.hits(validator)).collect()
    }

    fn homes(&self, strike: &Strike, twin: bool) -> Vec<PathBuf> {
        let home = |validator| self.layout.home(Instance { validator, twin });
        self.victims(strike).into_iter().map(home).collect()
    }

    fn old_disk(&self, strike: usize, validator: u16) -> PathBuf {
        self.layout.home(validator.into()).join(format!("data-before-fault-{strike}"))
    }
}
