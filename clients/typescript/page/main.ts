// The page that a gateway serves. Its routes are relative, so that it also works behind a proxy's prefix.

import { byId } from "./dom.js";
import { showNamespace } from "./namespace.js";
import { followSlots } from "./slots.js";
import { verify } from "./verify.js";

const gateway = new URL(".", location.origin + location.pathname);
let verifying = Promise.resolve();

byId("verify").addEventListener("submit", (event) => {
  event.preventDefault();
  // One at a time, so that a slow answer cannot show up under a later commitment.
  verifying = verifying.then(() => verify(gateway));
});
byId("follow").addEventListener("submit", (event) => {
  event.preventDefault();
  void showNamespace(gateway);
});
void followSlots(gateway);
