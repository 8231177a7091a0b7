// What follows from the validators' stakes: seats, and the bands that each keeps (spec/stake.md).

import { bytesToNumberLE } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { ascii, type Bytes, concat, u32, u64 } from "./bytes.js";
import { hash } from "./crypto.js";
import type { Grid } from "./grid.js";

/** Each validator's stake, by its number. */
export type Stakes = ReadonlyMap<number, bigint>;

/** How many column bands one validator keeps, and its weight in each. */
export interface Duty {
  kept: number;
  weight: bigint;
}

const WHOLE_WEIGHT = 1n << 40n;

export function sum(numbers: Iterable<bigint>): bigint {
  return [...numbers].reduce((a, b) => a + b, 0n);
}

/** Draws the holder of each of a slot's seats, and returns them in ascending order. */
export function drawSeats(stakes: Stakes, randomness: Bytes, size: number): number[] {
  let total = 0n;
  const running = [...stakes]
    .sort(([a], [b]) => a - b)
    .map(([number, stake]) => ({ number, end: (total += stake) }));
  const holder = (_: unknown, seat: number): number => {
    const draw = sha256(concat(ascii("larkspur committee v1"), randomness, u32(seat)));
    const unit = bytesToNumberLE(draw.subarray(0, 16)) % total;
    return running.find(({ end }) => unit < end)!.number;
  };
  return Array.from({ length: size }, holder).sort((a, b) => a - b);
}

/** The duty of a validator with this `stake` of the `total`, who has `kept` so many bands. */
export function dutyOf(stake: bigint, total: bigint, kept: number): Duty {
  return { kept, weight: (stake * WHOLE_WEIGHT) / total / BigInt(kept) || 1n };
}

/** Each validator's duty where no count is relied on, by its number. `colludersMax` is in thousandths. */
export function duties(stakes: Stakes, bands: number, colludersMax: number): Map<number, Duty> {
  const [total, honest] = [sum(stakes.values()), Math.max(950 - colludersMax, 50)];
  const places = BigInt(bands * Math.floor(19_200 / honest));
  const affordable = Math.min(Math.max(Math.floor((7 * honest) / 1000), 1), 4);
  const fillsPlaces = (most: number): boolean => {
    const limit = BigInt(most) * total;
    const filled = [...stakes.values()].map((stake) => (stake * places < limit ? stake * places : limit));
    return 4n * sum(filled) >= 3n * places * total;
  };
  const most = Math.min([32, 64].find(fillsPlaces) ?? bands, bands);
  for (let least = 1; ; least++) {
    const duty = (stake: bigint): Duty => {
      const kept = Math.min(Math.max(Number((stake * places + total - 1n) / total), least), most);
      return dutyOf(stake, total, kept);
    };
    const all = new Map([...stakes].map(([number, stake]) => [number, duty(stake)]));
    const squares = sum([...all.values()].map(({ kept, weight }) => BigInt(kept) * weight ** 2n));
    if (least === affordable || squares <= WHOLE_WEIGHT ** 2n / BigInt(64 * bands)) return all;
  }
}

/** The `kept` column bands of the validator with `key` and this `home` band, in ascending order. */
export function keptBands(grid: Grid, bands: number, key: Bytes, home: number, kept: number): number[] {
  const drawn = new Set([home]);
  for (let block = 0; drawn.size < kept; block++) {
    for (const byte of hash("larkspur further bands v1", key, u64(grid.slot), grid.randomness, u32(block))) {
      if (drawn.size < kept) drawn.add(byte % bands);
    }
  }
  return [...drawn].sort((a, b) => a - b);
}
