// Drives the console over HTTPS while the network is partitioned. The tests run in order and share a cluster.

import assert from "node:assert/strict";
import { after, afterEach, test } from "node:test";
import { startBrowser } from "./console-driver.js";
import { startTlsCluster } from "./tls-cluster.js";

const cluster = await startTlsCluster();
after(() => cluster.stop());
const driver = await startBrowser(Object.values(cluster.urls), cluster.browserOptions);
after(() => driver.close());
afterEach(() => assert.deepEqual(driver.violations.splice(0), []));
const { page, waitForElement } = driver;
const { leader } = await cluster.callApi("a", "/v1/cluster");
const follower = leader === "a" ? "b" : "a";

test("signs in over HTTPS, and creates the first pipeline", async () => {
  const response = await page.goto(cluster.urls[follower]);
  assert.match((await response?.securityDetails())?.protocol ?? "", /^TLS/);
  await driver.signIn(cluster.token);
  await waitForElement("#summary", "3 of 3 servers up");
  await driver.planEdit(/ {6}output:.*/s, "", "#new-pipeline");
  await driver.applyPlan();
  await waitForElement("#change", "Revision 1");
});

test("commits an Apply once when the leader is cut off during it", async () => {
  await page.click("nav >> text=Graph");
  await driver.planEdit('value: "double"', "$&\n          unit: string?");
  await waitForElement("#review .added", "unit");
  cluster.isolateServer(leader);
  await driver.applyPlan();
  // An election that outlasts the call leaves its outcome unknown, and the panel offers the same request again.
  const outcome = page.locator("#change:visible:has-text('Revision 2'), .apply-notice.warning").first();
  while ((await outcome.innerText()).includes("Apply again")) {
    // A poll may find the commit first, and close the panel.
    await page.evaluate(() => document.getElementById("apply")?.click());
  }
  await waitForElement("#summary", "Revision 2 · 2 of 3 servers up");
  assert.equal((await cluster.callApi(follower, "/v1/changes")).changes.length, 2);
});

test("shows a cut-off server's view as such, and recovers when the network heals", async () => {
  await page.goto(cluster.urls[leader]);
  await driver.signIn(cluster.token);
  await waitForElement("#summary", "No leader · 1 of 3 servers reachable");
  await waitForElement("#alerts .error", "Start all of controlServers");
  assert.ok(await page.isDisabled("#new-pipeline"));
  await page.click("nav >> text=Servers");
  await waitForElement("#servers tr", new RegExp(`^${follower}.*unreachable`));
  await driver.saveScreenshot("partition");
  cluster.isolateServer("");
  await waitForElement("#summary", "Revision 2 · 3 of 3 servers up");
});
