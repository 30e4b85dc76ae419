// Reads and repairs dead letters in Chromium, and opens the offers of replays. The tests share a cluster.

import assert from "node:assert/strict";
import { after, afterEach, test } from "node:test";
import { startBrowser } from "./console-driver.js";
import { startCluster } from "./local-cluster.js";

const INGESTOR = { kind: "ingestor", key: "meter", partitions: 1, schema: { meter: "string", n: "int" } };
const FAILING_FILTER = "1 / (n - n) > 0";

const cluster = await startCluster(3);
after(() => cluster.stop());
const driver = await startBrowser([cluster.url]);
after(() => driver.close());
const { page, waitForElement } = driver;

afterEach((context) => driver.recoverFromFailure(context, cluster.readLogs));
afterEach(() => assert.deepEqual(driver.violations.splice(0), []));

/** @param {string} filter */
function createFilter(filter) {
  return { kind: "junction", inputs: ["in"], steps: [{ filter }] };
}

/** @param {string} input */
function createEmitter(input) {
  return { kind: "emitter", inputs: [input], sink: { type: "http", url: `${cluster.sinkUrl}/${input}` } };
}

/** @param {string} pipeline @param {number} count */
function sendReadings(pipeline, count) {
  const readings = Array.from({ length: count }, (_, n) => ({ meter: "m", n }));
  return cluster.callApi(`/v1/ingestors/${pipeline}.in/records`, readings);
}

/** Creates a pipeline whose junction `clean` has three dead letters. @param {string} pipeline */
async function createFailingPipeline(pipeline, nodes = {}) {
  await cluster.putNodes(`Add ${pipeline}`, {
    [`${pipeline}.in`]: INGESTOR,
    [`${pipeline}.clean`]: createFilter(FAILING_FILTER),
    [`${pipeline}.out`]: createEmitter(`${pipeline}.clean`),
    ...nodes,
  });
  await sendReadings(pipeline, 3);
}

/** @param {string} nodeId */
function openLetters(nodeId, token = cluster.token) {
  return driver.openSession(cluster.url, token, `node/${nodeId}?tab=dead-letters`);
}

test("loads the dead letters again after a failure, and offers no repair meanwhile", async () => {
  await createFailingPipeline("retried");
  await openLetters("retried.clean");
  await waitForElement("#node-content h2", /^3 dead letters/);
  await page.route(/dead-letters\?node=retried.clean&after=0$/, (route) => route.abort());
  await page.reload();
  await waitForElement("#node-content .record");
  await page.locator("#node-content >> text=Loading…").waitFor({ state: "detached" });
  assert.equal(await page.getByText("Purge…").count(), 0);

  await page.unrouteAll();
  await waitForElement(".dead-letters .record");
  await page.getByText("Purge…").waitFor();
});

test("does not let the outcome of a replay describe later dead letters", async () => {
  await createFailingPipeline("later");
  await openLetters("later.clean");
  await waitForElement("#node-content h2", /^3 dead letters/);
  await cluster.putNodes("Fix", { "later.clean": createFilter("true") });
  await page.click("#node-content >> text=Replay…");
  await page.getByLabel("Purge them afterwards").check();
  await page.click("#confirm");
  await waitForElement("#node-content .notice.ok", /\d:\d\d.*: Replayed 3 .* listed here are newer/);
});

test("reaches the dead letters of a renamed node", async () => {
  await createFailingPipeline("renamed");
  await openLetters("renamed.clean");
  await waitForElement("#node-content h2", /^3 dead letters/);
  await cluster.callApi("/v1/changes", {
    id: "rename",
    operations: [
      { op: "delete", node: "renamed.clean" },
      {
        op: "put",
        node: "renamed.checked",
        definition: createFilter(FAILING_FILTER),
        renamedFrom: "renamed.clean",
      },
      {
        op: "put",
        node: "renamed.out",
        definition: { ...createEmitter("renamed.clean"), inputs: ["checked"] },
      },
    ],
  });
  await openLetters("renamed.checked");
  await page.click("#node-content a >> text=renamed.clean");
  await waitForElement(".dead-letters .record");
  await page.click("text=Purge…");
  await page.click("#confirm");
  await waitForElement("#node-content h2", /^0 dead letters/);
});

test("offers only what the cluster allows", async () => {
  await createFailingPipeline("own", { "other.out": createEmitter("own.clean") });
  await createFailingPipeline("stateful", {
    "stateful.unique": {
      kind: "junction",
      inputs: ["clean"],
      steps: [{ deduplicate: { fields: ["n"], within: "1h" } }],
    },
  });
  await openLetters("stateful.clean");
  await waitForElement("#node-content", "stateful.unique is stateful. Use Replay in the panel of an emitter");
  assert.equal(await page.locator("#node-content >> text=Replay…").count(), 0);

  const token = { name: "scoped", role: "operator", scopes: ["own"] };
  await openLetters("own.clean", JSON.parse(await cluster.callApi("/v1/tokens", token)).secret);
  await waitForElement("#node-content", "they would reach other.out");
  await page.goto(`${cluster.url}/#/node/other.out`);
  await waitForElement("#node-header h2", "other.out");
  assert.doesNotMatch(await page.innerText("#node-header"), /Live records|Dead letters/);
});

test("offers no replay for a change that repeats a mistake", async () => {
  await createFailingPipeline("repeated", { "repeated.clean": createFilter("true") });
  /** @type {number[]} */
  const revisions = [];
  for (const filter of ["false", "true", "false", "true"]) {
    const change = await cluster.putNodes("Tune", { "repeated.clean": createFilter(filter) });
    revisions.push(JSON.parse(change).revision);
  }
  await driver.openSession(cluster.url, cluster.token, `history/${revisions[3]}`);
  await waitForElement(".replay-offer", `undoes revision ${revisions[2]} `);

  const undoneRevision = await page.evaluate(async (revision) => {
    const [api, dialog] = await Promise.all(
      ["api", "replay-dialog"].map((name) => import(`/console/${name}.js`)),
    );
    const { changes } = await api.fetchExactJson(`/v1/changes?before=${revision + 1}&limit=1`);
    return dialog.findUndoneRevision(changes[0]);
  }, revisions[2]);
  assert.equal(undoneRevision, undefined);
});

test("keeps a record filter to its node, and the charts within a phone's width", async () => {
  await driver.openSession(cluster.url, cluster.token, "node/repeated.in?tab=records");
  await page.fill("#record-key", "absent");
  await page.press("#record-key", "Enter");
  await waitForElement("#node-content", "no output with the key absent");
  await page.goto(`${cluster.url}/#/node/later.in?tab=records`);
  await waitForElement("#node-header h2", "later.in");
  assert.equal(await page.inputValue("#record-key"), "");

  await page.setViewportSize({ width: 390, height: 840 });
  await page.goto(`${cluster.url}/#/node/later.in`);
  await waitForElement("#node-charts .chart");
  const box = await page.locator("#node-content").boundingBox();
  assert.ok(box && box.x + box.width <= 390, JSON.stringify(box));
});
