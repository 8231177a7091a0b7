// Every envelope and message (spec/datagrams.md). A light client uses few of them, but it must know them all to tell
// a malformed datagram from an unexpected one.

import { type Bytes, concat } from "./bytes.js";
import {
  type Codec,
  fixed,
  list,
  mapped,
  oneOf,
  optional,
  readAll,
  rest,
  struct,
  uint,
  union,
  type Value,
} from "./codec.js";
import type { Line } from "./grid.js";
import { HEADER_BYTES } from "./header.js";
import { demand } from "./refusal.js";

/** The first byte of every datagram, in every version of the protocol so far. */
export const VERSION = 1;
/** The newest version of the protocol. This client implements it and every earlier one. */
export const LATEST_VERSION = 2;
const DATAGRAM_BYTES_MAX = 1472;
const TAG_BYTES = 12;
/** The most datagrams that answer one request. */
export const ANSWERS_MAX = 16;

const [u8, u16, u32] = [uint(1), uint(2), uint(4)];
const slot = u32;
const cookie = fixed(8);
const header = fixed(HEADER_BYTES);
const flag = oneOf(false, true);
const hop = oneOf(0, 1, 2, 3);
const line = mapped(
  u16,
  (code): Line => ({ axis: code % 2 === 1 ? "column" : "row", index: code >> 1 }),
  ({ axis, index }) => 2 * index + (axis === "column" ? 1 : 0),
);
const address = union("family", {
  4: [0, struct({ ip: fixed(4), port: u16 })],
  6: [1, struct({ ip: fixed(16), port: u16 })],
});

/** One address at most of each family, in the order of the families. */
const ownAddresses = mapped(
  list(address),
  (addresses) => {
    demand(["", "4", "6", "46"].includes(addresses.map(({ family }) => family).join("")), "malformed");
    return addresses;
  },
  (addresses) => addresses,
);

/** An entry in the list of a `Want`. */
const listed = mapped(
  u16,
  (packed) => ({ strand: packed % 4096, siblings: packed >> 12 }),
  ({ strand, siblings }) => strand + 4096 * siblings,
);

/** The same in a list that has a strand whose number does not fit 12 bits. */
const longListed = struct({ strand: u16, siblings: u8 });
const isLong = (strands: Value<typeof listed>[]): boolean => strands.some(({ strand }) => strand >= 4096);

const want = mapped(
  struct({ slot, turn: u8, lane: u8, count: u8, ttlMs: u16, form: u8, entries: rest }),
  ({ form, entries, ...fields }) => {
    const strands = readAll(list(form >= 2 ? longListed : listed), entries);
    demand(
      form >> 1 === Number(isLong(strands)) && strands.every(({ siblings }) => siblings < 16),
      "malformed",
    );
    return { ...fields, wantsBitmap: form % 2 === 1, strands };
  },
  ({ wantsBitmap, strands, ...fields }) => ({
    ...fields,
    form: Number(wantsBitmap) + 2 * Number(isLong(strands)),
    entries: list(isLong(strands) ? longListed : listed).write(strands),
  }),
);

const origin = optional(struct({ usedRows: u16, strandProof: fixed(148) }));

/** A request, followed by the zeros that pay for the datagrams that it asks for. */
function paid<T>(request: Codec<T>, asked: (request: T) => number): Codec<T> {
  const paddingBytes = (value: T) => 80 * Math.max(0, Math.min(asked(value), ANSWERS_MAX) - 1);
  return {
    read(cursor) {
      const value = request.read(cursor);
      demand(
        cursor.take(paddingBytes(value)).every((byte) => byte === 0),
        "malformed",
      );
      return value;
    },
    write: (value) => concat(request.write(value), new Uint8Array(paddingBytes(value))),
  };
}

const REQUESTS = {
  FetchPages: [13, paid(struct({ slot, first: u16, count: u16 }), ({ count }) => count)],
  Fetch: [
    14,
    paid(
      struct({ slot, line, first: u16, count: u16, lines: u8, bare: flag }),
      ({ first, count, lines }) => lines * (Math.ceil((first + count) / 2) - Math.floor(first / 2)),
    ),
  ],
} as const;

const ANSWERS = {
  Cells: [9, struct({ slot, line, first: u16, count: u8, proven: rest })],
  Decline: [16, struct({ slot, reason: oneOf("busy", "absent", "expired", "unknown") })],
  Page: [65, struct({ hop, slot, index: u16, header, proven: rest })],
  ShortPage: [66, struct({ hop, slot, index: u16, header: fixed(HEADER_BYTES - 16), proven: rest })],
} as const;

const request = union("kind", REQUESTS);
const answer = union("kind", ANSWERS);
const anyMessage = union("kind", {
  ...REQUESTS,
  ...ANSWERS,
  Hello: [0, struct({ cookie, echo: cookie, settled: flag, to: address, from: ownAddresses })],
  Greet: [2, struct({ slot })],
  Seed: [5, struct({ slot, usedRows: u16, strand: u16, slackMs: u16, index: u8, shard: rest })],
  Done: [6, struct({ slot })],
  Repair: [7, struct({ slot, lane: u8, wanted: u16, settledMs: u16, have: rest })],
  RepairWindow: [67, struct({ slot, lane: u8, wanted: u16, settledMs: u16, first: u16, have: rest })],
  Ask: [8, struct({ slot, row: u16, column: u16, count: u8 })],
  Poll: [10, struct({ slot, question: oneOf(0, 1), headerTag: fixed(20), nonce: u32 })],
  Yes: [11, struct({ slot, nonce: u32 })],
  Offer: [20, struct({ slot, headerTag: fixed(20) })],
  Accept: [21, struct({ slot, lacksManifest: flag })],
  Vouch: [40, struct({ slot, question: oneOf(0, 1), headerTag: fixed(20) })],
  Want: [27, want],
  Streamed: [28, struct({ slot, turn: u8, lane: u8, strand: u16, last: flag, origin, proven: rest })],
  Spent: [29, struct({ slot, turn: u8, lane: u8, busy: flag })],
  Has: [30, struct({ slot, lane: u8, strands: rest })],
  Claim: [50, struct({ slot, nonce: u32, claim: rest })],
  Rivals: [51, struct({ slot, nonce: u32, claims: rest })],
  Slim: [70, struct({ slot, strand: u16, lane: u8, proven: rest })],
  Need: [71, struct({ slot, turn: u8, lacksPages: flag, supply: u8, piecesPerS: u32 })],
  Room: [72, struct({ slot, turn: u8, strands: u16, gapUs: u32 })],
  Piece: [
    64,
    struct({ hop, slot, usedRows: u16, strand: u16, lane: u8, strandProof: fixed(148), proven: rest }),
  ],
});

const messageBeforeTag: typeof anyMessage = {
  read: (cursor) => readAll(anyMessage, cursor.take(cursor.rest.length - TAG_BYTES)),
  write: anyMessage.write,
};

const envelope = union("envelope", {
  peer: [
    0,
    struct({ sender: u32, latestSlotLow: u8, nonce: u16, message: messageBeforeTag, tag: fixed(TAG_BYTES) }),
  ],
  request: [1, struct({ cookie, message: request })],
  cookie: [2, struct({ cookie })],
  answer: [3, struct({ message: answer })],
});

export type Request = Value<typeof request>;
export type Datagram = Value<typeof envelope>;

export function decodeDatagram(bytes: Bytes): Datagram {
  demand(bytes.length <= DATAGRAM_BYTES_MAX && bytes[0] === VERSION, "malformed");
  return readAll(envelope, bytes.subarray(1));
}

export const encodeDatagram = (datagram: Datagram): Bytes =>
  concat(Uint8Array.of(VERSION), envelope.write(datagram));
