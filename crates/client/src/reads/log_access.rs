//! Whether a client may read the log. No single validator's word or silence decides that.

use std::sync::Arc;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidewater_protocol::Position;
use tidewater_rpc::LogQuery;
use tonic::Code;

use crate::error::Denials;
use crate::transport::roster::Roster;
use crate::{Client, ReadError, Validator};

/// How a token begins that opens only some wallets. Its holder need not ask its validator about the log.
pub const SPONSORED_TOKEN_PREFIX: &str = "wallets-";

impl Client {
    /// It succeeds if a validator that has the client's token serves it the log, or a quorum does, or f+1
    /// that no f+1 contradict. It is [`ReadError::Forbidden`] if f+1 refuse it, even if others are open.
    /// With `needs_own_answer`, that also takes the refusal of each validator that has its token, unless
    /// that is a sponsor's.
    pub async fn check_log_access(&self, needs_own_answer: bool) -> Result<(), ReadError> {
        let endpoints = &self.directory().config.endpoints;
        let mut tokens = endpoints.iter().filter_map(|it| it.token.as_deref());
        let needs_own_answer =
            needs_own_answer && tokens.any(|it| !it.starts_with(SPONSORED_TOKEN_PREFIX));
        let has_token = |it: &Validator| {
            endpoints.iter().any(|own| own.member == it.member && own.token.is_some())
        };
        let check = |roster: Arc<Roster>| async move {
            let ask = async |it: &Arc<Validator>| {
                let query = LogQuery { from: Position(0), limit: 1, proofs: false };
                (has_token(it), it.log(query).await)
            };
            let mut answers = FuturesUnordered::from_iter(roster.validators.iter().map(ask));
            let mut awaited = roster.validators.iter().filter(|it| has_token(it)).count();
            let (mut denials, mut verdict, mut served) = (Denials::default(), Ok(()), 0);
            while let Some((is_own, answer)) = answers.next().await {
                awaited -= usize::from(is_own);
                match answer {
                    Ok(_) if is_own || served + 1 >= roster.committee.quorum() => return Ok(()),
                    Ok(_) => served += 1,
                    Err(error) if is_own && needs_own_answer && !is_refusal(&error) => {
                        return Err(error);
                    }
                    Err(error) => {
                        verdict = verdict.and(denials.add(&error, roster.validators.len()))
                    }
                }
                if awaited == 0 {
                    verdict.clone()?;
                }
            }
            (served >= roster.committee.one_honest()).then_some(()).ok_or(ReadError::Unconfirmed)
        };
        self.in_newest_epoch(check).await
    }
}

fn is_refusal(error: &ReadError) -> bool {
    let codes = [Code::PermissionDenied, Code::Unauthenticated];
    matches!(error, ReadError::Call(status) if codes.contains(&status.code()))
}
