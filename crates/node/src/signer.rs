//! The node's dealings with its signer: requests go out, and answers and news go to the core.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::sync_channel;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_protocol::{Epoch, EpochShare, Expired, Genesis, LinkKey, Share, Statement};
use tidewater_signer::{Link, Queue, Reply, Request, Status, Step};
use tidewater_validator::{Contact, Input, Unsigned};

use crate::identity::Seat;
use crate::mailboxes::Mailboxes;
use crate::metrics::Metrics;
use crate::recovery::accepted_loss::LateRecall;
use crate::recovery::unkept::Unkept;
use crate::{Custody, NodeError};

/// About what a signature takes on the signer's threads, which may share this machine.
const SIGNATURE_CPU: Duration = Duration::from_micros(300);

/// What is known of the signer.
#[derive(Clone)]
pub(crate) struct Standing {
    pub(crate) contact: Contact,
    /// Why it does not sign, unless it does.
    pub(crate) problem: Option<String>,
    /// The link keys for which it has a voting key. There are none while it does not answer.
    pub(crate) voters: Vec<LinkKey>,
    own_key: LinkKey,
    /// The epoch up to which it has been shown the handovers, on the present connection.
    shown: Option<Epoch>,
}

pub(crate) struct Signer {
    pub(crate) has_answered_the_start: bool,
    link: Link,
    standing: Arc<Mutex<Standing>>,
    unkept: Arc<Unkept>,
    mailboxes: Arc<Mailboxes>,
    metrics: Arc<Metrics>,
}

impl Signer {
    pub(crate) fn connect(
        custody: Custody,
        recall: Option<LateRecall>,
        seat: &Seat,
        data: &Path,
        mailboxes: &Arc<Mailboxes>,
        metrics: &Arc<Metrics>,
    ) -> Result<Self, NodeError> {
        let standing = Arc::new(Mutex::new(Standing {
            contact: Contact::Unheard,
            problem: None,
            voters: Vec::new(),
            own_key: seat.keys.link_key(),
            shown: None,
        }));
        let (known, core) = (standing.clone(), mailboxes.clone());
        let has_answered_the_start = recall.is_none();
        let (custody, recall) = (Arc::new(custody), Mutex::new(recall));
        let for_recall = custody.clone();
        let observe = move |news: Result<&Status, &io::Error>| {
            // H12: the core hears of no mark until it is known whether a loss was accepted.
            let mut recall = recall.lock();
            let confirmed =
                recall.as_ref().filter(|_| news.is_ok()).map(|it| it.confirms(&for_recall));
            let news = match &confirmed {
                Some(Ok(true)) => {
                    *recall = None;
                    news
                }
                Some(Ok(false)) => {
                    tracing::warn!("the signer knows of an accepted loss that the start did not");
                    return core.tell_core(Input::Restartable);
                }
                Some(Err(error)) => Err(error),
                None => news,
            };
            if let Some(contact) = known.lock().hear(news) {
                core.tell_core(Input::Signer(contact.into()));
            }
        };
        let link = Link::start(seat.caller.clone(), move || custody.locate(), observe);
        let (mailboxes, metrics) = (mailboxes.clone(), metrics.clone());
        let link = link.map_err(NodeError::System)?;
        Ok(Self {
            has_answered_the_start,
            link,
            standing,
            unkept: Arc::new(Unkept::open(data)),
            mailboxes,
            metrics,
        })
    }

    pub(crate) fn standing(&self) -> Standing {
        self.standing.lock().clone()
    }

    pub(crate) fn enter_epoch(&self, seat: &Seat) {
        self.standing.lock().own_key = seat.keys.link_key();
        self.link.set_caller(seat.caller.clone());
    }

    /// Carries out an [`Action::Sign`](tidewater_validator::Action::Sign).
    pub(crate) fn sign_for_core(&self, seat: &Seat, unsigned: Unsigned) {
        if let Unsigned::Landmark(commit) = unsigned {
            self.unkept.push(seat.committee.epoch(), commit);
            return self.offer_landmark(seat);
        }
        let (queue, kind) = match &unsigned {
            Unsigned::MarkEntry(..) => (Queue::Votes, "sign-vote"),
            Unsigned::Polls(_) => (Queue::Votes, "read-mark"),
            Unsigned::Bundle(_) => (Queue::Batches, "sign-batch"),
            _ => (Queue::Blocks, "sign-block"),
        };
        let request = match &unsigned {
            Unsigned::MarkEntry(entry, _) => Request::Enter(entry.clone()),
            Unsigned::Polls(_) => Request::Status,
            Unsigned::Final(vote) => Request::SignFinal(seat.committee.epoch(), *vote),
            other => Request::Sign(other.messages(&seat.committee)),
        };
        let (epoch, asked_at) = (seat.committee.epoch(), Instant::now());
        let (mailboxes, metrics) = (self.mailboxes.clone(), self.metrics.clone());
        self.link.ask((&seat.caller, queue), request, move |reply| {
            match (&reply, &unsigned) {
                (Some(_), _) => metrics.observe_work(kind, asked_at.elapsed()),
                (None, Unsigned::Polls(_)) => return,
                (None, _) => {}
            }
            let signatures = reply.map(Reply::into_signatures).unwrap_or_default();
            mailboxes.answer_core(epoch, Input::Signed(unsigned, signatures), None);
        });
    }

    /// Saves the commits that the signer has yet to keep, and tries it again (S15). It blocks.
    pub(crate) fn tend_landmarks(&self, seat: &Seat) {
        self.unkept.tend();
        self.offer_landmark(seat);
    }

    /// Sends the oldest of those, if that is due.
    fn offer_landmark(&self, seat: &Seat) {
        let is_present = self.standing.lock().contact.is_present();
        let next = is_present.then(|| self.unkept.next()).flatten();
        let (Some((epoch, commit)), unkept) = (next, self.unkept.clone()) else { return };
        self.link.ask((&seat.caller, Queue::Reads), Request::Keep(epoch, commit), move |reply| {
            unkept.on_answer(matches!(reply, Some(Reply::Kept(_))));
        });
    }

    /// Signs an answer to a reader. It blocks, and the reader pays for the signer's work.
    pub(crate) fn sign<S: Statement>(&self, seat: &Seat, statement: &S) -> Option<EpochShare> {
        tidewater_scheduler::charge_thread(SIGNATURE_CPU);
        let request = Request::Sign(vec![seat.committee.message(statement)]);
        let signature = self.ask(seat, Queue::Reads, request)?.into_signatures().pop()?;
        // S15: "expired" must not outlast the commit that it rests on.
        if S::KIND == Expired::KIND && !self.unkept.is_empty() {
            return None;
        }
        Some(EpochShare {
            epoch: seat.committee.epoch(),
            share: Share { signer: seat.me(), signature },
        })
    }

    /// Has the keys erased that handovers have retired, once those are `archived`. It blocks.
    pub(crate) fn erase_retired(&self, seat: &Seat, genesis: &Genesis, archived: Epoch) {
        // The former release may run again, and cannot read a file whose key is erased.
        if seat.committee.configuration().is_former() {
            return;
        }
        // Until then, a loss of all data folders would take the network back to the epoch before (A5).
        if archived < seat.committee.epoch() {
            return;
        }
        let (standing, epoch) = (self.standing(), Some(seat.committee.epoch()));
        // A chain that the mark does not vouch for may be forged.
        if !standing.contact.anchor().is_some_and(|it| it.is_in(&seat.epochs)) {
            return;
        }
        if standing.shown == epoch || !standing.voters.iter().any(|&key| seat.has_retired(key)) {
            return;
        }
        self.standing.lock().shown = epoch;
        let handovers = seat.epochs.handovers_after(Epoch(0)).iter();
        let later = handovers.map(|it| Step::Handover(Box::new((**it).clone())));
        let mut steps = [Step::Genesis(genesis.to_json())].into_iter().chain(later);
        if !steps.all(|step| self.ask(seat, Queue::Reads, Request::Follow(step)).is_some()) {
            self.standing.lock().shown = None;
        }
    }

    fn ask(&self, seat: &Seat, queue: Queue, request: Request) -> Option<Reply> {
        let (answer, answered) = sync_channel(1);
        self.link.ask((&seat.caller, queue), request, move |reply| _ = answer.send(reply));
        answered.recv().ok()?
    }
}

impl Standing {
    /// Returns what the core must be told, if anything.
    fn hear(&mut self, news: Result<&Status, &io::Error>) -> Option<Contact> {
        let (contact, problem) = match news {
            Ok(status) if status.voters.contains(&self.own_key) => {
                (Contact::Present(status.mark), None)
            }
            Ok(status) => {
                (Contact::Away(status.mark), Some("a handover has retired these keys".into()))
            }
            Err(error) => {
                self.shown = None;
                let is_own_doing = error.kind() == io::ErrorKind::Interrupted;
                let contact = self.contact.mark().map_or(Contact::Unheard, |&it| Contact::Away(it));
                (contact, (!is_own_doing).then(|| error.to_string()))
            }
        };
        match (&self.problem, &problem) {
            (None, Some(problem)) => {
                tracing::warn!(problem, "the signer is away, so this validator does not vote")
            }
            (Some(_), None) if contact.is_present() => tracing::info!("the signer is back"),
            _ => {}
        }
        if contact.loss().is_some() && contact.loss() != self.contact.loss() {
            tracing::warn!(
                "the mark is lost; this validator votes once a quorum of the others has gone on without it"
            );
        }
        self.voters.clear();
        self.voters.extend(news.iter().flat_map(|status| &status.voters));
        self.problem = problem;
        (std::mem::replace(&mut self.contact, contact) != contact).then_some(contact)
    }
}
