//! Raw blocks and batches, for auditors.

use tidewater_api::{BlockPage, Unavailable};
use tidewater_protocol::{Batch, BatchDigest, Height};
use tidewater_replica::Reader;
use tidewater_storage::{Error, Store};

/// Small, because a page of empty blocks is a thousand reads even so.
const BLOCK_PAGE_BYTES: usize = 64 << 10;
const BATCH_PAGE_BYTES: usize = 1 << 20;

/// Ends at or below the executed block. A block that is only committed may lie beyond its epoch's last
/// (H1), and another block would then take its height.
pub(crate) fn blocks(
    store: &Store,
    reader: &Reader,
    from: Height,
) -> Result<BlockPage, Unavailable> {
    let executed = reader.head().height;
    let table = reader.history().table();
    if let Some(cut) = table.by_height(from).map_err(unreadable)? {
        let sealed = table.sealed(cut, store.newest_seal()).map_err(unreadable)?;
        if sealed.is_some() || !matches!(store.block(from), Ok(Some(_))) {
            let blocks = reader
                .chunked_blocks(from, BLOCK_PAGE_BYTES)
                .map_err(|it| unchunked(reader, it))?;
            let results = reader.results_of(&blocks).map_err(unreadable)?;
            return Ok(BlockPage { blocks, proof: None, sealed, results });
        }
    }
    let (mut blocks, mut proof) =
        store.final_blocks_from(from, BLOCK_PAGE_BYTES).map_err(unreadable)?;
    if proof.is_some() && blocks.last().is_some_and(|last| last.height() > executed) {
        blocks.retain(|block| block.height() <= executed);
        while let Some(last) = blocks.last() {
            proof = match store.commit_proof(last.height()) {
                // No scrub repairs a proof, since another serves as well.
                Err(Error::Damaged { .. }) => None,
                read => read.map_err(unreadable)?,
            };
            if proof.is_some() {
                break;
            }
            blocks.pop();
        }
    }
    if blocks.is_empty() {
        return Err(Unavailable::Behind);
    }
    Ok(BlockPage {
        results: reader.results_of(&blocks).map_err(unreadable)?,
        blocks,
        proof,
        sealed: None,
    })
}

pub(crate) fn batches(reader: &Reader, digests: &[BatchDigest]) -> Result<Vec<Batch>, Unavailable> {
    let page = reader.batch_page(digests, BATCH_PAGE_BYTES).map_err(|it| unchunked(reader, it))?;
    if page.is_empty() && !digests.is_empty() { Err(Unavailable::Behind) } else { Ok(page) }
}

/// Pieces come from peers, who may only be slow. An auditor waits for that, but gives up on a disk.
fn unchunked(reader: &Reader, error: Error) -> Unavailable {
    match error {
        Error::Unavailable(_) if reader.duty().coded > 0 => Unavailable::Behind,
        error => unreadable(error),
    }
}

/// The details name files and servers, which only the operator may know.
fn unreadable(error: Error) -> Unavailable {
    tracing::debug!(%error, "cannot read history for a client");
    let reason = if matches!(error, Error::Damaged { .. }) { "damaged" } else { "out of reach" };
    Unavailable::Storage(reason.into())
}
