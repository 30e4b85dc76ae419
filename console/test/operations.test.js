// Does an operator's jobs in Chromium. The tests share a cluster, and the last one kills a server.

import assert from "node:assert/strict";
import { after, afterEach, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { startBrowser } from "./console-driver.js";
import { startCluster } from "./local-cluster.js";

const INGESTOR = { kind: "ingestor", key: "meter", partitions: 1, schema: { meter: "string", n: "int" } };
const BATCH_SIZE = 10;

const cluster = await startCluster(4);
after(() => cluster.stop());
const driver = await startBrowser([cluster.url]);
after(() => driver.close());
const { page, waitForElement, saveScreenshot } = driver;

afterEach((context) => driver.recoverFromFailure(context, cluster.readLogs));
afterEach(() => assert.deepEqual(driver.violations.splice(0), []));

/** @param {string} filter */
function createFilter(filter) {
  return { kind: "junction", inputs: ["in"], steps: [{ filter }] };
}

/** @param {string} pipeline @param {string} filter */
function createPipeline(pipeline, filter, path = pipeline) {
  return cluster.putNodes(`Add ${pipeline}`, {
    [`${pipeline}.in`]: INGESTOR,
    [`${pipeline}.clean`]: createFilter(filter),
    [`${pipeline}.out`]: {
      kind: "emitter",
      inputs: ["clean"],
      sink: { type: "http", url: `${cluster.sinkUrl}/${path}` },
    },
  });
}

/** Returns the new revision. @param {string} pipeline @param {string} filter @returns {Promise<number>} */
async function changeFilter(pipeline, filter) {
  return JSON.parse(
    await cluster.putNodes("Tune the filter", { [`${pipeline}.clean`]: createFilter(filter) }),
  ).revision;
}

/** @param {string} pipeline @param {number} start @param {number} count */
function sendReadings(pipeline, start, count) {
  const readings = Array.from({ length: count }, (_, i) => ({ meter: `m${i % 2}`, n: start + i }));
  return cluster.callApi(`/v1/ingestors/${pipeline}.in/records`, readings);
}

/** @param {string} fragment */
function openPage(fragment) {
  return page.goto(`${cluster.url}/#/${fragment}`);
}

await createPipeline("north", "n >= 0");
let sentCount = 0;
let isSending = true;
const sender = (async () => {
  for (; isSending; sentCount += BATCH_SIZE) {
    await Promise.all([sendReadings("north", sentCount, BATCH_SIZE), setTimeout(100)]);
  }
})();
await driver.openSession(cluster.url, cluster.token, "graph");
let badRevision = 0;

test("shows a node's live records, also of one key", async () => {
  await openPage("graph/north/north.clean");
  await waitForElement("#inspector .record", '"meter":"m');
  await page.click("#inspector >> text=Live records");
  await waitForElement("#node-content .record", '"meter":"m0"');
  await page.fill("#record-key", "m1");
  await page.press("#record-key", "Enter");
  await waitForElement("#node-content .record", '"meter":"m1"');
  assert.doesNotMatch(await page.innerText("#node-content"), /"m0"/);
  await saveScreenshot("records");
});

test("shows the latest dead letter, pages through the others, and replays and purges them", async () => {
  await createPipeline("failing", "int(meter) > 0");
  await sendReadings("failing", 0, 1001);
  await changeFilter("failing", "1 / (n - n) > 0");
  await sendReadings("failing", 1001, 300);
  await openPage("graph/failing/failing.clean");
  await waitForElement("#inspector .record", /zero.*"n":1300/);
  await waitForElement(
    '.card.warning[data-vertex="failing.clean"], .card.error[data-vertex="failing.clean"]',
  );
  await page.click("#inspector a >> text=Dead letters");
  await waitForElement(".dead-letters", '"n":49}');
  await page.click("text=Next page");
  await waitForElement(".dead-letters", '"n":50}');
  await saveScreenshot("dead-letters");

  await page.click("#node-content >> text=Replay…");
  await page.getByLabel("Purge them afterwards").check();
  await page.click("#confirm");
  await waitForElement("#node-content .notice.error", "1301 failed again, and none was purged");
  await changeFilter("failing", "true");
  await page.click("#node-content >> text=Replay…");
  await page.click("#confirm");
  await waitForElement("#node-content .notice.ok", "Replayed 1,301 dead letters");
  assert.equal(new Set(cluster.deliveries["/failing"].match(/"n":\d+/g)).size, 1301);
  await page.click("text=Purge…");
  await page.click("#confirm");
  await waitForElement("#node-content h2", /^0 dead letters/);
});

test("purges exactly the dead letters that the dialog has counted", async () => {
  await createPipeline("counted", "1 / (n - n) > 0");
  const waitForLetters = async (/** @type {number} */ count) => {
    const path = "/v1/dead-letters?node=counted.clean";
    while (JSON.parse(await cluster.callApi(path)).records.length < count) {
      await setTimeout(100);
    }
  };
  await sendReadings("counted", 0, 10);
  await openPage("node/counted.clean?tab=dead-letters");
  await waitForElement("#node-content h2", /^10 dead letters/);
  // These are written after the last poll, and before the bound of the purge is read.
  await page.route(
    (url) => url.pathname === "/v1/dead-letters" && url.search === "?node=counted.clean",
    async (route) => {
      await sendReadings("counted", 10, 5);
      await waitForLetters(15);
      await route.continue();
    },
    { times: 1 },
  );
  await page.click("text=Purge…");
  await waitForElement("#dialog .notice.error", "Deletes");
  assert.match(await page.innerText("#dialog"), /Deletes 15 dead letters/);
  await sendReadings("counted", 15, 3);
  await waitForLetters(18);
  await page.click("#confirm");
  await waitForElement("#node-content h2", /^3 dead letters/);
});

test("names a change upstream as the last one, and scrolls another node's panel to its top", async () => {
  // The comparison of rates needs a whole step before the change.
  const path = "/v1/nodes/north.out/metrics";
  while (!JSON.parse(await cluster.callApi(path)).outputRecordsPerSecond.at(-2)) {
    await setTimeout(500);
  }
  badRevision = await changeFilter("north", "n % 10 == 0");
  await openPage("graph/north/north.out");
  await waitForElement("#inspector", `Last change, upstream: #${badRevision}`);
  await page.click("#inspector .item >> text=north.clean");
  await waitForElement("#inspector h2", "north.clean");
  assert.equal(await page.locator("#inspector").evaluate((panel) => panel.scrollTop), 0);
});

test("redirects to a plain URL, and lists that and a pause in the history", async () => {
  await createPipeline("stalled", "true", "rejecting");
  await sendReadings("stalled", 0, 3);
  await changeFilter("stalled", "n >= 0");
  await openPage("graph/stalled/stalled.out");
  await page.click("text=Redirect…");
  await page.getByLabel("Sink as JSON or URL").fill("spare");
  await page.click("#confirm");
  await waitForElement("dialog .error", "Expected an http or https URL");
  await page.getByLabel("Sink as JSON or URL").fill(`${cluster.sinkUrl}/spare`);
  await page.click("#confirm");
  await cluster.waitForDelivery("/spare", '"n":2');
  await page.click("text=Pause…");
  await page.click("#confirm");
  await waitForElement("#inspector .notice.warning", /Paused by admin at \d{4}-/);
  await openPage("history");
  await page.fill("#history-pipeline", "stall");
  await waitForElement(
    "#changes",
    /^pause stalled.out.*redirect the backlog of stalled.out.*Tune.*Add stalled/,
  );
  assert.doesNotMatch(await page.innerText("#changes"), /north|failing/);
});

test("names the revision that blocks a revert", async () => {
  const revision = await changeFilter("failing", "n > 1");
  await changeFilter("failing", "n > 2");
  await openPage(`revert/${revision}`);
  await waitForElement("#review .error", `revision ${revision + 1} by admin`);
  await page.click("#close-editor");
});

test("sets a guard, and shows its revert", async () => {
  await createPipeline("guarded", "n >= 0");
  await openPage("graph/guarded/guarded.clean");
  await waitForElement("#inspector h2", "guarded.clean");
  await driver.planEdit("n >= 0", "n % 10 == 0");
  await page.getByLabel("Guard", { exact: true }).selectOption("10m");
  await saveScreenshot("guard-plan");
  await driver.applyPlan();
  await waitForElement("#change .guard", "loses more than 20%");
  await sendReadings("guarded", 0, 2000);
  await waitForElement("#changes .badge", "guard reverted");
  await saveScreenshot("guard");
  await page.click("#change .guard a");
  await waitForElement(".replay-offer", "Replay to guarded.out");
});

test("finds a bad change in a chart, reverts it, and replays what it has dropped", async () => {
  try {
    await openPage("graph/north/north.out");
    await page.click("#inspector >> text=Charts");
    await page.click("text=15m");
    await waitForElement("#node-content tr", new RegExp(`#${badRevision} .*% lower`));
    await saveScreenshot("charts");
    await page.locator(`#node-charts .marker[title^="#${badRevision} "]`).first().click();
    await page.click("text=Revert…");
    await page.fill("#message", "Restore the readings");
    await driver.applyPlan();
    await waitForElement(".replay-offer", `undoes revision ${badRevision} `);
  } finally {
    isSending = false;
    await sender;
  }
  await page.click("text=Replay to north.out…");
  await saveScreenshot("replay-offer");
  await page.click("#confirm");
  await waitForElement("dialog", "Records to read");
  await page.click("#confirm");
  await waitForElement(".replay .badge", "done");
  await saveScreenshot("replays");
  await cluster.waitForDelivery("/north", `"n":${sentCount - 1}`);
  assert.equal(new Set(cluster.deliveries["/north"].match(/"n":\d+/g)).size, sentCount);
});

test("says when a drained server is safe to stop, and why a drain cannot finish", async () => {
  await openPage("servers");
  for (const expectedText of ["is safe to stop", "Not all replicas can move"]) {
    await page.getByRole("button", { name: "Drain…", exact: true }).first().click();
    await page.click("#confirm");
    await waitForElement(".server .notice", expectedText);
  }
  await saveScreenshot("drain");
  await page.locator(".server", { hasText: "drain blocked" }).getByText("Undrain…").click();
  await page.click("#confirm");
  await page.getByText("drain blocked").waitFor({ state: "detached" });
});

test("names a dead server and marks its replicas, and keeps the charts", async () => {
  const { primary } = JSON.parse(await cluster.callApi("/v1/nodes/north.in")).instances[0];
  process.kill(Number(cluster.servers.find(({ name }) => name === primary)?.pid), "SIGKILL");
  await openPage("graph/north/north.in");
  await waitForElement("#alerts", `${primary} is down. One more server failure can stop`);
  await waitForElement("#inspector .badge.error", `${primary} down`);
  await saveScreenshot("outage");
  await openPage("node/north.out");
  await waitForElement("#node-content .badge", "% lower");
});
