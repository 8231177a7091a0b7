// Proof that a builder has cheated (spec/evidence.md).

import { type Bytes, concat, cut, equal, range, u16, u64 } from "./bytes.js";
import { decode, encode, powerOfTwoAtLeast, type Shard } from "./code.js";
import { Cursor, uint } from "./codec.js";
import { domainKey, hash, isSigned, keyed, short } from "./crypto.js";
import type { Grid } from "./grid.js";
import { checkHeader, HEADER_BYTES } from "./header.js";
import { Manifest } from "./manifest.js";
import { attempt, demand, Refusal } from "./refusal.js";
import { shortTree } from "./tree.js";

export type Offence = "equivocation" | "bad_encoding";

const [TWO_HEADERS, BAD_LANE, BAD_PARITY] = [1, 2, 3];
const PIECE_BYTES = 1024;
const BATCH_STRANDS = 32;

/** Returns the offence that `evidence` proves. The grid's slot and the builder's key must come from the chain. */
export function checkEvidence(grid: Grid, builderKey: Bytes, evidence: Bytes): Offence {
  const input = new Cursor(evidence);
  const kind = uint(1).read(input);
  demand([TWO_HEADERS, BAD_LANE, BAD_PARITY].includes(kind), "malformed");
  const header = checkHeader(grid, builderKey, input.take(HEADER_BYTES));
  let isProven: boolean;
  if (kind === TWO_HEADERS) {
    isProven = !equal(header.id, checkHeader(grid, builderKey, input.take(HEADER_BYTES)).id);
  } else {
    const manifest = new Manifest(
      grid,
      header.commitment,
      input.take(grid.shape(header.commitment.length).manifestBytes),
    );
    const columns = kind === BAD_LANE ? laneColumns(grid, builderKey, input) : parityColumns(manifest, input);
    isProven = columns.some((column) => attempt(() => manifest.checkColumn(column)) instanceof Refusal);
  }
  demand(input.rest.length === 0, "malformed");
  demand(isProven, "no_offence");
  return kind === TWO_HEADERS ? "equivocation" : "bad_encoding";
}

/** Reads the signed pieces of one lane, and decodes its columns. */
function laneColumns(grid: Grid, builderKey: Bytes, input: Cursor): Shard[] {
  const [usedRows, lane] = [uint(2).read(input), uint(2).read(input)];
  demand(usedRows >= 1 && usedRows <= grid.usedRows(grid.tallestCapacity), "malformed");
  const [needed, lanes] = [grid.strandsPerRow * usedRows, grid.side / grid.laneWidth];
  const coset = powerOfTwoAtLeast(needed);
  const strandCount = Math.min(57_344, Math.max(256, Math.min(8192, 8 * coset), 4 * coset));
  const partKey = grid.key("piece part");
  const pieces: Shard[] = [];
  while (pieces.length < needed) {
    const strand = uint(2).read(input);
    const [distributor, signature, batchPath] = [input.take(4), input.take(64), input.take(80)];
    const [piece, path] = [input.take(PIECE_BYTES), input.take(16 * Math.log2(lanes))];
    demand(strand > (pieces.at(-1)?.index ?? -1) && strand < strandCount && lane < lanes, "malformed");
    const parts = cut(piece, 128).map((part) => short(keyed(partKey, part)));
    const leaf = short(keyed(concat(domainKey("piece").subarray(0, 30), u16(strand)), concat(...parts)));
    const strandLeaf = short(hash("larkspur strand v1", shortTree.follow(leaf, lane, path), distributor));
    const batch = concat(u16(usedRows), u16(Math.floor(strand / BATCH_STRANDS)));
    const root = shortTree.follow(strandLeaf, strand % BATCH_STRANDS, batchPath);
    const digest = hash("larkspur batch v1", grid.chain, u64(grid.slot), grid.randomness, batch, root);
    demand(isSigned(builderKey, digest, signature), "piece_signature");
    pieces.push({ index: strand, bytes: piece });
  }
  const shares = cut(decode(needed, PIECE_BYTES, pieces), PIECE_BYTES / grid.laneWidth);
  return range(0, grid.laneWidth).map((offset) => ({
    index: grid.laneWidth * lane + offset,
    bytes: concat(...shares.filter((_, i) => i % grid.laneWidth === offset)),
  }));
}

/** Reads and checks the data columns, and extends them. */
function parityColumns(manifest: Manifest, input: Cursor): Shard[] {
  const { grid, columnBytes } = manifest;
  const columnAt = encode(grid.half, columnBytes, input.take(grid.half * columnBytes));
  const columns = range(0, grid.side).map((index) => ({ index, bytes: columnAt(index) }));
  for (const column of columns.slice(0, grid.half)) manifest.checkColumn(column);
  return columns.slice(grid.half);
}
