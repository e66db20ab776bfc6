//! Liars that try to choose which lottery is drawn, or to win it again and again.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use tidewater_ordering::{Message, Proposal, Ticket};
use tidewater_protocol::{
    Block, BlockDigest, BlockHeader, BlockResults, BundleCertificate, Committee, Digest, Epochs,
    Handover, Height, Parameters, Round, Signature, ValidatorIndex, Vote,
};
use tidewater_testkit::{START, TestNetwork, expect_failure};

use crate::network::{Network, batch_of, block_of, ms};

fn just_recovered() -> Network {
    let mut network = Network::local(4);
    depose(&mut network);
    network
}

/// Has the leader deposed although it works, and returns who wins the lottery.
fn depose(network: &mut Network) -> u16 {
    let round = network.machine(0).status().round;
    (0..2).for_each(|from| {
        network.inject_everywhere(from, Message::Complaint(round));
    });
    network.run(ms(100));
    network.leader()
}

/// Has `liar`, if it leads a round before `last`, close that with an empty block and stay on.
fn close_round_before(network: &mut Network, liar: u16, last: Round) {
    let sync_info = network.sync_info((liar + 1) % 4);
    let (round, proposer) = (sync_info.round(), ValidatorIndex(liar));
    let parent = sync_info.certified.as_ref().unwrap().statement;
    if parent.next_proposer == proposer && parent.next_round() == round && round < last {
        let header = BlockHeader {
            round,
            height: parent.block.height.next(),
            parent: parent.block.digest,
            timestamp: network.now,
            date: None,
            proposer,
            successor: Some(proposer),
            draw: parent.draw,
        };
        let block = Arc::new(Block::new(header, Vec::new()));
        for to in (0..4).filter(|&to| to != liar) {
            let (block, sync_info) = (block.clone(), sync_info.clone());
            network.inject(liar, to, Message::Proposal(network.proposal(block, sync_info)));
        }
    }
}

/// A leader picks the number of the next recovery round, so that number must not settle who wins.
#[test]
fn l5_a_liar_cannot_win_every_recovery_by_closing_rounds_until_its_turn_comes_again() {
    let mut network = just_recovered();
    let (liar, won) = (network.leader(), network.machine(0).status().round);
    network.meddle(move |letter| {
        letter.is_lost = letter.from == liar
            && match &letter.message {
                Message::Proposal(proposal) => proposal.ticket.is_none(),
                message => matches!(message, Message::Vote(_) | Message::CommitVote(_)),
            };
    });
    let (batch, began) = (network.offer((liar + 1) % 4), network.now);
    while !network.is_ordered(&batch) {
        let round = network.machine((liar + 1) % 4).status().round;
        assert!(network.now.since(began) < ms(10_000), "{} failed", network.failed_rounds());
        close_round_before(&mut network, liar, round + (3 - (round.0 - won.0) % 4));
        network.run(ms(50));
    }
}

#[test]
fn l6_the_winner_of_a_recovery_cannot_close_its_round_at_once() {
    let mut network = just_recovered();
    let (liar, won) = (network.leader(), network.machine(0).status().round);
    close_round_before(&mut network, liar, won + 3);
    network.run(ms(500));
    assert_eq!(network.machine((liar + 1) % 4).status().round, won);
}

/// Whatever liars foresee of their tickets, closing more rounds brings no lucky run nearer.
#[test]
fn l5_closing_more_rounds_changes_no_winner_of_the_lotteries_to_come() {
    let winners_after = |closings: u64| {
        let mut network = just_recovered();
        network.run(ms(2_200));
        let (liar, won) = (network.leader(), network.machine(0).status().round);
        network.meddle(move |letter| {
            letter.is_lost = letter.from == liar && matches!(letter.message, Message::Proposal(_));
        });
        let witness = (liar + 1) % 4;
        while network.machine(witness).status().round < won + closings + 1 {
            let next = network.machine(witness).status().round.next();
            close_round_before(&mut network, liar, next);
            network.run(ms(50));
        }
        assert_eq!(network.leader(), liar);
        network.heal();
        [(); 8].map(|()| depose(&mut network))
    };
    let winners = winners_after(0);
    for closings in 1..8 {
        assert_eq!(winners_after(closings), winners, "after {closings} closings");
    }
}

/// Each time that the lead comes to a liar, that has another try at breaking P6.
#[test]
fn l3_after_three_leaders_have_been_deposed_the_next_stays_for_an_hour() {
    let mut network = just_recovered();
    depose(&mut network);
    network.run(ms(700_000));
    let winner = depose(&mut network);
    for _ in 0..359 {
        network.run(ms(10_000));
        assert_eq!(network.leader(), winner);
    }
    network.within(ms(20_000), |network| network.leader() != winner);
}

/// The leader, and then whoever has the best ticket in each draw to come.
fn leader_and_winners(network: &Network) -> impl Iterator<Item = u16> {
    let parent = network.sync_info(0).certified.as_ref().unwrap().statement;
    let keys = &network.keys;
    let standing = move |it, ticket: Ticket| {
        let lot = Ticket::lot(&keys.signer(it).share(&keys.committee, &ticket).signature);
        (!ticket.favours(it, &keys.committee), lot)
    };
    let winner = move |draw| keys.committee.members().min_by_key(|&it| standing(it, Ticket(draw)));
    [network.leader()].into_iter().chain((parent.draw + 1..).filter_map(winner).map(|it| it.0))
}

/// The leader, and others that happen to win the next draws: `count` in all.
fn leader_and_next_winners(network: &Network, count: usize) -> BTreeSet<u16> {
    let mut liars = BTreeSet::new();
    leader_and_winners(network).find(|&it| liars.insert(it) && liars.len() == count);
    liars
}

/// So many liars lead and then win, and each splits the vote.
fn recovery_if_liars_win(mut network: Network, count: usize) -> Duration {
    network.load(&network.everyone(), ms(3_000));
    let liars = leader_and_next_winners(&network, count);
    let honest: Vec<_> = network.everyone().into_iter().filter(|it| !liars.contains(it)).collect();
    let misled = honest[0];
    network.meddle(move |letter| {
        letter.is_lost = match &letter.message {
            Message::Proposal(it) if liars.contains(&letter.from) => {
                it.ticket.is_none() || letter.to == misled
            }
            Message::Vote(_) => liars.contains(&letter.from) || liars.contains(&letter.to),
            _ => false,
        };
    });
    network.run(ms(500));
    let batch = network.offer(misled);
    network.within(ms(30_000), |network| network.is_ordered(&batch))
}

/// The same liars bundle junk just before a bank's batch. Their candidates carry only that. Every message takes 175 ms.
fn recovery_if_winners_carry_junk(mut network: Network, count: usize) -> Duration {
    network.meddle(|letter| letter.delay = ms(175));
    network.run(ms(10_000));
    let liars = leader_and_next_winners(&network, count);
    let honest: Vec<_> = network.everyone().into_iter().filter(|it| !liars.contains(it)).collect();
    let author = *honest.last().unwrap();
    for &liar in &liars {
        let junk = Message::Bundles(vec![network.certificate(liar).into_inner()]);
        honest.iter().for_each(|&to| network.inject(liar, to, junk.clone()));
        network.run(ms(1));
    }
    network.meddle(move |letter| {
        letter.delay = ms(175);
        match &mut letter.message {
            Message::Proposal(it) => {
                letter.is_lost = liars.contains(&letter.from) && it.ticket.is_none();
            }
            Message::Bundles(all) if liars.contains(&letter.to) => {
                all.retain(|it| it.statement.author.0 != author);
            }
            _ => {}
        }
    });
    let failed_rounds = network.failed_rounds();
    let took = network.order_within(ms(30_000), author);
    assert_eq!(network.failed_rounds() - failed_rounds, count as u64, "each liar must have led");
    took
}

/// Splitting the vote wastes up to 1.35 s.
#[test]
fn l4_a_winner_that_carries_only_junk_wastes_no_more_time_than_one_that_splits_the_vote() {
    let network = || where_nobody_wins_twice(40, &Parameters::for_committee_of(40));
    let [first, last] = [1, 6].map(|liars| recovery_if_winners_carry_junk(network(), liars));
    let each = (last - first) / 5;
    assert!(each < ms(1_400), "each win wasted {each:?}");
}

#[test]
fn p6_holds_even_if_liars_win_every_election() {
    let took = recovery_if_liars_win(Network::worldwide(31), 10);
    expect_failure("ordering-6", "recovery took", || {
        assert!(took < ms(10_000), "recovery took {took:?}")
    });
}

fn with_the_longest_intervals(size: usize) -> Network {
    let usual = Parameters::for_committee_of(size);
    let longest = Parameters { batch_interval_ms: 2_000, block_interval_ms: 2_000, ..usual };
    Network::unstarted(TestNetwork::with(size, 1, longest)).started()
}

/// The longest that a ceremony or an amendment accepts.
fn with_the_longest_accepted_intervals(size: usize) -> Network {
    let usual = Parameters::for_committee_of(size);
    let keys = |batch_interval_ms, block_interval_ms| {
        TestNetwork::with(
            size,
            1,
            Parameters { batch_interval_ms, block_interval_ms, ..usual.clone() },
        )
    };
    let is_accepted = |keys: TestNetwork| keys.committee.configuration().check_workable().is_ok();
    let longest_first = || (1..=40).rev().map(|it| it * 50);
    let batch_ms = longest_first().find(|&it| is_accepted(keys(it, 50))).unwrap();
    let block_ms = longest_first().find(|&it| is_accepted(keys(batch_ms, it))).unwrap();
    where_nobody_wins_twice(size, &keys(batch_ms, block_ms).genesis.parameters)
}

/// The lots follow from the network's id, and a liar that won twice would count only once.
fn where_nobody_wins_twice(size: usize, parameters: &Parameters) -> Network {
    let network =
        |wallets| Network::unstarted(TestNetwork::with(size, wallets, parameters.clone()));
    let wins_twice = |mut network: Network| {
        network.meddle(|letter| letter.delay = ms(175));
        network.run(ms(10_000));
        BTreeSet::from_iter(leader_and_winners(&network).take(7)).len() < 7
    };
    network((1..).find(|&wallets| !wins_twice(network(wallets).started())).unwrap()).started()
}

#[test]
fn p6_holds_against_a_few_wins_also_at_the_longest_intervals() {
    for network in [Network::local(13), with_the_longest_intervals(13)] {
        let took = recovery_if_liars_win(network, 4);
        assert!(took < ms(10_000), "recovery took {took:?}");
    }
}

#[test]
fn p6_holds_against_a_few_wins_in_a_large_committee() {
    assert!(recovery_if_liars_win(Network::local(40), 4) < ms(10_000));
    let took = recovery_if_liars_win(with_the_longest_accepted_intervals(40), 4);
    assert!(took < ms(10_000), "recovery took {took:?}");
}

#[test]
fn p6_holds_against_a_few_wins_if_the_winners_carry_only_junk() {
    for (size, liars) in [(13, 4), (40, 5)] {
        let took = recovery_if_winners_carry_junk(with_the_longest_accepted_intervals(size), liars);
        assert!(took < ms(10_000), "recovery took {took:?} among {size}");
    }
}

#[test]
fn l5_in_a_small_committee_no_f_validators_win_more_than_f_elections_in_a_row() {
    for size in [4, 7, 10, 15] {
        let mut network = Network::local(size);
        let max_faulty = network.keys.committee.max_faulty();
        let winners = [(); 60].map(|()| depose_by_all(&mut network));
        for run in winners.windows(max_faulty + 1) {
            assert_eq!(BTreeSet::from_iter(run).len(), run.len(), "{winners:?} among {size}");
        }
    }
}

/// Has a leader of any committee deposed, and returns who wins the election.
pub fn depose_by_all(network: &mut Network) -> u16 {
    let round = network.machine(0).status().round;
    for from in network.followers() {
        network.inject_everywhere(from, Message::Complaint(round));
    }
    network.run(ms(100));
    network.leader()
}

/// Each validator sees only its own candidate.
#[test]
fn l5_an_election_ends_as_soon_as_its_votes_show_that_nobody_can_win() {
    let mut network = Network::local(7);
    network.meddle(|letter| letter.is_lost = matches!(letter.message, Message::Proposal(_)));
    depose_by_all(&mut network);
    let round = network.machine(0).status().round;
    network.within(ms(350), |network| network.machine(0).status().round > round);
}

#[test]
fn l5_a_deposed_leader_cannot_win_the_lead_back_at_once() {
    let mut network = just_recovered();
    for _ in 0..30 {
        let deposed = network.leader();
        assert_ne!(depose(&mut network), deposed);
    }
}

/// Makes a candidate of `liar`'s out of an honest one, with its best ticket among the draws
/// that are `ahead` of the true one by so many.
fn rival(network: &Network, honest: &Proposal, liar: u16, ahead: Range<u64>) -> Message {
    let (proposer, header) = (ValidatorIndex(liar), *honest.block.header());
    let signer = network.keys.signer(proposer);
    let ticket = |draw| signer.share(&network.keys.committee, &Ticket(draw)).signature;
    let draws = ahead.map(|ahead| header.draw + ahead);
    let draw = draws.min_by_key(|&draw| Ticket::lot(&ticket(draw))).unwrap();
    let block = Arc::new(Block::new(BlockHeader { draw, proposer, ..header }, Vec::new()));
    let proposal = network.proposal(block, honest.sync_info.clone());
    Message::Proposal(Proposal { ticket: Some(ticket(draw)), ..proposal })
}

/// Deposes twenty leaders. Each time a liar, chosen from who led, stands as `rival` has it and
/// must get no vote.
fn assert_never_voted_for(choose_liar: impl Fn(u16) -> u16, ahead: Range<u64>) {
    let mut network = just_recovered();
    for _ in 0..20 {
        let liar = choose_liar(network.leader());
        let (candidates, seen) = mpsc::sync_channel(1);
        network.meddle(move |letter| match &letter.message {
            Message::Proposal(proposal) if proposal.ticket.is_some() => {
                _ = candidates.try_send(proposal.clone());
                letter.is_lost = letter.from == liar;
                letter.delay += ms(20);
            }
            _ => {}
        });
        let round = network.machine(0).status().round;
        for from in 0..2 {
            network.inject_everywhere(from, Message::Complaint(round));
        }
        network.run(ms(20));
        let candidate = rival(&network, &seen.try_recv().unwrap(), liar, ahead.clone());
        network.inject_everywhere(liar, candidate);
        network.run(ms(500));
        assert_eq!(network.machine(0).status().round, round.next());
        assert_ne!(network.leader(), liar);
    }
}

#[test]
fn l5_a_deposed_leader_that_stands_all_the_same_gets_no_vote() {
    assert_never_voted_for(|deposed| deposed, 0..1);
}

#[test]
fn l5_a_ticket_for_another_draw_gets_no_vote() {
    assert_never_voted_for(|deposed| (deposed + 1) % 4, 1..200);
}

#[test]
fn l5_the_winning_candidate_carries_the_certificates_that_wait() {
    let mut network = Network::local(7);
    network.crash(network.leader());
    network.run(ms(100)); // For its last block to become final.
    let batches: Vec<_> = network.running().into_iter().map(|it| network.offer(it)).collect();
    let height = network.log.len();
    network.within(ms(2_000), |network| network.log.len() > height);
    assert_eq!(network.log[height].batches().len(), batches.len());
}

/// If all carried them, each validator would send and receive n² certificates in one election.
#[test]
fn l5_only_the_candidates_that_may_win_carry_certificates() {
    let mut network = Network::local(64);
    network.crash(network.leader());
    network.run(ms(100));
    let (witness, (sizes, seen)) = (network.running()[0], mpsc::sync_channel(1_000));
    network.meddle(move |letter| {
        if let Message::Proposal(Proposal { ticket: Some(_), block, .. }) = &letter.message
            && letter.to == witness
        {
            sizes.send(block.batches().len()).unwrap();
        }
    });
    network.running().into_iter().for_each(|author| _ = network.offer(author));
    let height = network.log.len();
    network.within(ms(2_000), |network| network.log.len() > height);
    assert_ne!(network.log[height].batches(), []);
    let (empty, full): (Vec<_>, Vec<_>) = seen.try_iter().partition(|&size| size == 0);
    assert!(empty.len() > full.len(), "{} of the candidates were full", full.len());
}

/// Every candidate is replaced by one that holds `contents`, well signed.
fn replace_candidates(network: &mut Network, contents: Vec<BundleCertificate>) {
    rewrite_candidates(network, move |it| block_of(*it.block.header(), contents.clone()));
}

/// Every candidate's block is replaced and well signed, and no other block arrives.
fn rewrite_candidates(network: &mut Network, rewrite: impl Fn(&Proposal) -> Block + 'static) {
    let keys = network.keys.clone();
    network.meddle(move |letter| match &mut letter.message {
        Message::Proposal(proposal) if proposal.ticket.is_some() => {
            let header = *proposal.block.header();
            let block = Arc::new(rewrite(proposal));
            let (signer, sync_info) = (keys.signer(header.proposer), proposal.sync_info.clone());
            let signed = Proposal::new(block, sync_info, &*signer, &keys.committee);
            *proposal = Proposal { ticket: proposal.ticket, ..signed };
        }
        Message::Proposal(_) => letter.is_lost = true,
        _ => {}
    });
}

#[test]
fn l5_a_winner_that_leaves_out_announced_certificates_gets_no_time_as_leader() {
    let mut network = Network::local(7);
    let failed_rounds = network.failed_rounds();
    replace_candidates(&mut network, Vec::new());
    network.everyone().into_iter().for_each(|author| _ = network.offer(author));
    // The first winner owes nothing yet: the announcements came too shortly before its election.
    network.within(ms(3_000), |network| network.failed_rounds() == failed_rounds + 2);
    network.within(ms(450), |network| network.failed_rounds() == failed_rounds + 3);
}

#[test]
fn v3_a_candidate_with_a_forged_or_repeated_certificate_is_never_certified() {
    for flaw in 0..4 {
        let mut network = Network::local(4);
        let (committed, sound) = (network.certificate(0), network.certificate(1).into_inner());
        network.offer_to(0, committed.clone());
        network.run(ms(100));
        let bad = match flaw {
            0 => network.certificate(2).into_inner(),
            1 => committed.into_inner(),
            2 => sound.clone(),
            _ => BundleCertificate {
                signature: sound.signature,
                ..network.certificate(2).into_inner()
            },
        };
        let batch = batch_of(&sound);
        replace_candidates(&mut network, vec![sound, bad]);
        depose(&mut network);
        network.run(ms(500));
        assert_eq!(network.is_ordered(&batch), flaw == 0);
    }
}

/// A ledger stops at a block that is no later than its parent.
#[test]
fn v2_a_candidate_is_later_than_its_parent() {
    for (later_by, is_valid) in [(ms(1), true), (ms(0), false)] {
        let mut network = Network::local(4);
        rewrite_candidates(&mut network, move |Proposal { block, sync_info, .. }| {
            let timestamp = sync_info.certified.as_ref().unwrap().statement.timestamp + later_by;
            Block::new(BlockHeader { timestamp, ..*block.header() }, Vec::new())
        });
        let round = network.machine(0).status().round;
        depose(&mut network);
        network.run(ms(300));
        assert_eq!(network.log.last().unwrap().header().round > round, is_valid);
    }
}

#[test]
fn l5_if_the_best_candidate_repeats_a_batch_the_next_wins_the_same_round() {
    for liar in (0..4).map(ValidatorIndex) {
        let mut network = Network::local(4);
        let repeated = vec![network.certificate(0).into_inner(); 2];
        rewrite_candidates(&mut network, move |Proposal { block, .. }| {
            let is_liars = block.header().proposer == liar;
            if is_liars { block_of(*block.header(), repeated.clone()) } else { Block::clone(block) }
        });
        let round = network.machine(0).status().round;
        depose(&mut network);
        network.run(ms(300));
        assert_eq!(network.log.last().unwrap().header().round, round.next());
    }
}

const DAY: Duration = Duration::from_secs(24 * 60 * 60);

/// A handover that changes nothing, after one of many versions of a last block of `days_ago`.
pub fn handover(committee: &Committee, days_ago: u64, version: u64) -> Handover {
    let last = BlockResults {
        height: Height(0),
        block: BlockDigest(Digest::of("block", &(days_ago, version)).0),
        timestamp: START - DAY * days_ago as u32 - ms(version + 1),
        date: None,
        first_position: Default::default(),
        entry_count: 0,
        root: Default::default(),
    };
    let configuration = committee.configuration().clone();
    Handover { epoch: committee.epoch().next(), last, configuration, results_root: None }
}

/// The next epoch, in which the first `count` members have their keys of `generation`.
fn with_new_keys(keys: &TestNetwork, days_ago: u64, count: u16, generation: u16) -> TestNetwork {
    let mut handover = handover(&keys.committee, days_ago, 0);
    for (number, member) in (0..count).zip(&mut handover.configuration.validators) {
        *member = keys.applicant(number, generation).member;
    }
    keys.after(&handover)
}

/// Who wins an epoch's first elections.
fn winners(keys: TestNetwork) -> [u16; 8] {
    let mut network = Network::unstarted(keys).started();
    [(); 8].map(|()| depose_by_all(&mut network))
}

#[test]
fn l5_a_member_cannot_try_new_keys_until_its_tickets_win() {
    let founders = TestNetwork::new(16);
    let winners_with = |generation| winners(with_new_keys(&founders, 0, 8, generation));
    let first = winners_with(1);
    assert!(first.iter().any(|&it| it < 8), "new keys must win their share: {first:?}");
    (2..6).for_each(|generation| assert_eq!(winners_with(generation), first));
}

/// A lying leader keeps the lead through handovers, and could force them until its draws are good.
#[test]
fn l5_handovers_bring_new_draws_only_once_a_day() {
    let mut keys = TestNetwork::new(16);
    let winners_of_yesterday = winners(keys.after(&handover(&keys.committee, 1, 0)));
    let epochs = [400, 300, 200, 100].map(|version| {
        keys = keys.after(&handover(&keys.committee, 0, version));
        winners(keys.clone())
    });
    assert_eq!(epochs, [epochs[0]; 4]);
    assert_ne!(epochs[0], winners_of_yesterday);
}

/// After a start or a join, a validator builds its committee from genesis and the last handover.
#[test]
fn l5_a_validator_that_skips_epochs_draws_the_same_lots() {
    let founders = TestNetwork::new(16);
    let (mut keys, mut handovers) = (founders.clone(), Vec::new());
    for (days_ago, changed) in [(2, 3), (1, 9), (0, 9)] {
        let mut next = handover(&keys.committee, days_ago, 0);
        next.configuration.validators[changed] = keys.applicant(20 + days_ago as u16, 1).member;
        next.configuration.validators.remove(0);
        handovers.push(keys.certify(next.clone()).into_inner());
        keys = keys.after(&next);
    }
    let lots = |committee: &Committee| {
        let ticket = Ticket(Vote::root(committee).draw_in(Round(3)));
        let lot =
            |it| ticket.lot_of(it, &keys.signer(it).share(committee, &ticket).signature, committee);
        Vec::from_iter(committee.members().map(lot))
    };
    let skipped = Epochs::assume(founders.committee, handovers);
    assert_eq!(lots(skipped.newest()), lots(&keys.committee));
    let later_keys = keys.committee.members().filter(|&it| !keys.committee.has_founding_key(it));
    assert_eq!(Vec::from_iter(later_keys.map(|it| it.0)), [0, 7, 8]);
}

/// A leader can try many dates for an epoch's last block, and liars know their own tickets.
#[test]
fn l5_the_leader_of_the_last_block_cannot_choose_the_draws_to_suit_the_liars() {
    const HANDOVERS: u64 = 12;
    const TRIES: u64 = 200;
    const DRAWS: u64 = 4;
    let keys = TestNetwork::new(16);
    let committee = &keys.committee;
    let members = Vec::from_iter(committee.members());
    let (liars, honest) = members.split_at(committee.max_faulty());
    let best_lot = |among: &[ValidatorIndex], draw| {
        let lot = |&it| Ticket::lot(&keys.signer(it).share(committee, &Ticket(draw)).signature);
        among.iter().map(lot).min()
    };
    let wins_after = |days_ago| {
        let next = |version| committee.after(&handover(committee, days_ago, version)).unwrap();
        let firsts = (0..TRIES).map(|version| Vote::root(&next(version)).draw_in(Round(3)));
        let worst_lot = |draws: &Range<u64>| draws.clone().map(|it| best_lot(liars, it)).max();
        let chosen = firsts.map(|first| first..first + DRAWS).min_by_key(worst_lot).unwrap();
        chosen.filter(|&draw| best_lot(liars, draw) < best_lot(honest, draw)).count() as u64
    };
    let wins: u64 = (0..HANDOVERS).map(wins_after).sum();
    assert!(wins <= HANDOVERS * DRAWS / 2, "liars won {wins} of {} draws", HANDOVERS * DRAWS);
}

/// An attacker who can choose its f members would take the next winners.
#[test]
fn l5_nobody_can_foresee_the_winners_without_their_keys() {
    let founders = TestNetwork::new(16);
    let is_foreseen = |changed| {
        let keys = with_new_keys(&founders, 0, changed, 1);
        let (committee, guess) = (keys.committee.clone(), Signature([0; 96]));
        let ticket = Ticket(Vote::root(&committee).draw_in(Round(3)));
        let favourite = committee.members().min_by_key(|&it| ticket.lot_of(it, &guess, &committee));
        favourite == Some(ValidatorIndex(Network::unstarted(keys).started().leader()))
    };
    assert!(!is_foreseen(0));
    expect_failure("ordering-20", "was foreseen", || {
        assert!(!is_foreseen(16), "the winner among new keys was foreseen");
    });
}

/// Counts the days on which liars win an epoch's first five draws, among 100 members with later keys.
/// Each rule that we know stops one attack by allowing another, so all are judged together.
#[test]
fn l5_no_attack_on_later_keys_wins_five_draws_in_a_row() {
    const DAYS: u64 = 100;
    const TRIES: u16 = 1000;
    let keys = with_new_keys(&TestNetwork::new(100), DAYS, 100, 1);
    let members = Vec::from_iter(keys.committee.members());
    let epoch = |day, version| keys.committee.after(&handover(&keys.committee, day, version));
    let sign = |it: ValidatorIndex, generation, draw| {
        keys.signer_for(it.0, generation, it).share(&keys.committee, &Ticket(draw)).signature
    };
    let mut breaches = [0; 4];
    for day in 0..DAYS {
        let usual = epoch(day, 0).unwrap();
        let first = Vote::root(&usual).draw_in(Round(3));
        let draws = || first..first + 5;
        let lot = |it, key, draw, of: &Committee| Ticket(draw).lot_of(it, &sign(it, key, draw), of);
        let wins = |liars: &[ValidatorIndex], key: &dyn Fn(ValidatorIndex) -> u16, of| {
            let winner = |draw| members.iter().min_by_key(|&&it| lot(it, key(it), draw, of));
            draws().all(|draw| liars.contains(winner(draw).unwrap()))
        };
        let liars = &members[..33];

        // Each liar chooses its key for one draw, before the last block is known.
        let guess = epoch(day, u64::from(TRIES)).unwrap();
        let best_key = |it: ValidatorIndex| {
            (1..TRIES).min_by_key(|&key| lot(it, key, first + u64::from(it.0 % 5), &guess))
        };
        let chosen_keys = Vec::from_iter(liars.iter().map(|&it| best_key(it).unwrap()));
        let chosen_key = |it: ValidatorIndex| *chosen_keys.get(it.as_usize()).unwrap_or(&1);

        // The leader chooses the last block by the liars' own lots.
        let tickets = draws().map(|draw| Vec::from_iter(liars.iter().map(|&it| sign(it, 1, draw))));
        let tickets = Vec::from_iter(tickets);
        let worst_lot = |of: &Committee| {
            let best = |(draw, all): (u64, &Vec<Signature>)| {
                liars.iter().zip(all).map(|(&it, own)| Ticket(draw).lot_of(it, own, of)).min()
            };
            draws().zip(&tickets).map(best).max()
        };
        let versions = (0..TRIES).map(|version| epoch(day, version.into()).unwrap());
        let chosen_block = versions.min_by_key(worst_lot).unwrap();

        // The attacker takes over six members for each draw, chosen without their keys.
        let likeliest = |draw| {
            let guessed = |it| (2..50).map(|key| lot(it, key, draw, &usual)).min();
            let mut all = members.clone();
            all.sort_by_cached_key(|&it| guessed(it));
            all.into_iter().take(6)
        };
        let chosen_members = Vec::from_iter(draws().flat_map(likeliest));

        let outcomes = [
            wins(liars, &|_| 1, &usual),
            wins(liars, &chosen_key, &usual),
            wins(liars, &|_| 1, &chosen_block),
            wins(&chosen_members, &|_| 1, &usual),
        ];
        breaches.iter_mut().zip(outcomes).for_each(|(sum, has_won)| *sum += u64::from(has_won));
    }
    let [by_luck, by_keys, by_block, by_members] = breaches;
    assert!(by_luck.max(by_keys).max(by_block) <= 3, "fixed liars won on {breaches:?} days");
    expect_failure("ordering-20", "chosen members won", || {
        assert!(by_members <= 3, "chosen members won on {by_members} days");
    });
}
