//! The real rules of coded history, among more members than the simulator can run.
//!
//! A machine is only a list of what it keeps. The schedule is the worst: the slowest machines work
//! only if the log cannot go on without them, the faulty are those that have the most, and all claim
//! a whole history, so that G10 and G13 protect nothing. Leavers vanish at the handover.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_protocol::{
    BlockResults, Cut, Keep, KeptPieces, LinkKey, PIECES_NEEDED, PieceSet, PublicKey,
};

use super::coding::{AGE_MS, coding, cut};
use super::*;

#[derive(Default)]
struct Machine {
    slowness: u32,
    is_faulty: bool,
    /// For each cut.
    pieces: Vec<PieceSet>,
}

struct Model {
    network: TestNetwork,
    state: Governance,
    block: BlockResults,
    cuts: Vec<Cut>,
    /// Of so many cuts, somebody may have dropped a copy.
    dropped_count: usize,
    machines: BTreeMap<LinkKey, Machine>,
    next_number: u16,
    random: ChaCha8Rng,
}

impl Model {
    fn new(size: usize, seed: u64) -> Self {
        let parameters = Parameters { key_change_interval_ms: 0, ..coding(150) };
        let network = TestNetwork::with(size, 1, parameters);
        Self {
            state: Governance::new(&network.committee),
            block: BlockResults { timestamp: START, ..*Books::on(network.clone()).ledger.head() },
            network,
            cuts: Vec::new(),
            dropped_count: 0,
            machines: BTreeMap::new(),
            next_number: size as u16,
            random: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    fn members(&self) -> &[Member] {
        &self.state.configuration().validators
    }

    /// How many members one change can do without.
    fn spare(&self) -> usize {
        self.members().len() - self.state.configuration().quorum()
    }

    fn progress(&self) -> (Epoch, u64) {
        (self.state.epoch(), self.state.coding().unwrap().coded())
    }

    /// Each entry has a block of its own.
    fn execute(&mut self, submitter: PublicKey, entry: GovernanceEntry) {
        self.state.apply(submitter, &entry, self.block.timestamp).unwrap();
        if self.state.is_handover_due(self.block.timestamp) {
            self.state.hand_over(self.block);
        }
        self.check();
    }

    fn check(&self) {
        let machines =
            Vec::from_iter(self.members().iter().flat_map(|it| self.machines.get(&it.link_key)));
        for number in 0..self.dropped_count {
            let pieces = machines.iter().flat_map(|it| it.pieces.get(number));
            let all = pieces.fold(PieceSet::default(), |all, &it| all | it);
            assert!(all.len() > PIECES_NEEDED, "only {all:?} are left of cut {number}");
        }
    }

    /// Does a machine's duty, and says so. A faulty one only says so.
    fn work(&mut self, key: LinkKey) {
        let duty = self.state.duty(&[key], self.block.timestamp);
        let count = self.cuts.iter().take_while(|it| duty.of(it) != Keep::Copy).count();
        if let Some(Machine { is_faulty: false, pieces, .. }) = self.machines.get_mut(&key) {
            pieces.resize(count.max(pieces.len()), PieceSet::default());
            pieces[..count].iter_mut().for_each(|it| *it = *it | duty.pieces);
        }
        let kept = KeptPieces::new(duty.pieces, count as u64, &[]);
        if self.state.is_news(key, kept) {
            self.execute(key.into(), GovernanceEntry::Keeps(kept));
        }
        let duty = self.state.duty(&[key], self.block.timestamp);
        let dropped = self.cuts.iter().filter(|it| duty.may_drop_copy(it.number, duty.pieces));
        self.dropped_count = self.dropped_count.max(dropped.count());
        self.check();
    }

    /// The faulty recover. Then as many others lose all they have as both committees tolerate.
    fn strike(&mut self, next: &[Member]) {
        let faulty = self
            .machines
            .iter_mut()
            .filter_map(|(&key, it)| std::mem::take(&mut it.is_faulty).then_some(key));
        faulty.collect::<Vec<_>>().into_iter().for_each(|key| self.work(key));
        let mut committees =
            [self.members().to_vec(), next.to_vec()].map(|it| ((it.len() - 1) / 3, it));
        let mut machines: Vec<_> = self.machines.iter_mut().collect();
        machines.sort_by_key(|(_, it)| {
            (Reverse((it.pieces.len(), it.pieces.last().map(|it| it.len()))), it.slowness)
        });
        for (&key, machine) in machines {
            let own =
                committees.iter_mut().filter(|(_, all)| all.iter().any(|it| it.link_key == key));
            let rooms: Vec<_> = own.map(|(room, _)| room).collect();
            if rooms.iter().all(|room| **room > 0) {
                rooms.into_iter().for_each(|room| *room -= 1);
                (machine.is_faulty, machine.pieces) = (true, Vec::new());
            }
        }
        self.check();
    }

    /// Lets the machines work until the log has gone on. The faulty are first, or else silent.
    fn run(&mut self, next: &[Member]) {
        let entries = self.members().iter().chain(self.state.invited());
        let mut keys: Vec<_> = entries.map(|it| it.link_key).collect();
        self.machines.retain(|key, _| keys.contains(key));
        for &key in &keys {
            let slowness = self.random.random();
            self.machines.entry(key).or_insert(Machine { slowness, ..Machine::default() });
        }
        let (before, are_faulty_silent) = (self.progress(), self.random.random_ratio(1, 4));
        self.strike(next);
        keys.sort_by_key(|key| (!self.machines[key].is_faulty, self.machines[key].slowness));
        for &key in &keys {
            while let Some(&ready) = self.state.declarations_due(key, true, u32::MAX).first() {
                self.execute(key.into(), GovernanceEntry::Ready(ready));
            }
        }
        for key in keys {
            if self.progress() == before && !(are_faulty_silent && self.machines[&key].is_faulty) {
                self.work(key);
            }
        }
        assert_ne!(self.progress(), before, "the faulty have stopped it");
    }

    fn code(&mut self) {
        let now_ms = self.block.timestamp.since(START).as_millis() as u64;
        self.cuts.push(cut(self.cuts.len() as u64, now_ms));
        self.block.timestamp = self.block.timestamp + Duration::from_millis(AGE_MS);
        self.run(&self.state.next_configuration().validators);
    }

    fn amend(&mut self, leaving: usize, joining: usize) {
        let leavers =
            self.state.configuration().validators.iter().sample(&mut self.random, leaving);
        let mut changes: Vec<_> =
            leavers.iter().map(|it| Change::Remove(it.governance_key)).collect();
        changes.extend((self.next_number..).take(joining).map(|it| self.network.admit(it)));
        self.next_number += joining as u16;
        self.execute(self.network.wallet(0), self.network.amend(&self.state, changes));
        self.run(&self.state.next_configuration().validators);
    }

    fn move_one(&mut self) {
        let mut next = self.members().to_vec();
        let entry = next.iter_mut().choose(&mut self.random).unwrap();
        let (number, generation) = self.network.identify(entry);
        let applicant = self.network.applicant(number, generation + 1);
        *entry = applicant.member.clone();
        self.execute(self.network.wallet(0), self.network.change_keys(&self.state, applicant));
        self.run(&next);
    }
}

#[test]
fn every_chunk_outlasts_a_committee_that_goes_from_100_to_4_to_150_and_is_replaced_by_thirds() {
    let mut it = Model::new(100, 0);
    while it.members().len() > 4 {
        it.code();
        it.amend(it.spare().min(it.members().len() - 4), 0);
    }
    it.amend(0, 146);
    for _ in 0..4 {
        it.code();
        it.amend(it.spare(), it.spare());
    }
    assert_eq!((it.members().len(), it.dropped_count), (150, it.cuts.len()));
}

#[test]
fn every_chunk_outlasts_any_order_of_steps_amendments_and_moves() {
    for seed in 0..100 {
        let mut it = Model::new(1 + seed as usize % 25, seed);
        for _ in 0..20 {
            let (leaving, joining) =
                (it.random.random_range(0..=it.spare()), it.random.random_range(0..5));
            match it.random.random_range(0..4) {
                0 if leaving + joining > 0 => it.amend(leaving, joining),
                1 | 2 if it.members().len() > 1 => it.move_one(),
                _ => it.code(),
            }
        }
        assert_eq!(it.dropped_count, it.cuts.len());
    }
}
