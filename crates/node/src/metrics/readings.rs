//! The metrics that are read at each scrape, and cost nothing in between.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeLabelSet, NoLabelSet};
use prometheus_client::metrics::MetricType::{self, Counter, Gauge};
use tidewater_links::LaneStatistics;
use tidewater_protocol::{Lane, Timestamp};
use tidewater_validator::{Readiness, Status};

use super::threads;
use crate::parts::Parts;
use crate::reports::wholeness::Wholeness;

#[derive(derive_more::Debug)]
#[debug("Readings")]
pub(crate) struct Readings(pub(crate) Arc<Parts>);

/// A metric's type, name and help.
type Description = (MetricType, &'static str, &'static str);

type LaneReading = fn(&LaneStatistics) -> f64;

const LANE_METRICS: [(Description, LaneReading); 7] = [
    ((Counter, "peer_sent_bytes", "Bytes sent."), |it| it.sent_bytes as f64),
    ((Counter, "peer_received_bytes", "Bytes received."), |it| it.received_bytes as f64),
    ((Counter, "peer_connections", "Connections made."), |it| it.connections as f64),
    ((Counter, "peer_dropped_frames", "Messages not sent."), |it| it.dropped_frames as f64),
    ((Counter, "peer_throttled_seconds", "Time not read."), |it| it.throttled.as_secs_f64()),
    ((Gauge, "peer_outbox_bytes", "Waiting to be sent."), |it| it.outbox_bytes as f64),
    ((Gauge, "peer_intake_bytes", "Received, not yet dealt with."), |it| it.intake_bytes as f64),
];

impl Collector for Readings {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let mut page = Page(encoder);
        let status = self.0.queries.progress.borrow().status.clone();
        self.write_chain(&mut page, &status)?;
        self.write_rooms(&mut page)?;
        self.write_history(&mut page)?;
        self.write_queues(&mut page, &status)?;
        self.write_peers(&mut page, &status)?;
        self.write_members(&mut page, &status)?;
        self.write_certificate(&mut page)?;
        self.write_machine(&mut page)
    }
}

impl Readings {
    fn write_certificate(&self, page: &mut Page) -> fmt::Result {
        let life_s = self.0.api_certificate.as_ref().map_or(f64::INFINITY, |it| {
            it.expiry()
                .elapsed()
                .map_or_else(|it| it.duration().as_secs_f64(), |it| -it.as_secs_f64())
        });
        page.gauge("api_certificate_life_seconds", "Until the API's certificate expires.", life_s)
    }

    fn write_chain(&self, page: &mut Page, status: &Status) -> fmt::Result {
        let Status { readiness, committed, executed, ordering, .. } = status;
        let age = |timestamp: Timestamp| self.0.clock.now().ledger.since(timestamp).as_secs_f64();
        let log_length = self.0.queries.reader.head().next_position().0;
        let is_ready = *readiness == Readiness::Ready && self.0.queries.is_caught_up();
        page.gauge("ready", "1 while transfers are taken.", is_ready)?;
        let signer = self.0.signer.standing().contact;
        page.gauge("signer_up", "1 while the signer signs.", signer.is_present())?;
        page.gauge("round", "The round in progress.", ordering.round.0 as f64)?;
        let leader = ordering.leader.map_or(-1, |leader| i32::from(leader.0));
        page.gauge("leader", "Who leads it, or -1.", leader)?;
        page.gauge("committed_height", "The last final block.", committed.height.0 as f64)?;
        page.gauge("executed_height", "The last executed block.", executed.height.0 as f64)?;
        page.gauge("commit_age_seconds", "The last final block's age.", age(committed.timestamp))?;
        page.gauge("execution_age_seconds", "The last executed one's.", age(executed.timestamp))?;
        page.gauge("log_length", "Entries in the log.", log_length as f64)?;
        let quorum = self.0.seat().committee.quorum() as f64;
        page.gauge("quorum_size", "How many validators a decision takes.", quorum)?;
        let failed_rounds = (Counter, "failed_rounds", "Rounds that timed out.");
        page.write(failed_rounds, [(None::<NoLabelSet>, ordering.failed_rounds as f64)])
    }

    fn write_rooms(&self, page: &mut Page) -> fmt::Result {
        let rooms = self.0.queries.reader.rooms();
        let rows = rooms.iter().map(|it| {
            (Some([("currency", it.currency.to_string()), ("kind", it.kind.to_owned())]), it)
        });
        let used = rows.clone().map(|(labels, room)| (labels, room.used as f64));
        page.write((Gauge, "room_used", "New accounts, settings, freezes or legs on hold."), used)?;
        let limits = rows.map(|(labels, room)| (labels, room.limit as f64));
        page.write((Gauge, "room_limit", "How many of those it may have."), limits)
    }

    fn write_history(&self, page: &mut Page) -> fmt::Result {
        let history = self.0.history();
        let is_whole = history.is_whole
            && !matches!(Wholeness::of(&self.0, Duration::MAX), Wholeness::Unread(_));
        page.gauge("history_whole", "1 while every block is held here.", is_whole)?;
        page.gauge("refill_blocks", "Old blocks to fetch or check.", history.refill_blocks as f64)?;
        let (reader, duty) = (&self.0.queries.reader, self.0.queries.reader.duty());
        let lost = reader.lost_cuts().len() as f64;
        page.gauge("lost_cuts", "Cuts whose chunks no member supplies.", lost)?;
        page.gauge("cuts", "Cuts so far.", reader.history().table().count() as f64)?;
        page.gauge(
            "coded_cuts",
            "Cuts of which a quorum has declared its pieces.",
            duty.coded as f64,
        )?;
        page.gauge(
            "dealt_pieces",
            "Pieces of each coded chunk to keep here.",
            duty.pieces.len() as f64,
        )?;
        page.gauge(
            "whole_members",
            "Members that hold every block.",
            history.whole_members() as f64,
        )
    }

    fn write_queues(&self, page: &mut Page, status: &Status) -> fmt::Result {
        let Status { dissemination: batches, ordering, .. } = status;
        page.gauge(
            "waiting_transfers",
            "Submitted, unanswered.",
            self.0.admission.waiting() as f64,
        )?;
        page.gauge("queued_bytes", "Admitted, not yet in a batch.", batches.queued_bytes as f64)?;
        page.gauge("in_flight_bytes", "Our unexecuted batches.", batches.in_flight_bytes as f64)?;
        page.gauge("handed_off_bytes", "With other authors.", batches.handed_off_bytes as f64)?;
        let wait_s = batches.wait.as_secs_f64();
        page.gauge("batch_wait_seconds", "How long peers' batches wait here.", wait_s)?;
        page.gauge(
            "window_bytes",
            "The window that it gives each author.",
            batches.window_bytes as f64,
        )?;
        page.gauge(
            "granted_bytes",
            "The window that a quorum gives it.",
            batches.granted_bytes as f64,
        )?;
        page.gauge("wanted_batches", "Certified, not here yet.", batches.wanted_batches as f64)?;
        let certificates = ordering.waiting_certificates as f64;
        page.gauge("waiting_certificates", "Not yet in a block.", certificates)?;
        page.gauge("uncertified_blocks", "Executed, unsigned.", status.uncertified_blocks as f64)
    }

    fn write_peers(&self, page: &mut Page, status: &Status) -> fmt::Result {
        let peers: Vec<_> = self.0.links.statistics().map(|(peer, it)| (peer.0, it)).collect();
        let up = peers.iter().map(|(peer, it)| (*peer, it.is_connected().into()));
        page.by_peer((Gauge, "peer_up", "1 while all lanes are connected."), up)?;
        let trips =
            peers.iter().filter_map(|(peer, it)| Some((*peer, it.round_trip?.as_secs_f64())));
        page.by_peer((Gauge, "peer_round_trip_seconds", "The last ping."), trips)?;
        let duplicates = peers.iter().map(|(peer, it)| (*peer, it.duplicate_connections as f64));
        let help = "Connections that showed two processes with its key.";
        page.by_peer((Counter, "peer_duplicate_connections", help), duplicates)?;
        let window_bytes = self.0.seat().committee.parameters().author_window_bytes as f64;
        let windows = status.dissemination.windows.iter().map(|it| it.bytes as f64 / window_bytes);
        page.by_peer((Gauge, "peer_window_ratio", "Its quota in use."), (0..).zip(windows))?;
        let culprits = self.0.evidence.count_by_culprit().into_iter();
        let proofs = culprits.map(|(peer, count)| (peer.0, count as f64));
        page.by_peer((Counter, "evidence", "Proofs kept of its lies."), proofs)?;

        LANE_METRICS.into_iter().try_for_each(|(description, read)| {
            let rows = peers.iter().flat_map(|(peer, it)| {
                Lane::ALL.into_iter().zip(&it.lanes).map(move |(lane, statistics)| {
                    let lane = format!("{lane:?}").to_lowercase();
                    (Some([("peer", peer.to_string()), ("lane", lane)]), read(statistics))
                })
            });
            page.write(description, rows)
        })
    }

    fn write_members(&self, page: &mut Page, status: &Status) -> fmt::Result {
        let (seat, slow) = (self.0.seat(), &status.dissemination.slow_members);
        let spared = seat.committee.members().map(|it| (it.0, slow.contains(it).into()));
        page.by_peer((Gauge, "peer_stepped_back", "1 while it is spared work as slow."), spared)?;
        let members = self.0.queries.progress.borrow().members.clone();
        let members = (0_u16..).zip(&*members);
        let votes = members
            .clone()
            .filter_map(|(peer, it)| Some((peer, f64::from(it.votes_in_time?) / 100.0)));
        let help = "The part of the last 100 blocks for which its vote came in time.";
        page.by_peer((Gauge, "peer_votes_in_time_ratio", help), votes)?;
        let releases = members.filter_map(|(peer, it)| {
            Some((Some([("peer", peer.to_string()), ("release", it.release?.to_string())]), 1.0))
        });
        page.write((Gauge, "peer_release", "1 for the release that it says it runs."), releases)
    }

    fn write_machine(&self, page: &mut Page) -> fmt::Result {
        page.gauge(
            "disk_full",
            "1 while batches are refused for lack of space.",
            self.0.store.is_full(),
        )?;
        if let Ok(bytes) = self.0.store.available_bytes() {
            page.gauge("disk_available_bytes", "Free space under the data folder.", bytes as f64)?;
        }
        if let Some(bytes) = threads::resident_bytes() {
            page.gauge("resident_memory_bytes", "Memory in use.", bytes as f64)?;
        }
        let memory = self.0.memory.read().clone();
        page.gauge("memory_bound_bytes", "What that must stay under.", memory.bound_bytes as f64)?;
        let parts = memory.parts.map(|(part, bytes)| (Some([("part", part)]), bytes as f64));
        page.write((Gauge, "memory_plan_bytes", "The most that each part may take."), parts)?;
        let times = threads::times_by_name();
        let by_thread =
            times.iter().map(|(name, times)| (Some([("thread", name.as_str())]), times));
        let running = by_thread.clone().map(|(labels, it)| (labels, it.running.as_secs_f64()));
        page.write((Counter, "thread_cpu_seconds", "Time on a core."), running)?;
        let waiting = by_thread.map(|(labels, it)| (labels, it.waiting.as_secs_f64()));
        page.write((Counter, "thread_starved_seconds", "Time spent waiting for a core."), waiting)
    }
}

/// One scrape being written.
struct Page<'a>(DescriptorEncoder<'a>);

impl Page<'_> {
    fn gauge(
        &mut self,
        name: &'static str,
        help: &'static str,
        value: impl Into<f64>,
    ) -> fmt::Result {
        self.write((Gauge, name, help), [(None::<NoLabelSet>, value.into())])
    }

    fn by_peer(
        &mut self,
        metric: Description,
        rows: impl Iterator<Item = (u16, f64)>,
    ) -> fmt::Result {
        self.write(metric, rows.map(|(peer, value)| (Some([("peer", peer)]), value)))
    }

    fn write(
        &mut self,
        (kind, name, help): Description,
        rows: impl IntoIterator<Item = (Option<impl EncodeLabelSet>, f64)>,
    ) -> fmt::Result {
        let mut metric = self.0.encode_descriptor(name, help, None, kind)?;
        let encode = |row: &mut prometheus_client::encoding::MetricEncoder, value: f64| match kind {
            Counter => row.encode_counter::<NoLabelSet, _, f64>(&value, None),
            _ => row.encode_gauge(&value),
        };
        rows.into_iter().try_for_each(|(labels, value)| match labels {
            Some(labels) => encode(&mut metric.encode_family(&labels)?, value),
            None => encode(&mut metric, value),
        })
    }
}
