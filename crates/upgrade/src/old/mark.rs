//! The file in which the old program kept how far it had signed.

use std::path::Path;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{Digest, Epoch, NetworkId, Rank, Round, Timestamp};

use super::folder::read_file;
use crate::Error;

const SLOT_BYTES: usize = 4096;
/// How long after its last write a mark counts. An image of a whole disk shows no sign of being a
/// copy, and operators take such images before an upgrade.
const LIFETIME: Duration = Duration::from_secs(24 * 3600);

/// The later of the file's two slots.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct OldMark {
    sequence: u64,
    file_created_at: Option<Timestamp>,
    is_copy: bool,
    turn_ends_at: Option<Timestamp>,
    /// The mark is of the first.
    networks: Vec<NetworkId>,
    lists_all: bool,
    /// `None` if it is lost.
    mark: Option<(Epoch, Round, Rank)>,
}

impl OldMark {
    pub fn read(path: &Path, secret: &[u8; 32]) -> Result<Option<Self>, Error> {
        let decode = |mut slot: &[u8]| {
            let (checksum, mark) = <(Digest, Self)>::deserialize(&mut slot).ok()?;
            (checksum == Digest::of("mark 3", &(secret, &mark))).then_some(mark)
        };
        let file = read_file(path)?.unwrap_or_default();
        let newest = file.chunks(SLOT_BYTES).filter_map(decode).max_by_key(|mark| mark.sequence);
        let created_at = path.metadata().and_then(|it| it.created()).ok().map(Timestamp::from);
        let age = path.metadata().and_then(|it| it.modified()).map(|at| at.elapsed());
        let is_stale = matches!(age, Ok(Ok(age)) if age > LIFETIME);
        Ok(newest.map(|mark| {
            let has_moved = mark.file_created_at.zip(created_at).is_some_and(|(own, it)| own != it);
            Self { is_copy: mark.is_copy || has_moved || is_stale, ..mark }
        }))
    }

    /// Whether the old program would have believed it. A copy may come from a backup, and its keys
    /// may have signed in the new protocol since.
    pub fn is_intact_in(&self, network: NetworkId) -> bool {
        !self.is_copy && self.networks.first() == Some(&network) && self.mark.is_some()
    }
}
