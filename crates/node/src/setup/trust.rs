//! Starting from handovers that the operator has checked.
//!
//! A validator with an old or empty disk believes any chain that its last known committee has
//! signed. If too many of those retired keys have leaked, a stranger can forge one. This file
//! moves the last known committee to a recent one.

use std::path::Path;

use serde::Deserialize;
use tidewater_protocol::{CertifiedHandover, Epoch, Epochs};
use tidewater_storage::Store;

use super::Identity;
use super::files::{FileError, InFile, parse_file};
use crate::NodeError;

/// The file that the `tidewater` command and the SDKs keep.
#[derive(Deserialize)]
struct Saved {
    #[serde(default)]
    handovers: Vec<CertifiedHandover>,
}

/// Verifies the handovers at `path`, and stores those that the data folder lacks.
pub(crate) fn store_trusted_handovers(
    path: &Path,
    identity: &Identity,
    store: &Store,
) -> Result<(), NodeError> {
    let saved: Saved = parse_file(path, |text| serde_json::from_str(text))?;
    let mut epochs = Epochs::new(identity.founders.clone());
    saved.handovers.into_iter().try_for_each(|handover| epochs.extend(handover)).in_file(path)?;
    let mut pairs = epochs.handovers_after(Epoch(0)).iter().zip(store.handovers());
    if let Some((trusted, _)) =
        pairs.find(|(trusted, stored)| trusted.statement != stored.statement)
    {
        let problem = format!(
            "the data folder holds another handover to epoch {}, so one of the two is forged; if \
             this file is right, empty the folder",
            trusted.statement.epoch
        );
        return Err(FileError::new(path, problem).into());
    }
    Ok(epochs.handovers_after(store.epoch()).iter().try_for_each(|it| store.put_handover(it))?)
}
