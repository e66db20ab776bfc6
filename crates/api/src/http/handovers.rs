//! The call by which a client gets from genesis to the newest epoch.

use axum::extract::Query;
use axum::extract::rejection::QueryRejection;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use serde::{Deserialize, Serialize};
use tidewater_protocol::{CertifiedHandover, Epoch};
use utoipa::{IntoParams, ToSchema};

use super::schema;
use crate::error::CallError;
use crate::service::Service;

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct HandoverOptions {
    /// The newest epoch that the client knows. Genesis is epoch 0.
    after: u32,
}

/// A page of the chain of handovers.
#[derive(Serialize, ToSchema)]
pub(super) struct Handovers {
    /// Oldest first. Empty if the validator knows of no later epoch.
    #[schema(value_type = Vec<schema::CertifiedHandover>)]
    handovers: Vec<CertifiedHandover>,
}

/// Read the next few handovers.
///
/// Each names the next committee, and is signed by a quorum of the one before. Ask again until the
/// page is empty, and believe other answers only if the newest committee has signed them.
#[utoipa::path(
    get, path = "/v1/handovers", tag = "validator", params(HandoverOptions),
    responses((status = OK, description = "One page", body = Handovers)),
)]
pub(super) async fn handovers(
    Extension(service): Extension<Service>,
    options: Result<Query<HandoverOptions>, QueryRejection>,
) -> Result<Response, CallError> {
    let page = service.handovers(Epoch(options?.after), false).await?;
    let write = move || {
        let handovers = page.iter().map(|it| CertifiedHandover::clone(it)).collect();
        Json(Handovers { handovers }).into_response()
    };
    service.write(write).await
}
