// Binary layouts from which both a decoder and an encoder follow, so that the two cannot disagree.

import { type Bytes, concat, equal, littleEndian, u32 } from "./bytes.js";
import { demand } from "./refusal.js";

/** The bytes that are still to be decoded. */
export class Cursor {
  constructor(public rest: Bytes) {}

  take(length: number): Bytes {
    demand(length >= 0 && length <= this.rest.length, "malformed");
    const taken = this.rest.subarray(0, length);
    this.rest = this.rest.subarray(length);
    return taken;
  }
}

export interface Codec<T> {
  read(cursor: Cursor): T;
  write(value: T): Bytes;
}

/** The type of the values of a codec. */
export type Value<C> = C extends Codec<infer T> ? T : never;
type Codecs = Record<string, Codec<unknown>>;

/** Decodes all of `bytes`, and refuses any that are left over. */
export function readAll<T>(codec: Codec<T>, bytes: Bytes): T {
  const cursor = new Cursor(bytes);
  const value = codec.read(cursor);
  demand(cursor.rest.length === 0, "malformed");
  return value;
}

export const fixed = (length: number): Codec<Bytes> => ({
  read: (cursor) => cursor.take(length),
  write: (bytes) => bytes,
});

/** All the bytes that are left. */
export const rest: Codec<Bytes> = {
  read: (cursor) => cursor.take(cursor.rest.length),
  write: (bytes) => bytes,
};

export function mapped<A, B>(codec: Codec<A>, to: (value: A) => B, from: (value: B) => A): Codec<B> {
  return { read: (cursor) => to(codec.read(cursor)), write: (value) => codec.write(from(value)) };
}

/** A little-endian integer of at most four bytes. */
export const uint = (length: number): Codec<number> =>
  mapped(fixed(length), littleEndian, (value) => u32(value).subarray(0, length));

/** One byte that is an index into `values`. */
export function oneOf<const T>(...values: T[]): Codec<T> {
  const at = (index: number) => {
    demand(index < values.length, "malformed");
    return values[index]!;
  };
  return mapped(uint(1), at, (value) => values.indexOf(value));
}

/** Bytes that are always the same, and then a value. */
export function prefixed<T>(prefix: Bytes, codec: Codec<T>): Codec<T> {
  return {
    read(cursor) {
      demand(equal(cursor.take(prefix.length), prefix), "malformed");
      return codec.read(cursor);
    },
    write: (value) => concat(prefix, codec.write(value)),
  };
}

/** A flag, and a value only if the flag is set. */
export function optional<T>(codec: Codec<T>): Codec<T | null> {
  return {
    read: (cursor) => (oneOf(false, true).read(cursor) ? codec.read(cursor) : null),
    write: (value) => (value === null ? Uint8Array.of(0) : concat(Uint8Array.of(1), codec.write(value))),
  };
}

/** Items up to the end of the bytes. */
export function list<T>(item: Codec<T>): Codec<T[]> {
  return {
    read(cursor) {
      const items = [];
      while (cursor.rest.length > 0) items.push(item.read(cursor));
      return items;
    },
    write: (items) => concat(...items.map((value) => item.write(value))),
  };
}

/** Fields, in the order in which they are written here. */
export function struct<F extends Codecs>(fields: F): Codec<{ [Name in keyof F]: Value<F[Name]> }> {
  const entries = Object.entries(fields);
  return {
    read: (cursor) => Object.fromEntries(entries.map(([name, field]) => [name, field.read(cursor)])) as never,
    write: (value) => concat(...entries.map(([name, field]) => field.write(value[name]))),
  };
}

/** One byte that picks a variant, and then that variant. A value has its variant's name in the field `label`. */
export function union<Label extends string, V extends Record<string, readonly [number, Codec<unknown>]>>(
  label: Label,
  variants: V,
): Codec<{ [Name in keyof V]: Record<Label, Name> & Value<V[Name][1]> }[keyof V]> {
  return {
    read(cursor) {
      const [byte] = cursor.take(1);
      const found = Object.entries(variants).find(([, [tag]]) => tag === byte);
      demand(found, "malformed");
      const [name, [, codec]] = found;
      return { [label]: name, ...(codec.read(cursor) as object) } as never;
    },
    write(value) {
      const [tag, codec] = variants[value[label]]!;
      return concat(Uint8Array.of(tag), codec.write(value));
    },
  };
}
