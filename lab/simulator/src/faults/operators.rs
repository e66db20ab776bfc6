//! The members' operators, who change the network while it runs.
//!
//! They look at the log a few times a second, and submit what is still to be done. Amendments go one
//! at a time, and key changes beside them. A change that the faults leave no way to make is given
//! up. One that could be made and is not breaks P6.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use tidewater_checker::Promise;
use tidewater_protocol::{
    AddedParameter, Change, Currency, CurrencyRules, Governance, GovernanceEntry, Height,
    Parameters, Timestamp, Transfer, ValidatorIndex,
};
use tidewater_scenario::{FaultKind, next_leavers};
use tidewater_testkit::TestNetwork;

use super::key_changes::KeyChanges;
use crate::Widening;
use crate::event::HostId;
use crate::host::Host;
use crate::roster::number_of;
use crate::surroundings::Surroundings;

/// An entry is submitted again, signed anew, after this long.
const RESUBMISSION_INTERVAL: Duration = Duration::from_secs(3);
/// How long an amendment waits for members that are down, before a quorum goes without them.
const GO_WITHOUT_AFTER: Duration = Duration::from_secs(3);
/// How long a change may take while nothing stands in its way.
const CHANGE_LIMIT: Duration = Duration::from_secs(40);
/// How long a change stays impossible, after the last fault has begun or ended, until it is given up.
const HOPE: Duration = Duration::from_secs(6);

/// What one line of a fault file asks for, as far as it is still to be drafted.
struct Wish {
    kind: FaultKind,
    leavers: Vec<u16>,
    newcomers: Vec<u16>,
}

/// An amendment that has not taken effect yet.
struct Draft {
    kind: FaultKind,
    entry: GovernanceEntry,
    /// The number of amendments that the network has accepted once it accepts this one.
    number: u64,
    newcomers: Vec<u16>,
    /// Leavers, and who takes the place of each.
    heirs: Vec<(u16, u16)>,
    leavers: Vec<u16>,
    pending_since: Option<Timestamp>,
}

#[derive(Default)]
pub struct Operators {
    wishes: VecDeque<Wish>,
    draft: Option<Draft>,
    key_changes: KeyChanges,
    /// The machines whose new keys are in the log, so that members let them connect.
    invited: Vec<u16>,
    newcomer_count: u16,
    /// Who has taken whose place.
    heirs: BTreeMap<u16, u16>,
    /// The newest that any honest validator has shown.
    view: Option<(Height, Arc<Governance>)>,
    submit_at: Timestamp,
    /// Whether the changes under way could be made, and since when that has been so.
    outlook: (bool, Timestamp),
    looked_at: Timestamp,
    /// For how long since that moment the pending amendment has had to wait for archives.
    excused: Option<(Timestamp, Duration)>,
}

impl Operators {
    pub fn are_done(&self) -> bool {
        self.wishes.is_empty() && self.draft.is_none() && self.key_changes.wanted.is_empty()
    }

    /// The member itself, or whoever has taken its place.
    pub fn holder(&self, member: u16) -> u16 {
        self.heirs.get(&member).map_or(member, |&heir| self.holder(heir))
    }

    pub fn ask_for(
        &mut self,
        kind: FaultKind,
        members: Vec<u16>,
        hosts: &mut [Host],
        world: &mut Surroundings<'_>,
    ) {
        (self.outlook.1, self.submit_at) = (world.now(), world.now());
        if kind == FaultKind::RotateKeys {
            return members.into_iter().for_each(|it| self.key_changes.ask_for(it, None));
        }
        let admits = matches!(kind, FaultKind::ReplaceMembers | FaultKind::AddMembers);
        let removes = matches!(kind, FaultKind::ReplaceMembers | FaultKind::RemoveMembers);
        let first = world.scenario.validators as u16 + self.newcomer_count;
        let count = if admits { members.len() as u16 } else { 0 };
        self.newcomer_count += count;
        if kind == FaultKind::ReplaceMembers && world.scenario.has(Widening::Moves) {
            for (member, clean) in members.into_iter().zip(first..) {
                world.note(format_args!("OPERATORS move {member} to {clean}"));
                self.key_changes.ask_for(member, Some(clean));
                hosts[HostId::first(ValidatorIndex(clean)).index()].put_in_service(world);
            }
            return;
        }
        let leavers = if removes { members } else { Vec::new() };
        self.wishes.push_back(Wish { kind, leavers, newcomers: (first..first + count).collect() });
    }

    /// Returns the entries to submit now. `well` are the sound validators that can reach a quorum.
    pub fn patrol(
        &mut self,
        well: &[HostId],
        are_faults_over: bool,
        hosts: &mut [Host],
        world: &mut Surroundings<'_>,
    ) -> Vec<Transfer> {
        let passed = world.now().since(std::mem::replace(&mut self.looked_at, world.now()));
        if self.are_done() {
            return Vec::new();
        }
        let Some(governance) = self.look(hosts, world) else { return Vec::new() };
        let is_well = |it: u16| well.contains(&HostId::first(ValidatorIndex(it)));
        self.note_progress(&governance, hosts, world);
        if self.draft.is_none() {
            self.draft = self.next_draft(&governance, &is_well, world);
            for &newcomer in self.draft.iter().flat_map(|draft| &draft.newcomers) {
                hosts[HostId::first(ValidatorIndex(newcomer)).index()].put_in_service(world);
                self.submit_at = world.now();
            }
        }
        // G14: every change waits for a while after the limit on deadlines was lowered.
        if world.scenario.has(Widening::OddAmendments) {
            self.outlook.1 = self.outlook.1.max(governance.key_changes_due_at());
        }
        self.excused.take_if(|(since, _)| *since != self.outlook.1);
        let is_pending = self.draft.as_ref().is_some_and(|it| it.pending_since.is_some());
        if is_pending && !can_quorum_be_whole(&governance, world) {
            self.excused.get_or_insert((self.outlook.1, Duration::ZERO)).1 += passed;
        }
        // A change of keys needs no archive.
        let excused = self.excused.filter(|_| !self.key_changes.can_go_on(&governance, &is_well));
        let limit = CHANGE_LIMIT + excused.map_or(Duration::ZERO, |(_, it)| it);
        self.judge_delay(self.can_go_on(&governance, &is_well), are_faults_over, limit, world);
        if world.now() < self.submit_at {
            return Vec::new();
        }
        self.submit_at = world.now() + RESUBMISSION_INTERVAL;
        // The deadline that `tidewater governance submit` sets.
        let deadline =
            world.clients_time() + governance.configuration().parameters.max_deadline_ahead() / 2;
        let entries = self.entries(&governance, &is_well, world).into_iter();
        entries.map(|entry| world.keys.submission(entry, deadline)).collect()
    }

    fn look(&mut self, hosts: &[Host], world: &Surroundings<'_>) -> Option<Arc<Governance>> {
        let honest = hosts.iter().filter(|host| world.watch.is_honest(host.id.validator));
        let views = honest
            .filter_map(Host::awake)
            .map(|it| (it.reader.head().height, it.reader.governance()));
        self.view = views.chain(self.view.take()).max_by_key(|(height, _)| *height);
        self.view.as_ref().map(|(_, governance)| governance.clone())
    }

    fn note_progress(
        &mut self,
        governance: &Governance,
        hosts: &[Host],
        world: &mut Surroundings<'_>,
    ) {
        let now = world.now();
        if world.scenario.has(Widening::Moves) {
            self.follow_moves(governance, hosts, world);
        }
        let rotated = self.key_changes.take_done(governance, &world.keys);
        world.meter.effect(FaultKind::RotateKeys, "new keys in force", rotated);
        if rotated > 0 {
            self.outlook.1 = now;
        }
        let is_accepted = |it: &&mut Draft| governance.draft(Vec::new(), now).number > it.number;
        let Some(draft) = self.draft.as_mut().filter(is_accepted) else { return };
        if governance.pending_amendment().is_none() {
            world.meter.effect(draft.kind, "amendments in force", 1);
            self.heirs.extend(draft.heirs.iter().copied());
            (self.draft, self.outlook.1, self.submit_at) = (None, now, now);
        } else if draft.pending_since.is_none() {
            draft.pending_since = Some(now);
            // Only now do members let the newcomers connect.
            for &newcomer in &draft.newcomers {
                hosts[HostId::first(ValidatorIndex(newcomer)).index()].reconnect(world);
            }
        }
    }

    fn follow_moves(
        &mut self,
        governance: &Governance,
        hosts: &[Host],
        world: &mut Surroundings<'_>,
    ) {
        let invited: Vec<_> =
            governance.pending_key_changes().map(|it| number_of(&it.member).0).collect();
        for &machine in invited.iter().filter(|it| !self.invited.contains(it)) {
            hosts[HostId::first(ValidatorIndex(machine)).index()].reconnect(world);
        }
        self.invited = invited;
        for (former, present) in self.key_changes.moves(governance) {
            let is_new = self.heirs.insert(former, present).is_none();
            world.meter.count("moves to clean machines", is_new.into());
        }
    }

    fn next_draft(
        &mut self,
        governance: &Governance,
        is_well: &impl Fn(u16) -> bool,
        world: &mut Surroundings<'_>,
    ) -> Option<Draft> {
        let wanted: Vec<u16> =
            self.wishes.front()?.leavers.iter().map(|&it| self.holder(it)).collect();
        let (wish, members) = (self.wishes.front_mut()?, numbers(governance));
        wish.leavers = wanted.into_iter().filter(|it| members.contains(it)).collect();
        let leavers =
            next_leavers(&wish.leavers, &members, governance.configuration().quorum(), is_well);
        if leavers.is_empty() && !wish.leavers.is_empty() {
            return None;
        }
        let kind = wish.kind;
        let count =
            if kind == FaultKind::ReplaceMembers { leavers.len() } else { wish.newcomers.len() };
        let newcomers = wish.newcomers[..count].to_vec();

        let keys = &world.keys;
        let mut changes: Vec<_> = leavers
            .iter()
            .map(|&it| Change::Remove(keys.governance_key(self.key_changes.owner(it))))
            .collect();
        changes.extend(newcomers.iter().map(|&it| keys.admit(it)));
        if kind == FaultKind::AmendRules {
            changes = new_rules(governance, world);
        } else if needs_larger_batches(&changes, governance, world) {
            let (kind, leavers, newcomers) = (FaultKind::AmendRules, Vec::new(), Vec::new());
            self.wishes.push_front(Wish { kind, leavers, newcomers });
            return self.next_draft(governance, is_well, world);
        }
        wish.leavers.retain(|it| !leavers.contains(it));
        wish.newcomers.drain(..count);
        self.wishes.pop_front_if(|wish| wish.leavers.is_empty());
        world.note(format_args!("OPERATORS {kind}: {leavers:?} to leave, {newcomers:?} to join"));
        (!changes.is_empty()).then(|| Draft {
            kind,
            number: governance.draft(Vec::new(), world.now()).number,
            entry: world.keys.amend(governance, changes),
            heirs: leavers.iter().copied().zip(newcomers.iter().copied()).collect(),
            newcomers,
            leavers,
            pending_since: None,
        })
    }

    /// Whether the validators that are well are enough for any change that is under way.
    fn can_go_on(&self, governance: &Governance, is_well: &impl Fn(u16) -> bool) -> bool {
        let can_amend = self.draft.as_ref().is_some_and(|draft| {
            let mut staying = numbers(governance);
            staying.retain(|&it| draft.leavers.iter().all(|&leaver| self.holder(leaver) != it));
            let next = [&staying[..], &draft.newcomers].concat();
            let well_among = |some: &[u16]| some.iter().filter(|&&it| is_well(it)).count();
            well_among(&staying) >= governance.configuration().quorum()
                && next.len() - well_among(&next) <= (next.len() - 1) / 3
        });
        can_amend || self.key_changes.can_go_on(governance, is_well)
    }

    fn judge_delay(
        &mut self,
        is_possible: bool,
        are_faults_over: bool,
        limit: Duration,
        world: &mut Surroundings<'_>,
    ) {
        if self.outlook.0 != is_possible || !(is_possible || are_faults_over) {
            self.outlook = (is_possible, world.now());
        }
        let waited = world.now().since(self.outlook.1);
        if is_possible && waited > limit {
            let obstacle = match self.draft {
                Some(Draft { pending_since: None, .. }) => Some("it was never accepted".into()),
                _ => self.view.as_ref().and_then(|(_, governance)| governance.obstacle()),
            };
            let detail = format!(
                "a change is stuck: {obstacle:?}, new keys of {:?}",
                self.key_changes.wanted
            );
            world.watch.report(Promise::Recovery, detail);
        } else if !is_possible && waited > HOPE {
            world.note(format_args!("OPERATORS give up"));
            world.meter.changes_given_up += 1;
            (self.wishes, self.draft, self.key_changes.wanted) = Default::default();
        }
    }

    fn entries(
        &self,
        governance: &Governance,
        is_well: &impl Fn(u16) -> bool,
        world: &Surroundings<'_>,
    ) -> Vec<GovernanceEntry> {
        let keys = &world.keys;
        let is_stolen = |it| world.scenario.is_coded() && !world.watch.is_honest(it);
        let mut entries = self.key_changes.entries(governance, keys, is_stolen);
        match self.draft.as_ref().map(|draft| (draft, draft.pending_since)) {
            Some((draft, None)) => entries.push(draft.entry.clone()),
            Some((_, Some(since))) if world.now().since(since) >= GO_WITHOUT_AFTER => {
                let awaited = governance.awaited();
                let absent = awaited.iter().map(|it| number_of(it).0).filter(|&it| !is_well(it));
                let absent: Vec<_> = absent.map(|it| self.key_changes.owner(it)).collect();
                if (1..=governance.next_configuration().max_faulty()).contains(&absent.len()) {
                    entries.push(keys.go_without(governance, &absent));
                }
            }
            _ => {}
        }
        entries
    }
}

/// G10 needs a quorum whose history is whole, and no member's is while its archive is out of reach (A6).
/// So an amendment's time stands still while too many are. It does not begin again.
fn can_quorum_be_whole(governance: &Governance, world: &Surroundings<'_>) -> bool {
    let has_archive = |it: &u16| !world.is_archive_down(ValidatorIndex(*it));
    numbers(governance).into_iter().filter(has_archive).count()
        >= governance.configuration().quorum()
}

fn numbers(governance: &Governance) -> Vec<u16> {
    governance.configuration().validators.iter().map(|it| number_of(it).0).collect()
}

/// Validators refuse an entry that is larger than a batch, and a scenario's batches may be smaller
/// than any that an amendment could set. The operators then pass [`new_rules`] first.
fn needs_larger_batches(
    changes: &[Change],
    governance: &Governance,
    world: &mut Surroundings<'_>,
) -> bool {
    let entry = world.keys.amend(governance, changes.to_vec());
    let size_bytes = world.keys.submission(entry, world.now()).bytes().len();
    let limit_bytes = governance.configuration().parameters.max_batch_bytes as usize;
    if size_bytes > limit_bytes {
        world.note(format_args!("OPERATORS need {size_bytes} bytes, in batches of {limit_bytes}"));
    }
    size_bytes > limit_bytes && limit_bytes < Transfer::MAX_GOVERNANCE_BYTES
}

/// Other limits, some lower and some higher, as far as an amendment may set them. And a currency.
fn new_rules(governance: &Governance, world: &mut Surroundings<'_>) -> Vec<Change> {
    let (old, random) = (governance.configuration(), &mut world.random);
    let currency: Currency = "EUR".parse().expect("it is a currency code");
    let rules = CurrencyRules { currency, ..old.currencies[0] };
    // A run for speed measures the handover alone, and no amendment may set its shrunk limits.
    if world.scenario.is_sampled {
        return vec![world.keys.add_currency(rules, TestNetwork::ISSUER)];
    }
    let mut pick = |choices: &[u32]| *choices.choose(random).expect("there is a choice");
    let mut parameters = Parameters {
        max_deadline_ahead_ms: (old.parameters.max_deadline_ahead_ms + pick(&[0, 14_000]))
            .min(600_000),
        max_batch_lifetime_ms: pick(&[10_000, 30_000, 60_000]),
        max_block_certificates: pick(&[64, 1_024]),
        author_window_batches: pick(&[16, 128]),
        batch_interval_ms: (old.parameters.batch_interval_ms * pick(&[1, 4]) / 2).clamp(1, 2_000),
        max_batch_bytes: old.parameters.max_batch_bytes.max(1 << 16),
        author_rate_bytes_per_s: old.parameters.author_rate_bytes_per_s.max(100_000),
        author_window_bytes: old.parameters.author_window_bytes.max(1 << 20),
        ..old.parameters.clone()
    };
    if world.scenario.has(Widening::OddAmendments) {
        // Clocks that are off for good must stay within the skew.
        if !world.scenario.has(Widening::ClockOffsets) {
            parameters.max_clock_skew_ms = pick(&[250, 1_000, 5_000]);
        }
        parameters.max_batch_lifetime_ms = pick(&[10_000, 300_000]);
        // After a fall from more, the next change would have to wait for many minutes (G14).
        if old.parameters.max_deadline_ahead_ms <= 60_000 {
            parameters.max_deadline_ahead_ms = pick(&[10_000, 120_000, 600_000]);
        }
        parameters.max_batch_bytes = pick(&[1 << 16, 1 << 19]);
        parameters.block_interval_ms = pick(&[1, 50, 300]);
        parameters.batch_interval_ms = pick(&[1, 50, 300]);
    }
    if world.scenario.votes_on_coding() {
        parameters = parameters.with(AddedParameter::CodeAfterMs, pick(&[10_000, 12_000]).into());
    }
    parameters.max_batch_lifetime_ms =
        parameters.max_batch_lifetime_ms.max(parameters.least_batch_lifetime_ms());
    parameters = parameters.with_intervals_that_may_follow(&old.parameters);
    let least_ms = parameters.least_deadline_ahead_ms(world.scenario.hosts());
    parameters.max_deadline_ahead_ms = parameters.max_deadline_ahead_ms.max(least_ms);
    let mut changes = vec![Change::SetParameters(parameters)];
    if old.currencies.iter().all(|it| it.currency != currency) && world.random.random() {
        changes.push(world.keys.add_currency(rules, TestNetwork::ISSUER));
    }
    changes
}
