//! The calls that tell the balances of the connector's own wallets.

use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use serde::Serialize;
use tidewater_client::{Proof, SavedHandovers, Survey};
use tidewater_protocol::{Currency, WalletId};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Problem;
use crate::Payer;
use crate::balances::Balances;

type Treasury = (Arc<Payer>, Arc<Survey>);

pub(super) fn routes(payer: Arc<Payer>) -> OpenApiRouter {
    let survey = payer.survey().into();
    OpenApiRouter::new()
        .routes(routes!(get_balances))
        .routes(routes!(prove_balance))
        .with_state((payer, survey))
}

/// Read the balances of all the wallets of `--key`, at one moment.
#[utoipa::path(
    get, path = "/v1/balances", tag = "balances",
    responses(
        (status = OK, description = "Each account that has had any money", body = Balances),
        (status = "default", description = "The call failed", body = Problem),
    ),
)]
async fn get_balances(State((payer, survey)): State<Treasury>) -> Result<Json<Balances>, Problem> {
    if payer.keepers().is_empty() {
        return Err(Problem::invalid("the connector was started without a --key"));
    }
    Ok(Json(payer.balances(&survey).await?))
}

#[derive(Serialize)]
struct ProofFile {
    #[serde(flatten)]
    proof: Proof,
    #[serde(flatten)]
    chain: SavedHandovers,
}

/// Get the validators' signatures on a balance and on what is on hold, as a file for `tidewater verify`.
#[utoipa::path(
    get, path = "/v1/balances/{wallet}/{currency}", tag = "balances",
    params(
        ("wallet" = String, Path, description = "One of the connector's own"),
        ("currency" = String, Path, description = "An ISO 4217 code"),
    ),
    responses(
        (status = OK, description = "The proof", body = HashMap<String, Value>),
        (status = "default", description = "The call failed", body = Problem),
    ),
)]
async fn prove_balance(
    State((payer, _survey)): State<Treasury>,
    account: Result<Path<(WalletId, Currency)>, PathRejection>,
) -> Result<Json<ProofFile>, Problem> {
    let Path((wallet, currency)) = account?;
    payer.canceller(Some(wallet)).map_err(Problem::invalid)?;
    loop {
        let proof = payer.client.prove_balance(wallet, currency, None).await?;
        let epochs = payer.client.network().epochs();
        if proof.epoch() == epochs.newest().epoch() {
            return Ok(Json(ProofFile { proof, chain: SavedHandovers::of(&epochs) }));
        }
    }
}
