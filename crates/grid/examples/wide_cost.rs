//! What a blob costs its builder and a node that repairs, on one thread, at the shape that the switches give.
//!
//! Usage: `wide_cost HEIGHT`. It also checks that the last columns of the grid pass, and give the blob back.

use larkspur_grid::*;

/// The processor time of all threads so far, in milliseconds.
fn used_ms() -> f64 {
    let of_thread = |task: std::io::Result<std::fs::DirEntry>| {
        let figures = std::fs::read_to_string(task.unwrap().path().join("schedstat")).unwrap();
        figures.split(' ').next().unwrap().parse::<f64>().unwrap() / 1e6
    };
    std::fs::read_dir("/proc/self/task").unwrap().map(of_thread).sum()
}

/// The least processor time of three runs, in milliseconds.
fn least_ms(mut run: impl FnMut()) -> f64 {
    let time = |_| {
        let start = used_ms();
        run();
        used_ms() - start
    };
    (0..3).map(time).fold(f64::MAX, f64::min)
}

fn main() {
    rayon::ThreadPoolBuilder::new().num_threads(1).build_global().unwrap();
    let side = Side::new(std::env::args().nth(1).unwrap().parse().unwrap()).unwrap();
    let context = Context { chain: [1; 32], slot: 7, randomness: [2; 32], side, bands: 1 };
    let mut blob = vec![0; side.capacity_bytes()];
    blake3::Hasher::new().finalize_xof().fill(&mut blob);
    let (blob, width): (&'static [u8], _) = (blob.leak(), side.lane_width());
    let mb = blob.len() as f64 / 1e6;

    let commit = least_ms(|| drop(Grid::of_blob(context, blob)));
    let layout = StrandLayout::new(&context, side.half(), width, width / 2).unwrap();
    // The strands that are needed if 55% of the distributors work.
    let count = (layout.needed() as f64 / 0.55) as usize;
    let strands = least_ms(|| {
        let encoder = StrandEncoder::of_blob(layout, blob);
        for index in 0..count {
            Strand::extend(layout, index as u16, &encoder.strands(index..index + 1)[0]);
        }
    });

    let grid = Grid::of_blob(context, blob).unwrap();
    let manifest = grid.manifest();
    let passed = |column| {
        let id = LineId::Column(Column(column as u16));
        Line::from_data(manifest, id, grid.line(id).data()).unwrap()
    };
    let last: Vec<_> = (side.columns() - side.data_columns()..side.columns()).map(passed).collect();
    let decode = least_ms(|| assert_eq!(rebuild_blob(manifest, &last).unwrap(), blob));
    let cells = || last.iter().map(|column| (column.id().index(), column.cell(3)));
    let row = least_ms(|| {
        (0..200).for_each(|_| drop(Line::rebuild(manifest, LineId::Row(Row(3)), cells()).unwrap()))
    }) / 200.0;
    println!(
        "{mb:.0} MB, {} of {} columns: commit {:.2} + strands {:.2} ms/MB; decode {:.2} ms/MB; a row {row:.2} ms, {} kB; manifest {} kB",
        side.data_columns(),
        side.columns(),
        commit / mb,
        strands / mb,
        decode / mb,
        side.data_columns() * side.proven_cells_bytes(1) / 1000,
        manifest.as_bytes().len() / 1000,
    );
}
