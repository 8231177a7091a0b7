// What only builders and validators compute. A light client needs none of it, but with it the tests run every vector,
// and so show that those chapters of the specification can be implemented too.

import { ed25519, x25519 } from "@noble/curves/ed25519.js";
import { sha512 } from "@noble/hashes/sha2.js";
import {
  ascii,
  type Bytes,
  concat,
  cut,
  equal,
  hex,
  littleEndian,
  range,
  u16,
  u32,
  u64,
  u8,
} from "../src/core/bytes.js";
import { assignment, type ValidatorSet } from "../src/core/chain.js";
import { encode, encodeFirst } from "../src/core/code.js";
import { decodePoint, domainKey, hash, keyed, short } from "../src/core/crypto.js";
import { decodeDatagram } from "../src/core/datagram.js";
import { fingerprinter } from "../src/core/fingerprint.js";
import { CELL_BYTES, type Grid } from "../src/core/grid.js";
import { commitTo, segmentWidth } from "../src/core/manifest.js";
import { demand } from "../src/core/refusal.js";
import { fullTree, shortTree, type Tree } from "../src/core/tree.js";

/** The siblings of leaf `index`, from the leaves up. */
export function pathOf(tree: Tree, leaves: Bytes[], index: number): Bytes {
  const siblings = range(0, Math.log2(leaves.length)).map((level) => {
    const start = ((index >> level) ^ 1) << level;
    return tree.root(leaves.slice(start, start + (1 << level)));
  });
  return concat(...siblings);
}

/** The used rows of every column of a blob's grid. */
export function columnsOf(grid: Grid, blob: Bytes): Bytes[] {
  demand(blob.length <= grid.capacity, "blob_too_long");
  return range(0, grid.side).map(encode(grid.half, grid.columnBytes(blob.length), blob));
}

/** Commits to columns as they are, and to the fingerprints of `honest`, which a dishonest builder may make differ. */
export function commit(grid: Grid, length: number, columns: Bytes[], honest = columns) {
  const { dataRows, height, segments } = grid.shape(length);
  const cells = columns.map((column) => encodeFirst(dataRows, CELL_BYTES, column, height));
  const leaves = cells.map((column) => column.map((cell) => grid.cellLeaf(cell)));
  const rowRoots = range(0, height).map((row) => fullTree.root(leaves.map((column) => column[row]!)));
  const columnRoots = leaves.map((column) => fullTree.root(column));
  const width = segmentWidth(height);
  const segmentRoots = leaves.flatMap((column) =>
    range(0, segments).map((at) => fullTree.root(column.slice(at * width, (at + 1) * width), width)),
  );
  const linesRoot = grid.linesRoot(length, fullTree.root([...rowRoots, ...columnRoots]));
  const fingerprints = honest.slice(0, grid.half).map(fingerprinter(grid, length, linesRoot));
  const manifest = concat(...rowRoots, ...segmentRoots, ...fingerprints);
  return {
    cells,
    rowRoots,
    columnRoots,
    fingerprints,
    manifest,
    commitment: commitTo(grid, length, manifest),
  };
}

/** One lane's piece of a strand, and that strand's seeds (spec/seeding.md). */
export function seedStrand(
  grid: Grid,
  blob: Bytes,
  builderSeed: Bytes,
  distributors: number[],
  strand: number,
  lane: number,
  version: number,
) {
  const usedRows = grid.usedRows(blob.length);
  const shareBytes = 1024 / grid.laneWidth;
  const sharesOf = columnsOf(grid, blob).map((column) =>
    encode(grid.strandsPerRow * usedRows, shareBytes, column),
  );
  const extended = (j: number) => concat(...sharesOf.map((share) => share(j)));
  const pieceLeaves = (j: number) =>
    cut(extended(j), 1024).map((piece) => {
      const parts = cut(piece, 128).map((part) => short(keyed(grid.key("piece part"), part)));
      return short(keyed(concat(domainKey("piece").subarray(0, 30), u16(j)), concat(...parts)));
    });

  const batch = Math.floor(strand / 32);
  const strandLeaves = distributors.map((distributor, i) =>
    short(hash("larkspur strand v1", shortTree.root(pieceLeaves(32 * batch + i)), u32(distributor))),
  );
  const digest = hash(
    "larkspur batch v1",
    grid.chain,
    u64(grid.slot),
    grid.randomness,
    u16(usedRows),
    u16(batch),
    shortTree.root(strandLeaves),
  );
  const strandProof = concat(
    u32(distributors[strand % 32]!),
    ed25519.sign(digest, builderSeed),
    pathOf(shortTree, strandLeaves, strand % 32),
  );
  const proven = concat(cut(extended(strand), 1024)[lane]!, pathOf(shortTree, pieceLeaves(strand), lane));

  const data = concat(strandProof, extended(strand).subarray(0, shareBytes * grid.half));
  const needed = Math.ceil(data.length / (version === 1 ? 1408 : 1280));
  const seedBytes = 64 * Math.ceil(data.length / needed / 64);
  const seeds = range(0, needed + Math.floor((needed + 9) / 16)).map(encode(needed, seedBytes, data));
  return {
    piece: { kind: "Piece", hop: 1, slot: grid.slot, usedRows, strand, lane, strandProof, proven },
    seeds,
  };
}

/** A piece as a member is streamed it, with so many siblings of its path (spec/streaming.md). */
export function streamed(piece: ReturnType<typeof seedStrand>["piece"], siblings: number) {
  const { slot, lane, strand, usedRows, strandProof } = piece;
  const origin = siblings === 15 ? { usedRows, strandProof } : null;
  const proven = piece.proven.subarray(0, 1024 + 16 * siblings);
  return { kind: "Streamed", slot, turn: 0, lane, strand, last: true, origin, proven };
}

/** How polls and vouchers name a header (spec/roll-call.md). `colluding` is in thousandths. */
export function pollTag(id: Bytes, side: number, colluding: number, set: ValidatorSet): Bytes {
  const { keys, stakes, version = 1, lanesMax = 0 } = set;
  if (version === 1) return id.subarray(0, 20);
  const members = [...keys]
    .sort(([a], [b]) => a - b)
    .map(([number, key]) => concat(u32(number), key, u64(stakes?.get(number) ?? 1n)));
  const terms = [u16(side), u32(64), u16(colluding), u8(version), u8(stakes ? 1 : 0), u8(lanesMax)];
  return hash("larkspur poll v1", id, ...terms, hash("larkspur members v1", ...members)).subarray(0, 20);
}

/** The lanes that a member is owed, the pieces that their custodians owe it, and whom it may ping (spec/streaming.md). */
export function streamOwed(
  grid: Grid,
  member: number,
  key: Bytes,
  custodians: number[],
  usedRows: number,
  version: number,
) {
  const lanesInBand = grid.side / grid.laneWidth / custodians.length;
  const bandOf = (lane: number) => Math.floor(lane / lanesInBand);
  const size = (lane: number) => Math.max(1, custodians[bandOf(lane)]!);
  const weight = (lane: number) => {
    const lots = hash("larkspur stream lot v1", grid.randomness, u32(member), u8(lane >> 4));
    return Math.floor((littleEndian(cut(lots, 2)[lane % 16]!) * 65536) / size(lane));
  };
  const own = assignment(grid, custodians.length, key).columnBand;
  const lacking = grid.half / grid.laneWidth - lanesInBand;
  const lanes = range(0, grid.side / grid.laneWidth)
    .filter((lane) => bandOf(lane) !== own)
    .sort((a, b) => weight(a) - weight(b) || a - b)
    .slice(0, lacking + Math.ceil(lacking / 5));
  const needed = grid.strandsPerRow * usedRows;
  const mayPing = (custodian: number, lane: number) => {
    const lot = hash("larkspur ping lot v1", grid.randomness, u32(member), u32(custodian), u8(lane));
    return (
      version === 1 || littleEndian(lot.subarray(0, 4)) % ((grid.half / grid.laneWidth) * size(lane)) < 320
    );
  };
  return {
    lanes,
    landmarks: range(0, 64).filter((custodian) => lanes.length > 0 && mayPing(custodian, lanes[0]!)),
    pieces: lanes.map((lane) => Math.min(Math.ceil((10 * needed) / size(lane)), 2 * needed) + 4),
  };
}

/** Checks the MAC of a datagram between validators (spec/datagrams.md). */
export function checkMac(
  chain: Bytes,
  own: { seed: Bytes; number: number; latestSlot: number },
  senderKey: Bytes,
  bytes: Bytes,
) {
  const datagram = decodeDatagram(bytes);
  demand(datagram.envelope === "peer", "unexpected");
  demand(decodePoint(senderKey), "wrong_tag");
  const shared = x25519.getSharedSecret(
    sha512(own.seed).subarray(0, 32),
    ed25519.utils.toMontgomery(senderKey),
  );
  const keys = [ed25519.getPublicKey(own.seed), senderKey].sort((a, b) => (hex(a) < hex(b) ? -1 : 1));
  const secret = hash("larkspur pairwise key v1", shared, ...keys);

  const { message } = datagram;
  const rollCall = ["Poll", "Yes", "Vouch"];
  const slots =
    "slot" in message && rollCall.includes(message.kind)
      ? [Number(message.slot)]
      : range(own.latestSlot - 1, own.latestSlot + 2);
  const latestSlot = slots.find((slot) => slot % 256 === datagram.latestSlotLow);
  demand(latestSlot !== undefined, "wrong_tag");
  const key = keyed(
    secret,
    concat(
      ascii("larkspur mac v1"),
      u8(0),
      chain,
      u32(datagram.sender),
      u32(own.number),
      u64(BigInt(latestSlot)),
    ),
  );
  demand(equal(keyed(key, bytes.subarray(0, -12), 12), datagram.tag), "wrong_tag");
  return { secret, latestSlot };
}
