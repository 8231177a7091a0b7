// The table with which a blob of payloads starts (spec/rollups.md, "Bundles"). It is only the builder's claim.

import { ascii, type Bytes, cut, equal, hex, littleEndian } from "./bytes.js";

const MAGIC = ascii("LARKSPR");
const [PLAIN, PAGED] = [1, 2];
/** The size of a digest and a number: an entry of a plain table, a row of a directory, or a run. */
const ROW_BYTES = 36;
const PLAIN_ENTRIES_MAX = 2048;
const [PAGE_ENTRIES, PAGED_ENTRY_BYTES] = [256, 40];
/** How many of a blob's first bytes tell the size of its table. */
export const TABLE_PREFIX_BYTES = 12;

/** A blob's length, and its slot's version of the protocol. Version 1 has no paged tables. */
export interface BlobTerms {
  length: number;
  version: number;
}

/** A run of a blob's bytes. */
export interface Extent {
  offset: number;
  length: number;
}

/** An entry of a table. */
export interface Entry extends Extent {
  digest: Bytes;
}

/** Where a table's directory ends, where its pages end, and where it ends. A plain table is all directory. */
interface Form {
  isPaged: boolean;
  directoryEnd: number;
  pagesEnd: number;
  end: number;
}

function formOf(start: Bytes, blob: BlobTerms): Form | undefined {
  if (start.length < TABLE_PREFIX_BYTES || !equal(start.subarray(0, 7), MAGIC)) return undefined;
  const isPaged = start[7] === PAGED && blob.version > 1;
  const count = isPaged ? littleEndian(start.subarray(8, 10)) + 1 : littleEndian(start.subarray(8, 12));
  if (!isPaged && (start[7] !== PLAIN || count > PLAIN_ENTRIES_MAX)) return undefined;
  const directoryEnd = TABLE_PREFIX_BYTES + ROW_BYTES * (isPaged ? Math.ceil(count / PAGE_ENTRIES) : count);
  const pagesEnd = directoryEnd + (isPaged ? PAGED_ENTRY_BYTES * count : 0);
  const end = pagesEnd + (isPaged ? ROW_BYTES * littleEndian(start.subarray(10, 12)) : 0);
  return end <= blob.length ? { isPaged, directoryEnd, pagesEnd, end } : undefined;
}

/** The size of a blob's table, given the blob's first bytes, or 0 if it has none. */
export const tableBytes = (start: Bytes, blob: BlobTerms): number => formOf(start, blob)?.end ?? 0;

const rowsOf = (bytes: Bytes) =>
  cut(bytes, ROW_BYTES).map((row) => ({
    digest: row.subarray(0, 32),
    number: littleEndian(row.subarray(32)),
  }));

/** The entries of a plain table that end within the blob, in order. */
function* plainEntries(start: Bytes, { end }: Form, blobLength: number): Generator<Entry> {
  let offset = end;
  for (const { digest, number: length } of rowsOf(start.subarray(TABLE_PREFIX_BYTES, end))) {
    if (offset + length > blobLength) return;
    yield { digest, offset, length };
    offset += length;
  }
}

/** The directory of a paged table, unless it claims more bytes than the blob has. */
function directoryOf(start: Bytes, form: Form, blobLength: number) {
  const rows = rowsOf(start.subarray(TABLE_PREFIX_BYTES, form.directoryEnd));
  if (rows.reduce((sum, { number }) => sum + number, form.end) > blobLength) return undefined;
  const fences = rows.slice(1).map(({ digest }) => hex(digest));
  const at = (page: number) =>
    Math.min(form.directoryEnd + page * PAGE_ENTRIES * PAGED_ENTRY_BYTES, form.pagesEnd);
  return {
    pages: rows.length,
    /** The only page that can give the digest with this hex its place. */
    pageOf: (digest: string) => fences.filter((fence) => fence <= digest).length,
    /** The entries of `page` up to the first that is out of bounds, if it lies in the blob's `bytes` from `first` on. */
    *entries(page: number, bytes: Bytes, first: number): Generator<Entry> {
      if (at(page) < first || at(page + 1) > first + bytes.length) return;
      let left = rows[page]!.number;
      for (const entry of cut(bytes.subarray(at(page) - first, at(page + 1) - first), PAGED_ENTRY_BYTES)) {
        const [length, offset] = [littleEndian(entry.subarray(32, 36)), littleEndian(entry.subarray(36))];
        if ((left -= length) < 0 || offset < form.end || offset + length > blobLength) return;
        yield { digest: entry.subarray(0, 32), offset, length };
      }
    },
  };
}

/** All that a table says. */
export interface Table {
  entries: Entry[];
  /** Each run's marker, and the offset at which it begins. */
  runs: { digest: Bytes; offset: number }[];
  /** Where each payload is said to lie, by its digest in hex. */
  places: Map<string, Extent>;
}

/** Reads the table. `start` is the blob up to the end of its table, or more. */
export function readTable(start: Bytes, blob: BlobTerms): Table {
  const [form, table] = [formOf(start, blob), { entries: [], runs: [], places: new Map() } as Table];
  if (!form || form.end > start.length) return table;
  const add = (entry: Entry, mayPlace: (key: string) => boolean) => {
    const [key, { offset, length }] = [hex(entry.digest), entry];
    table.entries.push(entry);
    if (!table.places.has(key) && mayPlace(key)) table.places.set(key, { offset, length });
  };
  if (!form.isPaged) {
    for (const entry of plainEntries(start, form, blob.length)) add(entry, () => true);
    const runs = table.entries.filter(({ length }) => length === 0);
    return { ...table, runs: runs.map(({ digest, offset }) => ({ digest, offset })) };
  }
  const directory = directoryOf(start, form, blob.length);
  if (!directory) return table;
  for (let page = 0; page < directory.pages; page++) {
    for (const entry of directory.entries(page, start, 0))
      add(entry, (key) => directory.pageOf(key) === page);
  }
  const runs = rowsOf(start.subarray(form.pagesEnd, form.end));
  return { ...table, runs: runs.map(({ digest, number }) => ({ digest, offset: number })) };
}

/** Where each payload is said to lie, by its digest in hex. `start` is the blob up to the end of its table, or more. */
export const parseTable = (start: Bytes, blob: BlobTerms): Map<string, Extent> =>
  readTable(start, blob).places;

/**
 * Whether the table lists this digest at this place. A plain table must be all within `start`. Of a paged one the
 * directory must, and the digest's page must be within `page`, which is some of the blob's bytes at an offset.
 */
export function lists(
  start: Bytes,
  blob: BlobTerms,
  { digest, offset, length }: Entry,
  page = { offset: 0, payload: start },
): boolean {
  const form = formOf(start, blob);
  if (!form || form.directoryEnd > start.length) return false;
  const directory = form.isPaged ? directoryOf(start, form, blob.length) : undefined;
  const entries = form.isPaged
    ? directory?.entries(directory.pageOf(hex(digest)), page.payload, page.offset)
    : plainEntries(start, form, blob.length);
  const listed = [...(entries ?? [])].find((entry) => equal(entry.digest, digest));
  return listed?.offset === offset && listed.length === length;
}
