//! Cases for evidence against a builder: each offence, and attempts to frame an honest builder.

use std::sync::Arc;

use larkspur_grid::{Axis, Column, Grid, LineId, Position, Row, StrandEncoder, extend};
use larkspur_wire::{BATCH_STRANDS, Evidence, Header, Hop, Validator, seeding};
use serde_json::{Value, json};

use super::{BUILDER, CONTEXT, context_json, flipped, key_of, public_of};
use crate::file::Plan;
use crate::input::{hex, noise};

/// The grid of `blob`, with a wrong cell in the column `forged` if there is one.
fn grid(blob: &[u8], forged: Option<u16>) -> Grid {
    let mut cells = extend(CONTEXT.side, blob).expect("it fits");
    if let Some(column) = forged {
        cells.cell_mut(Position { row: Row(15), column: Column(column) })[0] ^= 1;
    }
    Grid::commit_cells(CONTEXT, blob.len(), cells).expect("it fits")
}

fn header(grid: &Grid) -> Header {
    Header::sign(&key_of(BUILDER), &CONTEXT, *grid.manifest().commitment())
}

/// Lane 1 of two coded strands of `blob`, under the header of `grid`.
fn lane(grid: &Grid, blob: &[u8]) -> Vec<u8> {
    let layout = seeding::layout(&CONTEXT, CONTEXT.side.used_rows(blob.len())).expect("it fits");
    let (encoder, distributors) = (StrandEncoder::new(layout, blob), [Validator(1); BATCH_STRANDS]);
    let strands = seeding::make_batch(&key_of(BUILDER), &CONTEXT, &encoder, 1, &distributors);
    let pieces = strands[..layout.needed()].iter().map(|strand| strand.piece(1, Hop::ToMate));
    let manifest = Arc::new(larkspur_grid::Manifest::clone(grid.manifest()));
    Evidence::BadLane { header: header(grid), manifest, pieces: pieces.collect() }.to_bytes()
}

fn parity(grid: &Grid) -> Vec<u8> {
    let column = |index| Arc::new(grid.line(LineId::new(Axis::Column, index)));
    let data_columns = (0..CONTEXT.side.half() as u16).map(column).collect();
    let manifest = Arc::new(larkspur_grid::Manifest::clone(grid.manifest()));
    Evidence::BadParity { header: header(grid), manifest, data_columns }.to_bytes()
}

pub fn evidence() -> Plan {
    let (blob, other_blob) = (noise("blob", 4000), noise("other", 4000));
    let (honest, other) = (grid(&blob, None), grid(&other_blob, None));
    let two = Evidence::TwoHeaders([header(&honest), header(&other)]).to_bytes();
    let mut plan = Plan::new(
        json!({"context": context_json(), "builder_key": public_of(BUILDER), "evidence": hex(&two)}),
    );
    let with = |evidence: Value| json!({"/evidence": evidence});
    plan.valid("two headers", json!({}));
    let same = Evidence::TwoHeaders([header(&honest); 2]).to_bytes();
    plan.invalid("no_offence", "one header twice", with(hex(same)));
    plan.invalid("header_signature", "another slot", json!({"/context/slot": CONTEXT.slot + 1}));
    plan.invalid("header_signature", "another builder", json!({"/builder_key": public_of(0)}));
    plan.invalid("malformed", "a byte too few", with(hex(&two[..two.len() - 1])));
    plan.invalid("malformed", "a byte too many", with(hex([&two[..], &[0]].concat())));

    plan.valid("a forged column in the lane", with(hex(lane(&grid(&blob, Some(6)), &blob))));
    plan.valid("the strands of another blob", with(hex(lane(&honest, &other_blob))));
    let sound = lane(&honest, &blob);
    let lane_at = 1 + Header::BYTES + honest.manifest().as_bytes().len() + 2;
    let (start, pieces) = sound.split_at(lane_at + 2);
    let repeated = [start, &pieces[..pieces.len() / 2].repeat(2)].concat();
    plan.invalid("no_offence", "an honest lane", with(hex(&sound)));
    plan.invalid("piece_signature", "a changed piece", with(flipped(&sound, sound.len() - 100)));
    plan.invalid("piece_signature", "another lane's number", with(flipped(&sound, lane_at)));
    plan.invalid("wrong_manifest", "a changed manifest", with(flipped(&sound, lane_at - 3)));
    plan.invalid("malformed", "one piece twice", with(hex(repeated)));

    plan.valid("a forged parity column", with(hex(parity(&grid(&blob, Some(13))))));
    let sound = parity(&honest);
    plan.invalid("no_offence", "honest parity", with(hex(&sound)));
    plan.invalid("wrong_root", "a changed data column", with(flipped(&sound, sound.len() - 1)));
    plan.sweeping(&["/evidence"])
}
