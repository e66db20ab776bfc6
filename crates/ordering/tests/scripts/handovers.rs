//! An epoch's first round, which the leader of the epoch before leads (S13).

use tidewater_ordering::{Message, Past, Reach};
use tidewater_protocol::{Round, ValidatorIndex};
use tidewater_testkit::TestNetwork;

use crate::lotteries::depose_by_all;
use crate::network::{Network, ms};

fn after_handover(size: usize, incumbent: u16) -> Network {
    let mut network = Network::unstarted(TestNetwork::new(size));
    network.incumbent = Some(ValidatorIndex(incumbent));
    network
}

/// It may be a liar, so it must not be sure of an election.
#[test]
fn s13_the_leader_of_the_epoch_before_leads_the_first_round_and_is_favoured_in_no_election() {
    for incumbent in [2, 9] {
        let mut network = after_handover(16, incumbent).started();
        assert_eq!((network.leader(), network.log[0].header().round), (incumbent, Round(1)));
        let winners = [(); 20].map(|()| depose_by_all(&mut network));
        assert!(winners.iter().filter(|&&it| it == incumbent).count() <= 5, "{winners:?}");
    }
}

#[test]
fn s13_nobody_waits_for_an_answer_or_an_election_unless_that_leader_is_down() {
    for (incumbent, is_down) in [(2, false), (15, true)] {
        let mut network = after_handover(16, incumbent);
        (0..15).for_each(|index| network.start(index));
        network.run(ms(30));
        assert_eq!(network.have_all_rejoined(), !is_down);
        network.within(ms(1_270), Network::have_all_rejoined);
        assert_eq!(network.failed_rounds(), u64::from(is_down));
    }
}

#[test]
fn s13_a_leader_that_opens_the_epoch_with_a_lie_spoils_one_round_at_most() {
    for (is_forged, shown_to) in [(true, 16), (true, 8), (false, 8), (false, 4)] {
        let mut network = after_handover(16, 2);
        network.meddle(move |letter| match &mut letter.message {
            Message::Proposal(proposal) if proposal.block.header().round <= Round(3) => {
                if letter.from != 2 {
                    letter.delay = ms(10 * u64::from(letter.from.abs_diff(letter.to)));
                } else if letter.to >= shown_to {
                    letter.delay = ms(60_000);
                } else if is_forged {
                    proposal.signature.0[0] ^= 1;
                }
            }
            _ => {}
        });
        (0..16).for_each(|index| network.start(index));
        network.within(ms(2_500), Network::have_all_rejoined);
        network.order_within(ms(1_000), 0);
        assert!(network.failed_rounds() <= 1, "forged: {is_forged}, shown to {shown_to}");
    }
}

/// One that lags or restarts at a handover knows of no leader, and so does an earlier release. Honest
/// validators never take another for it, but no rule of safety rests on that.
#[test]
fn s13_validators_that_differ_on_the_first_leader_lose_one_election_at_most() {
    for (other, doubters) in [(None, 1), (None, 8), (Some(9), 6), (Some(9), 8), (Some(40), 6)] {
        let mut network = Network::unstarted(TestNetwork::new(16));
        for index in network.everyone() {
            network.incumbent = if index < doubters { other } else { Some(2) }.map(ValidatorIndex);
            network.start(index);
        }
        network.within(ms(5_000), Network::have_all_rejoined);
        network.order_within(ms(1_000), 0);
        // Round 3 is the first in which all can vote.
        assert!(network.log[0].header().round <= Round(4), "{doubters} believe in {other:?}");
    }
}

#[test]
fn s13_a_bare_quorum_goes_on_although_one_of_it_has_restarted_at_the_handover() {
    let mut network = after_handover(16, 2);
    (1..11).for_each(|index| network.start(index));
    network.incumbent = None;
    network.start(0);
    network.order_within(ms(3_000), 1);
}

/// Its memory is an image from before the handover, so only the signer knows better.
#[test]
fn s13_one_whose_mark_is_not_blank_sits_out_the_first_rounds_all_the_same() {
    let pledged = Past::Within(Reach { round: Round(1), ..Reach::default() });
    for past in [pledged, Past::Unknown, Past::Untold, Past::Ended] {
        let mut network = after_handover(4, 2);
        network.node_mut(0).past = past;
        (0..4).for_each(|index| network.start(index));
        network.order_within(ms(1_000), 1);
        network.run(ms(5_000));
        let records = &network.node(0).disk.records;
        let mut blocks = records.iter().flat_map(|it| &it.block);
        assert!(blocks.all(|it| it.header().round > Round(2)), "{past:?}");
    }
}
