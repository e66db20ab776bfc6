//! Faults that wait, as the operator's guide says, until every member is ready and whole.

use std::time::Duration;

use tidewater_checker::Promise;
use tidewater_validator::Readiness;

use super::Injector;
use crate::event::{Event, FaultEvent, HostId};
use crate::host::Host;
use crate::surroundings::Surroundings;

const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// How long a member may take to be whole, once no fault hinders it.
const WHOLENESS_LIMIT: Duration = Duration::from_secs(90);

impl Injector {
    /// Begins the fault if the turns before it are over and everyone has recovered, or looks again.
    pub(super) fn take_turn(
        &mut self,
        number: usize,
        hosts: &mut [Host],
        world: &mut Surroundings<'_>,
    ) {
        let is_over = |it: usize| self.faults[it].has_begun() && !self.faults[it].is_in_force;
        let is_next = (0..number).filter(|&it| world.scenario.takes_turns(it)).all(is_over);
        let is_whole = |host: &Host| {
            let process = host.awake().filter(|it| it.epoch() == world.watch.newest);
            process
                .is_some_and(|it| it.readiness == Readiness::Ready && it.status().history.is_whole)
        };
        let mut members = world.watch.newest_roster().numbers.iter().copied();
        let late = members.find(|&it| !is_whole(&hosts[HostId::first(it).index()]));
        let mut faults = world.scenario.faults.faults.iter().zip(&self.faults);
        if late.is_none() || faults.any(|(fault, it)| it.is_in_force && fault.for_s.is_some()) {
            self.calm_since = world.now();
        }
        let due_at = world.origin + world.scenario.faults.faults[number].start();
        let waited = world.now().since(self.calm_since.max(due_at));
        match late {
            None if is_next => return self.begin_for_its_time(number, hosts, world),
            Some(late) if waited > WHOLENESS_LIMIT => {
                let detail = format!("is not whole {WHOLENESS_LIMIT:?} after the last fault");
                world.watch.accuse(late, Promise::AckedIsSaved, &detail);
            }
            _ => {}
        }
        world.agenda.schedule(world.now() + LOOK_INTERVAL, Event::Fault(FaultEvent::Turn(number)));
    }
}
