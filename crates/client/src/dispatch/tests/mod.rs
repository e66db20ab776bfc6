//! Each test is a small story about a hundred validators and one client, whose
//! transfers take 500 to 800 ms when all is well.

mod backlog;
mod crowds;
mod fleet;
mod handovers;
mod health;
mod plots;
mod slow_blocks;
mod spreading;
mod starvation;
mod world;

use std::time::Duration;

use tidewater_rpc::{Reason, Refusal};

use self::world::{Conduct, LIFETIME_MS, World};
use crate::Failure;

const SEEDS: std::ops::Range<u64> = 0..10;

fn misconduct() -> [(&'static str, Conduct); 8] {
    [
        ("dead", Conduct::Dead),
        ("silent", Conduct::Silent),
        ("censoring", Conduct::Censors(100)),
        ("censoring a tenth", Conduct::Censors(10)),
        ("dragging", Conduct::DragsMs(2500)),
        ("forging", Conduct::Forges),
        ("ever busy", Conduct::Refuses(Refusal::busy(Duration::from_secs(3600)))),
        ("slandering", Conduct::Refuses(Reason::BadSignature.into())),
    ]
}

#[test]
fn f5_a_validator_that_was_left_for_being_slow_returns_with_single_transfers() {
    let mut world = World::new(10, 0);
    world.conduct[0] = Conduct::DragsMs(2500);
    world.offer(1, 60_000);
    world.drain();
    let again = world.sendings.iter().filter(|&&(at_ms, slot)| at_ms > 6_000 && slot == 0).count();
    assert!((1..50).contains(&again), "{again} of 54,000");
}

#[test]
fn a_healthy_network_gets_each_transfer_once_at_the_preferred_validator() {
    let mut world = World::new(100, 0);
    world.offer(1, 20_000);
    world.drain();
    assert_eq!(world.repeats(), 0.0);
    assert!(world.sendings.iter().all(|(_, slot)| *slot == 0));
}

#[test]
fn the_33_most_preferred_validators_turning_bad_cost_a_few_seconds_once() {
    for (name, conduct) in misconduct() {
        let (mut worst_ms, mut settled_p99_ms) = (0, 0);
        for seed in SEEDS {
            let mut world = World::new(100, seed);
            world.offer(2, 5000);
            world.conduct[..33].fill(conduct);
            world.offer(2, 40_000);
            world.drain();
            worst_ms = worst_ms.max(world.latency_ms(1.0, 0));
            settled_p99_ms = settled_p99_ms.max(world.latency_ms(0.99, 15_000));
        }
        println!("{name}: worst {worst_ms} ms, p99 from 10 s on {settled_p99_ms} ms");
        assert!(worst_ms < 8000 && settled_p99_ms < 1000, "{name}");
    }
}

#[test]
fn f3_a_bank_that_must_try_a_bad_validator_first_does_not_wait_for_it_every_time() {
    for (name, conduct) in misconduct() {
        let mut world = World::new(100, 0);
        world.is_via_home = true;
        world.offer(2, 5000);
        world.conduct[0] = conduct;
        world.offer(2, 40_000);
        world.drain();
        let first_attempts = world.sendings.iter().filter(|(_, slot)| *slot == 0).count();
        assert!(first_attempts >= world.submitted_at_ms.len());
        let settled_p99_ms = world.latency_ms(0.99, 15_000);
        assert!(settled_p99_ms < 1000, "{name}: p99 from 10 s on is {settled_p99_ms} ms");
    }
}

#[test]
fn f3_a_named_validator_that_has_recovered_gets_the_only_copy_again() {
    let mut world = World::new(100, 0);
    world.is_via_home = true;
    world.conduct[0] = Conduct::Censors(100);
    world.offer(2, 5000);
    world.conduct[0] = Conduct::Honest;
    world.offer(2, 20_000);
    world.sendings.clear();
    world.offer(2, 1000);
    assert!(world.sendings.iter().all(|(_, slot)| *slot == 0));
}

#[test]
fn a_lone_transfer_gets_past_33_bad_validators() {
    for (name, conduct) in misconduct() {
        let mut worst_ms = 0;
        for seed in SEEDS {
            let mut world = World::new(100, seed);
            world.conduct[..33].fill(conduct);
            world.submit(0);
            world.drain();
            worst_ms = worst_ms.max(world.latency_ms(1.0, 0));
        }
        println!("{name}: worst {worst_ms} ms");
        assert!(worst_ms < 8000, "{name}");
    }
}

#[test]
fn a_burst_at_a_censor_is_rescued_as_a_whole() {
    let mut world = World::new(4, 0);
    world.conduct[0] = Conduct::Censors(100);
    (0..1000).for_each(|number| world.submit(number));
    world.drain();
    assert!(world.latency_ms(1.0, 0) < 3500);
}

#[test]
fn a_stalled_network_causes_no_storm_either_during_the_stall_or_after_it() {
    for seed in SEEDS {
        let mut world = World::new(100, seed);
        world.offer(1, 5000);
        world.stalled_until_ms = 20_000;
        world.offer(1, 25_000);
        world.drain();
        println!("stall: {:.4} repeats a transfer", world.repeats());
        assert!(world.repeats() < 0.02);
        assert!(world.latency_ms(0.99, 23_000) < 1000);
    }
}

#[test]
fn a_network_that_turns_slow_causes_no_storm() {
    for seed in SEEDS {
        let mut world = World::new(100, seed);
        world.offer(1, 5000);
        world.latency_ms = 3000..4500;
        world.offer(1, 30_000);
        world.drain();
        println!("slow: {:.4} repeats a transfer", world.repeats());
        assert!(world.repeats() < 0.02);
    }
}

#[test]
fn traffic_returns_to_a_preferred_validator_that_has_recovered() {
    let mut world = World::new(4, 0);
    world.conduct[0] = Conduct::Silent;
    world.offer(1, 10_000);
    assert_ne!(world.sendings.last().unwrap().1, 0);
    world.conduct[0] = Conduct::Honest;
    world.offer(1, 20_000);
    assert_eq!(world.sendings.last().unwrap().1, 0);
}

#[test]
fn receipts_resume_within_two_seconds_of_a_total_outage() {
    let mut world = World::new(4, 0);
    world.conduct.fill(Conduct::Dead);
    world.offer(10, 15_000);
    world.conduct.fill(Conduct::Honest);
    world.offer(10, 2000);
    assert!(!world.endings.is_empty());
    world.drain();
    assert!(world.endings.values().all(Result::is_ok));
}

#[test]
fn a_refused_transfer_waits_as_long_as_it_was_asked_and_ends_at_its_deadline() {
    let busy = Refusal::busy(Duration::from_secs(2));
    let mut world = World::new(1, 0);
    world.conduct[0] = Conduct::Refuses(busy);
    world.submit(0);
    world.drain();
    assert!(world.sendings.len() > 3);
    assert!(world.sendings.windows(2).all(|pair| pair[1].0 - pair[0].0 >= 2000));
    assert_eq!(world.endings[&0], Err(Failure::Refused(busy)));
    assert!(world.now_ms >= LIFETIME_MS);
}

#[test]
fn a_large_backlog_spares_a_busy_network_and_drains_once_it_has_room() {
    let mut world = World::new(4, 0);
    world.conduct.fill(Conduct::Refuses(Refusal::busy(Duration::ZERO)));
    (0..50_000).for_each(|number| world.submit(number));
    world.offer(100, 5_000);
    assert!(world.repeats() < 0.5, "{}", world.repeats());
    world.conduct.fill(Conduct::Honest);
    world.drain();
    assert!(world.latency_ms(1.0, 0) < 20_000);
}

#[test]
fn a_transfer_is_invalid_once_one_honest_validator_must_have_said_so() {
    let invalid = Refusal::from(Reason::UnknownSender);
    let mut world = World::new(100, 0);
    world.conduct.fill(Conduct::Refuses(invalid));
    world.submit(0);
    world.drain();
    assert_eq!((world.endings[&0], world.sendings.len()), (Err(Failure::Refused(invalid)), 34));
}

#[test]
fn a_sound_transfer_is_not_refused_for_the_signature_of_its_copy() {
    for badly_signed in [Reason::BadSignature, Reason::MissingSignature].map(Refusal::from) {
        let mut world = World::new(4, 0);
        world.conduct.fill(Conduct::Refuses(badly_signed));
        world.submit_signed(0, 1);
        world.submit_signed(0, 2);
        while world.endings.is_empty() {
            world.step();
        }
        world.conduct.fill(Conduct::Honest);
        world.drain();
        assert_eq!(world.endings[&0], Err(Failure::Refused(badly_signed)));
        assert!(world.endings[&1].is_ok(), "{:?}", world.endings[&1]);
    }
}

/// The validator that kept the first copy might yet call it badly signed, and be taken to mean the second.
#[test]
fn a_sound_transfer_is_left_unanswered_while_its_badly_signed_copy_may_still_be_answered() {
    let badly_signed = Refusal::from(Reason::BadSignature);
    let mut world = World::new(4, 0);
    world.conduct.fill(Conduct::Refuses(badly_signed));
    world.conduct[0] = Conduct::HangsUpAfterMs(100);
    world.submit_signed(0, 1);
    world.submit_signed(0, 2);
    world.submit_signed(0, 1);
    world.drain();
    let refused = Err(Failure::Refused(badly_signed));
    let endings: Vec<_> = world.endings.into_values().collect();
    assert_eq!(endings, [refused, Err(Failure::Unanswered), refused]);
}

#[test]
fn a_transfer_that_many_were_too_far_behind_for_does_not_wait_seconds_longer() {
    for behind_for_ms in (7_000..11_000).step_by(1_000) {
        let mut world = World::new(100, 0);
        world.conduct.fill(Conduct::Refuses(Reason::Behind.into()));
        world.offer(20_000, behind_for_ms);
        world.conduct.fill(Conduct::Honest);
        world.drain();
        assert!(world.latency_ms(1.0, 0) < behind_for_ms + 2_000, "{}", world.latency_ms(1.0, 0));
    }
}

#[test]
fn an_unanswered_transfer_ends_soon_after_its_deadline() {
    let mut world = World::new(4, 0);
    world.conduct.fill(Conduct::Silent);
    world.submit(0);
    world.drain();
    assert_eq!(world.endings[&0], Err(Failure::Unanswered));
}

#[test]
fn a_transfer_handed_in_twice_is_sent_once_and_answered_twice() {
    let mut world = World::new(4, 0);
    world.submit(7);
    world.submit(7);
    world.drain();
    assert_eq!((world.sendings.len(), world.endings.len()), (1, 2));
}

#[test]
fn one_liar_with_the_last_word_cannot_call_a_transfer_invalid() {
    let mut world = World::new(4, 0);
    world.conduct.fill(Conduct::Forges);
    world.conduct[3] = Conduct::Refuses(Reason::BadSignature.into());
    world.offer(100, 2000);
    world.drain();
    assert_eq!(world.sendings.last().unwrap().1, 3);
    assert!(world.endings.values().all(|ending| *ending == Err(Failure::Unanswered)));
}

#[test]
fn t3_a_transfer_whose_deadline_the_ledger_has_jumped_past_is_not_sent_again_and_again() {
    let mut world = World::new(4, 0);
    world.conduct.fill(Conduct::Refuses(Reason::DeadlinePassed.into()));
    world.submit(0);
    world.drain();
    assert_eq!(world.endings[&0], Err(Failure::Refused(Reason::DeadlinePassed.into())));
    assert_eq!(world.sendings.len(), 2);
}

/// The honest validator's clock runs ahead, or it has not seen the sender's first credit yet.
#[test]
fn liars_cannot_borrow_an_honest_refusal_for_another_reason() {
    for honest_reason in [Reason::DeadlinePassed, Reason::UnknownSender] {
        let mut world = World::new(4, 0);
        world.conduct.fill(Conduct::Dead);
        world.conduct[0] = Conduct::Refuses(honest_reason.into());
        world.conduct[1] = Conduct::Refuses(Reason::BadSignature.into());
        world.submit(0);
        world.drain();
        assert_ne!(world.endings[&0], Err(Failure::Refused(Reason::BadSignature.into())));
    }
}

/// In the slow spell probes vouch for the neighbours, and long waits come to look normal.
#[test]
fn what_was_learned_in_a_slow_spell_does_not_delay_leaving_frozen_validators() {
    for (size, frozen) in [(7, 2), (100, 33)] {
        let mut worst_ms = 0;
        for seed in 0..30 {
            let mut world = World::new(size, seed);
            world.latency_ms = 1800..2400;
            world.offer(4, 10_000);
            world.latency_ms = 500..800;
            world.conduct[..frozen].fill(Conduct::Silent);
            world.offer(4, 20_000);
            world.drain();
            worst_ms = worst_ms.max(world.latency_ms(0.99, 10_000));
        }
        println!("{frozen} of {size} freeze after a slow spell: worst p99 {worst_ms} ms");
        assert!(worst_ms < 4000);
    }
}

#[test]
fn a_stall_that_follows_a_slow_spell_causes_no_storm() {
    for seed in SEEDS {
        let mut world = World::new(100, seed);
        world.latency_ms = 1800..2400;
        world.offer(1, 10_000);
        world.stalled_until_ms = 25_000;
        world.offer(1, 20_000);
        world.drain();
        println!("slow, then stall: {:.4} repeats a transfer", world.repeats());
        assert!(world.repeats() < 0.02);
    }
}

#[test]
fn stragglers_are_rescued_together_after_the_last_transfer_has_come_back() {
    let mut world = World::new(4, 0);
    world.offer(1, 3000);
    world.conduct[0] = Conduct::Censors(50);
    world.offer(1, 200);
    world.conduct[0] = Conduct::Honest;
    world.offer(1, 10);
    world.drain();
    assert!(world.latency_ms(1.0, 0) < 4000);
}

#[test]
fn f10_waits_that_the_intervals_in_genesis_explain_cause_no_copies() {
    let parameters = tidewater_protocol::Parameters::for_machines(100, 0.32);
    let mut world = World::with_parameters(100, 0, &parameters);
    world.latency_ms = 1_500..2_500;
    world.offer(10, 10_000);
    assert_eq!(world.sendings.len(), world.submitted_at_ms.len());
}

/// An idle validator seals its first transfer at once, and only the next ones wait for the interval.
#[test]
fn f1_a_quick_first_receipt_does_not_make_a_wait_for_the_intervals_look_like_a_failure() {
    let parameters = tidewater_protocol::Parameters::for_machines(100, 0.32);
    let mut world = World::with_parameters(100, 0, &parameters);
    world.latency_ms = 300..400;
    world.offer(1, 500);
    world.latency_ms = 1_500..2_500;
    world.offer(1, 5_000);
    assert!(world.sendings.iter().all(|&(_, slot)| slot == 0));
}

#[test]
fn c9_behind_at_the_end_of_a_wait_is_no_refusal() {
    let mut world = World::new(1, 0);
    world.conduct[0] = Conduct::RefusesAfterMs(LIFETIME_MS + 1, Reason::Behind.into());
    world.offer(1, 1);
    world.drain();
    assert_eq!(world.endings[&0], Err(Failure::Unanswered));
}
