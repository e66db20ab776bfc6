//! The members' own changes: new keys in place, or on a clean machine (G11, G13).

use std::collections::BTreeMap;

use tidewater_protocol::{Governance, GovernanceEntry, Member, ValidatorIndex};
use tidewater_testkit::TestNetwork;

use crate::roster::{address_of, number_of};

/// The newest keys that a member has made, and the machine that has them.
#[derive(Clone, Copy)]
struct Keys {
    generation: u16,
    machine: u16,
}

/// It knows a member by the number of its first machine.
#[derive(Default)]
pub struct KeyChanges {
    /// The members whose new keys are not in force yet.
    pub wanted: Vec<u16>,
    newest: BTreeMap<u16, Keys>,
    /// Whose each clean machine is.
    owners: BTreeMap<u16, u16>,
}

impl KeyChanges {
    /// The member that runs this machine.
    pub fn owner(&self, machine: u16) -> u16 {
        self.owners.get(&machine).copied().unwrap_or(machine)
    }

    /// Makes new keys for the owner of `machine`, beside its newest or on a `clean` machine.
    pub fn ask_for(&mut self, machine: u16, clean: Option<u16>) {
        let member = self.owner(machine);
        let keys = self.newest.entry(member).or_insert(Keys { generation: 0, machine });
        *keys = Keys { generation: keys.generation + 1, machine: clean.unwrap_or(keys.machine) };
        self.owners.insert(keys.machine, member);
        self.wanted.retain(|&it| it != member);
        self.wanted.push(member);
    }

    /// The machines that have keys which are not in force yet.
    pub fn machines(&self) -> impl Iterator<Item = u16> {
        self.wanted.iter().map(|it| self.newest[it].machine)
    }

    /// Returns how many changes are done, or no longer matter because their member has left.
    pub fn take_done(&mut self, governance: &Governance, keys: &TestNetwork) -> u64 {
        let is_done = |&mut member: &mut u16| {
            entry_of(member, governance, keys)
                .is_none_or(|it| keys.identify(it).1 == self.newest[&member].generation)
        };
        self.wanted.extract_if(.., is_done).count() as u64
    }

    /// Each machine that a member has given up, and the one that it has now.
    pub fn moves(&self, governance: &Governance) -> Vec<(u16, u16)> {
        let present = governance.configuration().validators.iter().map(|it| number_of(it).0);
        let moved = present.filter(|&it| self.owner(it) != it);
        let former = |now: u16| {
            let machines = self.owners.keys().copied().chain([self.owner(now)]);
            let own = machines.filter(move |&it| it < now && self.owner(it) == self.owner(now));
            own.map(move |it| (it, now))
        };
        moved.flat_map(former).collect()
    }

    /// Whether the machines that are well are enough for any of the changes. A move waits for the
    /// members that refill, so it is not sure to be possible if one of those is not well (G13).
    pub fn can_go_on(&self, governance: &Governance, is_well: &impl Fn(u16) -> bool) -> bool {
        let members = &governance.configuration().validators;
        let is_in_place = |machine| members.iter().any(|it| number_of(it).0 == machine);
        let may_move =
            members.len() > 1 && governance.refilling().all(|it| is_well(number_of(it).0));
        self.machines().any(|it| is_well(it) && (may_move || is_in_place(it)))
    }

    /// The entries that the log lacks.
    pub fn entries(
        &self,
        governance: &Governance,
        keys: &TestNetwork,
        is_stolen: impl Fn(ValidatorIndex) -> bool,
    ) -> Vec<GovernanceEntry> {
        let applicant = |member: &u16| {
            let Keys { generation, machine } = self.newest[member];
            let mut applicant = keys.applicant(*member, generation);
            applicant.member.peer_address = address_of(machine);
            applicant
        };
        (self.wanted.iter().map(applicant))
            .filter(|new| governance.pending_key_changes().all(|it| it.member != new.member))
            .map(|new| {
                let present = governance.configuration().member(new.member.governance_key);
                keys.replace_validator(
                    governance,
                    new,
                    present.map(number_of).is_some_and(&is_stolen),
                )
            })
            .collect()
    }
}

fn entry_of<'a>(member: u16, governance: &'a Governance, keys: &TestNetwork) -> Option<&'a Member> {
    governance.configuration().member(keys.governance_key(member))
}
