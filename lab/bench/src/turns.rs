//! The operator of `wipe-in-turn`, who follows `docs/operations.md` to the letter.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use crate::Layout;
use crate::layout::Service;
use crate::usage::ask_admin;

pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A run fails if one validator keeps the operator waiting for this long.
const PATIENCE: Duration = Duration::from_secs(300);

/// What the operator does next.
pub(crate) enum Move {
    Wait,
    Wipe(u16),
    Start(u16),
    Finish,
}

#[derive(Clone, Copy, Debug)]
enum Stage {
    WaitingUntilSafeToStop,
    Down,
    WaitingUntilWhole,
}

/// The validators that are still to be wiped, and how far the first has got.
pub(crate) struct Turns {
    victims: VecDeque<u16>,
    stage: Stage,
    since: Instant,
}

impl Turns {
    pub fn of(victims: &[u16]) -> Self {
        let victims = victims.iter().copied().collect();
        Self { victims, stage: Stage::WaitingUntilSafeToStop, since: Instant::now() }
    }

    /// Asks the admin port of the validator whose turn it is. This blocks.
    pub fn next_move(&mut self, layout: &Layout) -> Result<Move> {
        let Some(&victim) = self.victims.front() else { return Ok(Move::Finish) };
        let address = layout.address(victim.into(), Service::Admin);
        let says =
            |request, word| ask_admin(&address, request).is_some_and(|it| it.starts_with(word));
        let (stage, next) = match self.stage {
            Stage::WaitingUntilSafeToStop if says("POST /safe-to-stop", "safe") => {
                (Stage::Down, Move::Wipe(victim))
            }
            Stage::Down => (Stage::WaitingUntilWhole, Move::Start(victim)),
            Stage::WaitingUntilWhole if says("GET /whole", "whole") => {
                self.victims.pop_front();
                (Stage::WaitingUntilSafeToStop, Move::Wait)
            }
            stage => {
                let is_patient = self.since.elapsed() < PATIENCE;
                ensure!(is_patient, "wipe-in-turn: validator {victim} is stuck at {stage:?}");
                return Ok(Move::Wait);
            }
        };
        (self.stage, self.since) = (stage, Instant::now());
        Ok(next)
    }
}
