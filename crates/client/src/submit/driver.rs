//! The task that joins the [`Dispatcher`] to the clock and the links.

use std::sync::Arc;
use std::time::Instant;

use tidewater_protocol::{Epoch, Receipt, TransferId, Verified};
use tidewater_rpc::{Reason, Subject};
use tokio::sync::{mpsc, watch};
use tokio::time::MissedTickBehavior;

use crate::dispatch::{Dispatcher, Order, Outgoing, Slot, Start, TICK, rearrange};
use crate::submit::full_id::SentIds;
use crate::submit::link::{self, Answers, News, NewsSender};
use crate::transport::connection::Connection;
use crate::transport::roster::{Directory, Roster};
use crate::{Completion, Counters, Failure};

const QUEUED_MESSAGES: usize = 256;

/// Where one transfer's ending goes. Its place in the queue is reserved.
pub(crate) struct Waiter {
    pub tag: u64,
    pub completions: mpsc::Sender<Box<Completion>>,
    /// Where to note the id if it gets no receipt. A transfer of another network has none.
    pub sent_ids: Option<Arc<SentIds>>,
}

impl Waiter {
    pub fn complete(self, id: TransferId, result: Result<Verified<Receipt>, Failure>, at: Instant) {
        if let (Some(sent_ids), Err(_)) = (&self.sent_ids, &result) {
            sent_ids.add(id);
        }
        // This fails only if nobody listens any more.
        let _ = self.completions.try_send(Completion { tag: self.tag, id, result, at }.into());
    }
}

/// Orders come with the epoch whose slots they name.
pub(crate) type Orders = mpsc::Sender<(Epoch, Vec<Order<Waiter>>)>;

/// What the driver shows to the client.
pub(crate) struct Gauges {
    pub counters: watch::Receiver<Counters>,
    pub is_backed_up: watch::Receiver<bool>,
}

/// Starts the driver. It runs until nobody can submit and every transfer has ended.
pub(crate) fn start(directory: Arc<Directory>) -> (Orders, Gauges) {
    let (orders, order_queue) = mpsc::channel(QUEUED_MESSAGES);
    let (news, news_queue) = mpsc::channel(QUEUED_MESSAGES);
    let (counters, counter_view) = watch::channel(Counters::default());
    let (is_backed_up, pressure_view) = watch::channel(false);
    let roster = directory.roster();
    let (size, committee) = (roster.validators.len(), &roster.committee);
    let (max_faulty, parameters) = (committee.max_faulty(), committee.parameters());
    let dispatcher = Dispatcher::new(size, max_faulty, parameters, rand::random(), Instant::now());
    let links = vec![None; size];
    let driver = Driver { dispatcher, directory, roster, links, news, counters, is_backed_up };
    tokio::spawn(driver.run(order_queue, news_queue));
    (orders, Gauges { counters: counter_view, is_backed_up: pressure_view })
}

struct Driver {
    dispatcher: Dispatcher<Waiter>,
    directory: Arc<Directory>,
    /// The one whose slots the dispatcher uses.
    roster: Arc<Roster>,
    links: Vec<Option<mpsc::Sender<Outgoing>>>,
    news: NewsSender,
    counters: watch::Sender<Counters>,
    is_backed_up: watch::Sender<bool>,
}

impl Driver {
    async fn run(
        mut self,
        mut orders: mpsc::Receiver<(Epoch, Vec<Order<Waiter>>)>,
        mut news: mpsc::Receiver<(Arc<Connection>, News)>,
    ) {
        let mut ticks = tokio::time::interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut is_open = true;
        while is_open || !self.dispatcher.is_idle() {
            tokio::select! {
                batch = orders.recv(), if is_open => match batch {
                    Some((epoch, orders)) => self.submit(epoch, orders),
                    None => is_open = false,
                },
                Some(item) = news.recv() => self.hear(item),
                _ = ticks.tick(), if !self.dispatcher.is_idle() => {
                    self.directory.refresh_if_due();
                    self.keep_up();
                    // An answer that we have not looked at is not the validator's delay.
                    let unread = std::iter::from_fn(|| news.try_recv().ok());
                    unread.take(QUEUED_MESSAGES).for_each(|item| self.hear(item));
                    self.dispatcher.tick(Instant::now());
                }
            }
            self.flush();
        }
    }

    fn submit(&mut self, epoch: Epoch, orders: Vec<Order<Waiter>>) {
        self.keep_up();
        let now = Instant::now();
        for mut order in orders {
            if epoch != self.roster.committee.epoch() {
                order.start = Start::Prefer(None);
            }
            self.dispatcher.submit(order, now);
        }
    }

    /// Moves the dispatcher and the links to the newest epoch that anybody has learned of.
    fn keep_up(&mut self) {
        if !self.directory.has_ended(&self.roster) {
            return;
        }
        let old = std::mem::replace(&mut self.roster, self.directory.roster());
        let Roster { committee, validators, .. } = &*self.roster;
        let former: Vec<_> = validators.iter().map(|it| old.slot_on(&it.connection)).collect();
        rearrange(&mut self.links, &former, || None);
        let (max_faulty, parameters) = (committee.max_faulty(), committee.parameters());
        self.dispatcher.regroup(&former, max_faulty, parameters, Instant::now());
    }

    fn hear(&mut self, (connection, news): (Arc<Connection>, News)) {
        self.keep_up();
        let Some(slot) = self.roster.slot_on(&connection) else { return };
        let now = Instant::now();
        match news {
            News::Answers(answers) => self.take_answers(slot, answers, now),
            News::Checked(checked) => self.dispatcher.checked(slot, checked, now),
            News::Closed { lied } => {
                self.links[slot] = None;
                self.dispatcher.sends.retain(|outgoing| outgoing.slot != slot);
                if lied {
                    self.dispatcher.lied(slot, now);
                } else {
                    self.dispatcher.disconnected(slot, now);
                }
            }
        }
    }

    fn take_answers(&mut self, slot: Slot, answers: Answers, now: Instant) {
        for receipt in answers.receipts {
            let id = receipt.entry().id;
            let Some((waiter, other_callers)) = self.dispatcher.settled(slot, id, now) else {
                continue;
            };
            for caller in other_callers {
                caller.complete(id, Ok(receipt.clone()), answers.verified_at);
            }
            waiter.complete(id, Ok(receipt), answers.verified_at);
        }
        for (subject, refusal) in answers.refused {
            let Subject::Id(id) = subject else { continue };
            if refusal.reason == Reason::DeadlinePassed {
                self.directory.network.clock.hint(id.deadline());
            }
            if refusal.reason == Reason::DeadlineTooFar
                && let Some(wait) = self.directory.network.wait_for_lower_limit(id.deadline())
            {
                self.dispatcher.too_early(slot, id, now + wait, now);
            } else if answers.is_detour && !refusal.reason.is_about_timing() {
                self.dispatcher.refused_by_anybody(slot, id, now);
            } else {
                self.dispatcher.refused(slot, id, refusal, now);
            }
        }
        for id in answers.pending {
            self.dispatcher.dropped(slot, id, now);
        }
    }

    fn flush(&mut self) {
        self.counters.send_replace(self.dispatcher.counters);
        let is_backed_up = self.dispatcher.is_backed_up();
        self.is_backed_up
            .send_if_modified(|it| std::mem::replace(it, is_backed_up) != is_backed_up);
        for outgoing in self.dispatcher.sends.drain(..) {
            let slot = outgoing.slot;
            let link = self.links[slot].get_or_insert_with(|| {
                let connection = self.roster.validators[slot].connection.clone();
                link::open(connection, self.directory.clone(), self.news.clone())
            });
            // A full or closed link loses the attempt, as a silent validator would.
            let _ = link.try_send(outgoing);
        }
        for slot in self.dispatcher.health_checks.drain(..) {
            link::health_check(self.roster.validators[slot].connection.clone(), self.news.clone());
        }
        for (id, waiter, failure) in self.dispatcher.failures.drain(..) {
            waiter.complete(id, Err(failure), Instant::now());
        }
    }
}
