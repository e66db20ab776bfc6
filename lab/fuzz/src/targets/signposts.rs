//! The archive's lists of signposts, with any contents.
//!
//! A search ends, and never leads to before its start. Its caller checks the rest against the log.

use std::sync::{Arc, LazyLock};

use tidewater_history::{Archive, History, Signposts};
use tidewater_lab_disk::MemoryObjects;
use tidewater_protocol::{Currency, Position};
use tidewater_storage::Identity;

use crate::cluster::{Cluster, LOG_LENGTH, NETWORK};

const FOLDER: &str = "movements/";

static HISTORY: LazyLock<Arc<History>> =
    LazyLock::new(|| Cluster::run(&mut |_, _| None).members[1].replica.reader.history().clone());

/// Finds the lists in `objects`, and makes those that are missing or spoiled.
fn start(objects: &Arc<MemoryObjects>) -> Signposts {
    let identity = Identity { network: NETWORK.committee.network(), owner: 0 };
    let archive = Archive::new(objects.clone(), identity, [1; 32]);
    let signposts = Signposts::new(archive.into(), HISTORY.clone());
    while signposts.step().expect("the chunks are sound") {}
    signposts
}

pub fn examples() -> Vec<Vec<u8>> {
    let (objects, mut lists) = (Arc::default(), Vec::new());
    start(&objects);
    objects.tamper(FOLDER, |list| lists.push(list.clone()));
    lists
}

fn finds_any(signposts: &Signposts) -> bool {
    let searches = (0..4).flat_map(|wallet| [0, LOG_LENGTH.0 / 2].map(|it| (wallet, Position(it))));
    let found = searches.flat_map(|(wallet, first)| {
        let positions = signposts.search((NETWORK.wallet(wallet), Currency::USD), first).flatten();
        positions.inspect(move |&it| assert!(it >= first, "a search leads backwards"))
    });
    found.count() > 0
}

pub fn run(input: &[u8]) -> bool {
    let objects = Arc::default();
    let running = start(&objects);
    objects.tamper(FOLDER, |list| input.clone_into(list));
    let has_found = finds_any(&running);
    finds_any(&start(&objects));
    has_found
}
