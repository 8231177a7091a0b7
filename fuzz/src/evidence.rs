//! The check of evidence: nothing that is made from an honest builder's data convicts it.

use std::sync::Arc;

use larkspur_grid::{Axis, LineId, Manifest};
use larkspur_wire::{Evidence, Hop, Offence};

use crate::fixture::{honest, population};

pub fn accuse(input: &[u8]) {
    let population = population();
    let builder = &*population.keys[population.builder];
    assert!(Offence::proven_by(input, builder, &population.context(0), &builder.public()).is_err());
}

/// Each kind of evidence, well formed, about the honest blob.
pub fn accusations() -> Vec<Vec<u8>> {
    let blob = honest();
    let (header, manifest) = (blob.header, Arc::new(Manifest::clone(blob.grid.manifest())));
    let pieces = blob.strands.iter().map(|strand| strand.piece(1, Hop::ToMate)).collect();
    let column = |index| Arc::new(blob.grid.line(LineId::new(Axis::Column, index)));
    let data_columns = (0..blob.layout.side().half() as u16).map(column).collect();
    let all = [
        Evidence::TwoHeaders([header; 2]),
        Evidence::BadLane { header, manifest: manifest.clone(), pieces },
        Evidence::BadParity { header, manifest, data_columns },
    ];
    all.iter().map(Evidence::to_bytes).collect()
}
