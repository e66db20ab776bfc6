//! Where a process meets its clients: the node's own admission control, and the liar's answers.

use tidewater_admission::{Action, Admission, Checked, SWEEP_INTERVAL};
use tidewater_adversary::{ClientLies, Kit, Plot};
use tidewater_protocol::{
    BlockResults, CertifiedResults, Committee, Epoch, Now, Timestamp, Uptime, Verified,
};
use tidewater_replica::Reader;
use tidewater_rpc::Reason;
use tidewater_validator::{Input, Refusal, Room};

use crate::event::{Answer, Caller, HostId, Request, Task};
use crate::surroundings::Surroundings;

pub struct Door {
    host: HostId,
    pub lies: ClientLies,
    admission: Admission<Caller>,
    swept_at: Uptime,
}

impl Door {
    pub(super) fn new(host: HostId, kit: &Kit, plot: Plot, world: &Surroundings<'_>) -> Self {
        let mut limits = world.scenario.admission;
        if world.scenario.hardware.cores.is_some() {
            // Each transfer takes the time of all that it stands for, and a check cannot be interrupted.
            limits.group_transfers =
                limits.group_transfers.div_ceil(world.scenario.weight as usize);
        }
        let admission = Admission::new(limits);
        Self { host, lies: ClientLies::new(kit.clone(), plot), admission, swept_at: Uptime(0) }
    }

    pub(super) fn waiting(&self) -> usize {
        self.admission.waiting()
    }

    pub(super) fn enter_epoch(&mut self, kit: &Kit) {
        if !kit.committee.contains(kit.signer.index()) {
            self.admission.leave_committee();
        }
        self.lies.enter_epoch(kit.clone());
    }

    /// Answers a request without reading it if its client has no room, and says whether it did.
    pub(super) fn refuses_unread(
        &mut self,
        now: Now,
        request: &Request,
        world: &mut Surroundings<'_>,
    ) -> bool {
        let Some(refusal) = self.admission.refusal(now.uptime, request.client) else {
            return false;
        };
        let answer = tidewater_rpc::Answer::refused(request.transfer.id(), refusal);
        self.pass_on(request.caller, answer, world);
        true
    }

    pub(super) fn submit(&mut self, now: Now, request: Request, world: &mut Surroundings<'_>) {
        let Request { caller, client, transfer } = request;
        let id = transfer.id();
        if self.lies.is_engaged()
            && let Some(lie) = self.lies.receipt(id)
        {
            self.answer(caller, Answer::Receipt(lie.into()), world);
        }
        self.admission.submit(now, client, caller, vec![(id, transfer)]);
    }

    /// Checks the signatures of the next group in the queue.
    pub(super) fn check(&mut self, now: Now, committee: &Committee) -> Checked<Caller> {
        self.admission.next_check(now).run(committee, now.ledger)
    }

    pub(super) fn on_checked(&mut self, now: Now, checked: Checked<Caller>) {
        self.admission.on_checked(now.uptime, checked);
    }

    pub(super) fn on_verdict(&mut self, ticket: u64, verdict: Result<(), Refusal>) {
        self.admission.on_verdict(ticket, verdict);
    }

    pub(super) fn on_room(&mut self, room: Room, refusal: Option<Refusal>) {
        self.admission.on_room(room, refusal);
    }

    pub(super) fn on_current(&mut self, as_of: Uptime, epoch: Epoch) {
        self.admission.on_current(as_of, epoch);
    }

    pub(super) fn hand_out(
        &mut self,
        block: &BlockResults,
        certified: Option<Verified<CertifiedResults>>,
        reader: &Reader,
    ) {
        if self.admission.waiting() > 0 {
            let receipts = reader.receipts(block, certified, |id| self.admission.is_awaited(id));
            receipts.into_iter().flatten().for_each(|it| self.admission.settle(it));
        }
    }

    pub(super) fn sweep(&mut self, now: Now) {
        if now.uptime.since(self.swept_at) >= SWEEP_INTERVAL {
            self.swept_at = now.uptime;
            self.admission.sweep(now, |_| false);
        }
    }

    /// Does what admission has asked for. To be called after each of the above.
    pub(super) fn carry_out(
        &mut self,
        now: Now,
        (epoch, is_caught_up): (Epoch, bool),
        reader: &Reader,
        world: &mut Surroundings<'_>,
    ) {
        while !self.admission.actions.is_empty() {
            for action in std::mem::take(&mut self.admission.actions) {
                match action {
                    Action::Answer(caller, answer) => self.pass_on(caller, answer, world),
                    Action::Accepted(..) => {}
                    Action::CallWorker(delay) => {
                        world.assign(world.now() + delay, self.host, Task::CallWorker);
                    }
                    Action::Screen(screen) => {
                        self.admission.on_screened(
                            now,
                            screen.run(reader, tidewater_protocol::NEWEST_VERSION),
                        );
                    }
                    Action::LookUp(_, look_up) | Action::LookUpAgain(look_up) => {
                        self.admission.on_looked_up(look_up.run(reader));
                    }
                    Action::ConfirmCurrent if is_caught_up => {
                        let confirm = Task::Tell(epoch, Input::ConfirmCurrent.into());
                        world.assign(world.now(), self.host, confirm);
                    }
                    Action::ConfirmCurrent => self.admission.on_behind(),
                    Action::Submit { ticket, client, arrived_at, checked_in, transfers } => {
                        world.profile.on_admitted(now.uptime.since(arrived_at));
                        let ids = transfers.iter().map(|(id, _)| *id);
                        world.meter.copies.on_accepted(self.host.validator, ids);
                        let submit =
                            Input::Submit { ticket, client, arrived_at, checked_in, transfers };
                        world.assign(world.now(), self.host, Task::Tell(epoch, submit.into()));
                    }
                }
            }
        }
    }

    fn pass_on(
        &mut self,
        caller: Caller,
        answer: tidewater_rpc::Answer,
        world: &mut Surroundings<'_>,
    ) {
        let answer = match answer {
            tidewater_rpc::Answer::Settled(receipt) => {
                self.lies.study(&receipt);
                if self.lies.is_engaged() {
                    return;
                }
                Answer::Receipt(receipt.into())
            }
            tidewater_rpc::Answer::Refused(_, refusal) => {
                world.profile.on_refusal(refusal.reason);
                Answer::Refused(refusal)
            }
            tidewater_rpc::Answer::Pending(_) => Answer::Pending,
            tidewater_rpc::Answer::Behind(_) => Answer::Refused(Reason::Behind.into()),
        };
        self.answer(caller, answer, world);
    }

    fn answer(&self, caller: Caller, answer: Answer, world: &mut Surroundings<'_>) {
        if world.network.is_open(self.host, HostId::first(caller.home)) {
            let way_us = world.network.one_way_us(self.host.validator, caller.home);
            world.answer(Timestamp(world.now().0 + way_us), caller, self.host.validator, answer);
        }
    }
}
