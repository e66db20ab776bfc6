//! The operators' steps for when more than f have forgotten, with the commands' real output.

use crate::handovers::{amend, founders};
use crate::harness::{ALICE, BOB, Folder, eventually};
use crate::signers::wait_for;

fn settings(member: usize) -> String {
    format!("localnet/validator-{member}/node.toml")
}

#[test]
fn status_gives_the_hash_for_each_loss_while_the_network_stands_still() {
    let folder = Folder::new();
    drop(folder.localnet(4));
    for epoch in 1..=2 {
        let status = folder.run("governance status");
        status.assert_fails_with("too few validators answer");
        let mut words = status.errors.split(|letter: char| !letter.is_ascii_hexdigit());
        let hash = words.find(|word| word.len() == 64).expect("it withholds the hash");
        for member in 1..4 {
            let options = format!("--newest-handover {hash} --without validator-0");
            folder
                .run(&format!("--json accept-loss --config {} {options}", settings(member)))
                .json(0);
        }
        let _nodes = [1, 2, 3].map(|member| folder.node(&settings(member)));
        (1..4).for_each(|member| wait_for(&folder, &settings(member), "ready"));
        eventually("a new epoch has begun", || {
            let status = folder.run("--json governance status");
            status.code == 0 && status.json(0)["epoch"] == epoch
        });
        folder.run(&format!("--json send --from {ALICE} --to {BOB} --amount 1")).json(0);
        folder.run("--json audit --validator 1").json(0);
    }
}

#[test]
fn only_an_operator_who_asks_for_them_gets_the_handovers_of_a_lone_member() {
    let folder = Folder::new();
    let localnet = folder.localnet(4);
    amend(&folder, "change", "--remove validator-3", &founders());
    let present = folder.run("governance status").output;
    let mut words = present.split(|letter: char| !letter.is_ascii_hexdigit());
    let hash = words.find(|word| word.len() == 64).unwrap();
    drop(localnet);
    crate::feed::shell(&folder, "rm localnet/handovers-*");
    let _lone = folder.node(&settings(0));
    eventually("it gives the hash", || folder.run("governance status").errors.contains(hash));
    folder.run("status");
    crate::feed::shell(&folder, "! ls localnet/handovers-*");
    folder.run("governance status --handovers kept.json").assert_fails_with(hash);
    assert!(std::fs::read_to_string(folder.path("kept.json")).unwrap().contains("statement"));
}
