//! Which validators a client talks to in each epoch, and in what order (K4).

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::SystemTime;

use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use tidewater_protocol::{Committee, Epochs, Member, PublicKey, ValidatorIndex};
use tokio::runtime::Handle;
use tokio::time::timeout;

use crate::dispatch::Slot;
use crate::keys::passes::Passes;
use crate::reads::standing::Standing;
use crate::reads::waits::TURN;
use crate::transport::connection::{Address, Connection};
use crate::trust::dissent::{Dissent, Witness};
use crate::{ClientConfig, ConfigError, Endpoint, Network, Validator};

/// How many of a member's former URLs are tried. It may have corrected a mistake or two.
const FORMER_URLS: usize = 3;
/// How many seeds are asked at once after a handover. All clients of a process do that together,
/// and each call takes an open file.
const SEEDS_AT_ONCE: usize = 16;

/// One epoch's validators. There is at least one, and each is another member.
pub(crate) struct Roster {
    pub committee: Arc<Committee>,
    /// The most preferred first.
    pub validators: Vec<Arc<Validator>>,
    /// By validator index.
    slots: Vec<Option<Slot>>,
    dissent: Arc<Dissent>,
}

impl Roster {
    pub fn slot_of(&self, index: ValidatorIndex) -> Option<Slot> {
        *self.slots.get(index.as_usize())?
    }

    /// A connection lasts for as long as its member keeps its address, so it identifies an endpoint
    /// across epochs.
    pub fn slot_on(&self, connection: &Arc<Connection>) -> Option<Slot> {
        self.validators.iter().position(|it| Arc::ptr_eq(&it.connection, connection))
    }
}

/// Makes each epoch's roster from the client's configuration and the committee.
pub(crate) struct Directory {
    pub network: Arc<Network>,
    pub config: ClientConfig,
    pub passes: Arc<Passes>,
    /// These are never opened. A seed is seldom asked, so each time gets another connection.
    pub seeds: Vec<Arc<Connection>>,
    /// Orders the members that are not listed, differently for each client.
    shuffle: RandomState,
    newest: Mutex<Option<Arc<Roster>>>,
    /// The one on which the client was made. A roster may be asked for outside it.
    runtime: Handle,
}

impl Directory {
    pub fn new(network: Arc<Network>, config: ClientConfig) -> Result<Arc<Self>, ConfigError> {
        let mut given = Vec::new();
        for (place, endpoint) in config.endpoints.iter().enumerate() {
            if config.endpoints[..place].iter().any(|other| other.member == endpoint.member) {
                return Err(ConfigError::ListedTwice(endpoint.member));
            }
            given.extend(endpoint.url.as_deref().map(|url| address(&config, Some(endpoint), url)));
        }
        let seeds: Vec<_> = config.seeds.iter().map(|url| address(&config, None, url)).collect();
        for address in given.iter().chain(&seeds) {
            if let Some(why) = address.fault() {
                return Err(ConfigError::Address(address.url.clone(), why));
            }
        }
        let connect = |address| {
            Connection::new(network.clone(), Arc::default(), address, config.read_timeout)
        };
        let seeds = seeds.into_iter().map(connect).collect();
        let (shuffle, newest) = (RandomState::new(), Mutex::default());
        Ok(Arc::new(Self {
            network,
            config,
            passes: Arc::default(),
            seeds,
            shuffle,
            newest,
            runtime: Handle::current(),
        }))
    }

    /// The roster of the newest epoch that is known.
    pub fn roster(&self) -> Arc<Roster> {
        let mut newest = self.newest.lock();
        if let Some(roster) = newest.as_ref().filter(|it| !self.has_ended(it)) {
            return roster.clone();
        }
        let former = newest.as_ref().map_or(&[][..], |roster| &roster.validators);
        let own = newest.as_ref().map(|roster| roster.committee.epoch());
        let (epochs, outgoing) = self.network.seat_newest(own, SystemTime::now());
        if let Some(outgoing) = outgoing {
            self.compare_with(&outgoing, former);
        }
        let roster = Arc::new(self.make_roster(&epochs, former));
        newest.insert(roster).clone()
    }

    /// One liar's answer may have ended the outgoing epoch, and a forged committee would hide the
    /// true one for good. So its members and the seeds are asked once more, in the background (K6).
    fn compare_with(&self, outgoing: &Epochs, former: &[Arc<Validator>]) {
        let ask = |connection: Arc<Connection>, witness| async move {
            drop(connection.refresh(witness).await);
        };
        let roster = self.make_roster(outgoing, former);
        for member in &roster.validators {
            self.runtime.spawn(ask(member.connection.clone(), self.witness(&roster, member)));
        }
        let calls: Vec<_> =
            self.seeds.iter().map(|seed| ask(seed.another(), Witness::Chosen)).collect();
        // A call goes on after its turn.
        let turn = |call| async { drop(timeout(TURN, tokio::spawn(call)).await) };
        self.runtime.spawn(stream::iter(calls).for_each_concurrent(SEEDS_AT_ONCE, turn));
    }

    pub fn witness(&self, roster: &Roster, validator: &Validator) -> Witness {
        let is_chosen = |it: &Endpoint| it.member == validator.member && it.url.is_some();
        match self.config.endpoints.iter().any(is_chosen) {
            true => Witness::Chosen,
            false => Witness::Published(validator.member, roster.dissent.clone()),
        }
    }

    fn make_roster(&self, epochs: &Epochs, former: &[Arc<Validator>]) -> Roster {
        let committee = epochs.newest().clone();
        let place = |key: PublicKey| self.config.endpoints.iter().position(|it| it.member == key);
        let mut members: Vec<_> = (committee.members().zip(&committee.configuration().validators))
            .map(|(index, member)| (place(member.governance_key), index, member))
            .collect();
        if self.config.only_listed && members.iter().any(|(place, ..)| place.is_some()) {
            members.retain(|(place, ..)| place.is_some());
        }
        members.sort_by_key(|(place, _, member)| {
            (place.unwrap_or(usize::MAX), self.shuffle.hash_one(member.governance_key))
        });
        let (mut validators, mut slots) = (Vec::new(), vec![None; committee.size()]);
        for (place, index, member) in members {
            let endpoint = place.map(|place| &self.config.endpoints[place]);
            let address = match endpoint.and_then(|it| it.url.as_ref()) {
                Some(url) => address(&self.config, endpoint, url),
                None => Address {
                    former_urls: former_urls(member, &committee, epochs),
                    ..address(&self.config, endpoint, &member.client_url)
                },
            };
            let (member, voting_key) = (member.governance_key, member.public_key);
            let kept = former.iter().find(|it| it.member == member);
            let new_standing = || Standing::new(place == Some(0), address.token.is_some());
            let standing = kept.map_or_else(new_standing, |it| it.standing.clone());
            let connection = match kept.filter(|it| it.connection.address == address) {
                Some(validator) => validator.connection.clone(),
                None => Connection::new(
                    self.network.clone(),
                    self.passes.clone(),
                    address,
                    self.config.read_timeout,
                ),
            };
            slots[index.as_usize()] = Some(validators.len());
            validators.push(Arc::new(Validator {
                index,
                member,
                voting_key,
                connection,
                standing,
            }));
        }
        let dissent = Dissent::new(committee.epoch(), committee.one_honest().min(validators.len()));
        Roster { committee, validators, slots, dissent }
    }
}

fn address(config: &ClientConfig, endpoint: Option<&Endpoint>, url: &str) -> Address {
    let authority = endpoint.and_then(|it| it.authority.clone()).or(config.authority.clone());
    let token = endpoint.and_then(|it| it.token.clone());
    Address { url: url.into(), former_urls: Vec::new(), token, authority }
}

/// Newest first, those that it has published with its present key, and nobody has now. A URL from
/// before a change of keys may be a thief's.
fn former_urls(member: &Member, committee: &Committee, epochs: &Epochs) -> Vec<String> {
    let later = epochs.handovers_after(epochs.first().epoch()).iter().rev();
    let all = later.map(|it| &it.statement.configuration).chain([epochs.first().configuration()]);
    let entries = all.flat_map(|it| &it.validators).filter(|it| it.public_key == member.public_key);
    let present = &committee.configuration().validators;
    let mut urls = Vec::new();
    for url in entries.map(|it| &it.client_url) {
        let is_taken = present.iter().any(|it| it.client_url == *url);
        if urls.len() < FORMER_URLS && !is_taken && !urls.contains(url) {
            urls.push(url.clone());
        }
    }
    urls
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use std::time::Instant;

    use tidewater_testkit::TestNetwork;
    use tokio::io::copy_bidirectional;
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    /// Another client followed the first handover 61 s ago, so a founder's URL and a quorum of their
    /// keys may be a thief's. This one has been idle, and is the first to hear of the second.
    #[tokio::test]
    async fn k6_an_idle_client_asks_the_outgoing_members_and_not_its_own_retired_ones() {
        let keys = TestNetwork::new(4);
        let (mut listeners, mut endpoints) = (Vec::new(), Vec::new());
        for member in [0, 1] {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let url = format!("http://{}", listener.local_addr().unwrap());
            endpoints.push(Endpoint::new(keys.governance_key(member), url));
            listeners.push(listener);
        }
        let network = Network::of(keys.committee.clone());
        let config = ClientConfig { only_listed: true, ..ClientConfig::new(endpoints) };
        let idle = Directory::new(network.clone(), config).unwrap();
        let hand_over = |height, members: &[u16]| {
            let handover = keys.hand_over(&network.committee(), height, members, |_| {});
            network.extend(vec![handover]).unwrap();
        };
        idle.roster();
        hand_over(10, &[4, 1, 2, 3]);
        network.seat_newest(None, SystemTime::now() - Duration::from_secs(61));
        hand_over(20, &[4, 5, 2, 3]);
        idle.roster();

        let asked =
            |member: usize, secs| timeout(Duration::from_secs(secs), listeners[member].accept());
        assert!(asked(1, 30).await.is_ok(), "it has not asked the outgoing member");
        assert!(asked(0, 1).await.is_err(), "it has asked a retired one");
    }

    const PATIENCE: Duration = Duration::from_secs(60);

    /// A client with `count` seeds, which has just taken a handover, and where all those seeds are.
    async fn after_a_handover(count: usize) -> (Arc<Directory>, TcpListener) {
        let keys = TestNetwork::new(4);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let config = ClientConfig {
            only_listed: true,
            seeds: vec![format!("http://{}", listener.local_addr().unwrap()); count],
            read_timeout: 100 * PATIENCE,
            ..ClientConfig::new(vec![Endpoint::new(keys.governance_key(1), "http://127.0.0.1:1")])
        };
        let network = Network::of(keys.committee.clone());
        let directory = Directory::new(network.clone(), config).unwrap();
        directory.roster();
        let handover = keys.hand_over(&network.committee(), 10, &[4, 1, 2, 3], |_| {});
        network.extend(vec![handover]).unwrap();
        directory.roster();
        (directory, listener)
    }

    #[tokio::test]
    async fn k6_all_of_many_seeds_are_asked_but_not_all_at_once() {
        let began = Instant::now();
        let (_directory, seeds) = after_a_handover(100).await;
        let next = async || timeout(PATIENCE, seeds.accept()).await.expect("one is left out");
        let mut unanswered = Vec::new();
        for _ in 0..=SEEDS_AT_ONCE {
            unanswered.push(next().await.unwrap());
        }
        assert!(began.elapsed() >= Duration::from_secs(2), "it has too many connections");
        drop(unanswered);
        for _ in SEEDS_AT_ONCE + 1..100 {
            next().await.unwrap();
        }
    }

    /// Liars answer pings, and can keep a call going for minutes. These never end theirs.
    #[tokio::test]
    async fn k6_seeds_that_stall_keep_no_later_one_from_being_asked() {
        let (_directory, seeds) = after_a_handover(SEEDS_AT_ONCE + 1).await;
        let (calls, mut called) = tokio::sync::mpsc::channel(1);
        let stall = async move || {
            calls.send(()).await.unwrap();
            std::future::pending::<()>().await;
        };
        tokio::spawn(axum::serve(seeds, axum::Router::new().fallback(stall)).into_future());
        for _ in 0..=SEEDS_AT_ONCE {
            timeout(PATIENCE / 2, called.recv()).await.expect("one is left out");
        }
    }

    #[tokio::test]
    async fn no_connection_to_a_seed_is_kept_once_it_has_answered() {
        let (directory, seed) = after_a_handover(1).await;
        let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = server.local_addr().unwrap();
        tokio::spawn(axum::serve(server, axum::Router::new()).into_future());
        let relay_until_closed = async || {
            let (mut caller, _) = seed.accept().await.unwrap();
            let mut callee = TcpStream::connect(address).await.unwrap();
            let _ = copy_bidirectional(&mut caller, &mut callee).await;
        };
        timeout(PATIENCE, relay_until_closed()).await.expect("it is kept after a handover");
        let refresh = async { tokio::join!(directory.refresh(), relay_until_closed()) };
        timeout(PATIENCE, refresh).await.expect("it is kept after a refresh");
    }

    #[test]
    fn k6_a_clock_that_is_set_back_does_not_keep_a_retired_committee_asked() {
        let (keys, now) = (TestNetwork::new(4), SystemTime::now());
        let network = Network::of(keys.committee.clone());
        let (_, founders) = (network.seat_newest(None, now), Some(keys.committee.epoch()));
        network.extend(vec![keys.hand_over(&keys.committee, 10, &[4, 1, 2, 3], |_| {})]).unwrap();
        let asks =
            |secs| network.seat_newest(founders, now - Duration::from_secs(secs)).1.is_some();
        assert_eq!([0, 59, 61].map(asks), [true, true, false]);
    }

    #[test]
    fn k4_a_former_url_counts_only_under_the_same_key_and_if_nobody_else_has_it() {
        let keys = TestNetwork::new(4);
        let founders = &keys.committee.configuration().validators;
        let mut epochs = Epochs::new(keys.committee.clone());
        let handover = keys.hand_over(epochs.newest(), 1, &[0, 1, 2, 4], |handover| {
            let members = &mut handover.configuration.validators;
            members[0].client_url = "https://new-0.example".into();
            members[1].client_url = "https://new-1.example".into();
            members[2].client_url = founders[1].client_url.clone();
            members[3].client_url = "https://clean.example".into();
            members[3].governance_key = founders[3].governance_key;
        });
        epochs.extend(handover).unwrap();
        let committee = epochs.newest();
        let members = &committee.configuration().validators;
        let [first, second, _, rekeyed] =
            [0, 1, 2, 3].map(|index| former_urls(&members[index], committee, &epochs));
        assert_eq!(first, [founders[0].client_url.clone()]);
        assert!(second.is_empty() && rekeyed.is_empty());
    }
}
