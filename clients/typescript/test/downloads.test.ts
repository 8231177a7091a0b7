// Long answers, in mocked time.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Api, parseCommitment } from "../src/index.js";
import { Race } from "../src/net/race.js";

const commitment = parseCommitment(`0x${"00".repeat(33)}`);

test("a download fails when it stalls, and not after a fixed time", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const download = (partBytes: number) => {
    t.mock.method(globalThis, "fetch", async (_: URL, { signal }: RequestInit) => {
      let parts = 10;
      const pull = async (body: ReadableStreamDefaultController) => {
        await new Promise(setImmediate);
        t.mock.timers.tick(50_000);
        signal!.throwIfAborted();
        parts-- ? body.enqueue(new Uint8Array(partBytes)) : body.close();
      };
      return new Response(new ReadableStream({ pull }));
    });
    return new Api(new URL("http://127.0.0.1")).payload(commitment);
  };
  assert.equal((await download(1e6)).length, 1e7);
  await assert.rejects(download(1), /within the timeout/);
});

test("of equal downloads only the furthest goes on, until it slows down", () => {
  const race = new Race([0, 1]);
  const [first, second] = [race.next(0)!, race.next(0)!];
  const review = (...bytes: [number, number]) => {
    [first, second].forEach((call, index) => call.add(bytes[index]! - call.received, 9000));
    return race.next(race.review())?.index;
  };
  assert.deepEqual([review(2000, 1000), review(3000, 2000)], [undefined, undefined]);
  assert.deepEqual([first.end.signal.aborted, second.end.signal.aborted], [false, true]);
  assert.equal(review(3400, 2000), 1);
});

test("an answer that is longer, or outgrows its length, sets none aside", () => {
  for (const declared of [0, 1500, 1 << 27]) {
    const race = new Race([0, 1]);
    const [liar, honest] = [race.next(0)!, race.next(0)!];
    for (const lead of [1, 0]) {
      liar.add(1000 + lead, declared);
      honest.add(1000, 9000);
      race.review();
    }
    assert.equal(honest.end.signal.aborted, false);
  }
});

test("a get and a put wait for as long as a gateway may take, and then give up", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const answeredAfter = (seconds: number) => {
    t.mock.method(globalThis, "fetch", async (_: URL, { signal }: RequestInit) => {
      t.mock.timers.tick(1000 * seconds);
      signal!.throwIfAborted();
      return new Response(null, { status: 503 });
    });
    return new Api(new URL("http://127.0.0.1"));
  };
  await assert.rejects(answeredAfter(1900).payload(commitment), /status 503/);
  await assert.rejects(answeredAfter(358).publish(new Uint8Array(1)), /status 503/);
  await assert.rejects(answeredAfter(3600).payload(commitment), /within the timeout/);
  await assert.rejects(answeredAfter(200).network(), /within the timeout/);
});
