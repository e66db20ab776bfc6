//! A flood of lookups, while the validator's own checks are late.
//!
//! This test is a program of its own, because it adds up the CPU time of the whole process.

#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "node/harness.rs"]
mod harness;
#[path = "node/trap.rs"]
mod trap;

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_api::{Credential, Limits};
use tidewater_protocol::TransferOrder;

use crate::harness::{Testnet, now, payer, request, response_on, wait_until};
use crate::trap::{Trap, catch_checkers, trapping};

const FLOOD: Duration = Duration::from_secs(8);

/// The CPU time of the threads whose names start like this.
fn cpu_s(testnet: &Testnet, name: &str) -> f64 {
    let series = format!("tidewater_thread_cpu_seconds_total{{thread=\"{name}");
    let page = testnet.admin(1, "/metrics").1;
    let lines = page.lines().filter(|line| line.starts_with(&series));
    lines.map(|line| line.rsplit_once(' ').unwrap().1.parse::<f64>().unwrap()).sum()
}

#[test]
fn lookups_get_only_a_share_of_the_cpu_while_checks_are_late() {
    let (mut testnet, trap) = (Testnet::write(4), Arc::<Trap>::default());
    testnet.configs[1].resources.cores = 1;
    testnet.configs[1].api.clients.push(Credential::new("bank", "secret", Limits::LOCAL));
    testnet.start(1, trapping(&trap));
    testnet.start_the_rest();
    // Each answer about it takes a signature.
    let order = TransferOrder { deadline: now() - Duration::from_secs(1), ..testnet.order() };
    let line = format!("GET /v1/transfers/{}", payer().sign(&order).unwrap().id());
    let api = testnet.configs[1].api.listen;
    let look_up = || response_on(request(api, &line, "Authorization: Bearer secret\r\n", "")).1;
    wait_until("it has expired", || look_up().contains("expired"));
    let flood = |time| {
        let end = Instant::now() + time;
        let client = || {
            while Instant::now() < end {
                look_up();
            }
        };
        std::thread::scope(|scope| (0..4).for_each(|_| _ = scope.spawn(client)));
    };

    let _locked = trap.lock.write();
    catch_checkers(&testnet, std::slice::from_ref(&trap));
    flood(FLOOD / 4);
    let (started, reads_s, all_s) = (Instant::now(), cpu_s(&testnet, "read"), cpu_s(&testnet, ""));
    flood(FLOOD);
    let (reads_s, all_s) = (cpu_s(&testnet, "read") - reads_s, cpu_s(&testnet, "") - all_s);
    // The share is a quarter, or a fiftieth of a core. Starting and waking threads comes on top.
    let most_s = (0.45 * all_s).max(0.05 * started.elapsed().as_secs_f64());
    assert!(0.0 < reads_s && reads_s < most_s, "reads took {reads_s} s of {all_s} s");
}
