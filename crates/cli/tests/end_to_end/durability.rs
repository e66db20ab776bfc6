//! A file outlives a power loss only if the folders that lead to it were synced too.

#![cfg(target_os = "linux")]

use std::process::{Command, Stdio};

use crate::harness::{ALICE, BOB, Folder, Process, eventually};

/// A library that notes each file and folder that a program syncs. Rust needs `cc` to link anyway.
const TRACER: &str = r#"
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) {
    char link[40], path[4096] = {0};
    sprintf(link, "/proc/self/fd/%d", fd);
    FILE *trace = fopen("synced", "a");
    if (readlink(link, path, sizeof path - 1) > 0) fprintf(trace, "%s\n", path);
    fclose(trace);
    return syscall(SYS_fsync, fd);
}
"#;

fn traced(folder: &Folder, arguments: &str) -> Process {
    folder.write("tracer.c", TRACER);
    folder.write("synced", "");
    let mut compiler = Command::new("cc");
    compiler.current_dir(folder.path("")).args(["-shared", "-fPIC", "tracer.c", "-o", "tracer.so"]);
    assert!(compiler.status().unwrap().success());
    let mut command = folder.command(arguments);
    command.env("LD_PRELOAD", folder.path("tracer.so")).env("RUST_LOG", "warn");
    Process(command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap())
}

/// Whether `name` was synced, and not before `earlier` was.
fn is_synced_after(folder: &Folder, earlier: &str, name: &str) -> bool {
    let trace = folder.read("synced");
    trace.lines().skip_while(|line| !line.ends_with(earlier)).any(|line| line.ends_with(name))
}

#[test]
fn w1_every_start_syncs_the_names_of_its_data_folder_and_its_archive() {
    let folder = Folder::new();
    drop(folder.localnet(1));
    eventually("its ports are free", || folder.run("status").code != 0);
    let path = "localnet/validator-0/node.toml";
    let settings = folder.read(path).replace(r#"data = "data""#, r#"data = "fast/disk/data""#);
    folder.write(path, settings.replace(r#"= "archive""#, r#"= "slow/disk/archive""#));
    // As an operator would make them, or a start that was killed before it could sync.
    for made in ["fast/disk/data", "slow/disk/archive"] {
        std::fs::create_dir_all(folder.path("localnet/validator-0").join(made)).unwrap();
    }
    let _node = traced(&folder, &format!("node --exit-with-stdin --config {path}"));
    for above in ["/fast", "/fast/disk", "/slow", "/slow/disk", "/disk/archive"] {
        eventually(above, || is_synced_after(&folder, "", above));
    }
}

#[test]
fn the_name_of_a_new_key_file_is_synced() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let keys = "--keys localnet/validator-0/validator.key --new-keys localnet/validator-0/next.key";
    let arguments = format!("governance change-keys --member validator-0 {keys} --out change.json");
    assert!(traced(&folder, &arguments).0.wait().unwrap().success());
    assert!(is_synced_after(&folder, "/next.key", "/validator-0"));
}

/// The second run finds the key, which a first that was killed may not have synced.
#[test]
fn the_folders_above_a_wallets_key_and_an_outbox_are_synced() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let run = |arguments: &str| assert!(traced(&folder, arguments).0.wait().unwrap().success());
    for _ in 0..2 {
        run(&format!("wallet open keys/new/dave.key --from {ALICE} --amount 5"));
        for above in ["/keys/new", "/keys"] {
            assert!(is_synced_after(&folder, "/dave.key", above), "{above}");
        }
    }
    // A rejection is all that an outbox must not lose.
    let send =
        format!("send --from {ALICE} --to {BOB} --amount 9000000 --reference 1 --outbox bank/out");
    assert_eq!(traced(&folder, &send).0.wait().unwrap().code(), Some(3));
    for above in ["/out/books", "/bank/out", "/bank"] {
        assert!(is_synced_after(&folder, ".told", above), "{above}");
    }
}

#[test]
fn an_archive_is_replaced_only_while_its_validator_is_stopped() {
    let folder = Folder::new();
    let localnet = folder.localnet(1);
    let marker = folder.path("localnet/validator-0/archive/tidewater-archive");
    let replace = || folder.run("replace-archive --config localnet/validator-0/node.toml");
    replace().assert_fails_with("another process is using");
    drop(localnet);
    eventually("the validator has stopped", || replace().code == 0);
    std::fs::remove_dir_all(marker.parent().unwrap()).unwrap();
    assert!(replace().code == 0 && marker.exists());
}
