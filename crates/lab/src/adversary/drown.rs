//! The floods that `drown` asks for: who sends how much junk to whom, and when.
//!
//! In a devnet each attacker sends its share through its own uplink, as a [`Flooder`](super::Flooder). A simulation
//! cannot afford 50 million packets a second in flight. Thousands of independent senders add up to
//! a Poisson stream, so there each target's downlink is offered that stream directly. The attackers'
//! uplinks then stay free for their other work, which errs in their favour.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use larkspur_grid::LineId;
use larkspur_wire::{Band, HEADERS_BYTES, Validator};

use super::builder::withheld_columns;
use super::targets::weakest_bands;
use crate::participants::Participants;
use crate::population::Who;
use crate::records::Roster;
use crate::scenario::{Drown, Group, Junk};

/// One group's flood in one slot. Each attacker spreads its rate evenly over all the targets.
#[derive(Debug)]
pub struct Flood {
    /// The slot that the flood aims at.
    pub slot: u64,
    /// The kind of junk that is sent.
    pub junk: Junk,
    /// When the flood lasts, in lab time.
    pub during: Range<Duration>,
    /// Each attacker's number, and its rate in Mbit/s. There is at least one.
    pub attackers: Vec<(u32, f64)>,
    /// The flood's targets. There is at least one.
    pub targets: Vec<Who>,
}

impl Flood {
    /// The floods of `slot`.
    pub fn all(participants: &Participants, slot: u64) -> Vec<Self> {
        let groups = participants.population().scenario().malicious.iter();
        groups.filter_map(|group| Self::of(participants, group, slot)).collect()
    }

    fn of(participants: &Participants, group: &Group, slot: u64) -> Option<Self> {
        let population = participants.population();
        let timing = population.timing();
        let [from, until] = group.drown_ms(timing).map(|ms| {
            let since_notice_ms = (timing.notice().as_millis() as u64).saturating_add_signed(ms);
            population.slot_start(slot) - timing.notice() + Duration::from_millis(since_notice_ms)
        });
        let is_on = group.misbehaves_in(slot) && population.scenario().has_slot(slot);
        if !is_on || group.drown == Drown::Nobody || group.flood_mbit == 0.0 || from == until {
            return None;
        }
        let attacker = |node| {
            population.group(node).filter(|its| std::ptr::eq(*its, group))?;
            Some((node, group.flood_mbit.min(population.rates(Who::Node(node))?.up_mbit)))
        };
        let attackers: Vec<_> = (0..population.nodes()).filter_map(attacker).collect();
        let targets = targets(participants, group, slot);
        let is_real = !attackers.is_empty() && !targets.is_empty();
        is_real.then_some(Self { slot, junk: group.junk, during: from..until, attackers, targets })
    }

    /// The rate at which each target is sent junk.
    pub fn mbit_per_target(&self) -> f64 {
        self.attackers.iter().map(|(_, mbit)| mbit).sum::<f64>() / self.targets.len() as f64
    }
}

/// The nodes at which the floods of `slot` together aim more than half of their downlink's rate.
pub fn drowned(participants: &Participants, slot: u64) -> Vec<u32> {
    let mut aimed = BTreeMap::<Who, f64>::new();
    for flood in Flood::all(participants, slot) {
        let mbit = flood.mbit_per_target();
        flood.targets.iter().for_each(|&who| *aimed.entry(who).or_default() += mbit);
    }
    // Exactly half must not be rounded into more.
    aimed.retain(|&who, mbit| {
        participants
            .population()
            .rates(who)
            .is_some_and(|rates| *mbit > rates.down_mbit / 2.0 + 1e-6)
    });
    aimed.into_keys().filter_map(Who::node).collect()
}

fn targets(participants: &Participants, group: &Group, slot: u64) -> Vec<Who> {
    let (population, chain) = (participants.population(), participants.chain());
    let (context, builder) =
        (chain.slot(slot).context(&chain.network), Who::Builder(population.builder_of(slot)));
    let count = if group.drown_count == 0 { usize::MAX } else { group.drown_count };
    let custodians = || {
        participants.honest_view().custodians(
            &participants.chain().network,
            &context,
            participants.chain().validators(context.slot),
        )
    };
    let bands = || weakest_bands(population, &context, &custodians()).into_iter();
    let numbers = |(_, honest): (Band, Vec<Validator>)| honest.into_iter().map(|peer| peer.0);
    let nodes = match group.drown {
        Drown::Nobody => Vec::new(),
        Drown::Builder => return vec![builder],
        Drown::Victims => population.victims(slot).into_iter().take(count).collect(),
        Drown::Committee => {
            let is_worth_it =
                |&node: &u32| population.is_honest(node) && population.is_steady(node, slot);
            population.committee(slot).into_iter().filter(is_worth_it).take(count).collect()
        }
        Drown::Bands => bands().take(count).flat_map(numbers).collect(),
        Drown::Deniers if !population.scenario().builder_plan(slot).behaviour.withholds() => {
            Vec::new()
        }
        Drown::Deniers => {
            let columns = withheld_columns(population, &context, &custodians());
            let is_withheld = |band: &Band| {
                band.lines().any(|line| columns.iter().any(|&it| line == LineId::Column(it)))
            };
            let withheld = bands().filter(|(band, _)| is_withheld(band)).take(count);
            let victims = population.victims(slot);
            withheld.flat_map(numbers).filter(|node| !victims.contains(node)).collect()
        }
    };
    nodes.into_iter().map(Who::Node).collect()
}

/// How long a datagram with a payload of `len` bytes takes at `mbit`.
pub fn time_to_send(len: usize, mbit: f64) -> Duration {
    Duration::from_nanos(((len + HEADERS_BYTES) as f64 * 8e3 / mbit) as u64)
}

/// Every node's role in `slot`, and whether it is steady, allowing for both faults and floods.
pub fn roster(participants: &Participants, slot: u64) -> Roster {
    participants.population().roster(slot, &drowned(participants, slot))
}
