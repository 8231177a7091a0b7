//! The grid's checks: they accept what the builder made, and nothing else.

use bytes::Bytes;
use larkspur_grid::{
    Axis, Commitment, Grid, Line, LineId, Manifest, Pages, Strand, StrandEncoder, code, verify_page,
};
use larkspur_wire::seeding::{self, SeedShape};

use crate::fixture::{honest, tall};
use crate::support::blob;
use crate::tape::Tape;

/// Mostly an index that is in range, and sometimes any.
fn index(tape: &mut Tape, count: usize) -> u16 {
    match tape.byte() {
        u8::MAX => tape.word(),
        byte => u16::from(byte) % count as u16,
    }
}

/// Proofs of cells, and lines rebuilt from cells.
pub fn cells(input: &[u8]) {
    [&*honest().grid, tall()].into_iter().for_each(|grid| cells_of(grid, Tape(input)));
}

fn cells_of(grid: &Grid, mut tape: Tape) {
    let axis = if tape.byte().is_multiple_of(2) { Axis::Row } else { Axis::Column };
    let (lines, side) = (grid.manifest().shape().lines(axis), grid.manifest().shape().cells(axis));
    let line = grid.line(LineId::new(axis, u16::from(tape.byte()) % lines as u16));
    let proven = line.prove(index(&mut tape, side), index(&mut tape, 3));

    let id = LineId::new(axis, index(&mut tape, lines));
    let (first, count, proven) =
        (index(&mut tape, side), index(&mut tape, 3), tape.damage(&proven));
    if let Ok(verified) = grid.manifest().verify(id, first, count, &proven) {
        verified.cells().for_each(|(at, cell)| assert_eq!(cell, grid.cell(id.position(at))));
    }

    let mut cells = Vec::new();
    while !tape.is_empty() && cells.len() < 2 * side {
        let at = index(&mut tape, side);
        cells.push((at, tape.damage(line.cell(at % side as u16))));
    }
    let cells = cells.iter().map(|(at, cell)| (*at, &cell[..]));
    if let Ok(rebuilt) = Line::rebuild(grid.manifest(), id, cells) {
        assert!(rebuilt == grid.line(id));
    }
}

/// Pages, and the manifest, whole or from pages.
pub fn manifest(input: &[u8]) {
    [&*honest().grid, tall()].into_iter().for_each(|grid| pages_of(grid.manifest(), Tape(input)));
}

fn pages_of(genuine: &Manifest, mut tape: Tape) {
    let (context, coded) = (*genuine.context(), Pages::new(genuine));
    let mut claimed = tape.damage(&genuine.commitment().to_bytes());
    claimed.resize(Commitment::BYTES, 0);
    let commitment = Commitment::from_bytes(claimed.first_chunk().unwrap());
    if let Ok(manifest) =
        Manifest::from_bytes(context, commitment, &tape.damage(genuine.as_bytes()))
    {
        assert!(manifest == *genuine);
    }

    let mut pages = Vec::new();
    while !tape.is_empty() && pages.len() < 16 {
        let at = index(&mut tape, 64);
        let page = tape.damage(&coded.page(at % 64));
        let is_genuine = !page.is_empty() && page == coded.page(at);
        assert_eq!(verify_page(&context, genuine.commitment(), at, &page), is_genuine);
        pages.push((at, page));
    }
    let pages = pages.iter().map(|(at, page)| (*at, &page[..]));
    if let Ok(manifest) = Manifest::from_pages(context, commitment, pages) {
        assert!(manifest == *genuine);
    }
}

/// Seeds and pieces, under whatever layout their sender claims.
pub fn pieces(input: &[u8]) {
    let (mut tape, fixtures) = (Tape(input), honest());
    let used_rows = fixtures.layout.used_rows() ^ usize::from(index(&mut tape, 16));
    let Some(layout) = seeding::layout(fixtures.grid.manifest().context(), used_rows) else {
        return;
    };

    let seeds = fixtures.strands[0].seeds().into_iter();
    let seeds = seeds.map(|it| (it.index ^ tape.byte(), Bytes::from(tape.damage(&it.shard))));
    if let Some((_, data)) = SeedShape::of(&layout).join(&layout, &seeds.collect::<Vec<_>>()) {
        Strand::extend(layout, tape.word(), &data).proven_piece(tape.word());
    }

    let (encoder, band) =
        (StrandEncoder::new(fixtures.layout, &blob(0)), index(&mut tape, layout.lanes()));
    let (mut pieces, mut all_genuine) = (Vec::new(), layout == fixtures.layout);
    while !tape.is_empty() && pieces.len() < 20 {
        let at = index(&mut tape, 64);
        let made = usize::from(at % 64);
        let strand = Strand::extend(fixtures.layout, at % 64, &encoder.strands(made..made + 1)[0]);
        let mut proven = tape.damage(&strand.proven_piece(band));
        let is_genuine = at < 64 && !proven.is_empty() && proven == strand.proven_piece(band);
        assert_eq!(layout.strand_root(at, band, &proven) == Some(strand.root()), is_genuine);
        all_genuine &= is_genuine;
        proven.truncate(layout.piece_bytes());
        pieces.push((at, proven));
    }
    let halves = layout.decode_lane(pieces.iter().map(|(at, piece)| (*at, &piece[..])));
    for (half, offset) in halves.iter().flatten().zip(0..).filter(|_| all_genuine) {
        let column = LineId::new(Axis::Column, band * layout.lane_width() as u16 + offset);
        let mut padded = half.clone();
        padded.resize(fixtures.grid.line(column).data().len(), 0);
        assert_eq!(padded, fixtures.grid.line(column).data());
    }
}

/// The erasure code: any `k` different shards give back the data, and fewer give an error.
pub fn erasure_code(input: &[u8]) {
    let mut tape = Tape(input);
    let k = usize::from(tape.byte() % 40) + 1;
    let shard_bytes = code::SHARD_ALIGN_BYTES * (usize::from(tape.byte()) % 3 + 1);
    let data = &blob(tape.byte())[..k * shard_bytes];
    let mut shards = Vec::new();
    while !tape.is_empty() && shards.len() < 64 {
        let at = usize::from(index(&mut tape, 255)) % code::shard_limit(k);
        shards.push((at, code::encode(k, shard_bytes, data, at..at + 1)));
    }
    let decoded = code::decode(k, shard_bytes, shards.iter().map(|(at, it)| (*at, &it[..])));
    let different: std::collections::BTreeSet<_> = shards.iter().map(|(at, _)| at).collect();
    assert_eq!(decoded.ok().as_deref(), (different.len() >= k).then_some(data));
}

/// Undamaged items with ascending indexes, after choices that are all zero.
pub fn in_order() -> Vec<Vec<u8>> {
    let seed = |zeros| [vec![0; zeros], (0..16).flat_map(|at| [at, 0]).collect()].concat();
    (0..20).map(seed).chain([vec![1, 5, 2, 2, 5, 2, 2, 0]]).collect()
}
