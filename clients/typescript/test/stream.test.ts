// Follows a namespace at made-up gateways that fail, cut their streams short and leave slots out.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { type Api, follow } from "../src/index.js";
import { serve } from "./server.js";

/** A gateway that answers a stream from some slot with a status, or with the listings of some slots. */
function gateway(t: TestContext, answer: (from: number) => number | number[]): Promise<Api> {
  return serve(t, (request, response) => {
    const slots = answer(Number(request.url!.split("from=")[1]));
    if (typeof slots === "number") return response.writeHead(slots).end();
    const listing = (slot: string) => ({ first_slot: slot, slot, header: null, commitments: [] });
    const events = slots.map((slot) => `data: ${JSON.stringify(listing(String(slot)))}\n\n`);
    return response.end(`${events.join("")}data: {"first_sl`);
  });
}

test("a stream has each slot once and in order, though gateways fail, repeat slots and leave them out", async (t) => {
  const gateways = [
    await gateway(t, () => 503),
    await gateway(t, (from) => [from, from + 2]),
    await gateway(t, (from) => [from, from + 1, from + 1]),
    await gateway(t, (from) => [from, from + 1]),
  ];
  const slots: bigint[] = [];
  for await (const { slot } of follow(gateways, "rollup", 7n)) if (slots.push(slot) === 6) break;
  assert.deepEqual(slots, [7n, 8n, 9n, 10n, 11n, 12n]);
});

test("following ends with an error if every gateway refuses the call", async (t) => {
  await assert.rejects(follow([await gateway(t, () => 401)], "rollup", 0n).next(), /status 401/);
});

test("a proxy's 404 ends following only at a URL that has given no listing", async (t) => {
  await assert.rejects(follow([await gateway(t, () => 404)], "rollup", 0n).next(), /does not lead/);
  let calls = 0;
  const restarting = await gateway(t, (from) => (++calls === 2 ? 404 : [from]));
  const slots: bigint[] = [];
  for await (const { slot } of follow([restarting], "rollup", 7n)) if (slots.push(slot) === 2) break;
  assert.deepEqual(slots, [7n, 8n]);
});
