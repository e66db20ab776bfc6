//! The most that each part of a validator takes, when all its limits are reached at once.
//!
//! The limits are enforced where the memory is used. What an entry costs beside its payload is an
//! estimate, rounded up, and `tidewater-lab bench` holds the sum against the real process.

use std::time::Duration;

use tidewater_links::{MAX_GUEST_FRAME_BYTES, MAX_OUTSIZE_REPAIRS};
use tidewater_protocol::{
    AddedParameter, BookClaim, CAP_BYTES_PER_TRANSFER, Configuration, Epochs, Handover, Lane,
    Timestamp,
};
use tidewater_storage::Options;
use tidewater_storage::disk::Buffer;
use tidewater_validator::Message;

use super::{MIB, Needs, Sizes};
use crate::NodeConfig;

/// Code, stacks, the allocator's slack, blocks, votes, and the store's buffers and open index.
const PROGRAM_BYTES: u64 = 160 * MIB;

/// Its row, and its share of the index.
const ACCOUNT_BYTES: u64 = 50;
/// The rest of a busy account, in a table that is at least 7/16 full. Anybody can make any account busy.
const BUSY_ACCOUNT_BYTES: u64 = 48;
/// A wallet's settings with one freeze, and their index.
const SETTINGS_BYTES: u64 = 208;
/// A hold of one leg, its index, and its account's total. Further legs take less.
const HOLD_BYTES: u64 = 208;
/// A wallet's book, and its index.
const BOOK_BYTES: u64 = 64 + 21;
/// In its bucket, and in the order by which a large bucket is written.
const ID_BYTES: u64 = 45 + 8;
/// A claim on a reference, and its index. It stays in memory for up to `ENDED_CLAIM_S` after its end.
const CLAIM_BYTES: u64 = 16 + 21;
const ENDED_CLAIM_S: u64 = 15;
/// A key and a replaced head in the books' window, and their index. A transfer has no more for each of its weight.
const WINDOW_BYTES: u64 = 2 * (25 + 21);
/// What the undo log holds of a book, in a list that is at least half full.
const ADDITION_BYTES: u64 = 2 * 112;
/// The most that the undo log holds of a transfer, which is for one under a daily limit. It is kept
/// for `RECENT_S`. A change of policy leaves more there, but makes no claim.
const RECENT_BYTES: u64 = 330;
const RECENT_S: u64 = 5;
/// An entry, its part of the results tree and its movement, in the block that is being executed.
const ENTRY_BYTES: u64 = 180;
/// The latest blocks' trees, and what is prepared of the next blocks.
const FRESH_BYTES: u64 = 128 * MIB;
/// An id and its outcome, until their cut is finished.
const UNCUT_BYTES: u64 = 45 + 20;
/// What a block added to a book, for as long. It has room for two opening entries.
const UNCUT_BOOK_BYTES: u64 = 80 + 48;
/// The same while the books of one chunk are sorted, indexed and written.
const CHUNKED_BOOK_BYTES: u64 = 340;
/// The file of state that is being written, and the parts that a join fetches at once.
const CHECKPOINT_BYTES: u64 = 104 * MIB;
/// What is read ahead of history for peers and for statements, and the making of its signposts.
const READ_AHEAD_BYTES: u64 = 105 * MIB;
/// Pieces that the coder and repair are making, rows on their way from peers, and decoded pages.
const CODING_BYTES: u64 = 512 << 20;

/// TLS, and the write in progress.
const LINK_BYTES: u64 = MIB / 4;
/// The frame that crosses an outbox's limit, for each lane. Honest frames are no larger.
const HONEST_FRAME_BYTES: [u64; 3] = [MIB / 2, MIB, 2 * MIB];

/// A small transfer's bookkeeping is about as large as the transfer.
const PER_TRANSFER_FACTOR: u64 = 2;
const WAITER_BYTES: u64 = 100;
/// Its buffers, an unfinished head, and streams that are refused or cancelled but not yet forgotten.
const CONNECTION_BYTES: u64 = MIB;
/// Four threads each hold a request, what it decodes to, and the frames that have just arrived.
const DECODING_BYTES: u64 = 4 * 32 * MIB;

pub(super) fn by_part(sizes: &Sizes, needs: &Needs, guests: u64) -> [(&'static str, u64); 7] {
    let Needs { config, configuration, opening_accounts, lingering_bytes } = needs;
    let recent_bytes = recent_transfers_bytes(configuration, Duration::ZERO).max(*lingering_bytes);
    [
        (
            "program",
            PROGRAM_BYTES + (Buffer::SPARE_BYTES + tidewater_links::SPARE_FRAMES_BYTES) as u64,
        ),
        ("accounts", accounts_bytes(configuration, *opening_accounts as u64)),
        ("recent_transfers", recent_bytes),
        ("batches", batches_bytes(sizes, configuration)),
        ("peers", peers_bytes(sizes, configuration) + guests * guest_bytes(sizes)),
        ("clients", clients_bytes(sizes, config)),
        (
            "archive",
            archive_bytes()
                + CHECKPOINT_BYTES
                + READ_AHEAD_BYTES
                + CODING_BYTES * u64::from(configuration.codes_history()),
        ),
    ]
}

/// With every currency's rooms full (E20). Only a wallet with an account has settings or a freeze.
fn accounts_bytes(configuration: &Configuration, opening_accounts: u64) -> u64 {
    let currencies = configuration.currencies.len() as u64;
    let accounts = opening_accounts + currencies + configuration.most_new_accounts();
    let settings = match configuration.settings_limit().map(|it| currencies * it) {
        // Three of a policy's four places are beyond its account's own.
        Some(room) if configuration.rules().own_places => accounts + 3 * accounts.min(room / 4),
        Some(room) => accounts.min(2 * room),
        None => accounts,
    };
    let holds = currencies * configuration.most_held_legs();
    let books = accounts + u64::from(BookClaim::MOST_BOOKS_WITHOUT_ACCOUNT);
    let books = if configuration.rules().books { books } else { 0 };
    (ACCOUNT_BYTES + BUSY_ACCOUNT_BYTES) * accounts
        + BOOK_BYTES * books
        + SETTINGS_BYTES * settings
        + HOLD_BYTES * holds
}

/// The most that recent transfers take in any epoch whose ids may live at `now`. A handover frees none.
pub(super) fn lingering_bytes(epochs: &Epochs, now: Timestamp) -> u64 {
    let (mut former, mut honoured) = (epochs.first().configuration(), Duration::ZERO);
    let mut most_bytes = 0;
    for handover in epochs.handovers_after(epochs.first().epoch()) {
        let Handover { last, configuration, .. } = &handover.statement;
        let limit = former.parameters.max_deadline_ahead();
        if now < last.timestamp + limit + Duration::from_secs(RECENT_S) {
            most_bytes = most_bytes.max(recent_transfers_bytes(former, honoured));
        }
        // The next epoch honours that limit for its own length, and those ids live as long again (G14).
        honoured = if now < last.timestamp + 2 * limit { limit } else { Duration::ZERO };
        former = configuration;
    }
    most_bytes.max(recent_transfers_bytes(former, honoured))
}

/// With every author at its rate cap, and every deadline as far ahead as it may be, by the limit or
/// by a former one that is still `honoured`.
pub(super) fn recent_transfers_bytes(configuration: &Configuration, honoured: Duration) -> u64 {
    let (parameters, validators) =
        (&configuration.parameters, configuration.validators.len() as u64);
    let remembered_s = parameters.max_deadline_ahead().max(honoured).as_secs() + RECENT_S;
    // Honest authors keep to half of their windows.
    let block_bytes = (validators * parameters.author_window_bytes * 2 / 3)
        .min(u64::from(parameters.max_block_certificates) * u64::from(parameters.max_batch_bytes));
    let [uncut_book_bytes, chunked_book_bytes] =
        if configuration.rules().books { [UNCUT_BOOK_BYTES, CHUNKED_BOOK_BYTES] } else { [0, 0] };
    // Unfinished cuts hold their undo logs too (E13).
    let (rate, cut) = (transfers_per_s(configuration), parameters.get(AddedParameter::CutWeight));
    let unfinished = Options::default().unfinished_weight + cut;
    rate * ID_BYTES * remembered_s
        + RECENT_BYTES * unfinished.max(rate * RECENT_S)
        + claims_bytes(configuration, honoured)
        + ENTRY_BYTES * block_bytes / CAP_BYTES_PER_TRANSFER
        + (UNCUT_BYTES + uncut_book_bytes) * unfinished
        + chunked_book_bytes * cut
        + FRESH_BYTES
}

/// The part of that which is used only if every transfer claims its reference (E22, E31) and adds to a book (B5).
pub(super) fn claims_bytes(configuration: &Configuration, honoured: Duration) -> u64 {
    let parameters = &configuration.parameters;
    let lifetime =
        parameters.claim_lifetime() + honoured.saturating_sub(parameters.max_deadline_ahead());
    let kept_s = lifetime.as_secs() + RECENT_S;
    let books_bytes = WINDOW_BYTES * kept_s + ADDITION_BYTES * RECENT_S;
    let books_bytes = if configuration.rules().books { books_bytes } else { 0 };
    transfers_per_s(configuration) * (CLAIM_BYTES * (kept_s + ENDED_CLAIM_S) + books_bytes)
}

fn transfers_per_s(Configuration { validators, parameters, .. }: &Configuration) -> u64 {
    validators.len() as u64 * parameters.author_rate_bytes_per_s / CAP_BYTES_PER_TRANSFER
}

fn batches_bytes(sizes: &Sizes, configuration: &Configuration) -> u64 {
    let (config, parameters) = (&sizes.dissemination, &configuration.parameters);
    // On top of the cache, a quarter is prepared ahead.
    sizes.cache_bytes as u64 * 5 / 4
        + PER_TRANSFER_FACTOR * config.most_authored_bytes(parameters)
        + Message::most_decoded_bytes(Lane::Batches, config.most_received_bytes(parameters))
}

/// Only a guest's short requests are kept. It gets no push, but for one that was being written as it left.
fn guest_bytes(sizes: &Sizes) -> u64 {
    let sent_bytes = |lane: Lane| {
        sizes.lanes[lane as usize].outbox_bytes as u64 + HONEST_FRAME_BYTES[lane as usize]
    };
    let intake_bytes = sizes.lanes[Lane::Control as usize].intake_bytes.max(MAX_GUEST_FRAME_BYTES);
    Lane::ALL.len() as u64 * LINK_BYTES
        + sent_bytes(Lane::Control)
        + HONEST_FRAME_BYTES[Lane::Batches as usize]
        + sent_bytes(Lane::Repair)
        + Message::most_decoded_bytes(Lane::Control, intake_bytes as u64)
}

/// A frame that is larger than a lane's intake is read all the same, and f peers may send such.
fn peers_bytes(sizes: &Sizes, configuration: &Configuration) -> u64 {
    let peers = configuration.validators.len() as u64 - 1;
    let liars = peers / 3;
    let lane_bytes = |lane: Lane| {
        let (limits, frame_bytes) = (sizes.lanes[lane as usize], HONEST_FRAME_BYTES[lane as usize]);
        let (largest_bytes, intake_bytes) =
            (lane.max_message_bytes() as u64, limits.intake_bytes as u64);
        // Only a few of the repair lane's largest frames are decoded at once.
        let (decoded_liars, threads) = match lane {
            Lane::Repair => (liars.min(MAX_OUTSIZE_REPAIRS as u64), 1),
            Lane::Batches => (liars, sizes.batch_threads.get() as u64),
            Lane::Control => (liars, 1),
        };
        let (usual_bytes, most_bytes) =
            (frame_bytes.max(intake_bytes), largest_bytes.max(intake_bytes));
        let decoded = |bytes| Message::most_decoded_bytes(lane, bytes);
        // Each thread holds one frame beside what it decodes to, and a list while that grows.
        peers * (LINK_BYTES + limits.outbox_bytes as u64 + frame_bytes)
            + decoded((peers - liars) * usual_bytes + decoded_liars * most_bytes)
            + decoded(threads * largest_bytes)
            + (liars - decoded_liars) * most_bytes.max(decoded(intake_bytes))
    };
    Lane::ALL.into_iter().map(lane_bytes).sum()
}

/// Each file on its way to the archive has a part in memory, and its copies while it is read and sent.
fn archive_bytes() -> u64 {
    (3 * tidewater_archive::PARALLEL_FILES * tidewater_archive::PART_BYTES) as u64
}

fn clients_bytes(sizes: &Sizes, config: &NodeConfig) -> u64 {
    PER_TRANSFER_FACTOR * sizes.admission.queue_bytes as u64
        + WAITER_BYTES * sizes.admission.waiting_transfers as u64
        + CONNECTION_BYTES * sizes.client_connections as u64
        + DECODING_BYTES
        + config.api.most_held_bytes()
}
