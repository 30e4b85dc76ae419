// Finds, reverts and repairs a bad change from the console alone, after further records have been accepted.
// PENSTOCK_HISTORY_BYTES is the size of their `payload` fields, a lower bound of their uncompressed size in the logs.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import { buffer } from "node:stream/consumers";
import { after, afterEach, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { startBrowser } from "./console-driver.js";
import { startCluster } from "./local-cluster.js";

const HISTORY_BYTES = Number(process.env.PENSTOCK_HISTORY_BYTES ?? 20e6);
const PAYLOAD_BYTES = 400;
const BATCH_SIZE = 1000;
const BAD_BATCH_COUNT = Math.ceil(HISTORY_BYTES / PAYLOAD_BYTES / BATCH_SIZE);
/** The history takes at least 10 s, which is one step of the charts. */
const BATCHES_PER_SECOND = Math.min(200, BAD_BATCH_COUNT / 10);
const SENDER_COUNT = 8;
/** Each `n` has ten digits, so that a request body can be reused. */
const FIRST_NUMBER = 1e9;
const TIMEOUT_MILLISECONDS = 60_000 + HISTORY_BYTES / 20e3;
const EMITTER_NAMES = ["archive", "billing"];

/** Stores a hash of the `_id` of each reading that one emitter has delivered. */
class ReceivedReadings {
  /** By `n`, or 0. Leaves room for two minutes of readings before and after the history. */
  idHashes = new Int32Array((BAD_BATCH_COUNT + Math.ceil(240 * BATCHES_PER_SECOND)) * BATCH_SIZE);
  distinctCount = 0;
  secondIdCount = 0;

  /** @param {Buffer} body */
  addLines(body) {
    for (const [, id, number] of body.toString("latin1").matchAll(/"_id":"([^"]+)"[^\n]*?"n":(\d+)/g)) {
      let hash = 1;
      for (let offset = 0; offset < id.length; offset++) {
        hash = (Math.imul(hash, 31) + id.charCodeAt(offset)) | 0;
      }
      const index = Number(number) - FIRST_NUMBER;
      if (this.idHashes[index] === 0) {
        this.idHashes[index] = hash || 1;
        this.distinctCount++;
      } else if (this.idHashes[index] !== (hash || 1)) {
        this.secondIdCount++;
      }
    }
  }
}

const readingsByName = Object.fromEntries(EMITTER_NAMES.map((name) => [name, new ReceivedReadings()]));
const sink = createServer(async (request, response) => {
  readingsByName[String(request.url).slice(1)].addLines(await buffer(request).catch(() => Buffer.alloc(0)));
  response.end();
}).listen(0, "127.0.0.1");
await once(sink, "listening");
after(() => sink.close().closeAllConnections());
const cluster = await startCluster();
after(() => cluster.stop());
const driver = await startBrowser([cluster.url]);
after(() => driver.close());
const { page, waitForElement, saveScreenshot } = driver;

afterEach((context) => driver.recoverFromFailure(context, cluster.readLogs));

/** @param {string} filter */
function createFilter(filter) {
  return { kind: "junction", inputs: ["meters"], steps: [{ filter }, { drop: ["payload"] }] };
}

/** @param {string} name @param {string} input */
function createEmitter(name, input) {
  const { port } = /** @type {import("node:net").AddressInfo} */ (sink.address());
  return {
    kind: "emitter",
    inputs: [input],
    sink: { type: "http", url: `http://127.0.0.1:${port}/${name}` },
  };
}

/** Returns a request body in which all lines have one length. A quarter of each payload is random. */
function createBody() {
  const lines = Array.from({ length: BATCH_SIZE }, () => {
    const meter = `m${String(Math.floor(40_000 ** Math.random())).padStart(5, "0")}`;
    const payload = randomBytes(PAYLOAD_BYTES / 8)
      .toString("hex")
      .padEnd(PAYLOAD_BYTES, "0");
    return `${JSON.stringify({ n: FIRST_NUMBER, meter, payload })}\n`;
  });
  return Buffer.from(lines.join(""));
}

const dataUrls = cluster.servers.filter(({ roles }) => roles.includes("data")).map(({ url }) => url);
const bodies = Array.from({ length: SENDER_COUNT }, createBody);
let batchCount = 0;

/** @param {number} senderIndex @param {number} batchIndex */
async function sendBatch(senderIndex, batchIndex) {
  const body = bodies[senderIndex];
  for (let row = 0; row < BATCH_SIZE; row++) {
    const offset = (row * body.length) / BATCH_SIZE + '{"n":'.length;
    body.write(String(FIRST_NUMBER + batchIndex * BATCH_SIZE + row), offset, "latin1");
  }
  for (;;) {
    const response = await fetch(
      `${dataUrls[senderIndex % dataUrls.length]}/v1/ingestors/site.meters/records`,
      {
        method: "POST",
        headers: {
          Authorization: `Bearer ${cluster.token}`,
          "Content-Type": "application/x-ndjson",
          "Penstock-Producer-Id": `sender${senderIndex}`,
          "Penstock-Sequence": String(batchIndex),
        },
        body,
      },
    );
    const content = await response.text();
    if (response.ok) {
      return;
    }
    assert.ok([429, 503].includes(response.status), `status=${response.status}, body=${content}`);
    await setTimeout(100);
  }
}

/** Sends `count` batches at `BATCHES_PER_SECOND`. @param {number} count */
async function sendBatches(count) {
  const [firstIndex, startMilliseconds] = [batchCount, performance.now()];
  await Promise.all(
    bodies.map(async (_, senderIndex) => {
      while (batchCount < firstIndex + count) {
        const index = batchCount++;
        const dueMilliseconds = startMilliseconds + ((index - firstIndex + 1) * 1000) / BATCHES_PER_SECOND;
        await setTimeout(Math.max(0, dueMilliseconds - performance.now()));
        await sendBatch(senderIndex, index);
      }
    }),
  );
}

/** @param {() => boolean | Promise<boolean>} condition @param {() => string} describeState */
async function waitUntil(condition, describeState) {
  for (const deadline = Date.now() + TIMEOUT_MILLISECONDS; !(await condition()); await setTimeout(200)) {
    assert.ok(Date.now() < deadline, describeState());
  }
}

test(`repairs a bad change that lies ${HISTORY_BYTES} bytes back in the logs`, async (context) => {
  await cluster.putNodes("Add the site", {
    "site.meters": {
      kind: "ingestor",
      key: "meter",
      partitions: 3,
      retention: "48h",
      schema: { n: "int", meter: "string", payload: "string" },
    },
    "site.clean": createFilter("n >= 0"),
    "site.unique": {
      kind: "junction",
      inputs: ["clean"],
      steps: [{ deduplicate: { fields: ["meter", "n"], within: "5s" } }],
    },
    "site.archive": createEmitter("archive", "clean"),
    "site.billing": createEmitter("billing", "unique"),
  });
  // The comparison of rates needs a whole step before the change.
  const metricsPath = "/v1/nodes/site.billing/metrics";
  while (!JSON.parse(await cluster.callApi(metricsPath)).outputRecordsPerSecond.at(-2)) {
    await sendBatches(Math.ceil(BATCHES_PER_SECOND));
  }
  await cluster.putNodes("Tune the filter", { "site.clean": createFilter("n % 20 == 0") });
  await sendBatches(BAD_BATCH_COUNT);
  const { retention } = JSON.parse(await cluster.callApi("/v1/nodes/site.meters"));
  context.diagnostic(`sentCount=${batchCount * BATCH_SIZE}, retention=${JSON.stringify(retention)}`);
  assert.ok(readingsByName.billing.distinctCount < (batchCount - 0.9 * BAD_BATCH_COUNT) * BATCH_SIZE);

  await driver.openSession(cluster.url, cluster.token, "graph/site/site.billing");
  await page.click("#inspector >> text=Charts");
  await page.click("text=15m");
  const row = page.locator("#node-content tr", { hasText: /% lower/ });
  const revision = /#(\d+)/.exec(await row.innerText())?.[1];
  await saveScreenshot("deep-history-charts");
  await page.locator(`#node-charts .marker[title^="#${revision} "]`).first().click();
  await page.click("text=Revert…");
  await driver.applyPlan();
  await waitForElement(".replay-offer", `undoes revision ${revision} `);
  await sendBatches(1);
  await page.click("text=Replay to all 2 emitters…");
  await page.click("#confirm");
  await waitForElement("dialog", "Records to read");
  await saveScreenshot("deep-history-plan");
  const startMilliseconds = performance.now();
  await page.click("#confirm");
  await waitUntil(
    async () => (await page.locator(".replay .badge", { hasText: /done|failed/ }).count()) === 2,
    () => "The replays have not ended",
  );
  context.diagnostic(`replaySeconds=${(performance.now() - startMilliseconds) / 1000}`);
  await saveScreenshot("deep-history-replays");

  assert.equal(await page.locator(".replay .badge", { hasText: "done" }).count(), 2);
  for (const [name, readings] of Object.entries(readingsByName)) {
    await waitUntil(
      () => readings.distinctCount === batchCount * BATCH_SIZE,
      () => `${name} has distinctCount=${readings.distinctCount} of ${batchCount * BATCH_SIZE}`,
    );
    assert.equal(readings.secondIdCount, 0);
    context.diagnostic(`${name}: distinctCount=${readings.distinctCount}`);
  }
  assert.deepEqual(driver.violations, []);
});
