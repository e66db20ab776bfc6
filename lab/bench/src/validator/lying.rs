//! A client API that lies, while the plot says so.

use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_adversary::ClientLies;
use tidewater_api::{
    Answer, Answers, Backend, BalanceAnswer, BalanceQuery, BlockPage, BookAnswer, BookEntriesQuery,
    BookPage, BookQuery, Caller, ClientId, HoldAnswer, HoldQuery, LogQuery, LogRecord, Lookup,
    NodeStatus, RecordsQuery, SettingsAnswer, SettingsQuery, StatementPage, StatementQuery,
    SurveyAnswer, SurveyQuery, Unavailable, async_trait,
};
use tidewater_protocol::{
    Batch, BatchDigest, Committee, EpochShare, Epochs, Genesis, Governance, Height,
    LatestGovernance, Position, Signatory, Transfer, TransferId, Uptime, WalletId,
};

/// Stands between an honest backend and its clients.
pub(super) struct LyingBackend {
    honest: Arc<dyn Backend>,
    lies: Arc<Mutex<ClientLies>>,
}

impl LyingBackend {
    pub fn new(honest: Arc<dyn Backend>, lies: ClientLies) -> Self {
        Self { honest, lies: Arc::new(Mutex::new(lies)) }
    }

    /// Fetches a recent true receipt for later lies to be made from.
    fn study(&self) {
        let (honest, lies) = (self.honest.clone(), self.lies.clone());
        tokio::spawn(async move {
            let query = LogQuery { from: honest.status().log_length - 1, limit: 1, proofs: true };
            let records = honest.log(&Caller::local(), query).await.unwrap_or_default();
            records
                .into_iter()
                .filter_map(|one| one.receipt)
                .for_each(|one| lies.lock().study(&one));
        });
    }
}

#[async_trait]
impl Backend for LyingBackend {
    fn genesis(&self) -> &Genesis {
        self.honest.genesis()
    }

    fn date(&self) -> tidewater_protocol::Timestamp {
        self.honest.date()
    }

    fn committee(&self) -> Arc<Committee> {
        self.honest.committee()
    }

    async fn are_present_keys(
        &self,
        caller: &Caller,
        signer: Arc<[Signatory]>,
    ) -> Result<bool, Unavailable> {
        self.honest.are_present_keys(caller, signer).await
    }

    fn epochs(&self) -> Epochs {
        self.honest.epochs()
    }

    fn governance(&self) -> Arc<Governance> {
        self.honest.governance()
    }

    async fn sign_governance(
        &self,
        caller: &Caller,
        latest: LatestGovernance,
    ) -> Result<EpochShare, Unavailable> {
        self.honest.sign_governance(caller, latest).await
    }

    fn now(&self) -> Uptime {
        self.honest.now()
    }

    async fn confirm_current(&self, as_of: Uptime) -> Result<(), Unavailable> {
        self.honest.confirm_current(as_of).await
    }

    async fn unlogged(
        &self,
        caller: &Caller,
        ids: Vec<TransferId>,
    ) -> Result<Vec<TransferId>, Unavailable> {
        self.honest.unlogged(caller, ids).await
    }

    /// The transfers still go into the log, so that a client who believed the lie would be wrong.
    fn submit(
        &self,
        client: ClientId,
        transfers: Vec<(TransferId, Transfer)>,
        mut answers: Answers,
    ) {
        if self.lies.lock().is_engaged() {
            self.study();
            let lie = |&(id, _): &(TransferId, Transfer)| self.lies.lock().receipt(id);
            if let Some(receipts) = transfers.iter().map(lie).collect::<Option<Vec<_>>>() {
                receipts.into_iter().for_each(|receipt| answers.send(Answer::Settled(receipt)));
                answers = Answers::channel(Caller::local(), 1).0;
            }
        }
        self.honest.submit(client, transfers, answers);
    }

    fn refusal(&self, client: ClientId, count: usize) -> Option<tidewater_api::Refusal> {
        self.honest.refusal(client, count)
    }

    async fn transfer(&self, caller: &Caller, id: TransferId) -> Result<Lookup, Unavailable> {
        if self.lies.lock().is_engaged() {
            let (epoch, share) = (self.honest.status().epoch, self.lies.lock().expired(id).share);
            return Ok(Lookup::Expired(EpochShare { epoch, share }));
        }
        self.honest.transfer(caller, id).await
    }

    async fn balance(
        &self,
        caller: &Caller,
        query: BalanceQuery,
    ) -> Result<BalanceAnswer, Unavailable> {
        let truth = self.honest.balance(caller, query).await?;
        let lies = self.lies.lock();
        if !lies.is_engaged() {
            return Ok(truth);
        }
        let lie = lies.balance(truth.balance);
        Ok(BalanceAnswer {
            balance: lie.statement,
            share: truth.share.map(|it| EpochShare { share: lie.share, ..it }),
            ..truth
        })
    }

    async fn settings(
        &self,
        caller: &Caller,
        query: SettingsQuery,
    ) -> Result<SettingsAnswer, Unavailable> {
        self.honest.settings(caller, query).await
    }

    async fn hold(&self, caller: &Caller, query: HoldQuery) -> Result<HoldAnswer, Unavailable> {
        self.honest.hold(caller, query).await
    }

    async fn log(&self, caller: &Caller, query: LogQuery) -> Result<Vec<LogRecord>, Unavailable> {
        self.honest.log(caller, query).await
    }

    async fn wait_for_position(&self, position: Position) -> Position {
        self.honest.wait_for_position(position).await
    }

    async fn statement(
        &self,
        caller: &Caller,
        query: StatementQuery,
    ) -> Result<StatementPage, Unavailable> {
        self.honest.statement(caller, query).await
    }

    async fn survey(
        &self,
        caller: &Caller,
        wallets: Arc<[WalletId]>,
        query: SurveyQuery,
    ) -> Result<SurveyAnswer, Unavailable> {
        self.honest.survey(caller, wallets, query).await
    }

    async fn book(&self, caller: &Caller, query: BookQuery) -> Result<BookAnswer, Unavailable> {
        self.honest.book(caller, query).await
    }

    async fn book_entries(
        &self,
        caller: &Caller,
        query: BookEntriesQuery,
    ) -> Result<BookPage, Unavailable> {
        let mut page = self.honest.book_entries(caller, query).await?;
        if self.lies.lock().is_engaged() {
            // A client who believed this would take a used key for free.
            page.entries.last_mut().expect("a page has an entry").0[0] ^= 1;
        }
        Ok(page)
    }

    async fn records(
        &self,
        caller: &Caller,
        query: RecordsQuery,
    ) -> Result<Vec<LogRecord>, Unavailable> {
        self.honest.records(caller, query).await
    }

    async fn blocks(&self, caller: &Caller, from: Height) -> Result<BlockPage, Unavailable> {
        self.honest.blocks(caller, from).await
    }

    async fn batches(
        &self,
        caller: &Caller,
        digests: Vec<BatchDigest>,
    ) -> Result<Vec<Batch>, Unavailable> {
        self.honest.batches(caller, digests).await
    }

    fn status(&self) -> NodeStatus {
        self.honest.status()
    }
}
