//! What must hold in every state, and what the search must come upon in some.

use stateright::{Expectation, Property};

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
        Property::always("no later candidate passes over a final block", |search, world| {
            !holds_for_final(search, world, |last, _| {
                let passes_over =
                    |it: &Block| it.round() > last.round() && it.parent().rank() < last.rank();
                is_plain(search) && world.blocks().iter().any(passes_over)
            })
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

/// In the other searches a validator may forget its QC, or a rule is broken.
fn is_plain(Search(bounds): &Search) -> bool {
    bounds.faults == Faults::Traitor && bounds.flaw.is_none()
}

fn has_voted_twice(Validator { votes, .. }: &Validator) -> bool {
    votes.iter().any(|one| votes.iter().any(|other| one != other && one.rank() == other.rank()))
}
