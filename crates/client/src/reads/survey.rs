//! The books and accounts of many wallets at one height, for about the price of one confirmed read.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use futures_util::future::try_join_all;
use parking_lot::Mutex;
use tidewater_protocol::{
    BookStatus, Digest, Height, PublicKey, SurveyStatus, Timestamp, WalletId, WalletSummary,
};
use tidewater_rpc::{BalanceQuery, MAX_SURVEYED_WALLETS, SurveyAnswer, SurveyQuery, Surveyed};

use super::accounts::{check_age, confirm, confirm_count};
use super::hedged::HedgedRead;
use crate::error::expect;
use crate::reads::waits::POLL_INTERVAL;
use crate::submit::ledger_clock::HARMLESS_LEAD;
use crate::transport::connection::with_retries;
use crate::transport::roster::Roster;
use crate::{Client, ReadError, Validator};

/// For so long one validator is believed that nothing has changed.
const LONGEST_QUIET: Duration = Duration::from_secs(4);

/// Reads the same wallets again and again. The client needs each one's key or pass, or a member's pass.
pub struct Survey {
    pub(super) client: Client,
    pub(super) parts: Vec<Part>,
}

/// As many as one call takes.
pub(super) struct Part {
    pub wallets: Vec<WalletId>,
    /// The name under which each member has kept them.
    lists: Mutex<HashMap<PublicKey, Digest>>,
    /// The last that were confirmed, with their digest.
    known: Mutex<(Digest, Arc<[WalletSummary]>)>,
}

/// What f+1 validators have signed of them.
pub struct Findings {
    /// When it was asked for. It shows every transfer for which anybody held a receipt then.
    pub(crate) began: Instant,
    /// When the epoch of its signers began.
    pub(crate) epoch: Timestamp,
    /// Its block. The digest is that of the first 1,024 wallets.
    pub status: SurveyStatus,
    parts: Vec<Arc<[WalletSummary]>>,
}

impl Findings {
    /// In the order in which the wallets were given.
    pub fn summaries(&self) -> impl Iterator<Item = &WalletSummary> {
        self.parts.iter().flat_map(|it| it.iter())
    }

    pub(crate) fn book(&self, summary: &WalletSummary) -> BookStatus {
        let (&WalletSummary { wallet, head, entry_count, .. }, at) = (summary, self.status);
        BookStatus { wallet, head, count: entry_count, height: at.height, timestamp: at.timestamp }
    }
}

impl Client {
    /// The date of their block. That is its time, unless the ledger's time is ahead of the clocks. A survey
    /// does not sign it, so a balance of that block is then read.
    pub async fn date_of(&self, findings: &Findings) -> Result<Timestamp, ReadError> {
        let SurveyStatus { height, timestamp, .. } = findings.status;
        if timestamp <= Timestamp::from(SystemTime::now()) + HARMLESS_LEAD {
            return Ok(timestamp);
        }
        let any = BalanceQuery::latest(WalletId::NOBODY, self.any_currency()?);
        let query = BalanceQuery { height: Some(height), signed: true, ..any };
        let read = |roster: Arc<Roster>| async move { confirm_count(&roster, query).await };
        let block = self.in_newest_epoch(read).await?;
        expect(block.timestamp == timestamp, "the log has changed").map(|()| block.date())
    }

    /// A survey of these wallets. It asks nothing yet.
    pub fn survey(&self, wallets: &[WalletId]) -> Survey {
        let part = |it: &[_]| Part {
            wallets: it.into(),
            lists: Mutex::default(),
            known: Mutex::default(),
        };
        Survey {
            client: self.clone(),
            parts: wallets.chunks(MAX_SURVEYED_WALLETS).map(part).collect(),
        }
    }
}

impl Survey {
    /// As recent as a confirmed balance. It fails if there are no wallets.
    pub async fn read(&self) -> Result<Findings, ReadError> {
        let (client, began) = (&self.client, Instant::now());
        let read = |roster: Arc<Roster>| async move {
            let height = client.present_height(&roster, client.any_currency()?).await?;
            let parts =
                try_join_all(self.parts.iter().map(|it| it.confirm(&roster, height))).await?;
            let (statuses, parts): (Vec<_>, _) = parts.into_iter().unzip();
            let status = *statuses.first().ok_or(ReadError::Unconfirmed)?;
            // A loss may have given that height to another block meanwhile.
            expect(
                statuses.iter().all(|it| it.timestamp == status.timestamp),
                "the log has changed",
            )?;
            Ok(Findings { began, epoch: roster.committee.root_timestamp(), status, parts })
        };
        let listed = || self.parts.iter().map(|it| it.lists.lock().len()).sum::<usize>();
        let findings = loop {
            // A try that has left the list with another validator makes the next one quicker.
            match (listed(), client.in_newest_epoch(read).await) {
                (before, Err(ReadError::Unconfirmed)) if listed() > before => {}
                (_, findings) => break findings?,
            }
        };
        check_age(findings.status.timestamp).map(|()| findings)
    }

    /// Waits until a reading is worth its signatures: one validator says that something has changed since
    /// the last, or 4 s have passed, since that one may lie.
    pub async fn await_news(&self) {
        let asking = async {
            tokio::time::sleep(POLL_INTERVAL).await;
            while let Ok(false) = self.has_news().await {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        _ = tokio::time::timeout(LONGEST_QUIET, asking).await;
    }

    async fn has_news(&self) -> Result<bool, ReadError> {
        let roster = self.client.directory().roster();
        for part in &self.parts {
            let ask = |validator| part.ask(validator, SurveyQuery::default());
            let digest = HedgedRead::new(&roster.validators, ask).next(1).await?.status.digest;
            if digest != part.known.lock().0 {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Part {
    async fn confirm(
        &self,
        roster: &Roster,
        height: Height,
    ) -> Result<(SurveyStatus, Arc<[WalletSummary]>), ReadError> {
        let query = SurveyQuery { height: Some(height), ..SurveyQuery::default() };
        let proof = confirm(roster, |validator| async move {
            self.ask(validator, SurveyQuery { signed: true, ..query })
                .await
                .map(|it| (it.status, it.share))
        });
        let status = proof.await?.statement;
        if let (digest, summaries) = &*self.known.lock()
            && *digest == status.digest
        {
            return Ok((status, summaries.clone()));
        }
        let mut read = HedgedRead::new(&roster.validators, |validator| async move {
            let answer = self.ask(validator, SurveyQuery { summaries: true, ..query }).await?;
            expect(answer.status == status, "the summaries are not the signed ones")
                .map(|()| answer.summaries)
        });
        let summaries = Arc::<[_]>::from(read.next(1).await?);
        // Honest validators would sign another list too, if a name for it came from somebody else.
        let are_as_asked = summaries.iter().map(|it| &it.wallet).eq(&self.wallets);
        expect(are_as_asked, "they are other wallets")
            .inspect_err(|_| self.lists.lock().clear())?;
        *self.known.lock() = (status.digest, summaries.clone());
        Ok((status, summaries))
    }

    async fn ask(
        &self,
        validator: &Validator,
        query: SurveyQuery,
    ) -> Result<SurveyAnswer, ReadError> {
        let ask = |list| async move { Ok(validator.survey(Surveyed::List(list), query).await?.1) };
        self.with_list(validator, ask).await
    }

    /// Makes a call with the name under which this validator keeps the wallets.
    pub async fn with_list<T, Call: Future<Output = Result<T, ReadError>>>(
        &self,
        validator: &Validator,
        call: impl Fn(Digest) -> Call,
    ) -> Result<T, ReadError> {
        let list = self.lists.lock().get(&validator.member).copied();
        if let Some(list) = list {
            match with_retries(|| call(list)).await {
                // It has forgotten the list, or a pass has been renewed since.
                Err(error) if error.is_refused_outright() => {}
                answer => return answer,
            }
        }
        let wallets = Surveyed::Wallets(
            self.wallets.iter().map(|&it| (it, validator.pass_for(it))).collect(),
        );
        // Its check of the passes may outlast the query's height, and must not be in vain.
        let (list, _) =
            with_retries(|| validator.survey(wallets.clone(), SurveyQuery::default())).await?;
        self.lists.lock().insert(validator.member, list);
        with_retries(|| call(list)).await
    }
}
