//! Prometheus metrics: one prefix, base units, and no label for a peer or a slot.
//!
//! Counters are fed by a [`Meter`] on the machine's thread. Gauges are read when they are scraped.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use larkspur_chain_view::confirmation::Confirmation;
use larkspur_chain_view::finding::Check;
use larkspur_chain_view::snapshot::Outlook;
use larkspur_chain_view::state::NodeState;
use larkspur_gateway::QueueStatus;
use larkspur_gateway::retrieval::keeper::ArchiveStatus;
use larkspur_protocol::readiness::Abstention;
use larkspur_protocol::{Backlog, Counters, DiskReply, Dropped, Event, EventKind, Input, Output};
use larkspur_runtime::Observer;
use larkspur_text::json::reason_name;
use larkspur_wire::{Ground, Purpose, Reason, Time, Verdict, headers_bytes};
use prometheus::core::Collector;
use prometheus::{
    Gauge, HistogramOpts, HistogramVec, IntCounter, IntCounterVec, IntGauge, IntGaugeVec, Opts,
    Registry, TextEncoder,
};

/// The buckets of the time to a verdict. One ends at exactly 4 s, which makes "on time" a count and
/// not an estimate.
const VERDICT_BUCKETS_S: [f64; 11] = [0.5, 1.0, 1.5, 2.0, 2.5, 3.0, 3.25, 3.5, 3.75, 4.0, 6.0];
/// The buckets of the time for a gateway's call. One ends at 16 s, which a healthy put stays
/// within: one slot plus the deadline.
const CALL_BUCKETS_S: [f64; 10] = [0.25, 0.5, 1.0, 2.0, 4.0, 8.0, 12.0, 16.0, 28.0, 64.0];

/// The code of a call whose connection closed before it was answered. It is nginx's.
pub(crate) const CLIENT_GAVE_UP: &str = "499";

/// The gauges' values, which are read afresh for each scrape.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Gauges {
    pub ready: bool,
    /// The first slot whose version of the protocol this program lacks.
    pub upgrade_by_slot: Option<u64>,
    pub outlook: Option<Outlook>,
    /// The name of each check that a node makes of itself, and whether it fails.
    pub failing: [(&'static str, bool); Check::ALL.len()],
    pub disk_failing: bool,
    pub slot: Option<u64>,
    pub peers: usize,
    pub missing_decisions: usize,
    pub archive: ArchiveStatus,
    pub queue: QueueStatus,
    pub view_share: f64,
    pub backlog: Backlog,
    pub queued_bytes: usize,
    pub blob_bytes_max: usize,
}

/// The counters and histograms of a process.
pub(crate) struct Metrics {
    /// A gateway's part in settlement, whose gauges are read at each scrape.
    pub collector: OnceLock<Arc<larkspur_signers::Collector>>,
    registry: Registry,
    verdict_seconds: HistogramVec,
    verdicts: IntCounterVec,
    votes: IntCounter,
    confirmations: IntCounterVec,
    damaged: IntCounter,
    blob_bytes: IntCounter,
    sent_bytes: [IntCounter; Purpose::ALL.len()],
    received_bytes: IntCounter,
    overruns: IntCounter,
    dropped: [IntCounter; Dropped::ALL.len()],
    unsent: IntCounter,
    calls: IntCounterVec,
    client_bytes: IntCounterVec,
    call_seconds: HistogramVec,
}

/// Defines metrics. Their names are constants, so a failure is a bug.
struct Definitions(Registry);

impl Definitions {
    fn new() -> Self {
        Self(Registry::new_custom(Some("larkspur".into()), None).expect("a valid prefix"))
    }

    fn add<C: Collector + Clone + 'static>(&self, metric: prometheus::Result<C>) -> C {
        let metric = metric.expect("a valid name");
        self.0.register(Box::new(metric.clone())).expect("a unique name");
        metric
    }

    fn counter(&self, name: &str, help: &str) -> IntCounter {
        self.add(IntCounter::new(name, help))
    }

    fn counters(&self, name: &str, labels: &[&str], help: &str) -> IntCounterVec {
        self.add(IntCounterVec::new(Opts::new(name, help), labels))
    }

    fn histograms(&self, name: &str, label: &str, buckets: &[f64], help: &str) -> HistogramVec {
        self.add(HistogramVec::new(
            HistogramOpts::new(name, help).buckets(buckets.into()),
            &[label],
        ))
    }

    fn gauge(&self, name: &str, value: usize, help: &str) {
        self.add(IntGauge::new(name, help)).set(value as i64);
    }

    /// A gauge that is 1 or 0 for each value of one `label`.
    fn flags(&self, name: &str, label: &str, values: &[(&str, bool)], help: &str) {
        let gauges = self.add(IntGaugeVec::new(Opts::new(name, help), &[label]));
        values
            .iter()
            .for_each(|&(value, is_set)| gauges.with_label_values(&[value]).set(is_set.into()));
    }
}

impl Metrics {
    pub fn new() -> Self {
        let new = Definitions::new();
        let sent = new.counters("sent_bytes_total", &["purpose"], "Sent, with IP and UDP headers.");
        let dropped = new.counters("dropped_total", &["cause"], "Datagrams and requests dropped.");
        let help = "From the start of a slot to the end of its verdict's sync.";
        let verdict_seconds =
            new.histograms("verdict_seconds", "verdict", &VERDICT_BUCKETS_S, help);
        let verdicts = new.counters("verdicts_total", &["reason"], "Verdicts that were synced.");
        // A series has to be there at zero, or its first increase is not seen.
        for reason in Reason::ALL {
            verdicts.with_label_values(&[reason_name(reason)]);
        }
        for verdict in ["available", "unavailable"] {
            verdict_seconds.with_label_values(&[verdict]);
        }
        let help = "Whole blobs that were fetched or not, by the ground of the slot's verdict.";
        let confirmations = new.counters("confirmations_total", &["ground", "outcome"], help);
        for ground in Ground::ALL.map(Some).into_iter().chain([None]) {
            for outcome in ["confirmed", "unconfirmed"] {
                confirmations.with_label_values(&[ground_label(ground), outcome]);
            }
        }
        let help = "The duration of the puts and gets that succeeded.";
        Self {
            verdict_seconds,
            call_seconds: new.histograms("gateway_call_seconds", "call", &CALL_BUCKETS_S, help),
            calls: new.counters("gateway_calls_total", &["call", "code"], "Puts and gets."),
            client_bytes: new.counters(
                "gateway_payload_bytes_total",
                &["client", "call"],
                "Bytes put and got, by API key.",
            ),
            verdicts,
            confirmations,
            votes: new.counter("votes_total", "Votes handed to the chain."),
            damaged: new.counter("custody_damaged_total", "Files found damaged or missing."),
            blob_bytes: new.counter("published_bytes_total", "The blobs that were published."),
            sent_bytes: Purpose::ALL.map(|it| sent.with_label_values(&[it.name()])),
            received_bytes: new.counter("received_bytes_total", "Received, with headers."),
            overruns: new.counter("socket_overruns_total", "Times that the socket overflowed."),
            dropped: Dropped::ALL.map(|it| dropped.with_label_values(&[it.name()])),
            unsent: dropped.with_label_values(&["send_refused"]),
            collector: OnceLock::new(),
            registry: new.0,
        }
    }

    /// Counts the `bytes` of a payload that `client` has put or got.
    pub fn gateway_moved(&self, client: &str, call: &str, bytes: usize) {
        self.client_bytes.with_label_values(&[client, call]).inc_by(bytes as u64);
    }

    /// Starts each series of a gateway's calls at zero, or its first increase would not be seen.
    pub fn expect_gateway_calls(&self) {
        for call in ["put", "get"] {
            self.gateway_moved("", call, 0);
        }
        for call in ["put", "get", "proof"] {
            let own = if call == "put" { &["408", "413", "429"][..] } else { &["404"] };
            for code in ["200", "400", "401", CLIENT_GAVE_UP, "503"].iter().chain(own) {
                self.calls.with_label_values(&[call, code]);
            }
            self.call_seconds.with_label_values(&[call]);
        }
    }

    pub fn gateway_answered(&self, call: &str, code: &str, after: Duration) {
        self.calls.with_label_values(&[call, code]).inc();
        if code == "200" {
            self.call_seconds.with_label_values(&[call]).observe(after.as_secs_f64());
        }
    }

    /// Writes all metrics, with the gauges in `gauges`, in Prometheus's text format.
    pub fn render(&self, gauges: Gauges) -> String {
        let now = Definitions::new();
        now.gauge("ready", gauges.ready.into(), "Whether /health answers 200.");
        let cause = gauges.outlook.and_then(|it| it.abstention).map(Abstention::name);
        let causes = Abstention::NAMES.map(|name| (name, cause == Some(name)));
        now.flags("abstaining", "cause", &causes, "Why the node cannot decide the next slot.");
        let is_reached = |ground| gauges.outlook.is_some_and(|it| it.grounds.contains(ground));
        let grounds = Ground::ALL.map(|ground| (ground.name(), is_reached(ground)));
        now.flags(
            "ground_reachable",
            "ground",
            &grounds,
            "What the view can reach in the next slot.",
        );
        let help = "Whether the chain has named a version of the protocol that this program lacks.";
        now.gauge("upgrade_needed", gauges.upgrade_by_slot.is_some().into(), help);
        let version = crate::VERSION.get().copied().unwrap_or(env!("CARGO_PKG_VERSION"));
        now.flags("build_info", "version", &[(version, true)], "The version, and its commit.");
        now.flags("check_failing", "check", &gauges.failing, "What `doctor` would say to change.");
        now.gauge("disk_failing", gauges.disk_failing.into(), "Whether the disk is failing.");
        now.gauge("latest_slot", gauges.slot.unwrap_or(0) as usize, "The last slot announced.");
        now.gauge("peers", gauges.peers, "Peers whose address is checked.");
        now.gauge("decision_gaps", gauges.missing_decisions, "Gaps in the last hour's decisions.");
        let QueueStatus { queued, unknown, longest_wait } = gauges.queue;
        now.gauge("gateway_queued_puts", queued, "Durable puts that are queued.");
        now.gauge("gateway_unknown_puts", unknown, "Durable puts whose status is unknown.");
        let help = "How long the oldest durable put has waited in its line.";
        now.gauge("gateway_longest_wait_seconds", longest_wait.as_secs() as usize, help);
        let archive = gauges.archive;
        now.gauge(
            "gateway_unsure_slots",
            archive.unsure_slots as usize,
            "Slots that rule out a 404.",
        );
        now.gauge(
            "gateway_unarchived_slots",
            archive.unarchived_slots,
            "Slots waiting to be archived.",
        );
        now.gauge(
            "gateway_damaged_slots",
            archive.damaged_slots,
            "Slots that could not be mended.",
        );
        now.gauge("gateway_archive_failing", archive.is_failing.into(), "Whether requests fail.");
        now.counter("gateway_mended_total", "Times that a slot was mended.").inc_by(archive.mended);
        now.counter("gateway_missed_slots_total", "Slots not copied in time.")
            .inc_by(archive.missed);
        let settlement =
            self.collector.get().map(|collector| collector.status()).unwrap_or_default();
        let help = "Slots after the last certified one that are overdue for a certificate.";
        now.gauge("settlement_overdue_roots", settlement.overdue_roots, help);
        let help = "Terms that are overdue for the certificate of their handover.";
        now.gauge("settlement_overdue_handovers", settlement.overdue_handovers, help);
        let help = "When the chain's present term expires.";
        now.gauge(
            "settlement_term_expiry_timestamp_seconds",
            settlement.term_expiry as usize,
            help,
        );
        let help = "When the contract's newest term expires, or 0 until a relay has named that.";
        now.gauge(
            "settlement_contract_expiry_timestamp_seconds",
            settlement.contract_expiry as usize,
            help,
        );
        let help = "The share of the validators whose address is checked.";
        now.add(Gauge::new("view_ratio", help)).set(gauges.view_share);
        now.gauge("custody_backlog_slots", gauges.backlog.pending, "Slots still to be restored.");
        now.gauge("custody_lost_slots", gauges.backlog.lost, "Slots found to be beyond repair.");
        now.gauge(
            "custody_unsure_slots",
            gauges.backlog.unsure,
            "Slots that the chain has not accepted, and whose blob a peer may have.",
        );
        let help = "Unsure slots that the node is still searching for.";
        now.gauge("custody_searching_slots", gauges.backlog.searching, help);
        now.gauge("builder_queued_bytes", gauges.queued_bytes, "Payloads that wait for a blob.");
        let help = "The most that the next blob may hold. It is lower while blobs are denied.";
        now.gauge("builder_blob_limit_bytes", gauges.blob_bytes_max, help);
        let families = [self.registry.gather(), now.0.gather()].concat();
        TextEncoder::new().encode_to_string(&families).expect("every family has a name and a value")
    }
}

/// Feeds [`Metrics`] from a machine.
pub(crate) struct Meter(pub Arc<Metrics>, pub NodeState);

impl Meter {
    fn decided(&self, now: Time, verdict: &Verdict) {
        let Self(metrics, state) = self;
        metrics.verdicts.with_label_values(&[reason_name(verdict.reason)]).inc();
        if let Some(start) =
            state.read(|snapshot| Some(snapshot.schedule.slots.get(&verdict.slot)?.start))
        {
            let label = if verdict.is_available() { "available" } else { "unavailable" };
            let histogram = metrics.verdict_seconds.with_label_values(&[label]);
            histogram.observe(now.since(start).as_secs_f64());
        }
    }

    fn count_confirmation(&self, slot: u64, outcome: Confirmation) {
        let Self(metrics, state) = self;
        if outcome != Confirmation::Pending {
            let ground = ground_label(state.read(|snapshot| snapshot.log.ground_of(slot)));
            metrics.confirmations.with_label_values(&[ground, outcome.name()]).inc();
        }
    }
}

impl Observer for Meter {
    fn input(&mut self, now: Time, input: &Input) {
        match input {
            Input::Datagram { from, bytes, .. } => {
                self.0.received_bytes.inc_by((bytes.len() + headers_bytes(*from)) as u64)
            }
            Input::Overrun => self.0.overruns.inc(),
            Input::Disk(DiskReply::VerdictRecorded { result: Ok(synced), .. }) => {
                self.decided(now, synced.verdict());
            }
            _ => {}
        }
    }

    fn output(&mut self, _: Time, output: &Output) {
        match output {
            _ if let Some(((_, purpose), bytes)) = output.sends().zip(output.link_bytes()) => {
                self.0.sent_bytes[purpose as usize].inc_by(bytes as u64);
            }
            Output::Vote(_) | Output::Event(Event { kind: EventKind::VoteDue(..), .. }) => {
                self.0.votes.inc()
            }
            Output::Event(Event { slot, kind: EventKind::CustodyDamaged }) => {
                tracing::warn!(slot, "custody is damaged or missing, and is fetched again");
                self.0.damaged.inc();
            }
            Output::Event(event) if let Some(outcome) = Confirmation::from_event(&event.kind) => {
                self.count_confirmation(event.slot, outcome);
            }
            Output::Event(event) if let EventKind::Published(publication) = &event.kind => {
                let bytes = publication.header.commitment.length;
                tracing::info!(slot = event.slot, bytes, "published a blob");
                self.0.blob_bytes.inc_by(bytes.into());
            }
            _ => {}
        }
    }

    fn rest(&mut self, _: Time, counters: &Counters) {
        for (cause, counter) in Dropped::ALL.into_iter().zip(&self.0.dropped) {
            counter.inc_by(counters.get(cause) - counter.get());
        }
        let refused = self.1.read(|snapshot| snapshot.refusals.count());
        self.0.unsent.inc_by(refused - self.0.unsent.get());
    }
}

fn ground_label(ground: Option<Ground>) -> &'static str {
    ground.map_or("none", Ground::name)
}
