//! Reads keep to their limits, and peers hear the truth, while the archive is slow, full or away.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use tidewater_history::{Archiver, Signposts};
use tidewater_protocol::{Currency, Height};
use tidewater_replica::{ReadError, Reader};
use tidewater_testkit::{START, TestNetwork, expect_failure};

use crate::archives::harm;
use crate::history::{BLOCKS, History};
use crate::rig::Rig;

fn signposts_of(rig: &Rig) -> Signposts {
    Signposts::new(rig.archive().into(), rig.reader().history().clone())
}

#[test]
fn a4_local_chunks_show_where_a_period_ends_while_the_archive_is_away() {
    let mut history = History::new();
    let at = |ms: u64| START + Duration::from_millis(ms);
    history.set_date_back(Height(60), at(20_000));
    let mut rig = Rig::archiving(&history, Arc::default());
    rig.objects().faults.lock().is_unreachable = true;
    rig.run_sealed_to(BLOCKS);
    let signposts = signposts_of(&rig);
    (0..2).for_each(|_| _ = signposts.step().unwrap_err());
    for ms in (250..60_000).step_by(250) {
        let expected = match ms {
            20_001..=30_000 => Err(ReadError::TooOld),
            _ => Ok(Height(u64::div_ceil(ms, 500))),
        };
        assert_eq!(rig.reader().closing_height(&signposts, at(ms)), expected, "{ms}");
    }
}

#[test]
fn a4_fetching_ahead_ends_when_the_pages_time_is_up() {
    let history = History::of(TestNetwork::with_cuts(4, 200));
    let (rig, account) = (Rig::aged(&history), (history.network.wallet(3), Currency::USD));
    let whole = rig.reader().statement(account, None, 200, |_| true, Reader::unproven).unwrap();
    let position = whole.entries[whole.entries.len() / 4].entry.position;
    let (mut rig, mut counts) = (rig, Vec::new());
    for most_trips in (1..6).chain([u64::MAX]) {
        rig = rig.after_power_loss(0);
        let (signposts, objects) = (signposts_of(&rig), rig.objects());
        while signposts.step().unwrap() {}
        let all_trips = || {
            let requests = *objects.requests.lock();
            (requests.gets - requests.joined_gets) as u64
        };
        let before = all_trips();
        signposts.guide(account, 100, || all_trips() - before < most_trips)(position);
        counts.push(all_trips() - before);
        assert!(all_trips() - before <= most_trips, "{counts:?}");
    }
    assert!(counts.last() > Some(&2), "{counts:?}");
}

#[test]
fn a_page_of_debits_ends_when_its_time_is_up_and_the_next_goes_on_from_there() {
    let history = History::new();
    let (rig, account) = (Rig::at(&history, BLOCKS), (history.network.wallet(0), Currency::USD));
    let debits = |cursor, checks: u32| {
        let left = Cell::new(checks);
        let has_time = || left.replace(left.get().saturating_sub(1)) > 0;
        rig.reader().debits(account, cursor, 9, has_time, Reader::unproven).unwrap()
    };
    let latest = rig.reader().latest_debit(account).unwrap();
    let (whole, first) = (debits(latest, 99).entries, debits(latest, 2));
    assert!(whole.len() > 4 && first.entries == whole[..3]);
    assert!(debits(first.next, 0).entries == whole[3..4]);
}

#[test]
fn a6_peers_do_not_count_on_a_member_whose_archive_lacks_a_seal_and_takes_none() {
    let history = History::new();
    let mut rig = Rig::archiving(&history, Arc::default());
    let chunks = rig.reader().history().clone();
    rig.archiver = Some(Archiver::new(rig.archive().into(), chunks, rig.store.clone(), u64::MAX));
    rig.run_sealed_to(BLOCKS);
    assert!(rig.stays());
    harm(&rig, "/seals/", true);
    rig.objects().faults.lock().is_full = true;
    assert!((0..30).all(|_| !rig.stays()));
    rig.objects().faults.lock().is_full = false;
    assert!((0..60).any(|_| rig.stays()));
}

#[test]
fn a6_peers_hear_what_whole_says_of_a_copy_that_the_archive_never_gives_back() {
    expect_failure("listed-2", "only peers count it as whole", || {
        let history = History::new();
        let [mut rig, peer] = [(); 2].map(|()| Rig::aged(&history));
        rig.objects().faults.lock().unreadable = Some(rig.chunk_name(3));
        assert!(!rig.stays());
        (0..90).for_each(|_| _ = rig.supply(&peer));
        let is_complete = rig.reader().history().standing().reached_epoch().is_some();
        assert!(is_complete || !rig.is_whole(), "only peers count it as whole");
    });
}

/// Repair makes no step, as when its first listing hangs.
#[test]
fn a_restart_beside_a_hung_archive_is_not_called_refilling() {
    expect_failure("warden-2", "it has joined nothing, and says refilling", || {
        let history = History::new();
        let mut rig = Rig::aged(&history).after_power_loss(0);
        rig.keep();
        assert!(!rig.reader().is_refilling(), "it has joined nothing, and says refilling");
    });
}
