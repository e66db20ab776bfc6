//! Signers for a ceremony that is rehearsed on one machine, where they have no other to move to.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::{env, fs};

use tidewater_protocol::{Genesis, LinkKey};
use tidewater_signer::{Keys, Marks};

use crate::NodeConfig;
use crate::files::{FileError, InFile, parse_file};

/// Where the signer's folder is, unless a founder is beyond loopback or the operator has moved it.
///
/// The first call takes it out of the validator's folder, so that no restore of that brings an old
/// mark back.
pub(crate) fn signer_folder(
    config: &NodeConfig,
    signer: LinkKey,
) -> Result<Option<PathBuf>, FileError> {
    let is_rehearsal = is_rehearsal(config)?;
    let Some(home) = env::home_dir().filter(|_| is_rehearsal) else {
        return Ok(None);
    };
    let made = config.keys.with_file_name("signer");
    let kept = home.join(format!(".local/state/tidewater/signer-{}", hex::encode(signer.0)));
    if made.exists() && !kept.exists() {
        let keys = Keys::read(&made).in_file(&made)?;
        if keys.link_key() != signer {
            return Err(FileError::new(
                &made,
                "it is another validator's signer; set signer.address",
            ));
        }
        // A rename cannot cross file systems. A move that is cut short leaves a lost mark.
        keys.create(&kept).in_file(&kept)?;
        fs::copy(made.join(Marks::FILE), kept.join(Marks::FILE)).in_file(&made)?;
        for name in [Keys::FILE, Marks::FILE] {
            fs::remove_file(made.join(name)).in_file(&made)?;
        }
        // It stays if the operator has put anything else there.
        _ = fs::remove_dir(&made);
    }
    Ok(kept.exists().then_some(kept).inspect(|kept| {
        tracing::warn!(
            folder = %kept.display(),
            "this network is on loopback, so the validator has moved its signer, and runs it. A real \
             network needs `tidewater signer` on another machine, and signer.address",
        );
    }))
}

/// Whether all founders are on loopback.
pub(crate) fn is_rehearsal(config: &NodeConfig) -> Result<bool, FileError> {
    let founders = parse_file(&config.genesis, Genesis::from_json)?.validators;
    Ok(founders.iter().all(|it| is_on_loopback(&it.peer_address)))
}

pub(crate) fn is_on_loopback(address: &str) -> bool {
    address.starts_with("localhost:")
        || address.parse().is_ok_and(|address: SocketAddr| address.ip().is_loopback())
}
