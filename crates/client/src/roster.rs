//! Which validators a client talks to in each epoch, and in what order (K4).

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_protocol::{Committee, PublicKey, ValidatorIndex};

use crate::connection::{Address, Connection};
use crate::dispatch::Slot;
use crate::{ClientConfig, ConfigError, Endpoint, Network, Validator};

/// One epoch's validators. There is at least one, and each is another member.
pub(crate) struct Roster {
    pub committee: Arc<Committee>,
    /// The most preferred first.
    pub validators: Vec<Arc<Validator>>,
    /// By validator index.
    slots: Vec<Option<Slot>>,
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
    pub seeds: Vec<Arc<Connection>>,
    /// The member that last gave a long read first.
    pub last_winner: Mutex<Option<PublicKey>>,
    /// Orders the members that are not listed, differently for each client.
    shuffle: RandomState,
    newest: Mutex<Option<Arc<Roster>>>,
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
        let connect = |address| Connection::new(network.clone(), address, config.read_timeout);
        let seeds = seeds.into_iter().map(connect).collect();
        let (shuffle, newest) = (RandomState::new(), Mutex::default());
        Ok(Arc::new(Self {
            network,
            config,
            seeds,
            last_winner: Mutex::default(),
            shuffle,
            newest,
        }))
    }

    /// The roster of the newest epoch that is known.
    pub fn roster(&self) -> Arc<Roster> {
        let mut newest = self.newest.lock();
        let committee = self.network.committee();
        if let Some(roster) = newest.as_ref().filter(|it| it.committee.epoch() == committee.epoch())
        {
            return roster.clone();
        }
        let former = newest.as_ref().map_or(&[][..], |roster| &roster.validators);
        let roster = Arc::new(self.make_roster(committee, former));
        newest.insert(roster).clone()
    }

    fn make_roster(&self, committee: Arc<Committee>, former: &[Arc<Validator>]) -> Roster {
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
            let url = endpoint.and_then(|it| it.url.as_ref()).unwrap_or(&member.client_url);
            let (member, address) = (member.governance_key, address(&self.config, endpoint, url));
            let kept = former.iter().find(|it| it.member == member);
            let connection = match kept.filter(|it| it.connection.address == address) {
                Some(validator) => validator.connection.clone(),
                None => Connection::new(self.network.clone(), address, self.config.read_timeout),
            };
            slots[index.as_usize()] = Some(validators.len());
            validators.push(Arc::new(Validator { index, member, connection }));
        }
        Roster { committee, validators, slots }
    }
}

fn address(config: &ClientConfig, endpoint: Option<&Endpoint>, url: &str) -> Address {
    let authority = endpoint.and_then(|it| it.authority.clone()).or(config.authority.clone());
    Address { url: url.into(), token: endpoint.and_then(|it| it.token.clone()), authority }
}
