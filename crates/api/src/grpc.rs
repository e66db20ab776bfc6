//! The gRPC transport.

use axum::Router;
use futures_util::future::{BoxFuture, OptionFuture};
use futures_util::stream::{self, BoxStream};
use futures_util::{Stream, StreamExt, TryStreamExt};
use tidewater_protocol::{Digest, Epoch, Height, Position, TransferId};
use tidewater_rpc::proto::tidewater_server::{SERVICE_NAME, Tidewater, TidewaterServer};
use tidewater_rpc::{MAX_REQUEST_BYTES, Malformed, proto};
use tonic::{Request, Response, Status, Streaming};

use crate::access::Pause;
use crate::error::CallError;
use crate::service::Service;
use crate::session::Session;

type Reply<T> = Result<Response<T>, Status>;

pub(crate) fn routes() -> Router {
    let server = TidewaterServer::new(Grpc).max_decoding_message_size(MAX_REQUEST_BYTES);
    Router::new().route_service(&format!("/{SERVICE_NAME}/{{method}}"), server)
}

pub(crate) fn is_routed_here(path: &str) -> bool {
    path.strip_prefix('/')
        .is_some_and(|path| path.starts_with(SERVICE_NAME) || path.starts_with("grpc."))
}

struct Grpc;

fn open<T>(request: Request<T>) -> (Service, T) {
    let (_, mut extensions, message) = request.into_parts();
    (extensions.remove().expect("every request has passed the gate"), message)
}

/// Begins no message before the last one has left. `tonic` asks for the next while it still holds
/// one, and then waits for the client to make room. Work that it had begun would stand still
/// meanwhile, and keep turns and threads that other calls need.
fn one_by_one<T: 'static>(
    messages: impl Stream<Item = T> + Send + 'static,
) -> BoxStream<'static, T> {
    let paced = stream::unfold(Box::pin(messages), |mut messages| async move {
        // `tonic` passes on what it holds as soon as it has to wait.
        tokio::task::yield_now().await;
        Some((messages.next().await?, messages))
    });
    paced.fuse().boxed()
}

/// A call that only hands its question to the service, and its answer back. `async_trait` does not
/// look into macros, so this boxes the future as that would.
macro_rules! plain {
    ($name:ident($request:ident) -> $response:ident = $call:ident) => {
        fn $name<'a: 'call, 'call>(
            &'a self,
            request: Request<proto::$request>,
        ) -> BoxFuture<'call, Reply<proto::$response>> {
            let (service, message) = open(request);
            Box::pin(async move {
                let question = message.try_into().map_err(CallError::from)?;
                Ok(Response::new(service.$call(question).await?.into()))
            })
        }
    };
}

#[tonic::async_trait]
impl Tidewater for Grpc {
    type SubmitStream = BoxStream<'static, Result<proto::SubmitResponse, Status>>;
    type FollowLogStream = BoxStream<'static, Result<proto::LogPage, Status>>;

    plain!(get_balance(GetBalanceRequest) -> GetBalanceResponse = balance);
    plain!(get_settings(GetSettingsRequest) -> GetSettingsResponse = settings);
    plain!(get_hold(GetHoldRequest) -> GetHoldResponse = hold);
    plain!(get_log(GetLogRequest) -> LogPage = log);
    plain!(get_statement(GetStatementRequest) -> GetStatementResponse = statement);
    plain!(get_book(GetBookRequest) -> GetBookResponse = book);
    plain!(get_book_entries(GetBookEntriesRequest) -> GetBookEntriesResponse = book_entries);
    plain!(get_records(GetRecordsRequest) -> LogPage = records);
    plain!(get_batches(GetBatchesRequest) -> GetBatchesResponse = batches);

    async fn submit(
        &self,
        request: Request<Streaming<proto::SubmitRequest>>,
    ) -> Reply<Self::SubmitStream> {
        let (service, requests) = open(request);
        let session = service.session(true).telling_copies_apart();
        let exchange = Exchange { session, requests, pause: None, is_open: true };
        let responses = stream::try_unfold(exchange, |mut exchange| async move {
            Ok(exchange.next().await?.map(|response| (response, exchange)))
        });
        Ok(Response::new(one_by_one(responses)))
    }

    async fn get_transfer(
        &self,
        request: Request<proto::GetTransferRequest>,
    ) -> Reply<proto::GetTransferResponse> {
        let (service, message) = open(request);
        let id = TransferId::try_from(&message.id[..])
            .map_err(|_| CallError::from(Malformed("transfer id")))?;
        // The id is a slice of the request, which no longer counts as its client's memory.
        drop(message);
        Ok(Response::new(service.transfer(id).await?.into()))
    }

    async fn get_transfers(
        &self,
        request: Request<proto::GetTransfersRequest>,
    ) -> Reply<proto::GetTransfersResponse> {
        let (service, message) = open(request);
        let ids = message.ids.into_iter().map(|it| TransferId::try_from(&it[..]));
        let ids =
            ids.collect::<Result<_, _>>().map_err(|_| CallError::from(Malformed("transfer id")))?;
        let answers = service.transfers(ids).await?.into_iter().map(Into::into).collect();
        Ok(Response::new(proto::GetTransfersResponse { answers }))
    }

    async fn get_survey(
        &self,
        request: Request<proto::GetSurveyRequest>,
    ) -> Reply<proto::GetSurveyResponse> {
        let (service, message) = open(request);
        let (surveyed, query) = message.try_into().map_err(CallError::from)?;
        Ok(Response::new(service.survey(surveyed, query).await?.into()))
    }

    async fn get_pages(
        &self,
        request: Request<proto::GetPagesRequest>,
    ) -> Reply<proto::GetPagesResponse> {
        let (service, message) = open(request);
        let (list, query) = message.try_into().map_err(CallError::from)?;
        Ok(Response::new(service.pages(list, query).await?.into()))
    }

    async fn get_results(
        &self,
        request: Request<proto::GetResultsRequest>,
    ) -> Reply<proto::GetResultsResponse> {
        let (service, message) = open(request);
        let results = service.results(Position(message.position)).await?;
        Ok(Response::new(proto::GetResultsResponse { results: results.as_ref().map(Into::into) }))
    }

    async fn follow_log(
        &self,
        request: Request<proto::FollowLogRequest>,
    ) -> Reply<Self::FollowLogStream> {
        let (service, message) = open(request);
        let pages = service.follow(Position(message.from_position), message.proofs).await?;
        Ok(Response::new(one_by_one(pages.map_ok(Into::into).err_into())))
    }

    async fn get_handovers(
        &self,
        request: Request<proto::GetHandoversRequest>,
    ) -> Reply<proto::GetHandoversResponse> {
        let (service, message) = open(request);
        let page = service.handovers(Epoch(message.after_epoch), message.unwitnessed).await?;
        Ok(Response::new(page[..].into()))
    }

    async fn get_blocks(
        &self,
        request: Request<proto::GetBlocksRequest>,
    ) -> Reply<proto::GetBlocksResponse> {
        let (service, message) = open(request);
        Ok(Response::new(service.blocks(Height(message.from_height)).await?.into()))
    }

    async fn get_governance(
        &self,
        request: Request<proto::GetGovernanceRequest>,
    ) -> Reply<proto::GetGovernanceResponse> {
        let (service, message) = open(request);
        // This drops the slice, which would keep the whole request in memory while the call waits.
        let Some(challenge) = message.challenge.map(|slice| Digest::try_from(&slice[..])) else {
            return Ok(Response::new(service.governance().await?.as_ref().into()));
        };
        let challenge = challenge.map_err(|_| CallError::from(Malformed("challenge")))?;
        let (state, share) = service.signed_governance(challenge).await?;
        let share = Some(share.into());
        Ok(Response::new(proto::GetGovernanceResponse { share, ..state.as_ref().into() }))
    }

    async fn get_status(
        &self,
        request: Request<proto::GetStatusRequest>,
    ) -> Reply<proto::NodeStatus> {
        Ok(Response::new(open(request).0.status()?.into()))
    }
}

/// Both directions of a submission stream. Requests are read only while the
/// response is being polled, so a client that does not read cannot write.
struct Exchange {
    session: Session,
    requests: Streaming<proto::SubmitRequest>,
    /// What a request that found no room has earned.
    pause: Option<Pause>,
    is_open: bool,
}

impl Exchange {
    async fn next(&mut self) -> Result<Option<proto::SubmitResponse>, Status> {
        loop {
            let paid = self.session.overhead_paid();
            let request = async {
                OptionFuture::from(self.pause.as_mut()).await;
                self.pause = None;
                paid.await;
                self.requests.message().await
            };
            let answers = tokio::select! {
                answers = self.session.answers(), if self.session.is_waiting() => answers,
                request = request, if self.is_open => {
                    let Some(proto::SubmitRequest { transfers, .. }) = request? else {
                        self.is_open = false;
                        continue;
                    };
                    self.session.check_count(transfers.len())?;
                    match self.session.refuse(&transfers) {
                        Some((refusals, pause)) => {
                            self.pause = Some(pause);
                            refusals
                        }
                        None => self.session.submit(&transfers)?,
                    }
                }
                else => return Ok(None),
            };
            if !answers.is_empty() {
                return Ok(Some(answers.as_slice().into()));
            }
            // A flood of empty requests must not hold on to the thread.
            tokio::task::consume_budget().await;
        }
    }
}
