//! What the builder and a node spend on a full 32 MiB blob: `cargo bench -p larkspur-grid`.
#![allow(missing_docs, reason = "criterion's macros make undocumented functions")]

use std::hint::black_box;
use std::sync::Arc;
use std::time::Duration;

use criterion::{BatchSize, Criterion, criterion_group, criterion_main};
use larkspur_grid::*;

const SIDE: Side = Side::FULL;
const CONTEXT: Context = Context::square([1; 32], 7, [2; 32], SIDE);
const PARITY_COLUMN: LineId = LineId::Column(Column(300));

fn blob() -> Vec<u8> {
    let mut blob = vec![0; SIDE.capacity_bytes()];
    blake3::Hasher::new().finalize_xof().fill(&mut blob);
    blob
}

fn layout(lane_width: usize) -> StrandLayout {
    StrandLayout::new(&CONTEXT, SIDE.half(), lane_width, 2).unwrap()
}

/// `count` different indexes, spread over the power of two `limit`.
fn scattered(count: usize, limit: usize) -> impl Iterator<Item = u16> + Clone {
    (0..count).map(move |step| (step * 1237 % limit) as u16)
}

fn builder(criterion: &mut Criterion) {
    let blob = blob();
    let mut group = criterion.benchmark_group("builder");
    group.sample_size(10);
    for threads in [8, 1] {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        group.bench_function(format!("commit/{threads} cores"), |bencher| {
            let commit = |blob| pool.install(|| Grid::of_blob(CONTEXT, blob).unwrap());
            bencher.iter_batched(|| blob.clone(), commit, BatchSize::PerIteration);
        });
        let new_encoder = || pool.install(|| StrandEncoder::new(layout(4), &blob));
        group.bench_function(format!("512 parity strands/{threads} cores"), |bencher| {
            let strands = |encoder: &mut StrandEncoder| pool.install(|| encoder.strands(512..1024));
            bencher.iter_batched_ref(new_encoder, strands, BatchSize::PerIteration);
        });
    }
}

fn tall(criterion: &mut Criterion) {
    let mut group = criterion.benchmark_group("tall");
    group.sample_size(10).sampling_mode(criterion::SamplingMode::Flat);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(8).build().unwrap();
    for mib in [128, 288, 576, 1024] {
        group.bench_function(format!("commit {mib} MiB/8 cores"), |bencher| {
            let blob: Arc<[u8]> = blob().repeat(mib / 32).into();
            bencher.iter(|| pool.install(|| Grid::of_blob(CONTEXT, Arc::clone(&blob)).unwrap()));
        });
    }
}

fn strands(criterion: &mut Criterion) {
    let blob = blob();
    for layout in [layout(2), layout(4)] {
        let mut group = criterion.benchmark_group(format!("band of {}", layout.lane_width()));
        let data = &blob[..layout.strand_bytes()];
        group.bench_function("extend strand", |b| b.iter(|| Strand::extend(layout, 9, data)));
        let strand = Strand::extend(layout, 9, data);
        group.bench_function("proven piece", |b| b.iter(|| strand.proven_piece(black_box(5))));
        let piece = strand.proven_piece(5);
        group.bench_function("strand root", |b| {
            b.iter(|| layout.strand_root(9, 5, black_box(&piece)))
        });
        for stretch in [2, 4, 8] {
            let strands = scattered(layout.needed(), stretch * layout.needed());
            let pieces = strands.zip(blob.chunks(layout.piece_bytes()));
            let name = format!("decode_lane from {stretch}x");
            group.bench_function(name, |b| b.iter(|| layout.decode_lane(pieces.clone()).unwrap()));
        }
    }
}

fn lines(criterion: &mut Criterion, grid: &Grid) {
    let (manifest, mut group) = (grid.manifest(), criterion.benchmark_group("line"));
    for (name, id) in [("row", LineId::Row(Row(300))), ("column", PARITY_COLUMN)] {
        let line = grid.line(id);
        let check = || Line::from_data(manifest, id, line.data()).unwrap();
        group.bench_function(format!("{name} from data"), |b| b.iter(check));
        let cells = scattered(SIDE.half(), SIDE.get()).map(|index| (index, line.cell(index)));
        let rebuild = || Line::rebuild(manifest, id, cells.clone()).unwrap();
        group.bench_function(format!("{name} rebuild"), |b| b.iter(rebuild));
    }
    let line = grid.line(PARITY_COLUMN);
    for count in [1, 2] {
        let proven = line.prove(6, count);
        let verify = || manifest.verify(PARITY_COLUMN, 6, count, black_box(&proven)).unwrap();
        group.bench_function(format!("prove {count}"), |b| {
            b.iter(|| line.prove(black_box(6), count))
        });
        group.bench_function(format!("verify {count}"), |b| b.iter(verify));
    }
}

fn pages(criterion: &mut Criterion, manifest: &Manifest) {
    let (commitment, mut group) = (*manifest.commitment(), criterion.benchmark_group("pages"));
    group.bench_function("new", |b| b.iter(|| Pages::new(manifest)));
    let all = Pages::new(manifest);
    let some: Vec<_> = scattered(pages_needed(SIDE.square()), page_count(SIDE.square()))
        .map(|i| (i, all.page(i)))
        .collect();
    let some = some.iter().map(|(index, page)| (*index, &page[..]));
    let page = all.page(9);
    group.bench_function("verify", |b| b.iter(|| verify_page(&CONTEXT, &commitment, 9, &page)));
    let rebuild = || Manifest::from_pages(CONTEXT, commitment, some.clone()).unwrap();
    group.bench_function("rebuild manifest", |b| b.iter(rebuild));
}

fn reader(criterion: &mut Criterion, grid: &Grid) {
    let ids = scattered(SIDE.half(), SIDE.get()).map(|index| LineId::Column(Column(index)));
    let columns: Vec<Line> = ids.map(|id| grid.line(id)).collect();
    let rebuild = || rebuild_blob(grid.manifest(), &columns).unwrap();
    let mut group = criterion.benchmark_group("reader");
    group.sample_size(10).bench_function("rebuild blob", |b| b.iter(rebuild));
}

fn committed(criterion: &mut Criterion) {
    let grid = Grid::commit(CONTEXT, &blob()).unwrap();
    lines(criterion, &grid);
    pages(criterion, grid.manifest());
    reader(criterion, &grid);
}

criterion_group! {
    name = benches;
    config = Criterion::default()
        .warm_up_time(Duration::from_millis(300))
        .measurement_time(Duration::from_secs(1));
    targets = builder, tall, strands, committed
}
criterion_main!(benches);
