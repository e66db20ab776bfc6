//! The lab's validators as members of a committee that changes. The lab names them by number: a
//! founder by its index in genesis, and newcomers from there on.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Result;
use tidewater_node::{Custody, Network, NodeConfig, ValidatorKeys};
use tidewater_protocol::{
    Applicant, Configuration, Epoch, Epochs, Member, Timestamp, ValidatorIndex, WalletKey,
};

use crate::{Layout, files, network};

/// One epoch's committee.
pub(crate) struct Term {
    pub began_at: Timestamp,
    /// By index.
    pub members: Vec<u16>,
    pub quorum: usize,
}

/// Every epoch, from the first.
pub(crate) fn terms(epochs: &Epochs) -> Vec<Term> {
    let term =
        |began_at, it: &Configuration| Term { began_at, members: numbers(it), quorum: it.quorum() };
    let founders = epochs.committee(Epoch(0)).expect("the lab starts from genesis");
    let handovers = epochs.handovers_after(Epoch(0)).iter().map(|it| &it.statement);
    let later = handovers.map(|it| term(it.last.timestamp, &it.configuration));
    [term(Timestamp(0), founders.configuration())].into_iter().chain(later).collect()
}

pub(crate) fn number_of(member: &Member) -> u16 {
    tidewater_scenario::member_number(&member.name).expect("the lab named it")
}

pub(crate) fn numbers(configuration: &Configuration) -> Vec<u16> {
    configuration.validators.iter().map(number_of).collect()
}

/// Its public half is how the SDK knows a validator.
pub(crate) fn governance_key(layout: &Layout, number: u16) -> WalletKey {
    WalletKey::from_seed(&Network::governance_seed(&layout.secret("validators"), number.into()))
}

/// Makes the applications of the newcomers, whose keys any host can derive.
pub(crate) fn save_newcomers(layout: &Layout, entries: &[Member]) -> Result<()> {
    let network = network::genesis(layout)?.network();
    let apply = |entry: &Member| {
        let keys =
            ValidatorKeys::derive(&layout.secret("validators"), ValidatorIndex(number_of(entry)));
        Custody::applicant(&NodeConfig::default(), network, &keys, entry.clone())
    };
    let applicants = entries.iter().map(apply).collect::<Result<Vec<_>, _>>()?;
    files::write_json(&layout.folder.join("newcomers.json"), &applicants)
}

pub(crate) fn applicant(layout: &Layout, newcomer: u16) -> Result<Applicant> {
    let mut all: Vec<Applicant> = files::read_json(&layout.folder.join("newcomers.json"))?;
    Ok(all.swap_remove(usize::from(newcomer) - layout.validators()))
}

pub(crate) fn note_heirs(layout: &Layout, leavers: &[u16], newcomers: &[u16]) -> Result<()> {
    let mut heirs = heirs(layout)?;
    heirs.extend(leavers.iter().zip(newcomers));
    files::write_json(&heirs_file(layout), &heirs)
}

/// Each of these validators, or whoever has taken its place, in ascending order.
pub(crate) fn holders(layout: &Layout, named: &[u16]) -> Result<Vec<u16>> {
    let heirs = heirs(layout)?;
    let holder =
        |&first: &u16| std::iter::successors(Some(first), |it| heirs.get(it).copied()).last();
    let mut holders: Vec<u16> = named.iter().filter_map(holder).collect();
    holders.sort_unstable();
    holders.dedup();
    Ok(holders)
}

fn heirs(layout: &Layout) -> Result<BTreeMap<u16, u16>> {
    let path = heirs_file(layout);
    if path.exists() { files::read_json(&path) } else { Ok(BTreeMap::new()) }
}

fn heirs_file(layout: &Layout) -> PathBuf {
    layout.folder.join("heirs.json")
}
