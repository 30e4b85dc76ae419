import { fetchExactJson, fetchJson, getErrorMessage } from "./api.js";
import { createBacklog, runBacklogCommand } from "./backlog-view.js";
import {
  applyStyle,
  createCodeBlock,
  createElement,
  createLink,
  createOverflowNote,
  createStatistics,
  createTable,
  getElement,
  patchChildren,
} from "./dom.js";
import {
  formatCount,
  formatDefinition,
  formatDuration,
  formatNumber,
  formatRate,
  formatSize,
  formatTime,
} from "./format.js";
import { getInputIds } from "./graph-model.js";
import { compareHealth } from "./health.js";
import { createHistoryUrl, createNodeUrl, readRoute } from "./routes.js";

const MAX_DEAD_LETTER_COUNT = 5;
const MAX_INSTANCE_COUNT = 32;
const MAX_NEIGHBOUR_COUNT = 500;

/** @typedef {import("./cluster-state.js").ClusterState} ClusterState */

/** @param {ClusterState} state @param {string} nodeId @param {boolean} isCurrent */
export function createNodeItem(state, nodeId, isCurrent) {
  const { input, health } = state.summarizeNodes([nodeId]);
  return createLink(
    ".item.row",
    createNodeUrl(nodeId),
    isCurrent,
    createElement(`i.dot.${health.severity}`),
    createElement("span.truncate", nodeId),
    createElement("span.muted", health.label || formatRate(input)),
  );
}

/** The panel with the details of the selected node. */
export class Inspector {
  #state;
  #requestRender;
  /** The latest request of each section. @type {Map<string, {nodeId: string, version: unknown, isPending: boolean, value?: any, error?: string}>} */
  #requests = new Map();

  /** @param {ClusterState} state @param {() => void} requestRender */
  constructor(state, requestRender) {
    this.#state = state;
    this.#requestRender = requestRender;
    getElement("inspector").addEventListener("click", ({ target }) => {
      const { command } = /** @type {HTMLElement} */ (target).dataset;
      if (command) {
        runBacklogCommand(command, this.#requests.get("backlog")?.value);
      }
    });
  }

  /** @param {string} nodeId */
  render(nodeId) {
    const state = this.#state;
    const node = state.graph.get(nodeId);
    const sample = state.getSamples(nodeId).at(-1);
    getElement("inspector").hidden = !node || !sample;
    if (!node || !sample) {
      return;
    }
    const { status, rates } = sample;
    const health = state.problems.get(nodeId);
    const isRepairable = state.status.nodes.some(
      ({ id, kind }) => id === nodeId && ["emitter", "junction"].includes(kind),
    );
    patchChildren(getElement("inspector"), [
      createElement(
        "div.row",
        createElement("h2", nodeId),
        createLink("", `#/graph/${readRoute().subject}`, false, "Close"),
      ),
      createElement("p.muted", node.definition.description ?? status.kind),
      health && createElement(`p.notice.${health.severity}`, health.detail),
      this.#createLastChange(nodeId),
      createStatistics({
        Input: formatRate(rates.input),
        Output: formatRate(rates.output),
        "Input backlog":
          formatNumber(status.backlogRecords) +
          (status.backlogRecords > 0 ? ` · ${formatDuration(status.backlogAgeSeconds * 1000)}` : ""),
        "Dead letters":
          status.deadLetterCount === undefined ? "unknown" : formatNumber(status.deadLetterCount),
      }),
      status.reorderedCount > 0 &&
        createElement(
          "p.muted",
          `It has released ${formatCount(status.reorderedCount, "record")} out of order.`,
        ),
      status.duplicateCount > 0 &&
        createElement("p.muted", `It has dropped ${formatCount(status.duplicateCount, "repetition")}.`),
      status.retention && createElement("p.muted", describeRetention(status.retention)),
      createRateChart(state.getSamples(nodeId).map((earlier) => earlier.rates)),
      createElement("p.muted", "Input (grey) and output (green) per poll"),
      ...(isRepairable ? this.#createBacklog(node, sample) : []),
      createElement("h3", "Definition"),
      status.removed
        ? createElement("p.muted", "The node is removed, and is shown until its backlog is finished.")
        : createCodeBlock(formatDefinition(node.definition)),
      ...((status.deadLetterCount ?? status.failureCount) ? this.#createDeadLetters(status) : []),
      createElement("h3", "Placement"),
      createTable(
        ["Primary", "Replicas"],
        status.instances
          .slice(0, MAX_INSTANCE_COUNT)
          .map(({ primary, replicas }) => [primary, replicas.join(", ")]),
      ),
      createOverflowNote(status.instances.length, MAX_INSTANCE_COUNT),
      ...this.#createNeighbours("Inputs", getInputIds(node)),
      ...this.#createNeighbours("Consumers", node.consumerIds),
    ]);
  }

  /** @param {string} title @param {string[]} nodeIds */
  #createNeighbours(title, nodeIds) {
    const getHealth = (/** @type {string} */ id) => this.#state.summarizeNodes([id]).health;
    return [
      nodeIds.length > 0 && createElement("h3", `${title} (${nodeIds.length})`),
      ...nodeIds
        .toSorted((a, b) => compareHealth(getHealth(a), getHealth(b)))
        .slice(0, MAX_NEIGHBOUR_COUNT)
        .map((id) => createNodeItem(this.#state, id, false)),
      createOverflowNote(nodeIds.length, MAX_NEIGHBOUR_COUNT),
    ];
  }

  /** @param {string} nodeId */
  #createLastChange(nodeId) {
    const { value } = this.#loadSection("change", nodeId, this.#state.status.revision, () =>
      fetchJson(`/v1/changes?node=${nodeId}&limit=1`),
    );
    /** @type {Change | undefined} */
    const change = value?.changes[0];
    return createElement(
      "p.muted",
      change &&
        createLink(
          "",
          createHistoryUrl(String(change.revision), { node: nodeId }),
          false,
          `Last change: #${change.revision} ${change.message}`,
        ),
      change && ` by ${change.author}, ${formatTime(change.committedAt)}`,
    );
  }

  /** @param {GraphNode} node @param {{status: NodeStatus}} sample the poll that the backlog belongs to */
  #createBacklog({ id, pipeline }, sample) {
    const state = this.#state;
    if (state.identity?.role !== "viewer" && !state.mayEdit(pipeline)) {
      return [];
    }
    const { value, error } = this.#loadSection("backlog", id, sample, () =>
      fetchJson(`/v1/nodes/${id}/backlog`),
    );
    return value
      ? createBacklog(value, sample.status, state.mayEdit(pipeline) && state.isCurrent())
      : [createElement("p.muted", error)];
  }

  /** @param {NodeStatus} status */
  #createDeadLetters({ id, deadLetterCount }) {
    const { value, error } = this.#loadSection("dead letters", id, deadLetterCount, () =>
      fetchExactJson(`/v1/dead-letters?node=${id}`),
    );
    /** @type {DeadLetter[]} */
    const records = value?.records.slice(0, MAX_DEAD_LETTER_COUNT) ?? [];
    return [
      createElement("h3", "Oldest dead letters"),
      error !== undefined && createElement("p.muted", error),
      ...records.map((record) =>
        createCodeBlock([`${record.id}: ${record.error}`, JSON.stringify(record.data)]),
      ),
    ];
  }

  /**
   * Returns a section's latest response for a node, and requests it again if `version` has changed.
   * @param {string} section @param {string} nodeId @param {unknown} version @param {() => Promise<unknown>} load
   */
  #loadSection(section, nodeId, version, load) {
    const latest = this.#requests.get(section);
    const isSameNode = latest?.nodeId === nodeId;
    if (isSameNode && (latest.isPending || latest.version === version)) {
      return latest;
    }
    const request = {
      nodeId,
      version,
      isPending: true,
      value: isSameNode ? latest.value : undefined,
      error: isSameNode ? latest.error : undefined,
    };
    this.#requests.set(section, request);
    load()
      .then(
        (value) => ({ value, error: undefined }),
        (error) => ({ value: undefined, error: getErrorMessage(error) }),
      )
      .then((result) => {
        Object.assign(request, result, { isPending: false });
        this.#requestRender();
      });
    return request;
  }
}

/** @param {NonNullable<NodeStatus["retention"]>} retention */
function describeRetention({ seconds, reachSeconds, complete, sizeBytes, backfillingServers }) {
  return [
    `Retention: ${seconds === undefined ? "free disk space" : formatDuration(seconds * 1000)}.`,
    `A replay reaches back ${formatDuration(reachSeconds * 1000)}${complete ? ", to the first record" : ""}.`,
    `Delivered records use ${formatSize(sizeBytes)} per copy.`,
    ...(backfillingServers.length > 0 ? [`They are being copied to ${backfillingServers.join(", ")}.`] : []),
  ].join(" ");
}

/** @param {Rates[]} history */
function createRateChart(history) {
  const maxRate = Math.max(1, ...history.flatMap(({ input, output }) => [input, output]));
  const createBar = (/** @type {number} */ rate) =>
    applyStyle(createElement("i"), { height: `${(100 * rate) / maxRate}%` });
  return createElement(
    "div.chart",
    ...history.map(({ input, output }) => createElement("div", createBar(input), createBar(output))),
  );
}
