//! Learns from the wallet's statement how the payments that this outbox has not made were spelled.

use std::collections::HashMap;
use std::time::SystemTime;

use futures_util::{StreamExt, TryStreamExt, stream};
use tidewater_client::{Client, Outbox, OutboxError, ReadError, Resolution};
use tidewater_connector::{Payer, Spellings, Store, Unspelled};
use tidewater_protocol::{Digest, Leg, Reference, Timestamp, TransferId, codec};
use tidewater_sheet::{Row, report, respelling};

/// Keeps their spellings for [`respelling::check`]. Of a reference of over 16 bytes the ledger has only
/// a hash. Unless a file has shown its text, a row that could be a respelling of it is refused, or
/// taken on the user's word that it `is_new`.
pub async fn learn(
    [paid, unpaid]: [Vec<&Row>; 2],
    is_new: bool,
    store: &Store,
    client: &Client,
) -> anyhow::Result<()> {
    let horizon = Timestamp::from(SystemTime::now()) - Outbox::HORIZON;
    let mut debits = store.unspelled().await?;
    debits.retain(|it| it.id.deadline() >= horizon);
    if debits.is_empty() {
        return Ok(());
    }
    let paid: HashMap<_, _> = paid.into_iter().map(|it| (it.instruction.reference, it)).collect();
    let suspects = unpaid.into_iter().filter(|it| respelling::could_be_one(&it.reference));
    let suspects = Vec::from_iter(suspects);
    let (mut news, mut doubts, mut wanted) = (Spellings::default(), Vec::new(), Vec::new());
    for Unspelled { reference, id, leg } in debits {
        match (paid.get(&reference), text_in(reference), leg) {
            (Some(row), ..) => {
                news.paid.extend(respelling::names(row.leg, &row.reference));
                news.learned.push(id);
            }
            (_, _, Some(leg)) => doubts.push((id, leg)),
            (_, Some(text), _) if !respelling::could_be_one(&text) => news.learned.push(id),
            // No outbox has made it, so its reference is most likely random.
            (_, None, _) if id.deadline().payer_count().is_none() => news.learned.push(id),
            (_, text, _) => wanted.extend((!suspects.is_empty()).then_some((id, text))),
        }
    }

    let fetch = async |(id, text): (TransferId, _)| match client.lookup(id).await? {
        Resolution::Settled(transfer, _) => Ok((id, text, transfer)),
        _ => Err(OutboxError::from(ReadError::Unconfirmed)),
    };
    let mut fetched = stream::iter(wanted).map(&fetch).buffer_unordered(Payer::MAX_LOOKUPS);
    while let Some((id, text, transfer)) = fetched.try_next().await? {
        let mut legs = transfer.legs().filter(|it| it.from == suspects[0].leg.from);
        if let Some(text) = text {
            news.paid.extend(legs.flat_map(|leg| respelling::names(leg, &text)));
            news.learned.push(id);
        } else {
            news.doubts.extend(legs.next().map(|leg| (id, hash_of(leg))));
        }
    }
    store.keep_spellings(&news).await?;

    let doubts = doubts.into_iter().chain(news.doubts).filter(|_| !is_new);
    let doubts: HashMap<_, _> = doubts.map(|(id, leg)| (leg, id)).collect();
    let fault = |Row { line, reference, leg, .. }: &Row| {
        let why = format!(
            "transfer {} has paid the same, under a long reference that may have become {reference}; \
             run that payment's file with --dry-run first, or add --new if this is another payment",
            doubts.get(&hash_of(*leg))?
        );
        Some((*line, why))
    };
    report(suspects.into_iter().filter_map(fault).collect())
}

fn text_in(reference: Reference) -> Option<String> {
    let text = str::from_utf8(&reference.0).ok()?.trim_end_matches('\0');
    (Reference::from_text(text) == Some(reference)).then(|| text.into())
}

fn hash_of(leg: Leg) -> Digest {
    Digest::sha256(&codec::encode(&leg))
}
