//! What each validator on this host costs: asked of the operating system, and of its metrics.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use procfs::process::Process;
use procfs::{CurrentSI, KernelStats};
use serde::{Deserialize, Serialize};

use crate::layout::Service;
use crate::{Layout, clock, files, process};

/// Threads and metrics are read less often than the rest: at 100 validators they are many.
const DETAIL_EVERY_S: usize = 3;
const METRICS_TIMEOUT: Duration = Duration::from_millis(800);

/// The one counter in which it matters which peer is meant.
pub(crate) const EVIDENCE: &str = "evidence_total";

/// What one validator used from the start of the load until it had drained, over all restarts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// User and system time in each second.
    pub cpu_ms: Vec<u32>,
    /// The time for which its host's cores were idle in each second.
    pub host_idle_ms: Vec<u32>,
    /// The time that other virtual machines took from them.
    pub host_stolen_ms: Vec<u32>,
    /// Resident memory at the end of each second; 0 while it is down.
    pub rss_mb: Vec<u32>,
    /// The most resident memory that any of its processes ever had.
    pub peak_rss_mb: u32,
    /// What it says that its memory is bounded by, if it could be asked.
    #[serde(default)]
    pub memory_bound_mb: Option<u32>,
    /// How much its data folder grew.
    pub disk_bytes: u64,
    /// CPU time by the name of the thread, without its number.
    pub thread_cpu_ms: BTreeMap<String, f64>,
    /// How much each of its metrics' counters grew, summed over peers.
    pub counters: BTreeMap<String, f64>,
}

/// Watches validators, each from a thread of its own so that a frozen one delays no other.
pub(crate) struct Watch {
    stop: Arc<AtomicBool>,
    threads: Vec<(u16, JoinHandle<Usage>)>,
}

impl Watch {
    pub fn start(layout: &Layout, validators: &[u16], start_us: u64) -> Self {
        let stop = Arc::new(AtomicBool::new(false));
        let spawn = |&validator: &u16| {
            let (sampler, stop) = (Sampler::new(layout.clone(), validator), stop.clone());
            (validator, thread::spawn(move || sampler.run(start_us, &stop)))
        };
        Self { threads: validators.iter().map(spawn).collect(), stop }
    }

    /// Takes a last sample, at the next whole second.
    pub fn finish(mut self) -> BTreeMap<u16, Usage> {
        let threads = std::mem::take(&mut self.threads);
        drop(self);
        let join = |(validator, thread): (u16, JoinHandle<Usage>)| {
            (validator, thread.join().expect("sampling does not panic"))
        };
        threads.into_iter().map(join).collect()
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        self.stop.store(true, Ordering::Relaxed);
    }
}

/// The last readings of counters that start again from zero with each process.
#[derive(Default)]
struct Readings {
    process: i32,
    cpu_ms: u64,
    threads: BTreeMap<String, f64>,
    counters: BTreeMap<String, f64>,
}

struct Sampler {
    layout: Layout,
    validator: u16,
    last: Readings,
    /// The host's idle and stolen time at the last sample.
    last_host_ms: [u64; 2],
    usage: Usage,
}

impl Sampler {
    fn new(layout: Layout, validator: u16) -> Self {
        Self {
            layout,
            validator,
            last: Readings::default(),
            last_host_ms: [0; 2],
            usage: Usage::default(),
        }
    }

    fn run(mut self, start_us: u64, stop: &AtomicBool) -> Usage {
        let disk = self.layout.data_folder(self.validator.into());
        thread::sleep(clock::until(start_us - 500_000));
        let disk_before = files::allocated_bytes(&disk);
        self.sample(true);
        thread::sleep(clock::until(start_us));
        self.sample(false);
        self.usage = Usage { memory_bound_mb: self.usage.memory_bound_mb, ..Usage::default() };
        for second in 1.. {
            thread::sleep(clock::until(start_us + second as u64 * 1_000_000));
            let is_last = stop.load(Ordering::Relaxed);
            // Each validator has its turn in another second, to spread the cost.
            self.sample(is_last || (second + usize::from(self.validator)) % DETAIL_EVERY_S == 0);
            if is_last {
                break;
            }
        }
        self.usage.disk_bytes = files::allocated_bytes(&disk).saturating_sub(disk_before);
        self.usage
    }

    fn sample(&mut self, in_detail: bool) {
        let found = process::find(&self.layout.home(self.validator.into()));
        let (cpu_ms, rss_mb) = found.and_then(|one| self.read(&one, in_detail)).unwrap_or((0, 0));
        self.usage.cpu_ms.push(cpu_ms);
        self.usage.rss_mb.push(rss_mb);
        let [idle_before, stolen_before] = self.last_host_ms;
        self.last_host_ms = host_idle_and_stolen_ms().unwrap_or(self.last_host_ms);
        self.usage.host_idle_ms.push(self.last_host_ms[0].saturating_sub(idle_before) as u32);
        self.usage.host_stolen_ms.push(self.last_host_ms[1].saturating_sub(stolen_before) as u32);
    }

    fn read(&mut self, process: &Process, in_detail: bool) -> Option<(u32, u32)> {
        let (stat, status) = (process.stat().ok()?, process.status().ok()?);
        if self.last.process != process.pid {
            self.last = Readings { process: process.pid, ..Readings::default() };
        }
        let megabytes = |kibibytes: Option<u64>| (kibibytes.unwrap_or(0) / 1024) as u32;
        self.usage.peak_rss_mb = self.usage.peak_rss_mb.max(megabytes(status.vmhwm));
        let cpu_ms = ticks_to_ms(stat.utime + stat.stime);
        let used_ms = cpu_ms.saturating_sub(std::mem::replace(&mut self.last.cpu_ms, cpu_ms));
        if in_detail {
            add_growth(&mut self.usage.thread_cpu_ms, &mut self.last.threads, threads(process));
        }
        if in_detail && stat.state != 'T' {
            let page =
                admin_page(&self.layout.address(self.validator.into(), Service::Admin), "/metrics");
            let page = page.unwrap_or_default();
            self.usage.memory_bound_mb = memory_bound_mb(&page).or(self.usage.memory_bound_mb);
            let counters = counters(&page);
            add_growth(&mut self.usage.counters, &mut self.last.counters, counters);
        }
        Some((used_ms as u32, megabytes(status.vmrss)))
    }
}

fn add_growth(
    sums: &mut BTreeMap<String, f64>,
    last: &mut BTreeMap<String, f64>,
    readings: BTreeMap<String, f64>,
) {
    for (name, reading) in readings {
        let growth = reading - last.insert(name.clone(), reading).unwrap_or(0.0);
        if growth > 0.0 {
            *sums.entry(name).or_default() += growth;
        }
    }
}

fn ticks_to_ms(ticks: u64) -> u64 {
    ticks * 1000 / procfs::ticks_per_second()
}

fn host_idle_and_stolen_ms() -> Option<[u64; 2]> {
    let cores = KernelStats::current().ok()?.total;
    Some([cores.idle + cores.iowait.unwrap_or(0), cores.steal.unwrap_or(0)].map(ticks_to_ms))
}

fn threads(process: &Process) -> BTreeMap<String, f64> {
    let mut by_name = BTreeMap::new();
    for stat in process.tasks().into_iter().flatten().flatten().flat_map(|thread| thread.stat()) {
        let name = stat.comm.trim_end_matches(|last: char| last.is_ascii_digit() || last == '-');
        *by_name.entry(name.into()).or_default() += ticks_to_ms(stat.utime + stat.stime) as f64;
    }
    by_name
}

pub(crate) fn admin_page(address: &str, path: &str) -> Option<String> {
    ask_admin(address, &format!("GET {path}"))
}

/// HTTP/1.0 needs no client: the body is all that comes before the connection closes.
pub(crate) fn ask_admin(address: &str, request: &str) -> Option<String> {
    let address = address.to_socket_addrs().ok()?.next()?;
    let mut stream = TcpStream::connect_timeout(&address, METRICS_TIMEOUT).ok()?;
    stream.set_read_timeout(Some(METRICS_TIMEOUT)).ok()?;
    stream.write_all(format!("{request} HTTP/1.0\r\nHost: localhost\r\n\r\n").as_bytes()).ok()?;
    let mut response = String::new();
    stream.read_to_string(&mut response).ok()?;
    Some(response.split_once("\r\n\r\n")?.1.into())
}

fn memory_bound_mb(page: &str) -> Option<u32> {
    let bytes = page.lines().find_map(|line| line.strip_prefix("tidewater_memory_bound_bytes "))?;
    Some((bytes.parse::<f64>().ok()? / f64::from(1 << 20)) as u32)
}

/// The counters of a Prometheus page, as `name` or `name/label value/…`, summed over peers.
fn counters(page: &str) -> BTreeMap<String, f64> {
    let mut sums = BTreeMap::new();
    for (series, value) in page.lines().filter_map(|line| line.rsplit_once(' ')) {
        let (name, labels) = series.trim_end_matches('}').split_once('{').unwrap_or((series, ""));
        let is_counter = ["_total", "_sum", "_count"].iter().any(|end| name.ends_with(end));
        if let (true, Ok(value)) = (is_counter && !name.starts_with('#'), value.parse::<f64>()) {
            let labels = labels.split(',').filter_map(|label| label.split_once('='));
            let is_kept = |key: &str| key != "peer" || name.ends_with(EVIDENCE);
            let kept = labels.filter(|(key, _)| is_kept(key)).map(|(_, v)| v.trim_matches('"'));
            let key = [name.trim_start_matches("tidewater_")].into_iter().chain(kept);
            *sums.entry(key.collect::<Vec<_>>().join("/")).or_default() += value;
        }
    }
    sums
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counters_are_summed_over_peers_and_grow_across_a_restart() {
        let page = |bytes| {
            counters(&format!(
                "# TYPE tidewater_sent counter\ntidewater_height 9\n\
                 tidewater_sent_total{{peer=\"1\",lane=\"repair\"}} {bytes}\n\
                 tidewater_sent_total{{peer=\"2\",lane=\"repair\"}} 1\n"
            ))
        };
        let (mut sums, mut last) = (BTreeMap::new(), page(10));
        add_growth(&mut sums, &mut last, page(30));
        add_growth(&mut sums, &mut BTreeMap::new(), page(4));
        assert_eq!(sums, BTreeMap::from([("sent_total/repair".into(), 25.0)]));
    }
}
