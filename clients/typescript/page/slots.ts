// The table of recent slots. Nothing in it is verified: it is what the gateway says in `/v1/slots`.

import { Api, hex } from "../src/index.js";
import type { Network } from "../src/net/api.js";
import { byId, element, formatBytes, input, small } from "./dom.js";

const POLL_MS = 1000;
/** Where the deadline is on a slot's timeline. Anything beyond the right end is drawn there. */
const DEADLINE_AT = 0.8;

/** An entry of `/v1/slots`, as the gateway's OpenAPI document describes it. */
interface SlotOutcome {
  slot: string;
  start_unix_us: string;
  verdict: { available: boolean; ground: string | null; after_ms: string } | null;
  confirmation: "pending" | "confirmed" | "unconfirmed" | null;
  decision: { header: string | null; votes: string; after_ms: string; length: string | null } | null;
}

const seconds = (ms: string) => `${(Number(ms) / 1000).toFixed(2)} s`;

/** Marks along a track, each at a share of its width. It is hidden from screen readers, which get the text below it. */
function track(marks: Record<string, number>): HTMLElement {
  const drawn = Object.entries(marks).map(([className, share]) => {
    const mark = element("i", { className });
    mark.style.setProperty("--at", `${100 * Math.min(1, share)}%`);
    return mark;
  });
  return element("div", { className: "track", ariaHidden: "true" }, ...drawn);
}

function decisionCell({ decision }: SlotOutcome, start: Date, { committee }: Network): HTMLElement {
  const cell = (className: string, state: string, detail: string) =>
    element("td", { className }, state, small(detail));
  const wait = Math.ceil((start.getTime() - Date.now()) / 1000);
  if (!decision)
    return wait > 0 ? cell("", "Announced", `starts in ${wait} s`) : cell("", "Undecided", "no word yet");
  if (decision.header === null) return cell("bad", "✕ No blob", "none accepted");
  return cell("good", "✓ Accepted", `${decision.votes} of ${committee} votes`);
}

function timeCell({ verdict, decision }: SlotOutcome, { deadlineMs }: Network): HTMLElement {
  const timelineMs = deadlineMs / DEADLINE_AT;
  const marks: Record<string, number> = {};
  const words = [];
  if (verdict) {
    marks[verdict.available ? "bar" : "bar bad"] = Number(verdict.after_ms) / timelineMs;
    words.push(`${verdict.available ? "available" : "unavailable"} ${seconds(verdict.after_ms)}`);
  }
  marks.deadline = DEADLINE_AT;
  if (decision) {
    marks.diamond = Number(decision.after_ms) / timelineMs;
    words.push(`decided ${seconds(decision.after_ms)}`);
  }
  return element("td", {}, track(marks), small(words.join(" · ") || "–"));
}

function groundCell({ verdict, confirmation }: SlotOutcome): HTMLElement {
  const className = verdict?.available && confirmation === "unconfirmed" ? "bad" : "";
  const detail = confirmation === "pending" ? "confirming" : confirmation;
  return element("td", { className }, verdict?.ground ?? small("–"), detail ? small(detail) : "");
}

function fillCell({ decision }: SlotOutcome, network: Network): HTMLElement {
  if (!decision?.length) return element("td", {}, track({}), small("–"));
  const length = Number(decision.length);
  const share = length / network.capacity;
  return element(
    "td",
    {},
    track({ bar: share }),
    small(`${Math.round(100 * share)}% · ${formatBytes(length)}`),
  );
}

function row(outcome: SlotOutcome, network: Network): HTMLElement {
  const start = new Date(Number(outcome.start_unix_us) / 1000);
  const slot = element(
    "th",
    { scope: "row" },
    outcome.slot,
    small(start.toLocaleTimeString([], { hour12: false })),
  );
  return element(
    "tr",
    {},
    slot,
    decisionCell(outcome, start, network),
    timeCell(outcome, network),
    groundCell(outcome),
    fillCell(outcome, network),
  );
}

/** Keeps the table up to date for as long as the page is open, except while it is hidden or paused. */
export async function followSlots(gateway: URL): Promise<never> {
  const api = new Api(gateway);
  let network: Network | undefined;
  for (;;) {
    let problem = "";
    try {
      if (input("live").checked && !document.hidden) {
        const known = (network ??= await api.network());
        const slots = (await api.json("v1/slots")) as SlotOutcome[];
        const summary = `Chain ${hex(known.chain).slice(0, 10)}… · blobs of up to ${formatBytes(known.capacity)} · committee of ${known.committee}`;
        byId("network").textContent = summary;
        byId("deadline").textContent = `${known.deadlineMs / 1000} s deadline`;
        byId("slots").replaceChildren(...slots.map((outcome) => row(outcome, known)));
      }
    } catch {
      problem = "The gateway is not answering, so this table may be out of date.";
    }
    // A screen reader would read the same words out again each time that they were written.
    if (byId("slots-problem").textContent !== problem) byId("slots-problem").textContent = problem;
    await new Promise((resolve) => setTimeout(resolve, POLL_MS));
  }
}
