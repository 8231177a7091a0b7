// Strict readers of JSON values (spec/notation.md, "JSON"). Each refuses anything else as `malformed`.

import { hexToBytes } from "@noble/hashes/utils.js";
import type { Bytes } from "./bytes.js";
import { demand, Refusal } from "./refusal.js";

/** A string, and the colon after it if it is a name. */
const STRING = /"[^"\\]*(?:\\.[^"\\]*)*"(\s*:)?/g;

/** Parses JSON text. A name that is repeated in an object is refused, since parsers differ on which counts. */
export function parse(source: string): unknown {
  try {
    // The reviver is called for each field that is kept, and once for the whole.
    let fields = -1;
    const value: unknown = JSON.parse(source, function (this: unknown, _, field: unknown) {
      fields += Array.isArray(this) ? 0 : 1;
      return field;
    });
    for (const [, colon] of source.matchAll(STRING)) fields -= colon ? 1 : 0;
    demand(fields === 0, "malformed");
    return value;
  } catch {
    throw new Refusal("malformed");
  }
}

/** An object. If `exactly` is given, it has those fields and no others. */
export function object(value: unknown, exactly?: readonly string[]): Record<string, unknown> {
  demand(typeof value === "object" && value !== null && !Array.isArray(value), "malformed");
  const names = Object.keys(value);
  if (exactly)
    demand(names.length === exactly.length && names.every((name) => exactly.includes(name)), "malformed");
  return value as Record<string, unknown>;
}

export function array(value: unknown): unknown[] {
  demand(Array.isArray(value), "malformed");
  return value;
}

export function text(value: unknown): string {
  demand(typeof value === "string", "malformed");
  return value;
}

/** A positive whole JSON number, which is how a network's parameters are written. */
export function count(value: unknown): number {
  demand(typeof value === "number" && Number.isSafeInteger(value) && value > 0, "malformed");
  return value;
}

/** A decimal string below 2^64. */
export function integer64(value: unknown): bigint {
  const digits = text(value);
  demand(/^(0|[1-9][0-9]{0,19})$/.test(digits) && BigInt(digits) < 2n ** 64n, "malformed");
  return BigInt(digits);
}

/** A decimal string below 2^32. */
export function integer32(value: unknown): number {
  const integer = integer64(value);
  demand(integer < 2n ** 32n, "malformed");
  return Number(integer);
}

/** `0x` and hex, of `length` bytes if that is given. */
export function bytes(value: unknown, length?: number): Bytes {
  const digits = text(value);
  demand(/^0x[0-9a-fA-F]*$/.test(digits) && digits.length % 2 === 0, "malformed");
  demand(length === undefined || digits.length === 2 + 2 * length, "malformed");
  return hexToBytes(digits.slice(2));
}

/** Canonical base64. `atob` forgives much, so the text must also be what its bytes encode to. */
export function base64(value: unknown): Bytes {
  const encoded = text(value);
  let binary: string;
  try {
    binary = atob(encoded);
  } catch {
    throw new Refusal("malformed");
  }
  demand(btoa(binary) === encoded, "malformed");
  return new Uint8Array(binary.length).map((_, i) => binary.charCodeAt(i));
}
