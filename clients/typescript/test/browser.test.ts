// Drives a live gateway's page in Chromium. tests/second-implementation runs this, and sets the variables below.
// Forgeries are made by changing the gateway's answers on their way to the page.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, test, type TestContext } from "node:test";
import { chromium, type Locator, type Page } from "playwright-core";

function setting(name: string): string {
  return process.env[name] ?? assert.fail(`${name} is not set`);
}

const GATEWAY = setting("GATEWAY");
/** The commitments of two payloads that the gateway has confirmed, and a file with the first payload. */
const [COMMITMENT, OTHER_COMMITMENT, PAYLOAD_FILE] = [
  setting("COMMITMENT"),
  setting("OTHER_COMMITMENT"),
  setting("PAYLOAD_FILE"),
];
/** The chain's quorum. With most of the committee abstaining, it is less than a majority. */
const QUORUM = setting("QUORUM");

const browser = await chromium.launch({ executablePath: setting("CHROMIUM") });
after(() => browser.close());

const fetchJson = async (route: string) => (await fetch(`${GATEWAY}/${route}`)).json();
const genuine = await fetchJson(`proof/${COMMITMENT}`);

/** Opens the page. The test fails if the page throws, breaks its security policy, or loads anything from elsewhere. */
async function open(t: TestContext): Promise<Page> {
  const page = await browser.newPage();
  const faults: string[] = [];
  page.on("pageerror", (error) => faults.push(error.message));
  page.on(
    "console",
    (message) => message.text().includes("Failed to load resource") || faults.push(message.text()),
  );
  page.on("request", (request) => request.url().includes(GATEWAY) || faults.push(request.url()));
  t.after(async () => {
    await page.close();
    assert.deepEqual(faults, []);
  });
  await page.goto(GATEWAY);
  await page.getByText("Quorum, validator set and API key").click();
  await page.getByLabel("Quorum").fill(QUORUM);
  return page;
}

/** Submits a commitment from the keyboard, and returns what the page concludes. */
async function verify(page: Page, commitment = COMMITMENT): Promise<string> {
  await page.getByLabel("Commitment").fill(commitment);
  await page.keyboard.press("Enter");
  return page.locator("#outcome :is(.good, .bad)").innerText();
}

const part = (page: Page, state: string) => page.getByRole("listitem").filter({ hasText: state });

test("slots appear as they pass, with their times and how full they were", async (t) => {
  const page = await open(t);
  const row = (slot: string) =>
    page.getByRole("row").filter({ has: page.getByRole("rowheader", { name: new RegExp(`^${slot} `) }) });
  const percent = Math.round((100 * Number(genuine.header.length)) / (128 * genuine.grid ** 2));
  await row(genuine.slot).getByText(`${percent}% ·`).waitFor();
  assert.match(
    await row(genuine.slot).innerText(),
    /Accepted.*votes.*available \d\.\d\d s · decided \d+\.\d\d s\s+(held|counted)/s,
  );
  const [newest] = await fetchJson("v1/slots");
  await row(String(Number(newest.slot) + 1)).waitFor();
});

test("a genuine payload is verified, and the page says what it trusted", async (t) => {
  const page = await open(t);
  assert.match(await verify(page), /✓ Verified/);
  assert.equal(await part(page, "✓ Held").count(), 11);
  await page.getByText(/validators, from this gateway/).waitFor();
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    page.getByRole("link", { name: "Download" }).click(),
  ]);
  assert.deepEqual(readFileSync(await download.path()), readFileSync(PAYLOAD_FILE));
});

test("a Keccak commitment is verified", async (t) => {
  assert.match(await verify(await open(t), `0x00${COMMITMENT.slice(-64)}`), /✓ Verified/);
});

const flipHex = (text: string) => text.slice(0, -1) + (text.endsWith("0") ? "1" : "0");
const flipBase64 = (text: string) => (text.startsWith("A") ? "B" : "A") + text.slice(1);
const [vote, ...otherVotes] = genuine.votes;

/** Each forgery, with the reason for its refusal and the number of parts that hold before that. */
const FORGERIES: [name: string, proof: object, reason: string, held: number][] = [
  ["markup in a field", { ...genuine, slot: "<img src=x>" }, "malformed", 0],
  ["another chain", { ...genuine, chain: flipHex(genuine.chain) }, "other_chain", 1],
  ["other randomness", { ...genuine, randomness: flipHex(genuine.randomness) }, "other_randomness", 1],
  [
    "a changed header",
    { ...genuine, header: { ...genuine.header, lines_root: flipHex(genuine.header.lines_root) } },
    "header_signature",
    2,
  ],
  [
    "a forged vote",
    { ...genuine, votes: [{ ...vote, signature: flipHex(vote.signature) }, ...otherVotes] },
    "vote_signature",
    3,
  ],
  ["one vote many times", { ...genuine, votes: genuine.votes.map(() => vote) }, "vote_order", 3],
  ["too few votes", { ...genuine, votes: [vote] }, "too_few_votes", 4],
  ["a changed payload", { ...genuine, payload: flipBase64(genuine.payload) }, "wrong_root", 6],
  [
    "a node too many in the fingerprints' tree",
    { ...genuine, siblings: [...genuine.siblings, genuine.chain] },
    "wrong_fingerprint",
    7,
  ],
  ["the true proof of another payload", await fetchJson(`proof/${OTHER_COMMITMENT}`), "other_commitment", 9],
];

for (const [name, proof, reason, held] of FORGERIES) {
  test(`a forged proof is refused: ${name}`, async (t) => {
    const page = await open(t);
    await page.route("**/proof/*", (route) => route.fulfill({ json: proof }));
    assert.match(await verify(page), new RegExp(`Not verified.*\\(${reason}\\)`, "s"));
    assert.deepEqual([await part(page, "✓ Held").count(), await part(page, "✕ Failed").count()], [held, 1]);
    assert.equal(await page.getByRole("link", { name: "Download" }).count(), 0);
  });
}

test("a true proof beside other bytes is refused", async (t) => {
  const page = await open(t);
  await page.route("**/get/*", (route) => route.fulfill({ body: "other bytes" }));
  assert.match(await verify(page), /Not verified.*serves those same bytes/s);
});

test("the user's validator set overrules the gateway's", async (t) => {
  const page = await open(t);
  const set = await fetchJson(`v1/slots/${genuine.slot}/validators`);
  const [first, second] = genuine.votes.map(({ validator }: typeof vote) =>
    set.validators.find((it: typeof vote) => it.validator === validator),
  );
  [first.key, second.key] = [second.key, first.key];
  await page.getByLabel("validator set").setInputFiles({
    name: "mine.json",
    mimeType: "application/json",
    buffer: Buffer.from(JSON.stringify(set)),
  });
  assert.match(await verify(page), /vote_signature/);
  await page.getByText("from your file mine.json").waitFor();
});

test("the user's accepted header overrules the gateway's", async (t) => {
  const page = await open(t);
  await page.getByLabel("accepted header").fill(genuine.chain);
  assert.match(await verify(page), /other_header/);
});

test("a commitment that is malformed, or that was never published, is explained", async (t) => {
  assert.match(await verify(await open(t), "0x1234"), /not a commitment/);
  assert.match(await verify(await open(t), flipHex(COMMITMENT)), /no accepted blob has this payload/);
});

/** Follows the first payload's namespace from its slot on, and gives the rows of the page's list. */
async function followRollup(page: Page): Promise<Locator> {
  await page.getByLabel("Namespace").fill(setting("NAMESPACE"));
  await page.getByLabel("From slot").fill(genuine.slot);
  await page.keyboard.press("Enter");
  return page.locator("#payloads tr");
}

test("a namespace's payloads are listed with none left out, and a click verifies one", async (t) => {
  const page = await open(t);
  const rows = await followRollup(page);
  assert.match(await rows.innerText(), new RegExp(`^${genuine.slot}\\s.*39.1 KiB\\s+✓ None left out`, "s"));
  await rows.getByTitle(COMMITMENT).click();
  assert.match(await page.locator("#outcome :is(.good, .bad)").innerText(), /✓ Verified/);
});

test("a stream that leaves a payload out is caught by the slot's proof", async (t) => {
  const page = await open(t);
  const listing = await fetchJson(`v1/namespaces/${setting("NAMESPACE")}/slots/${genuine.slot}`);
  const body = `data: ${JSON.stringify({ ...listing, commitments: [] })}\n\n`;
  await page.route("**/stream?*", (route) => route.fulfill({ body }));
  assert.match(await (await followRollup(page)).innerText(), /None listed.*The proof has another list/s);
});

test("a validator set of other slots judges no listing", async (t) => {
  const page = await open(t);
  const { validators } = await fetchJson(`v1/slots/${genuine.slot}/validators`);
  const buffer = Buffer.from(JSON.stringify({ first_slot: "1000000", validators }));
  await page
    .getByLabel("validator set")
    .setInputFiles({ name: "mine.json", mimeType: "application/json", buffer });
  const row = (await followRollup(page)).filter({ has: page.getByTitle(COMMITMENT) });
  assert.match(await row.innerText(), /Not checked: mine.json is the set of other slots/);
});

test("the deadline is the chain's own", async (t) => {
  const [page, about] = [await open(t), await fetchJson("v1/node")];
  about.network.deadline_ms = 2500;
  await page.route("**/v1/node", (route) => route.fulfill({ json: about }));
  await page.reload();
  await page.getByText("2.5 s deadline").waitFor();
});
