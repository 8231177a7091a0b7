// A checked manifest, and the checks of cells and lines that rest on it (spec/grid.md, "Checks").
//
// Invariant: a `Manifest` matches the commitment that it was made with, since its constructor refuses any other.

import { type Bytes, cut, equal, padded } from "./bytes.js";
import { decode, encodeFirst, interpolate, powerOfTwoAtLeast, type Shard } from "./code.js";
import { fromPairs, type Symbols, toPairs } from "./field.js";
import { fingerprinter, fingerprintLeaf } from "./fingerprint.js";
import { CELL_BYTES, type Grid, type Line, SEGMENT_CELLS, type Shape } from "./grid.js";
import { encodeGridCommitment, type GridCommitment } from "./header.js";
import { demand } from "./refusal.js";
import { fullTree, shortTree } from "./tree.js";

const fingerprintsOf = (grid: Grid, { rootsBytes }: Shape, manifest: Bytes) =>
  cut(manifest.subarray(rootsBytes), grid.fingerprintBytes);

/** For each row and then each column, the roots of its segments. */
function segmentsOf({ height, segments, rootsBytes }: Shape, manifest: Bytes): Bytes[][] {
  const [rows, columns] = [manifest.subarray(0, 32 * height), manifest.subarray(32 * height, rootsBytes)];
  return [...cut(rows, 32), ...cut(columns, 32 * segments)].map((line) => cut(line, 32));
}

/** The leaves, padding included, under each segment's root in a line of so many `cells`. */
export const segmentWidth = (cells: number): number => Math.min(SEGMENT_CELLS, powerOfTwoAtLeast(cells));

const rootOfSegments = (segments: Bytes[]) =>
  segments.length === 1
    ? segments[0]!
    : fullTree.rootAbove(segments, SEGMENT_CELLS, SEGMENT_CELLS * powerOfTwoAtLeast(segments.length));

/** Computes the commitment to a manifest, for which it encodes all the pages. */
export function commitTo(grid: Grid, length: number, manifest: Bytes): GridCommitment {
  const shape = grid.shape(length);
  const pages = encodeFirst(shape.pagesNeeded, shape.pageBytes, manifest, shape.pageCount);
  return {
    length,
    linesRoot: grid.linesRoot(length, fullTree.root(segmentsOf(shape, manifest).map(rootOfSegments))),
    fingerprintsRoot: fullTree.root(fingerprintsOf(grid, shape, manifest).map(fingerprintLeaf)),
    pagesRoot: shortTree.root(pages.map((page) => grid.pageLeaf(page))),
  };
}

/** The root of the line that extends `firstHalf`. */
export function rootOfLine(grid: Grid, firstHalf: Bytes): Bytes {
  const half = firstHalf.length / CELL_BYTES;
  const cells = encodeFirst(half, CELL_BYTES, firstHalf, 2 * half);
  return fullTree.root(cells.map((cell) => grid.cellLeaf(cell)));
}

export class Manifest {
  /** The blob's length in bytes. */
  readonly length: number;
  readonly usedRows: number;
  readonly columnBytes: number;
  readonly shape: Shape;
  private readonly segments: Bytes[][];
  private readonly fingerprintOf: (usedRows: Bytes) => Bytes;
  private readonly expectedFingerprint: (column: number) => Symbols;

  /** Checks a manifest's bytes. A refusal is final: the header has no blob. */
  constructor(
    readonly grid: Grid,
    commitment: GridCommitment,
    readonly bytes: Bytes,
  ) {
    this.length = commitment.length;
    demand(this.length <= grid.tallestCapacity, "blob_too_long");
    this.shape = grid.shape(this.length);
    const computed = commitTo(grid, this.length, bytes);
    demand(equal(encodeGridCommitment(computed), encodeGridCommitment(commitment)), "wrong_manifest");
    this.usedRows = grid.usedRows(this.length);
    this.columnBytes = grid.columnBytes(this.length);
    this.segments = segmentsOf(this.shape, bytes);
    this.fingerprintOf = fingerprinter(grid, this.length, commitment.linesRoot);
    this.expectedFingerprint = interpolate(
      new Map(fingerprintsOf(grid, this.shape, bytes).map(fromPairs).entries()),
    );
  }

  /** Decodes and checks the manifest from pages that have each passed their own check. */
  static fromPages(grid: Grid, commitment: GridCommitment, pages: readonly Shard[]): Manifest {
    demand(commitment.length <= grid.capacity, "blob_too_long");
    const { pagesNeeded, pageBytes, manifestBytes } = grid.shape(commitment.length);
    return new Manifest(grid, commitment, decode(pagesNeeded, pageBytes, pages).subarray(0, manifestBytes));
  }

  root(line: Line): Bytes {
    return rootOfSegments(this.segmentsOf(line));
  }

  private segmentsOf({ axis, index }: Line): Bytes[] {
    demand(index < (axis === "row" ? this.shape.height : this.grid.side), "out_of_range");
    return this.segments[axis === "row" ? index : this.shape.height + index]!;
  }

  private cellsIn({ axis }: Line): number {
    return axis === "row" ? this.grid.side : this.shape.height;
  }

  /** Checks one cell or a pair, followed by its path, and returns the cells alone. */
  checkCells(line: Line, first: number, count: number, proven: Bytes): Shard[] {
    const { grid } = this;
    const [segments, width] = [this.segmentsOf(line), segmentWidth(this.cellsIn(line))];
    demand(first < this.cellsIn(line) && (count === 1 || (count === 2 && first % 2 === 0)), "out_of_range");
    demand(proven.length === CELL_BYTES * count + 32 * Math.log2(width / count), "wrong_length");
    const root = segments[Math.floor(first / width)]!;
    const cells = cut(proven.subarray(0, CELL_BYTES * count), CELL_BYTES);
    const node = fullTree.root(cells.map((cell) => grid.cellLeaf(cell)));
    demand(
      equal(fullTree.follow(node, first / count, proven.subarray(CELL_BYTES * count)), root),
      "wrong_root",
    );
    return cells.map((bytes, i) => ({ index: first + i, bytes }));
  }

  /** Decodes a line from any half of its cells, checks it, and returns its first half. */
  checkLine(line: Line, cells: readonly Shard[]): Bytes {
    const { grid } = this;
    const root = this.root(line);
    demand(
      cells.every(({ index }) => index < this.cellsIn(line)),
      "out_of_range",
    );
    const firstHalf = decode(this.cellsIn(line) / 2, CELL_BYTES, cells);
    demand(equal(rootOfLine(grid, firstHalf), root), "wrong_root");
    if (line.axis === "column") {
      demand(
        firstHalf.subarray(this.columnBytes).every((byte) => byte === 0),
        "data_in_unused_rows",
      );
      const fingerprint = this.fingerprintOf(firstHalf.subarray(0, this.columnBytes));
      demand(equal(fingerprint, toPairs(this.expectedFingerprint(line.index))), "wrong_fingerprint");
    }
    return firstHalf;
  }

  /** Checks a column given only its used rows, since the rest of its first half must be zero. */
  checkColumn({ index, bytes }: Shard): void {
    const cells = cut(padded(bytes, CELL_BYTES * this.shape.dataRows), CELL_BYTES);
    this.checkLine(
      { axis: "column", index },
      cells.map((bytes, index) => ({ index, bytes })),
    );
  }

  /** Rebuilds the blob from the used rows of any half of the columns, each of which must have passed its check. */
  rebuild(columns: readonly Shard[]): Bytes {
    // Symbols are coded independently, so all the used rows can be decoded at once, with a column as one shard.
    return decode(this.grid.half, this.columnBytes, columns).subarray(0, this.length);
  }
}
