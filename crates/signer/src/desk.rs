//! The signer's work: check, sync, and only then sign.

use std::io;
use std::path::Path;

use parking_lot::{Mutex, RwLock};
use tidewater_ordering::Past;
use tidewater_protocol::{Commit, LinkKey, NetworkId, Statement, ValidatorIndex, ValidatorKey};

use crate::files::named_network;
use crate::landmarks::LandmarkFolder;
use crate::retirement::Retirements;
use crate::wire::binds_nothing;
use crate::{Keys, Marks, Reply, Request, Status, Step};

/// A signer without its connections.
pub struct Desk {
    pub(crate) keys: RwLock<Keys>,
    /// Held from a check until its sync.
    pub(crate) marks: Mutex<Marks>,
    /// No vote waits for this lock.
    landmarks: Mutex<LandmarkFolder>,
    retirements: Retirements,
    /// The only network to serve, if its operator has named one. Otherwise no key is erased.
    pub(crate) network: Option<NetworkId>,
}

impl Desk {
    /// A signer with these keys and their marks.
    pub fn new(keys: Keys, marks: Marks) -> Self {
        Self {
            keys: keys.into(),
            landmarks: marks.landmarks.clone().into(),
            marks: marks.into(),
            retirements: Retirements::default(),
            network: None,
        }
    }

    /// The signer of a folder. If that runs already, the error is [`io::ErrorKind::ResourceBusy`].
    pub fn open(folder: &Path) -> io::Result<Self> {
        let marks = Marks::open(folder, &Keys::read(folder)?)?;
        // Only now can no other signer be changing the keys.
        Ok(Self { network: named_network(folder)?, ..Self::new(Keys::read(folder)?, marks) })
    }

    /// Answers requests in their order, with one sync for each run of those that concern the mark.
    pub fn answer(
        &self,
        caller: LinkKey,
        network: NetworkId,
        requests: &[Request],
    ) -> io::Result<Vec<Reply>> {
        if self.network.is_some_and(|own| own != network) {
            return Err(io::Error::other("the genesis.json in its folder is of another network"));
        }
        let mut replies = Vec::new();
        for run in requests.chunk_by(|one, next| one.is_for_mark() && next.is_for_mark()) {
            let key = self.keys.read().voting_key(caller);
            match (&run[0], key) {
                (Request::Status | Request::Enter(_), key) => {
                    replies.extend(self.enter(caller, key, network, run)?);
                }
                (Request::Sign(messages), key) => replies.push(sign(key, network, messages)),
                (Request::SignFinal(epoch, vote), key) => {
                    let past = self.marks.lock().get(network).past_in(*epoch);
                    let key = key.filter(|_| matches!(past, Past::Accepted(_)));
                    let message = vote.message(network, *epoch);
                    let own =
                        key.map(|it| it.into_signer(ValidatorIndex(0)).sign_message(&message));
                    replies.push(Reply::Signatures(Vec::from_iter(own)));
                }
                (Request::Follow(step), key) => {
                    // A retired link key may have leaked, with enough others to forge a chain.
                    if key.is_some() {
                        self.follow(step);
                    }
                    replies.push(Reply::Signatures(Vec::new()));
                }
                (Request::LeftOut, _) => {
                    let read = self.marks.lock().left_out(network).inspect_err(|error| {
                        tracing::warn!(%error, "cannot tell which loss was accepted");
                    });
                    replies.push(read.map_or(Reply::DamagedLeftOut, Reply::LeftOut));
                }
                (Request::Keep(epoch, commit), key) => {
                    let record = (network, *epoch, Commit::clone(commit));
                    // A failure would close the connection, and cost votes.
                    replies.push(match key.map(|_| self.landmarks.lock().keep(&record)) {
                        Some(Err(error)) => {
                            tracing::error!(%error, "cannot keep a commit");
                            Reply::Signatures(Vec::new())
                        }
                        _ => Reply::Kept(Vec::new()),
                    });
                }
                (Request::Kept(epoch, first), _) => {
                    let page = self.landmarks.lock().page(network, *epoch, *first);
                    let page = page.inspect_err(|error| tracing::warn!(%error, "no commits"));
                    replies.push(Reply::Kept(page.unwrap_or_default()));
                }
                (_, None) => return Err(io::Error::other("a handover has retired these keys")),
                (Request::Prove(message), Some(key)) => {
                    replies.push(Reply::Proof(key.public_key(), key.prove_possession(message)));
                }
                (change, key) => {
                    self.change(network, change)?;
                    replies.extend(self.enter(caller, key, network, &[Request::Status])?);
                }
            }
        }
        Ok(replies)
    }

    /// S10.
    fn enter(
        &self,
        caller: LinkKey,
        key: Option<ValidatorKey>,
        network: NetworkId,
        requests: &[Request],
    ) -> io::Result<Vec<Reply>> {
        let voters = self.keys.read().voters();
        let mut marks = self.marks.lock();
        let (mut allowed, mut pledges) = (Vec::new(), Vec::new());
        for request in requests {
            let mut message = None;
            if let (Request::Enter(entry), Some(_)) = (request, &key) {
                match marks.get_for(caller, network).after(entry) {
                    Ok(guests) if guests.epoch > guests.anchor.epoch && voters.len() > 1 => {
                        marks.clear(caller, network, guests);
                    }
                    Ok(raised) => {
                        marks.set(network, raised)?;
                        pledges.extend(entry.pledge.map(|it| (entry.epoch, it)));
                        message = entry.pledge.map(|pledge| pledge.message(network, entry.epoch));
                    }
                    Err(reason) => tracing::warn!(%reason, "refused to sign"),
                }
            }
            allowed.push((marks.get_for(caller, network), message));
        }
        marks.sync()?;
        for (epoch, pledge) in pledges {
            marks.on_pledge(network, epoch, pledge);
        }
        drop(marks);
        let key = key.map(|it| it.into_signer(ValidatorIndex(0)));
        let reply = |(mark, message): (_, Option<Vec<u8>>)| {
            let signature = key.as_ref().zip(message).map(|(key, it)| key.sign_message(&it));
            Reply::Status(Status { mark, voters: voters.clone() }.into(), signature)
        };
        Ok(allowed.into_iter().map(reply).collect())
    }

    /// A failure would close the connection, and cost the votes of the next key.
    fn follow(&self, step: &Step) {
        let retired = match self.retirements.follow(step, self.network) {
            Ok(retired) => retired,
            Err(reason) => return tracing::error!(%reason, "the signer refuses to erase a key"),
        };
        let mut keys = self.keys.write();
        if !keys.voters().iter().any(|it| retired.contains(it)) {
            return;
        }
        match keys.erase(&retired) {
            Ok(()) => tracing::info!("erased a retired voting key"),
            Err(error) => {
                tracing::error!(%error, "cannot erase a retired voting key; mend that, and restart");
            }
        }
    }

    fn change(&self, network: NetworkId, request: &Request) -> io::Result<()> {
        match request {
            Request::AddKey(validator) => {
                self.keys.write().add(*validator, Some(rand::random()))?
            }
            Request::AcceptLoss(loss, anchor) => {
                self.marks.lock().accept_loss(network, *loss, *anchor)?
            }
            Request::LeaveOut(left_out) => self.marks.lock().leave_out(network, left_out)?,
            _ => unreachable!("it changes nothing"),
        }
        tracing::info!(?request, "the validator has asked for a change");
        Ok(())
    }
}

fn sign(key: Option<ValidatorKey>, network: NetworkId, messages: &[Vec<u8>]) -> Reply {
    let key = key.filter(|_| messages.iter().all(|message| binds_nothing(message, network)));
    let Some(key) = key else { return Reply::Signatures(Vec::new()) };
    let key = key.into_signer(ValidatorIndex(0));
    Reply::Signatures(messages.iter().map(|message| key.sign_message(message)).collect())
}
