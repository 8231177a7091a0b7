// Namespaces, and which of a blob's payloads belong to one (spec/rollups.md, "Namespaces").

import { type BlobTerms, type Entry, readTable } from "./bundle.js";
import { ascii, type Bytes, equal, hex, padded } from "./bytes.js";
import { demand } from "./refusal.js";

/** Whether `name` is a namespace. */
export const isNamespace = (name: string): boolean => /^[a-z0-9_-]{1,28}$/.test(name);

/** The payloads that a blob lists in `namespace`, in order. `start` is the blob up to the end of its table, or more. */
export function entriesIn(namespace: string, start: Bytes, blob: BlobTerms): Entry[] {
  demand(isNamespace(namespace), "malformed");
  const marker = padded(ascii(`LkNS${namespace}`), 32);
  const [{ entries, runs, places }, found] = [readTable(start, blob), new Map<string, Entry>()];
  let isInside = false;
  // The sort is stable, so a run comes before the entries that begin where it does.
  for (const item of [...runs, ...entries].sort((one, other) => one.offset - other.offset)) {
    const place = places.get(hex(item.digest));
    if (!("length" in item)) isInside = equal(item.digest, marker);
    else if (isInside && item.length && place?.length)
      found.set(hex(item.digest), { digest: item.digest, ...place });
  }
  return [...found.values()];
}
