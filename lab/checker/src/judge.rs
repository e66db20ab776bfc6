//! Holds one honest log against what clients were told, and against the rules of money.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use hashbrown::HashSet;
use rayon::prelude::*;
use tidewater_protocol::{
    Balance, BookStatus, Committee, Handover, Height, HoldStatus, OpeningBalances, Outcome,
    Position, Settings, Supply, Timestamp, Transfer, TransferId,
};

use crate::Promise::{AckedIsSaved, AtMostOnce, HonestMoney, NoSilentLoss, NoSkipping, OneLog};
use crate::paid_once::UsedKeys;
use crate::replay::{EarlierAccounts, Replay};
use crate::violation::Findings;
use crate::{Ending, Entry, Record, Violation, second_opinion};

const SIGNATURES_AT_ONCE: usize = 256;
/// Simulated runs are small and many at a time: they are better off without threads.
const LEAST_FOR_THREADS: usize = 1024;
/// The accounts of this many entries are fetched from memory together.
const ENTRIES_AT_ONCE: usize = 32;

/// What a receipt said.
struct Claim {
    position: Position,
    id: TransferId,
    outcome: Outcome,
    /// Whether the record shows that the sender signed this transfer.
    is_ours: bool,
}

/// What a validator said of the state after one block.
#[derive(Debug, PartialEq)]
enum Answer {
    Balance(Balance),
    Settings(Box<Settings>),
    Supply(Balance),
    Hold(HoldStatus),
    Book(BookStatus),
}

impl Answer {
    fn block(&self) -> (Height, Timestamp) {
        match self {
            Self::Balance(it) | Self::Supply(it) => (it.height, it.timestamp),
            Self::Settings(it) => (it.height, it.timestamp),
            Self::Hold(it) => (it.height, it.timestamp),
            Self::Book(it) => (it.height, it.timestamp),
        }
    }
}

/// Reads a log from position 0, a page at a time.
pub struct Judge<'a> {
    committee: &'a Committee,
    replay: Replay,
    /// Those that the log has not reached yet, the next one last.
    handovers: Vec<Handover>,
    /// Claims and answers that the log has not reached yet, the next one last.
    claims: Vec<Claim>,
    answers: Vec<(u16, Answer)>,
    expired: HashSet<TransferId>,
    /// By the second of their deadlines. Once that has passed, a second copy is found as a late one.
    seen: BTreeMap<u64, HashSet<TransferId>>,
    used_keys: UsedKeys,
    next_position: Position,
    last_block: (Height, Timestamp),
    signature_share: (u64, u64),
    has_real_signatures: bool,
    has_accepted_loss: bool,
    findings: Findings,
}

impl<'a> Judge<'a> {
    /// Prepares to judge a record.
    pub fn new(committee: &'a Committee, opening: &OpeningBalances, record: &Record) -> Self {
        let (mut claims, mut expired) = (Vec::new(), HashSet::new());
        let sent = record.submissions.iter().map(|sent| (sent.id, sent.ending, true));
        let asked = record.lookups.iter().map(|asked| (asked.id, asked.answer, false));
        for (id, ending, is_ours) in sent.chain(asked) {
            match ending {
                Ending::Settled { position, outcome } => {
                    claims.push(Claim { position, id, outcome, is_ours });
                }
                Ending::Expired => drop(expired.insert(id)),
                Ending::Refused | Ending::Unanswered => {}
            }
        }
        claims.sort_unstable_by_key(|claim| Reverse(claim.position));
        let mut answers =
            Vec::from_iter(record.balances.iter().map(|&(by, it)| (by, Answer::Balance(it))));
        answers.extend(
            record.settings.iter().map(|(by, it)| (*by, Answer::Settings(it.clone().into()))),
        );
        answers.extend(record.supplies.iter().map(|&(by, Supply(it))| (by, Answer::Supply(it))));
        answers.extend(record.holds.iter().map(|&(by, it)| (by, Answer::Hold(it))));
        answers.extend(record.books.iter().map(|&(by, it)| (by, Answer::Book(it))));
        answers.sort_by_key(|(_, answer)| Reverse(answer.block().0));
        Self {
            committee,
            handovers: Vec::new(),
            replay: Replay::new(committee, opening),
            seen: BTreeMap::new(),
            claims,
            answers,
            expired,
            used_keys: UsedKeys::default(),
            next_position: Position(0),
            last_block: Default::default(),
            signature_share: (0, 1),
            has_real_signatures: false,
            has_accepted_loss: record.has_accepted_loss,
            findings: acked_but_not_found(record),
        }
    }

    /// The handovers that the validators certified, oldest first. The log does not show where an
    /// epoch ends. Each must be what the governance entries before it lead to, and none be missing.
    pub fn with_handovers(self, handovers: &[Handover]) -> Self {
        Self { handovers: handovers.iter().rev().cloned().collect(), ..self }
    }

    /// For a ledger that was aged before its first block.
    pub fn with_earlier_accounts(mut self, earlier: EarlierAccounts) -> Self {
        self.replay.add_earlier(earlier);
        self
    }

    /// Verifies only one part of the signatures that the record does not vouch for. This is for
    /// when `parts` judges, each with a shard of the record, read equal logs.
    /// Each also remembers only a part of the references that no transfer has claimed.
    pub fn sharing_signatures(mut self, part: u64, parts: u64) -> Self {
        self.used_keys.share = (part, parts);
        Self { signature_share: (part, parts), ..self }
    }

    /// Checks signatures as Ed25519 with another library, and not with the committee's verifier,
    /// which is the validators' own. Only a simulation's stand-ins need that one.
    pub fn with_real_signatures(self) -> Self {
        Self { has_real_signatures: true, ..self }
    }

    /// Judges the next entries.
    pub fn read(&mut self, entries: &[Entry]) {
        let (part, parts) = self.signature_share;
        let mut strangers = Vec::new();
        let id_of = |entry: &Entry| entry.transfer.id();
        let ids: Vec<_> = match entries.len() > LEAST_FOR_THREADS && self.has_real_signatures {
            true => entries.par_iter().map(id_of).collect(),
            false => entries.iter().map(id_of).collect(),
        };
        for (index, (entry, id)) in entries.iter().zip(ids).enumerate() {
            if index % ENTRIES_AT_ONCE == 0 {
                let next = entries[index..].iter().take(ENTRIES_AT_ONCE);
                self.replay.fetch(next.filter_map(|entry| entry.transfer.plain_leg()));
            }
            if entry.height != self.last_block.0 {
                self.check_that_epoch_goes_on();
                self.close_blocks_below(entry.height);
                self.replay.pass_time(entry.timestamp);
                self.seen = self.seen.split_off(&second_of(entry.timestamp));
            }
            self.check_place(entry, id);
            self.check_keys(entry);
            self.check_money(entry);
            if !self.check_claims(entry, id) && entry.position.0 % parts == part {
                strangers.push(entry.transfer.clone());
            }
        }
        for id in self.forgeries(&strangers) {
            self.findings.add(HonestMoney, format_args!("{id} is in the log, badly signed"));
        }
    }

    /// How many holds the entries so far have settled or released.
    pub fn ended_holds(&self) -> u64 {
        self.replay.ended_holds
    }

    /// Ends the log, which is known to hold all blocks up to `height`. Balances from later
    /// heights cannot be judged.
    pub fn finish(mut self, height: Height) -> Vec<Violation> {
        self.close_blocks_below(height.next());
        let end = self.next_position;
        for Claim { id, position, .. } in self.claims.into_iter().rev() {
            let detail = format_args!("{id} has a receipt for {position}; the log ends at {end}");
            self.findings.add(NoSilentLoss, detail);
        }
        self.findings.into_list()
    }

    fn check_place(&mut self, entry: &Entry, id: TransferId) {
        let Entry { position, height, timestamp, .. } = *entry;
        let expected = std::mem::replace(&mut self.next_position, position.next());
        let (last_height, last_time) = std::mem::replace(&mut self.last_block, (height, timestamp));
        let mut found = |promise, what: &str| {
            self.findings.add(promise, format_args!("{id} at position {position} {what}"));
        };
        if position != expected {
            found(NoSkipping, &format!("stands where {expected} should"));
        }
        if height < last_height || timestamp.cmp(&last_time) != height.cmp(&last_height) {
            found(OneLog, "is in a block whose height or time is out of order");
        }
        if !self.seen.entry(second_of(id.deadline())).or_default().insert(id) {
            found(AtMostOnce, "is in the log a second time");
        }
        if timestamp > entry.transfer.deadline() {
            found(AtMostOnce, "got its place after its deadline");
        }
        if self.expired.contains(&id) {
            found(AtMostOnce, "was said to have expired, so its sender may pay again");
        }
    }

    fn check_keys(&mut self, entry: &Entry) {
        if let Some((wallet, key)) = self.used_keys.add(entry, self.replay.keeps_rejections()) {
            let detail =
                format_args!("position {} uses {wallet}'s key {key} again", entry.position);
            self.findings.add(AtMostOnce, detail);
        }
    }

    fn check_money(&mut self, entry: &Entry) {
        let Entry { position, transfer, outcome, .. } = entry;
        let action =
            transfer.action().ok().filter(|_| transfer.network() == self.committee.network());
        match action.and_then(|action| self.replay.step(entry, &action)) {
            Some(true) => {}
            Some(false) => {
                let detail = format_args!("position {position} is {outcome:?}, unlike the replay");
                self.findings.add(HonestMoney, detail);
            }
            None => {
                let detail = format_args!("position {position} is no transfer of this network");
                self.findings.add(HonestMoney, detail);
            }
        }
    }

    /// Returns whether a client of the record signed the entry.
    fn check_claims(&mut self, entry: &Entry, id: TransferId) -> bool {
        let mut is_ours = false;
        while let Some(claim) = self.claims.pop_if(|claim| claim.position <= entry.position) {
            if (claim.position, claim.id, claim.outcome) == (entry.position, id, entry.outcome) {
                is_ours |= claim.is_ours;
            } else {
                let detail = format_args!(
                    "a receipt has {} {:?} at {}; the log has {id} {:?} at {}",
                    claim.id, claim.outcome, claim.position, entry.outcome, entry.position,
                );
                self.findings.add(AckedIsSaved, detail);
            }
        }
        is_ours
    }

    /// A later block has entries, so a handover that was due has had to be certified.
    fn check_that_epoch_goes_on(&mut self) {
        let (last_height, last_time) = self.last_block;
        let is_certified = self.handovers.last().is_some_and(|it| it.last.height == last_height);
        if self.replay.is_handover_due(last_time) && !is_certified {
            self.findings
                .add(OneLog, format_args!("block {last_height} should have ended its epoch"));
        }
    }

    fn close_blocks_below(&mut self, height: Height) {
        while let Some(handover) = self.handovers.pop_if(|it| it.last.height < height) {
            self.check_balances_below(handover.last.height);
            if self.has_accepted_loss {
                self.replay.allow_loss_block(&handover);
            }
            if !self.replay.hand_over(&handover) {
                let epoch = handover.epoch;
                self.findings.add(
                    OneLog,
                    format_args!("the log does not lead to the handover into epoch {epoch}"),
                );
            }
        }
        self.check_balances_below(height);
    }

    fn check_balances_below(&mut self, height: Height) {
        while let Some((validator, said)) = self.answers.pop_if(|(_, it)| it.block().0 < height) {
            let replayed = match &said {
                Answer::Balance(it) => Answer::Balance(self.replay.balance(it)),
                Answer::Settings(it) => Answer::Settings(self.replay.settings(it).into()),
                Answer::Supply(it) => Answer::Supply(self.replay.supply(it)),
                Answer::Book(it) => Answer::Book(self.replay.book_status(it)),
                &Answer::Hold(it) => {
                    Answer::Hold(HoldStatus { open: self.replay.is_open(it.id), ..it })
                }
            };
            if said != replayed {
                let detail = format_args!("validator {validator}: {said:?}, replayed {replayed:?}");
                self.findings.add(HonestMoney, detail);
            }
            self.check_time(validator, said.block());
        }
    }

    /// The log shows only blocks that have entries, so the time of another is known only roughly.
    fn check_time(&mut self, validator: u16, (height, timestamp): (Height, Timestamp)) {
        let (last_height, last_time) = self.last_block;
        if timestamp.cmp(&last_time) != height.cmp(&last_height) {
            let detail =
                format_args!("validator {validator} dates block {height} at {timestamp:?}");
            self.findings.add(OneLog, detail);
        }
    }

    fn forgeries(&self, transfers: &[Transfer]) -> Vec<TransferId> {
        let are_signed = |some: &[Transfer]| match self.has_real_signatures {
            true => second_opinion::are_signed(some),
            false => self.committee.verifier().verify_transfers(some),
        };
        let forged_among = |some: &[Transfer]| -> Vec<TransferId> {
            let suspects = if are_signed(some) { &[] } else { some };
            let alone = suspects.chunks(1).filter(|one| !are_signed(one));
            alone.map(|one| one[0].id()).collect()
        };
        if transfers.len() <= LEAST_FOR_THREADS {
            forged_among(transfers)
        } else {
            transfers.par_chunks(SIGNATURES_AT_ONCE).flat_map_iter(forged_among).collect()
        }
    }
}

fn second_of(time: Timestamp) -> u64 {
    time.0 / 1_000_000
}

/// An acked transfer must be readable by its id, and not only by its position.
fn acked_but_not_found(record: &Record) -> Findings {
    let misses = record.lookups.iter().filter(|one| !matches!(one.answer, Ending::Settled { .. }));
    let missed: HashSet<TransferId> = misses.clone().map(|lookup| lookup.id).collect();
    let acked = record.submissions.iter().filter(|sent| sent.position().is_some());
    let lost: HashSet<TransferId> = acked.map(|a| a.id).filter(|id| missed.contains(id)).collect();
    let mut findings = Findings::default();
    for lookup in misses.filter(|lookup| lost.contains(&lookup.id)) {
        findings.add(AckedIsSaved, format_args!("an acked transfer was not found: {lookup:?}"));
    }
    findings
}
