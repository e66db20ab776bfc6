//! What must hold in every state, and what the search must come upon in some.

use stateright::{Expectation, Property};
use tidewater_ordering::{Ground, Pledge, Timeout, Trail};
use tidewater_protocol::{Epoch, Timestamp};

use crate::block::Block;
use crate::world::{Validator, World};
use crate::{Faults, Flaw, Search};

pub fn all() -> Vec<Property<Search>> {
    vec![
        // Every final block has a QC, so this implies that final blocks form one chain.
        Property::always("no later QC forks a final block", |search, world| {
            !holds_for_final(search, world, |last, certified| {
                certified.iter().any(|block| block.rank() >= last.rank() && !block.extends(last))
            })
        }),
        Property::always("nobody votes twice for one rank", |_, world: &World| {
            !world.honest.iter().any(has_voted_twice)
        }),
        // S15. No traitor's word is needed for the first, and liars are too few to break the second.
        Property::always(
            "f+1 have passed over each block that a final one replaces",
            |search, world| {
                !is_plain(search)
                    || !holds_for_final(search, world, |last, certified| {
                        let is_replaced =
                            |it: &&Block| it.round() < last.round() && !last.extends(**it);
                        certified
                            .iter()
                            .filter(is_replaced)
                            .any(|&it| count_passing_over(world, it) < 2)
                    })
            },
        ),
        Property::always("nobody passes over a block that has its own commit", |search, world| {
            !is_plain(search)
                || !holds_for_final(search, world, |last, _| count_passing_over(world, last) > 0)
        }),
        Property::sometimes("commit after a handover", |search, world| {
            holds_for_final(search, world, |last, _| {
                last.height() > 1 && last.parent().closes_round()
            })
        }),
        Property::sometimes("commit after a restart", |search, world: &World| {
            let is_above_fence =
                |last: Block, _: &[Block]| world.fence.is_some_and(|it| last.round() > it);
            world.has_traitor() && holds_for_final(search, world, is_above_fence)
        }),
        Property::sometimes("recovery abandons a certified block", |search, world| {
            holds_for_final(search, world, |last, certified| {
                certified.iter().any(|block| block.round() < last.round() && !last.extends(*block))
            })
        }),
        Property::sometimes("vote ahead of the QCs", |search: &Search, world: &World| {
            let certified = world.certified(search.0.flaw);
            world.blocks().iter().any(|block| !certified.contains(&block.parent()))
        }),
    ]
}

/// Whether finding the named property is bad news.
pub fn is_promise(name: &str) -> bool {
    all()
        .iter()
        .any(|property| property.name == name && property.expectation == Expectation::Always)
}

/// Whether there is a final block that the promise covers, and `test` holds for it and all QCs.
fn holds_for_final(
    Search(bounds): &Search,
    world: &World,
    test: impl Fn(Block, &[Block]) -> bool,
) -> bool {
    // A wiped validator and a later traitor make two faults in the rounds that the first forgot.
    let has_two_faults = |block: &Block| {
        bounds.faults == Faults::WipeThenTraitor
            && world.has_traitor()
            && world.fence.is_some_and(|fence| block.round() <= fence)
    };
    let is_covered =
        |block: &Block| bounds.flaw == Some(Flaw::ForgiveOldRounds) || !has_two_faults(block);
    let covered = world.committed(bounds.flaw).filter(is_covered);
    covered.is_some_and(|last| test(last, &world.certified(bounds.flaw)))
}

/// The other searches differ only in what a validator forgets, and its signer's trail outlasts that.
fn is_plain(Search(bounds): &Search) -> bool {
    bounds.faults == Faults::Traitor && bounds.flaw.is_none()
}

/// How many honest validators' trails would keep a loss block from extending `block`.
fn count_passing_over(world: &World, block: Block) -> usize {
    let passes_over = |validator: &&Validator| {
        let (mut trail, mut votes) = (Trail::default(), Vec::from_iter(validator.votes.iter()));
        votes.sort_by_key(|it| it.rank());
        for voted in votes.into_iter().filter(|it| it.parent().vote().next_round() != it.round()) {
            let parent = voted.parent();
            let timeout = Timeout { round: voted.round() - 1, highest: parent.rank() };
            let ground = Ground::Recovery { parent: parent.vote(), timeout };
            trail.note(Epoch(0), Pledge::Vote(voted.vote(), parent.digest(), ground));
        }
        trail.passes_over(block.rank(), Epoch(0), Timestamp(0))
    };
    world.honest.iter().filter(passes_over).count()
}

fn has_voted_twice(Validator { votes, .. }: &Validator) -> bool {
    votes.iter().any(|one| votes.iter().any(|other| one != other && one.rank() == other.rank()))
}
