//! Times the commitment to 32 MiB, and its check, beside those of other data-availability layers.
//!
//! ```sh
//! RAYON_NUM_THREADS=8 cargo run --release --manifest-path tools/commitments/Cargo.toml [NAME]
//! ```
//!
//! To *commit* is to go from the blob to what its publisher signs, with all the coding that this takes.
//! To *check* is what a reader does with just enough coded data to hold the blob: verify it against
//! the commitment, and make sure that every other reader gets the same blob.

use std::num::{NonZeroU16, NonZeroUsize};
use std::sync::Arc;
use std::time::{Duration, Instant};

use celestia_types::nmt::Namespace;
use celestia_types::{DataAvailabilityHeader, ExtendedDataSquare};
use commonware_coding::{Config, PhasedScheme, ReedSolomon, Scheme, Zoda};
use commonware_cryptography::{Blake3, Hasher, Sha256};
use commonware_parallel::Rayon;
use larkspur_grid::{
    Column, Context, Grid, Line, LineId, Manifest, Side, StrandEncoder, StrandLayout,
};
use rayon::prelude::*;
use rust_eth_kzg::constants::{BYTES_PER_BLOB, CELLS_PER_EXT_BLOB};
use rust_eth_kzg::{DASContext, TrustedSetup, UsePrecomp};

const BLOB_BYTES: usize = 32 << 20;

type Blob = Arc<[u8]>;
type Contender = fn(&str, &Blob);

fn main() {
    let mut blob = vec![0; BLOB_BYTES];
    blake3::Hasher::new().finalize_xof().fill(&mut blob);
    let (blob, wanted) = (blob.into(), std::env::args().nth(1).unwrap_or_default());
    // The factor is how much coded data there is for each byte of the blob.
    let contenders: [(&str, Contender); _] = [
        ("rust_eth_kzg 2x", kzg),
        ("celestia 4x", celestia),
        ("commonware ZODA 4x", zoda),
        ("commonware RS SHA-256 4x", |name, blob| reed_solomon::<Sha256>(name, blob, 4)),
        ("commonware RS BLAKE3 4x", |name, blob| reed_solomon::<Blake3>(name, blob, 4)),
        ("commonware RS BLAKE3 2x", |name, blob| reed_solomon::<Blake3>(name, blob, 2)),
        ("larkspur 4x", larkspur),
    ];
    println!(
        "ms on {} threads: median (least to most), and the first call",
        rayon::current_num_threads()
    );
    contenders
        .iter()
        .filter(|(name, _)| name.contains(&wanted))
        .for_each(|(name, run)| run(name, &blob));
}

/// Runs `work` once with nothing warmed up, and then at least three times and for at least two seconds.
fn time<T>(name: &str, step: &str, work: impl Fn() -> T) -> T {
    let began = Instant::now();
    let (result, mut times) = (work(), Vec::new());
    let first = began.elapsed().as_millis();
    while times.len() < 3 || times.iter().sum::<Duration>() < Duration::from_secs(2) {
        let began = Instant::now();
        let _kept = std::hint::black_box(work());
        times.push(began.elapsed());
    }
    times.sort();
    let [median, least, most] =
        [times.len() / 2, 0, times.len() - 1].map(|at| times[at].as_secs_f64() * 1e3);
    println!("{name} {step}: {median:.1} ({least:.1} to {most:.1}), {first}");
    result
}

fn larkspur(name: &str, blob: &Blob) {
    let side = Side::new(512).unwrap();
    let context = Context { bands: 128, ..Context::square([1; 32], 7, [2; 32], side) };
    time(name, "commit, keeping all cells", || Grid::commit(context, blob).unwrap());
    let grid = time(name, "commit", || Grid::of_blob(context, blob.clone()).unwrap());
    let (commitment, bytes) = (*grid.manifest().commitment(), grid.manifest().as_bytes());
    time(name, "check", || {
        let manifest = Manifest::from_bytes(context, commitment, bytes).unwrap();
        blob.par_chunks(BLOB_BYTES / side.half()).enumerate().for_each(|(index, column)| {
            Line::from_data(&manifest, LineId::Column(Column(index as u16)), column).unwrap();
        });
    });
    time(name, "1,536 strands", || {
        let layout = StrandLayout::new(&context, side.half(), 4, 2).unwrap();
        let encoder = StrandEncoder::of_blob(layout, blob.clone());
        (0..1536).step_by(64).map(|first| encoder.strands(first..first + 64).len()).sum::<usize>()
    });
}

/// 256 blobs of PeerDAS, with the cells' proofs. Each field element loses two bits, so that it is in range.
fn kzg(name: &str, blob: &Blob) {
    let context = DASContext::new(&TrustedSetup::default(), UsePrecomp::Yes { width: 8 });
    let mut elements = blob.to_vec();
    elements.iter_mut().step_by(32).for_each(|high_byte| *high_byte &= 0x3f);
    let commit = |blob: &[u8; BYTES_PER_BLOB]| {
        (
            context.blob_to_kzg_commitment(blob).unwrap(),
            context.compute_cells_and_kzg_proofs(blob).unwrap(),
        )
    };
    let committed: Vec<_> =
        time(name, "commit", || elements.as_chunks().0.par_iter().map(commit).collect());
    time(name, "check", || {
        (0..CELLS_PER_EXT_BLOB / 2).into_par_iter().for_each(|column| {
            let commitments = committed.iter().map(|(commitment, _)| commitment).collect();
            let cells = committed.iter().map(|(_, (cells, _))| &*cells[column]).collect();
            let proofs = committed.iter().map(|(_, (_, proofs))| &proofs[column]).collect();
            let indexes = vec![column as u64; committed.len()];
            context.verify_cell_kzg_proof_batch(commitments, &indexes, cells, proofs).unwrap();
        });
    });
}

/// Four squares of 128x128 shares, since the library codes no larger one. It gives each one thread. A share
/// begins with a namespace and a byte of flags. A reader can only check the encoding by making it again.
fn celestia(name: &str, blob: &Blob) {
    let prefix = [Namespace::new_v0(b"a rollup").unwrap().as_bytes(), &[0]].concat();
    let square = |bytes: &[u8]| {
        let shares = bytes.chunks(512).map(|share| [&prefix, &share[prefix.len()..]].concat());
        let square = ExtendedDataSquare::from_ods(shares.collect()).unwrap();
        (DataAvailabilityHeader::from_eds(&square), square)
    };
    let commit = || -> (Vec<_>, Vec<_>) { blob.par_chunks(BLOB_BYTES / 4).map(square).unzip() };
    let (headers, _) = time(name, "commit", commit);
    time(name, "check", || assert_eq!(commit().0, headers));
}

fn shards(factor: u16) -> (Config, Rayon) {
    let [minimum_shards, extra_shards] =
        [256, 256 * (factor - 1)].map(|count| NonZeroU16::new(count).unwrap());
    let threads = NonZeroUsize::new(rayon::current_num_threads()).unwrap();
    (Config { minimum_shards, extra_shards }, Rayon::new(threads).unwrap())
}

/// A shard's proof does not show that it is part of a codeword, so the check includes `decode`, which does.
fn reed_solomon<H: Hasher>(name: &str, blob: &Blob, factor: u16) {
    let (config, threads) = shards(factor);
    let (root, shards) =
        time(name, "commit", || ReedSolomon::<H>::encode(&config, &blob[..], &threads).unwrap());
    time(name, "check", || {
        let check = |index: u16| {
            ReedSolomon::<H>::check(&config, &root, index, &shards[usize::from(index)]).unwrap()
        };
        let checked: Vec<_> = (0..config.minimum_shards.get()).into_par_iter().map(check).collect();
        ReedSolomon::<H>::decode(&config, &root, checked.iter(), &threads).unwrap()
    });
}

fn zoda(name: &str, blob: &Blob) {
    type Code = Zoda<Blake3>;
    let (config, threads) = shards(4);
    let (root, shards) =
        time(name, "commit", || Code::encode(b"", &config, &blob[..], &threads).unwrap());
    let weaken = |index: u16| {
        Code::weaken(b"", &config, &root, index, shards[usize::from(index)].clone()).unwrap()
    };
    let weak: Vec<_> = (0..config.minimum_shards.get())
        .into_par_iter()
        .map(|index| (index, weaken(index).2))
        .collect();
    time(name, "check", || {
        let (checking, ..) = weaken(0);
        weak.par_iter().for_each(|(index, shard)| {
            Code::check(&config, &root, &checking, *index, shard.clone()).unwrap();
        });
    });
}
