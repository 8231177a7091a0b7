//! Cases for the code and the grid.

use larkspur_grid::{Axis, Commitment, Grid, LineId, Pages, code, extend};
use serde_json::{Value, json};

use super::{BUILDER, CONTEXT, Slot, context_json, flipped, public_of, with_manifest};
use crate::file::Plan;
use crate::input::{hex, line_json, noise};

pub fn encode() -> Plan {
    let mut plan = Plan::new(json!({"k": 1, "size": 64, "data": "0x", "indexes": []}));
    let mut add = |name, k: usize, size: usize, data: &[u8], indexes: &[usize]| {
        plan.valid(name, json!({"/k": k, "/size": size, "/data": hex(data), "/indexes": indexes}));
    };
    add("one shard is repeated", 1, 64, &noise("a", 64), &[0, 1, 65_535]);
    let identity = [[0; 64].as_slice(), &[1; 32], &[0; 32]].concat();
    let basis: Vec<_> = (0..16).map(|bit| 1 << bit).collect();
    add("the polynomial x shows the basis of the points", 2, 64, &identity, &basis);
    add("a power of two", 4, 64, &noise("b", 256), &[3, 4, 5, 6, 7, 8, 1000]);
    add("the points of the zeros are skipped", 5, 64, &noise("c", 320), &[4, 5, 6, 13, 65_532]);
    add("two blocks to a shard, and short data", 3, 128, &noise("d", 300), &[2, 3, 4]);
    add("as many as the pages of a full manifest", 54, 64, &noise("e", 54 * 64), &[54, 255]);
    plan
}

/// A list of `{index, bytes}`.
fn indexed(indexes: &[u16], bytes: impl Fn(u16) -> Vec<u8>) -> Value {
    indexes.iter().map(|&index| json!({"index": index, "bytes": hex(bytes(index))})).collect()
}

pub fn decode() -> Plan {
    let data = noise("c", 320);
    let shard = |index: u16| code::encode(5, 64, &data, index.into()..usize::from(index) + 1);
    let shards = |indexes: &[u16]| json!({"/shards": indexed(indexes, shard)});
    let mut plan = Plan::new(json!({"k": 5, "size": 64, "shards": []}));
    plan.valid("the data itself", shards(&[0, 1, 2, 3, 4]));
    plan.valid("parity alone, in no order", shards(&[9, 5, 65_532, 300, 6]));
    plan.valid("some of each, with a repeat", shards(&[4, 7, 7, 1, 20, 2]));
    plan.invalid("too_few_shards", "a repeat does not count", shards(&[4, 7, 7, 1, 20]));
    let with_zeros = |indexes: &[u16], place: usize, index: u16, size: usize| {
        let mut set = shards(indexes);
        set["/shards"][place] = json!({"index": index, "bytes": hex(vec![0; size])});
        set
    };
    plan.valid("a wrong shard with the highest index", with_zeros(&[0, 1, 2, 5, 6, 7], 0, 9, 64));
    plan.valid("a wrong second copy", with_zeros(&[1, 2, 5, 6, 7, 0], 5, 5, 64));
    plan.invalid("wrong_length", "a short shard", with_zeros(&[0], 0, 0, 63));
    plan.invalid("out_of_range", "one beyond the last shard", with_zeros(&[0], 0, 65_533, 64));
    plan
}

pub fn commit() -> Plan {
    let mut plan = Plan::new(json!({"context": context_json(), "length": 0}));
    let sized = |side: usize, length: usize| json!({"/context/side": side, "/length": length});
    plan.valid("an empty blob uses one row", sized(16, 0));
    plan.valid("exactly one row", sized(16, 4096));
    plan.valid("one byte more", sized(16, 4097));
    plan.valid("a full grid", sized(16, 32_768));
    plan.invalid("blob_too_long", "one byte too many", sized(16, 32_769));
    plan.valid("side 32", sized(32, 50_000));
    plan.valid("side 64, whose pages are no power of two", sized(64, 20_000));
    let tall = |length: usize| json!({"/context/capacity": 5 << 20, "/length": length});
    plan.valid("one byte more than a square", tall(32_769));
    plan.valid("a height that is no power of two", tall(3 * 32_768));
    plan.valid("columns of three segments", tall(129 * 32_768 - 5000));
    plan
}

pub fn header() -> Plan {
    let header = Slot::new().header.to_bytes();
    let base = json!({"context": context_json(), "builder_key": public_of(BUILDER), "header": hex(header)});
    let mut plan = Plan::new(base);
    plan.valid("as it was signed", json!({}));
    plan.invalid("malformed", "a byte short", json!({"/header": hex(&header[1..])}));
    plan.invalid("header_signature", "another builder", json!({"/builder_key": public_of(0)}));
    plan.invalid("header_signature", "another slot", json!({"/context/slot": CONTEXT.slot + 1}));
    plan.invalid("header_signature", "another side", json!({"/context/side": 32}));
    plan.sweeping(&["/header", "/context/chain", "/context/randomness"])
}

pub fn manifest() -> Plan {
    let slot = Slot::new();
    let (commitment, all) = (slot.header.commitment, Pages::new(slot.grid.manifest()));
    let page = |index| all.page(index)[..1024].to_vec();
    let encoded = commitment.to_bytes();
    let pages = indexed(&[63, 7], page);
    let mut plan =
        Plan::new(json!({"context": context_json(), "commitment": hex(encoded), "pages": pages}));
    plan.valid("two parity pages", json!({}));
    plan.valid("a data page and a parity page", json!({"/pages": indexed(&[1, 2], page)}));
    plan.invalid("too_few_shards", "one page", json!({"/pages": indexed(&[0], page)}));
    let too_long = hex(Commitment { length: 32_769, ..commitment }.to_bytes());
    plan.invalid("blob_too_long", "one byte too many", json!({"/commitment": too_long}));
    plan.invalid("wrong_manifest", "a wrong page", json!({"/pages/1/bytes": flipped(&page(7), 9)}));
    plan.sweeping(&["/commitment"])
}

/// The shared slot's grid with three parity columns spoilt, each in another way.
fn dishonest_grid(blob: &[u8]) -> Grid {
    let square = |blob: &[u8]| extend(CONTEXT.side, blob).expect("it fits");
    let mut cells = square(blob);
    for (column, length) in [(9, blob.len()), (10, CONTEXT.side.capacity_bytes())] {
        let other = square(&noise("other", length));
        for position in (0..16).map(|row| LineId::new(Axis::Column, column).position(row)) {
            *cells.cell_mut(position) = *other.cell(position);
        }
    }
    cells.cell_mut(LineId::new(Axis::Column, 11).position(15))[0] ^= 1;
    Grid::commit_cells(CONTEXT, blob.len(), cells).expect("it fits")
}

pub fn line() -> Plan {
    let grid = dishonest_grid(&Slot::new().blob);
    let input = |axis, index, indexes: &[u16]| {
        let line = grid.line(LineId::new(axis, index));
        (line_json(line.id()), indexed(indexes, |cell| line.cell(cell).to_vec()))
    };
    let set = |(line, cells)| json!({"/line": line, "/cells": cells});
    let column = |index| set(input(Axis::Column, index, &[0, 3, 4, 5, 6, 7, 8, 9]));
    let (line, cells) = input(Axis::Column, 12, &[15, 1, 8, 4, 11, 12, 6, 9]);
    let mut plan = Plan::new(with_manifest(grid.manifest(), json!({"line": line, "cells": cells})));
    plan.valid("a parity column, from scattered cells", json!({}));
    plan.valid("a data column", column(2));
    let row = set(input(Axis::Row, 4, &[0, 1, 2, 3, 4, 5, 6, 7]));
    plan.invalid("wrong_root", "a row that crosses a spoilt column", row);
    plan.invalid("out_of_range", "no such line", json!({"/line/index": 16, "/cells": []}));
    plan.invalid("wrong_length", "an empty cell", json!({"/cells/7/bytes": "0x"}));
    plan.invalid("out_of_range", "no such cell", json!({"/cells/0/index": 16}));
    plan.invalid("too_few_shards", "a cell twice", json!({"/cells/0": cells[1]}));
    plan.invalid("wrong_root", "the cells of another column", json!({"/line/index": 13}));
    plan.invalid("wrong_root", "a wrong cell", json!({"/cells/3/bytes": flipped(&[0; 512], 0)}));
    plan.invalid("wrong_root", "a committed column that is no codeword", column(11));
    plan.invalid("data_in_unused_rows", "a committed column of a longer blob", column(10));
    plan.invalid("wrong_fingerprint", "a committed column of another blob", column(9));
    plan
}
