//! The tables that say what goes wrong: `[[builder]]`, `[[malicious]]` and `[[fault]]`.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Placement, SlotSet, Span};

/// How old the disk is that an `old-disk` fault brings back.
pub const OLD_DISK_AGE: Duration = Duration::from_secs(60);

/// One `[[builder]]` entry.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct BuilderPlan {
    /// The slots that it applies to. Where entries overlap, the first wins.
    pub slots: SlotSet,
    /// What the builder does in them.
    pub behaviour: BuilderBehaviour,
    /// The shape of what is withheld.
    pub pattern: Pattern,
    /// The share of all cells withheld; 0 for the least that surely blocks rebuilding.
    pub share: f64,
    /// How many honest committee members the colluders try to fool.
    pub victims: usize,
    /// How many cells break the code.
    pub cells: usize,
    /// How long a late builder waits, an equivocator with its second blob, or victims for cells.
    pub delay_ms: u64,
    /// Which cells break the code.
    pub forgery: Forgery,
    /// What else a withholding builder does to pass the roll call.
    pub tactic: Tactic,
}

/// How the cells of a bad encoding are chosen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Forgery {
    /// So that every column is still a codeword, and the rows are not. Fewer cells than that takes
    /// are scattered.
    Columns,
    /// Each by itself.
    Scattered,
    /// Scattered, and under the rows' roots only.
    RowTrees,
}

/// What else a withholding builder does to pass the roll call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Tactic {
    /// Nothing.
    None,
    /// Gives honest custodians the very columns that a victim was seen to ask about.
    AskedLines,
    /// Gives each withheld band to one honest custodian that a fault takes down within the slot.
    DoomedKeepers,
    /// The same, just in time for its "yes" to be heard, and too late for its mates to mend from it.
    LateKeepers,
}

/// What a builder does in a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum BuilderBehaviour {
    /// Follows the protocol.
    Honest,
    /// Sends only the cells outside the pattern, and no coded data beyond them.
    Withhold,
    /// Withholds, but gives everything to the colluders, and the victims what they ask.
    Victims,
    /// Commits to cells that break the code.
    BadEncoding,
    /// Signs two blobs, and shows each to half of the nodes.
    Equivocate,
    /// Sends nothing until `delay_ms`.
    Late,
    /// Sends nothing.
    Absent,
}

/// The shape of what a builder withholds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Pattern {
    /// Where some rows cross some columns.
    Square,
    /// Whole rows.
    Rows,
    /// Whole column bands.
    Columns,
    /// Scattered cells.
    Random,
}

/// One `[[malicious]]` entry.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Group {
    /// Its share of all nodes.
    pub share: f64,
    /// How it misbehaves.
    pub behaviour: Behaviour,
    /// What a liar says about its lines.
    pub claims: Claims,
    /// It behaves well before this slot.
    pub from_slot: u64,
    /// It behaves well outside these slots.
    pub slots: SlotSet,
    /// Where its nodes are.
    pub placement: Placement,
    /// Whom it mistreats.
    pub target: Target,
    /// The share of messages that it handles honestly even so.
    pub serve_share: f64,
    /// Which messages a slow node holds back.
    pub delays: Delays,
    /// A slow node's delay is uniform in this range.
    pub delay_ms: [u64; 2],
    /// The rate of each flooding node.
    pub flood_mbit: f64,
    /// Whom a `victims` group floods.
    pub drown: Drown,
    /// The share of bands that a boycott leaves out, or of mates that are not favoured.
    pub starve_share: f64,
    /// The share of its honest mates that an inciter asks to relay each parcel.
    pub incite_share: f64,
    /// It behaves well until this time in each slot.
    pub from_ms: u64,
    /// Parcels that it relays to each honest mate whatever else it does, to be taken for a worker.
    pub bribes: u16,
    /// Whether it also takes all that its honest mates will lend.
    pub drains: bool,
    /// Whether it also sends each parcel back to its relay.
    pub echoes: bool,
}

/// Whom a `victims` group floods, to keep the noes from its victims.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Drown {
    /// Nobody.
    Nobody,
    /// The victims.
    Victims,
    /// The honest custodians of the withheld columns.
    Deniers,
}

/// How a group of nodes misbehaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Behaviour {
    /// Sends nothing.
    Silent,
    /// Follows the protocol, late.
    Slow,
    /// Answers at once, with the wrong cells.
    Corrupt,
    /// Sends all that an honest holder would, but no cell data.
    Liar,
    /// Does the least that makes peers count on it, and then falls silent.
    Turncoat,
    /// Serves nothing, and sends costly requests.
    Flood,
    /// Serves the slot's victims, and nobody else.
    Victims,
    /// Serves nothing, and says that it never got its lines.
    Deny,
    /// Spins and relays for all column bands but a few.
    Boycott,
    /// Relays to all its mates but a few.
    Favour,
    /// Has all its mates relay the same pieces.
    Incite,
    /// Sends pieces back to their relays, so that they stop.
    Hush,
}

/// When a liar says that it has its lines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Claims {
    /// Once it does.
    True,
    /// At once.
    Early,
    /// It stays silent about them.
    Never,
}

/// Whom a group mistreats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Target {
    /// Everybody.
    All,
    /// The slot's committee only.
    Committee,
}

/// Which messages a slow node holds back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Delays {
    /// Those with cell data.
    Cells,
    /// All of them.
    All,
}

/// One `[[fault]]` entry.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Fault {
    /// What happens.
    pub kind: FaultKind,
    /// The share of all nodes that it strikes, drawn from the honest ones that are up.
    pub share: f64,
    /// Where they are.
    pub placement: Placement,
    /// When, since the start of slot 0.
    pub at: Span,
    /// For how long.
    #[serde(rename = "for")]
    pub lasts: Span,
    /// The period at which it repeats with a fresh draw; zero for once.
    pub every: Span,
    /// What sets it off.
    pub on: Trigger,
    /// What `degrade` multiplies link rates by.
    pub rate: f64,
    /// The loss that `degrade` adds.
    pub loss: f64,
}

/// What a fault does to a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FaultKind {
    /// Power loss, for good.
    Crash,
    /// Power loss, and a restart.
    Restart,
    /// The process is frozen.
    Pause,
    /// The chosen nodes reach only each other.
    Partition,
    /// A restart with an empty disk.
    WipeDisk,
    /// A restart with the disk of [`OLD_DISK_AGE`] earlier.
    OldDisk,
    /// Writes fail.
    DiskFull,
    /// The link is slower and loses more.
    Degrade,
}

/// What sets a fault off.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Trigger {
    /// The clock.
    Time,
    /// The node's next vote leaving it.
    Vote,
}

impl BuilderPlan {
    pub(super) const HONEST: Self = Self {
        slots: SlotSet::ALL,
        behaviour: BuilderBehaviour::Honest,
        pattern: Pattern::Square,
        share: 0.0,
        victims: 0,
        cells: 0,
        delay_ms: 0,
        forgery: Forgery::Columns,
        tactic: Tactic::None,
    };
}

impl Group {
    /// Whether the group misbehaves in `slot`.
    pub fn misbehaves_in(&self, slot: u64) -> bool {
        slot >= self.from_slot && self.slots.contains(slot)
    }
}

impl FaultKind {
    /// Whether the node loses power.
    pub fn cuts_power(self) -> bool {
        matches!(self, Self::Crash | Self::Restart | Self::WipeDisk | Self::OldDisk)
    }

    /// Whether the node loses what it had synced.
    pub fn replaces_disk(self) -> bool {
        matches!(self, Self::WipeDisk | Self::OldDisk)
    }

    /// Whether the node's process stands still, or is gone, while the fault lasts.
    pub fn stops_node(self) -> bool {
        self.cuts_power() || self == Self::Pause
    }
}

impl Default for BuilderPlan {
    fn default() -> Self {
        Self::HONEST
    }
}

impl Default for Group {
    fn default() -> Self {
        Self {
            share: 0.6,
            behaviour: Behaviour::Silent,
            claims: Claims::True,
            from_slot: 0,
            slots: SlotSet::ALL,
            placement: Placement::Random,
            target: Target::All,
            serve_share: 0.0,
            delays: Delays::Cells,
            delay_ms: [500, 3500],
            flood_mbit: 1.0,
            drown: Drown::Nobody,
            starve_share: 0.04,
            incite_share: 1.0,
            from_ms: 0,
            bribes: 0,
            drains: false,
            echoes: false,
        }
    }
}

impl Default for Fault {
    fn default() -> Self {
        Self {
            kind: FaultKind::Crash,
            share: 0.05,
            placement: Placement::Random,
            at: Span(Duration::ZERO),
            lasts: Span(Duration::from_secs(3)),
            every: Span(Duration::ZERO),
            on: Trigger::Time,
            rate: 1.0,
            loss: 0.0,
        }
    }
}
