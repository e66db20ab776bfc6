//! What work costs on a usual host, in microseconds of one core.
//!
//! The figures are fitted to 100 validators with an even load of 150,000 transfers a second, on
//! virtual machines with AMD EPYC processors. See `journal/simulating-hosts.md`.

use crate::meter::SignatureCounts;
use crate::surroundings::Surroundings;

/// The cost of one call, and of each thing in it.
#[derive(Clone, Copy)]
pub struct Cost {
    once_us: f64,
    each_us: f64,
}

impl Cost {
    pub fn of(self, count: f64) -> f64 {
        self.calls(1.0, count)
    }

    pub fn calls(self, calls: f64, count: f64) -> f64 {
        self.once_us * calls + self.each_us * count
    }
}

const fn cost(once_us: f64, each_us: f64) -> Cost {
    Cost { once_us, each_us }
}

const BLS_SIGN_US: f64 = 190.0;
const BLS_ADD_US: f64 = 2.0;
/// For each claim.
const BLS_CHECK: Cost = cost(900.0, 570.0);
/// To hash a statement's rows and check its signature.
const STATEMENT_US: f64 = 20.0;
/// For each transfer.
const CLIENT_SIGNATURES: Cost = cost(150.0, 4.4);

/// For a packet, and for each of its bytes.
pub const SEND: Cost = cost(13.0, 0.000_6);
pub const RECEIVE: Cost = cost(13.0, 0.001_25);
pub const TUNNEL: Cost = cost(22.0, 0.001_2);
pub const KERNEL: Cost = cost(24.0, 0.002_2);
/// In each step in which the tunnel has to be woken.
pub const TUNNEL_WAKE_US: f64 = 130.0;

/// For each input of the state machine.
pub const CORE_US: f64 = 11.0;
/// For each job, beside its signatures.
pub const JOB_US: f64 = 30.0;
/// For each byte of the batches in a group of writes.
pub const LOG: Cost = cost(250.0, 0.001_45);
pub const VOTING_RECORD_US: f64 = 290.0;
/// For each transfer of a block.
pub const EXECUTE: Cost = cost(200.0, 0.71);
/// The part of that which is left for when a tentative block is committed.
pub const STORING_PART: f64 = 0.1;
pub const READ_US: f64 = 100.0;
pub const KEEPER_US_PER_TRANSFER: f64 = 0.15;
/// To write chunks, make cuts and fill the archive. It was measured later than the rest, so only
/// [starved](crate::Scenario::starved) scenarios pay it.
pub const CHUNKER_US_PER_TRANSFER: f64 = 1.1;
/// A restart with 4 million wallets, after a minute of the full load: until it votes, to load its ledger,
/// and to read its write log and its state back. See `journal/voting-before-loading.md`.
pub const OPEN_US: f64 = 2.5e5;
pub const LOAD_US: f64 = 1e6;
pub const FIRST_REVIEW_US: f64 = 3.5e5;
/// For each transfer that it executes again: to read its batch back, and hash it.
pub const READ_BACK_US_PER_TRANSFER: f64 = 1.3;
/// For each transfer of a request.
pub const API: Cost = cost(24.0, 2.0);
/// For each transfer of a block.
pub const RECEIPTS: Cost = cost(200.0, 0.035);
/// To sign a transfer, send it and verify its receipt.
pub const CLIENT_US_PER_TRANSFER: f64 = 8.5;
/// The load generator's timers and its checks of signed results, in cores.
pub const CLIENT_CORES: f64 = 0.1;

/// Does `work`, and says what the signatures that it made and checked would have cost.
pub fn measure<T>(world: &Surroundings<'_>, work: impl FnOnce() -> T) -> (T, f64) {
    let (result, counts) = world.meter.count_signatures(work);
    (result, of_signatures(counts, world.scenario.weight()))
}

fn of_signatures(counts: SignatureCounts, weight: f64) -> f64 {
    let SignatureCounts { signed, summed, checks, claims, transfer_checks, transfers, statements } =
        counts;
    BLS_SIGN_US * signed as f64
        + BLS_ADD_US * summed as f64
        + BLS_CHECK.calls(checks as f64, claims as f64)
        + STATEMENT_US * statements as f64
        + CLIENT_SIGNATURES.calls(transfer_checks as f64, transfers as f64 * weight)
}
