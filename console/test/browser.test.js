// Drives the console in Chromium against a real cluster. The tests run in order and share its graph.
// PENSTOCK_SCREENSHOTS names a directory for screenshots, and PENSTOCK_CHROMIUM the browser's executable.

import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { chromium } from "playwright-core";
import { startCluster } from "./local-cluster.js";

const MARKUP = '<img src=x id="injected"><b>bold</b>';
const SEND_INTERVAL_MILLISECONDS = 100;
const INGESTOR = {
  kind: "ingestor",
  key: "meter",
  schema: { meter: "string", kwh: "double", voltage: "double" },
};

/** @type {Awaited<ReturnType<typeof startCluster>>} */
let cluster;
/** @type {import("playwright-core").Browser} */
let browser;
/** @type {import("playwright-core").Page} */
let page;
/** Script errors, security policy violations and requests to other origins. @type {string[]} */
const violations = [];
let isSending = true;
let sender = Promise.resolve();

/** @param {string} input @param {string} path */
function createEmitter(input, path) {
  return { kind: "emitter", inputs: [input], sink: { type: "http", url: `${cluster.sinkUrl}/${path}` } };
}

async function sendReadings() {
  const readings = Array.from({ length: 120 }, (_, i) => ({
    meter: `m-${i}`,
    kwh: i % 40 === 0 ? -1 : i / 100,
    voltage: 204 + (i % 30),
  }));
  while (isSending) {
    await Promise.all([
      cluster.callApi("/v1/ingestors/north.meters/records", readings),
      setTimeout(SEND_INTERVAL_MILLISECONDS),
    ]);
  }
}

/** @param {string} selector @param {string | RegExp} [hasText] */
function waitForElement(selector, hasText) {
  return page.locator(selector, { hasText }).first().waitFor();
}

/** @param {string} name */
async function saveScreenshot(name) {
  if (process.env.PENSTOCK_SCREENSHOTS) {
    await setTimeout(300); // The canvas is drawn on later animation frames.
    await page.screenshot({ path: join(process.env.PENSTOCK_SCREENSHOTS, `${name}.png`) });
  }
}

/** @param {string} token */
async function signIn(token) {
  await page.getByLabel("Token").fill(token);
  await page.getByRole("button", { name: "Sign in" }).click();
}

/** Edits the current pipeline and plans the result. @param {string} oldText @param {string} newText */
async function planEdit(oldText, newText) {
  await page.click("#edit");
  await page.waitForFunction(() => document.querySelector("textarea")?.value);
  await page.fill("#source", (await page.inputValue("#source")).replace(oldText, newText));
  await page.click("#plan");
}

/** @param {string} className */
async function getCardIds(className) {
  return (
    await page.locator(`.card.${className}`).evaluateAll((cards) => cards.map((card) => card.dataset.vertex))
  ).sort();
}

before(async () => {
  browser = await chromium.launch({
    executablePath:
      process.env.PENSTOCK_CHROMIUM ?? execSync("command -v chromium", { encoding: "utf8" }).trim(),
    args: ["--disable-gpu"],
  });
  cluster = await startCluster();
  await cluster.putNodes("Connect the northern meters", {
    "north.meters": INGESTOR,
    "north.clean": {
      kind: "junction",
      inputs: ["meters"],
      steps: [{ filter: "kwh >= 0.0" }, { set: { wh: "kwh * 1000.0" } }],
      routes: [{ name: "sag", when: "voltage < 207.0" }],
    },
    "north.billing": createEmitter("clean", "billing"),
    "north.alarms": createEmitter("clean:sag", "alarms"),
    "north.buffer": { kind: "relay", inputs: ["meters"] },
    "north.archive": createEmitter("buffer", "archive"),
    "grid.forecast": createEmitter("north.buffer", "forecast"),
  });
  sender = sendReadings();
  page = await browser.newPage({ viewport: { width: 1280, height: 840 } });
  page.on("pageerror", (error) => violations.push(String(error.stack)));
  page.on("console", (message) => {
    if (message.type() === "error" && !/status of (40[0139]|503)/.test(message.text())) {
      violations.push(message.text());
    }
  });
  page.on("request", (request) => request.url().startsWith(cluster.url) || violations.push(request.url()));
});

afterEach(() => assert.deepEqual(violations.splice(0), []));

after(async () => {
  isSending = false;
  await Promise.allSettled([sender, browser?.close()]);
  await cluster?.stop();
});

test("refuses an unknown token, and shows live rates after sign-in", async () => {
  const response = await page.goto(cluster.url);
  assert.match(response?.headers()["content-security-policy"] ?? "", /default-src 'none'/);
  await signIn("unknown");
  await waitForElement("#login-error", "unknown or revoked");
  await saveScreenshot("login");
  await signIn(cluster.token);
  await waitForElement('[data-vertex="north.billing"]', /[1-9][\d.K]*\/s/);
  assert.equal(await page.locator(".card").count(), 7);
  await page.click("#pipelines >> text=north");
  await page.click('[data-vertex="north.clean"]');
  await waitForElement("#inspector", "filter: kwh >= 0.0");
  await saveScreenshot("graph");
});

test("reports the line of an invalid edit", async () => {
  await planEdit("kwh >= 0.0", "kilowatts >= 0.0");
  await waitForElement("#review .error", /Line \d+: north.clean: .*kilowatts/);
  await page.fill("#source", "pipelines:\n  north: [");
  await page.click("#plan");
  await waitForElement("#review .error", /^Line \d/);
  assert.ok(await page.isDisabled("#apply"));
  await page.click("#close-editor");
});

test("highlights a plan's scope, and requires an override to silence a sink", async () => {
  await planEdit("kwh >= 0.0", "kwh >= 100.0");
  await waitForElement("#review .added", "kwh >= 100.0");
  assert.deepEqual(await getCardIds("edited"), ["north.clean"]);
  assert.deepEqual(await getCardIds("gated"), ["north.alarms", "north.billing"]);
  await waitForElement("#review .badge", "silenced");
  assert.ok(await page.isDisabled("#apply"));
  await page.fill("#message", "Ignore small readings");
  await saveScreenshot("plan");
  await page.check("#override");
  await page.click("#apply");
  await waitForElement("#change .timeline", "north.billing");
  await saveScreenshot("history");
});

test("raises an alert for a filter that drops everything, until it is reverted", async () => {
  await page.click("#alerts >> text=drops every record");
  await waitForElement('.card.error[data-vertex="north.clean"]', "no output");
  await saveScreenshot("alert");
  await page.click("text=Recent changes");
  await page.click("text=Revert…");
  await waitForElement("#review .added", "kwh >= 0.0");
  await page.click("#apply");
  await waitForElement("#changes", "Revert revision 2");
  await page.locator("#alerts .error").waitFor({ state: "detached" });
});

test("keeps the type and the precision of numbers in an edit", async () => {
  await page.goto(`${cluster.url}/#/graph/north`);
  await planEdit('wh: "kwh * 1000.0"', "{ratio: 1.0, serial: 9007199254740993}");
  await page.click("#apply");
  await waitForElement("#change", "Revision 4");
  assert.match(await cluster.callApi("/v1/graph"), /"ratio":1\.0,"serial":9007199254740993/);
});

test("shows markup in definitions, messages and records as text", async () => {
  await cluster.putNodes(MARKUP, {
    "markup.input": INGESTOR,
    "markup.parse": {
      kind: "junction",
      description: MARKUP,
      inputs: ["input"],
      steps: [{ set: { number: "int(meter)" } }],
    },
    "markup.output": createEmitter("input", "rejecting"),
  });
  await cluster.callApi("/v1/ingestors/markup.input/records", [{ meter: MARKUP, kwh: 1, voltage: 230 }]);
  await page.goto(`${cluster.url}/#/history/5`);
  await waitForElement("#change > p", MARKUP);
  await page.goto(`${cluster.url}/#/graph/markup/markup.parse`);
  await waitForElement("#inspector pre", /"meter":"<img src=x/);
  await waitForElement('.card.error[data-vertex="markup.output"]');
  await saveScreenshot("markup");
  assert.equal(await page.locator("#injected, b").count(), 0);
});

/** @param {string} nodeId @returns {Promise<any>} */
async function getDefinition(nodeId) {
  const [pipeline, name] = nodeId.split(".");
  return JSON.parse(await cluster.callApi("/v1/graph")).pipelines[pipeline]?.nodes[name];
}

test("keeps another operator's change when an earlier tab applies its own", async () => {
  await page.goto(`${cluster.url}/#/graph/north`);
  await planEdit("/billing", "/billing-2");
  await waitForElement("#review .added", "/billing-2");
  await cluster.putNodes("Move the archive", {
    "north.archive": createEmitter("buffer", "archive-2"),
    "north.extra": { kind: "relay", inputs: ["meters"] },
  });
  await page.click("#plan");
  await page.click("#apply");
  await waitForElement("#change .added", "/billing-2");
  assert.match((await getDefinition("north.archive")).sink.url, /archive-2$/);
  assert.ok(await getDefinition("north.extra"));

  await page.goto(`${cluster.url}/#/graph/north`);
  await planEdit("/billing-2", "/billing-3");
  await waitForElement("#review .added", "/billing-3");
  await cluster.putNodes("Move billing back", { "north.billing": createEmitter("clean", "billing") });
  await page.click("#apply");
  await waitForElement("#review .error", /admin changed north.billing \("Move billing back"\)/);
  await page.click("#plan");
  await waitForElement("#review .error", /admin changed north.billing/);
  await page.click("#close-editor");
});

test("refuses a rollback that a concurrent change would make miss its target", async () => {
  await page.goto(`${cluster.url}/#/rollback/5`);
  await waitForElement("#review", "north.extra");
  await cluster.putNodes("Add a pipeline", { "late.input": INGESTOR });
  await page.click("#apply");
  await waitForElement("#review .error", "admin changed late.input");
  await page.click("#plan");
  await page.click("#apply");
  await waitForElement("#changes", "Roll back to revision 5");
  assert.deepEqual(
    JSON.parse(await cluster.callApi("/v1/graph")).pipelines,
    JSON.parse(await cluster.callApi("/v1/graph?revision=5")).pipelines,
  );
});

test("navigates 350 pipelines and a relay with 400 consumers", async () => {
  isSending = false;
  /** @type {Record<string, object>} */
  const definitions = {
    "hub.meters": INGESTOR,
    "hub.clean": { kind: "junction", inputs: ["meters"], steps: [{ filter: "kwh >= 0.0" }] },
    "hub.relay": { kind: "relay", inputs: ["clean"] },
  };
  for (let i = 0; i < 400; i++) {
    definitions[i < 346 ? `site-${i}.output` : `hub.output-${i}`] = createEmitter("hub.relay", `site-${i}`);
  }
  await cluster.putNodes("Add the sites", definitions);
  await page.goto(`${cluster.url}/#/graph`);
  await waitForElement(".tile", "site-345");
  assert.equal(await page.locator(".tile").count(), 350);
  assert.match(await page.locator(".tile").first().innerText(), /^markup/);
  await saveScreenshot("tiles");
  await page.click(".tile >> text=hub");
  await page.click(".card.group >> text=400 consumers");
  await waitForElement("#inspector", "Consumers (400)");
  await page.fill("#search", "output-399");
  await page.click("#pipelines >> text=hub.output-399");
  await waitForElement(".card.group", "+399 consumers");
  await saveScreenshot("fan-out");
  await planEdit("kwh >= 0.0", "kwh >= 1.0");
  await waitForElement(".card.group.gated", "400 gated");
  await saveScreenshot("fan-out-plan");
  await page.click("#close-editor");
});

test("refuses a new pipeline whose name is in use", async () => {
  await page.goto(`${cluster.url}/#/graph`);
  await planEdit("example:", "north:");
  await waitForElement("#review .error", /Line 2: .*'north' exists already/);
  await page.click("#close-editor");
});

test("lists the replicas on a killed server", async () => {
  await page.click("nav >> text=Servers");
  await waitForElement("#servers .notice.ok");
  const server = cluster.servers.find(({ roles }) => roles.includes("data"));
  assert.ok(server);
  process.kill(server.pid, "SIGKILL");
  await waitForElement("#servers td", `${server.name} down`);
  await saveScreenshot("servers");
});

test("shows a viewer why it cannot plan, and signs it out when its token is revoked", async () => {
  const { secret } = JSON.parse(await cluster.callApi("/v1/tokens", { name: "wall", role: "viewer" }));
  await page.click("#sign-out");
  await signIn(secret);
  await page.goto(`${cluster.url}/#/graph/north`);
  await planEdit("kwh >= 0.0", "kwh >= 1.0");
  await waitForElement("#review .error", "lacks the permission");
  await fetch(`${cluster.url}/v1/tokens/wall`, {
    method: "DELETE",
    headers: { Authorization: `Bearer ${cluster.token}` },
  });
  await waitForElement("#login-error", "unknown or revoked");
});
