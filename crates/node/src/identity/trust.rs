//! Starting from handovers that the operator has checked.
//!
//! A validator with an old or empty disk believes any chain that its last known committee has
//! signed. If too many of those retired keys have leaked, a stranger can forge one. This file
//! moves the last known committee to a recent one.

use std::path::Path;

use serde::Deserialize;
use tidewater_protocol::{CertifiedHandover, Epochs};
use tidewater_setup::{FileError, InFile, parse_file};
use tidewater_storage::Store;

use super::Identity;
use crate::NodeError;

/// The file that the `tidewater` command and the SDKs keep.
#[derive(Deserialize)]
struct Saved {
    #[serde(default)]
    handovers: Vec<CertifiedHandover>,
}

/// The last handover at `path`. It has not been verified.
pub(crate) fn newest_trusted_handover(path: &Path) -> Result<Option<CertifiedHandover>, FileError> {
    parse_file(path, |text| serde_json::from_str(text)).map(|mut it: Saved| it.handovers.pop())
}

/// Verifies and stores the handovers at `path` that the data folder lacks.
pub(crate) fn store_trusted_handovers(
    path: &Path,
    identity: &Identity,
    store: &Store,
) -> Result<(), NodeError> {
    let saved: Saved = parse_file(path, |text| serde_json::from_str(text))?;
    let stored = store.handovers();
    let shared = saved.handovers.iter().zip(&stored);
    let shared = shared.take_while(|(saved, stored)| saved.statement == stored.statement).count();
    let mut epochs = Epochs::assume(identity.founders.clone(), stored[..shared].into());
    let mut others = saved.handovers.into_iter().skip(shared);
    others.try_for_each(|handover| epochs.extend(handover)).in_file(path)?;
    if let Some(other) =
        stored.get(shared).filter(|it| it.statement.epoch <= epochs.newest().epoch())
    {
        let problem = format!(
            "the data folder holds another handover to epoch {}, so one of the two is forged; if \
             this file is right, empty the folder",
            other.statement.epoch
        );
        return Err(FileError::new(path, problem).into());
    }
    Ok(epochs.handovers_after(store.epoch()).iter().try_for_each(|it| store.put_handover(it))?)
}
