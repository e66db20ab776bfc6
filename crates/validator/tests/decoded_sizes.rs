//! What peers' messages take in memory once they are decoded, which the plan of memory counts on.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::sync::Arc;

use tidewater_dissemination::{self as dissemination, Parcel};
use tidewater_ordering::{self as ordering, SyncInfo, Timeout, TimeoutCertificate};
use tidewater_protocol::{
    Basis, Block, BlockBody, BlockResults, Certified, Commit, Digest, Ed25519Signature, Height,
    Position, Sheet, SheetRow, Statements, ValidatorIndex, codec,
};
use tidewater_testkit::{START, TestNetwork};
use tidewater_validator::{
    CatchUpMessage, HistoryMessage, HistoryReply, Message, Offer, ResultsMessage,
};

/// The links charge at least this much for a frame.
const MIN_CHARGE_BYTES: usize = 4_096;

thread_local! {
    static HELD_BYTES: Cell<isize> = const { Cell::new(0) };
    static ALLOCATIONS: Cell<usize> = const { Cell::new(0) };
}

/// Counts what each thread holds, rounded up to the sizes of the program's own allocator.
struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

fn rounded(layout: Layout) -> isize {
    let step = (layout.size().next_power_of_two() / 8).clamp(16, 64 << 10);
    if layout.size() <= 8 { 8 } else { layout.size().next_multiple_of(step) as isize }
}

#[expect(unsafe_code, reason = "there is no other way to watch allocations")]
// SAFETY: every call is passed on to the system's allocator unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        HELD_BYTES.set(HELD_BYTES.get() + rounded(layout));
        ALLOCATIONS.set(ALLOCATIONS.get() + 1);
        // SAFETY: the caller keeps the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        HELD_BYTES.set(HELD_BYTES.get() - rounded(layout));
        // SAFETY: the caller keeps the same contract.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// Each list that a peer can send, filled with `count` of its smallest items. Lists within them
/// have `inner` items, and every signer set has one byte.
fn lists(count: usize, inner: usize) -> Vec<Message> {
    use dissemination::Message::{Fetch, HandOff, Resend, Served};
    let network = TestNetwork::new(1);
    let transfer = network.transfer(0, 1, 1);
    let batch = network.batch(0, START, &vec![transfer.clone(); inner]);
    let (header, digest) = (*batch.header(), batch.digest());
    let certificate = network.certify(header).into_inner();
    let first = network.block(network.committee.root(), START, &[]);
    let proof = network.commit(std::slice::from_ref(&first)).into_inner().proof;
    let block = Arc::new(Block::new(*first.header(), vec![certificate; inner]));
    let commit = Commit { blocks: vec![first.clone(); inner], proof };
    let results = BlockResults {
        height: Height(1),
        block: block.digest(),
        timestamp: START,
        date: None,
        first_position: Position(0),
        entry_count: 1,
        root: Digest::default(),
    };
    let vote = results.vote(Basis::Committed, network.committee.epoch());
    let share = network.signer(ValidatorIndex(0)).sign(&network.committee, vote);
    let round = first.header().round;
    let group: Certified<_> =
        network.certify(Timeout { round, highest: Default::default() }).into_inner();
    let timed_out = Some(TimeoutCertificate { round, groups: vec![group; count] });
    let offer = Offer { height: Height(1), timestamp: START, manifest: Digest::default() };
    let bundle =
        tidewater_protocol::Bundle { batches: vec![header; inner], ..network.bundle(&[header]) };
    let batches = [
        dissemination::Message::Bundle(bundle.clone()),
        Resend(vec![digest; count]),
        Fetch(vec![header; count]),
        Served { batches: vec![batch; count], lacking: vec![digest; inner] },
        HandOff(Parcel { number: 0, transfers: vec![transfer; count] }),
    ];
    let hollow = |signature_count| {
        let sheets = vec![Sheet::default(); inner + 2];
        let signatures = vec![Ed25519Signature([0; 64]); signature_count];
        let statements = Statements { signatures, sheets, ..Statements::default() };
        Arc::new(Block::with_body(*first.header(), BlockBody { statements, bundles: Vec::new() }))
    };
    let blocks = [
        ordering::Message::Blocks(vec![hollow(0); count]),
        ordering::Message::Blocks(vec![hollow(1); count]),
        ordering::Message::Bundles(vec![network.certify(bundle).into_inner(); count]),
        ordering::Message::Blocks(vec![block.clone(); count]),
        ordering::Message::SyncInfo(Arc::new(SyncInfo { timed_out, ..SyncInfo::default() })),
    ];
    let history = [HistoryReply::Offers(vec![offer; count])];
    let rest: [Message; 5] = [
        CatchUpMessage::Reply(vec![commit; count]).into(),
        CatchUpMessage::Ancestors(vec![block; count]).into(),
        ResultsMessage::Shares(vec![share; count]).into(),
        ResultsMessage::Request(vec![Height(1); count]).into(),
        ResultsMessage::Certificates(vec![network.certify(vote).into_inner(); count]).into(),
    ];
    (batches.into_iter().map(Message::Dissemination))
        .chain(blocks.map(Message::Ordering))
        .chain(history.map(|it| HistoryMessage::Reply(it).into()))
        .chain(rest)
        .collect()
}

/// The counts are just past those at which a list that doubles would be full.
#[test]
fn no_message_takes_more_memory_than_the_plan_counts_for_its_bytes() {
    let mut too_large = Vec::new();
    for count in [1, 26, 33, 129, 513, 801, 1_025, 1_345, 2_049] {
        for message in [0, 1, 26].into_iter().flat_map(|inner| lists(count, inner)) {
            let (lane, bytes) = (message.lane(), codec::encode(&message));
            let before = HELD_BYTES.get();
            let decoded = Message::decode(lane, &bytes.clone().into());
            let held_bytes = (HELD_BYTES.get() - before) as u64;
            assert!(decoded.is_none_or(|it| it == message));
            let charged_bytes = bytes.len().max(MIN_CHARGE_BYTES) as u64;
            if held_bytes > Message::most_decoded_bytes(lane, charged_bytes) {
                too_large.push((message.kind(), charged_bytes, held_bytes));
            }
        }
    }
    assert_eq!(too_large, []);
}

/// Any peer may send these, and decoding their rows would take a link's thread 50 ns for each byte.
#[test]
fn a_hollow_block_is_read_and_measured_without_decoding_its_rows() {
    let network = TestNetwork::new(100);
    let everyone = (0..100).map(ValidatorIndex);
    let rows = everyone.clone().map(|it| ([it].into_iter().collect(), SheetRow::Open(1))).collect();
    let statements = Statements {
        signers: everyone.collect(),
        signatures: vec![Ed25519Signature([0; 64])],
        sheets: vec![Sheet { rows, ..Sheet::default() }; 80],
    };
    let header = *network.block(network.committee.root(), START, &[]).header();
    let bytes =
        codec::encode(&Block::with_body(header, BlockBody { statements, bundles: Vec::new() }));
    let before = ALLOCATIONS.get();
    assert!(codec::decode::<Block>(&bytes).unwrap().fits(&network.committee));
    let count = ALLOCATIONS.get() - before;
    assert!(count < 40, "{count} allocations");
}

/// An empty sheet is three bytes, and takes as long to read as ten of any other kind (known-30).
#[test]
fn hollow_blocks_use_up_more_of_their_senders_rate_than_their_bytes_and_true_ones_do_not() {
    let network = TestNetwork::new(100);
    let batch = network.batch(0, START, &[network.transfer(0, 1, 1)]);
    let sound = network.block(network.committee.root(), START, &[batch]);
    let (signatures, sheets) = (vec![Ed25519Signature([0; 64])], vec![Sheet::default(); 16_000]);
    let statements = Statements { signatures, sheets, ..Statements::default() };
    let hollow =
        Arc::new(Block::with_body(*sound.header(), BlockBody { statements, bundles: Vec::new() }));
    let surcharge = |block: &Arc<Block>, junk: &[u8]| {
        let message = Message::Ordering(ordering::Message::Blocks(vec![block.clone(); 3]));
        let bytes = [&codec::encode(&message), junk].concat();
        let decoded = Message::decode(message.lane(), &bytes.clone().into());
        Message::surcharge_bytes(decoded.as_ref(), bytes.len()) as f64 / bytes.len() as f64
    };
    assert_eq!(surcharge(&sound, b""), 0.0);
    assert!(surcharge(&hollow, b"") > 1.5 && surcharge(&hollow, b"?") > 1.5);
}
