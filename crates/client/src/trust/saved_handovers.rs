//! The chain of handovers as a file. All SDKs and the command line share the form (sdk/README.md).

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;
use tidewater_protocol::{
    CertifiedHandover, Epoch, Epochs, Handover, HandoverError, NetworkId, Receipt,
};

use crate::{Trust, sync_name};

const STATE_FOLDER: &str = ".local/state/tidewater";

/// Handovers that have not been verified yet.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SavedHandovers {
    /// Oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub handovers: Vec<CertifiedHandover>,
}

impl SavedHandovers {
    /// The name of a network's file, unless the user gives another.
    fn file_name(network: NetworkId) -> PathBuf {
        format!("handovers-{network}.json").into()
    }

    /// Where a network's handovers may be: beside genesis, and if that cannot be written, in the
    /// user's state folder too. New ones go in the last.
    pub(crate) fn default_files(network: NetworkId, genesis: Option<&Path>) -> Vec<PathBuf> {
        let name = Self::file_name(network);
        let mut files = Vec::from_iter(genesis.map(|it| it.with_file_name(&name)));
        if !files.iter().any(|it| empty_scratch_beside(it).is_ok()) {
            let in_state = std::env::home_dir().map(|it| it.join(STATE_FOLDER).join(name));
            files.extend(in_state.filter(|it| it.try_exists().is_ok()));
        }
        files
    }

    /// The whole chain.
    pub fn of(epochs: &Epochs) -> Self {
        let handovers = epochs.handovers_after(Epoch(0)).iter();
        Self { handovers: handovers.map(|it| CertifiedHandover::clone(it)).collect() }
    }

    /// Those to save with a receipt, so that it verifies with genesis alone. A handover that has
    /// ended its signers' epoch meanwhile is left out.
    pub fn for_receipt(epochs: &Epochs, receipt: &Receipt) -> Self {
        let is_lasting = receipt.results.is_under_handover();
        if is_lasting {
            Self::of(epochs)
        } else {
            Self::up_to(epochs, receipt.results.statement.epoch)
        }
    }

    /// Those that lead to `epoch`.
    pub fn up_to(epochs: &Epochs, epoch: Epoch) -> Self {
        let mut saved = Self::of(epochs);
        saved.handovers.retain(|it| it.statement.epoch <= epoch);
        saved
    }

    /// Verifies those that `epochs` lacks, and adds them. [`HandoverError::Rival`] says that these have
    /// another valid handover for a known epoch: one of the two is forged, or an accepted loss has undone it.
    pub fn add_to(self, epochs: &mut Epochs) -> Result<(), HandoverError> {
        if let Some(epoch) = self.parts_from(&Self::of(epochs)) {
            self.add_to(&mut before(epochs, epoch))?;
            return Err(HandoverError::Rival(epoch));
        }
        let known = epochs.newest().epoch();
        let mut news = self.handovers.into_iter().skip_while(|it| it.statement.epoch <= known);
        news.try_for_each(|handover| epochs.extend(handover))
    }

    /// The first epoch for which these have another valid handover than `known`, unless the trusted handover
    /// shows that they are the false ones. An accepted loss may have undone either.
    pub fn rival_of(&self, known: &Epochs, trust: &Trust) -> Option<Epoch> {
        let epoch = self.parts_from(&Self::of(known))?;
        let mut theirs = Epochs::assume(known.first().clone(), Vec::new());
        self.clone().add_to(&mut theirs).ok()?;
        (trust.is_met_by(&theirs) || !trust.is_met_by(known)).then_some(epoch)
    }

    /// A file that does not exist holds none.
    pub(crate) fn read(path: &Path) -> io::Result<Self> {
        match std::fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Self::default()),
            text => Self::parse(&text?),
        }
    }

    /// Fails for anything but a chain or an empty file: a mistyped name must not cost somebody a key.
    pub(crate) fn read_to_replace(path: &Path) -> io::Result<Self> {
        match std::fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Self::default()),
            Ok(text) if text.is_empty() => Ok(Self::default()),
            text => Self::parse(&text?),
        }
    }

    /// Makes a file that holds none, unless there is one.
    pub fn begin(path: &Path) -> io::Result<()> {
        if !path.exists() {
            let scratch = scratch_beside(path, &serde_json::json!({ "handovers": [] }))?;
            match scratch.persist_noclobber(path) {
                Err(it) if it.error.kind() != io::ErrorKind::AlreadyExists => return Err(it.error),
                _ => {}
            }
        }
        Ok(())
    }

    /// Replaces the file at once.
    pub(crate) fn write(&self, path: &Path) -> io::Result<()> {
        scratch_beside(path, self)?.persist(path)?;
        sync_name(path)
    }

    /// The first epoch for which the two have different handovers.
    pub(crate) fn parts_from(&self, other: &Self) -> Option<Epoch> {
        let is_disputed = |ours: &&Handover| {
            let mut theirs = other.handovers.iter().map(|it| &it.statement);
            theirs.any(|it| it.epoch == ours.epoch && it != *ours)
        };
        self.handovers.iter().map(|it| &it.statement).find(is_disputed).map(|it| it.epoch)
    }

    fn parse(text: &[u8]) -> io::Result<Self> {
        /// A receipt may leave the field out, and has others. A file of handovers does neither.
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct File {
            handovers: Vec<CertifiedHandover>,
        }
        // The parser's own message might quote a secret.
        let other = |_| io::Error::other("it holds something else, or is damaged");
        serde_json::from_slice(text).map(|File { handovers }| Self { handovers }).map_err(other)
    }
}

/// Two valid chains that disagree. Honest validators sign one handover for each epoch, so this proves
/// that more than f keys of the epoch before `epoch` are in wrong hands.
#[derive(Clone, Debug, Serialize)]
pub struct Forgery {
    /// The first epoch that has two handovers.
    pub epoch: Epoch,
    /// Both chains, from genesis on.
    pub chains: [SavedHandovers; 2],
}

impl Forgery {
    pub(crate) fn path_beside(handovers: &Path) -> PathBuf {
        let mut name = handovers.as_os_str().to_owned();
        name.push(".forgery");
        name.into()
    }

    /// Earlier evidence is kept.
    pub(crate) fn save_beside(&self, handovers: &Path) -> io::Result<()> {
        let path = Self::path_beside(handovers);
        if !path.exists() {
            scratch_beside(&path, self)?.persist_noclobber(&path)?;
        }
        sync_name(&path)
    }
}

/// The chain without the handover that begins `epoch`, and the later ones.
pub(crate) fn before(epochs: &Epochs, epoch: Epoch) -> Epochs {
    let mut shared = SavedHandovers::of(epochs).handovers;
    shared.retain(|it| it.statement.epoch < epoch);
    Epochs::assume(epochs.first().clone(), shared)
}

pub(crate) fn empty_scratch_beside(path: &Path) -> io::Result<NamedTempFile> {
    let path = std::path::absolute(path)?;
    let folder = path.parent().unwrap_or(&path);
    std::fs::create_dir_all(folder)?;
    NamedTempFile::new_in(folder)
}

fn scratch_beside(path: &Path, contents: &impl Serialize) -> io::Result<NamedTempFile> {
    let mut scratch = empty_scratch_beside(path)?;
    scratch.write_all(&serde_json::to_vec(contents)?)?;
    scratch.as_file().sync_all()?;
    Ok(scratch)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn k5_the_state_folder_is_used_only_if_that_of_genesis_cannot_be_written() {
        let (network, folder) = (NetworkId([7; 16]), tempfile::tempdir().unwrap());
        let folders = |of_genesis: &Path| {
            let files = SavedHandovers::default_files(network, Some(&of_genesis.join("genesis")));
            Vec::from_iter(files.iter().map(|it| it.parent().unwrap().to_owned()))
        };
        assert_eq!(folders(folder.path()), [folder.path()]);
        let (blocked, home) = (Path::new("/dev/null"), std::env::home_dir().unwrap());
        assert_eq!(folders(blocked), [blocked, &home.join(STATE_FOLDER)]);
    }
}
