// The systematic Reed-Solomon code, by Lagrange's formula in its barycentric form (spec/code.md). Encoding and
// decoding are one computation: any k shards define the codeword, and every other shard is a weighted sum of them.
// A whole codeword is made with the additive FFT of Lin, Chung and Han instead, since a tall column has thousands.

import { type Bytes, concat, cut, padded, range } from "./bytes.js";
import { addMultiple, fromShard, log, ORDER, type Symbols, toShard } from "./field.js";
import { demand } from "./refusal.js";

// prettier-ignore
const BASIS = [
  0x0001, 0x00bc, 0x005c, 0x000c, 0x00ae, 0x005a, 0x000e, 0x0084,
  0x01f6, 0xbc5c, 0x5c18, 0x0c7e, 0xae46, 0x5a68, 0x0e02, 0x8456,
];

/** A shard, page or cell, with its place in the codeword. */
export interface Shard {
  index: number;
  bytes: Bytes;
}

export const powerOfTwoAtLeast = (value: number): number => 2 ** Math.ceil(Math.log2(value));

const point = (i: number): number =>
  BASIS.reduce((sum, element, j) => ((i >> j) & 1 ? sum ^ element : sum), 0);

/** Given the symbols of exactly k shards by their indexes, returns the function that gives those of any shard. */
export function interpolate(known: ReadonlyMap<number, Symbols>): (index: number) => Symbols {
  const k = known.size;
  const n = powerOfTwoAtLeast(k);
  const pointOf = (index: number) => point(index < k ? index : index - k + n);
  const points = [...[...known.keys()].map(pointOf), ...range(k, n).map(point)];
  const logOfProduct = (e: number) =>
    points.reduce((sum, x) => (x === e ? sum : sum + log(e ^ x)), 0) % ORDER;
  const terms = [...known]
    .filter(([, symbols]) => symbols.some((symbol) => symbol !== 0))
    .map(([index, symbols]) => {
      const x = pointOf(index);
      return { x, denominator: logOfProduct(x), logs: new Uint32Array(symbols).map(log) };
    });
  const [first] = known.values();

  return (index) => {
    const given = known.get(index);
    if (given) return given;
    const e = pointOf(index);
    const numerator = logOfProduct(e) + 2 * ORDER;
    const sum = new Uint16Array(first!.length);
    for (const { x, denominator, logs } of terms)
      addMultiple(sum, logs, (numerator - log(e ^ x) - denominator) % ORDER);
    return sum;
  };
}

/** The codeword through the `k` shards with the lowest indexes. Nothing here can tell a wrong shard. */
function codeword(k: number, size: number, shards: readonly Shard[]): (index: number) => Bytes {
  const firstCopies = new Map<number, Bytes>();
  for (const { index, bytes } of shards) {
    demand(bytes.length === size, "wrong_length");
    demand(index <= ORDER - (powerOfTwoAtLeast(k) - k), "out_of_range");
    if (!firstCopies.has(index)) firstCopies.set(index, bytes);
  }
  demand(firstCopies.size >= k, "too_few_shards");
  const lowest = [...firstCopies].sort(([a], [b]) => a - b).slice(0, k);
  const symbolsOf = interpolate(new Map(lowest.map(([index, bytes]) => [index, fromShard(bytes)])));
  return (index) => toShard(symbolsOf(index));
}

/** Cuts `data` into `k` shards of `size` bytes, and returns the function that gives any shard of their codeword. */
export function encode(k: number, size: number, data: Bytes): (index: number) => Bytes {
  demand(data.length <= k * size, "wrong_length");
  return codeword(
    k,
    size,
    cut(padded(data, k * size), size).map((bytes, index) => ({ index, bytes })),
  );
}

/** The first `count` shards of the codeword that `encode` gives. */
export function encodeFirst(k: number, size: number, data: Bytes, count: number): Bytes[] {
  demand(data.length <= k * size, "wrong_length");
  const n = powerOfTwoAtLeast(k);
  const values = cut(padded(data, n * size), size);
  const coefficients = values.map(fromShard);
  const spans = range(0, Math.log2(n)).map((level) => 1 << level);
  for (const span of spans) butterflies(coefficients, 0, span, "interpolate");
  const shards = values.slice(0, k);
  for (let first = n; shards.length < count; first += n) {
    const coset = coefficients.map((symbols) => symbols.slice());
    for (const span of [...spans].reverse()) butterflies(coset, first, span, "evaluate");
    shards.push(...coset.map(toShard));
  }
  return shards.slice(0, count);
}

/** One level of a transform on the points from `first` on. It pairs the shards that are `span` apart. */
function butterflies(shards: Symbols[], first: number, span: number, way: "evaluate" | "interpolate"): void {
  const logs = new Uint32Array(shards[0]!.length);
  for (let start = 0; start < shards.length; start += 2 * span) {
    const factor = point((first + start) / span);
    for (let at = start; at < start + span; at++) {
      const [low, high] = [shards[at]!, shards[at + span]!];
      if (way === "interpolate") for (let i = 0; i < low.length; i++) high[i]! ^= low[i]!;
      if (factor !== 0) {
        for (let i = 0; i < low.length; i++) logs[i] = log(high[i]!);
        addMultiple(low, logs, log(factor));
      }
      if (way === "evaluate") for (let i = 0; i < low.length; i++) high[i]! ^= low[i]!;
    }
  }
}

/** Recovers the `k × size` bytes of data. The caller must check them against a commitment. */
export function decode(k: number, size: number, shards: readonly Shard[]): Bytes {
  return concat(...range(0, k).map(codeword(k, size, shards)));
}
