// Checks in Chromium that the console's statements are true. Each test has its own pipeline, and the last two kill servers.

import assert from "node:assert/strict";
import { after, afterEach, beforeEach, test } from "node:test";
import { startBrowser } from "./console-driver.js";
import { startCluster } from "./local-cluster.js";

const INGESTOR = { kind: "ingestor", key: "meter", partitions: 1, schema: { meter: "string" } };

const cluster = await startCluster();
after(() => cluster.stop());
/** The data servers that are running. */
let dataServers = cluster.servers.filter(({ roles }) => roles.includes("data"));
const driver = await startBrowser(cluster.servers.map(({ url }) => url));
after(() => driver.close());
const { page, waitForElement, planEdit } = driver;

beforeEach(() => page.unrouteAll({ behavior: "ignoreErrors" }));
afterEach((context) => driver.recoverFromFailure(context, cluster.readLogs));
afterEach(() => assert.deepEqual(driver.violations.splice(0), []));

/** @param {string} path */
function createEmitter(path, input = "in") {
  return { kind: "emitter", inputs: [input], sink: { type: "http", url: `${cluster.sinkUrl}/${path}` } };
}

/** @param {string} filter */
function createFilter(filter, input = "in") {
  return { kind: "junction", inputs: [input], steps: [{ filter }] };
}

/** @param {string} fragment */
function openPage(fragment) {
  return driver.openSession(cluster.url, cluster.token, fragment);
}

/** @param {string} pipeline @param {number} count */
function sendReadings(pipeline, count, meter = "m") {
  return cluster.callApi(`/v1/ingestors/${pipeline}.in/records`, Array(count).fill({ meter }));
}

/** Returns the next request to `url` without answering it. @param {string | RegExp} url @param {() => Promise<unknown>} sendRequest @returns {Promise<import("playwright-core").Route>} */
function interceptRequest(url, sendRequest) {
  return new Promise((resolve, reject) => {
    page.route(url, resolve).then(sendRequest).catch(reject);
  });
}

/** @param {string} pipeline */
async function planNewField(pipeline) {
  await cluster.putNodes("", { [`${pipeline}.in`]: INGESTOR });
  await openPage(`graph/${pipeline}`);
  await planEdit('meter: "string"', "$&\n          unit: string?");
}

test("plans text that was restored during an Apply", async () => {
  await planNewField("undone");
  const route = await interceptRequest(/\/v1\/changes$/, () => driver.applyPlan());
  await driver.replaceSource((await driver.getSource()).replace(/\n +unit: string\?/, ""));
  await route.continue();
  await waitForElement("#change h2", "Revision");
  await page.goBack();

  await page.click("#plan");

  await waitForElement("#review", /undone\.in[^]*unit/);
  await driver.discardEdit();
});

test("shows the error and the backlog of a removed emitter whose id is in use again", async () => {
  await cluster.putNodes("", { "again.in": INGESTOR, "again.out": createEmitter("rejecting") });
  await sendReadings("again", 50);
  await cluster.callApi("/v1/changes", { id: "remove", operations: [{ op: "delete", node: "again.out" }] });
  await cluster.putNodes("", { "again.out": createEmitter("again") });
  await openPage("graph/again/again.out");
  await waitForElement('.card.error[data-vertex="again.out"]', "backlog 50");
  await waitForElement("#alerts .error", /again.out: A removed emitter.*403/);
  await waitForElement(".destination", /rejecting.*earlier sink · 50 records.*403/);
});

test("shows a committed change whose response was lost", async () => {
  await planNewField("lost");
  const route = await interceptRequest("**/v1/changes", () => driver.applyPlan());
  await route.fetch();
  await route.abort();
  await waitForElement("#change .added", "unit");
  await page.click("nav >> text=Graph");
  await waitForElement("#new-pipeline");
});

test("calls an outcome unknown on Close while the request can still arrive", async () => {
  await planNewField("delayed");
  const route = await interceptRequest("**/v1/changes", () => driver.applyPlan());
  await route.abort();
  await waitForElement("#review .warning", "is unknown");
  await page.click("#close-editor");
  assert.match(await page.innerText("dialog"), /is unknown/);
  await cluster.callApi("/v1/changes", route.request().postDataJSON());
  await waitForElement("#change .added", "unit");
  assert.ok(await page.isHidden("dialog"));
});

test("shows the refusal of a revert that was closed while it was applying", async () => {
  const { revision } = JSON.parse(await cluster.putNodes("", { "closed.in": INGESTOR }));
  await openPage(`revert/${revision}`);
  const route = await interceptRequest("**/v1/changes", () => driver.applyPlan());
  await page.click("#close-editor");
  await cluster.putNodes("", { "closed.in": { ...INGESTOR, description: "edited" } });
  await route.continue();
  await waitForElement("#review .error", "admin changed closed.in");
});

test("names the backlog that a redirecting change leaves at an earlier sink", async () => {
  await cluster.putNodes("", { "split.in": INGESTOR, "split.out": createEmitter("rejecting") });
  await sendReadings("split", 7);
  await cluster.putNodes("", { "split.out": createEmitter("split") });
  await sendReadings("split", 1, "overtaking");
  await cluster.waitForDelivery("/split", "overtaking");
  await cluster.putNodes("", { "split.out": createEmitter("rejecting") });
  await sendReadings("split", 5);
  await openPage("graph/split/split.out");
  await waitForElement('.card.error[data-vertex="split.out"]', "backlog 12");
  await planEdit("/rejecting", "/split");
  await page.selectOption("#redirectBacklog", "true");
  await waitForElement("#review .notice", /of 5 records.*is redirected/);
  await waitForElement("#review .notice", /of 7 records.*stays at .*\/rejecting/);
  await driver.applyPlan();
  await waitForElement("#change .added", "/split");
  await page.goto(`${cluster.url}/#/graph/split/split.out`);
  await waitForElement(".destination", /rejecting.*earlier sink · 7 records/);
});

test("blames a filter, and not earlier failures, and clears the alarm for a selective one", async () => {
  await cluster.putNodes("", { "blame.in": INGESTOR, "blame.filter": createFilter("int(meter) > 0") });
  await sendReadings("blame", 1000);
  await sendReadings("blame", 1000, "1");
  await openPage("graph/blame/blame.filter");
  await waitForElement("#inspector", "Dead letters1K");
  await cluster.putNodes("", { "blame.filter": createFilter("meter == 'rare'") });
  await sendReadings("blame", 200);
  await waitForElement("#inspector .notice.error", "It drops every record: no output for the last 200");
  await sendReadings("blame", 1, "rare");
  await sendReadings("blame", 199);
  await page.waitForResponse(
    async (response) =>
      response.url().endsWith("/v1/status") &&
      (await response.text()).includes('"inputRecordsSinceOutput":199'),
  );
  await page.locator("#inspector .notice.error").waitFor({ state: "detached" });
});

test("clears the alarm of a failing junction once it is edited, without a new record", async () => {
  await cluster.putNodes("", { "fixed.in": INGESTOR, "fixed.filter": createFilter("int(meter) > 0") });
  await sendReadings("fixed", 200);
  await openPage("graph/fixed/fixed.filter");
  await waitForElement("#inspector .notice.error", "It fails on every record");
  await cluster.putNodes("", { "fixed.filter": createFilter("true") });
  await page.locator("#inspector .notice.error").waitFor({ state: "detached" });
});

test("says that backlogs and the rate of a group count input records", async () => {
  await cluster.putNodes("", {
    "units.in": INGESTOR,
    "units.filter": createFilter("meter == 'rare'"),
    "units.out": createEmitter("rejecting", "filter"),
    ...Object.fromEntries(Array.from({ length: 13 }, (_, i) => [`units.copy-${i}`, createFilter("true")])),
  });
  await sendReadings("units", 1, "rare");
  await sendReadings("units", 9);
  await openPage("graph/units/units.out");
  await waitForElement(".destination", "10 records");
  await waitForElement("#inspector", "A backlog counts input records");
  await waitForElement(".card.group", "/s total input");
  await page.click("text=Discard…");
  await waitForElement("dialog", "A backlog counts input records");
});

test("offers to mix revisions after a reprocess was refused for that", async () => {
  const createRouter = (/** @type {string} */ when) => ({
    ...createFilter("true"),
    routes: [
      { name: "first", when },
      { name: "second", when: "true" },
    ],
  });
  await cluster.putNodes("", {
    "mixed.in": INGESTOR,
    "mixed.router": createRouter("meter == 'm'"),
    "mixed.first": createEmitter("first", "router:first"),
    "mixed.second": createEmitter("second", "router:second"),
  });
  await cluster.callApi("/v1/nodes/mixed.first/pause", {});
  await openPage("graph/mixed/mixed.first");
  await waitForElement("#inspector", "Paused by admin at");
  await sendReadings("mixed", 3);
  await cluster.putNodes("", { "mixed.router": createRouter("meter == 'n'") });
  await page.click("text=Reprocess…");
  await page.click("#confirm");
  await waitForElement("dialog .error", "would mix two revisions");
  assert.equal(await page.innerText("#confirm"), "Reprocess with mixed revisions");
  await page.click("#confirm");
  await waitForElement("dialog .error", "allowReorder");
  const [response] = await Promise.all([page.waitForResponse("**/reprocess"), page.click("#confirm")]);
  assert.ok(response.ok(), `status=${response.status()}`);
});

test("shows no change of the previous filter while the history loads", async () => {
  await cluster.putNodes("", { "previous.in": INGESTOR });
  await openPage("history?pipeline=previous");
  await waitForElement("#change .button", "Revert");
  await interceptRequest(/changes\?pipeline=next/, () => page.fill("#history-pipeline", "next"));
  assert.equal(await page.locator("#changes a, #change .button").count(), 0);
  assert.doesNotMatch(await page.innerText("#change"), /previous|No change/);
});

test("asks what becomes of the backlog when a sink gets another scheme", async () => {
  await cluster.putNodes("", { "plain.in": INGESTOR, "plain.out": createEmitter("plain") });
  await openPage("graph/plain");
  await planEdit("http://", "https://");
  await waitForElement("#review .error", "may be one system");
  assert.ok(await page.isDisabled("#apply"));
  await page.selectOption("#redirectBacklog", "false");
  await waitForElement("#review .added", "https://");
  const [response] = await Promise.all([page.waitForResponse("**/v1/changes"), driver.applyPlan()]);
  assert.ok(response.ok(), `status=${response.status()}`);
  assert.equal(response.request().postDataJSON().redirectBacklog, false);
});

test("requires an override for a preview of only some ingestors", async () => {
  await cluster.putNodes("", { "limited.in": INGESTOR, "limited.out": createEmitter("limited") });
  await sendReadings("limited", 3);
  await openPage("graph/limited");
  await page.route(
    "**/v1/previews",
    async (route) => {
      const preview = await (await route.fetch()).json();
      await route.fulfill({ json: { ...preview, complete: false, notes: ["after 128 of 129 ingestors"] } });
    },
    { times: 1 },
  );
  await planEdit("/limited", "/limited-2");
  await waitForElement("#review .error", "128 of 129");
  assert.ok(await page.isVisible("#override"));
  assert.ok(await page.isDisabled("#apply"));
  await page.check("#override");
  await page.click("#apply");
  await page.waitForSelector("#editor", { state: "hidden" });
});

test("leaves no draft or dialog to the next user after a token is revoked", async () => {
  const { secret } = JSON.parse(await cluster.callApi("/v1/tokens", { name: "former", role: "operator" }));
  await driver.openSession(cluster.url, secret, "graph");
  await planEdit("example:", "confidential:", "#new-pipeline");
  await page.click("#close-editor");
  await waitForElement("dialog", "Discard your edits?");
  await cluster.revokeToken("former");
  await waitForElement("#login-error", "unknown or revoked");
  assert.ok(await page.isHidden("dialog"));
  await driver.signIn(cluster.token);
  assert.equal(await page.getByText("confidential").count(), 0);
});

test("requires an override without a preview, and reports a change that was not committed", async () => {
  await cluster.putNodes("", { "down.in": INGESTOR, "down.out": createEmitter("down") });
  await sendReadings("down", 5);
  const { primary } = JSON.parse(await cluster.callApi("/v1/nodes/down.in")).instances[0];
  const survivor = dataServers.find(({ name }) => name !== primary);
  assert.ok(survivor);
  dataServers.filter((server) => server !== survivor).forEach(({ pid }) => process.kill(pid, "SIGKILL"));
  dataServers = [survivor];
  await openPage("graph/down");
  await waitForElement('.card.error[data-vertex="down.in"]', "stopped");
  await planEdit("/down", "/down-2");
  await waitForElement("#review .added", "/down-2");
  assert.match(await page.innerText("#review"), /^There is no preview/);
  assert.doesNotMatch(await page.innerText("#review"), /No recent record/);
  assert.ok(await page.isDisabled("#apply"));
  await page.check("#override");
  await page.click("#apply");
  await waitForElement(".apply-notice", "was not committed");
  assert.doesNotMatch(await page.innerText(".apply-notice"), /unknown/);
});

test("states no counts without a leader, and links only to servers that answer", async () => {
  await driver.openSession(dataServers[0].url, cluster.token, "graph");
  await waitForElement("#summary", "Revision");
  process.kill(Number(cluster.servers.find(({ url }) => url === cluster.url)?.pid), "SIGKILL");
  await waitForElement("#summary", "No leader · 1 of 4");
  assert.doesNotMatch(await page.innerText("#alerts"), /Try the console/);
  await page.reload();
  await waitForElement("#summary", "No leader");
  assert.doesNotMatch(await page.innerText("#pipelines"), /0/);
  await page.click("nav >> text=History");
  await waitForElement("#change", "The history has not been loaded");
});
