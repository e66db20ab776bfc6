//! What is in force and what is pending, as enough validators tell it.

use std::sync::Arc;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidewater_protocol::Governance;

use crate::reads::waits::HEDGE_DELAY;
use crate::transport::roster::Roster;
use crate::{Client, ReadError};

/// How often to ask, since the state can change while the validators are being asked.
const ATTEMPTS: usize = 3;

impl Client {
    /// The network's configuration and what is pending. At least f+1 validators that have caught up
    /// gave this same answer, so it is true and recent. It is not signed, so it rests on TLS.
    pub async fn governance(&self) -> Result<Governance, ReadError> {
        let read = |roster: Arc<Roster>| async move {
            for _ in 0..ATTEMPTS {
                if let Some(governance) = agreed_governance(&roster).await {
                    return Ok(governance);
                }
            }
            Err(ReadError::Timeout)
        };
        self.in_newest_epoch(read).await
    }
}

async fn agreed_governance(roster: &Roster) -> Option<Governance> {
    let committee = &roster.committee;
    let mut calls: FuturesUnordered<_> =
        roster.validators.iter().map(|validator| validator.governance()).collect();
    let mut answers = Vec::new();
    while answers.len() < committee.quorum()
        && let Some(answer) = calls.next().await
    {
        answers.extend(answer);
    }
    // The rest may be further ahead, or be needed to outvote liars.
    let rest = async {
        while let Some(answer) = calls.next().await {
            answers.extend(answer);
        }
    };
    let _ = tokio::time::timeout(HEDGE_DELAY, rest).await;
    Governance::agreed(&answers, committee.one_honest())
}
