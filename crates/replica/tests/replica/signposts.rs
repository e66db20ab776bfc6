//! Finding the end of a past period.

use std::time::Duration;

use tidewater_history::{Archive, Signposts};
use tidewater_protocol::{Currency, Height, Outcome};
use tidewater_replica::{ReadError, Reader};
use tidewater_storage::Identity;
use tidewater_testkit::{START, TestNetwork};

use crate::history::{BLOCKS, History};
use crate::rig::Rig;

fn signposts_of(rig: &Rig) -> Signposts {
    Signposts::new(rig.archive().into(), rig.reader().history().clone())
}

fn complete(rig: &Rig) -> Signposts {
    let signposts = signposts_of(rig);
    while signposts.step().unwrap() {}
    signposts
}

/// The most movements that lie between a height and the one that is found after it.
fn longest_walk(rig: &Rig, signposts: &Signposts) -> usize {
    let (log, mut longest) = (rig.whole_log(), 0);
    for wallet in [0, 3, 11, 22].map(|it| rig.history.network.wallet(it)) {
        let own = log.iter().filter(|it| it.transfer.touches(wallet, Currency::USD));
        let own = own.map(|it| it.receipt.entry()).filter(|it| it.outcome == Outcome::Applied);
        let positions = Vec::from_iter(own.map(|it| it.position));
        for height in (1..BLOCKS - 15).step_by(4).map(Height) {
            let (reader, account) = (rig.reader(), (wallet, Currency::USD));
            let found =
                reader.movement_after(signposts, account, height, || true).unwrap().unwrap();
            let way = reader.results_at(height).unwrap().next_position()..found;
            assert!(way.start <= found && positions.contains(&found));
            longest = longest.max(positions.iter().filter(|it| way.contains(it)).count());
        }
    }
    longest
}

#[test]
fn a4_signposts_lead_close_to_any_height_and_spoiled_ones_cost_only_time() {
    // Enough cuts for a merged list.
    let history = History::of(TestNetwork::with_cuts(4, 200));
    let rig = Rig::aged(&history);
    assert!(longest_walk(&rig, &signposts_of(&rig)) > 50);
    let signposts = complete(&rig);
    assert!(rig.cuts().len() > 32 && longest_walk(&rig, &signposts) == 0);

    let before = *rig.objects().requests.lock();
    let restarted = complete(&rig);
    let after = *rig.objects().requests.lock();
    assert!(
        after.puts == before.puts && after.gets - before.gets < 70,
        "a restart makes none again"
    );

    rig.objects()
        .tamper("movements/", |it| it.iter_mut().skip(67).step_by(12).for_each(|it| *it ^= 5));
    assert!(longest_walk(&rig, &restarted) > 3);
    rig.objects().tamper("movements/", |it| it.truncate(it.len().saturating_sub(1)));
    assert!(longest_walk(&rig, &complete(&rig)) == 0);
}

#[test]
fn a4_a_period_closes_only_where_no_later_block_can_be_dated_in_it() {
    let mut history = History::new();
    let at = |ms: u64| START + Duration::from_millis(ms);
    history.set_date_back(Height(60), at(20_000));
    let rig = Rig::aged(&history);
    let (signposts, reader) = (signposts_of(&rig), rig.reader());
    assert_eq!(reader.closing_height(&signposts, at(5_000)), Err(ReadError::Behind));
    while signposts.step().unwrap() {}
    for ms in (250..60_000).step_by(250) {
        let expected = match ms {
            20_001..=30_000 => Err(ReadError::TooOld),
            _ => Ok(Height(u64::div_ceil(ms, 500))),
        };
        assert_eq!(reader.closing_height(&signposts, at(ms)), expected, "{ms}");
    }
    assert_eq!(reader.closing_height(&signposts, at(60_001)), Err(ReadError::Behind));
}

/// A list says whether clocks were set back, so a false one would cut lines from statements.
#[test]
fn a4_lists_that_were_written_without_the_storage_secret_are_not_believed() {
    let history = History::new();
    let rig = Rig::aged(&history);
    let identity = Identity { network: history.network.committee.network(), owner: 0 };
    let intruder = Archive::new(rig.objects(), identity, [9; 32]);
    let intruder = Signposts::new(intruder.into(), rig.reader().history().clone());
    while intruder.step().unwrap() {}
    rig.objects().faults.lock().is_full = true;
    let signposts = signposts_of(&rig);
    while signposts.step().unwrap_or(false) {}
    let until = START + Duration::from_secs(5);
    assert_eq!(rig.reader().closing_height(&signposts, until), Err(ReadError::Behind));
}

/// A read past the cache is background work, which waits 30 s for a store that hangs.
#[test]
fn a4_a_search_has_only_a_clients_patience() {
    let history = History::new();
    let rig = Rig::aged(&history);
    let (signposts, before) = (complete(&rig), *rig.objects().requests.lock());
    signposts.search((history.network.wallet(0), Currency::USD), Default::default()).for_each(drop);
    let after = *rig.objects().requests.lock();
    assert!(after.gets > before.gets);
    assert_eq!(after.cached_gets - before.cached_gets, after.gets - before.gets);
}

#[test]
fn a4_an_archived_statement_takes_a_few_round_trips_however_many_lines_it_has() {
    let history = History::of(TestNetwork::with_cuts(4, 200));
    let (rig, account) = (Rig::aged(&history), (history.network.wallet(3), Currency::USD));
    let whole =
        rig.reader().statement(account, None, 200, |_| true, Reader::unproven).unwrap().entries;
    let (rig, old) = (rig.after_power_loss(0), &whole[whole.len() / 4..]);
    let (signposts, before) = (complete(&rig), *rig.objects().requests.lock());
    let (cursor, guide) = (Some(old[0].entry.position), signposts.guide(account, 100, || true));
    let page =
        rig.reader().statement(account, cursor, 100, guide, Reader::unproven).unwrap().entries;
    assert!(page.len() > 50 && page == old[..old.len().min(100)]);
    let after = *rig.objects().requests.lock();
    let trips = (after.gets - after.joined_gets) - (before.gets - before.joined_gets);
    assert!(trips <= 10, "{trips}");
}

#[test]
fn a4_lists_that_are_gathered_at_the_cuts_equal_those_from_the_chunks_although_a_part_was_spoiled()
{
    let history = History::of(TestNetwork::with_cuts(4, 200));
    let (mut rig, aged) = (Rig::archiving(&history, Default::default()), Rig::aged(&history));
    let signposts = signposts_of(&rig);
    for height in 1..=BLOCKS {
        rig.run_sealed_to(height);
        while signposts.step().unwrap_or(true) {}
        if height == 20 {
            rig.objects().tamper("movements/", |it| it[30] ^= 1);
        }
    }
    complete(&aged);
    let [own, expected] = [rig, aged].map(|rig| {
        let lists = std::cell::RefCell::new(Vec::new());
        rig.objects().tamper("movements/", |it| lists.borrow_mut().push(it.clone()));
        lists.into_inner()
    });
    assert!(own == expected && own.iter().filter(|it| it.is_empty()).count() >= 20);
}
