// Shows a namespace's payloads as the chain accepts them, and checks that each slot's list is whole.

import {
  Api,
  checkListing,
  follow,
  formatCommitment,
  type Listing,
  parseProof,
  Refusal,
} from "../src/index.js";
import { byId, element, formatBytes, input } from "./dom.js";
import { explain, gatherTrust, OtherSet } from "./verify.js";

/** How far back the list begins if the user names no slot. */
const SLOTS_BACK = 25n;
const ROWS_MAX = 500;

let following = new AbortController();

/** Whether the slot's proof bears the gateway's list out, as a class and a text. */
async function judge(api: Api, name: string, { slot, headerId, commitments }: Listing): Promise<string[]> {
  try {
    if (headerId === null) {
      const isTrue = commitments.length === 0 && !(await api.decision(slot));
      return isTrue ? ["good", "No blob"] : ["bad", "✕ The chain decided otherwise"];
    }
    const proof = parseProof(await api.listingProof(name, slot));
    const proven = checkListing(proof, await gatherTrust(api, slot, false), name, slot);
    const isWhole = proven.map(formatCommitment).join() === commitments.map(formatCommitment).join();
    return isWhole ? ["good", "✓ None left out"] : ["bad", "✕ The proof has another list"];
  } catch (error) {
    if (error instanceof OtherSet) return ["quiet", `Not checked: ${error.message}`];
    return error instanceof Refusal ? ["bad", `✕ Wrong proof (${error.reason})`] : ["quiet", "Not checked"];
  }
}

function rowsOf({ slot, commitments }: Listing, [className = "", verdict = ""]: string[]): HTMLElement[] {
  const row = (payload: Node | string, size: string) =>
    element(
      "tr",
      {},
      element("td", {}, String(slot)),
      element("td", {}, payload),
      element("td", {}, size),
      element("td", { className }, verdict),
    );
  // An empty list is worth a row only if it may be wrong.
  if (commitments.length === 0) return className === "good" ? [] : [row("None listed", "")];
  return commitments.map((commitment) => {
    const text = formatCommitment(commitment);
    const onclick = () => {
      input("commitment").value = text;
      (byId("verify") as HTMLFormElement).requestSubmit();
    };
    const link = element("a", { href: "#verify", title: text, onclick }, `0x${text.slice(-64, -52)}…`);
    return row(link, formatBytes(commitment.length));
  });
}

/** Follows the namespace in the form, in place of any earlier one. It never throws. */
export async function showNamespace(gateway: URL): Promise<void> {
  following.abort();
  const { signal } = (following = new AbortController());
  const [api, name] = [new Api(gateway, input("api-key").value.trim()), input("namespace").value];
  const [rows, progress] = [byId("payloads"), byId("followed")];
  rows.replaceChildren();
  Object.assign(progress, { className: "quiet", textContent: "Waiting for the gateway…" });
  try {
    const latest = (await api.latestSlot()) ?? 0n;
    const from = BigInt(input("from-slot").value || (latest > SLOTS_BACK ? latest - SLOTS_BACK : 0n));
    let count = 0;
    for await (const listing of follow([api], name, from, signal)) {
      const verdict = await judge(api, name, listing);
      if (signal.aborted) return;
      rows.prepend(...rowsOf(listing, verdict).reverse());
      [...rows.children].slice(ROWS_MAX).forEach((row) => row.remove());
      count += listing.commitments.length;
      progress.textContent = `Payloads in slots ${from} to ${listing.slot}: ${count}. The newest are first.`;
    }
  } catch (error) {
    if (!signal.aborted) Object.assign(progress, { className: "bad", textContent: explain(error) });
  }
}
