import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { ExactNumber } from "../src/main/resources/console/api.js";
import { formatDefinition } from "../src/main/resources/console/format.js";
import { createGraph, selectSubgraph } from "../src/main/resources/console/graph-model.js";
import { assessNode } from "../src/main/resources/console/health.js";
import { findProperties } from "../src/main/resources/console/schema-completion.js";

/** @param {Record<string, string[]>} inputsById @param {string[]} pinnedIds */
function selectEdges(inputsById, pinnedIds) {
  const graph = createGraph(
    Object.entries(inputsById).map(([id, inputs]) => [id, { kind: "relay", inputs }]),
  );
  return selectSubgraph(graph, new Set(["p"]), pinnedIds)
    .edges.map(({ source, target }) => `${source} > ${target}`)
    .sort();
}

test("groups a fan-out with its descendants, and keeps the path to a pinned node", () => {
  /** @type {Record<string, string[]>} */
  const inputsById = { "p.hub": [] };
  for (let i = 0; i < 400; i++) {
    inputsById[`p.filter${i}`] = ["hub"];
    inputsById[`p.sink${i}`] = [`filter${i}`];
  }
  assert.deepEqual(selectEdges(inputsById, ["p.sink7"]), [
    "p.filter7 > p.sink7",
    "p.hub > p.filter7",
    "p.hub > p.hub/consumers",
  ]);
});

test("groups a fan-in from other pipelines", () => {
  const ids = Array.from({ length: 350 }, (_, i) => `site${i}.input`);
  assert.deepEqual(selectEdges({ ...Object.fromEntries(ids.map((id) => [id, []])), "p.merge": ids }, []), [
    "p.merge/inputs > p.merge",
  ]);
});

test("keeps the alarm of a silent junction through a failover, until an output or a change", () => {
  const problem = { severity: "error", label: "no output", detail: "" };
  const createStatus = (/** @type {number} */ generation, /** @type {object} */ properties = {}) =>
    /** @type {NodeStatus} */ ({ instances: [{ generation }], outputRecords: 0, ...properties });
  const alarm = assessNode(createStatus(1, { problem }), undefined, 7);
  assert.equal(assessNode(createStatus(2), alarm, 7).severity, "error");
  assert.equal(assessNode(createStatus(2, { outputRecords: 1 }), alarm, 7).severity, "ok");
  assert.equal(assessNode(createStatus(2), alarm, 8).severity, "ok");
  assert.equal(assessNode(createStatus(1), alarm, 7).severity, "ok");
});

test("formats different values differently", () => {
  const values = [0, new ExactNumber("0.0"), "0", null, "null", "", " ", ["a", "b"], ["a, b"], "[a, b]"];
  assert.equal(new Set(values.map((value) => formatDefinition({ value }).join())).size, values.length);
});

test("finds the properties that the graph's schema allows on a line", () => {
  const schema = JSON.parse(readFileSync(new URL("../../docs/graph.schema.json", import.meta.url), "utf8"));
  const lines = `pipelines:
  p:
    nodes:
      clean:
        steps:
          - filter: "true"
          - window:
              si
          - f
        kind: "junction"
      out:
        kind: emitter
        form
        sink:
          u
          type: http`.split("\n");
  const findNames = (/** @type {string} */ text) =>
    findProperties(
      schema,
      lines,
      lines.findIndex((line) => line.trim() === text),
    ).flatMap(({ name, isSet }) => (isSet ? [] : [name]));
  assert.ok(findNames("si").includes("size"));
  assert.ok(findNames("- f").includes("filter"));
  assert.deepEqual(
    ["format", "steps", "sink"].map((name) => findNames("form").includes(name)),
    [true, false, false],
  );
  assert.deepEqual(
    ["url", "topic"].map((name) => findNames("u").includes(name)),
    [true, false],
  );
});
