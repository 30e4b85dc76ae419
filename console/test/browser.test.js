// Drives the console in Chromium against a real cluster. The tests run in order and share its graph.

import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { startBrowser } from "./console-driver.js";
import { startCluster } from "./local-cluster.js";

const MARKUP = '<img src=x id="injected"><b>bold</b>';
const SEND_INTERVAL_MILLISECONDS = 100;
const INGESTOR = {
  kind: "ingestor",
  key: "meter",
  schema: { meter: "string", kwh: "double", voltage: "double" },
};

const cluster = await startCluster();
const driver = await startBrowser([cluster.url]);
const { page, waitForElement, saveScreenshot, signIn, planEdit, discardEdit } = driver;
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
      cluster
        .callApi("/v1/ingestors/north.meters/records", readings)
        .catch((error) => assert.match(error.message, /status=(429|503)/)),
      setTimeout(SEND_INTERVAL_MILLISECONDS),
    ]);
  }
}

/** @param {string} className */
async function getCardIds(className) {
  return (
    await page.locator(`.card.${className}`).evaluateAll((cards) => cards.map((card) => card.dataset.vertex))
  ).sort();
}

before(async () => {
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
});

afterEach((context) => driver.recoverFromFailure(context, cluster.readLogs));
afterEach(() => assert.deepEqual(driver.violations.splice(0), []));

after(async () => {
  isSending = false;
  await Promise.allSettled([sender, driver.close()]);
  await cluster.stop();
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
  await waitForElement("#graph-title", "north");
  await page.click('[data-vertex="north.meters"]');
  await waitForElement(
    "#inspector",
    /Retention: free disk space\. A replay reaches back .*, to the first record/,
  );
  await page.click('[data-vertex="north.clean"]');
  await waitForElement("#inspector", "filter: kwh >= 0.0");
  await saveScreenshot("graph");
});

test("opens the editor at the selected node, completes from the schema, and keeps typed text", async () => {
  await page.click("#edit");
  await waitForElement(".cm-activeLine", /^ +clean:$/);
  await page.keyboard.press("End");
  await page.keyboard.type("\n  descr");
  await waitForElement(".cm-tooltip-autocomplete", "description");
  await saveScreenshot("completion");
  await page.click("#close-editor");
  await page.click("dialog >> text=Cancel");
  assert.match(await driver.getSource(), /clean:\n +descr\n/);
  await discardEdit();
});

test("reports the faulty line of an invalid edit", async () => {
  await planEdit("kwh * 1000.0", "kilowatts * 1000.0");
  const line = (await driver.getSource()).split("\n").findIndex((text) => text.includes("kilowatts")) + 1;
  await waitForElement("#review .error", new RegExp(`^Line ${line}: north.clean: .*kilowatts`));
  await waitForElement(".cm-lintRange-error", "wh");
  await saveScreenshot("invalid");
  await driver.replaceSource("pipelines:\n  north: [");
  await page.click("#plan");
  await waitForElement("#review .error", /^Line \d/);
  assert.ok(await page.isDisabled("#apply"));
  await discardEdit();
});

test("previews added, dropped and refused records, and a renamed ingestor", async () => {
  await planEdit("voltage < 207.0", "voltage > 230.0");
  await waitForElement("#review td", "north.alarms");
  const [, before, after, ...differences] = await page
    .locator("#review tr:has-text('north.alarms')")
    .first()
    .locator("td")
    .allInnerTexts();
  assert.deepEqual(differences, [after, before, "0"]);
  await discardEdit();

  await planEdit('kwh: "double"', "$&\n          phase: int");
  await waitForElement("#review .error", /north.meters would refuse \d+ recent/);
  assert.ok(await page.isDisabled("#apply"));
  await saveScreenshot("refused");
  await discardEdit();

  await planEdit(/\bmeters\b/g, "readings");
  await waitForElement("#review td", "the new north.readings");
  assert.ok(await page.isEnabled("#apply"));
  await driver.replaceSource(
    (await driver.getSource()).replace("readings:", "$&\n        renamedFrom: meters"),
  );
  await page.click("#plan");
  await waitForElement("#review summary", "north.meters → north.readings");
  await saveScreenshot("rename");
  assert.ok(await page.isEnabled("#apply"));
  await discardEdit();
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
  const [request] = await Promise.all([page.waitForRequest("**/v1/changes"), page.click("#apply")]);
  assert.equal(request.postDataJSON().allowReorder, false);
  await waitForElement("#change .timeline", "north.billing");
  await saveScreenshot("history");
});

test("raises an alert for a filter that drops everything, until it is reverted", async () => {
  await page.click("#alerts >> text=drops every record");
  await waitForElement('.card.error[data-vertex="north.clean"]', "no output");
  await saveScreenshot("alert");
  await page.click("text=Last change: #2 Ignore small readings");
  await page.click("text=Revert…");
  await waitForElement("#review .added", "kwh >= 0.0");
  await driver.applyPlan();
  await waitForElement("#changes", "Revert revision 2");
  await page.locator("#alerts .error").waitFor({ state: "detached" });
});

test("keeps the type and the precision of numbers in an edit", async () => {
  await page.goto(`${cluster.url}/#/graph/north`);
  await planEdit('wh: "kwh * 1000.0"', "{ratio: 1.0, serial: 9007199254740993}");
  await driver.applyPlan();
  await waitForElement("#change", "Revision 4");
  await waitForElement("#change .added", "ratio: 1.0, serial: 9007199254740993");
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
  await waitForElement("#change-summary > p", MARKUP);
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
  await driver.applyPlan();
  await waitForElement("#change .added", "/billing-2");
  assert.match((await getDefinition("north.archive")).sink.url, /archive-2$/);
  assert.ok(await getDefinition("north.extra"));

  await page.goto(`${cluster.url}/#/graph/north`);
  await planEdit("/billing-2", "/billing-3");
  await waitForElement("#review .added", "/billing-3");
  await cluster.putNodes("Move billing back", { "north.billing": createEmitter("clean", "billing") });
  await driver.applyPlan();
  await waitForElement("#review .error", /admin changed north.billing \("Move billing back"\)/);
  await page.click("#plan");
  await waitForElement("#review .error", /admin changed north.billing/);
  await discardEdit();
});

test("refuses a rollback that a concurrent change would make miss its target", async () => {
  await page.goto(`${cluster.url}/#/rollback/5`);
  await waitForElement("#review", "north.extra");
  await cluster.putNodes("Add a pipeline", { "late.input": INGESTOR });
  await driver.applyPlan();
  await waitForElement("#review .error", "admin changed late.input");
  await page.click("#plan");
  await driver.applyPlan();
  await waitForElement("#changes", "Roll back to revision 5");
  assert.deepEqual(
    JSON.parse(await cluster.callApi("/v1/graph")).pipelines,
    JSON.parse(await cluster.callApi("/v1/graph?revision=5")).pipelines,
  );
});

test("puts discarded state first in a rollback of many nodes, and opens each of them", async () => {
  const { revision } = JSON.parse(await cluster.callApi("/v1/cluster"));
  await cluster.putNodes("Add the totals", {
    ...Object.fromEntries(
      Array.from({ length: 60 }, (_, i) => [
        `bulk.relay-${100 + i}`,
        { kind: "relay", inputs: ["markup.input"] },
      ]),
    ),
    "bulk.total": {
      kind: "junction",
      inputs: ["markup.input"],
      steps: [{ state: { count: { initial: 0, update: "state.count + 1" } } }],
    },
  });
  await page.goto(`${cluster.url}/#/rollback/${revision}`);
  await waitForElement("#review summary");
  assert.match(
    await page.locator("#review .notice").first().innerText(),
    /^Discards state: bulk.total loses state.count/,
  );
  assert.match(await page.locator("#review summary").first().innerText(), /bulk.total/);
  await saveScreenshot("rollback");
  await page.click("#review summary >> text=bulk.relay-159");
  await waitForElement("details:has-text('bulk.relay-159') .deleted", "kind: relay");
  await driver.applyPlan();
  await waitForElement("#change", "Discards state: bulk.total");
});

test("filters and searches the history, also with the command", async () => {
  const listRevisions = async (/** @type {number} */ count) => {
    await page.waitForFunction(
      (expected) => document.querySelectorAll("#changes a").length === expected,
      count,
    );
    return page.locator("#changes strong").allInnerTexts();
  };
  await page.getByLabel("Pipeline", { exact: true }).fill("grid");
  assert.deepEqual(await listRevisions(1), ["#1"]);
  await page.getByLabel("Pipeline", { exact: true }).fill("");
  await page.getByLabel("Search the history").fill("MOVE admin");
  assert.deepEqual(await listRevisions(2), ["#8", "#6"]);
  await saveScreenshot("search");
  assert.match(
    await cluster.runCommand("history", "--pipeline", "grid"),
    /^REVISION.*\n1 .*northern meters\n$/,
  );
});

test("shows a change that is committed and not active as an ongoing pause", async () => {
  // No fault can be timed to fall between a change's preparation and its barrier, so the answers are altered.
  const markCommitted = (/** @type {Change} */ change) => ({
    ...change,
    state: "committed",
    gateTimes: [],
    waitingMillis: 10_000,
  });
  await page.route(/\/v1\/changes(\?limit.*)?$/, async (route) => {
    const json = await (await route.fetch()).json();
    await route.fulfill(
      json.changes
        ? { json: { changes: json.changes.map(markCommitted) } }
        : { status: 202, json: markCommitted(json) },
    );
  });
  await page.goto(`${cluster.url}/#/graph/north`);
  await planEdit("/alarms", "/alarms-2");
  await driver.applyPlan();
  await waitForElement("#change .notice", "holds up delivery");
  await waitForElement("#change .statistics", "10 s, ongoing");
  await saveScreenshot("committed");
  await page.unrouteAll({ behavior: "wait" });
});

test("follows one key with tap", async () => {
  await cluster.putNodes("Add a wide ingestor", {
    "bulk.meters": { ...INGESTOR, partitions: 16 },
    "bulk.clean": { kind: "junction", inputs: ["meters"], steps: [{ drop: ["meter"] }] },
  });
  const readings = Array.from({ length: 9000 }, (_, i) => ({
    meter: i < 2 ? 'm "7"' : `m-${i}`,
    kwh: i,
    voltage: 230,
  }));
  await cluster.callApi("/v1/ingestors/bulk.meters/records", readings);
  const lines = await cluster.runCommand("tap", "bulk.clean", "--key", 'm "7"', "--count=2");
  assert.deepEqual(
    lines
      .trim()
      .split("\n")
      .map((line) => JSON.parse(line).kwh),
    [0, 1],
  );
});

test("raises an alert for an ingestor that rejects its sources, until it accepts one", async () => {
  for (let i = 0; i < 3; i++) {
    await assert.rejects(
      cluster.callApi("/v1/ingestors/bulk.meters/records", [{ meter: "m" }]),
      /status=400/,
    );
  }
  await waitForElement("#alerts .error", /bulk.meters: .*rejected 3 .*kwh/);
  assert.match(await cluster.runCommand("status", "bulk"), /! bulk.meters: .*rejected 3/);
  await cluster.callApi("/v1/ingestors/bulk.meters/records", [{ meter: "m", kwh: 1, voltage: 230 }]);
  await page.locator("#alerts >> text=bulk.meters").waitFor({ state: "detached" });
  await cluster.callApi("/v1/changes", {
    id: "remove-bulk",
    operations: ["bulk.meters", "bulk.clean"].map((node) => ({ op: "delete", node })),
  });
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
  await discardEdit();
});

test("refuses a new pipeline whose name is in use", async () => {
  await page.goto(`${cluster.url}/#/graph`);
  await planEdit("example:", "north:", "#new-pipeline");
  await waitForElement("#review .error", /Line 2: .*'north' exists already/);
  await discardEdit();
});

test("shows a stuck emitter's backlog for each destination, and redirects it", async () => {
  await page.goto(`${cluster.url}/#/graph/markup`);
  await planEdit("/rejecting", "/repaired");
  await waitForElement(
    "#review .warning",
    /markup.output has an input backlog of 1 record.*stays with the old sink/,
  );
  await driver.applyPlan();
  await waitForElement("#change .added", "/repaired");
  await waitForElement("#change .notice", "A backlog has needed the old logic");
  await page.goto(`${cluster.url}/#/graph/markup/markup.output`);
  await waitForElement(".destination", /rejecting.*earlier sink · 1 record.*403/);
  await waitForElement(".destination", /repaired.*current sink · 0 records/);
  await saveScreenshot("backlog");
  await page.click("text=Redirect…");
  await saveScreenshot("redirect");
  await page.click("#confirm");
  await page.locator("#alerts >> text=markup.output").waitFor({ state: "detached" });
  assert.match(cluster.deliveries["/repaired"], /injected/);
});

test("discards the backlog of a removed emitter, and purged dead letters leave the count", async () => {
  await cluster.putNodes("Add a failing sink", { "markup.stuck": createEmitter("input", "rejecting") });
  await cluster.callApi("/v1/ingestors/markup.input/records", [{ meter: "m", kwh: 1, voltage: 230 }]);
  await cluster.callApi("/v1/changes", {
    id: "remove-stuck",
    operations: [{ op: "delete", node: "markup.stuck" }],
  });
  await page.goto(`${cluster.url}/#/graph/markup/markup.stuck`);
  await waitForElement("#inspector", "The node is removed");
  await page.click("text=Discard…");
  await waitForElement("dialog", /1 record .* never be delivered/);
  await page.click("#confirm");
  await page.locator('[data-vertex="markup.stuck"]').waitFor({ state: "detached" });

  await page.click('[data-vertex="markup.parse"]');
  await waitForElement("#inspector", "Dead letters2");
  await cluster.callApi("/v1/nodes/markup.parse/dead-letters/purge", {});
  await waitForElement("#inspector", "Dead letters0");
});

test("lists the replicas on a killed server", async () => {
  await page.click("nav >> text=Servers");
  await waitForElement("#servers .notice.ok");
  await waitForElement(".server", /version \d.*Shard utilization\d+%/);
  const server = cluster.servers.find(({ roles }) => roles.includes("data"));
  assert.ok(server);
  process.kill(server.pid, "SIGKILL");
  await waitForElement("#servers td", `${server.name} down`);
  await saveScreenshot("servers");
});

test("marks the figures as old while the console's own server hangs", async () => {
  await page.goto(`${cluster.url}/#/graph/north`);
  const { pid } = /** @type {{pid: number}} */ (cluster.servers.find(({ url }) => url === cluster.url));
  process.kill(pid, "SIGSTOP");
  try {
    await waitForElement("#alerts .error", /does not answer. The figures below are \d+ s old/);
    assert.equal(await page.innerText("#summary"), "State unknown");
    assert.ok(await page.isDisabled("#edit"));
    await saveScreenshot("hung");
  } finally {
    process.kill(pid, "SIGCONT");
  }
  await waitForElement("#edit:enabled");
});

test("shows pipelines as stopped when their logs have no majority", async () => {
  process.kill(cluster.servers.filter(({ roles }) => roles.includes("data"))[1].pid, "SIGKILL");
  await waitForElement('.card.error[data-vertex="north.meters"]', "stopped");
  await saveScreenshot("stopped");
});

test("offers a viewer no edits, and signs it out when its token is revoked", async () => {
  const { secret } = JSON.parse(await cluster.callApi("/v1/tokens", { name: "wall", role: "viewer" }));
  await page.click("#sign-out");
  await signIn(secret);
  await waitForElement("#identity", "wall (viewer)");
  await waitForElement(".card");
  assert.equal(await page.locator("#edit:visible, #new-pipeline:visible").count(), 0);
  await page.click("#pipeline-history");
  await waitForElement("#change h2", "Revision");
  assert.equal(await page.locator("#change .button").count(), 0);
  await cluster.revokeToken("wall");
  await waitForElement("#login-error", "unknown or revoked");
});
