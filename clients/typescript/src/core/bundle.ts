// The table with which a blob of payloads starts (spec/rollups.md, "Bundles"). It is only the builder's claim.

import { ascii, type Bytes, cut, equal, hex, littleEndian } from "./bytes.js";

const MAGIC = ascii("LARKSPR\x01");
const ENTRY_BYTES = 36;
const ENTRIES_MAX = 2048;
/** How many of a blob's first bytes tell the size of its table. */
export const TABLE_PREFIX_BYTES = 12;

/** A run of a blob's bytes. */
export interface Extent {
  offset: number;
  length: number;
}

/** The size of a blob's table, given the blob's first bytes and its length, or 0 if it has none. */
export function tableBytes(start: Bytes, blobLength: number): number {
  if (start.length < TABLE_PREFIX_BYTES || !equal(start.subarray(0, 8), MAGIC)) return 0;
  const count = littleEndian(start.subarray(8, TABLE_PREFIX_BYTES));
  const size = TABLE_PREFIX_BYTES + ENTRY_BYTES * count;
  return count <= ENTRIES_MAX && size <= blobLength ? size : 0;
}

/** An entry of a table, with the place that follows from the entries before it. */
export interface Entry extends Extent {
  digest: Bytes;
}

/** The entries that end within the blob, in order. `start` is the blob up to the end of its table, or more. */
export function* listedEntries(start: Bytes, blobLength: number): Generator<Entry> {
  let offset = tableBytes(start, blobLength);
  for (const entry of cut(start.subarray(TABLE_PREFIX_BYTES, offset), ENTRY_BYTES)) {
    const length = littleEndian(entry.subarray(32));
    if (offset + length > blobLength) return;
    yield { digest: entry.subarray(0, 32), offset, length };
    offset += length;
  }
}

/** Where each payload is said to lie, by its digest in hex. `start` is the blob up to the end of its table, or more. */
export function parseTable(start: Bytes, blobLength: number): Map<string, Extent> {
  const table = new Map<string, Extent>();
  for (const { digest, offset, length } of listedEntries(start, blobLength)) {
    if (!table.has(hex(digest))) table.set(hex(digest), { offset, length });
  }
  return table;
}

/** Whether the table is all within `start`, and lists this digest at this place. */
export function lists(start: Bytes, blobLength: number, { digest, offset, length }: Entry): boolean {
  if (tableBytes(start, blobLength) > start.length) return false;
  const listed = parseTable(start, blobLength).get(hex(digest));
  return listed?.offset === offset && listed.length === length;
}
