//! Which wallets share their references. A copy may lack some of them, and must read those too.
//!
//! A *link* is a [marker](crate::marker) that names other wallets. Before a copy pays, it sees that links lead
//! from each of its wallets to all the others. So a survey that follows them has what that copy has paid,
//! or else is older than its links, and the group key's claims cover the rest.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::Instant;

use base64::prelude::{BASE64_URL_SAFE, Engine};
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use sqlx::query;
use tidewater_client::{Client, Need, OutboxError, ReadError};
use tidewater_protocol::{Digest, PublicKey, Reference, Timestamp, Transfer, TransferId, WalletId};
use tokio::sync::Mutex;

use crate::Payer;
use crate::database::{InTime, bytes_in};
use crate::marker::MAX_AT_ONCE;
use crate::orders::{Orders, failure};
use crate::payer::Failure;

/// How a link's reference begins. The rest is a hash of what it says.
const PREFIX: &str = "group:+";
/// The addresses that fit in a memo beside the group key's.
const WALLETS_PER_LINK: usize = 60;

#[derive(PartialEq, Eq, Hash)]
struct Link {
    from: WalletId,
    group_key: PublicKey,
    to: Vec<WalletId>,
}

impl Link {
    /// A stranger may have chosen the memo of a payment that has another party.
    fn in_marker(marker: &Transfer) -> Option<Self> {
        let (from, memo) = (marker.sender(), str::from_utf8(marker.memo()).ok()?);
        let words: Vec<_> = memo.split(' ').map(|it| it.parse().ok()).collect::<Option<_>>()?;
        let (&group_key, to) = words.split_first()?;
        let action = marker.action().ok()?;
        let legs = action.terms().map_or_else(|| action.legs(), |it| it.legs.clone());
        let is_to_itself = legs.iter().all(|leg| [leg.from, leg.to] == [from; 2]);
        is_to_itself.then(|| Self { from, group_key, to: to.into() })
    }
}

/// The links that one survey has found.
#[derive(Default)]
pub(crate) struct Links(Vec<Arc<Link>>);

impl Links {
    /// As after an accepted loss.
    pub fn lacks_any_of(&self, earlier: &Self) -> bool {
        let all = HashSet::<_>::from_iter(&self.0);
        earlier.0.iter().any(|it| !all.contains(it))
    }

    /// Only those under this group key, if one is given.
    pub fn graph(&self, group_key: Option<PublicKey>) -> Graph {
        let links = self.0.iter().filter(|link| group_key.is_none_or(|it| it == link.group_key));
        Graph::of(links.flat_map(|link| link.to.iter().map(|&to| (link.from, to))))
    }
}

/// For each wallet, those that it names.
pub(crate) struct Graph(BTreeMap<WalletId, Vec<WalletId>>);

impl Graph {
    fn of(edges: impl Iterator<Item = (WalletId, WalletId)>) -> Self {
        let mut named = BTreeMap::<_, Vec<_>>::new();
        edges.for_each(|(from, to)| named.entry(from).or_default().push(to));
        Self(named)
    }

    fn reversed(&self) -> Self {
        Self::of(self.0.iter().flat_map(|(&from, all)| all.iter().map(move |&to| (to, from))))
    }

    /// These wallets, and all to which they lead.
    pub fn reach(&self, wallets: &[WalletId]) -> BTreeSet<WalletId> {
        let (mut reached, mut open) = (BTreeSet::new(), wallets.to_vec());
        while let Some(wallet) = open.pop() {
            if reached.insert(wallet) {
                open.extend(self.0.get(&wallet).into_iter().flatten());
            }
        }
        reached
    }
}

pub(crate) struct LinkReader {
    client: Client,
    /// If the wallets have left their other groups, only links under this key count.
    pub group_key: Option<PublicKey>,
    fetched: Mutex<HashMap<TransferId, Option<Arc<Link>>>>,
}

impl LinkReader {
    pub fn new(client: Client, group_key: Option<PublicKey>) -> Self {
        Self { client, group_key, fetched: Mutex::default() }
    }

    /// Those among the stored debits.
    pub async fn read(&self, orders: &Orders) -> Result<Links, OutboxError> {
        let select = query(
            "SELECT id FROM other_debits WHERE reference BETWEEN $1 AND $2 GROUP BY reference",
        )
        .bind(PREFIX.as_bytes().to_vec())
        .bind([PREFIX.as_bytes(), &[0xff]].concat())
        .try_map(|row| bytes_in(&row, 0).map(TransferId));
        let ids = select.fetch_all(&orders.store.readers).in_time().await.map_err(failure)?;
        let mut fetched = self.fetched.lock().await;
        let new = Vec::from_iter(ids.iter().copied().filter(|it| !fetched.contains_key(it)));
        let found = stream::iter(new).map(|id| self.client.find_transfer(id).boxed());
        let mut found = found.buffer_unordered(MAX_AT_ONCE);
        while let Some(answer) = found.try_next().await? {
            let Ok((marker, _)) = answer else {
                // The members have accepted a loss.
                orders.forget_all().await?;
                return Err(ReadError::Unconfirmed.into());
            };
            fetched.insert(marker.id(), Link::in_marker(&marker).map(Arc::new));
        }
        Ok(Links(ids.iter().filter_map(|id| fetched[id].clone()).collect()))
    }
}

impl Payer {
    /// Makes the links that are missing: one wallet names all, and all name that one. Gives the wallets
    /// that could make none, such as those without an account.
    pub(crate) async fn link_wallets(
        self: &Arc<Self>,
        group_key: PublicKey,
    ) -> Result<BTreeSet<WalletId>, Failure> {
        let graph = self.surveyor.links(Need::Until(Timestamp(0))).await?.graph(Some(group_key));
        let all_but = |reached: BTreeSet<_>| {
            Vec::from_iter(self.wallets.keys().copied().filter(|it| !reached.contains(it)))
        };
        let (mut hubs, mut unlinked) = (all_but(BTreeSet::new()), BTreeSet::new());
        hubs.sort_by_key(|it| Reverse(graph.0.get(it).map(Vec::len)));
        for hub in hubs {
            let (unnamed, others) =
                (all_but(graph.reach(&[hub])), all_but(graph.reversed().reach(&[hub])));
            if unnamed.is_empty() && others.is_empty() {
                break;
            }
            if !self.link(hub, group_key, unnamed).await? {
                unlinked.insert(hub);
                continue;
            }
            let link = |it| self.link(it, group_key, vec![hub]).map(move |made| (it, made)).boxed();
            let mut linking = stream::iter(others).map(link).buffer_unordered(MAX_AT_ONCE);
            while let Some((wallet, is_made)) = linking.next().await {
                unlinked.extend((!is_made?).then_some(wallet));
            }
            self.surveyor.links(Need::After(Instant::now())).await?;
            break;
        }
        Ok(unlinked)
    }

    /// Says whether `from` can make markers.
    async fn link(
        self: &Arc<Self>,
        from: WalletId,
        group_key: PublicKey,
        to: Vec<WalletId>,
    ) -> Result<bool, Failure> {
        for part in to.chunks(WALLETS_PER_LINK) {
            let memo = Vec::from_iter([group_key].iter().chain(part).map(WalletId::to_string));
            let memo = memo.join(" ");
            let hash =
                BASE64_URL_SAFE.encode(Digest::sha256(format!("{from} {memo}").as_bytes()).0);
            let reference = Reference::from_text(&format!("{PREFIX}{hash}")[..16]);
            if !self
                .try_to_mark(from, reference.expect("it is plain text"), async { Ok(memo) })
                .await?
            {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_link_fits_in_a_memo() {
        let word_bytes = WalletId([7; 32]).to_string().len() + 1;
        assert!((WALLETS_PER_LINK + 1) * word_bytes <= Transfer::MAX_MEMO_BYTES);
    }
}
