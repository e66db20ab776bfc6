//! Two processes with one key, of which only one is at the published address.

use tidewater_links::Config;

use crate::harness::{Member, configs, wait_until};

/// The fourth member is down. The copy is the incumbent at the third, since it was there first.
#[test]
fn a_copy_gives_up_the_link_that_the_published_process_needs_for_a_quorum() {
    let ([senior, published, junior, _], [spare]) = (configs(), configs());
    let copy = Member::start(Config { roster: published.roster.clone(), ..spare });
    let _others = [senior, junior].map(Member::start);
    wait_until("the copy has a link", || copy.connected_peers() == 1);
    let published = Member::start(published);
    // The newest process gets the link at first, and a copy that did not yield would take it back.
    std::thread::sleep(std::time::Duration::from_secs(3));
    wait_until("the published process has a quorum", || {
        (published.connected_peers(), copy.connected_peers()) == (2, 0)
    });

    drop(published);
    wait_until("the copy takes over", || copy.connected_peers() == 1);
}
