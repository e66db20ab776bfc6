//! `POST /v1/transfers`.

use std::fmt;
use std::pin::pin;
use std::time::Duration;

use axum::body::Body;
use axum::{Extension, Json};
use bytes::Bytes;
use futures_util::TryStreamExt;
use serde::de::{IgnoredAny, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use tidewater_rpc::{Answer, MAX_REQUEST_BYTES, MAX_TRANSFERS_PER_REQUEST};
use tokio::time::{Instant, timeout_at};
use tonic::Code;
use utoipa::ToSchema;

use super::answer_sheet::AnswerSheet;
use super::json;
use crate::error::CallError;
use crate::service::Service;
use crate::session::Session;

/// Hexadecimal doubles the bytes; the rest is room for JSON's punctuation. No decoder keeps more.
pub(crate) const MAX_BODY_BYTES: usize = 2 * MAX_REQUEST_BYTES + (64 << 10);
const MAX_DISCARDED_BYTES: usize = 16 * MAX_BODY_BYTES;
const DEFAULT_WAIT_MS: u64 = 10_000;
const LONGEST_WAIT_MS: u64 = 60_000;
/// How long a client that does not wait for receipts waits for admission.
const ADMISSION_WAIT: Duration = Duration::from_secs(2);

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Submission {
    /// Signed transfers in hexadecimal: at most 1,024, and 1 MiB of bytes in all.
    #[serde(deserialize_with = "one_too_many_at_most")]
    transfers: Vec<String>,
    /// How long to wait for receipts: 10,000 by default, and at most 60,000.
    /// With 0, each transfer is `pending` as soon as it has been taken and a quorum has been asked.
    wait_ms: Option<u64>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Answers {
    /// One for each transfer, in the order of the request.
    pub answers: Vec<json::Answer>,
}

/// Submit transfers.
///
/// Each transfer is answered on its own, so a bad one harms no other. Sending
/// the same bytes again is always safe, and returns the first receipt.
#[utoipa::path(
    post, path = "/v1/transfers", tag = "transfers", request_body = Submission,
    responses(
        (status = OK, description = "An answer for each transfer", body = Answers),
        (status = "default", description = "The whole call failed", body = json::Problem),
    ),
)]
pub(super) async fn submit(
    Extension(service): Extension<Service>,
    body: Body,
) -> Result<Json<Answers>, CallError> {
    if let Err(busy) = service.check_room() {
        _ = receive(body, 0).await;
        return Err(busy);
    }
    let body = receive(body, MAX_BODY_BYTES).await?;
    let (transfers, wait_ms) = read(&body)?;
    // Answers that wait for the request's last are no longer in flight.
    let _answers = service.hold_answers(transfers.len())?;
    let asked_at = service.now();
    let mut session = service.session(wait_ms > 0);
    let mut sheet = AnswerSheet::new(&transfers);
    sheet.note(session.submit(&transfers)?);
    // They no longer count as the client's memory, and the wait may be long.
    drop((body, transfers));
    let (began, wait) = (Instant::now(), Duration::from_millis(wait_ms));
    let end = began + if wait_ms > 0 { wait } else { ADMISSION_WAIT };
    collect(&mut session, &mut sheet, began + wait / 2).await;
    // C9. Any poll since `asked_at` will do, so one serves all the requests of half a wait.
    let mut asking = pin!(timeout_at(end, service.unacked(asked_at, sheet.open_ids())));
    let mut unacked = None;
    tokio::select! {
        () = collect(&mut session, &mut sheet, end) => {}
        answer = &mut asking => unacked = Some(answer),
    }
    collect(&mut session, &mut sheet, end).await;
    if unacked.is_none() && !sheet.open_ids().is_empty() {
        unacked = Some(asking.await);
    }
    if let Some(Ok(Some(mut unacked))) = unacked {
        // Without a wait, "pending" also says that it was taken.
        unacked.retain(|id| wait_ms > 0 || sheet.has_heard_of(*id));
        sheet.note(unacked.into_iter().map(Answer::Pending).collect());
        // The others have entered the log meanwhile, so their receipts are near.
        while !sheet.open_ids().is_empty()
            && let Ok(answers) = timeout_at(end, session.answers()).await
        {
            sheet.note(answers);
        }
    }
    Ok(Json(Answers { answers: sheet.finish() }))
}

async fn collect(session: &mut Session, sheet: &mut AnswerSheet, until: Instant) {
    while session.is_waiting()
        && let Ok(answers) = timeout_at(until, session.answers()).await
    {
        sheet.note(answers);
    }
}

/// A body of over `most_bytes` is read to its end and thrown away. Hanging up on a client
/// that is still sending resets the connection, and it never sees the error.
async fn receive(body: Body, most_bytes: usize) -> Result<Vec<u8>, CallError> {
    let (mut chunks, mut kept, mut size) = (body.into_data_stream(), Vec::new(), 0);
    while size <= MAX_DISCARDED_BYTES
        && let Some(chunk) = chunks.try_next().await.map_err(why_broken)?
    {
        size += chunk.len();
        if size <= most_bytes {
            kept.extend_from_slice(&chunk);
        }
    }
    if size <= most_bytes { Ok(kept) } else { Err(CallError::TooLarge) }
}

/// A body also breaks off if its client ties up too much memory.
fn why_broken(error: axum::Error) -> CallError {
    match tonic::Status::try_from_error(error.into_inner()) {
        Ok(status) if status.code() == Code::ResourceExhausted => CallError::HOLDS_TOO_MUCH,
        Ok(status) => CallError::Malformed(status.message().into()),
        Err(error) => CallError::Malformed(error.to_string()),
    }
}

fn read(body: &[u8]) -> Result<(Vec<Bytes>, u64), CallError> {
    let Submission { transfers, wait_ms } =
        serde_json::from_slice(body).map_err(|error| CallError::Malformed(error.to_string()))?;
    if transfers.len() > MAX_TRANSFERS_PER_REQUEST {
        return Err(CallError::TooLarge);
    }
    // Text that is not hexadecimal becomes no bytes, which are refused alone.
    let decode = |text: &String| hex::decode(text).unwrap_or_default().into();
    let wait_ms = wait_ms.unwrap_or(DEFAULT_WAIT_MS).min(LONGEST_WAIT_MS);
    Ok((transfers.iter().map(decode).collect(), wait_ms))
}

/// Keeps just enough of a list to tell that it is too long.
fn one_too_many_at_most<'de, D: Deserializer<'de>>(list: D) -> Result<Vec<String>, D::Error> {
    struct Texts;

    impl<'de> Visitor<'de> for Texts {
        type Value = Vec<String>;

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            formatter.write_str("a sequence")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Vec<String>, A::Error> {
            let mut texts = Vec::new();
            while let Some(text) = list.next_element()? {
                texts.push(text);
                if texts.len() > MAX_TRANSFERS_PER_REQUEST {
                    while list.next_element::<IgnoredAny>()?.is_some() {}
                    break;
                }
            }
            Ok(texts)
        }
    }

    list.deserialize_seq(Texts)
}
