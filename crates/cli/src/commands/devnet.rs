//! `larkspur devnet`: runs every node as its own process.

use std::fs;
use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::time::Duration;

use clap::Args;
use indicatif::{HumanBytes, ProgressBar, ProgressStyle};
use larkspur_daemon::exit::{Failure, Outcome};
use larkspur_lab::check::Histogram;
use larkspur_lab::devnet::{self, DevnetError, GatewayAddress, Hosts, Options, Part, Progress};
use larkspur_lab::scenario::Scenario;
use larkspur_rollup::bundle::payload_bytes_max;

use super::check::{Ending, conclude};
use super::sim::stop_on_signal;
use crate::round_trip::RoundTrip;
use crate::run_options::RunOptions;

/// What runs when no scenario is named.
const DEFAULT_SCENARIO: &str = include_str!("../../../../scenarios/real/devnet.toml");
/// What `--grid` scales down when no scenario is named: 10,000 honest nodes.
const FULL_SCENARIO: &str = "slots = 3\nexpect.available = 'all'\nexpect.audit = '0'";

#[derive(Debug, Args)]
pub struct Arguments {
    /// The scenario file [default: eight honest nodes, or with --grid the full network scaled down]
    scenario: Option<PathBuf>,
    #[command(flatten)]
    run: RunOptions,
    /// Folder for the nodes' disks [default: data/ in the records' folder]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// Leaves bandwidth, delay and loss to the real network
    // It lets a run measure a real network. It gains no time: the committee's p99 was 1,450 ms
    // against 1,458 (real, scaled down). It is off because loopback has no limits at all. Turn it
    // on where the network imposes the scenario's links. See journal/devnet.md.
    #[arg(long)]
    no_shaping: bool,
    /// Sends floods at the builder from its own host, whose interface may be too slow for them
    // The builder then gets all 430,000 datagrams a second of `flooded-builder`, where a virtual
    // machine's interface took in 45,000 to 80,000 (real). It is off because the flood then uses
    // the builder's processors. Turn it on for such hosts. See journal/cheap-to-drop.md.
    #[arg(long)]
    local_flood: bool,
    /// Where to serve puts, gets, /health and /metrics [default: 127.0.0.1:3100, if it is free]
    #[arg(long, value_name = "IP:PORT")]
    gateway: Option<SocketAddr>,
    /// Runs no gateway
    // It saves a process and a port, which was not measured and has no journal entry. It is off
    // because puts, gets and newcomers need the gateway. Turn it on for a run that only measures.
    #[arg(long, conflicts_with = "gateway")]
    no_gateway: bool,
    /// How many of all the hosts serve a gateway. Each joins the validators, and so changes the
    /// committees that are dealt out among the hosts
    #[arg(long, value_name = "N", default_value_t = 0, requires = "hosts")]
    gateways: u16,
    /// Has the nodes sign for settlement on Ethereum, in terms of so many slots
    // A contract can then verify payloads. It is off because each signer downloads and keeps every blob,
    // which a run that measures the network should not pay for. Turn it on to try a rollup's contracts.
    // See journal/settlement.md.
    #[arg(long, value_name = "N", conflicts_with = "hosts")]
    term_slots: Option<NonZeroU64>,
    /// File with one line, `NAME[:PORT] [WEIGHT]`, for each host of a run on several
    #[arg(long, value_name = "FILE", requires_all = ["scenario", "host_index", "start_at"])]
    hosts: Option<PathBuf>,
    /// This host's line in that file, counted from 0
    #[arg(long, value_name = "I", requires = "hosts")]
    host_index: Option<usize>,
    /// When every node is to be up; slot 0 starts 12 s later. Give it again to resume a host
    #[arg(long, value_name = "UNIX_SECONDS", requires = "hosts", value_parser = seconds)]
    start_at: Option<Duration>,
}

#[derive(Debug, Args)]
pub struct MemberArguments {
    orders: String,
}

pub fn run(arguments: Arguments) -> Outcome {
    let is_default = arguments.scenario.is_none() && arguments.run.grid.is_none();
    // Whoever sets the slots brings payloads of their own, or may leave no time for one.
    let shows_round_trip = is_default && arguments.run.slots.is_none();
    let was_endless = arguments.run.slots == Some(0);
    let (options, limit) = arguments.into_options()?;
    let (network, out) = (options.scenario.network, options.out.display());
    println!("{} nodes, a grid of {1}x{1}; records in {out}", network.nodes, network.grid);
    println!("a payload may have up to {limit} bytes ({})", HumanBytes(limit as u64));
    let (stop, display) = (stop_on_signal()?, Display::new());
    let mut round_trip = None;
    let outcome = devnet::run(&options, &stop, &mut |progress| {
        if shows_round_trip && let Progress::Up { gateway: Some(gateway), .. } = progress {
            let display = display.clone();
            round_trip = Some(RoundTrip::start(gateway, move |line| display.say(line)));
        }
        display.show(progress);
    });
    if let Some(Err(error)) = round_trip.map(RoundTrip::finish) {
        display.say(&format!("warning: the put and the get did not finish in this run: {error}"));
    }
    display.0.finish_and_clear();
    outcome.map_err(blame)?;
    conclude(
        &options.out,
        if is_default { Ending::Sentences { was_endless } } else { Ending::Tables },
    )
}

pub fn run_member(arguments: MemberArguments) -> Outcome {
    devnet::run_member(&arguments.orders).map_err(blame)
}

impl Arguments {
    /// The run's options, and the size of the largest payload that it takes.
    fn into_options(self) -> Outcome<(Options, usize)> {
        let (name, population) = if let Some(path) = &self.scenario {
            (path.file_stem().unwrap_or_default().display().to_string(), self.run.population(path)?)
        } else {
            let text = if self.run.grid.is_some() { FULL_SCENARIO } else { DEFAULT_SCENARIO };
            let scenario =
                Scenario::parse_on(text, self.run.down_mbit).map_err(Failure::bad_input)?;
            ("devnet".into(), self.run.population_of(scenario)?)
        };
        let out = self.run.out_dir(&name);
        let part = self.part()?;
        let options = Options {
            name,
            scenario: population.scenario().clone(),
            confirm: self.run.confirm,
            shaping: !self.no_shaping,
            local_flood: self.local_flood,
            gateway: (!self.no_gateway)
                .then(|| self.gateway.map_or(GatewayAddress::Usual, GatewayAddress::At)),
            // The gateway is a validator too. Hosts must agree, and none knows of another's gateway.
            newcomers: if part.is_some() {
                self.gateways.into()
            } else {
                (!self.no_gateway).into()
            },
            term_slots: self.term_slots,
            part,
            world: self.run.world,
            data: self.data.unwrap_or_else(|| out.join("data")),
            out,
        };
        Ok((options, payload_bytes_max(population.network().capacity())))
    }

    fn part(&self) -> Outcome<Option<Part>> {
        let (Some(path), Some(index), Some(start_at)) =
            (&self.hosts, self.host_index, self.start_at)
        else {
            return Ok(None);
        };
        let text = fs::read_to_string(path)
            .map_err(|error| Failure::bad_input(format!("{}: {error}", path.display())))?;
        Ok(Some(Part { hosts: Hosts::parse(&text).map_err(Failure::bad_input)?, index, start_at }))
    }
}

fn seconds(text: &str) -> Result<Duration, &'static str> {
    let seconds = text.parse().ok().filter(|seconds| (0.0..1e11).contains(seconds));
    seconds.map(Duration::from_secs_f64).ok_or("not a number of seconds since 1970")
}

fn blame(error: DevnetError) -> Failure {
    if error.is_bad_input() { Failure::bad_input(error) } else { Failure::failed(error) }
}

/// A progress bar on a terminal, and a line for each slot anywhere.
#[derive(Clone)]
struct Display(ProgressBar);

impl Display {
    fn new() -> Self {
        let style = ProgressStyle::with_template("{msg:36} {wide_bar} {pos:>5}/{len}");
        Self(ProgressBar::new(0).with_style(style.expect("the template is sound")))
    }

    fn show(&self, progress: Progress) {
        match progress {
            Progress::Starting { ready, total } => self.bar("starting nodes".into(), ready, total),
            Progress::Up { chain, gateway, slot_0_in } => {
                gateway.inspect(|it| self.say(&format!("the gateway is on http://{it}")));
                let seconds = slot_0_in.as_secs_f64().round();
                self.say(&format!("the chain is on {chain}; slot 0 starts in {seconds} s"));
                self.0.set_message("nodes are greeting each other");
            }
            Progress::Deciding { slot, decided, total } => {
                self.bar(format!("slot {slot}: verdicts"), decided, total);
            }
            Progress::Decided { slot, committee, honest, votes } => {
                let (committee, honest) = (figures(&committee), figures(&honest));
                self.say(&format!(
                    "slot {slot}: committee {committee}, {votes} votes | all {honest}"
                ));
                self.0.set_message(format!("slot {slot}: completing rows"));
            }
            Progress::Finishing { left } => {
                self.0.set_message(format!("audits and reads, {} s to go", left.as_secs()));
            }
            Progress::Flooded { slot, share } => {
                self.say(&format!("slot {slot}: sent {:.1}% of the flood", 100.0 * share));
            }
            Progress::Died(who, status) => self.say(&format!("warning: {who} has died ({status})")),
        }
    }

    fn bar(&self, message: String, done: usize, total: usize) {
        self.0.set_length(total as u64);
        self.0.set_position(done as u64);
        self.0.set_message(message);
    }

    fn say(&self, line: &str) {
        self.0.suspend(|| println!("{line}"));
    }
}

fn figures(times: &Histogram) -> String {
    let Some(share) = times.share_present() else { return "none here".into() };
    let [p50, p99] =
        [50, 99].map(|it| times.percentile(it).map_or("inf".into(), |ms| ms.to_string()));
    format!("{:.1}% available, p50 {p50} ms, p99 {p99} ms", 100.0 * share)
}
