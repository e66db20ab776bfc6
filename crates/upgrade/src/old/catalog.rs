//! Which objects in the archive are a data folder's history.
//!
//! Not all under its prefix are. A backup shares the prefix, and after a loss was accepted the other
//! folder's objects may hold blocks that the network has abandoned.

use std::collections::BTreeMap;
use std::ops::Range;

use borsh::BorshDeserialize;
use tidewater_protocol::{Digest, Height};

use super::OldFolder;
use super::record::FolderKey;
use super::segments::{Archive, Segments};
use crate::Error;

/// Which version of each object's name is one folder's. Unless it was restored, that is always 0.
#[derive(Default, BorshDeserialize)]
struct Versions {
    segments: BTreeMap<u64, u32>,
    _runs: BTreeMap<(u64, u64), u32>,
}

#[derive(BorshDeserialize)]
struct Archived<V = Versions> {
    salt: u64,
    segment_count: u64,
    _runs: Vec<RunSummary>,
    versions: V,
}

type RunSummary = (Range<u64>, u8, Vec<(u8, u64, u64)>, [(u64, u32); 2]);
/// Up to where some folders hold history together.
type Checkpoint = (Height, Digest);

/// The folder's own segments, and then those that it has inherited, newest first.
pub fn segments_of(folder: &OldFolder, archive: &Archive) -> Result<Vec<Segments>, Error> {
    let local = folder.numbered("segment-")?;
    let count = local.last().map_or(0, |last| last + 1);
    let versions = folder.small_file("versions")?.and_then(|it| borsh::from_slice(&it).ok());
    let inherited = folder.small_file("inherited")?.and_then(|it| decode::<Checkpoint>(&it));
    // The catalog repeats both files. A folder that has all of its segments can do without it.
    let is_needed = versions.is_none() && (local.len() as u64) < count;
    let (mut listed, checkpoint) = match fetch(folder.key, archive) {
        Err(_) if !is_needed => Catalog::default(),
        fetched => fetched?,
    };
    let is_ours = listed.first().is_some_and(|it| it.salt == folder.key.salt);
    let versions = versions.or(is_ours.then(|| listed.remove(0).versions));
    // Another folder's catalog was never compared with the log. Only its batches prove themselves.
    let (earlier, (last_height, _)) =
        inherited.unwrap_or((listed, checkpoint.filter(|_| is_ours).unwrap_or_default()));

    let own = Segments {
        key: folder.key,
        folder: Some(folder.path.clone()),
        archive: archive.clone(),
        count,
        versions: versions.unwrap_or_default().segments,
        last_height: Height(u64::MAX),
    };
    let earlier = earlier.into_iter().filter(|it| it.salt != folder.key.salt).map(|it| Segments {
        key: FolderKey { salt: it.salt, ..folder.key },
        folder: None,
        archive: archive.clone(),
        count: it.segment_count,
        versions: it.versions.segments,
        last_height,
    });
    Ok([own].into_iter().chain(earlier).collect())
}

/// The folder that ran last, and then those that it had inherited.
type Catalog = (Vec<Archived>, Option<Checkpoint>);

fn fetch(folder: FolderKey, archive: &Archive) -> Result<Catalog, Error> {
    let key = FolderKey { salt: 0, ..folder };
    let name = format!("catalog-{}", key.id());
    let object = archive.read_all(&name)?.unwrap_or_default();
    Ok(key.of_file(&name).either_copy(&object).and_then(decode).unwrap_or_default())
}

/// Some folders and their checkpoint. The first builds of the format had no versions.
fn decode<C: BorshDeserialize>(body: &[u8]) -> Option<(Vec<Archived>, C)> {
    borsh::from_slice(body).ok().or_else(|| {
        let (folders, checkpoint): (Vec<Archived<()>>, C) = borsh::from_slice(body).ok()?;
        let with_versions = |Archived { salt, segment_count, _runs, versions: () }| Archived {
            salt,
            segment_count,
            _runs,
            versions: Versions::default(),
        };
        Some((folders.into_iter().map(with_versions).collect(), checkpoint))
    })
}
