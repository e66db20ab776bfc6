//! D1 and C9: the room of transfers whose refusal waits for a poll.

use tidewater_testkit::{START, START_UPTIME, TestNetwork};

use super::*;

/// Admission with room for one transfer. Each client has the connection of its own number.
struct Door {
    admission: Admission<u64>,
    network: TestNetwork,
    serial: u64,
}

#[derive(Debug, PartialEq)]
enum Fate {
    Taken(u64),
    Refused(u64, Reason),
}

impl Door {
    fn new(limits: Limits) -> Self {
        let mut admission = Admission::new(limits);
        let (retry_after, horizon) = Default::default();
        admission.on_room(
            Room { free_bytes: 1, reserve_bytes: 0, retry_after, horizon, needed_at: Uptime(0) },
            None,
        );
        Self { admission, network: TestNetwork::new(1), serial: 0 }
    }

    fn offer(&mut self, client: u64, screening: Screening) -> Vec<Fate> {
        self.serial += 1;
        let transfer = self.network.transfer(0, 1, self.serial);
        self.admission.submit(
            START.into(),
            ClientId(client),
            client,
            vec![(transfer.id(), transfer)],
        );
        self.work(screening)
    }

    fn end_poll(&mut self, screening: Screening) -> Vec<Fate> {
        self.admission.on_current(Uptime::NEVER, Epoch(0));
        self.work(screening)
    }

    /// The ledger says `screening` of everything, and the validator gives no verdict.
    fn work(&mut self, screening: Screening) -> Vec<Fate> {
        let mut fates = Vec::new();
        while !self.admission.actions.is_empty() {
            match self.admission.actions.remove(0) {
                Action::CallWorker(_) => {
                    let check = self.admission.next_check(START.into());
                    self.admission
                        .on_checked(START_UPTIME, check.run(&self.network.committee, START));
                }
                Action::Screen(screen) => {
                    let screenings = vec![screening; screen.transfers.len()];
                    self.admission.on_screened(START.into(), Screened { screen, screenings });
                }
                Action::Submit { client, .. } => fates.push(Fate::Taken(client.0)),
                Action::Answer(client, Answer::Refused(_, it)) => {
                    fates.push(Fate::Refused(client, it.reason));
                }
                _ => {}
            }
        }
        fates
    }
}

#[test]
fn d1_a_refusal_that_waits_for_its_poll_keeps_only_its_own_client_out() {
    for doubt in [Screening::WouldBeRejected, Screening::NoWallet, Screening::WrongKey] {
        let mut door = Door::new(Limits::default());
        assert_eq!(door.offer(1, doubt), []);
        assert_eq!(door.offer(1, Screening::New), [Fate::Refused(1, Reason::Busy)]);
        assert_eq!(door.offer(2, Screening::New), [Fate::Taken(2)]);
    }
}

#[test]
fn d1_what_the_poll_clears_needs_room_again() {
    let mut door = Door::new(Limits::default());
    (1..=2).for_each(|client| assert_eq!(door.offer(client, Screening::NoWallet), []));
    assert_eq!(door.end_poll(Screening::New), [Fate::Taken(1), Fate::Refused(2, Reason::Busy)]);
}

#[test]
fn d1_waiting_refusals_are_bounded_by_memory_and_give_all_of_it_back() {
    let mut door = Door::new(Limits { queue_bytes: 2, ..Limits::default() });
    assert_eq!(door.offer(1, Screening::WrongKey), []);
    assert_eq!(door.offer(2, Screening::WrongKey), [Fate::Refused(2, Reason::Busy)]);
    assert_eq!(door.end_poll(Screening::WrongKey), [Fate::Refused(1, Reason::WrongKey)]);

    assert_eq!(door.offer(1, Screening::WrongKey), []);
    door.admission.on_behind();
    assert_eq!(door.offer(1, Screening::New), [Fate::Refused(1, Reason::Behind), Fate::Taken(1)]);
}
