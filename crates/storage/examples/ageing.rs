//! Ages a store and measures it on the way: `ageing FOLDER SEGMENTS BATCHES_PER_SEGMENT`.
//!
//! Segments are small, but each stands for 0.8 s as it does at the target rate, and all other
//! settings are the defaults. Batches expire up to 30 s out of order, and every thousandth segment
//! holds a repair of a random old record. The data folder is real. The archive is in memory, so
//! its cost is given in requests.

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_lab_disk::MemoryArchive;
use tidewater_protocol::{Batch, Digest, Height, Position, Transfer, ValidatorIndex};
use tidewater_storage::{Checkpoint, Disk, Folder, IdLookup, Identity, Options, Store};
use tidewater_testkit::{START, TestNetwork};

type Outcome<T = ()> = Result<T, Box<dyn Error>>;

const SEGMENT_US: u64 = 800_000;
const INDEX_PAGE: u8 = 10;
const LOOK_UPS: u64 = 300;

struct Bench {
    network: TestNetwork,
    transfer: Transfer,
    archive: Arc<MemoryArchive>,
    batches_per_segment: u64,
    random: ChaCha8Rng,
    segments: u64,
    longest_step: Duration,
}

fn main() -> Outcome {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [parent, segments, batches] = arguments.as_slice() else {
        return Err("usage: ageing FOLDER SEGMENTS BATCHES_PER_SEGMENT".into());
    };
    let (last, network) = (segments.parse::<u64>()?, TestNetwork::new(1));
    let mut bench = Bench {
        transfer: network.transfer(0, 1, 1),
        network,
        archive: Arc::default(),
        batches_per_segment: batches.parse()?,
        random: ChaCha8Rng::seed_from_u64(0),
        segments: 0,
        longest_step: Duration::ZERO,
    };
    let folder = tempfile::tempdir_in(parent)?;
    println!(
        "| segments | index files | index KB | start ms | longest upkeep step ms | miss µs \
              | local hit µs | requests for an old batch: mean, most |"
    );
    for age in [64, 16, 4, 1].map(|share| last / share).into_iter().filter(|&age| age > 1_024) {
        bench.grow(&bench.open(folder.path())?, age)?;
        bench.measure(folder.path())?;
    }
    bench.damage_a_page(folder.path())?;
    bench.wipe(tempfile::tempdir_in(parent)?.path())
}

impl Bench {
    fn open(&self, folder: &Path) -> Outcome<Store> {
        let network = self.network.committee.network();
        let identity = Identity { network, owner: 0 };
        // Each write closes a segment, and no read is answered from the cache of batches.
        let archive = Some(self.archive.clone() as _);
        let options = Options { archive, segment_bytes: 1, cache_bytes: 0, ..Options::default() };
        Ok(Store::open(Arc::new(Folder::open(folder)?), identity, options)?)
    }

    fn batch(&self, segment: u64, number: u64) -> Batch {
        let made = START + Duration::from_micros(segment * SEGMENT_US + number);
        let lifetime = Duration::from_millis((segment + number) * 7_919 % 30_000);
        Batch::seal(ValidatorIndex(0), made, made + lifetime, [&self.transfer])
    }

    fn grow(&mut self, store: &Store, age: u64) -> Outcome {
        self.longest_step = Duration::ZERO;
        for segment in self.segments..age {
            if segment % 16 == 15 {
                let height = Height(segment - 1);
                store.put_checkpoint(Checkpoint { height, record: Digest::default() })?;
            }
            if segment % 1_000 == 999 {
                store.put_execution(Height(self.random.random_range(0..segment)), vec![1; 40])?;
            }
            store.put_execution(Height(segment), vec![1; 40])?;
            store.put_ids(segment, &[([7; 16], Position(segment))])?;
            let batches = (0..self.batches_per_segment).map(|number| self.batch(segment, number));
            store.write_batches(&batches.collect::<Vec<_>>())?;
            while {
                let (has_more, time) = timed(|| store.maintain());
                self.longest_step = self.longest_step.max(time);
                has_more?
            } {}
            if segment % 64 == 0 {
                while store.archive_one_segment()? {}
                while store.archive_index()? {}
            }
        }
        self.segments = age;
        Ok(())
    }

    fn measure(&mut self, folder: &Path) -> Outcome {
        let runs = index_files(folder)?;
        let size_bytes = runs.iter().map(|name| Ok(folder.join(name).metadata()?.len()));
        let index_kb = size_bytes.sum::<Outcome<u64>>()? / 1_000;
        let (store, start) = timed(|| self.open(folder));
        let store = store?;
        let mean_time = |first: u64, is_stored: bool| {
            let batches: Vec<_> = (first..first + LOOK_UPS).map(|it| self.batch(it, 0)).collect();
            let is_right = |it: &Batch| store.has_batch(it.digest()).ok() == Some(is_stored);
            timed(|| assert!(batches.iter().all(is_right))).1 / LOOK_UPS as u32
        };
        let (miss, hit) = (mean_time(self.segments, false), mean_time(self.segments - 500, true));
        let mut requests = Vec::new();
        for _ in 0..LOOK_UPS {
            let segment = self.random.random_range(0..self.segments - 1_024);
            let (batch, before) = (self.batch(segment, 0), self.archive.requests());
            assert_eq!(store.batch(batch.digest())?, Some(batch));
            requests.push(self.archive.requests() - before);
            assert_eq!(store.find_id(segment, &[7; 16])?, IdLookup::Found(Position(segment)));
        }
        println!(
            "| {} | {} | {index_kb} | {:.1} | {:.1} | {:.1} | {:.1} | {:.1}, {} |",
            self.segments,
            runs.len(),
            start.as_secs_f64() * 1e3,
            self.longest_step.as_secs_f64() * 1e3,
            miss.as_secs_f64() * 1e6,
            hit.as_secs_f64() * 1e6,
            requests.iter().sum::<usize>() as f64 / LOOK_UPS as f64,
            requests.iter().max().unwrap_or(&0),
        );
        Ok(())
    }

    /// Damages the first page of the largest file, and reads on until every batch is back.
    fn damage_a_page(&self, folder: &Path) -> Outcome {
        let size_bytes = |name: &String| folder.join(name).metadata().map_or(0, |it| it.len());
        let runs = index_files(folder)?.into_iter();
        let name =
            runs.filter(|name| first_byte(folder, name) == INDEX_PAGE).max_by_key(size_bytes);
        let name = name.ok_or("there is no leaf")?;
        let mut bytes = std::fs::read(folder.join(&name))?;
        bytes[100] ^= 1;
        std::fs::write(folder.join(&name), bytes)?;

        let first: u64 = name.split('-').nth(1).ok_or("a run's name has a start")?.parse()?;
        let (store, before, began) = (self.open(folder)?, self.archive.requests(), Instant::now());
        let mut waits = 0;
        for number in 0..40 * self.batches_per_segment {
            let batch = self.batch(first + number % 40, number / 40);
            while store.has_batch(batch.digest()).is_err() {
                assert_eq!(store.execution(Height(self.segments))?, None, "new keys are answered");
                store.maintain()?;
                waits += 1;
            }
        }
        assert!(waits > 0, "no look-up met the damage");
        let requests = self.archive.requests() - before;
        println!("a damaged page of {name}: {:.1?} and {requests} requests", began.elapsed());
        Ok(())
    }

    fn wipe(&self, empty_folder: &Path) -> Outcome {
        let (before, began) = (self.archive.requests(), Instant::now());
        let store = self.open(empty_folder)?;
        store.archive_index()?;
        let offered = store.earlier_archive().ok_or("the archive was not found")?;
        store.take_up_archive(offered)?;
        let (time, requests) = (began.elapsed(), self.archive.requests() - before);
        for segment in (0..=offered.height.0).step_by(97) {
            assert!(store.batch(self.batch(segment, 0).digest())?.is_some());
        }
        let left = self.segments - offered.height.0 - 1;
        println!("a wipe: {time:.1?} and {requests} request; {left} segments are left to peers");
        Ok(())
    }
}

fn index_files(folder: &Path) -> Outcome<Vec<String>> {
    Ok(Folder::open(folder)?.list()?.into_iter().filter(|it| it.starts_with("index-")).collect())
}

/// The kind of a file's first record.
fn first_byte(folder: &Path, name: &str) -> u8 {
    std::fs::read(folder.join(name)).map_or(0, |bytes| bytes[0])
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let began = Instant::now();
    (work(), began.elapsed())
}
