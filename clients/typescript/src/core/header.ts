// What a builder signs, and the pages that can be checked against it (spec/grid.md, "Header" and "A page").

import { type Bytes, concat, equal, littleEndian, u32 } from "./bytes.js";
import { hash, isSigned } from "./crypto.js";
import type { Grid } from "./grid.js";
import { demand } from "./refusal.js";
import { shortTree } from "./tree.js";

export const HEADER_BYTES = 148;
const COMMITMENT_BYTES = 84;

/** A header's commitment to its grid. It is not the commitment by which a rollup names a payload. */
export interface GridCommitment {
  length: number;
  linesRoot: Bytes;
  fingerprintsRoot: Bytes;
  pagesRoot: Bytes;
}

/** A header whose signature has been checked. */
export interface Header {
  id: Bytes;
  commitment: GridCommitment;
}

/** Reads the commitment with which a header begins. */
export function decodeGridCommitment(bytes: Bytes): GridCommitment {
  return {
    length: littleEndian(bytes.subarray(0, 4)),
    linesRoot: bytes.subarray(4, 36),
    fingerprintsRoot: bytes.subarray(36, 68),
    pagesRoot: bytes.subarray(68, COMMITMENT_BYTES),
  };
}

export function encodeGridCommitment({
  length,
  linesRoot,
  fingerprintsRoot,
  pagesRoot,
}: GridCommitment): Bytes {
  return concat(u32(length), linesRoot, fingerprintsRoot, pagesRoot);
}

export function headerId(grid: Grid, commitment: GridCommitment): Bytes {
  return hash("larkspur header v1", grid.context, encodeGridCommitment(commitment));
}

/** Checks that the builder signed this header for the grid's slot. */
export function checkHeader(grid: Grid, builderKey: Bytes, header: Bytes): Header {
  demand(header.length === HEADER_BYTES, "malformed");
  const commitment = decodeGridCommitment(header);
  const id = headerId(grid, commitment);
  demand(isSigned(builderKey, id, header.subarray(COMMITMENT_BYTES)), "header_signature");
  return { id, commitment };
}

/** The whole header of a `ShortPage`, whose page and path give the `pages_root` that it leaves out. */
export function restoreHeader(grid: Grid, shortHeader: Bytes, index: number, proven: Bytes): Bytes {
  const { pageBytes, pageCount } = grid.shape(littleEndian(shortHeader.subarray(0, 4)));
  demand(proven.length === pageBytes + 16 * Math.log2(pageCount), "wrong_length");
  const root = shortTree.follow(
    grid.pageLeaf(proven.subarray(0, pageBytes)),
    index,
    proven.subarray(pageBytes),
  );
  return concat(shortHeader.subarray(0, 68), root, shortHeader.subarray(68));
}

/** Checks a page that is followed by its path, and returns the page alone. */
export function checkPage(grid: Grid, commitment: GridCommitment, index: number, proven: Bytes): Bytes {
  demand(commitment.length <= grid.capacity, "blob_too_long");
  const { pageBytes, pageCount } = grid.shape(commitment.length);
  demand(index < pageCount, "out_of_range");
  demand(proven.length === pageBytes + 16 * Math.log2(pageCount), "wrong_length");
  const page = proven.subarray(0, pageBytes);
  const root = shortTree.follow(grid.pageLeaf(page), index, proven.subarray(pageBytes));
  demand(equal(root, commitment.pagesRoot), "wrong_root");
  return page;
}
