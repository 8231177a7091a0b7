// Puts, gets and verifies at made-up gateways that fail, hang and lie.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test, type TestContext } from "node:test";
import { inspect } from "node:util";
import * as json from "../src/core/json.js";
import { Api, Gateways, parseCommitment, parseValidatorSet, type Trust } from "../src/index.js";
import { serve } from "./server.js";

const vectors = new URL("../../../../spec/vectors/proof.json", import.meta.url);
const { base, cases } = JSON.parse(readFileSync(vectors, "utf8"));
const commitment = parseCommitment(cases[0].output);
const payload = new Uint8Array(Buffer.from(base.proof.payload, "base64"));

const always = (t: TestContext, status: number, body: string | Uint8Array = `{"code": ${status}}`) =>
  serve(t, (_, response) => response.writeHead(status).end(body));

test("a get passes bad gateways, and stays with the good one", async (t) => {
  let lies = 0;
  const liar = await serve(t, (_, response) => response.end(`lie ${++lies}`));
  const gateways = new Gateways([
    liar,
    await serve(t, () => {}),
    await always(t, 404),
    await always(t, 200, payload),
  ]);
  assert.deepEqual(
    [await gateways.get(commitment), await gateways.get(commitment), lies],
    [payload, payload, 1],
  );
});

test("not found takes every gateway", async (t) => {
  for (const status of [200, 401, 404, 503]) {
    const gateways = new Gateways([await always(t, 404), await always(t, status)]);
    await assert.rejects(gateways.get(commitment), { isNotFound: status === 404 });
  }
});

test("a proxy's 404 denies nothing", async (t) => {
  const gateways = new Gateways([await always(t, 404, "<h1>Not Found</h1>")]);
  await assert.rejects(gateways.get(commitment), { isNotFound: false });
  await assert.rejects(gateways.follow("a", 0n).next(), /does not lead to a Larkspur node/);
});

test("a URL's path and key are used, and the key is in no error", async (t) => {
  const { base } = await serve(t, ({ url, headers }, response) => {
    const isRight = url!.startsWith("/da/get/") && headers.authorization === "Bearer se/cret";
    response.writeHead(isRight ? 200 : 401).end(payload);
  });
  const at = (path: string) => new Api(new URL(`http://rollup:se%2Fcret@${base.host}${path}`));
  assert.deepEqual(await at("/da").payload(commitment), payload);
  const error = await at("/other").payload(commitment).catch(inspect);
  assert.match(String(error), /status 401/);
  assert.doesNotMatch(error + inspect(at("/da")), /cret/);
});

test("a put fails over with its namespace", async (t) => {
  const answer = json.bytes(cases[0].output);
  const honest = await serve(t, ({ url }, response) =>
    response.end(url === "/put?namespace=a" ? answer : ""),
  );
  const gateways = new Gateways([
    await always(t, 503),
    await always(t, 200, answer.slice().fill(0, -32)),
    honest,
  ]);
  assert.deepEqual(await gateways.put(payload, "a"), commitment);
});

test("a forged proof is passed over", async (t) => {
  const trust: Trust = {
    chain: json.bytes(base.chain),
    validators: parseValidatorSet(base.validators),
    randomness: json.bytes(base.randomness),
    headerId: json.bytes(base.header_id),
    committee: base.committee,
    quorum: base.quorum,
  };
  const forger = await always(t, 200, JSON.stringify({ ...base.proof, votes: [] }));
  await assert.rejects(new Gateways([forger]).verify(commitment, trust), /too_few_votes/);
  const both = new Gateways([forger, await always(t, 200, JSON.stringify(base.proof))]);
  assert.deepEqual(await both.verify(commitment, trust), commitment);
});

test("a silent gateway is given up three minutes after another has failed", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(globalThis, "fetch", async (url: URL, { signal }: RequestInit) => {
    if (url.port === "1") return new Response(null, { status: 503 });
    return new Promise((_, reject) => signal!.addEventListener("abort", () => reject(signal!.reason)));
  });
  const gateways = new Gateways([1, 2].map((port) => new Api(new URL(`http://127.0.0.1:${port}`))));
  let failure = "";
  gateways.put(payload).catch((error) => (failure = String(error)));
  for (const ms of [0, 179_000, 1000]) {
    assert.equal(failure, "");
    t.mock.timers.tick(ms);
    await new Promise(setImmediate);
  }
  assert.match(failure, /within the timeout/);
});

test("a call that has ended leaves no timer to keep the program alive", async (t) => {
  t.mock.method(globalThis, "fetch", async ({ port }: URL) =>
    port === "1" ? new Response(null, { status: 503 }) : new Response(payload),
  );
  const timers = () => process.getActiveResourcesInfo().filter((kind) => kind === "Timeout").length;
  for (const ports of [[1, 2], [1]]) {
    const gateways = new Gateways(ports.map((port) => new Api(new URL(`http://127.0.0.1:${port}`))));
    const before = timers();
    await Promise.allSettled([gateways.get(commitment)]);
    assert.ok(timers() <= before, `a timer is left with ${ports.length} gateways`);
  }
});

test("Node's own limit on the wait for an answer ends no call", async (t) => {
  // Each answer is held until that limit, which is shortened here, has ended a later plain `fetch`.
  const slow = await serve(t, async ({ url }, response) => {
    if (url === "/") return;
    const error = await fetch(slow.base).catch((error) => error);
    response.end(error.cause?.code === "UND_ERR_HEADERS_TIMEOUT" ? payload : "");
  });
  await fetch("data:,");
  // Newer versions keep their agent under a second symbol, and a wrapper of it under the first.
  for (const key of [1, 2].map((version) => Symbol.for(`undici.globalDispatcher.${version}`))) {
    const usual = Reflect.get(globalThis, key);
    if (!usual) continue;
    const dispatch = (options: object, handler: unknown): boolean =>
      usual.dispatch({ headersTimeout: 100, ...options }, handler);
    Reflect.set(globalThis, key, { dispatch });
    t.after(() => Reflect.set(globalThis, key, usual));
  }
  assert.deepEqual(await slow.payload(commitment), payload);
});
