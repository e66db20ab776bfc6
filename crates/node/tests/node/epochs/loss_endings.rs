//! Which loss block ends an acceptance, and which orders outlive it (S14).

use std::fs;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, SystemTime};

use borsh::BorshDeserialize;
use tidewater_api::Reason;
use tidewater_node::{Hooks, accept_loss_without};
use tidewater_ordering::Message::Proposal;
use tidewater_ordering::VotingRecord;
use tidewater_protocol::{
    Commit, Epoch, NetworkId, Now, Parameters, Rank, Timestamp, Transfer, TransferOrder, Uptime,
    codec,
};
use tidewater_testkit::expect_failure;
use tidewater_validator::{Action, Input, Machine, Message, Status};

use super::loss_blocks::{accept_at_all, amend, back_up_homes, stop_all};
use super::operators::Operators;
use crate::harness::{Testnet, get, payer, wait_until};
use crate::losses::{has_receipt, pay};

const OTHERS: [usize; 3] = [1, 2, 3];

/// It gets only the inputs that it `hears`, and only those actions follow that it `does`.
struct Filtered<H, D> {
    honest: Box<dyn Machine>,
    hears: H,
    does: D,
}

impl<H: Fn(&Input) -> bool + Send, D: Fn(&Action) -> bool + Send> Machine for Filtered<H, D> {
    fn handle(&mut self, now: Now, input: Input, actions: &mut Vec<Action>) {
        if (self.hears)(&input) {
            self.honest.handle(now, input, actions);
            actions.retain(&self.does);
        }
    }

    fn next_wake(&self) -> Uptime {
        self.honest.next_wake()
    }

    fn status(&self) -> Status {
        self.honest.status()
    }
}

fn filtered(
    hears: impl Fn(&Input) -> bool + Clone + Send + Sync + 'static,
    does: impl Fn(&Action) -> bool + Clone + Send + Sync + 'static,
) -> Hooks {
    let machine = Box::new(move |honest, _: &_, _| {
        Box::new(Filtered { honest, hears: hears.clone(), does: does.clone() }) as Box<dyn Machine>
    });
    Hooks { machine, ..Hooks::default() }
}

fn ahead_by(lead: Duration) -> Hooks {
    Hooks { wall_clock: Arc::new(move || SystemTime::now() + lead), ..Hooks::default() }
}

fn is_share(action: &Action) -> bool {
    matches!(action, Action::Send { message: Message::Handover(_), .. })
}

fn accept_without_member_0(testnet: &Testnet, index: usize) {
    fs::remove_file(testnet.mark_path(index)).unwrap();
    let absent = ["validator-0".into()];
    accept_loss_without(&testnet.configs[index], testnet.genesis.hash(), &absent).unwrap();
}

/// A member can be ready before it has ever voted, and its signer then knows no time.
fn all_have_voted() -> Testnet {
    let testnet = Testnet::running(4);
    let has_voted = |index| testnet.mark_path(index).with_file_name("signer.time").exists();
    wait_until("all have voted", || (0..4).all(has_voted));
    testnet
}

/// Members 1 to 3 accept a loss, and crash when they have executed its block, which has no handover yet.
fn crashed_after_a_loss_block() -> Testnet {
    let (mut testnet, signed) = (all_have_voted(), Arc::<AtomicU8>::default());
    stop_all(&mut testnet);
    for index in OTHERS {
        accept_without_member_0(&testnet, index);
        let signed = signed.clone();
        let does = move |action: &Action| {
            signed.fetch_or(u8::from(is_share(action)) << index, Relaxed);
            !is_share(action)
        };
        testnet.start(index, filtered(|_| true, does));
    }
    wait_until("all have the loss block", || signed.load(Relaxed) == 0b1110);
    testnet.nodes.fill_with(|| None);
    testnet
}

fn holds_soon(holds: impl FnMut() -> bool) -> bool {
    holds_within(Duration::from_secs(8), holds)
}

fn holds_within(limit: Duration, mut holds: impl FnMut() -> bool) -> bool {
    let end = Instant::now() + limit;
    while !holds() {
        if Instant::now() > end {
            return false;
        }
        std::thread::sleep(Duration::from_millis(50));
    }
    true
}

fn assert_ready_soon(testnet: &Testnet, index: usize) {
    let is_ready = holds_soon(|| testnet.admin(index, "/ready").0 == 200);
    let state = |it| (testnet.admin(it, "/ready").1, testnet.metric(it, "tidewater_epoch"));
    assert!(is_ready, "the quorum stands still: {:?}", OTHERS.map(state));
}

/// An order that has been executed, and whose deadline is that far ahead of the ledger's time.
fn executed(testnet: &Testnet, ahead: Duration) -> Transfer {
    let order = TransferOrder { deadline: testnet.now() + ahead, ..testnet.order() };
    let transfer = payer().sign(&order).unwrap();
    wait_until("it is paid", || testnet.pay(1, &transfer).is_ok());
    transfer
}

#[test]
fn s14_a_kept_block_of_an_earlier_loss_ends_no_acceptance() {
    assert_that_a_kept_block_ends_no_acceptance(false);
}

#[test]
fn s16_a_kept_block_ends_no_acceptance_although_the_signers_have_lost_its_time() {
    assert_that_a_kept_block_ends_no_acceptance(true);
}

fn assert_that_a_kept_block_ends_no_acceptance(is_time_lost: bool) {
    let mut testnet = crashed_after_a_loss_block();
    let restore = back_up_homes(&testnet, &OTHERS);
    OTHERS.into_iter().for_each(|index| testnet.start(index, Hooks::default()));
    pay(&testnet, 1);
    let undone = executed(&testnet, Duration::from_secs(55));
    OTHERS.into_iter().for_each(|index| testnet.stop(index));
    restore();

    // The handover is made again only when every mark has a pledge.
    let pledged = Arc::<AtomicU8>::default();
    for index in OTHERS {
        if is_time_lost {
            fs::remove_file(testnet.mark_path(index).with_file_name("signer.time")).unwrap();
        }
        accept_without_member_0(&testnet, index);
        let pledged = pledged.clone();
        let does = move |action: &Action| {
            use tidewater_ordering::Message::{CommitVote, Timeout, Vote};
            if let Action::Send { message: Message::Ordering(sent), .. } = action
                && matches!(sent, Vote(_) | CommitVote(_) | Timeout { .. })
            {
                pledged.fetch_or(1 << index, Relaxed);
            }
            !is_share(action) || pledged.load(Relaxed) == 0b1110
        };
        testnet.start(index, filtered(|_| true, does));
    }
    pay(&testnet, 1);
    assert_eq!(testnet.pay(1, &undone).err(), Some(Reason::DeadlinePassed));
}

#[test]
fn s14_a_member_that_missed_the_loss_block_waits_for_no_member_that_is_down() {
    let mut testnet = all_have_voted();
    stop_all(&mut testnet);
    accept_at_all(&testnet, testnet.genesis.hash());
    let does = |it: &Action| !matches!(it, Action::Persist(_) | Action::EnterEpoch(_));
    testnet.start(3, filtered(|_| true, does));
    (0..3).for_each(|index| testnet.start(index, Hooks::default()));
    testnet.wait_for_handover(0, 1);
    testnet.nodes[3] = None;
    pay(&testnet, 0);
    testnet.nodes[0] = None;
    testnet.start(3, Hooks::default());
    assert_ready_soon(&testnet, 3);
}

#[test]
fn s14_a_member_of_a_bare_quorum_may_accept_a_loss_again_after_its_block() {
    let mut testnet = crashed_after_a_loss_block();
    let restore = back_up_homes(&testnet, &[3]);
    // It signs the handover, and crashes before it has voted in the next epoch.
    testnet.start(3, filtered(|_| true, |it| !matches!(it, Action::EnterEpoch(_))));
    [1, 2].into_iter().for_each(|index| testnet.start(index, Hooks::default()));
    [1, 2].into_iter().for_each(|index| _ = testnet.wait_for_handover(index, 1));
    testnet.nodes[3] = None;
    [1, 2].into_iter().for_each(|index| testnet.stop(index));
    restore();
    accept_without_member_0(&testnet, 3);
    OTHERS.into_iter().for_each(|index| testnet.start(index, Hooks::default()));
    assert_ready_soon(&testnet, 3);
}

#[test]
fn s16_a_member_of_a_bare_quorum_may_accept_a_loss_again_after_it_has_voted_in_the_next_epoch() {
    let mut testnet = crashed_after_a_loss_block();
    let restore = back_up_homes(&testnet, &[3]);
    OTHERS.into_iter().for_each(|index| testnet.start(index, Hooks::default()));
    pay(&testnet, 1);
    OTHERS.into_iter().for_each(|index| testnet.stop(index));
    restore();
    accept_without_member_0(&testnet, 3);
    OTHERS.into_iter().for_each(|index| testnet.start(index, Hooks::default()));
    expect_failure("ebb-6", "the quorum stands still", || {
        // That outlasts the wait for member 0's lease (S11).
        let limit = Duration::from_secs(17);
        let is_ready = holds_within(limit, || testnet.admin(3, "/ready").0 == 200);
        assert!(is_ready, "the quorum stands still");
    });
}

/// All are stopped, and only member 0 has a quorum's votes for the block with this order. A timeout can thwart that.
fn certified_at_member_0() -> Option<(Testnet, Transfer)> {
    let mut testnet = Testnet::running(4);
    stop_all(&mut testnet);
    let (proposed, stored) = (Arc::<OnceLock<Rank>>::default(), Arc::<AtomicU64>::default());
    for index in 0..3 {
        let (heard, proposed, stored) = (proposed.clone(), proposed.clone(), stored.clone());
        let hears = move |input: &Input| match (input, heard.get()) {
            (Input::Message { message: Message::Ordering(message), .. }, Some(last))
                if index > 0 =>
            {
                matches!(message, Proposal(it) if it.block.height() <= last.height)
            }
            _ => true,
        };
        let does = move |action: &Action| {
            if let Action::Persist(entry) = action {
                let record: VotingRecord = codec::decode(&entry.body).unwrap();
                if let Some(block) = record.block.as_ref().filter(|it| !it.batches().is_empty()) {
                    _ = proposed.set(block.reference().rank());
                }
                if index == 0 {
                    stored.store(record.sync_info.certified_rank().height.0, Relaxed);
                }
            }
            true
        };
        testnet.start(index, filtered(hears, does));
    }
    (0..3).for_each(|index| testnet.wait_for_readiness(index, "ready"));
    let order = testnet.transfer();
    let (batch, patience) = (std::slice::from_ref(&order), Duration::from_secs(1));
    testnet.ask(1, async |it| _ = tokio::time::timeout(patience, it.submit(batch)).await);
    let is_certified =
        holds_soon(|| proposed.get().is_some_and(|it| it.height.0 <= stored.load(Relaxed)));
    (0..3).rev().for_each(|index| testnet.stop(index));
    is_certified.then_some((testnet, order))
}

fn voted_until(testnet: &Testnet, index: usize) -> Option<Timestamp> {
    let bytes = fs::read(testnet.mark_path(index).with_file_name("signer.time")).ok()?;
    <(NetworkId, Timestamp)>::deserialize(&mut &bytes[..]).ok().map(|(_, time)| time)
}

#[test]
fn s14_a_kept_block_that_the_lost_ones_had_replaced_pays_nothing() {
    assert_that_a_replaced_block_pays_nothing(&[], &[], false);
}

#[test]
fn s15_a_replaced_block_pays_nothing_if_one_signer_is_left_and_a_member_is_left_out() {
    assert_that_a_replaced_block_pays_nothing(&[1], &[], true);
}

#[test]
fn s15_a_replaced_block_pays_nothing_although_the_signers_have_lost_their_votes() {
    expect_failure("ebb-3", "the expired order is paid", || {
        assert_that_a_replaced_block_pays_nothing(&OTHERS, &[], false);
    });
}

#[test]
fn s15_a_replaced_block_pays_nothing_although_the_signers_could_keep_no_commit() {
    expect_failure("ebb-3", "the expired order is paid", || {
        assert_that_a_replaced_block_pays_nothing(&[], &OTHERS, false);
    });
}

fn assert_that_a_replaced_block_pays_nothing(
    lost_signers: &[usize],
    full_signers: &[usize],
    is_3_left_out: bool,
) {
    let later = || ahead_by(Duration::from_secs(600));
    let replaced = || {
        let (mut testnet, order) = certified_at_member_0()?;
        let restore = back_up_homes(&testnet, &OTHERS);
        let bars = Vec::from_iter(full_signers.iter().map(|&index| bar_commits(&testnet, index)));
        OTHERS.into_iter().for_each(|index| testnet.start(index, later()));
        OTHERS.into_iter().for_each(|index| testnet.wait_for_readiness(index, "ready"));
        let is_expired = |it| testnet.pay(it, &order).err() == Some(Reason::DeadlinePassed);
        let is_expired = OTHERS.into_iter().all(is_expired);
        OTHERS.into_iter().for_each(|index| testnet.stop(index));
        bars.into_iter().for_each(|it| fs::remove_file(it).unwrap());
        restore();
        is_expired.then_some((testnet, order))
    };
    let (mut testnet, order) = (0..5).find_map(|_| replaced()).expect("a block is replaced");
    lose_signers(&testnet, lost_signers);
    let (members, absent) = match is_3_left_out {
        true => (0..3, vec!["validator-3".into()]),
        false => (1..4, Vec::new()),
    };
    if is_3_left_out {
        fs::remove_file(testnet.mark_path(0)).unwrap();
    }
    for index in members.clone() {
        accept_loss_without(&testnet.configs[index], testnet.genesis.hash(), &absent).unwrap();
    }
    (0..members.end).for_each(|index| testnet.start(index, later()));
    pay(&testnet, 0);
    let is_paid = holds_soon(|| has_receipt(&testnet, 0, &order));
    assert!(!is_paid, "the expired order is paid");
}

fn lose_signers(testnet: &Testnet, members: &[usize]) {
    for mark in members.iter().map(|&index| testnet.mark_path(index)) {
        _ = fs::remove_dir_all(mark.with_file_name("signer.commits"));
        fs::remove_file(mark.with_file_name("signer.time")).and(fs::remove_file(mark)).unwrap();
    }
}

/// Returns the ledger's time afterwards.
fn recover(testnet: &mut Testnet) -> Timestamp {
    accept_at_all(testnet, testnet.genesis.hash());
    testnet.start_the_rest();
    pay(testnet, 1);
    testnet.now()
}

#[test]
fn s14_an_order_under_a_lost_limit_on_deadlines_expires() {
    let mut operators = Operators::found([1; 4]);
    stop_all(&mut operators.testnet);
    let restore = back_up_homes(&operators.testnet, &[0, 1, 2, 3]);
    operators.testnet.start_the_rest();
    amend(&operators, |it| Parameters { max_deadline_ahead_ms: 600_000, ..it });
    let testnet = &mut operators.testnet;
    testnet.wait_for_handover(1, 1);
    let undone = executed(testnet, Duration::from_secs(590));
    stop_all(testnet);
    restore();
    (0..4).for_each(|index| fs::remove_file(testnet.mark_path(index)).unwrap());
    let time = recover(testnet);
    assert!(time > undone.id().deadline(), "the undone order is live");
}

#[test]
fn s14_an_order_that_was_dated_ahead_expires_although_the_signers_have_lost_its_time() {
    assert_that_an_order_that_was_dated_ahead_expires(&OTHERS);
}

#[test]
fn s14_an_order_that_was_dated_ahead_expires_although_every_signer_has_lost_its_time() {
    expect_failure("ebb-4", "the undone order is live", || {
        assert_that_an_order_that_was_dated_ahead_expires(&[0, 1, 2, 3]);
    });
}

fn assert_that_an_order_that_was_dated_ahead_expires(lost_signers: &[usize]) {
    let (mut testnet, lead) = (all_have_voted(), Duration::from_secs(3_600));
    stop_all(&mut testnet);
    let restore = back_up_homes(&testnet, &[0, 1, 2, 3]);
    (0..4).for_each(|index| testnet.start(index, ahead_by(lead)));
    testnet.wait_for_readiness(1, "ready");
    let undone = executed(&testnet, lead + Duration::from_secs(55));
    // The other three are a quorum, and may have paid it before member 0 has voted.
    let signed_at = undone.id().deadline() - Duration::from_secs(60);
    wait_until("it has voted", || voted_until(&testnet, 0) > Some(signed_at));
    stop_all(&mut testnet);
    restore();
    lose_signers(&testnet, lost_signers);
    let time = recover(&mut testnet);
    assert!(time > undone.id().deadline(), "the undone order is live");
}

/// On a slow machine the lease ends by itself. Ordering's scripts show the wait in virtual time.
#[test]
fn h11_a_member_that_has_just_been_cut_off_gives_no_void_receipt() {
    let (mut testnet, is_cut_off) = (Testnet::running(4), Arc::<AtomicBool>::default());
    stop_all(&mut testnet);
    let restore = back_up_homes(&testnet, &OTHERS);
    let cut = is_cut_off.clone();
    testnet.start(0, filtered(move |_| !cut.load(Relaxed), |_| true));
    testnet.start_the_rest();
    let void = pay(&testnet, 0);
    wait_until("it gives the receipt", || has_receipt(&testnet, 0, &void));
    is_cut_off.store(true, Relaxed);
    OTHERS.into_iter().for_each(|index| testnet.stop(index));
    restore();
    for index in OTHERS {
        accept_without_member_0(&testnet, index);
        testnet.start(index, Hooks::default());
    }
    pay(&testnet, 1);
    let is_given = has_receipt(&testnet, 0, &void);
    assert!(!is_given, "it gives a void receipt");
}

#[test]
fn s15_a_commit_is_sent_until_the_signer_has_it_and_nothing_is_called_expired_meanwhile() {
    let mut testnet = Testnet::running(1);
    let passed = testnet.now();
    let order = payer().sign(&TransferOrder { deadline: passed, ..testnet.order() }).unwrap();
    testnet.stop(0);
    let folder = bar_commits(&testnet, 0);
    testnet.start(0, Hooks::default());
    pay(&testnet, 0);
    let path = format!("/v1/transfers/{}", order.id());
    let is_expired = || get(testnet.configs[0].api.listen, &path).1.contains("expired");
    assert!(!holds_within(Duration::from_secs(2), is_expired));
    fs::remove_file(&folder).unwrap();
    wait_until("it is called expired", is_expired);
    assert!(fs::read_dir(&folder).unwrap().next().is_some());
}

/// Has a stopped member's signer refuse every commit, until the file that it returns is deleted.
fn bar_commits(testnet: &Testnet, index: usize) -> PathBuf {
    let folder = testnet.mark_path(index).with_file_name("signer.commits");
    _ = fs::remove_dir_all(&folder);
    fs::write(&folder, "").unwrap();
    folder
}

#[test]
fn s15_an_expired_order_that_waits_for_the_signer_bars_no_other_lookup() {
    let mut testnet = Testnet::running(1);
    let passed = testnet.now();
    let order = payer().sign(&TransferOrder { deadline: passed, ..testnet.order() }).unwrap();
    testnet.stop(0);
    bar_commits(&testnet, 0);
    testnet.start(0, Hooks::default());
    pay(&testnet, 0);
    let paid = testnet.transfer();
    testnet.pay(0, &paid).unwrap();
    let path = format!("/v1/lookups?ids={},{}", paid.id(), order.id());
    wait_until("the lookup gives the receipt, and no verdict", || {
        let (_, text) = get(testnet.configs[0].api.listen, &path);
        text.contains("receipt") && text.contains("behind")
    });
}

#[test]
fn s15_a_commit_that_the_signer_lacks_outlasts_a_restart() {
    let mut testnet = Testnet::running(1);
    testnet.stop(0);
    let folder = bar_commits(&testnet, 0);
    testnet.start(0, Hooks::default());
    pay(&testnet, 0);
    let path = testnet.configs[0].data.join("unkept-commits");
    wait_until("the commit is saved", || path.exists());
    let (_, commit) = <(Epoch, Commit)>::deserialize(&mut &fs::read(&path).unwrap()[..]).unwrap();
    // More blocks than a start looks back on.
    (0..50).for_each(|_| _ = pay(&testnet, 0));
    testnet.stop(0);
    fs::remove_file(&folder).unwrap();
    testnet.start(0, Hooks::default());
    wait_until("the signer has all", || !path.exists());
    let first = fs::read(folder.join("0")).unwrap();
    let (.., kept) = <(NetworkId, Epoch, Commit)>::deserialize(&mut &first[..]).unwrap();
    assert_eq!(kept.tip(), commit.tip());
}
