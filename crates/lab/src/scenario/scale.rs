//! `--grid`: the same scenario on a smaller grid, with its ratios kept.

use larkspur_grid::{CELL_BYTES, Side};
use larkspur_protocol::holdable_bytes;
use larkspur_wire::column_bands;

use super::{LinkClass, Network, Scenario, Stake};

impl Scenario {
    /// The longest blob that a node with a link of this `class` tries to hold before the deadline.
    pub fn holdable_bytes_with(&self, class: LinkClass) -> usize {
        let by_link = holdable_bytes((class.down_mbit * 1e6) as u64);
        (by_link as f64 * self.links.holdable_share) as usize
    }

    /// The longest blob that every node tries to hold before the deadline.
    pub fn holdable_bytes(&self) -> usize {
        let each = self.links.classes.iter().map(|&class| self.holdable_bytes_with(class));
        each.min().expect("a valid scenario has a class of links")
    }

    /// Scales everything that depends on the grid's side to `grid`.
    pub(super) fn scale_to(&mut self, grid: usize) {
        let before = self.network;
        let scale = grid as f64 / before.grid as f64;
        // A line keeps its number of custodians.
        self.network = Network {
            nodes: scaled(before.nodes, scale),
            committee: scaled(before.committee, scale),
            grid,
            blob_mib: before.blob_mib.map(|mib| mib * scale * scale),
            ..before
        };
        // Thousands of equals keep one lane each. The few who stand in for them would keep more, to pass their count.
        if before.grid >= Side::FULL.get() && [before, self.network].iter().all(has_a_lane_each) {
            self.chain.lanes_max.get_or_insert(1);
        }
        self.machines.racks = scaled(self.machines.racks, scale);
        self.links.builder_up_mbit *= builder_load(self.network) / builder_load(before);

        // Lines shrink and the samples do not.
        let node_load = (1.0 + 2.0 * scale) / 3.0;
        for class in &mut self.links.classes {
            class.up_mbit *= node_load;
            class.down_mbit *= node_load;
        }
        // Otherwise every blob would fit a downlink, and no small run would test the roll call.
        self.links.holdable_share *= scale * scale / node_load;
        for group in &mut self.malicious {
            group.flood_mbit *= node_load;
            group.up_mbit = group.up_mbit.map(|mbit| mbit * node_load);
        }
        for plan in &mut self.builder {
            plan.victims = scaled(plan.victims, scale);
            plan.other_victims = scaled(plan.other_victims, scale);
            plan.cells = scaled(plan.cells, scale * scale);
        }
    }
}

/// Whether its validators are equals, and so many that each has a band of a single lane.
fn has_a_lane_each(network: &Network) -> bool {
    let side = Side::new(network.grid).expect("a valid scenario has a valid side");
    let bands = |validators| column_bands(side, validators, network.band_custodians);
    network.stake == Stake::Equal && bands(network.nodes as u32) == bands(u32::MAX)
}

/// Some stay some, and none stay none.
fn scaled(count: usize, scale: f64) -> usize {
    ((count as f64 * scale).round() as usize).max(count.min(1))
}

/// One copy of the grid and a cell's worth of header for each node, in cells.
fn builder_load(network: Network) -> f64 {
    let square = (network.grid * network.grid) as f64;
    let cells =
        network.blob_mib.map_or(square, |mib| 4.0 * mib * f64::from(1 << 20) / CELL_BYTES as f64);
    cells + network.nodes as f64
}
