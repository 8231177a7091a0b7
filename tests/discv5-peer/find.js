// Starts from one boot record with an independent implementation of discv5, and succeeds once it
// has found a record with this `larkspur` entry.
//
//     node find.js BOOT_RECORD PORT ENTRY_HEX
import { setTimeout as sleep } from "node:timers/promises";

import { Discv5 } from "@chainsafe/discv5";
import { SignableENR } from "@chainsafe/enr";
import { generateKeyPair } from "@libp2p/crypto/keys";
import { multiaddr } from "@multiformats/multiaddr";

const [boot, port, wanted] = process.argv.slice(2);
const privateKey = await generateKeyPair("secp256k1");
const ip4 = multiaddr(`/ip4/127.0.0.1/udp/${port}`);
const enr = SignableENR.createFromPrivateKey(privateKey);
enr.setLocationMultiaddr(ip4);

const discv5 = Discv5.create({ enr, privateKey, bindAddrs: { ip4 } });
await discv5.start();
discv5.addEnr(boot);

const found = new Set();
discv5.on("discovered", (record) => {
  const entry = record.kvs.get("larkspur");
  if (entry) found.add(Buffer.from(entry).toString("hex"));
});
for (let round = 0; round < 100 && !found.has(wanted); round++) {
  await discv5.findRandomNode();
  await sleep(200);
}
await discv5.stop();
process.exit(found.has(wanted) ? 0 : 1);
