// Checks in Chromium that the console does what the operator saw and chose. Each test has its own pipeline.

import assert from "node:assert/strict";
import { after, afterEach, beforeEach, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { startBrowser } from "./console-driver.js";
import { startCluster } from "./local-cluster.js";

const INGESTOR = { kind: "ingestor", key: "meter", schema: { meter: "string" } };
const POLL_INTERVAL_MILLISECONDS = 50;

const cluster = await startCluster();
after(() => cluster.stop());
const driver = await startBrowser([cluster.url]);
after(() => driver.close());
const { page, waitForElement } = driver;

beforeEach(async () => {
  await page.goto(cluster.url);
  await page.evaluate(() => sessionStorage.clear());
  await page.reload();
});
afterEach((context) => driver.recoverFromFailure(context, cluster.readLogs));
afterEach(() => assert.deepEqual(driver.violations.splice(0), []));

/** @param {string} path */
function createEmitter(path) {
  return { kind: "emitter", inputs: ["in"], sink: { type: "http", url: `${cluster.sinkUrl}/${path}` } };
}

/** @param {string} fragment */
async function openPage(fragment) {
  await driver.signIn(cluster.token);
  await page.goto(`${cluster.url}/#/${fragment}`);
}

/** @param {string} pipeline @param {string} meter */
function sendReading(pipeline, meter) {
  return cluster.callApi(`/v1/ingestors/${pipeline}.in/records`, [{ meter }]);
}

test("keeps a token when the refusal of an earlier one arrives late", async () => {
  /** @type {Promise<import("playwright-core").Route>} */
  const heldRoute = new Promise((resolve) => page.route("**/v1/identity", resolve, { times: 1 }));
  await page.getByLabel("Token").fill("unknown");
  await page.keyboard.press("Enter");
  const route = await heldRoute;
  await page.getByLabel("Token").fill(cluster.token);
  await page.keyboard.press("Enter");
  await route.continue();
  await waitForElement("#identity", "admin");
});

test("gives each question its own answer when the next opens before the close event", async () => {
  const answers = await page.evaluate(async (modulePath) => {
    const { requestConfirmation } = await import(modulePath);
    const first = requestConfirmation("First?", "Yes");
    document.getElementById("confirm")?.click();
    const second = requestConfirmation("Second?", "Yes");
    await new Promise((resolve) => document.getElementById("dialog")?.addEventListener("close", resolve));
    document.getElementById("confirm")?.click();
    return Promise.all([first, second]);
  }, "/console/dialog.js");
  assert.deepEqual(answers, [true, true]);
});

test("never turns a card into that of another node", async () => {
  await cluster.putNodes("", { "alpha.in": INGESTOR, "beta.in": INGESTOR });
  await openPage("graph/alpha");
  await waitForElement("#graph-title", "alpha");
  const card = await page.waitForSelector('[data-vertex="alpha.in"]');
  await page.goto(`${cluster.url}/#/graph/beta`);
  await waitForElement("#graph-title", "beta");
  assert.equal(await card.getAttribute("data-vertex"), "alpha.in");
});

test("keeps the order of integer-like field names in an edit, and shows a change of it", async () => {
  const schema = '"schema":{"meter":"string","2":"int","1":"int"}';
  await openPage("graph");
  await driver.planEdit(
    /.*/s,
    `{"pipelines":{"hours":{"nodes":{"in":{"kind":"ingestor","key":"meter",${schema}}}}}}`,
    "#new-pipeline",
  );
  await waitForElement("#review .added", "schema: {meter: string, 2: int, 1: int}");
  await driver.applyPlan();
  await waitForElement("#change", "hours.in");
  assert.ok((await cluster.callApi("/v1/graph")).includes(schema));
});

test("discards only the records that the dialog has counted", { timeout: 120_000 }, async (context) => {
  await cluster.putNodes("", { "discard.in": INGESTOR, "discard.out": createEmitter("discard") });
  await cluster.callApi("/v1/nodes/discard.out/pause", {});
  await openPage("graph/discard/discard.out");
  await waitForElement("#inspector", "Paused by admin at");
  await sendReading("discard", "counted");
  await waitForElement(".destination", "1 record");
  await page.click("text=Discard…");
  await waitForElement("dialog", "The 1 record of the backlog");
  await sendReading("discard", "later");
  await Promise.all([page.waitForResponse("**/backlog/discard"), page.click("#confirm")]);
  await sendReading("discard", "last");
  await cluster.callApi("/v1/nodes/discard.out/resume", {});
  while (!cluster.deliveries["/discard"]?.includes("last")) {
    await setTimeout(POLL_INTERVAL_MILLISECONDS, undefined, { signal: context.signal });
  }
  assert.deepEqual(
    [...new Set(cluster.deliveries["/discard"].match(/counted|later|last/g))],
    ["later", "last"],
  );
});

test("refuses a redirect after another operator has moved the emitter", async () => {
  await cluster.putNodes("", { "moved.in": INGESTOR, "moved.out": createEmitter("rejecting") });
  await sendReading("moved", "waiting");
  await cluster.callApi("/v1/nodes/moved.out/pause", {});
  await cluster.putNodes("", { "moved.out": createEmitter("confirmed") });
  await openPage("graph/moved/moved.out");
  await page.click("text=Redirect…");
  await waitForElement("dialog", "/confirmed");
  await cluster.putNodes("", { "moved.out": createEmitter("other") });
  const [response] = await Promise.all([page.waitForResponse("**/backlog/redirect"), page.click("#confirm")]);
  assert.equal(response.status(), 409);
  await waitForElement("dialog .error");
});

test("drops the records that wait at a paused stateless junction", async () => {
  await cluster.putNodes("", {
    "plain.in": INGESTOR,
    "plain.filter": { kind: "junction", inputs: ["in"], steps: [{ filter: "true" }] },
  });
  await cluster.callApi("/v1/nodes/plain.filter/pause", {});
  await openPage("graph/plain/plain.filter");
  await waitForElement("#inspector", "Paused by admin at");
  await sendReading("plain", "waiting");
  await page.click("text=Discard…");
  await waitForElement("dialog", "will never be delivered");
  const request = page.waitForRequest("**/backlog/discard");
  await page.click("dialog button:has-text('Discard')");
  assert.equal((await request).postDataJSON().dropRecords, true);
});
