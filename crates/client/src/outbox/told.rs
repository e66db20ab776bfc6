//! The final answers of one wallet that its book may lack: each "no" that a caller has heard, since an
//! accepted loss could undo it, and those of earlier releases. All SDKs share the file (sdk/README.md).

use std::collections::HashMap;
use std::fs::{self, File, OpenOptions};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use parking_lot::{Mutex, RwLock};
use tidewater_protocol::{Digest, Reference, TransferId};

use super::OutboxError;
use crate::book::blocking;
use crate::sync_name;

/// A line feed, a key, an id and four bytes of a hash, in hexadecimal and with spaces between them.
const LINE_BYTES: u64 = 1 + 32 + 1 + 64 + 1 + 8;

pub(super) struct Told {
    path: PathBuf,
    /// Those that are on disk.
    known: RwLock<HashMap<Reference, TransferId>>,
    /// Whoever writes next takes all of these, so that many callers share one sync.
    unwritten: Mutex<HashMap<Reference, TransferId>>,
    /// How much of the file has been read. It is held while the file is used.
    offset: tokio::sync::Mutex<u64>,
}

impl Told {
    pub fn new(path: PathBuf) -> Self {
        let (known, unwritten, offset) = Default::default();
        Self { path, known, unwritten, offset }
    }

    pub fn get(&self, key: Reference) -> Option<TransferId> {
        self.known.read().get(&key).copied()
    }

    pub fn all(&self) -> Vec<(Reference, TransferId)> {
        self.known.read().iter().map(|(&key, &id)| (key, id)).collect()
    }

    /// Reads what any process has added.
    pub async fn load(&self) -> Result<(), OutboxError> {
        let mut offset = self.offset.lock().await;
        // The last line may have been read half written.
        let start = offset.saturating_sub(LINE_BYTES);
        let text = self.on_disk(move |path| read_from(path, start)).await?;
        *offset = start + text.len() as u64;
        let mut known = self.known.write();
        for (key, id) in text.split(|&it| it == b'\n').filter_map(parse) {
            known.entry(key).or_insert(id);
        }
        Ok(())
    }

    /// Returns once the answers are synced. A key keeps its first.
    pub async fn add(&self, mut answers: Vec<(Reference, TransferId)>) -> Result<(), OutboxError> {
        let are_known = |answers: &mut Vec<(Reference, _)>| {
            answers.retain(|it| self.get(it.0).is_none());
            answers.is_empty()
        };
        if are_known(&mut answers) {
            return Ok(());
        }
        self.unwritten.lock().extend(answers.iter().copied());
        let _turn = self.offset.lock().await;
        if are_known(&mut answers) {
            return Ok(());
        }
        // An earlier writer may have taken these, and failed.
        let mut all = std::mem::take(&mut *self.unwritten.lock());
        all.extend(answers);
        let text = String::from_iter(all.iter().map(|(&key, &id)| format!("\n{}", line(key, id))));
        self.on_disk(move |path| append(path, &text)).await?;
        self.known.write().extend(all);
        Ok(())
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T, OutboxError> {
        let path = self.path.clone();
        blocking(move || work(&path).map_err(|error| OutboxError::Disk(path, error))).await
    }
}

fn line(key: Reference, id: TransferId) -> String {
    let text = format!("{key} {id}");
    format!("{text} {}", hex::encode(&Digest::sha256(text.as_bytes()).0[..4]))
}

fn parse(bytes: &[u8]) -> Option<(Reference, TransferId)> {
    let mut words = str::from_utf8(bytes).ok()?.split(' ');
    let (key, id) = (words.next()?.parse().ok()?, words.next()?.parse().ok()?);
    (line(key, id).as_bytes() == bytes).then_some((key, id))
}

fn read_from(path: &Path, start: u64) -> io::Result<Vec<u8>> {
    let mut text = Vec::new();
    if path.try_exists()? {
        let mut file = File::open(path)?;
        file.seek(SeekFrom::Start(start))?;
        file.read_to_end(&mut text)?;
        // Its writer may have died before its own sync. A disk that is read-only needs none.
        _ = file.sync_data();
    }
    Ok(text)
}

fn append(path: &Path, text: &str) -> io::Result<()> {
    fs::create_dir_all(path.with_file_name(""))?;
    let mut file = OpenOptions::new().append(true).create(true).open(path)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    sync_name(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn answer(name: u8) -> (Reference, TransferId) {
        (Reference([name; 16]), TransferId([name; 32]))
    }

    #[tokio::test]
    async fn a_torn_or_altered_line_hides_no_other() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("books/told");
        let (writer, reader) = (Told::new(path.clone()), Told::new(path.clone()));
        writer.add(vec![answer(1)]).await.unwrap();
        let [torn, altered, half] = [2, 3, 5].map(answer).map(|(key, id)| line(key, id));
        append(&path, &format!("\n{}\n{}", &torn[..50], altered.replacen("03", "04", 1))).unwrap();
        writer.add(vec![answer(4)]).await.unwrap();
        append(&path, &format!("\n{}", &half[..50])).unwrap();
        reader.load().await.unwrap();
        append(&path, &half[50..]).unwrap();
        reader.load().await.unwrap();
        let mut all = reader.all();
        all.sort();
        assert_eq!(all, [1, 4, 5].map(answer));
    }

    #[tokio::test]
    async fn a_key_keeps_its_first_answer() {
        let folder = tempfile::tempdir().unwrap();
        let open = || Told::new(folder.path().join("told"));
        let (key, first) = answer(1);
        for id in [first, answer(2).1] {
            open().add(vec![(key, id)]).await.unwrap();
        }
        let told = open();
        told.load().await.unwrap();
        assert_eq!(told.get(key), Some(first));
    }
}
