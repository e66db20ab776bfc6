//! The steps that save, restore and spoil a stopped copy's files.

use std::fs;
use std::path::{Path, PathBuf};

use super::Step;

pub fn change(folder: &Path, step: &Step) {
    let backup = folder.with_extension("backup");
    match (step.verb.as_str(), step.how.as_str()) {
        ("backup", _) => copy(folder, &backup, 1),
        ("restore", _) => {
            fs::remove_dir_all(folder).unwrap();
            copy(&backup, folder, 1);
        }
        (_, "mix") => copy(&backup, folder, 2),
        (_, how) => list(folder).iter().for_each(|path| spoil(path, how)),
    }
}

fn spoil(path: &Path, how: &str) {
    let mut bytes = fs::read(path).unwrap();
    let size = bytes.len();
    match how {
        "delete" => return fs::remove_file(path).unwrap(),
        "empty" => bytes.clear(),
        "truncate" => _ = bytes.pop(),
        "halve" => bytes.truncate(size / 2),
        "flip" => bytes.iter_mut().skip(size / 2).take(1).for_each(|it| *it ^= 1),
        _ => panic!("no damage is called {how}"),
    }
    fs::write(path, bytes).unwrap();
}

fn copy(from: &Path, to: &Path, stride: usize) {
    fs::create_dir_all(to).unwrap();
    for path in list(from).iter().step_by(stride) {
        let target = to.join(path.strip_prefix(from).unwrap());
        fs::create_dir_all(target.parent().unwrap()).unwrap();
        fs::copy(path, target).unwrap();
    }
}

/// All files below a folder, by name.
fn list(folder: &Path) -> Vec<PathBuf> {
    let paths = folder.read_dir().unwrap().map(|it| it.unwrap().path());
    let mut files =
        Vec::from_iter(paths.flat_map(|it| if it.is_dir() { list(&it) } else { vec![it] }));
    files.sort();
    files
}
