//! Measures the table in `src/sim/costs.rs`: `cargo run --release -p larkspur-lab --example costs`.
//!
//! Each figure is the median of several runs on one core, at the full grid size. The cost of a
//! datagram to the kernel is measured by `socket_costs`.

use std::hint::black_box;
use std::time::Instant;

use larkspur_grid::{
    Column, Context, Grid, Line, LineId, Side, Strand, StrandEncoder, StrandLayout,
};
use larkspur_wire::{Keys, SecretKey, lane_width, strands_per_row};

const SIDE: Side = Side::FULL;
const CONTEXT: Context = Context { bands: 128, ..Context::square([1; 32], 7, [2; 32], SIDE) };

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut blob = vec![0; SIDE.capacity_bytes()];
    blake3::Hasher::new().finalize_xof().fill(&mut blob);
    keys();
    secrets();
    macs();
    let pool = |cores| rayon::ThreadPoolBuilder::new().num_threads(cores).build();
    pool(1)?.install(|| coding(&blob))?;
    for cores in [1, 4, 8, 16] {
        let name = format!("commit on {cores} cores, per cell");
        pool(cores)?.install(|| show(&name, 7, SIDE.get().pow(2), || Grid::commit(CONTEXT, &blob)));
    }
    Ok(())
}

fn show<T>(name: &str, runs: usize, units: usize, mut work: impl FnMut() -> T) {
    let time = |_| {
        let began = Instant::now();
        black_box(work());
        began.elapsed()
    };
    let mut times: Vec<_> = (0..runs).map(time).collect();
    times.sort_unstable();
    println!("{name:<36}{:>12.2} ns", times[runs / 2].as_nanos() as f64 / units as f64);
}

fn keys() {
    let [me, peer] = [1, 2].map(|seed| SecretKey::from_seed(&[seed; 32]));
    let (public, signature) = (me.public(), me.sign(&[3; 32]));
    show("sign", 999, 1, || me.sign(&[3; 32]));
    show("verify", 999, 1, || peer.verify(&public, &[3; 32], &signature));
    let mut strangers: Vec<_> =
        (0..=255).map(|n| SecretKey::from_seed(&[n; 32]).public()).collect();
    show("agree", 255, 1, || me.shared(&strangers.pop()?));
}

/// A node goes through its peers once or twice in a slot, so their secrets are not in its caches.
fn secrets() {
    let key = |number: u32| SecretKey::from_seed(blake3::hash(&number.to_le_bytes()).as_bytes());
    let peers: Vec<_> = (0..10_000).map(|number| key(number).public()).collect();
    let nodes: Vec<_> = (10_000..10_009).map(key).collect();
    nodes.iter().for_each(|node| peers.iter().for_each(|peer| _ = node.shared(peer)));
    let mut turns = nodes.iter();
    show("look up a shared secret", nodes.len(), peers.len(), || {
        let node = turns.next()?;
        peers.iter().map(|peer| node.shared(peer)).max()
    });
}

fn macs() {
    let buffer = [0; 1400];
    show("MAC 64 B", 999, 1, || blake3::keyed_hash(&[1; 32], &buffer[..64]));
    show("MAC 1,400 B, per byte", 999, 1400, || blake3::keyed_hash(&[1; 32], &buffer));
}

fn coding(blob: &[u8]) -> larkspur_grid::Result<()> {
    let layout =
        StrandLayout::new(&CONTEXT, SIDE.half(), lane_width(SIDE).into(), strands_per_row(SIDE))?;
    let (needed, data) = (layout.needed(), &blob[..layout.strand_bytes()]);
    show("extend a strand, per byte", 99, data.len(), || Strand::extend(layout, 9, data));
    let piece = Strand::extend(layout, 9, data).proven_piece(5);
    show("check a proof", 999, 1, || layout.strand_root(9, 5, &piece));

    // A hostile slot leaves a band with pieces scattered over four times the data's strands.
    let strands = (0..needed).map(|step| (step * 1237 % (4 * needed)) as u16);
    let pieces = strands.zip(blob.chunks(layout.piece_bytes()));
    show("decode, per byte", 31, needed * layout.piece_bytes(), || {
        layout.decode_lane(pieces.clone())
    });
    show("encode, per byte", 7, blob.len(), || {
        StrandEncoder::new(layout, blob).strands(needed..2 * needed)
    });

    let (grid, id) = (Grid::commit(CONTEXT, blob)?, LineId::Column(Column(300)));
    let line = grid.line(id);
    show("build a line, per cell", 99, SIDE.get(), || {
        Line::from_data(grid.manifest(), id, line.data())
    });
    Ok(())
}
