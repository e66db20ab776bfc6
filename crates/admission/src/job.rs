//! The slow steps of admission. They need none of its state, so other threads can run them.

use tidewater_protocol::{
    Committee, Epoch, Position, Receipt, Timestamp, Transfer, TransferError, TransferId, Verified,
};
use tidewater_replica::{Lookup, ReadError, Reader, Screening};
use tidewater_rpc::Reason;

use crate::queue::{Origin, Submission};

/// A transfer whose fields and signature are sound.
pub(crate) type Sound = (TransferId, Verified<Transfer>);

/// Checks the signatures of some submissions. It takes milliseconds.
pub struct Check<C> {
    /// A client's submissions are next to each other.
    pub(crate) submissions: Vec<Submission<C>>,
    pub(crate) may_mix_clients: bool,
}

/// The result of a [`Check`].
pub struct Checked<C> {
    pub(crate) submissions: Vec<Submission<C>>,
    /// One for each transfer, in order.
    pub(crate) verdicts: Vec<Result<Verified<Transfer>, TransferError>>,
    pub(crate) epoch: Epoch,
    pub(crate) deadline_limit: Timestamp,
}

impl<C> Check<C> {
    /// How many signatures are verified together, for each call of the verifier.
    pub fn group_sizes(&self) -> impl Iterator<Item = usize> {
        self.groups().map(|group| {
            group.iter().flat_map(|it| &it.transfers).map(|(_, it)| it.signers().len()).sum()
        })
    }

    /// Does the work.
    pub fn run(self, committee: &Committee, now: Timestamp) -> Checked<C> {
        let verify = |group: &[Submission<C>]| {
            let transfers = group.iter().flat_map(|it| &it.transfers);
            committee.verify_transfers(transfers.map(|(_, it)| it.clone()).collect())
        };
        let verdicts = self.groups().flat_map(verify).collect();
        let deadline_limit = committee.latest_deadline(now);
        Checked {
            submissions: self.submissions,
            verdicts,
            epoch: committee.epoch(),
            deadline_limit,
        }
    }

    fn groups(&self) -> impl Iterator<Item = &[Submission<C>]> {
        self.submissions
            .chunk_by(|one, other| self.may_mix_clients || one.origin.client == other.origin.client)
    }
}

/// Asks the ledger whether transfers are new. It takes microseconds, and may wait for a lock.
pub struct Screen<C> {
    pub(crate) ticket: u64,
    pub(crate) origin: Origin<C>,
    pub(crate) transfers: Vec<Sound>,
    pub(crate) checked_in: Epoch,
    /// Whether the ledger is known to hold all that was acked before they came.
    pub(crate) is_current: bool,
}

/// The result of a [`Screen`].
pub struct Screened<C> {
    pub(crate) screen: Screen<C>,
    pub(crate) screenings: Vec<Screening>,
}

impl<C> Screen<C> {
    /// Does the work, for a build that supports protocol versions up to `newest_version`.
    pub fn run(self, reader: &Reader, newest_version: u32) -> Screened<C> {
        let mut screenings = reader.screen(self.transfers.iter().map(|(id, it)| (*id, &**it)));
        let governance = reader.governance();
        if governance.configuration().only_upgrades_with(newest_version) {
            for ((_, transfer), screening) in self.transfers.iter().zip(&mut screenings) {
                let is_repeat = matches!(screening, Screening::Logged(_) | Screening::Late);
                let entry = transfer.governance_entry();
                if !is_repeat && !governance.admits(entry.as_ref(), newest_version) {
                    *screening = Screening::Upgrading;
                }
            }
        }
        Screened { screen: self, screenings }
    }
}

/// Finds the first receipts of transfers that were submitted again. It may read the disk.
#[derive(Clone)]
pub struct LookUp {
    pub(crate) purpose: Purpose,
    pub(crate) repeats: Vec<(TransferId, Clue)>,
}

#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    /// To answer those who have this ticket, if need be with a refusal.
    Answer(u64),
    /// To look again for some who have waited long, and refuse nobody. The ledger holds all that
    /// was acked before this ticket was given.
    Again { confirmed_ticket: u64 },
}

/// What is known of a transfer that is to be looked up.
#[derive(Clone, Copy)]
pub(crate) enum Clue {
    None,
    Logged(Position),
    /// It is to be refused, unless it is in the log.
    Unfit(Reason),
}

/// The result of a [`LookUp`].
pub struct LookedUp {
    pub(crate) purpose: Purpose,
    pub(crate) findings: Vec<(TransferId, Finding)>,
}

pub(crate) enum Finding {
    Receipt(Box<Receipt>),
    Refused(Reason),
    /// It is in the log, and its receipt is not signed yet.
    Unsigned,
    /// It is not in the log, and may still enter it.
    Open,
    Unreadable,
    NotLookedUp,
}

impl LookUp {
    /// Does the work.
    pub fn run(self, reader: &Reader) -> LookedUp {
        self.conclude(|id, clue| match find(reader, id, clue) {
            Ok(finding) => finding,
            Err(ReadError::Uncertified) => Finding::Unsigned,
            Err(_) => Finding::Unreadable,
        })
    }

    /// How many transfers it looks for.
    pub fn transfer_count(&self) -> usize {
        self.repeats.len()
    }

    /// Gives up, because too many reads are waiting already.
    pub fn decline(self) -> LookedUp {
        self.conclude(|_, _| Finding::NotLookedUp)
    }

    /// Gives up, because the validator cannot tell whether its log is the network's (H11).
    pub fn withhold(self) -> LookedUp {
        self.conclude(|_, _| Finding::Unreadable)
    }

    fn conclude(self, find: impl Fn(TransferId, Clue) -> Finding) -> LookedUp {
        let findings = self.repeats.into_iter().map(|(id, clue)| (id, find(id, clue)));
        LookedUp { purpose: self.purpose, findings: findings.collect() }
    }
}

fn find(reader: &Reader, id: TransferId, clue: Clue) -> Result<Finding, ReadError> {
    if let Clue::Logged(position) = clue {
        return Ok(Finding::Receipt(reader.receipt(position)?.into()));
    }
    Ok(match reader.transfer(id)? {
        Lookup::Settled(entry) => Finding::Receipt(entry.receipt.into()),
        _ if let Clue::Unfit(reason) = clue => Finding::Refused(reason),
        Lookup::Expired(_) => Finding::Refused(Reason::DeadlinePassed),
        Lookup::Pending => Finding::Open,
    })
}
