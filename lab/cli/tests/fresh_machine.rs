//! The one test command, on a machine that lacks what it needs.

use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::Command;

#[test]
fn the_test_command_says_in_one_line_what_it_cannot_install() {
    let programs = tempfile::tempdir().unwrap();
    let search_path = std::env::var_os("PATH").unwrap();
    for name in ["bash", "dirname", "mkdir"] {
        let mut places = std::env::split_paths(&search_path).map(|folder| folder.join(name));
        symlink(places.find(|place| place.exists()).unwrap(), programs.path().join(name)).unwrap();
    }
    let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts/test");
    let output = Command::new(script).env("PATH", programs.path()).output().unwrap();

    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert_eq!((output.status.code(), said.lines().count()), (Some(1), 1), "{said}");
    assert!(said.starts_with("cannot install ") && said.contains("prometheus"), "{said}");
}
