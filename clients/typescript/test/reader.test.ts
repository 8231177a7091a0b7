// The reader against what a devnet with an honest builder never shows it. The custodians are small UDP servers here.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { test, type TestContext } from "node:test";
import { ed25519 } from "@noble/curves/ed25519.js";
import { ascii, type Bytes, concat, equal, range, u32 } from "../src/core/bytes.js";
import { encode } from "../src/core/code.js";
import { keccak } from "../src/core/crypto.js";
import { type Datagram, decodeDatagram, encodeDatagram, type Request } from "../src/core/datagram.js";
import { Grid } from "../src/core/grid.js";
import { encodeGridCommitment, headerId } from "../src/core/header.js";
import { fullTree, shortTree } from "../src/core/tree.js";
import { Api } from "../src/net/api.js";
import { Custodians } from "../src/net/custodians.js";
import { SlotReader, Unavailable } from "../src/net/reader.js";
import { parseAddress, Transport } from "../src/net/transport.js";
import { columnsOf, commit, pathOf } from "./validator.js";

const SLOT = 5;
const grid = new Grid(randomBytes(32), BigInt(SLOT), randomBytes(32), 16);
const builder = ed25519.keygen();
const blob = new Uint8Array(randomBytes(10_000));
// Its table lists two payloads of 9 bytes, of which the second is not there.
const [listed, absent] = [blob.subarray(84, 93), new Uint8Array(9)];
blob.set(concat(ascii("LARKSPR\x01"), u32(2), keccak(listed), u32(9), keccak(absent), u32(9)));
const columns = columnsOf(grid, blob);

/** Given a request with the right cookie, a custodian's answers. */
type Behaviour = (request: Request) => Datagram[];

/** Commits to `committed` as the blob's columns. Returns the header's ID, and an honest custodian of all of them. */
function publish(committed: Bytes[]): { id: Bytes; serve: Behaviour } {
  const { cells, manifest, commitment } = commit(grid, blob.length, committed, columns);
  const id = headerId(grid, commitment);
  const header = concat(encodeGridCommitment(commitment), ed25519.sign(id, builder.secretKey));
  const { pageCount, pagesNeeded, pageBytes } = grid.shape(blob.length);
  const pages = range(0, pageCount).map(encode(pagesNeeded, pageBytes, manifest));
  const pageLeaves = pages.map((page) => grid.pageLeaf(page));
  const serve: Behaviour = (request) =>
    range(request.first, request.first + request.count).flatMap((index): Datagram[] => {
      if (request.kind === "FetchPages") {
        const proven = concat(pages[index]!, pathOf(shortTree, pageLeaves, index));
        return [{ envelope: "answer", message: { kind: "Page", hop: 3, slot: SLOT, index, header, proven } }];
      }
      if (index % 2 === 1) return [];
      const { line } = request;
      const column = cells[line.index]!;
      const path = pathOf(
        fullTree,
        column.map((cell) => grid.cellLeaf(cell)),
        index,
      ).subarray(32);
      const proven = concat(column[index]!, column[index + 1]!, path);
      return [
        { envelope: "answer", message: { kind: "Cells", slot: SLOT, line, first: index, count: 2, proven } },
      ];
    });
  return { id, serve };
}

/** Starts a custodian that lasts as long as the test, and returns its address. */
async function custodian(t: TestContext, behaviour: Behaviour): Promise<string> {
  const cookie = randomBytes(8);
  const socket = createSocket("udp4", (bytes, { address, port }) => {
    const datagram = decodeDatagram(bytes);
    assert.equal(datagram.envelope, "request");
    const answers = equal(datagram.cookie, cookie)
      ? behaviour(datagram.message)
      : [{ envelope: "cookie", cookie } as const];
    for (const answer of answers) socket.send(encodeDatagram(answer), port, address);
  });
  await once(socket.bind(0, "127.0.0.1"), "listening");
  t.after(() => socket.close());
  return `127.0.0.1:${socket.address().port}`;
}

async function open(
  t: TestContext,
  behaviours: Behaviour[],
  timeoutMs: number,
  sought?: Bytes,
): Promise<SlotReader> {
  const addresses = new Map(
    (await Promise.all(behaviours.map((behaviour) => custodian(t, behaviour)))).entries(),
  );
  const validators = { firstSlot: 0n, keys: new Map(behaviours.map(() => randomBytes(32)).entries()) };
  const reader = await SlotReader.open(
    { grid, builderKey: builder.publicKey, validators, addresses },
    { headerId: sought, timeoutMs },
  );
  t.after(() => reader.close());
  return reader;
}

const honest = publish(columns);
const spoilt = publish(columns.with(1, randomBytes(columns[1]!.length)));
const withholding =
  (withheld: (column: number) => boolean): Behaviour =>
  (request) =>
    request.kind === "Fetch" && withheld(request.line.index) ? [] : honest.serve(request);
/** For tests that must succeed, and end as soon as they have. */
const AMPLE_MS = 60_000;
/** For tests that must fail, and wait this long. */
const BRIEF_MS = 5000;

test("a committed data column that is not the blob's is replaced by parity", async (t) => {
  const reader = await open(t, [spoilt.serve], AMPLE_MS);
  assert.deepEqual(await reader.read({ offset: 1000, length: 3000 }), blob.subarray(1000, 4000));
  assert.deepEqual([...reader.failed], [1]);
});

test("a blob is read from its parity columns alone", async (t) => {
  const reader = await open(t, [withholding((column) => column < grid.half)], AMPLE_MS);
  assert.deepEqual(await reader.read({ offset: 0, length: blob.length }), blob);
});

test("one honest custodian is found among the silent and those of another header", async (t) => {
  const reader = await open(
    t,
    [() => [], () => [], spoilt.serve, spoilt.serve, honest.serve],
    AMPLE_MS,
    honest.id,
  );
  const { drawn, missing } = await reader.sample(75);
  assert.deepEqual([new Set(drawn.map((cell) => JSON.stringify(cell))).size, missing], [75, []]);
});

test("a withheld blob can be neither sampled nor rebuilt", async (t) => {
  const reader = await open(t, [withholding((column) => column <= grid.half)], BRIEF_MS);
  const [{ missing }] = await Promise.all([reader.sample(75), assert.rejects(reader.rebuild(), Unavailable)]);
  assert.ok(missing.length > 0);
});

test("true cells from another place verify no sample", async (t) => {
  const elsewhere: Behaviour = (request) =>
    honest.serve(
      request.kind === "Fetch" ? { ...request, line: { axis: "column", index: 0 }, first: 0 } : request,
    );
  const { missing } = await (await open(t, [elsewhere], BRIEF_MS)).sample(grid.side ** 2);
  assert.ok(missing.length >= grid.side ** 2 - 2);
});

test("bytes that do not match the commitment's digest are refused", async (t) => {
  const reader = await open(t, [honest.serve], AMPLE_MS);
  const commitment = {
    form: "generic",
    slot: grid.slot,
    headerId: honest.id,
    offset: 84,
    length: 9,
    digest: keccak(listed),
  } as const;
  assert.deepEqual(await reader.payload(commitment), listed);
  const part = { length: 8, digest: keccak(listed.subarray(0, 8)) };
  for (const change of [{ offset: 85 }, { offset: 93, digest: keccak(absent) }, part])
    await assert.rejects(reader.payload({ ...commitment, ...change }), { reason: "other_commitment" });
});

test("members who answer only the search for holders do not get every request", async (t) => {
  const search = { kind: "FetchPages", slot: SLOT, first: 0, count: 1 } as const;
  const posing: Behaviour = (request) => (request.count === 1 ? honest.serve(request) : []);
  const behaviours = [...range(0, 8).map(() => posing), honest.serve];
  const addresses = new Map((await Promise.all(behaviours.map((it) => custodian(t, it)))).entries());
  const validators = { firstSlot: 0n, keys: new Map(behaviours.map(() => randomBytes(32)).entries()) };
  const custodians = new Custodians(grid, validators, addresses, range(0, 8));
  t.after(() => custodians.transport.close());
  await custodians.seekHolders(search, () => true);
  const ask = t.mock.method(custodians.transport, "ask", () => Promise.resolve(false));
  await Promise.all(range(0, 18).map(() => custodians.ask({ ...search, count: 2 }, () => true)));
  assert.ok(ask.mock.calls.some(({ arguments: [to] }) => addresses.get(8)!.endsWith(`:${to!.port}`)));
});

test("endless cookies draw one repeat", async (t) => {
  let repeats = 0;
  const address = await custodian(t, () => {
    repeats++;
    return [{ envelope: "cookie", cookie: randomBytes(8) }];
  });
  const transport = new Transport();
  t.after(() => transport.close());
  assert.equal(
    await transport.ask(
      parseAddress(address)!,
      { kind: "FetchPages", slot: SLOT, first: 0, count: 16 },
      () => true,
    ),
    false,
  );
  assert.ok(repeats <= 1);
});

test("a slot of another version of the protocol is not read", async (t) => {
  const api = new Api(new URL("http://127.0.0.1"));
  const set = { first_slot: "0", validators: [{ validator: "0", key: `0x${"00".repeat(32)}` }] };
  const answer = t.mock.method(api, "json", () => Promise.resolve(set));
  assert.equal((await api.validators(5n)).keys.size, 1);
  answer.mock.mockImplementation(() => Promise.resolve({ ...set, version: "3" }));
  await assert.rejects(api.validators(5n), /version 3 of the protocol/);
});

test("an endless answer is not read to its end", async (t) => {
  let megabytes = 0;
  const body = new ReadableStream({
    pull: (stream) => (++megabytes > 200 ? stream.close() : stream.enqueue(new Uint8Array(1 << 20))),
  });
  t.mock.method(globalThis, "fetch", () => Promise.resolve(new Response(body)));
  await assert.rejects(new Api(new URL("http://127.0.0.1")).json("v1/peers"), /too long/);
  assert.ok(megabytes < 100);
});
