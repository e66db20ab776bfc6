//! Any 20 of a chunk's 100 pieces give it back, whatever the other holders do.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_history::pieces::{self, Gatherer, Reach, Slice, SliceRequest};
use tidewater_history::{
    Archive, Caching, Chunk, Error, FileId, FileKind, PAGE_BYTES, PageWriter, Pages,
};
use tidewater_lab_disk::MemoryObjects;
use tidewater_ledger::{Bucket, fingerprint};
use tidewater_protocol::{CutNumber, Digest, PieceSet, ValidatorIndex, codec};
use tidewater_storage::Identity;
use tidewater_testkit::TestNetwork;

use crate::chunks::Sample;

fn noise(pages: u64) -> (FileId, Vec<u8>) {
    let words = (0..pages * PAGE_BYTES / 32).flat_map(|it| Digest::blake3(&it.to_le_bytes()).0);
    PageWriter::whole(FileKind::Chunk, CutNumber(pages + 1), words.collect())
}

/// The pieces of other bytes, which fit together under a root of their own.
fn forged(id: FileId, bytes: &[u8]) -> Vec<Vec<u8>> {
    pieces::code(id, &Vec::from_iter(bytes.iter().map(|it| !it)))
}

fn archive_of(
    id: FileId,
    objects: impl IntoIterator<Item = (u8, Vec<u8>)>,
) -> (Archive, Arc<MemoryObjects>) {
    let identity = Identity { network: TestNetwork::new(1).committee.network(), owner: 0 };
    let (store, prefix) = (Arc::new(MemoryObjects::default()), Archive::prefix_of(identity));
    let named = objects
        .into_iter()
        .map(|(piece, it)| (format!("{prefix}/{}", pieces::name(id, piece)), it));
    store.objects.lock().extend(named);
    (Archive::new(store.clone(), identity, [0; 32]), store)
}

#[test]
fn w20_pieces_keep_their_bytes_for_ever() {
    let (id, bytes) = noise(1_400);
    let objects = pieces::code(id, &bytes);
    assert_eq!(pieces::name(id, 7), format!("pieces/07/000000001/{}", id.name()));
    let [root, all] =
        [pieces::root_of(id, 99, &objects[99]).unwrap(), Digest::blake3(&objects.concat())];
    assert_eq!(
        [root.to_string(), all.to_string()],
        [
            "91dcf969d9cc9ecdb4c0d5b0732ef5a1a1038f25374a75658903d105c1970e0e",
            "fb5e11a4231be6222cc9073868d701c6fee69cd2517ce78b6c98f29346686e95"
        ]
    );
    assert!(objects.concat().len() < bytes.len() * 51 / 10);
}

#[test]
fn w20_any_twenty_pieces_rebuild_a_chunk_of_any_size_and_nineteen_do_not() {
    for pages in [1, 19, 20, 316, 317, 1_269, 1_270] {
        let (id, bytes) = noise(pages);
        let objects = pieces::code(id, &bytes);
        for (first, stride) in (0..5).map(|it| (it * 20, 1)).chain([(1, 1), (7, 3), (99, 37)]) {
            let numbers = (0..20).map(|it| (first + it * stride) % 100);
            let some = Vec::from_iter(numbers.map(|it| (it as u8, &objects[it][..])));
            assert!(
                pieces::rebuild(id, &some).as_ref() == Some(&bytes),
                "{pages} {first} {stride}"
            );
            assert_eq!(pieces::rebuild(id, &[&some[1..], &some[1..2]].concat()), None);
        }
    }
}

#[test]
fn w20_a_piece_that_is_changed_cut_short_or_misnamed_fails_its_check() {
    let (id, bytes) = noise(330);
    let (sound, false_one) =
        (pieces::code(id, &bytes).swap_remove(42), forged(id, &bytes).swap_remove(42));
    assert!(pieces::root_of(id, 42, &sound).is_some());
    for offset in (0..sound.len()).step_by(31) {
        let mut changed = sound.clone();
        changed[offset] ^= 1;
        assert_eq!(
            pieces::root_of(id, 42, &changed).or(pieces::root_of(id, 42, &sound[..offset])),
            None
        );
    }
    let record_bytes = 16 * 4_096 + 10 * 32;
    let mixed = [&sound[..record_bytes], &false_one[record_bytes..]].concat();
    assert_eq!(pieces::root_of(id, 42, &mixed), None);
    assert_eq!(pieces::root_of(id, 43, &sound), None);
    assert_eq!(pieces::root_of(FileId { hash: Digest::default(), ..id }, 42, &sound), None);
}

#[test]
fn w20_pieces_count_only_once_the_marked_archive_gives_them_back() {
    let ((id, bytes), own) = (noise(50), PieceSet::from_iter([3, 60]));
    let (copy, none) = (Pages::new(id, bytes.clone()), Pages::new(id, Vec::new()));
    let (archive, store) = archive_of(id, []);
    for fault in 0..4 {
        let mut faults = store.faults.lock();
        (faults.is_careless, faults.is_forgetful, faults.is_full) =
            (fault == 0, fault == 1, fault == 2);
        faults.unmounted.extend((fault == 3).then_some(true));
        drop(faults);
        assert!(archive.keep_pieces(&copy, own).is_err(), "{fault}");
    }
    let root = pieces::root_of(id, 0, &pieces::code(id, &bytes)[0]);
    let keep = |copy| archive.keep_pieces(copy, own).unwrap();
    assert_eq!([keep(&none), keep(&copy), keep(&none)], [None, root, root]);
    store.warm_cache();
    store.tamper("pieces/60", |bytes| bytes[5_000] ^= 1);
    assert_eq!([keep(&none), keep(&copy), keep(&none)], [None, root, root]);
}

#[test]
fn a3_archives_together_give_back_a_coded_chunk_although_most_pieces_are_forged() {
    let (id, bytes) = noise(700);
    let [sound, false_ones] = [pieces::code(id, &bytes), forged(id, &bytes)];
    let read = |last: u8| {
        let of = |objects: &[Vec<u8>], numbers: std::ops::Range<u8>| {
            archive_of(id, numbers.map(|it| (it, objects[usize::from(it)].clone())))
        };
        let (spoiled, store) = of(&sound, 50..last);
        store.tamper("pieces/55", |bytes| *bytes.last_mut().unwrap() ^= 1);
        let pooled = of(&sound, 35..45).0.with_pieces_of(vec![of(&false_ones, 0..33).0, spoiled]);
        pooled.unwrap().pages(id, Caching::Bypassed).read(0..id.size_bytes)
    };
    assert!(read(61).unwrap() == bytes);
    assert!(read(60).unwrap_err().to_string().contains("fewer than 20 sound pieces"));

    let (slow, store) = archive_of(id, [(0, Vec::new())]);
    let name = store.objects.lock().pop_first().unwrap().0.replace("pieces/00", "chunks");
    store.objects.lock().insert(name, bytes);
    let pooled = archive_of(id, []).0.with_pieces_of(vec![slow]).unwrap();
    pooled.pages(id, Caching::Bypassed).check().unwrap();
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Lie {
    Stall,
    /// It answers at once, except while it is this liar's turn.
    StallInTurn,
    AnswerJustInTime,
    Refuse,
    Spoil,
    Forge,
    /// It is honest until it has been asked twice.
    ForgeLater,
}

/// A reader and 100 holders in simulated time. Honest ones are 50 to 330 ms away, with their archives.
struct World<'a> {
    gatherer: Arc<Gatherer>,
    /// The sound pieces and the forged ones.
    archives: &'a BTreeMap<FileId, [Archive; 2]>,
    held: Vec<PieceSet>,
    lies: BTreeMap<usize, Lie>,
    asked: [u32; 100],
    answers: Vec<(Duration, ValidatorIndex, SliceRequest, Vec<Slice>)>,
    now: Duration,
    received_bytes: usize,
    /// Added to every answer's delay.
    slowness: Duration,
}

impl<'a> World<'a> {
    fn new(
        archives: &'a BTreeMap<FileId, [Archive; 2]>,
        lies: impl IntoIterator<Item = (usize, Lie)>,
    ) -> Self {
        let (gatherer, lies) = (Arc::<Gatherer>::default(), lies.into_iter().collect());
        let held = Vec::from_iter((0..100).map(|it| PieceSet::from_iter([it])));
        gatherer.set_deal(&held);
        let (answers, now, received_bytes, slowness) = Default::default();
        Self {
            gatherer,
            archives,
            held,
            lies,
            asked: [0; 100],
            answers,
            now,
            received_bytes,
            slowness,
        }
    }

    fn archives(ids: &[FileId], bytes: &[u8]) -> BTreeMap<FileId, [Archive; 2]> {
        ids.iter().map(|&id| (id, Self::archives_of(id, bytes))).collect()
    }

    fn archives_of(id: FileId, bytes: &[u8]) -> [Archive; 2] {
        [pieces::code(id, bytes), forged(id, bytes)]
            .map(|objects| archive_of(id, (0..).zip(objects)).0)
    }

    /// Tries `read` after each answer, for up to a minute.
    fn run<T>(&mut self, read: impl Fn() -> Result<T, Error>) -> Option<T> {
        let end = self.now + Duration::from_secs(60);
        while self.now < end {
            if let Ok(found) = read() {
                return Some(found);
            }
            let requests = self.gatherer.take_requests(self.now);
            let liars =
                requests.iter().filter(|it| self.lies.contains_key(&it.0.as_usize())).count();
            // As few stall as it takes to make the reader wait.
            let needed = if requests.len() < 20 { 1 } else { requests.len() - 19 };
            let mut stalls = if needed <= liars { needed } else { 0 };
            requests
                .into_iter()
                .for_each(|(member, request)| self.answer(member, request, &mut stalls));
            let tick = self.now + Duration::from_millis(100);
            self.now = self.answers.iter().map(|it| it.0).fold(tick, Ord::min);
            for (_, member, request, slices) in self.answers.extract_if(.., |it| it.0 <= self.now) {
                self.gatherer.deliver(member, request, slices);
            }
        }
        None
    }

    fn answer(&mut self, member: ValidatorIndex, request: SliceRequest, stalls: &mut usize) {
        let (index, lie) = (member.as_usize(), self.lies.get(&member.as_usize()).copied());
        self.asked[index] += 1;
        let forges =
            lie == Some(Lie::Forge) || (lie == Some(Lie::ForgeLater) && self.asked[index] > 2);
        let held = request.pieces.iter().filter(|&it| self.held[index].contains(it)).take(20);
        let read = |piece| {
            self.archives[&request.stripe.chunk][usize::from(forges)].slice(
                request.stripe,
                piece,
                Caching::Allowed,
            )
        };
        let mut slices = Vec::from_iter(held.map(|it| read(it).unwrap()));
        let mut delay_ms = if lie.is_some() { 10 } else { 50 + index as u64 * 37 % 100 * 280 / 99 };
        match lie {
            Some(Lie::Stall) => return,
            Some(Lie::StallInTurn) if *stalls > 0 => return *stalls -= 1,
            Some(Lie::AnswerJustInTime) => delay_ms = 390,
            Some(Lie::Refuse) => slices.clear(),
            Some(Lie::Spoil) => slices.iter_mut().for_each(|it| it.pages[9] ^= 1),
            _ => {}
        }
        self.received_bytes += codec::encoded_size(&(request, &slices));
        let due = self.now + self.slowness + Duration::from_millis(delay_ms);
        self.answers.push((due, member, request, slices));
    }
}

/// `CHUNK_BLOCKS=137` makes the chunk a full one.
#[test]
fn w19_among_33_liars_an_old_receipt_takes_at_most_5_s_and_2_mb() {
    let blocks = std::env::var("CHUNK_BLOCKS").map_or(32, |it| it.parse().unwrap());
    let sample = Sample::of(&vec![&[blocks as u64 * 13; 2][..]; blocks], 350);
    let (id, entry) = (FileId::chunk(&sample.cut), sample.blocks[3].1.entries().nth(500).unwrap());
    // An id lies in the chunk of its deadline, which is seldom that of its transfer.
    let later = FileId { number: CutNumber(1), ..id };
    let archives = World::archives(&[id, later], &sample.bytes);
    let lies = [
        Lie::Stall,
        Lie::StallInTurn,
        Lie::AnswerJustInTime,
        Lie::Refuse,
        Lie::Spoil,
        Lie::Forge,
        Lie::ForgeLater,
    ];
    let mut holds = true;
    for tactics in [&[][..], &lies].into_iter().chain(lies.chunks(1)) {
        let mut worst = (Duration::ZERO, 0);
        for (first, stride) in (0..10).map(|it| (it * 10, 1)).chain([(0, 3), (1, 3), (2, 3)]) {
            let liars = (0..33).map(|it| (first + it * stride) % 100);
            let mut world = World::new(&archives, liars.zip(tactics.iter().copied().cycle()));
            let gatherer = world.gatherer.clone();
            let found = world.run(|| {
                let chunk = Chunk::open(gatherer.pages(later, Reach::Near))?;
                let position =
                    chunk.find_id(Bucket::at(entry.id.deadline()), &fingerprint(&entry.id))?;
                let chunk = Chunk::open(gatherer.pages(id, Reach::Near))?;
                let run = chunk.run(position.unwrap(), 1)?;
                chunk.results_path(run.results().height).map(|_| run.entry(0))
            });
            assert_eq!(found, Some(*entry), "{tactics:?} {first} {stride}");
            worst = (worst.0.max(world.now), worst.1.max(world.received_bytes));
        }
        println!("{worst:?} of {} bytes with {tactics:?}", id.size_bytes);
        holds &= worst.0 <= Duration::from_secs(5) && worst.1 <= 2_000_000;
    }
    assert!(holds);
}

#[test]
fn w19_one_page_comes_from_one_member_and_a_whole_chunk_costs_about_its_size() {
    let (id, bytes) = noise(3_000);
    let archives = World::archives(&[id], &bytes);
    let mut world = World::new(&archives, []);
    let pages = world.gatherer.pages(id, Reach::Near);
    world.run(|| pages.read(id.size_bytes - 1..id.size_bytes)).unwrap();
    assert_eq!(world.asked.iter().sum::<u32>(), 1);

    for (lie, most_tenths) in [(None, 11), (Some(Lie::Stall), 11), (Some(Lie::Forge), 40)] {
        let mut world = World::new(&archives, (0..33).filter_map(|it| Some((it * 3, lie?))));
        let pages = world.gatherer.pages(id, Reach::Whole);
        assert!(world.run(|| pages.read(0..id.size_bytes)).unwrap() == bytes);
        assert!(
            world.received_bytes <= bytes.len() * most_tenths / 10,
            "{lie:?} {}",
            world.received_bytes
        );
    }
}

/// A validator's reads give up after 4 s.
#[test]
fn w19_a_slow_refill_does_not_make_a_client_wait_longer_for_members_that_have_died() {
    let (id, bytes) = noise(3_000);
    let later = FileId { number: CutNumber(1), ..id };
    let archives = World::archives(&[id, later], &bytes);
    let mut world = World::new(&archives, []);
    world.slowness = Duration::from_millis(3_500);
    let pages = world.gatherer.pages(id, Reach::Whole);
    world.run(|| pages.read(0..5_000_000)).unwrap();
    // The answers that it no longer needs come too.
    while !world.answers.is_empty() {
        let has_waited = std::cell::Cell::new(false);
        world.run(|| {
            has_waited.replace(true).then_some(()).ok_or(Error::Unavailable(String::new()))
        });
    }

    (world.slowness, world.lies) =
        (Duration::ZERO, (0..33).map(|it| (it * 3, Lie::Stall)).collect());
    let (pages, began) = (world.gatherer.pages(later, Reach::Ahead), world.now);
    world.run(|| pages.read(0..100)).unwrap();
    assert!(world.now - began < Duration::from_secs(4), "{:?}", world.now - began);
}

#[test]
fn w19_twenty_honest_pieces_are_enough_whoever_holds_them() {
    let (id, bytes) = noise(100);
    let archives = World::archives(&[id], &bytes);
    for (holders, each, reach) in
        [(20, 1, Reach::Near), (1, 20, Reach::Near), (2, 10, Reach::Whole), (19, 1, Reach::Ahead)]
    {
        let mut world = World::new(&archives, (0..33).map(|it| (it, Lie::Forge)));
        world.held[33..].fill(PieceSet::default());
        for holder in 0..holders {
            world.held[70 + usize::from(holder)] =
                (0..each).map(|it| 70 + holder * each + it).collect();
        }
        let pages = world.gatherer.pages(id, reach);
        let read = world.run(|| pages.read(9_000..9_900));
        assert_eq!(
            read.as_deref(),
            (holders * each == 20).then_some(&bytes[9_000..9_900]),
            "{holders}"
        );
    }
}
