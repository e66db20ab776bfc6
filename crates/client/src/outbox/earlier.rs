//! Reads the orders that earlier releases stored, and finds which of them were final answers.
//!
//! A folder has a file `NETWORK-WALLET-REFERENCE.ATTEMPT` for each attempt, and for each wallet that the
//! order debits. Nothing here writes or deletes one.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use tidewater_protocol::{NetworkId, Outcome, Reference, Transfer, WalletId};

use super::OutboxError;
use super::fences::is_fence;
use super::used::{Used, has_lost_its_claim, outcome_of};
use crate::{Client, ReadError, Resolution};

/// Ends the files of the release that no longer called every rejection final.
const FORMAT_MARK: &str = "format-2";
/// How the references of the markers of that release's connector and `pay-file` begin.
const MARKER_PREFIXES: [&[u8]; 2] = [b"group:", b"pay-file:"];

/// An earlier release's latest attempt at a reference.
#[derive(Clone, Debug)]
pub struct EarlierOrder {
    /// As it was stored, with or without signatures.
    pub order: Transfer,
    /// Whether its release called every rejection final.
    pub is_early: bool,
    /// Whether it was stored as a rejection that a caller has heard.
    pub was_told: bool,
}

impl EarlierOrder {
    /// A told rejection was stored as a further attempt, with its signatures.
    pub fn new(order: Transfer, attempt: u32, is_early: bool) -> Self {
        let is_marker = MARKER_PREFIXES.iter().any(|it| order.reference().0.starts_with(it))
            && order.legs().any(|leg| leg.amount == u64::MAX);
        let was_told = attempt > 0 && order.missing_signers().next().is_none() && !is_marker;
        Self { order, is_early, was_told }
    }

    /// Whether the reference was this wallet's. A provider that only took part has a file too.
    pub fn belongs_to(&self, wallet: WalletId) -> bool {
        let order = &self.order;
        if order.spends() { order.is_paid_by(wallet) } else { order.sender() == wallet }
    }

    /// Whether it can have an answer that the wallet's book lacks. That has all applied payments.
    pub(super) fn may_need_a_note(&self, wallet: WalletId) -> bool {
        self.is_early || self.was_told || !self.order.is_paid_by(wallet)
    }

    /// The answer that its release has given, or would give.
    pub(super) async fn final_answer(&self, client: &Client) -> Result<Option<Used>, ReadError> {
        let id = self.order.id();
        if self.was_told {
            return Used::told_as(client, id).await.map(Some);
        }
        // An order that claims in the old way fails once the book is open. Any other must be waited for.
        let outcome = if self.order.claims_reference() {
            let Resolution::Settled(sent, receipt) = client.lookup(&self.order).await? else {
                return Ok(None);
            };
            Some((sent, receipt))
        } else {
            outcome_of(client, id).await?
        };
        Ok(outcome
            .filter(|(_, it)| {
                it.entry().outcome == Outcome::Applied || (self.is_early && !has_lost_its_claim(it))
            })
            .map(|(transfer, receipt)| Used::Settled(transfer, receipt)))
    }
}

/// One wallet's files in a folder.
#[derive(Clone)]
pub(super) struct EarlierFiles {
    folder: PathBuf,
    prefix: String,
}

impl EarlierFiles {
    pub fn new(folder: &Path, network: NetworkId, wallet: WalletId) -> Self {
        Self { folder: folder.into(), prefix: format!("{network}-{wallet}-") }
    }

    pub fn references(&self) -> Result<Vec<Reference>, OutboxError> {
        let list = || {
            let mut references = Vec::new();
            for entry in self
                .folder
                .try_exists()?
                .then(|| fs::read_dir(&self.folder))
                .transpose()?
                .into_iter()
                .flatten()
            {
                let name = entry?.file_name();
                let digits =
                    name.to_str().and_then(|it| it.strip_prefix(&self.prefix)?.strip_suffix(".0"));
                references.extend(digits.and_then(|it| it.parse::<Reference>().ok()));
            }
            Ok(references)
        };
        list().map_err(|error| OutboxError::Disk(self.folder.clone(), error))
    }

    pub fn path(&self, reference: Reference, attempt: u32) -> PathBuf {
        self.folder.join(format!("{}{reference}.{attempt}", self.prefix))
    }

    pub fn latest(&self, reference: Reference) -> Result<Option<EarlierOrder>, OutboxError> {
        let path = |attempt| self.path(reference, attempt);
        let mut count = 0;
        while path(count).try_exists().map_err(|error| OutboxError::Disk(path(count), error))? {
            count += 1;
        }
        let read = |last| {
            read(&path(last), last, reference).map_err(|it| OutboxError::Disk(path(last), it))
        };
        (0..count).rfind(|&it| it == 0 || !is_fence(&path(it))).map(read).transpose()
    }
}

/// Several orders may share a file, with a line for each.
fn read(path: &Path, attempt: u32, reference: Reference) -> io::Result<EarlierOrder> {
    let text = fs::read_to_string(path)?;
    let marked = text.trim_end().strip_suffix(FORMAT_MARK);
    for line in marked.unwrap_or(&text).split_whitespace() {
        let bytes = hex::decode(line).map_err(io::Error::other)?;
        let order = Transfer::parse(bytes.into()).map_err(io::Error::other)?;
        if order.reference() == reference {
            return Ok(EarlierOrder::new(order, attempt, marked.is_none()));
        }
    }
    Err(io::Error::other("it has no order with its reference"))
}

/// Whether `path` is named like one of these files.
pub(super) fn is_earlier_file(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    matches!(
        name.split(['-', '.']).collect::<Vec<_>>()[..],
        [network, wallet, _reference, attempt] if network.parse::<NetworkId>().is_ok()
            && wallet.parse::<WalletId>().is_ok()
            && attempt.parse::<u32>().is_ok()
    )
}
