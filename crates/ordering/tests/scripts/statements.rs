//! Batches that are ordered by statements alone, and what liars can do to those.

use std::cell::Cell;
use std::rc::Rc;

use tidewater_ordering::Message;
use tidewater_protocol::{
    BatchDigest, Digest, Excused, Lane, Row, Statements, StorageStatement, ValidatorIndex, codec,
};
use tidewater_testkit::TestNetwork;

use crate::network::{Network, ms};

/// Has each of `authors` make a batch in every tick, after `before_each_tick`.
fn state_for(
    network: &mut Network,
    authors: &[u16],
    ticks: usize,
    mut before_each_tick: impl FnMut(&mut Network),
) -> Vec<BatchDigest> {
    let tick = network.keys.committee.parameters().block_interval();
    let mut batches = Vec::new();
    for _ in 0..ticks {
        before_each_tick(network);
        for &author in authors {
            batches.push(network.state(author));
            network.run(tick / authors.len() as u32);
        }
    }
    batches
}

#[track_caller]
fn assert_all_ordered(network: &mut Network, batches: &[BatchDigest]) {
    network.within(ms(1_000), |network| batches.iter().all(|batch| network.is_ordered(batch)));
}

#[test]
fn l10_statements_order_every_batch_in_committees_of_every_small_size() {
    for size in 1..=10 {
        let mut network = Network::local(size);
        let (everyone, failed_rounds) = (network.everyone(), network.failed_rounds());
        let batches = state_for(&mut network, &everyone, 600, |_| {});
        assert_all_ordered(&mut network, &batches);
        assert!(network.waits.iter().all(|&(_, wait)| wait < ms(100)), "among {size}");
        assert!(network.log.iter().all(|block| block.body().bundles.is_empty()));
        assert_eq!(network.failed_rounds(), failed_rounds);
    }
}

#[test]
fn l10_statements_order_every_batch_with_real_signatures() {
    let mut network = Network::unstarted(TestNetwork::with_real_keys(13)).started();
    let batch = network.state(2);
    assert_all_ordered(&mut network, &[batch]);
}

#[test]
fn v4_a_batch_needs_a_quorum_of_signers_and_f_plus_one_of_its_checkers() {
    let checkers = |all: [u16; 3]| Excused::all_but(all.map(ValidatorIndex));
    for (signers, excused, is_enough) in [
        (&[0, 1, 2, 3, 4][..], checkers([0, 1, 2]), true),
        (&[0, 1, 2, 3], checkers([0, 1, 2]), false),
        (&[0, 1, 2, 3, 4, 5], checkers([0, 1, 6]), false),
    ] {
        let mut network = Network::local(7);
        let (mut header, failed_rounds) = (network.header(0), network.failed_rounds());
        header.excused = excused;
        network.push(header, signers);
        network.run(ms(5_000));
        assert_eq!(network.is_ordered(&header.digest()), is_enough);
        assert_eq!(network.failed_rounds(), failed_rounds);
    }
}

#[test]
fn l10_the_leader_needs_no_copy_of_a_batch_to_order_it() {
    let mut network = Network::local(4);
    let header = network.header(network.followers()[0]);
    network.push(header, &network.followers());
    assert_all_ordered(&mut network, &[header.digest()]);
}

#[test]
fn l10_a_backlog_that_is_longer_than_a_row_moves_up() {
    let mut network = Network::local(4);
    let batches: Vec<_> = (0..10 * Row::MAX_BATCHES).map(|_| network.state(1)).collect();
    assert_all_ordered(&mut network, &batches);
}

#[test]
fn l10_the_backlogs_of_a_hundred_authors_move_up_although_no_block_could_hold_them() {
    let mut network = Network::local(100);
    let authors = network.everyone().repeat(Row::MAX_BATCHES);
    let batches: Vec<_> = authors.into_iter().map(|author| network.state(author)).collect();
    assert_all_ordered(&mut network, &batches);
}

#[test]
fn l10_a_block_of_a_hundred_busy_authors_across_the_world_is_short() {
    let mut network = Network::worldwide(100);
    network.run(ms(6_000));
    let everyone = network.everyone();
    let batches = state_for(&mut network, &everyone, 20, |_| {});
    assert_all_ordered(&mut network, &batches);
    let largest = network.log.iter().map(codec::encoded_size).max().unwrap();
    assert!(largest < 42_000, "{largest}");
}

/// No bundle is needed to notice that.
#[test]
fn l4_a_leader_whose_blocks_stop_while_statements_wait_is_deposed_after_one_timeout() {
    let (mut network, _) = Network::with_leader_taken_over();
    let (failed_rounds, batch) = (network.failed_rounds(), network.state(network.running()[0]));
    network.within(ms(800), |network| network.failed_rounds() > failed_rounds);
    assert_all_ordered(&mut network, &[batch]);
}

#[test]
fn l4_a_batch_that_only_one_follower_was_given_draws_no_complaint() {
    let mut network = Network::local(7);
    let (liar, victim) = (network.followers()[0], network.followers()[1]);
    network.meddle(|letter| {
        assert!(!matches!(letter.message, Message::Complaint(_)), "{} complains", letter.from);
        letter.delay = ms(175);
    });
    for pause_ms in (100..1_500).step_by(70) {
        let header = network.header(liar);
        network.push(header, &[victim]);
        network.run(ms(pause_ms));
    }
}

/// Each liar makes a batch for everyone, and another for each signer alone. Its own statements name
/// batches at random, also beside the true ones of honest authors.
#[test]
fn l10_liars_that_give_each_signer_other_batches_and_sign_junk_hold_up_no_honest_batch() {
    let mut network = Network::worldwide(100);
    network.run(ms(6_000));
    let (failed_rounds, leaders) = (network.failed_rounds(), network.leaders());
    let (honest, liars) = leaders.split_at(67);
    let (keys, signers, mut count) = (network.keys.clone(), liars.to_vec(), 0_u64);
    network.meddle(move |letter| {
        if let Message::Statement { statement, .. } = &mut letter.message
            && signers.contains(&letter.from)
        {
            let with_junk = |row: &Row| {
                count += 1;
                let junk =
                    (0..u64::from(letter.from % 8) + 1).map(|it| Digest::of("junk", &(count, it)));
                Row::new(row.author, row.batches.iter().copied().take(8).chain(junk))
            };
            let rows = statement.rows.iter().map(with_junk).collect();
            let key = keys.link_signer(ValidatorIndex(letter.from));
            *statement = StorageStatement::new(rows, &*key, &keys.committee);
        }
    });
    let batches = state_for(&mut network, honest, 20, |network| {
        for &liar in liars {
            network.state(liar);
            for &signer in honest {
                let header = network.header(liar);
                network.push(header, &[signer]);
            }
        }
    });
    assert_all_ordered(&mut network, &batches);
    assert_eq!(network.failed_rounds(), failed_rounds);
    assert!(network.nodes.iter().all(|node| node.liars.is_empty()));
    let largest = network.log.iter().map(|it| codec::encoded_size(&it.body().statements)).max();
    assert!(largest <= Some(Statements::max_bytes(&network.keys.committee)));
}

/// Each liar gives every signer another choice of many batches, and all of them one more in each
/// tick, so its sheet is as large as can be. As signers, liars vouch for no honest batch, and have
/// no more rows of their own than the honest have. The honest authors begin with a backlog.
#[test]
fn l10_liars_that_fill_their_sheets_neither_crowd_out_honest_batches_nor_choke_the_leaders_links() {
    let mut network = Network::local(100);
    let (failed_rounds, leaders) = (network.failed_rounds(), network.leaders());
    let (honest, liars) = leaders.split_at(67);
    let (keys, signers) = (network.keys.clone(), liars.to_vec());
    network.meddle(move |letter| {
        if let Message::Statement { statement, .. } = &mut letter.message
            && signers.contains(&letter.from)
        {
            let (is_liars, junk) =
                (|it: u16| signers.contains(&it), Digest::of("junk", &letter.from));
            let (mut rows, others): (Vec<_>, Vec<_>) =
                statement.rows.drain(..).partition(|row| is_liars(row.author.0));
            rows.extend(others.iter().take(30).map(|row| Row::new(row.author, [junk])));
            rows.sort_by_key(|row| row.author);
            let key = keys.link_signer(ValidatorIndex(letter.from));
            *statement = StorageStatement::new(rows, &*key, &keys.committee);
        }
    });
    for &liar in liars {
        (0..7).for_each(|_| {
            let header = network.header(liar);
            network.push(header, &[liar]);
        });
        for choice in 0..56_u64 {
            let is_given = |signer: &u16| Digest::of("given", &(signer, choice)).0[0] < 96;
            let given: Vec<_> = honest[1..].iter().copied().filter(is_given).collect();
            let header = network.header(liar);
            network.push(header, &given);
        }
    }
    network.run(ms(100));
    let backlog = honest.repeat(Row::MAX_BATCHES);
    let batches: Vec<_> = backlog.into_iter().map(|author| network.state(author)).collect();
    let (height, began) = (network.log.len(), network.now);
    state_for(&mut network, &leaders, 40, |_| {});
    let bytes = codec::encoded_size(&network.log[height..].to_vec()) as f64;
    let bytes_per_s = bytes / network.now.since(began).as_secs_f64();
    assert!(bytes_per_s < Lane::LEAST_CONTROL_BYTES_PER_S as f64, "{bytes_per_s} for each peer");
    let left_count = batches.iter().filter(|batch| !network.is_ordered(batch)).count();
    assert_eq!(left_count, 0, "of {}", batches.len());
    assert_eq!(network.failed_rounds(), failed_rounds);
}

#[test]
fn l10_a_forged_statement_bans_its_sender_and_spoils_no_other() {
    let mut network = Network::local(7);
    let (leader, liar) = (network.leader(), network.followers()[0]);
    network.meddle(move |letter| match &mut letter.message {
        Message::Statement { statement, .. } if letter.from == liar => {
            statement.signature.0[0] ^= 1
        }
        _ => {}
    });
    let batch = network.state(leader);
    assert_all_ordered(&mut network, &[batch]);
    assert_eq!(network.node(leader).liars, [liar]);
}

#[test]
fn l10_a_validator_sends_one_statement_a_tick_and_most_come_just_before_a_block() {
    let mut network = Network::worldwide(100);
    network.run(ms(6_000));
    let (everyone, sender) = (network.everyone(), network.followers()[50]);
    state_for(&mut network, &everyone, 10, |_| {});
    let count = Rc::new(Cell::new(0));
    let noted = count.clone();
    network.meddle(move |letter| {
        let is_statement = matches!(letter.message, Message::Statement { .. });
        noted.set(noted.get() + usize::from(is_statement && letter.from == sender));
    });
    let height = network.log.len();
    state_for(&mut network, &everyone, 20, |_| {});
    assert!((19..=21).contains(&count.get()), "{}", count.get());
    let sizes: Vec<_> = network.log[height..].iter().map(|it| codec::encoded_size(&**it)).collect();
    assert!(sizes.iter().all(|&bytes| bytes < 64_000), "{sizes:?}");
}
