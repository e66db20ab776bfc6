//! Checking the client signatures of several batches at once (D8).
//!
//! A signature costs less in a larger group, so a validator whose checks queue up gets through them
//! faster. Only success is shared: if a group fails, each of its batches is checked alone, and the
//! forger is then banned.

use std::sync::Arc;

use tidewater_protocol::{Batch, Committee};

use crate::Job;
use crate::job::Work;

/// A transfer's fields and id take this part of the time that its signature does.
const TRANSFERS_PER_SIGNATURE: usize = 8;

impl Job {
    /// What checking a pushed batch costs, even one that we are excused from. Other jobs give zero.
    pub fn cost_in_signatures(&self) -> usize {
        let Work::Check { header, .. } = &self.0 else { return 0 };
        self.unchecked_signatures().max((header.weight as usize).div_ceil(TRANSFERS_PER_SIGNATURE))
    }

    /// At most how many client signatures [`Self::check_jointly`] could take off this job.
    pub fn unchecked_signatures(&self) -> usize {
        match &self.0 {
            Work::Check { header, me, is_well_signed: false, .. }
                if !header.excused.contains(*me) =>
            {
                header.weight as usize
            }
            _ => 0,
        }
    }

    /// Does part of these jobs' work in one go. Each must still be run, and finds the same.
    pub fn check_jointly<'a>(jobs: impl Iterator<Item = &'a mut Self>, committee: &Committee) {
        let (batches, findings): (Vec<_>, Vec<_>) = jobs.filter_map(Self::unchecked_batch).unzip();
        if batches.len() < 2 {
            return;
        }
        if committee.verifier().verify_batches(&Vec::from_iter(batches.iter().map(Arc::as_ref))) {
            findings.into_iter().for_each(|is_well_signed| *is_well_signed = true);
        }
    }

    fn unchecked_batch(&mut self) -> Option<(Arc<Batch>, &mut bool)> {
        let has_signatures = self.unchecked_signatures() > 0;
        match &mut self.0 {
            Work::Check { batch, is_well_signed, .. } if has_signatures => {
                // The weight of governance entries is only claimed until the fields are checked.
                Some((batch.upgrade().filter(|batch| !batch.governs())?, is_well_signed))
            }
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{BatchError, Excused, Transfer, TransferError, ValidatorIndex};
    use tidewater_testkit::{START, TestNetwork};

    use super::*;
    use crate::job::Finding;

    const ME: ValidatorIndex = ValidatorIndex(3);

    /// How many signatures each job had left after the joint check, and what it then objected to.
    fn judge(network: &TestNetwork, batches: [Batch; 3]) -> [(usize, Option<BatchError>); 3] {
        let batches = batches.map(Arc::new);
        let mut jobs = batches.each_ref().map(|batch| {
            let (header, batch) = (*batch.header(), Arc::downgrade(batch));
            Job(Work::Check { header, batch, me: ME, is_well_signed: false, wants_ids: true })
        });
        Job::check_jointly(jobs.iter_mut(), &network.committee);
        jobs.map(|job| match (job.unchecked_signatures(), job.run(&network.committee).0) {
            (left, Finding::Checked { verdict: Some(verdict), .. }) => (left, verdict.err()),
            other => panic!("{other:?}"),
        })
    }

    #[test]
    fn d8_a_joint_check_spares_work_and_changes_no_verdict() {
        let network = TestNetwork::with_real_keys(4);
        let batch = |author, last: Transfer| {
            let honest = (1..10).map(|amount| network.transfer(0, 1, amount));
            network.batch(author, START, &honest.chain([last]).collect::<Vec<_>>())
        };
        let good = |author| batch(author, network.transfer(1, 0, 1));
        let bytes = network.transfer(1, 0, 1).signed_bytes().to_vec();
        let other_signature = network.transfer(1, 0, 2).signature();
        let forged = batch(1, Transfer::assemble(bytes, &other_signature).unwrap());
        let [bad_signature, zero_amount] =
            [TransferError::BadSignature, TransferError::ZeroAmount].map(|it| Some(it.into()));

        let found = judge(&network, [good(0), forged.clone(), good(2)]);
        assert_eq!(found, [(10, None), (10, bad_signature), (10, None)]);
        let found = judge(&network, [good(0), batch(1, network.transfer(1, 0, 0)), good(2)]);
        assert_eq!(found, [(0, None), (0, zero_amount), (0, None)]);
        let found = judge(&network, [good(0), forged.excusing(Excused::only([ME])), good(2)]);
        assert_eq!(found, [(0, None); 3], "a batch that we are excused from spoils no others");
    }

    #[test]
    fn d22_a_check_without_ids_has_the_same_verdict() {
        let network = TestNetwork::new(4);
        for (amount, wants_ids) in [(0, false), (1, false), (1, true)] {
            let kept = Arc::new(network.batch(0, START, &[network.transfer(0, 1, amount)]));
            let (header, batch) = (*kept.header(), Arc::downgrade(&kept));
            let job = Job(Work::Check { header, batch, me: ME, is_well_signed: false, wants_ids });
            let Finding::Checked { verdict, .. } = job.run(&network.committee).0 else { panic!() };
            assert_eq!((verdict.unwrap().is_ok(), kept.has_ids()), (amount > 0, wants_ids));
        }
    }

    #[test]
    fn d8_a_joint_check_finds_a_forgery_at_every_place() {
        let network = TestNetwork::new(4);
        for place in 0..6 {
            let mut transfers = [1, 2, 3, 4, 5, 6].map(|amount| network.transfer(0, 1, amount));
            let bytes = transfers[place].signed_bytes().to_vec();
            transfers[place] = Transfer::assemble(bytes, &[1; 64]).unwrap();
            let batches = [0, 2, 4].map(|first| network.batch(0, START, &transfers[first..][..2]));
            let refused = judge(&network, batches).map(|(_, error)| error.is_some());
            assert_eq!(refused, [0, 1, 2].map(|batch| batch == place / 2));
        }
    }
}
