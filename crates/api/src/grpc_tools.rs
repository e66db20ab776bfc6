//! The two standard gRPC services that tools expect: health and reflection.

use axum::Router;
use futures_util::stream::BoxStream;
use tidewater_rpc::proto;
use tidewater_rpc::proto::tidewater_server::SERVICE_NAME;
use tonic::{Request, Response, Status};
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_server::{Health, HealthServer};
use tonic_health::pb::{HealthCheckRequest, HealthCheckResponse};
use tonic_reflection::server::Builder;

use crate::service::Service;

/// Their requests hold one name.
const MAX_REQUEST_BYTES: usize = 1 << 10;

pub(crate) fn routes() -> Router {
    let described = || {
        Builder::configure()
            .register_encoded_file_descriptor_set(proto::DESCRIPTORS)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let health = HealthServer::new(Probe).max_decoding_message_size(MAX_REQUEST_BYTES);
    let reflection = described().build_v1().expect("the build has made the descriptors");
    let first_reflection = described().build_v1alpha().expect("the build has made the descriptors");
    Router::new()
        .route_service("/grpc.health.v1.Health/{method}", health)
        .route_service(
            "/grpc.reflection.v1.ServerReflection/{method}",
            reflection.max_decoding_message_size(MAX_REQUEST_BYTES),
        )
        .route_service(
            "/grpc.reflection.v1alpha.ServerReflection/{method}",
            first_reflection.max_decoding_message_size(MAX_REQUEST_BYTES),
        )
}

struct Probe;

#[tonic::async_trait]
impl Health for Probe {
    type WatchStream = BoxStream<'static, Result<HealthCheckResponse, Status>>;

    async fn check(
        &self,
        request: Request<HealthCheckRequest>,
    ) -> Result<Response<HealthCheckResponse>, Status> {
        if !["", SERVICE_NAME].contains(&request.get_ref().service.as_str()) {
            return Err(Status::not_found("there is no such service"));
        }
        let service: &Service = request.extensions().get().expect("it has passed the gate");
        let is_serving = service.status()?.caught_up;
        let status = if is_serving { ServingStatus::Serving } else { ServingStatus::NotServing };
        Ok(Response::new(HealthCheckResponse { status: status.into() }))
    }

    async fn watch(
        &self,
        _: Request<HealthCheckRequest>,
    ) -> Result<Response<Self::WatchStream>, Status> {
        Err(Status::unimplemented("call Check from time to time"))
    }
}
