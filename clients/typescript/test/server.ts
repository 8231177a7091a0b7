// A made-up gateway on loopback, which lasts as long as its test.

import { once } from "node:events";
import { createServer, type RequestListener } from "node:http";
import type { AddressInfo } from "node:net";
import type { TestContext } from "node:test";
import { Api } from "../src/index.js";

export async function serve(t: TestContext, listener: RequestListener): Promise<Api> {
  const server = createServer(listener);
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  return new Api(new URL(`http://127.0.0.1:${(server.address() as AddressInfo).port}`));
}
