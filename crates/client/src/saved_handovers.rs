//! The chain of handovers as a file. All SDKs and the command line share the form (docs/formats.md).

use std::io::{self, Write};
use std::path::Path;

use serde::{Deserialize, Serialize};
use tidewater_protocol::{CertifiedHandover, Epoch, Epochs, HandoverError};

use crate::sync_name;

/// Handovers that have not been verified yet.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SavedHandovers {
    /// Oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub handovers: Vec<CertifiedHandover>,
}

impl SavedHandovers {
    /// The whole chain.
    pub fn of(epochs: &Epochs) -> Self {
        let handovers = epochs.handovers_after(Epoch(0)).iter();
        Self { handovers: handovers.map(|it| CertifiedHandover::clone(it)).collect() }
    }

    /// Verifies those that `epochs` lacks, and adds them. The others are ignored.
    pub fn add_to(self, epochs: &mut Epochs) -> Result<(), HandoverError> {
        let known = epochs.newest().epoch();
        let mut news = self.handovers.into_iter().skip_while(|it| it.statement.epoch <= known);
        news.try_for_each(|handover| epochs.extend(handover))
    }

    /// A file that does not exist holds none.
    pub(crate) fn read(path: &Path) -> io::Result<Self> {
        match std::fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Self::default()),
            text => Self::parse(&text?),
        }
    }

    /// Replaces the file at once, unless another process has saved a longer chain. It never replaces
    /// anything but a chain: a mistyped name must not cost somebody a key.
    pub(crate) fn write(&self, path: &Path) -> io::Result<()> {
        let old = match std::fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            text => text?,
        };
        if !old.is_empty() && Self::parse(&old)?.handovers.len() >= self.handovers.len() {
            return Ok(());
        }
        let path = std::path::absolute(path)?;
        let mut scratch = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(&path))?;
        scratch.write_all(&serde_json::to_vec(self)?)?;
        scratch.as_file().sync_all()?;
        scratch.persist(&path)?;
        sync_name(&path)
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
