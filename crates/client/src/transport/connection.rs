//! One address of a client API, whoever is behind it, and learning of newer epochs from it (K2).

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::{Stream, TryFutureExt};
use tidewater_protocol::{CertifiedHandover, Epoch, Epochs};
use tidewater_rpc::proto::tidewater_client::TidewaterClient;
use tidewater_rpc::{NodeStatus, proto};
use tonic::metadata::AsciiMetadataValue;
use tonic::transport::{self, Certificate, ClientTlsConfig};
use tonic::{Code, Request, Response, Status, Streaming};

use crate::error::{bad, expect};
use crate::keys::passes::Passes;
use crate::reads::waits::{HEDGE_DELAY, LATEST_ANSWER, RETRY_DELAY};
use crate::transport::detour::Way;
use crate::trust::dissent::Witness;
use crate::{Network, ReadError};

pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// A host that lost power closes no connection; only a ping finds that out.
const PING_INTERVAL: Duration = Duration::from_secs(2);
const PING_TIMEOUT: Duration = Duration::from_secs(20);
/// One call leaves a quarter of it to the others.
const WINDOW_BYTES: u32 = 8 << 20;
/// A validator may reach a height or an epoch a moment after others, or ask us to slow down.
const RETRIES: usize = 10;

/// Where a connection goes, and with what credentials.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Address {
    pub url: String,
    /// What the member has published before, newest first.
    pub former_urls: Vec<String>,
    pub token: Option<String>,
    pub authority: Option<String>,
}

/// It is opened when it is first used.
pub(crate) struct Connection {
    pub address: Address,
    pub network: Arc<Network>,
    pub passes: Arc<Passes>,
    /// A member may publish an address that cannot be used. It then counts as down.
    target: Result<Target, String>,
    pub timeout: Duration,
    channel: OnceLock<Way>,
}

#[derive(Clone)]
struct Target {
    endpoint: transport::Endpoint,
    authorization: Option<AsciiMetadataValue>,
}

impl Connection {
    pub fn new(
        network: Arc<Network>,
        passes: Arc<Passes>,
        address: Address,
        timeout: Duration,
    ) -> Arc<Self> {
        let target = address.target().map_err(|error| error.to_string());
        Arc::new(Self { address, network, passes, target, timeout, channel: OnceLock::new() })
    }

    /// Another connection to the same address.
    pub fn another(&self) -> Arc<Self> {
        let (address, network) = (self.address.clone(), self.network.clone());
        let (target, timeout) = (self.target.clone(), self.timeout);
        Arc::new(Self {
            address,
            network,
            passes: self.passes.clone(),
            target,
            timeout,
            channel: OnceLock::new(),
        })
    }

    pub async fn status(&self) -> Result<NodeStatus, ReadError> {
        let status = self.ask_status().await?;
        self.accept(&status).await?;
        Ok(status)
    }

    /// Learns this validator's epoch, and whether its chain is a rival of another's (K6).
    pub async fn refresh(&self, witness: Witness) -> Result<(), ReadError> {
        let status = with_retries(|| self.ask_status()).await?;
        let accepted = self.accept(&status).await;
        // Also if its handovers do not follow ours, since ours may be the forged ones.
        let _ = tokio::time::timeout(LATEST_ANSWER, self.compare(&status, witness)).await;
        accepted
    }

    async fn ask_status(&self) -> Result<NodeStatus, ReadError> {
        let request = self.request(proto::GetStatusRequest {});
        let status = NodeStatus::try_from(self.call(self.stub()?.get_status(request)).await?)?;
        let is_ours = status.network == self.network.committee().network();
        expect(is_ours, "it serves another network; check the genesis file")?;
        Ok(status)
    }

    async fn accept(&self, status: &NodeStatus) -> Result<(), ReadError> {
        self.reach(status.epoch).await?;
        self.network.clock.hint(status.executed_timestamp);
        Ok(())
    }

    /// Fetches the handovers up to an epoch that this validator has named, if any are lacking.
    pub async fn reach(&self, epoch: Epoch) -> Result<(), ReadError> {
        if self.network.has_reached(epoch) {
            return Ok(());
        }
        self.network.check_sound()?;
        let turn = self.network.refreshes.fetching.lock();
        let _turn = tokio::time::timeout(HEDGE_DELAY, turn).await;
        let fetching = tokio::time::timeout(LATEST_ANSWER, Box::pin(self.fetch(epoch)));
        fetching.await.map_err(|_| ReadError::Timeout)?
    }

    async fn fetch(&self, epoch: Epoch) -> Result<(), ReadError> {
        let mut epochs = self.network.epochs();
        while !self.network.has_reached(epoch) {
            self.fetch_page(&mut epochs).await?;
        }
        Ok(())
    }

    /// Finds out whether this validator's chain is a rival of ours, however long we have had ours
    /// (K6). If the last handover has the same hash, all are the same.
    async fn compare(&self, status: &NodeStatus, witness: Witness) -> Result<(), ReadError> {
        let ours = self.network.epochs();
        let epoch = status.epoch.min(ours.newest().epoch());
        let agrees = status.handover == ours.hash_of(epoch);
        let settled = witness.testify(agrees).max(ours.first().epoch());
        let mut after = settled;
        while !agrees && after < epoch {
            let mut page = with_retries(|| self.handovers(after)).await?;
            expect(!page.is_empty(), "it names an epoch to which no handover leads")?;
            after = after + page.len() as u32;
            page.retain(|it| it.statement.epoch > settled);
            self.network.extend(page).map_err(|error| bad(&error.to_string()))?;
        }
        Ok(())
    }

    async fn fetch_page(&self, epochs: &mut Epochs) -> Result<(), ReadError> {
        self.network.check_sound()?;
        let after = epochs.newest().epoch();
        let page = with_retries(|| self.handovers(after)).await?;
        if page.is_empty() && !self.network.has_trusted_handover() {
            return Err(ReadError::UnknownHandover);
        }
        expect(!page.is_empty(), "it names an epoch to which no handover leads")?;
        for handover in page {
            epochs.extend(handover).map_err(|error| bad(&error.to_string()))?;
        }
        self.network.adopt(epochs);
        Ok(())
    }

    pub async fn handovers(&self, after: Epoch) -> Result<Vec<CertifiedHandover>, ReadError> {
        let unwitnessed = self.network.takes_unwitnessed;
        let request =
            self.request(proto::GetHandoversRequest { after_epoch: after.0, unwitnessed });
        Ok(self.call(self.stub()?.get_handovers(request)).await?.try_into()?)
    }

    pub async fn open_submissions(
        &self,
        requests: impl Stream<Item = proto::SubmitRequest> + Send + 'static,
    ) -> Result<Streaming<proto::SubmitResponse>, Status> {
        Ok(self.stub()?.submit(self.request(requests)).await?.into_inner())
    }

    /// Whether calls go to a former URL, where anybody may answer (K4).
    pub async fn is_detour(&self) -> Result<bool, ReadError> {
        let unreachable = |error| Status::from_error(Box::new(error));
        let way = self.way()?;
        self.call(way.is_detour().map_ok(Response::new).map_err(unreachable)).await
    }

    pub fn stub(&self) -> Result<TidewaterClient<Way>, Status> {
        Ok(TidewaterClient::new(self.way()?.clone()))
    }

    fn way(&self) -> Result<&Way, Status> {
        let unusable = |why| Status::unavailable(format!("its address is unusable: {why}"));
        let target = self.target.as_ref().map_err(unusable)?;
        let former = self.address.former_urls.iter().flat_map(|url| self.address.endpoint(url));
        Ok(self.channel.get_or_init(|| Way::new(target.endpoint.clone(), former.collect())))
    }

    pub fn request<T>(&self, message: T) -> Request<T> {
        let mut request = Request::new(message);
        if let Ok(Target { authorization: Some(authorization), .. }) = &self.target {
            request.metadata_mut().insert("authorization", authorization.clone());
        }
        request
    }

    pub async fn call<T>(
        &self,
        call: impl Future<Output = Result<Response<T>, Status>>,
    ) -> Result<T, ReadError> {
        let is_pass_in_doubt = self.network.has_bound_passes().is_none();
        match tokio::time::timeout(self.timeout, call).await.map_err(|_| ReadError::Timeout)? {
            // An older validator may take the whole pass, once a quorum has answered.
            Err(status) if is_pass_in_doubt && status.code() == Code::PermissionDenied => {
                Err(ReadError::Unconfirmed)
            }
            response => response.map(Response::into_inner).map_err(|it| self.failure(it)),
        }
    }

    /// A former URL is shown no pass, and anybody may answer there. So its denial says nothing (K4).
    pub fn failure(&self, status: Status) -> ReadError {
        let is_direct = self.channel.get().is_some_and(Way::is_direct);
        match status.code() {
            Code::PermissionDenied if !is_direct => ReadError::Unconfirmed,
            _ => status.into(),
        }
    }
}

impl Address {
    /// Why it cannot be used, if it cannot.
    pub fn fault(&self) -> Option<String> {
        self.target().err().map(|error| error.to_string())
    }

    fn target(&self) -> Result<Target, Box<dyn std::error::Error>> {
        let bearer = self.token.as_ref().map(|token| format!("Bearer {token}").parse());
        Ok(Target { endpoint: self.endpoint(&self.url)?, authorization: bearer.transpose()? })
    }

    fn endpoint(&self, url: &str) -> Result<transport::Endpoint, transport::Error> {
        let mut endpoint = transport::Endpoint::from_shared(url.to_owned())?
            .http2_keep_alive_interval(PING_INTERVAL)
            .keep_alive_timeout(PING_TIMEOUT)
            .initial_stream_window_size(WINDOW_BYTES / 4 * 3)
            .initial_connection_window_size(WINDOW_BYTES);
        if endpoint.uri().scheme_str() == Some("https") {
            let tls = ClientTlsConfig::new().timeout(CONNECT_TIMEOUT);
            endpoint = endpoint.tls_config(match &self.authority {
                Some(pem) => tls.ca_certificate(Certificate::from_pem(pem)),
                None => tls.with_native_roots(),
            })?;
        }
        Ok(endpoint)
    }
}

/// Calls again, a few times, while the validator says that a little later will do.
///
/// One slow read of old history can put a client over its limit for many seconds, so that wait is
/// as long as the validator asks, up to [`LATEST_ANSWER`] in all.
pub(crate) async fn with_retries<T, Calling>(call: impl Fn() -> Calling) -> Result<T, ReadError>
where
    Calling: Future<Output = Result<T, ReadError>>,
{
    let mut patience = LATEST_ANSWER;
    for _ in 0..RETRIES {
        match call().await {
            Err(error) if error.is_declined_for_now() => {
                tokio::time::sleep(wait_after(&error, &mut patience)).await;
            }
            answer => return answer,
        }
    }
    call().await
}

fn wait_after(error: &ReadError, patience: &mut Duration) -> Duration {
    let wait = error.over_limit_for().unwrap_or_default().min(*patience);
    *patience -= wait;
    wait.max(RETRY_DELAY)
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    fn declined(mut status: Status, wait_ms: u64) -> ReadError {
        status.metadata_mut().insert("grpc-retry-pushback-ms", wait_ms.into());
        status.into()
    }

    #[tokio::test]
    async fn a_client_over_its_limit_waits_as_long_as_it_is_asked_to() {
        let paid_at = Instant::now() + 2 * RETRY_DELAY * RETRIES as u32;
        let call = async || match (paid_at - Instant::now()).as_millis() as u64 {
            0 => Ok(()),
            wait_ms => Err(declined(Status::resource_exhausted("over its limit"), wait_ms)),
        };
        with_retries(call).await.unwrap();
    }

    #[test]
    fn a_client_waits_a_minute_in_all_and_not_for_a_validator_that_is_behind() {
        let (behind, over) = (Status::unavailable(""), Status::resource_exhausted(""));
        let asked = [(behind, 500), (over.clone(), 25_000), (over.clone(), u64::MAX), (over, 900)];
        let mut patience = LATEST_ANSWER;
        let waits = asked.map(|(it, ms)| wait_after(&declined(it, ms), &mut patience).as_millis());
        assert_eq!(waits, [100, 25_000, 35_000, 100]);
    }
}
