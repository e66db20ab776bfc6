//! A full disk, a lying peer and a broken thread, as the operator sees them.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use tidewater_client::{Lookup, ReadError, Reason};
use tidewater_dissemination::Message::Push;
use tidewater_lab_disk::{Controls, FaultyDisk};
use tidewater_node::{Hooks, NodeError};
use tidewater_protocol::{
    Batch, Committee, Currency, Now, Recipients, Signer, Uptime, ValidatorIndex,
};
use tidewater_validator::{Action, Evidence, Input, Machine, Message, ResultsMessage, Status};

use crate::harness::{Testnet, payer, wait_until};

type Edit = fn(&mut Action, &Committee, &dyn Signer);

/// An honest machine whose every input is shown to `hear`, and whose actions pass through `edit`.
struct Edited {
    honest: Box<dyn Machine>,
    committee: Arc<Committee>,
    signer: Arc<dyn Signer>,
    hear: fn(&Input),
    edit: Edit,
}

impl Machine for Edited {
    fn handle(&mut self, now: Now, input: Input, actions: &mut Vec<Action>) {
        (self.hear)(&input);
        self.honest.handle(now, input, actions);
        actions.iter_mut().for_each(|action| (self.edit)(action, &self.committee, &*self.signer));
    }

    fn next_wake(&self) -> Uptime {
        self.honest.next_wake()
    }

    fn status(&self) -> Status {
        self.honest.status()
    }
}

pub fn editing(edit: Edit) -> Hooks {
    hearing_and_editing(|_| (), edit)
}

pub fn hearing_and_editing(hear: fn(&Input), edit: Edit) -> Hooks {
    lying(tidewater_testkit::stand_in::signer(ValidatorIndex(0)), hear, edit)
}

fn lying(signer: Arc<dyn Signer>, hear: fn(&Input), edit: Edit) -> Hooks {
    Hooks {
        machine: Box::new(move |honest, committee, _| {
            let (committee, signer) = (committee.clone(), signer.clone());
            Box::new(Edited { honest, committee, signer, hear, edit })
        }),
        ..Hooks::default()
    }
}

fn sign_false_results(action: &mut Action, committee: &Committee, signer: &dyn Signer) {
    if let Action::Send { message: Message::Results(ResultsMessage::Shares(shares)), .. } = action {
        for signed in shares {
            signed.statement.results.root.0[0] ^= 1;
            *signed = signer.sign(committee, signed.statement);
        }
    }
}

#[test]
fn proof_of_a_lie_is_kept_shown_and_stands_on_genesis_alone() {
    let mut testnet = Testnet::write(4);
    testnet.start(3, lying(testnet.key(3), |_| (), sign_false_results));
    testnet.start_the_rest();
    let path = testnet.configs[0].data.join("evidence-epoch-0-validator-3-wrong-results.json");
    wait_until("the proof is saved", || {
        testnet.pay(0, &testnet.transfer()).is_ok() && path.exists()
    });

    testnet.stop(3);
    testnet.stop(0);
    let saved: Evidence = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
    assert_eq!(saved.check(&testnet.genesis.committee().unwrap()), Ok(()));
    assert_eq!(saved.culprit(), ValidatorIndex(3));

    testnet.start(0, Hooks::default());
    let shown: Vec<Evidence> = serde_json::from_str(&testnet.admin(0, "/evidence").1).unwrap();
    assert_eq!(shown, [saved]);
    assert_eq!(testnet.metric(0, r#"tidewater_evidence_total{peer="3"}"#), Some(1.0));
}

/// The batch itself gets its shares once it has been offered and pushed again, to one peer at a time.
fn inflate_first_pushes(action: &mut Action, _: &Committee, _: &dyn Signer) {
    if let Action::Send { to: Recipients::Some(_), message: Message::Dissemination(Push(batch)) } =
        action
    {
        let (header, first) = (*batch.header(), batch.transfers().next().unwrap());
        *batch = Batch::seal(header.author, header.not_before, header.expiry, vec![&first; 3_000]);
    }
}

#[test]
fn the_header_of_a_long_push_reaches_the_validator_by_itself() {
    static IS_HEARD: AtomicBool = AtomicBool::new(false);
    let hear = |input: &Input| {
        if let Input::Arriving { from: ValidatorIndex(3), header } = input {
            IS_HEARD.store(header.transfer_count == 3_000, Relaxed);
        }
    };
    let mut testnet = Testnet::write(4);
    testnet.start(0, hearing_and_editing(hear, |_, _, _| ()));
    testnet.start(3, editing(inflate_first_pushes));
    testnet.start_the_rest();
    wait_until("it is heard", || {
        testnet.pay(3, &testnet.transfer()).is_ok() && IS_HEARD.load(Relaxed)
    });
}

#[test]
fn a_full_disk_stops_admitting_but_not_reading() {
    let controls = Controls::default();
    let mut testnet = Testnet::write(4);
    let switches = controls.clone();
    let disk = Box::new(move |disk, _: &_, _| Arc::new(FaultyDisk::new(disk, &switches)) as _);
    testnet.start(0, Hooks { disk, ..Hooks::default() });
    testnet.start_the_rest();
    let earlier = testnet.transfer();
    testnet.pay(0, &earlier).unwrap();

    controls.set_space_left(Some(0));
    wait_until("it is no longer ready", || {
        testnet.pay(1, &testnet.transfer()).is_ok() && testnet.admin(0, "/ready").0 == 503
    });
    assert!(testnet.pay(0, &testnet.transfer()).is_err_and(Reason::is_temporary));
    assert_eq!(testnet.metric(0, "tidewater_disk_full"), Some(1.0));
    let lookup = testnet.ask(0, async |it| it.transfer(earlier.id()).await.unwrap());
    assert!(matches!(lookup, Lookup::Settled(..)));

    controls.set_space_left(None);
    wait_until("it takes transfers again", || testnet.pay(0, &testnet.transfer()).is_ok());
}

/// Not even a snapshot fits, and one of them is restarted meanwhile.
#[test]
fn a_network_whose_disks_were_all_full_goes_on_by_itself_once_there_is_room() {
    let controls = [(); 4].map(|()| Controls::default());
    let hooks = |index: usize| {
        let switches = controls[index].clone();
        let disk = Box::new(move |disk, _: &_, _| Arc::new(FaultyDisk::new(disk, &switches)) as _);
        Hooks { disk, ..Hooks::default() }
    };
    let mut testnet = Testnet::write(4);
    (0..4).for_each(|index| testnet.start(index, hooks(index)));
    testnet.start_the_rest();
    let earlier = testnet.transfer();
    wait_until("a receipt", || testnet.pay(0, &earlier).is_ok());

    controls.iter().for_each(|it| it.set_space_left(Some(0)));
    (0..4).for_each(|index| wait_until("it stops", || testnet.admin(index, "/ready").0 == 503));
    testnet.stop(3);
    testnet.start(3, hooks(3));

    controls.iter().for_each(|it| it.set_space_left(None));
    for index in 0..4 {
        testnet.wait_for_readiness(index, "ready");
        wait_until("a new receipt", || testnet.pay(index, &testnet.transfer()).is_ok());
        wait_until("the earlier one", || testnet.pay(index, &earlier).is_ok());
    }
}

#[test]
fn one_broken_thread_stops_the_whole_node_and_frees_its_folder() {
    let mut testnet = Testnet::write(1);
    testnet.start(0, editing(|_, _, _| panic!("a broken invariant, planted by this test")));
    let ending = testnet.nodes[0].take().unwrap().run_until(std::future::pending());
    assert!(matches!(ending, Err(NodeError::Panicked("core"))));
    testnet.start_the_rest();
}

/// To a client, validators that live a minute in the past are like a liar and an honest validator
/// that is cut off: f+1 true signatures on a balance that may have changed since.
#[test]
fn a_balance_with_enough_signatures_is_not_confirmed_if_its_block_is_old() {
    static IS_IN_THE_PAST: AtomicBool = AtomicBool::new(true);
    let mut testnet = Testnet::write(4);
    for index in 0..4 {
        let lag = || Duration::from_secs(if IS_IN_THE_PAST.load(Relaxed) { 60 } else { 0 });
        let wall_clock = Arc::new(move || SystemTime::now() - lag());
        testnet.start(index, Hooks { wall_clock, ..Hooks::default() });
    }
    testnet.start_the_rest();
    let confirm =
        || testnet.with_client(async |it| it.confirmed_balance(payer().id(), Currency::USD).await);
    wait_until("it is refused as stale", || matches!(confirm(), Err(ReadError::Stale(_))));

    IS_IN_THE_PAST.store(false, Relaxed);
    wait_until("it is confirmed", || confirm().is_ok());
}
