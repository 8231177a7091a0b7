// Random linear combinations of a column, as in ZODA, which tie it to the one blob (spec/grid.md, "Fingerprints").

import { type Bytes, cut } from "./bytes.js";
import { domainKey, keyed } from "./crypto.js";
import { dot, fromPairs, fromShard, toPairs } from "./field.js";
import { CELL_BYTES, type Grid } from "./grid.js";

/** Draws the coefficients from `linesRoot`, and returns the function from a column's used rows to its fingerprint. */
export function fingerprinter(grid: Grid, length: number, linesRoot: Bytes): (usedRows: Bytes) => Bytes {
  const partBytes = CELL_BYTES + 2 * grid.shape(length).dataRows;
  const parts = cut(
    keyed(domainKey("challenge"), linesRoot, (grid.fingerprintBytes / 2) * partBytes),
    partBytes,
  ).map((part) => ({
    across: fromShard(part.subarray(0, CELL_BYTES)),
    down: fromPairs(part.subarray(CELL_BYTES)),
  }));
  return (usedRows) => {
    const cells = cut(usedRows, CELL_BYTES).map(fromShard);
    const symbols = parts.map(({ across, down }) =>
      dot(
        Uint16Array.from(cells, (cell) => dot(cell, across)),
        down,
      ),
    );
    return toPairs(Uint16Array.from(symbols));
  };
}

export const fingerprintLeaf = (fingerprint: Bytes): Bytes => keyed(domainKey("fingerprints"), fingerprint);
