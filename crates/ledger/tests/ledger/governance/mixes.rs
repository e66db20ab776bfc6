//! G10 and G13 under random mixes of moves, rotations and amendments, judged by what each machine
//! really holds. Member 0 lies in every other run.

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_protocol::{Configuration, LinkKey};

use super::*;

const SEEDS: u64 = 200;

struct Mix {
    council: Council,
    random: ChaCha8Rng,
    has_liar: bool,
    /// Whether a member calls its validator stolen when it changes its keys.
    calls_stolen: fn(&Self, &Member) -> bool,
    /// For keys that were put beside others, the first key of that machine.
    machines: BTreeMap<LinkKey, LinkKey>,
    /// The machines that have had a seat for long enough to fetch every block.
    whole: BTreeSet<LinkKey>,
    generations: BTreeMap<u16, u16>,
    next_number: u16,
}

impl Mix {
    fn machine(&self, member: &Member) -> LinkKey {
        self.machines.get(&member.link_key).copied().unwrap_or(member.link_key)
    }

    fn is_liar(&self, member: &Member) -> bool {
        self.has_liar && member.name == "bank-0"
    }

    /// Many entries are rejected.
    fn submit(&mut self, entry: GovernanceEntry) {
        let council = &mut self.council;
        council.now_ms += 1;
        let transfer = council.network.submission(entry, council.deadline());
        council.books.execute(council.now_ms, &[&[transfer]]);
    }

    fn step(&mut self) {
        let members = self.council.state().configuration().validators.clone();
        let member = members.choose(&mut self.random).unwrap();
        match self.random.random_range(0..40) {
            0 => self.amend(member),
            1 if self.council.state().pending_amendment().is_some() => {
                let Council { network, .. } = &self.council;
                self.submit(
                    network.go_without(self.council.state(), &[network.identify(member).0]),
                );
            }
            2..5 => self.change_keys(member),
            5..8 => _ = self.whole.insert(self.machine(member)),
            8..12 => self.council.wait_for_moves(),
            _ => self.declare(&members),
        }
    }

    fn amend(&mut self, member: &Member) {
        let (network, member) = (&self.council.network, member.governance_key);
        let new_key = network.governance_key(self.next_number + 1);
        let mut changes = vec![network.admit(self.next_number)];
        changes.push(Change::ReplaceGovernanceKey { member, new_key });
        let members = &self.council.state().configuration().validators;
        changes.push(Change::Remove(members.choose(&mut self.random).unwrap().governance_key));
        changes.retain(|_| self.random.random_bool(0.6));
        self.next_number += 2;
        self.submit(self.council.network.amend(self.council.state(), changes));
    }

    fn change_keys(&mut self, member: &Member) {
        let number = self.council.network.identify(member).0;
        let generation = *self.generations.entry(number).and_modify(|it| *it += 1).or_insert(1);
        if self.random.random_bool(0.3) {
            let new = self.council.member(number, generation).link_key;
            self.machines.insert(new, self.machine(member));
        }
        let Council { network, .. } = &self.council;
        let (new, is_stolen) =
            (network.applicant(number, generation), (self.calls_stolen)(self, member));
        self.submit(network.replace_validator(self.council.state(), new, is_stolen));
    }

    /// A guest may think itself whole, and still lacks the last blocks.
    fn declare(&mut self, members: &[Member]) {
        let state = self.council.state();
        let all: Vec<_> = members.iter().chain(state.invited()).collect();
        let one = *all.choose(&mut self.random).unwrap();
        let (machine, is_liar) = (self.machine(one), self.is_liar(one));
        let is_own = |it: &&Member| self.machine(it) == machine || (is_liar && self.is_liar(it));
        let own: Vec<_> = all.iter().copied().filter(is_own).collect();
        let is_sure = !is_liar && members.iter().any(|it| self.machine(it) == machine);
        let is_whole = if is_sure { self.whole.contains(&machine) } else { self.random.random() };
        let deadline = self.council.deadline();
        let due = self.council.network.declarations_of(&own, state, is_whole, deadline);
        if let Some(declaration) = due.choose(&mut self.random) {
            self.council.execute(declaration.clone()).unwrap();
        }
    }

    /// The liar counts, since a quorum allows for it.
    fn stays_whole(&self, old: &Member) -> bool {
        let mut members = self.council.state().configuration().validators.iter();
        members.find(|it| it.name == old.name).is_some_and(|new| {
            let is_same = self.machine(new) == self.machine(old);
            self.is_liar(old) || (is_same && self.whole.contains(&self.machine(old)))
        })
    }
}

#[test]
fn g13_a_quorum_stays_with_the_whole_history_at_every_handover_that_loses_a_machine() {
    assert_that_enough_stay(|_, _| false, Configuration::quorum);
}

#[test]
fn g13_a_quorum_stays_and_a_member_that_is_truly_robbed_never_waits() {
    assert_that_enough_stay(Mix::is_liar, Configuration::quorum);
}

/// That is beyond the fault model.
#[test]
fn g13_a_copy_stays_even_if_all_call_sound_validators_stolen() {
    assert_that_enough_stay(|_, _| true, |_| 1);
}

fn assert_that_enough_stay(
    calls_stolen: fn(&Mix, &Member) -> bool,
    enough: fn(&Configuration) -> usize,
) {
    let mut losses = 0;
    for seed in 0..SEEDS {
        let council = Council::of(4 + seed as usize % 4);
        let founders = &council.state().configuration().validators;
        let mut it = Mix {
            whole: founders.iter().map(|it| it.link_key).collect(),
            council,
            random: ChaCha8Rng::seed_from_u64(seed),
            has_liar: seed / 4 % 2 == 1,
            calls_stolen,
            machines: BTreeMap::new(),
            generations: BTreeMap::new(),
            next_number: 100,
        };
        for _ in 0..400 {
            let before = it.council.state().configuration().clone();
            it.step();
            let now = &it.council.state().configuration().validators;
            let is_lost = |old: &Member| {
                !it.is_liar(old) && now.iter().all(|new| it.machine(new) != it.machine(old))
            };
            if before.validators.len() > 2 && before.validators.iter().any(is_lost) {
                let staying = before.validators.iter().filter(|old| it.stays_whole(old)).count();
                assert!(staying >= enough(&before), "only {staying} stay with seed {seed}");
                losses += 1;
            }
            let state = it.council.state();
            let robbed = Vec::from_iter(now.iter().filter(|member| calls_stolen(&it, member)));
            if robbed.len() <= state.configuration().max_faulty() {
                let mut rescues = state.pending_key_changes().filter(|it| it.is_stolen_or_lost);
                assert!(!rescues.any(|it| state.is_held_back(it)), "it waits with seed {seed}");
            }
        }
    }
    assert!(losses > 3 * SEEDS, "only {losses} handovers lost a machine");
}
