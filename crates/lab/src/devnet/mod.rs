//! A network of real processes, with real sockets and disks, on one host or on many.
//!
//! Each host runs a `supervisor`, and under it one `member` process for each of its nodes and
//! builders. Hosts never talk to each other about the run: each works out the same population and the
//! same `hosts` layout, and follows its own `clock` from an agreed start.
//!
//! | What a scenario asks for | How it is done |
//! |---|---|
//! | links, their faults, clock skew | in each member, by the `shaper` under its runtime |
//! | a power cut | `SIGKILL`, to a member that keeps unsynced writes in its own memory |
//! | a pause | `SIGSTOP` and `SIGCONT` |
//! | a wiped or an old disk | the member's folder is removed, or swapped for an earlier copy |
//! | a full disk | the member's writes fail |
//! | audits, rebuilds and reads | by the supervisor, as a stranger, over UDP |
//!
//! The kernel kills every member when its supervisor dies, however that happens.

mod clock;
mod hosts;
mod member;
mod plan;
mod screening;
mod shaper;
mod supervisor;

use std::io;
use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::sync::Arc;
use std::time::Duration;

use larkspur_protocol::Confirm;
use serde::{Deserialize, Serialize};

pub use self::hosts::{Hosts, HostsError};
pub use self::member::{SUBCOMMAND, die_with, run_member};
pub use self::supervisor::{GatewayAddress, UNSHAPED_MBIT, run};
use crate::check::Histogram;
use crate::population::{Population, Who};
use crate::records::RecordsError;
use crate::scenario::{Scenario, ScenarioError, as_string};
use crate::world::{World, WorldError};

/// What to run. Members read it from a file, without what only their supervisor needs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Options {
    /// The scenario's name, for the records.
    pub name: String,
    /// The scenario, after any scaling.
    pub scenario: Scenario,
    /// The world's folder, or `None` for the built-in one.
    pub world: Option<PathBuf>,
    /// The nodes' `confirm` setting.
    #[serde(with = "as_string")]
    pub confirm: Confirm,
    /// Whether the lab shapes the links. If not, they are left to the real network.
    pub shaping: bool,
    /// Whether floods at a builder come from its own host, and not from the attackers'.
    pub local_flood: bool,
    /// The folder for the records.
    pub out: PathBuf,
    /// The folder for the nodes' disks.
    pub data: PathBuf,
    /// How many validators besides the scenario's are known to enrol before the first slot.
    pub newcomers: u32,
    /// How many slots a term of settlement has, if the chain names terms.
    pub term_slots: Option<NonZeroU64>,
    /// Where this host serves a gateway, if it does.
    #[serde(skip)]
    pub gateway: Option<GatewayAddress>,
    /// This host's part in a run on several, if it is in one.
    #[serde(skip)]
    pub part: Option<Part>,
}

impl Options {
    fn population(&self) -> Result<Arc<Population>> {
        let world = World::open(self.world.as_deref())?;
        Ok(Population::with_newcomers(self.scenario.clone(), world, self.newcomers)?.into())
    }
}

/// One host's part in a run on several.
#[derive(Clone, Debug)]
pub struct Part {
    /// All the hosts of the run.
    pub hosts: Hosts,
    /// This host's place in the list.
    pub index: usize,
    /// When every node is due to be up, since the Unix epoch. Slot 0 starts one slot later.
    pub start_at: Duration,
}

/// What a devnet has to tell whoever is watching it. It speaks of this host's nodes only.
#[derive(Debug)]
pub enum Progress {
    /// Processes are starting, and agreeing on their keys.
    Starting {
        /// How many processes are ready.
        ready: usize,
        /// How many processes there are.
        total: usize,
    },
    /// The clock is running.
    Up {
        /// Where the development chain listens.
        chain: SocketAddr,
        /// Where the gateway listens.
        gateway: Option<SocketAddr>,
        /// How long it is until slot 0.
        slot_0_in: Duration,
    },
    /// A slot is under way.
    Deciding {
        /// The slot.
        slot: u64,
        /// How many steady honest nodes have a verdict.
        decided: usize,
        /// How many steady honest nodes there are.
        total: usize,
    },
    /// A slot's deadline has passed.
    Decided {
        /// The slot.
        slot: u64,
        /// The times to a durable "available" of its steady honest committee members.
        committee: Histogram,
        /// The times to a durable "available" of all its steady honest nodes.
        honest: Histogram,
        /// The votes for "available" that the chain has counted.
        votes: usize,
    },
    /// The slots are over, and the last audits or reads are not.
    Finishing {
        /// How long it is until the last of them begins.
        left: Duration,
    },
    /// A flood that this host sent at its own builder has ended.
    Flooded {
        /// The slot that it aimed at.
        slot: u64,
        /// The share of the flood's bytes that the host managed to send.
        share: f64,
    },
    /// A process has ended, and no fault of the scenario's ended it.
    Died(Who, ExitStatus),
}

/// Why a devnet could not run.
#[derive(Debug, thiserror::Error)]
pub enum DevnetError {
    /// The scenario does not fit the world.
    #[error(transparent)]
    Scenario(#[from] ScenarioError),
    /// The world cannot be read.
    #[error(transparent)]
    World(#[from] WorldError),
    /// The hosts cannot hold the network.
    #[error(transparent)]
    Hosts(#[from] HostsError),
    /// This machine cannot hold its share of it.
    #[error(
        "{nodes} nodes need about {needed_mib} MiB, and this machine has {free_mib} MiB free: \
         scale down with --grid, or add --hosts"
    )]
    TooLarge {
        /// How many nodes this machine should run.
        nodes: usize,
        /// The memory that they need.
        needed_mib: u64,
        /// The memory that there is.
        free_mib: u64,
    },
    /// Another devnet is using the folder.
    #[error("{} is in use by another devnet: choose another with --out or --data", .0.display())]
    InUse(PathBuf),
    /// The gateway cannot have the address that was asked for.
    #[error("the gateway cannot listen on {0}: {1}")]
    Gateway(SocketAddr, io::Error),
    /// The records cannot be written.
    #[error(transparent)]
    Records(#[from] RecordsError),
    /// A process ended before the run began.
    #[error("{who} could not start ({status}): see {}", log.display())]
    NoStart {
        /// Whose process.
        who: Who,
        /// How it ended.
        status: ExitStatus,
        /// Where it may have said why.
        log: PathBuf,
    },
    /// The run was stopped before it began.
    #[error("stopped before the network was up")]
    Interrupted,
    /// The system refused something.
    #[error("{what}: {source}")]
    System {
        /// What was being done, or to which file.
        what: String,
        /// What the system said.
        source: io::Error,
    },
}

impl DevnetError {
    /// Whether the fault lies with what was asked for.
    pub fn is_bad_input(&self) -> bool {
        use DevnetError::{Gateway, Hosts, InUse, Scenario, TooLarge, World};
        matches!(self, Scenario(_) | World(_) | Hosts(_) | TooLarge { .. } | InUse(_) | Gateway(..))
    }
}

type Result<T, E = DevnetError> = std::result::Result<T, E>;

/// Says what the system refused, as in `.map_err(doing("opening a pipe"))`.
fn doing<E: Into<io::Error>>(what: impl ToString) -> impl FnOnce(E) -> DevnetError {
    move |source| DevnetError::System { what: what.to_string(), source: source.into() }
}

/// Says which file the system refused, as in `.map_err(at(path))`.
fn at<E: Into<io::Error>>(path: &Path) -> impl FnOnce(E) -> DevnetError {
    doing(path.display())
}
