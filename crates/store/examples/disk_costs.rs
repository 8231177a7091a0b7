//! What the stores cost on a real disk, at the full grid size. Give it a directory on that disk.

use std::error::Error;
use std::sync::Arc;
use std::time::Instant;

use larkspur_grid::{Axis, Context, Grid, Side};
use larkspur_protocol::{Custody, DiskRequest, DueVerdict};
use larkspur_store::{RealFolder, Store};
use larkspur_wire::{Band, Header, Heard, Reason, SecretKey, Time, Verdict};

const ROUNDS: u64 = 300;

fn main() -> Result<(), Box<dyn Error>> {
    let directory = tempfile::tempdir_in(std::env::args().nth(1).unwrap_or(".".into()))?;
    let mut store = Store::open(Arc::new(RealFolder::open(directory.path())?))?;
    let columns = columns()?;
    let context = *columns.manifest.context();

    // The cases take turns, so that a busy spell on the disk hits them all alike.
    let mut cases = ["verdict", "columns, prepared", "columns, by rename", "columns, load"]
        .map(|name| (name, Vec::new()));
    for slot in 0..ROUNDS {
        store.execute(DiskRequest::ExpireCustody { before: 1, spared: 0 });
        store.execute(DiskRequest::PrepareCustody { slot: 0 });
        let requests = [
            DiskRequest::RecordVerdict(DueVerdict {
                verdict: verdict(slot),
                deadline: Time::ZERO,
                randomness: context.randomness,
            }),
            DiskRequest::SaveCustody(columns.clone()),
            DiskRequest::SaveCustody(columns.clone()),
            DiskRequest::LoadCustody(context, Axis::Column),
        ];
        for (request, (_, times)) in requests.into_iter().zip(&mut cases) {
            let started = Instant::now();
            store.execute(request);
            times.push(started.elapsed());
        }
    }
    for (name, times) in &mut cases {
        times.sort();
        let [p50, p99] = [50, 99].map(|percent| times[times.len() * percent / 100]);
        println!("{name:<20} p50 {p50:>8.2?}  p99 {p99:>8.2?}");
    }
    for file in std::fs::read_dir(directory.path())? {
        let file = file?;
        println!("{:<20} {} B", file.file_name().display(), file.metadata()?.len());
    }
    store.health.trouble().map_or(Ok(()), |trouble| Err(trouble.into()))
}

fn verdict(slot: u64) -> Verdict {
    let (reason, heard) = (Reason::NoHeader, Heard::default());
    Verdict { slot, header: None, signed_header: None, reason, missing: Vec::new(), heard }
}

fn columns() -> Result<Custody, larkspur_grid::Error> {
    let context = Context { bands: 128, ..Context::square([0; 32], 0, [0; 32], Side::FULL) };
    let mut blob = vec![0; Side::FULL.capacity_bytes()];
    blake3::Hasher::new().finalize_xof().fill(&mut blob);
    let grid = Grid::commit(context, &blob)?;
    let manifest = grid.manifest().clone();
    let header = Header::sign(&SecretKey::from_seed(&[0; 32]), &context, *manifest.commitment());
    let band = Band::new(&context, Axis::Column, 0);
    Ok(Custody {
        header,
        manifest,
        lines: band.lines().map(|id| Arc::new(grid.line(id))).collect(),
    })
}
