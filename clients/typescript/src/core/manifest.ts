// A checked manifest, and the checks of cells and lines that rest on it (spec/grid.md, "Checks").
//
// Invariant: a `Manifest` matches the commitment that it was made with, since its constructor refuses any other.

import { type Bytes, cut, equal, padded, range } from "./bytes.js";
import { decode, encode, interpolate, type Shard } from "./code.js";
import { fromPairs, type Symbols, toPairs } from "./field.js";
import { fingerprinter, fingerprintLeaf } from "./fingerprint.js";
import { CELL_BYTES, type Grid, type Line, PAGE_BYTES } from "./grid.js";
import { encodeGridCommitment, type GridCommitment } from "./header.js";
import { demand } from "./refusal.js";
import { fullTree, shortTree } from "./tree.js";

const lineRootsOf = (grid: Grid, manifest: Bytes) => cut(manifest.subarray(0, 64 * grid.side), 32);
const fingerprintsOf = (grid: Grid, manifest: Bytes) =>
  cut(manifest.subarray(64 * grid.side), grid.fingerprintBytes);

/** Computes the commitment to a manifest, for which it encodes all the pages. */
export function commitTo(grid: Grid, length: number, manifest: Bytes): GridCommitment {
  const pages = range(0, grid.pageCount).map(encode(grid.pagesNeeded, PAGE_BYTES, manifest));
  return {
    length,
    linesRoot: grid.linesRoot(length, fullTree.root(lineRootsOf(grid, manifest))),
    fingerprintsRoot: fullTree.root(fingerprintsOf(grid, manifest).map(fingerprintLeaf)),
    pagesRoot: shortTree.root(pages.map((page) => grid.pageLeaf(page))),
  };
}

/** The root of the line that extends `firstHalf`. */
export function rootOfLine(grid: Grid, firstHalf: Bytes): Bytes {
  const cells = range(0, grid.side).map(encode(grid.half, CELL_BYTES, firstHalf));
  return fullTree.root(cells.map((cell) => grid.cellLeaf(cell)));
}

export class Manifest {
  /** The blob's length in bytes. */
  readonly length: number;
  readonly usedRows: number;
  readonly columnBytes: number;
  private readonly lineRoots: Bytes[];
  private readonly fingerprintOf: (usedRows: Bytes) => Bytes;
  private readonly expectedFingerprint: (column: number) => Symbols;

  /** Checks a manifest's bytes. A refusal is final: the header has no blob. */
  constructor(
    readonly grid: Grid,
    commitment: GridCommitment,
    readonly bytes: Bytes,
  ) {
    this.length = commitment.length;
    demand(this.length <= grid.capacity, "blob_too_long");
    const computed = commitTo(grid, this.length, bytes);
    demand(equal(encodeGridCommitment(computed), encodeGridCommitment(commitment)), "wrong_manifest");
    this.usedRows = grid.usedRows(this.length);
    this.columnBytes = grid.columnBytes(this.length);
    this.lineRoots = lineRootsOf(grid, bytes);
    this.fingerprintOf = fingerprinter(grid, commitment.linesRoot);
    this.expectedFingerprint = interpolate(new Map(fingerprintsOf(grid, bytes).map(fromPairs).entries()));
  }

  /** Decodes and checks the manifest from pages that have each passed their own check. */
  static fromPages(grid: Grid, commitment: GridCommitment, pages: readonly Shard[]): Manifest {
    return new Manifest(
      grid,
      commitment,
      decode(grid.pagesNeeded, PAGE_BYTES, pages).subarray(0, grid.manifestBytes),
    );
  }

  root({ axis, index }: Line): Bytes {
    demand(index < this.grid.side, "out_of_range");
    return this.lineRoots[axis === "row" ? index : this.grid.side + index]!;
  }

  /** Checks one cell or a pair, followed by its path, and returns the cells alone. */
  checkCells(line: Line, first: number, count: number, proven: Bytes): Shard[] {
    const { grid } = this;
    const root = this.root(line);
    demand(first < grid.side && (count === 1 || (count === 2 && first % 2 === 0)), "out_of_range");
    demand(proven.length === CELL_BYTES * count + 32 * Math.log2(grid.side / count), "wrong_length");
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
      cells.every(({ index }) => index < grid.side),
      "out_of_range",
    );
    const firstHalf = decode(grid.half, CELL_BYTES, cells);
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
    const cells = cut(padded(bytes, CELL_BYTES * this.grid.half), CELL_BYTES);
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
