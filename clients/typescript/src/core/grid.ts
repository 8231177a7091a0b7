// A slot's grid before anything is known of its blob: its dimensions, and the hashes bound to it (spec/grid.md).

import { type Bytes, concat, u16, u32, u64 } from "./bytes.js";
import { powerOfTwoAtLeast } from "./code.js";
import { domainKey, keyed, short } from "./crypto.js";
import { demand } from "./refusal.js";

export const CELL_BYTES = 512;
/** The most cells of a column under one of a manifest's nodes. */
export const SEGMENT_CELLS = 1024;

/** The sizes that follow from a blob's length. */
export interface Shape {
  dataRows: number;
  height: number;
  /** The segments of each column. */
  segments: number;
  /** The bytes of the manifest before its fingerprints. */
  rootsBytes: number;
  manifestBytes: number;
  pageBytes: number;
  pagesNeeded: number;
  pageCount: number;
}

export interface Line {
  axis: "row" | "column";
  index: number;
}

export class Grid {
  /** The bytes that bind every hash to this chain and slot. */
  readonly context: Bytes;
  readonly half: number;
  /** The most bytes that a blob can have in any network with this side. */
  readonly tallestCapacity: number;
  /** The columns in a lane, and the strands that each used row makes. */
  readonly laneWidth: number;
  readonly strandsPerRow: number;
  readonly fingerprintBytes: number;
  private readonly cellKey: Bytes;

  constructor(
    readonly chain: Bytes,
    readonly slot: bigint,
    readonly randomness: Bytes,
    readonly side: number,
    /** The most bytes that a blob can have in this slot. */
    readonly capacity = CELL_BYTES * (side / 2) ** 2,
  ) {
    demand([16, 32, 64, 128, 256, 512, 1024].includes(side), "malformed");
    this.context = concat(chain, u64(slot), randomness, u16(side));
    this.half = side / 2;
    this.tallestCapacity = Math.min(2 ** 30, 8192 * CELL_BYTES * this.half);
    this.laneWidth = side > 512 ? 8 : 4;
    this.strandsPerRow = this.laneWidth / 2;
    this.fingerprintBytes = side > 512 ? 154 : 86;
    this.cellKey = this.key("cell");
  }

  /** The key of a hash domain in this context. */
  key(name: string): Bytes {
    return keyed(domainKey(name), this.context);
  }

  /** How many rows a blob of `length` bytes fills. */
  usedRows(length: number): number {
    return Math.max(1, Math.ceil(length / (CELL_BYTES * this.half)));
  }

  /** The sizes of the grid of a blob of `length` bytes, or of the tallest. */
  shape(length: number): Shape {
    const usedRows = this.usedRows(Math.min(length, this.tallestCapacity));
    const dataRows = this.half * Math.ceil(usedRows / this.half);
    const height = 2 * dataRows;
    const segments = Math.ceil(height / SEGMENT_CELLS);
    const rootsBytes = 32 * (height + this.side * segments);
    const manifestBytes = rootsBytes + this.fingerprintBytes * this.half;
    const pageBytes = height === this.side ? 1024 : 960;
    const pagesNeeded = Math.ceil(manifestBytes / pageBytes);
    const pageCount = powerOfTwoAtLeast(Math.max(64, 4.5 * pagesNeeded));
    return { dataRows, height, segments, rootsBytes, manifestBytes, pageBytes, pagesNeeded, pageCount };
  }

  /** How many of a blob's bytes each data column holds. */
  columnBytes(length: number): number {
    return CELL_BYTES * this.usedRows(length);
  }

  cellLeaf(cell: Bytes): Bytes {
    return keyed(this.cellKey, cell);
  }

  pageLeaf(page: Bytes): Bytes {
    return short(keyed(this.key("page"), page));
  }

  /** Binds `top`, which is the root over the roots of all lines, to the blob's length. */
  linesRoot(length: number, top: Bytes): Bytes {
    return keyed(keyed(this.key("line roots"), u32(length)), top);
  }
}
