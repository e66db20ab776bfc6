//! Carries out the machines' actions.

use tidewater_dissemination::{Action, BundleShare, Dissemination, Message};
use tidewater_protocol::{
    Batch, BatchHeader, Now, SignerSet, Statement, Timestamp, ValidatorIndex, codec,
};

use super::{Cluster, Disk, Sent};

impl Cluster {
    pub(super) fn first_wake(&self) -> Option<(Timestamp, u16)> {
        self.nodes.iter().map(|node| Timestamp(node.machine.next_wake().0)).zip(0..).min()
    }

    pub(super) fn call<T>(
        &mut self,
        at: u16,
        input: impl FnOnce(&mut Dissemination, Now, &mut Vec<Action>) -> T,
    ) -> T {
        let mut out = Vec::new();
        let machine = &mut self.nodes[usize::from(at)].machine;
        let answer = input(machine, self.now.into(), &mut out);
        assert!(machine.next_wake().0 > self.now.0, "a machine left something due undone");
        self.actions.extend(out.into_iter().map(|action| (at, action)));
        answer
    }

    pub(super) fn settle(&mut self) {
        while !self.actions.is_empty() || (self.is_executing && self.execute()) {
            while let Some((at, action)) = self.actions.pop_front() {
                self.perform(at, action);
            }
        }
    }

    /// Executes every block whose batches are there, and says whether there were any.
    fn execute(&mut self) -> bool {
        let mut has_executed = false;
        for at in 0..self.nodes.len() {
            while let Some(block) = self.blocks.get(self.nodes[at].executed).cloned() {
                let node = &mut self.nodes[at];
                let digests: Vec<_> = block.batches().iter().map(BatchHeader::digest).collect();
                if !digests.iter().all(|digest| node.machine.holds(digest)) {
                    break;
                }
                let transfers = digests.iter().flat_map(|digest| node.stored[digest].transfers());
                node.log.extend(transfers.map(|transfer| transfer.id()));
                node.executed += 1;
                self.call(at as u16, |machine, now, out| machine.on_executed(now, &block, out));
                has_executed = true;
            }
        }
        has_executed
    }

    fn perform(&mut self, at: u16, action: Action) {
        let node = &mut self.nodes[usize::from(at)];
        match action {
            Action::Send { to, message } => {
                for peer in to.resolve(ValidatorIndex(at), self.nodes.len()) {
                    self.transmit(Sent { from: at, to: peer.0, message: message.clone() });
                }
            }
            Action::Run(job) => match &mut self.waiting_jobs {
                Some(jobs) => jobs.push_back((at, job)),
                None => {
                    let outcome = job.run(&self.network.committee);
                    self.call(at, |machine, now, out| machine.on_outcome(now, outcome, out));
                }
            },
            Action::Sign(bundle) => {
                let key = self.network.signer(ValidatorIndex(at));
                let signature = Some(key.share(&self.network.committee, &bundle).signature);
                self.call(at, |it, now, out| it.on_signed(now, &bundle, signature, out));
            }
            Action::Mute { peer, .. } => node.muted.push(peer.0),
            Action::Store(batch) => self.store(at, batch),
            Action::Load(digest) => {
                let batch = node.stored.get(&digest).cloned();
                self.call(at, |machine, now, out| machine.on_loaded(now, digest, batch, out));
            }
            Action::Release(digests) => node.stored.retain(|digest, _| !digests.contains(digest)),
            Action::Serve { peer, digests } => {
                let found =
                    digests.iter().filter_map(|digest| node.stored.get(digest).cloned()).collect();
                self.call(at, |machine, now, out| {
                    machine.on_served(now, peer, digests, found, out)
                });
            }
            Action::Withdraw(header) => node.withdrawn.push(header.digest()),
            Action::StoredLate(_) => {}
            Action::Vouch(header) => self.state(at, header),
            Action::Certified(certificate) => {
                certificate.check(&self.network.committee).expect("only good ones are announced");
                for &header in &certificate.statement.batches {
                    self.certify(header, &certificate.signers);
                }
                self.bundles.push(certificate.into_inner());
            }
        }
    }

    fn state(&mut self, at: u16, header: BatchHeader) {
        self.vouches.push((at, header));
        let bundle = self.network.bundle(&[header]);
        let signature = self.network.signer(ValidatorIndex(at)).sign_message(&[]);
        let message = Message::Share(BundleShare { digest: bundle.digest(), signature });
        let is_lost = at != header.author.0
            && (self.is_lost)(&Sent { from: at, to: header.author.0, message });
        if self.has_statements && !is_lost {
            let signers = self.stated.entry(header.digest()).or_default();
            let committee = &self.network.committee;
            let is_enough = |it: &SignerSet| {
                it.len() >= committee.quorum() && header.is_vouched_for_by(it, committee)
            };
            let is_open = self.has_late_signers || !is_enough(signers);
            if is_open && signers.insert(ValidatorIndex(at)) && is_enough(signers) {
                let signers = signers.clone();
                self.certified.retain(|(_, it)| !self.has_late_signers || it.statement != header);
                self.certify(header, &signers);
            }
        }
    }

    fn certify(&mut self, header: BatchHeader, signers: &SignerSet) {
        if self.certified.iter().all(|(_, it)| it.statement != header) {
            self.certified.push((header.author.0, self.network.signed_by(header, signers.iter())));
        }
    }

    fn transmit(&mut self, sent: Sent) {
        assert!(codec::encoded_size(&sent.message) <= sent.message.lane().max_message_bytes());
        if !(self.is_lost)(&sent) {
            let (from, message) = (ValidatorIndex(sent.from), sent.message.clone());
            self.call(sent.to, |machine, now, out| machine.on_message(now, from, message, out));
        }
        self.sent.push(sent);
    }

    fn store(&mut self, at: u16, batch: Batch) {
        let (node, digests) = (&mut self.nodes[usize::from(at)], [batch.digest()]);
        match node.disk {
            Disk::Stuck => node.unsynced.push(batch),
            Disk::Full => {
                self.call(at, |machine, now, out| machine.on_store_failed(now, &digests, out))
            }
            Disk::Prompt => {
                node.stored.insert(batch.digest(), batch);
                self.call(at, |machine, now, out| machine.on_stored(now, &digests, out));
            }
        }
    }
}
