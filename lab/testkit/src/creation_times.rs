//! For the tests of a rule that needs something of the file system (S10).

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::sync::LazyLock;
use std::time::Duration;

use tidewater_protocol::Timestamp;

/// Whether the temporary folder's file system does not tell when a file was created, or tells its
/// last change. No validator can notice a restored mark there.
pub fn lacks_creation_times() -> bool {
    time_of_a_new_file().is_none()
}

/// What a test must use in place of the temporary folder's times of creation, unless those are
/// exact. Some file systems tell only whole seconds, or always the same time.
pub fn stand_in_for_creation_times() -> Option<fn(&File) -> Option<Timestamp>> {
    static ARE_EXACT: LazyLock<bool> = LazyLock::new(|| {
        let times = [(); 3].map(|()| time_of_a_new_file());
        times[0].is_some() && times.is_sorted_by(|one, next| one < next)
    });
    (!*ARE_EXACT).then_some(inode_as_time)
}

/// `None` too if a later write changes it.
fn time_of_a_new_file() -> Option<Timestamp> {
    let path = std::env::temp_dir().join(format!("tidewater-{}", rand::random::<u64>()));
    let [created, changed] = [(); 2].map(|()| {
        std::thread::sleep(Duration::from_millis(30));
        fs::write(&path, "probe").expect("the temporary folder can be written");
        path.metadata().and_then(|it| it.created()).ok().map(Timestamp::from)
    });
    fs::remove_file(&path).expect("it was just written");
    created.filter(|_| changed == created)
}

/// The file stays open for good, so that no later one gets its number.
fn inode_as_time(file: &File) -> Option<Timestamp> {
    std::mem::forget(File::open(format!("/proc/self/fd/{}", file.as_raw_fd())).ok()?);
    Some(Timestamp(file.metadata().ok()?.ino()))
}
