//! Times reads of the history that a run has left, and checks each answer against the log.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use tidewater_checker::Ending;
use tidewater_client::{LogRecord, Lookup, Validator};
use tidewater_protocol::{Currency, Outcome, Position, Timestamp, TransferId, WalletId};

use crate::{Layout, files, load, network};

const RECEIPTS: u64 = 20_000;
const RECEIPTS_AT_ONCE: usize = 32;
const STATEMENT_LINES: usize = 100;
/// How many movements the accounts of the statements have in all, or as near as there is one.
const MOVEMENTS: [(&str, usize); 3] = [("quiet", 300), ("busy", 5_000), ("busiest", usize::MAX)];

/// What to ask, and the answers that the log gives.
#[derive(Default, Serialize, Deserialize)]
struct Questions {
    receipts: Vec<(TransferId, Position)>,
    statements: HashMap<String, (WalletId, [Timestamp; 2], Vec<Position>)>,
}

/// Reads up to `most` records of one kind, from the first validator. Returns how many it read, and
/// in how many seconds. The kind `questions` must come first, and `p99` gives that of the last load.
pub async fn read_old(layout: &Layout, kind: &str, most: u64) -> Result<(u64, f64)> {
    if kind == "p99" {
        let sent = load::saved(layout)?.1;
        ensure!(sent.iter().all(|it| matches!(it.ending, Ending::Settled { .. })), "some failed");
        let mut waits = Vec::from_iter(sent.iter().map(|it| it.ended_at.since(it.sent_at)));
        waits.sort();
        let p99 = waits.get(waits.len() * 99 / 100).context("there was no load")?;
        return Ok((waits.len() as u64, p99.as_secs_f64()));
    }
    let mut config = network::directly(layout);
    config.endpoints[0].token = Some("old-reads".into());
    let client = network::client(layout, config)?;
    client.refresh().await?;
    let validator = network::validator(layout, &client, 0).context("it is no member")?;
    let (path, length) =
        (layout.folder.join("questions.json"), validator.status().await?.log_length);
    if kind == "questions" {
        files::write_json(&path, &choose(validator, length.0).await?)?;
        return Ok((length.0, 0.0));
    }
    let (Questions { mut receipts, statements }, most) =
        (files::read_json(&path)?, most.min(length.0));
    receipts.shuffle(&mut rand::rng());
    receipts.truncate(most as usize);
    let began = Instant::now();
    let count = match (kind, statements.get(kind)) {
        ("log" | "proven-log", _) => follow(validator, kind != "log", most, drop).await?,
        ("receipts", _) => {
            let look_up = async |&(id, position): &_| match validator.transfer(id).await? {
                Lookup::Settled(_, receipt) if receipt.entry().position == position => Ok(()),
                other => bail!("the answer for {id} is {other:?}"),
            };
            let answers = stream::iter(&receipts).map(look_up).buffer_unordered(RECEIPTS_AT_ONCE);
            answers.try_collect::<Vec<()>>().await?.len() as u64
        }
        (_, Some((wallet, [since, until], positions))) => {
            let evidence = client.evidence(*wallet, Currency::USD, Some(*since), Some(*until));
            let lines = evidence.await?.records.into_iter().filter(|it| it.timestamp < *until);
            ensure!(Vec::from_iter(lines.map(|it| it.position)) == *positions, "the lines differ");
            positions.len() as u64
        }
        _ => bail!("there is no kind of read called {kind}"),
    };
    Ok((count, began.elapsed().as_secs_f64()))
}

async fn follow(
    validator: Arc<Validator>,
    proofs: bool,
    length: u64,
    mut take: impl FnMut(LogRecord),
) -> Result<u64> {
    let (mut pages, mut count) = (validator.follow(Position(0), proofs).await?, 0);
    while count < length {
        let page = pages.next().await.context("the stream has ended")??;
        count += page.len() as u64;
        page.into_iter().for_each(&mut take);
    }
    Ok(count)
}

async fn choose(validator: Arc<Validator>, length: u64) -> Result<Questions> {
    let (mut questions, mut accounts) = (Questions::default(), HashMap::<_, Vec<_>>::new());
    let note = |LogRecord { transfer, position, timestamp, outcome, .. }| {
        if position.0.is_multiple_of(length.div_ceil(RECEIPTS)) {
            questions.receipts.push((transfer.id(), position));
        }
        let legs = transfer.legs().filter(|it| it.currency == Currency::USD);
        for wallet in legs.flat_map(|it| [it.from, it.to]).filter(|_| outcome == Outcome::Applied) {
            let lines = accounts.entry(wallet).or_default();
            lines.pop_if(|line| *line == (timestamp, position));
            lines.push((timestamp, position));
        }
    };
    follow(validator, false, length, note).await?;
    for (name, count) in MOVEMENTS {
        let nearest =
            accounts.iter().min_by_key(|(wallet, it)| (it.len().abs_diff(count), *wallet));
        let (&wallet, lines) = nearest.context("the log is empty")?;
        let some = lines[lines.len() / 10..].get(..=STATEMENT_LINES).context("the log is short")?;
        // One block may hold them all.
        let period = some[0].0..some[STATEMENT_LINES].0.max(Timestamp(some[0].0.0 + 1));
        let positions = lines.iter().filter(|it| period.contains(&it.0)).map(|it| it.1).collect();
        questions.statements.insert(name.into(), (wallet, [period.start, period.end], positions));
    }
    Ok(questions)
}
