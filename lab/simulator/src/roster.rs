//! Between the lab's numbers and one epoch's indices.
//!
//! Hosts, clients and faults name a validator by its number, which never changes. A validator's own
//! code names its peers by their index in the present committee. For a founder in the first epoch
//! the two are the same, and they have the same type.

use std::sync::Arc;

use tidewater_protocol::{Committee, Epoch, Member, Signature, Signer, ValidatorIndex};

/// One epoch's committee, and the number of each member.
#[derive(Clone)]
pub struct Roster {
    pub committee: Arc<Committee>,
    /// By index.
    pub numbers: Arc<[ValidatorIndex]>,
}

impl Roster {
    pub fn new(committee: Arc<Committee>) -> Self {
        let numbers = committee.configuration().validators.iter().map(number_of).collect();
        Self { committee, numbers }
    }

    pub fn epoch(&self) -> Epoch {
        self.committee.epoch()
    }

    pub fn has_member(&self, number: ValidatorIndex) -> bool {
        self.committee.contains(self.index(number))
    }

    /// A guest's index lies beyond the committee.
    pub fn index(&self, number: ValidatorIndex) -> ValidatorIndex {
        if self.numbers.get(number.as_usize()) == Some(&number) {
            return number;
        }
        let place = self.numbers.iter().position(|&it| it == number);
        place.map_or(number + self.numbers.len() as u16, |place| ValidatorIndex(place as u16))
    }

    /// The reverse of [`Self::index`].
    pub fn number(&self, index: ValidatorIndex) -> ValidatorIndex {
        self.numbers.get(index.as_usize()).copied().unwrap_or(index - self.numbers.len() as u16)
    }
}

/// It goes by the address, since a member that moves to a clean machine keeps its name.
pub fn number_of(member: &Member) -> ValidatorIndex {
    let host = member.peer_address.split_once('.').map(|(host, _)| host);
    ValidatorIndex(host.and_then(tidewater_scenario::member_number).expect("the testkit named it"))
}

/// The peer address of the machine with this number.
pub fn address_of(number: u16) -> String {
    format!("bank-{number}.invalid:7000")
}

/// A key, at the index that its member has now.
pub struct Seated(pub Arc<dyn Signer>, pub ValidatorIndex);

impl Signer for Seated {
    fn index(&self) -> ValidatorIndex {
        self.1
    }

    fn sign_message(&self, message: &[u8]) -> Signature {
        self.0.sign_message(message)
    }
}
