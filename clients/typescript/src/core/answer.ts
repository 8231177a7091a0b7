// The checks of what a custodian sends to a reader (spec/reading.md, "Checking an answer").

import { type Bytes, equal } from "./bytes.js";
import type { Shard } from "./code.js";
import type { Datagram } from "./datagram.js";
import type { Grid, Line } from "./grid.js";
import { checkHeader, checkPage, decodeGridCommitment, type Header, restoreHeader } from "./header.js";
import type { Manifest } from "./manifest.js";
import { demand } from "./refusal.js";

/** Checks a datagram that should be a page of the header `sought`, or of any header that the builder has signed. */
export function checkPageAnswer(
  grid: Grid,
  builderKey: Bytes,
  sought: Bytes | undefined,
  datagram: Datagram,
): { header: Header; page: Shard } {
  demand(datagram.envelope === "answer", "unexpected");
  const { message } = datagram;
  demand(message.kind === "Page" || message.kind === "ShortPage", "unexpected");
  const { slot, index, proven } = message;
  demand(BigInt(slot) === grid.slot, "other_slot");
  const signed =
    message.kind === "Page" ? message.header : restoreHeader(grid, message.header, index, proven);
  const bytes = checkPage(grid, decodeGridCommitment(signed), index, proven);
  const header = checkHeader(grid, builderKey, signed);
  demand(!sought || equal(header.id, sought), "other_header");
  return { header, page: { index, bytes } };
}

/** Checks a datagram that should be proven cells. The caller must make sure that they are from the place it wants. */
export function checkCellsAnswer(manifest: Manifest, datagram: Datagram): { line: Line; cells: Shard[] } {
  demand(datagram.envelope === "answer" && datagram.message.kind === "Cells", "unexpected");
  const { slot, line, first, count, proven } = datagram.message;
  demand(BigInt(slot) === manifest.grid.slot, "other_slot");
  return { line, cells: manifest.checkCells(line, first, count, proven) };
}
