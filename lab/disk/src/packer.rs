//! Packs files on a thread of its own. When it gets to a file changes nothing that can be read.

use std::sync::mpsc::{SyncSender, sync_channel};

use crate::memory::Inode;
use crate::packing::Places;

/// With this many files waiting, whoever brings another waits too.
const MOST_WAITING_FILES: usize = 256;

/// Serves all the disks that are to share their bytes. Its thread ends when it is dropped.
#[derive(Default)]
pub struct Packer {
    /// Made for the first file, since most runs have none.
    files: Option<SyncSender<Inode>>,
}

impl Packer {
    pub(crate) fn pack(&mut self, file: Inode) {
        self.files
            .get_or_insert_with(start)
            .send(file)
            .expect("the packer's thread has not failed");
    }
}

fn start() -> SyncSender<Inode> {
    let (sender, files) = sync_channel::<Inode>(MOST_WAITING_FILES);
    std::thread::spawn(move || {
        let mut places = Places::default();
        for file in files {
            let Some(bytes) = file.lock().unpacked() else { continue };
            let packed = places.pack(&bytes);
            file.lock().replace(&bytes, packed);
        }
    });
    sender
}
