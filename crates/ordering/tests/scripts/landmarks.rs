//! A loss that undoes commits: the loss block keeps what they had made final, and nothing that they
//! had replaced (S15).

use std::sync::Arc;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_ordering::{Acceptance, Message};
use tidewater_protocol::{Block, Commit, Epoch, Height};

use crate::losses::{accept_with, wait_for_loss_block};
use crate::network::{Disk, Network, ms};

/// The disks of a moment, and the log that followed and is lost.
struct Loss {
    network: Network,
    /// The highest block that has a QC on those disks.
    certified: Height,
    lost: Vec<Arc<Block>>,
    /// The wait for members that are left out (S11).
    lease: Duration,
}

impl Loss {
    /// Takes all back to `disks`.
    fn back_to(mut network: Network, disks: Vec<Disk>) -> Self {
        let records = disks.iter().filter_map(|it| it.records.last());
        let certified = records.map(|it| it.sync_info.certified_rank()).max().unwrap().height;
        let lost = network.roll_back(disks);
        Self { network, certified, lost, lease: ms(0) }
    }

    /// All but `absent` accept it, and only the signers of `keepers` are left.
    fn accept(&mut self, absent: &[u16], keepers: &[u16]) {
        self.lease = if absent.is_empty() { ms(0) } else { ms(9_000) };
        let kept = Vec::from_iter(self.network.nodes.iter().map(|it| it.landmarks.clone()));
        accept_with(&mut self.network, absent, |index| {
            let own = kept[usize::from(index)].iter().filter(|_| keepers.contains(&index));
            let landmarks = own.map(|it| (Epoch(0), it.clone())).collect();
            Acceptance { landmarks, ..Acceptance::default() }
        });
    }

    /// How many certified blocks the loss block leaves out. It must keep just those of the lost log.
    #[track_caller]
    fn count_left_out(&mut self) -> u64 {
        self.network.run(self.lease);
        let block = wait_for_loss_block(&mut self.network);
        let kept = &self.network.log[..block.height().0 as usize - 1];
        assert!(kept.iter().zip(&self.lost).all(|(it, lost)| it == lost), "a replaced one runs");
        let mut certified = self.network.nodes.iter().flat_map(|it| &it.disk.records);
        let next = self.lost.get(kept.len()).map(|it| it.reference());
        let is_undone = certified
            .any(|it| it.sync_info.certified.as_ref().map(|qc| qc.statement.block) == next);
        assert!(!is_undone || next.is_none(), "a final one is undone");
        self.certified.0.saturating_sub(kept.len() as u64)
    }
}

fn crash_all(network: &mut Network) -> Vec<Disk> {
    network.everyone().into_iter().for_each(|index| network.crash(index));
    network.run(ms(100));
    network.nodes.iter().map(|it| it.disk.clone()).collect()
}

/// Only member 0 gets QCs for the last blocks. The others replace those after `outage`, and for
/// `troubled` none of their elections commits.
fn replaced(size: usize, outage: Duration, troubled: Duration) -> Loss {
    replaced_and(size, outage, troubled, |_| {})
}

fn replaced_and(size: usize, outage: Duration, troubled: Duration, then: fn(&mut Network)) -> Loss {
    let mut network = Network::local(size);
    network.load(&network.everyone(), ms(2_000));
    network.meddle(|letter| {
        let is_proposal = matches!(letter.message, Message::Proposal(_));
        letter.is_lost = match letter.message {
            Message::Vote(_) => letter.to != 0,
            Message::CommitVote(_) => true,
            _ => letter.from == 0 && !is_proposal,
        };
    });
    network.load(&network.everyone(), ms(300));
    let disks = crash_all(&mut network);
    network.meddle(|letter| letter.is_lost = matches!(letter.message, Message::CommitVote(_)));
    network.run(outage);
    (1..size as u16).for_each(|index| network.start(index));
    network.run(troubled);
    network.heal();
    network.within(ms(30_000), Network::have_all_rejoined);
    network.order_within(ms(10_000), 1);
    then(&mut network);
    Loss::back_to(network, disks)
}

#[test]
fn s15_one_signer_is_enough_to_keep_a_replaced_block_from_running() {
    for (size, absent) in [(4, &[][..]), (4, &[3]), (7, &[5, 6])] {
        for keeper in [1, 2] {
            let mut loss = replaced(size, ms(0), ms(0));
            loss.accept(absent, &[keeper]);
            assert!(loss.count_left_out() > 0);
        }
    }
}

#[test]
fn s15_so_it_is_if_the_election_that_replaced_it_has_committed_nothing() {
    let mut loss = replaced(4, ms(0), ms(12_000));
    let spans_rounds = |it: &Commit| it.blocks[0].header().round < it.tip().round;
    assert!(loss.network.node(1).landmarks.last().is_some_and(spans_rounds));
    loss.accept(&[], &[1]);
    assert!(loss.count_left_out() > 0);
}

#[test]
fn s15_a_landmark_that_was_shown_outlasts_its_keeper_and_a_restart() {
    let mut loss = replaced(4, ms(0), ms(0));
    loss.network.nodes.iter_mut().skip(2).for_each(|it| it.landmarks.clear());
    let before = loss.network.node(2).landmarks.len();
    loss.accept(&[], &[1]);
    loss.network.within(ms(5_000), |it| it.node(2).landmarks.len() > before);
    crash_all(&mut loss.network);
    loss.accept(&[1], &[2]);
    assert!(loss.count_left_out() > 0);
}

#[test]
fn s15_nobody_signs_before_every_signer_has_been_asked_about_the_highest_block() {
    let mut loss = replaced(4, ms(0), ms(0));
    loss.accept(&[], &[3]);
    // The keeper answers at once, but is slow to learn of the highest block.
    loss.network.meddle(|letter| {
        letter.is_lost = letter.to == 3 && !matches!(letter.message, Message::Ping(_));
    });
    loss.network.run(ms(10_000));
    assert!((0..3).all(|it| loss.network.machine(it).status().awaited.len() == 1));
    loss.network.heal();
    assert!(loss.count_left_out() > 0);
}

#[test]
fn s15_so_it_is_if_a_liar_shows_that_block_only_after_the_roll_call() {
    let mut loss = replaced(4, ms(0), ms(0));
    let modest = loss.network.sync_info(1);
    loss.accept(&[], &[3]);
    loss.network.crash(0);
    let liar = loss.network.node_mut(0);
    (liar.acceptance, liar.roll_call) = Default::default();
    loss.network.start(0);
    loss.network.meddle(move |letter| match (letter.from, &mut letter.message) {
        (0, Message::Pong(pong)) => pong.sync_info = modest.clone(),
        (_, Message::Proposal(_)) | (0, _) => letter.is_lost = true,
        _ => {}
    });
    loss.network.run(ms(5_000));
    assert!((1..4).all(|it| loss.network.machine(it).status().awaited.is_empty()));
    loss.network.meddle(|letter| letter.is_lost = letter.to == 3 || letter.from == 3);
    loss.network.run(ms(20_000));
    loss.network.heal();
    assert!(loss.count_left_out() > 0);
}

#[test]
fn s15_a_liar_undoes_no_block_by_a_forged_commit_or_by_one_that_agrees() {
    let mut network = Network::local(4);
    network.load(&network.everyone(), ms(2_000));
    network.meddle(|letter| letter.is_lost = matches!(letter.message, Message::CommitVote(_)));
    network.load(&network.everyone(), ms(300));
    let (proven, disks) = (network.log.len(), crash_all(&mut network));
    network.heal();
    network.everyone().into_iter().for_each(|index| network.start(index));
    network.within(ms(10_000), Network::have_all_rejoined);
    let true_one = network.node(0).landmarks.last().unwrap().clone();
    let mut loss = Loss::back_to(network, disks);
    let mut header = *loss.lost[proven].header();
    header.round = header.round + 50;
    let block = Arc::new(Block::new(header, Vec::new()));
    let mut forged = Commit { blocks: vec![block.clone()], proof: true_one.proof.clone() };
    let unlinked = forged.clone();
    forged.proof.statement.0 = block.reference();
    loss.accept(&[], &[0, 1, 2, 3]);
    loss.network.meddle(move |letter| match (letter.from, &mut letter.message) {
        (0, Message::PongAfterLoss(_, it)) => it.landmarks = vec![forged.clone(), true_one.clone()],
        (1, Message::PongAfterLoss(_, it)) => it.landmarks = vec![unlinked.clone()],
        _ => {}
    });
    assert!(loss.certified.0 > proven as u64);
    assert_eq!(loss.count_left_out(), 0);
}

/// An undone epoch had the same number and keys, and was dated later. Its commits verify.
#[test]
fn s15_a_commit_of_another_chain_undoes_no_block() {
    let mut undone = Network::unstarted(tidewater_testkit::TestNetwork::new(4));
    undone.run(ms(3_600_000));
    let mut undone = undone.started();
    for _ in 0..3 {
        crash_all(&mut undone);
        undone.everyone().into_iter().for_each(|index| undone.start(index));
        undone.within(ms(10_000), Network::have_all_rejoined);
    }
    // Those of its own root's children would name ours too, which no other epoch's can.
    let mut foreign = undone.node(0).landmarks.clone();
    foreign.retain(|it| it.blocks[0].height() > Height(1));
    assert!(foreign.iter().any(|it| it.tip().round.0 > 4));

    let mut network = Network::local(4);
    network.load(&network.everyone(), ms(2_000));
    network.meddle(|letter| letter.is_lost = matches!(letter.message, Message::CommitVote(_)));
    network.load(&network.everyone(), ms(300));
    let disks = crash_all(&mut network);
    network.nodes.iter_mut().for_each(|it| it.landmarks.extend(foreign.clone()));
    let (proven, mut loss) = (network.log.len() as u64, Loss::back_to(network, disks));
    loss.accept(&[], &[0, 1, 2, 3]);
    assert!(loss.certified.0 > proven);
    assert_eq!(loss.count_left_out(), 0);
}

#[test]
fn s15_a_start_offers_the_signer_an_election_that_it_may_have_missed() {
    let mut loss = replaced_and(4, ms(0), ms(0), |network| {
        crash_all(network);
        network.nodes.iter_mut().for_each(|it| it.landmarks.clear());
        network.start(1);
        network.run(ms(100));
    });
    loss.accept(&[], &[1]);
    assert!(loss.count_left_out() > 0);
}

#[test]
fn s14_a_lone_claim_counts_from_the_kept_block_if_the_clocks_are_behind_that() {
    let (mut network, lead) = (Network::local(4), Duration::from_secs(3 * 86_400));
    crash_all(&mut network);
    network.everyone().into_iter().for_each(|it| network.node_mut(it).clock_lag = lead);
    let claim = network.now + ms(3_600_000);
    let time_of = |index| if index == 1 { claim } else { Default::default() };
    accept_with(&mut network, &[], |it| Acceptance {
        voted_until: time_of(it),
        ..Acceptance::default()
    });
    assert!(wait_for_loss_block(&mut network).timestamp() > claim);
}

#[test]
fn s14_one_signers_landmark_dates_the_loss_block_however_far_ahead() {
    let month = Duration::from_secs(30 * 86_400);
    let mut loss = replaced(4, month, ms(0));
    loss.network.everyone().into_iter().for_each(|it| loss.network.node_mut(it).clock_lag = month);
    loss.accept(&[], &[1]);
    let block = wait_for_loss_block(&mut loss.network);
    assert!(block.timestamp() > loss.lost.last().unwrap().timestamp());
}

/// For a while, each link loses some kinds of message, and some members are down.
fn trouble(network: &mut Network, random: &mut ChaCha8Rng, down: usize) {
    let size = network.nodes.len();
    let lost = Vec::from_iter((0..size * size).map(|_| random.random_range(0..12)));
    network.meddle(move |letter| {
        let kind = lost[usize::from(letter.from) * size + usize::from(letter.to)];
        letter.is_lost = match letter.message {
            Message::Vote(_) => kind < 3,
            Message::CommitVote(_) => kind < 7,
            _ => kind < 2,
        };
    });
    let first = random.random_range(0..size);
    let up = Vec::from_iter((down..size).map(|it| ((first + it) % size) as u16));
    for index in network.everyone() {
        match (up.contains(&index), network.running().contains(&index)) {
            (true, false) => network.start(index),
            (false, true) => network.crash(index),
            _ => {}
        }
    }
    network.load(&up, ms(random.random_range(100..1_500)));
}

#[test]
fn s15_after_any_faults_the_loss_block_goes_on_from_the_lost_log() {
    let seeds = std::env::var("TIDEWATER_SEEDS").map_or(60, |it| it.parse().unwrap());
    let mut left_out = 0;
    for seed in 0..seeds {
        println!("seed {seed}");
        let (size, mut random) = ([4, 4, 7][seed as usize % 3], ChaCha8Rng::seed_from_u64(seed));
        let (mut network, most_down) = (Network::local(size), size / 3);
        (0..random.random_range(1..4)).for_each(|_| trouble(&mut network, &mut random, 0));
        let disks = crash_all(&mut network);
        // Those that hold the highest QCs stay down at first.
        let rank = |it: &u16| network.sync_info(*it).certified_rank();
        let mut order = network.everyone();
        order.sort_by_key(rank);
        order[..size - most_down].iter().for_each(|&index| network.start(index));
        network.load(&network.running(), ms(random.random_range(0..4_000)));
        network.heal();
        network.run(ms(random.random_range(0..4_000)));
        (0..random.random_range(0..3)).for_each(|_| trouble(&mut network, &mut random, most_down));
        network.heal();
        network.within(ms(60_000), Network::have_all_rejoined);
        network.run(ms(3_000));
        let running = network.running();
        let keeper = running[random.random_range(0..running.len())];
        let mut loss = Loss::back_to(network, disks);
        loss.accept(&[], &[keeper]);
        left_out += u64::from(loss.count_left_out() > 0);
    }
    println!("{left_out} of {seeds} seeds had a replaced block");
    assert!(left_out > 0);
}
