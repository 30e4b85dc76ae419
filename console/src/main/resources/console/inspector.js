import { fetchJson } from "./api.js";
import { createBacklog, runBacklogCommand } from "./backlog-view.js";
import { Chart, CHARTS } from "./chart.js";
import { createLatestDeadLetter } from "./dead-letters-view.js";
import {
  addCommandListener,
  createCommandButton,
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
import { loadNodeHistory } from "./node-history.js";
import { createTabLinks } from "./node-page.js";
import { createLiveRecords } from "./records-view.js";
import { requestReplay } from "./replay-dialog.js";
import { createHistoryUrl, createNodeUrl, readRoute } from "./routes.js";
import { SectionLoader } from "./section-loader.js";
import { createServerBadges } from "./servers-page.js";

const CHART_RANGE_SECONDS = 1800;
const CHART_HEIGHT_PIXELS = 150;
const RECORD_COUNT = 3;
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
  #sections;
  /** @type {Chart | undefined} */
  #chart;
  #nodeId = "";

  /** @param {ClusterState} state @param {() => void} requestRender */
  constructor(state, requestRender) {
    this.#state = state;
    this.#sections = new SectionLoader(requestRender);
    addCommandListener("inspector", (command) =>
      command === "Replay"
        ? requestReplay([this.#nodeId], this.#sections.getValue("changes")?.changes[0]?.revision)
        : runBacklogCommand(command, this.#sections.getValue("backlog")),
    );
  }

  /** @param {string} nodeId */
  render(nodeId) {
    const state = this.#state;
    const node = state.graph.get(nodeId);
    const sample = state.getSamples(nodeId).at(-1);
    getElement("inspector").hidden = !node || !sample;
    if (nodeId !== this.#nodeId) {
      this.#nodeId = nodeId;
      getElement("inspector").scrollTop = 0;
    }
    if (!node || !sample) {
      return;
    }
    const { series, changes, error } = loadNodeHistory(
      this.#sections,
      nodeId,
      CHART_RANGE_SECONDS,
      state.status.revision,
    );
    const { status, rates } = sample;
    const health = state.problems.get(nodeId);
    const isRepairable = state.status.nodes.some(
      ({ id, kind }) => id === nodeId && ["emitter", "junction"].includes(kind),
    );
    patchChildren(getElement("inspector-summary"), [
      createElement(
        "div.row",
        createElement("h2", nodeId),
        createLink("", `#/graph/${readRoute().subject}`, false, "Close"),
      ),
      createElement("p.muted", node.definition.description ?? status.kind),
      health && createElement(`p.notice.${health.severity}`, health.detail),
      createLastChange(changes[0], node.pipeline),
      createElement("div.commands", ...createTabLinks(state, nodeId)),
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
    ]);
    this.#chart ??= new Chart(getElement("inspector-chart"), CHARTS.rate, CHART_HEIGHT_PIXELS);
    this.#chart.drawSeries(nodeId, series, changes);
    const mayReadRecords = state.mayReadRecords(node.pipeline);
    patchChildren(getElement("inspector-details"), [
      error && createElement("p.muted", error),
      ...(mayReadRecords && (status.deadLetterCount ?? status.failureCount)
        ? createLatestDeadLetter(this.#sections, status)
        : []),
      ...(mayReadRecords && isRepairable ? this.#createBacklog(node, sample) : []),
      status.kind === "emitter" &&
        !status.removed &&
        state.mayEdit(node.pipeline) &&
        state.isCurrent() &&
        createElement("div.commands", createCommandButton("Replay", "Replay…")),
      createElement("h3", "Definition"),
      status.removed
        ? createElement("p.muted", "The node is removed, and is shown until its backlog is finished.")
        : createCodeBlock(formatDefinition(node.definition)),
      ...(mayReadRecords && !status.removed
        ? [
            createElement("h3", "Latest outputs"),
            ...createLiveRecords(this.#sections, nodeId, sample, RECORD_COUNT, ""),
          ]
        : []),
      createElement("h3", "Placement"),
      createTable(
        ["Primary", "Replicas"],
        status.instances
          .slice(0, MAX_INSTANCE_COUNT)
          .map(({ primary, replicas }) => [
            createServerBadges(state.status, [primary]),
            createServerBadges(state.status, replicas),
          ]),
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

  /** @param {GraphNode} node @param {{status: NodeStatus}} sample the poll that the backlog belongs to */
  #createBacklog({ id, pipeline }, sample) {
    const state = this.#state;
    const { value, error } = this.#sections.loadSection("backlog", id, sample, () =>
      fetchJson(`/v1/nodes/${id}/backlog`),
    );
    return value
      ? createBacklog(value, sample.status, state.mayEdit(pipeline) && state.isCurrent())
      : [createElement("p.muted", error)];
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

/** @param {NodeChange | undefined} change @param {string} pipeline */
function createLastChange(change, pipeline) {
  return createElement(
    "p.muted",
    change &&
      createLink(
        "",
        createHistoryUrl(String(change.revision), { pipeline }),
        false,
        `Last change${change.isEdit ? "" : ", upstream"}: #${change.revision} ${change.message}`,
      ),
    change && ` by ${change.author}, ${formatTime(change.committedAt)}`,
  );
}
