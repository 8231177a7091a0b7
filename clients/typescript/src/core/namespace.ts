// Namespaces, and which of a blob's payloads belong to one (spec/rollups.md, "Namespaces").

import { type Entry, listedEntries, parseTable } from "./bundle.js";
import { ascii, type Bytes, equal, hex, padded } from "./bytes.js";
import { demand } from "./refusal.js";

/** Whether `name` is a namespace. */
export const isNamespace = (name: string): boolean => /^[a-z0-9_-]{1,28}$/.test(name);

/** The payloads that a blob lists in `namespace`, in order. `start` is the blob up to the end of its table, or more. */
export function entriesIn(namespace: string, start: Bytes, blobLength: number): Entry[] {
  demand(isNamespace(namespace), "malformed");
  const marker = padded(ascii(`LkNS${namespace}`), 32);
  const [places, found] = [parseTable(start, blobLength), new Map<string, Entry>()];
  let isInside = false;
  for (const { digest, length } of listedEntries(start, blobLength)) {
    const place = places.get(hex(digest))!;
    if (length === 0) isInside = equal(digest, marker);
    else if (isInside && place.length > 0) found.set(hex(digest), { digest, ...place });
  }
  return [...found.values()];
}
