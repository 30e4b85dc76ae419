import { ApiError, fetchExactJson, fetchJson } from "./api.js";
import { createGraph } from "./graph-model.js";
import { assessNode, compareHealth, HEALTHY } from "./health.js";

/** Rates are averaged over this many polls, so that a source that sends in bursts does not appear idle. */
const RATE_SAMPLE_COUNT = 2;
/** A younger backlog consists of records in flight, and is left out of summaries. */
const MIN_BACKLOG_AGE_SECONDS = 2;
/** A poll takes about 2 s, and an election 3 s more. */
export const MAX_AGE_MILLISECONDS = 5000;

/** @typedef {{time: number, status: NodeStatus, rates: Rates}} Sample */

/** The graph and the recent status of its nodes, as of the last poll. */
export class ClusterState {
  /** @type {StatusDocument} */
  status = {
    leader: "",
    revision: -1,
    servers: [],
    unreachableServers: [],
    nodes: [],
    featureLevel: 0,
    pipelines: [],
    shards: [],
  };
  /** @type {Map<string, GraphNode>} */
  graph = new Map();
  /** @type {Map<string, string[]>} */
  nodeIdsByPipeline = new Map();
  /** The nodes with a warning or an error, most severe first. @type {Map<string, Health>} */
  problems = new Map();
  /** @type {Map<string, Sample[]>} */
  #samplesByNodeId = new Map();
  /** @type {[string, Definition][]} */
  #definitions = [];

  /** The signed-in token, and the server that answers. @type {Identity | undefined} */
  identity;
  /** The servers as the answering one sees them while it reaches no leader. @type {ServerStatus[] | undefined} */
  leaderlessServers;
  /** When the last poll succeeded, by `performance.now`. */
  #refreshTime = -Infinity;
  #hasFailed = false;

  async refresh() {
    try {
      this.identity ??= await fetchJson("/v1/identity");
      await this.#loadStatus();
      this.#refreshTime = performance.now();
      this.#hasFailed = false;
      this.leaderlessServers = undefined;
    } catch (error) {
      this.#hasFailed = true;
      this.leaderlessServers = error instanceof ApiError ? error.servers : undefined;
      throw error;
    }
  }

  /** Returns the age of the figures, which is infinite before the first poll. */
  getAgeMilliseconds() {
    return performance.now() - this.#refreshTime;
  }

  /** Returns whether any poll has succeeded. */
  isLoaded() {
    return Number.isFinite(this.#refreshTime);
  }

  isCurrent() {
    return !this.#hasFailed && this.getAgeMilliseconds() < MAX_AGE_MILLISECONDS;
  }

  /** Returns whether the token may change `pipeline`, or every pipeline if none is given. @param {string} [pipeline] */
  mayEdit(pipeline) {
    const { role, scopes } = this.identity ?? { role: "", scopes: [] };
    return (
      ["operator", "admin"].includes(role) &&
      (scopes.length === 0 || scopes.some((scope) => scope === pipeline))
    );
  }

  /** Returns whether the token may read the records and backlogs of `pipeline`. @param {string} pipeline */
  mayReadRecords(pipeline) {
    return this.identity?.role === "viewer" || this.mayEdit(pipeline);
  }

  mayCreatePipeline() {
    return this.mayEdit() || (this.identity?.scopes ?? []).some((name) => !this.nodeIdsByPipeline.has(name));
  }

  async #loadStatus() {
    /** @type {StatusDocument} */
    const status = await fetchJson("/v1/status");
    const time = performance.now();
    if (status.revision !== this.status.revision) {
      /** @type {GraphDocument} */
      const { pipelines } = await fetchExactJson("/v1/graph");
      this.#definitions = Object.entries(pipelines).flatMap(([pipeline, { nodes }]) =>
        Object.entries(nodes).map(
          ([name, definition]) => /** @type {[string, Definition]} */ ([`${pipeline}.${name}`, definition]),
        ),
      );
    }
    this.status = status;
    // A removed node is shown until its backlog is finished, as a part of its replacement if it has one.
    /** @type {Map<string, NodeStatus>} */
    const nodes = new Map();
    for (const node of status.nodes.toSorted((a, b) => Number(a.removed) - Number(b.removed))) {
      const replacement = nodes.get(node.id);
      nodes.set(node.id, replacement ? mergeRemovedNode(replacement, node) : node);
    }
    const removedNodes = [...nodes.values()].filter((node) => node.removed);
    this.graph = createGraph(
      new Map([
        ...removedNodes.map(({ id, kind }) => /** @type {const} */ ([id, { kind }])),
        ...this.#definitions,
      ]),
    );
    this.nodeIdsByPipeline = new Map();
    for (const { id, pipeline } of this.graph.values()) {
      this.nodeIdsByPipeline.get(pipeline)?.push(id) ?? this.nodeIdsByPipeline.set(pipeline, [id]);
    }
    this.#samplesByNodeId = new Map(
      [...nodes].map(([id, node]) => [id, appendSample(this.getSamples(id), node, time)]),
    );
    this.problems = new Map(
      [...nodes]
        .map(
          ([id, node]) =>
            /** @type {const} */ ([id, assessNode(node, this.problems.get(id), status.revision)]),
        )
        .filter(([, health]) => health !== HEALTHY)
        .sort((a, b) => compareHealth(a[1], b[1])),
    );
  }

  /** Returns the node's samples, oldest first. @param {string} nodeId */
  getSamples(nodeId) {
    return this.#samplesByNodeId.get(nodeId) ?? [];
  }

  /** Returns the totals of `nodeIds` and their worst health. @param {string[]} nodeIds */
  summarizeNodes(nodeIds) {
    const summary = { input: 0, output: 0, backlogRecords: 0, deadLetterCount: 0, health: HEALTHY };
    for (const id of nodeIds) {
      const sample = this.getSamples(id).at(-1);
      summary.input += sample?.rates.input ?? 0;
      summary.output += sample?.rates.output ?? 0;
      summary.backlogRecords +=
        sample && sample.status.backlogAgeSeconds >= MIN_BACKLOG_AGE_SECONDS
          ? sample.status.backlogRecords
          : 0;
      summary.deadLetterCount += sample?.status.deadLetterCount ?? 0;
      const health = this.problems.get(id) ?? HEALTHY;
      summary.health = compareHealth(health, summary.health) < 0 ? health : summary.health;
    }
    return summary;
  }

  /** Returns the rate into the nodes that read no other one of `nodeIds`. @param {string[]} nodeIds */
  getEntryRate(nodeIds) {
    const ids = new Set(nodeIds);
    return this.summarizeNodes(
      nodeIds.filter((id) => !this.graph.get(id)?.inputs.some((input) => ids.has(input.id))),
    ).input;
  }
}

/** Returns `node` with the backlog and the problem of a removed node that has its id. @param {NodeStatus} node @param {NodeStatus} removed @returns {NodeStatus} */
function mergeRemovedNode(node, removed) {
  const problem = removed.problem && {
    ...removed.problem,
    detail: `A removed ${removed.kind} with this id has not finished its backlog. ${removed.problem.detail}`,
  };
  return {
    ...node,
    backlogRecords: node.backlogRecords + removed.backlogRecords,
    backlogAgeSeconds: Math.max(node.backlogAgeSeconds, removed.backlogAgeSeconds),
    error: node.error ?? removed.error,
    problem: problem && compareHealth(problem, node.problem ?? HEALTHY) < 0 ? problem : node.problem,
  };
}

/** @param {Sample[]} samples @param {NodeStatus} status @param {number} time @returns {Sample[]} */
function appendSample(samples, status, time) {
  const earlier = samples.at(-RATE_SAMPLE_COUNT) ?? samples.at(0);
  let rates = { input: status.inputRecordsPerSecond, output: status.outputRecordsPerSecond };
  // Counters restart with a failover, and are partial while a server does not answer.
  if (earlier?.status.backlogComplete && earlier.status.inputRecords <= status.inputRecords) {
    const seconds = (time - earlier.time) / 1000;
    rates = {
      input: (status.inputRecords - earlier.status.inputRecords) / seconds,
      output: Math.max(0, status.outputRecords - earlier.status.outputRecords) / seconds,
    };
  }
  return [...samples.slice(1 - RATE_SAMPLE_COUNT), { time, status, rates }];
}
