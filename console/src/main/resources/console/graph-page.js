import { Canvas } from "./canvas.js";
import {
  createElement,
  createLink,
  createOverflowNote,
  getControl,
  getElement,
  patchChildren,
} from "./dom.js";
import {
  BACKLOG_UNIT_NOTE,
  formatCount,
  formatNumber,
  formatPercent,
  formatRate,
  formatSize,
} from "./format.js";
import { applyDiff, selectSubgraph } from "./graph-model.js";
import { compareHealth } from "./health.js";
import { createNodeItem, Inspector } from "./inspector.js";
import { ALL_PIPELINES, createHistoryUrl, createNodeUrl, getPipeline, readRoute } from "./routes.js";

/** A whole graph with more nodes than this is shown as one tile per pipeline. */
const MAX_OVERVIEW_NODE_COUNT = 40;
const MAX_PLAN_PIPELINE_COUNT = 8;
const MAX_SEARCH_RESULT_COUNT = 100;

/** The pipeline list, the canvas and the inspector. */
export class GraphPage {
  #canvas = new Canvas(getElement("canvas"));
  #state;
  #editor;
  #inspector;

  /** @param {import("./cluster-state.js").ClusterState} state @param {import("./editor.js").Editor} editor */
  constructor(state, editor) {
    this.#state = state;
    this.#editor = editor;
    this.#inspector = new Inspector(state, () => this.render());
    getElement("search").addEventListener("input", () => this.render());
    getElement("fit").addEventListener("click", () => this.#canvas.fitGraph());
    getElement("edit").addEventListener("click", () =>
      editor.editPipelines(this.#getEditablePipelines(), readRoute().nodeId),
    );
    getElement("new-pipeline").addEventListener("click", () => editor.editPipelines([], ""));
  }

  render() {
    const { subject, nodeId } = readRoute();
    const pipeline = subject || ALL_PIPELINES;
    const plan = this.#editor.plan;
    const pipelines = plan ? selectPlanPipelines(plan) : this.#getShownPipelines();
    const showsTiles = pipelines.length === 0;
    const title = pipeline === ALL_PIPELINES ? "All pipelines" : pipeline;
    getElement("graph-title").textContent = plan
      ? `Scope: ${formatCount(plan.scope.pipelines.length, "pipeline")}`
      : title;
    const usage = plan ? undefined : this.#state.status.pipelines.find(({ name }) => name === pipeline);
    getElement("usage").textContent = usage ? formatUsage(usage) : "";
    getElement("legend").hidden = !plan;
    getElement("edit").hidden = this.#editor.isOpen || this.#getEditablePipelines().length === 0;
    getElement("new-pipeline").hidden = this.#editor.isOpen || !this.#state.mayCreatePipeline();
    getControl("edit").disabled = getControl("new-pipeline").disabled = !this.#state.isCurrent();
    getElement("pipeline-history").hidden = this.#editor.isOpen || pipeline === ALL_PIPELINES;
    getElement("pipeline-history").setAttribute("href", createHistoryUrl("", { pipeline }));
    this.#editor.render();
    getElement("canvas").hidden = getElement("fit").hidden = showsTiles;
    getElement("tiles").hidden = !showsTiles;
    this.#inspector.render(this.#editor.isOpen ? "" : nodeId);
    this.#renderLists(pipeline, nodeId, showsTiles);
    if (!showsTiles) {
      this.#renderCanvas(new Set(pipelines), pipeline, nodeId, plan);
    }
  }

  #getEditablePipelines() {
    return this.#getShownPipelines().filter((pipeline) => this.#state.mayEdit(pipeline));
  }

  #getShownPipelines() {
    const { subject } = readRoute();
    const { graph, nodeIdsByPipeline } = this.#state;
    if (nodeIdsByPipeline.has(subject)) {
      return [subject];
    }
    return graph.size > MAX_OVERVIEW_NODE_COUNT ? [] : [...nodeIdsByPipeline.keys()];
  }

  /** @param {string} currentPipeline @param {string} currentNodeId @param {boolean} showsTiles */
  #renderLists(currentPipeline, currentNodeId, showsTiles) {
    const state = this.#state;
    const query = getControl("search").value.trim().toLowerCase();
    const matchesQuery = (/** @type {string} */ name) => name.toLowerCase().includes(query);
    const pipelines = [...state.nodeIdsByPipeline]
      .filter(([name]) => matchesQuery(name))
      .map(([name, ids]) => ({
        name,
        ids,
        health: state.summarizeNodes(ids).health,
        rate: formatRate(state.getEntryRate(ids)),
      }))
      .sort(
        (a, b) => compareHealth(a.health, b.health) || a.name.localeCompare(b.name, "en", { numeric: true }),
      );
    const nodeIds = query ? [...state.graph.keys()].filter(matchesQuery) : [];
    patchChildren(getElement("pipelines"), [
      createLink(
        ".item.row",
        "#/graph",
        currentPipeline === ALL_PIPELINES,
        createElement("strong.truncate", "All pipelines"),
        createElement("span.muted", state.isLoaded() ? String(state.nodeIdsByPipeline.size) : "unknown"),
      ),
      ...pipelines.map(({ name, health, rate }) =>
        createLink(
          ".item.row",
          `#/graph/${name}`,
          name === currentPipeline,
          createElement(`i.dot.${health.severity}`),
          createElement("span.truncate", name),
          createElement("span.muted", rate),
        ),
      ),
      query !== "" && createElement("h3", formatCount(nodeIds.length, "node")),
      ...nodeIds
        .slice(0, MAX_SEARCH_RESULT_COUNT)
        .map((id) => createNodeItem(state, id, id === currentNodeId)),
      createOverflowNote(nodeIds.length, MAX_SEARCH_RESULT_COUNT),
    ]);
    patchChildren(getElement("tiles"), [
      state.graph.size === 0 &&
        state.isCurrent() &&
        createElement("p", "The graph is empty. Choose New pipeline, or run penstock apply."),
      ...(showsTiles ? pipelines : []).map(({ name, ids, health, rate }) =>
        createLink(
          `.tile.${health.severity}`,
          `#/graph/${name}`,
          false,
          createElement("div.row", createElement("strong.truncate", name), createElement("i.dot")),
          createElement("div.muted.truncate", `${rate} · ${health.label || formatCount(ids.length, "node")}`),
        ),
      ),
    ]);
  }

  /** @param {Set<string>} pipelines @param {string} routePipeline @param {string} selectedId @param {Change | undefined} plan */
  #renderCanvas(pipelines, routePipeline, selectedId, plan) {
    const state = this.#state;
    const graph = plan ? applyDiff(state.graph, plan.diff) : state.graph;
    const actions = new Map(
      plan?.diff.map(({ node, action, renamedFrom, renamedTo }) => [
        node,
        renamedFrom ? "new name" : renamedTo ? "old name" : action,
      ]),
    );
    const gatedIds = new Set(plan?.scope.gates.map((gate) => gate.node));
    const subgraph = selectSubgraph(
      graph,
      pipelines,
      plan ? [...actions.keys()] : [selectedId, ...state.problems.keys()],
    );
    const memberIds = new Map(subgraph.vertices.map((vertex) => [vertex.id, vertex.memberIds]));

    /** @param {Vertex} vertex */
    const createCard = ({ id, memberIds, group }) => {
      const node = /** @type {GraphNode} */ (graph.get(memberIds[0]));
      const { input, output, backlogRecords, deadLetterCount, health } = state.summarizeNodes(memberIds);
      const note =
        backlogRecords > 0
          ? `backlog ${formatNumber(backlogRecords)}`
          : deadLetterCount > 0 && `${formatNumber(deadLetterCount)} failed`;
      const isExternal = !group && !pipelines.has(node.pipeline);
      const isRemoved = !group && state.getSamples(id).at(-1)?.status.removed;
      const mark = plan
        ? markScope(memberIds, actions, gatedIds)
        : { className: health.severity, label: health.label || (isRemoved ? "removed" : "") };
      const kind = group ? "group" : node.definition.kind;
      const rate =
        kind === "junction" && !note
          ? `${formatNumber(Math.round(input))} → ${formatRate(output)}`
          : group
            ? `${formatRate(state.getEntryRate(memberIds))} total input`
            : formatRate(output);
      const card = createLink(
        `.card.${mark.className}.${group ? "group" : ""}.${isExternal ? "external" : ""}`,
        createNodeUrl(group?.hubId ?? id, isExternal && !plan ? node.pipeline : routePipeline),
        id === selectedId && !plan,
        createElement(
          "div.row",
          createElement("span.kind.truncate", kind),
          mark.label ? createElement("span.badge", mark.label) : createElement(`i.dot.${health.severity}`),
        ),
        createElement("strong.truncate", group?.label ?? (isExternal || pipelines.size > 1 ? id : node.name)),
        createElement("div.row.muted", createElement("span.truncate", rate), note),
      );
      card.title = [
        group
          ? `${group.label}. The rate and the backlog are sums over the members.`
          : `${id} ${health.detail}`,
        backlogRecords > 0 ? BACKLOG_UNIT_NOTE : "",
      ]
        .join("\n")
        .trim();
      card.dataset.vertex = id;
      return card;
    };
    this.#canvas.drawGraph(subgraph, createCard, ({ source, target }) => {
      if (plan) {
        return memberIds.get(target)?.some((id) => gatedIds.has(id)) ? "gated" : "";
      }
      const upstream = state.summarizeNodes(memberIds.get(source) ?? []);
      const isActive = upstream.output > 0 && state.summarizeNodes(memberIds.get(target) ?? []).input > 0;
      return upstream.health.label === "no output" ? "silent" : isActive ? "active" : "";
    });
  }
}

/** @param {PipelineUsage} usage */
function formatUsage({ shardCores, workerCores, stateBytes, tableBytes, throttledRatio, waitingRequests }) {
  return [
    `${(shardCores + workerCores).toFixed(2)} cores`,
    stateBytes + tableBytes > 0 && formatSize(stateBytes + tableBytes),
    throttledRatio >= 0.01 && `throttled ${formatPercent(throttledRatio)}`,
    waitingRequests > 0 && `${formatCount(waitingRequests, "request")} waiting`,
  ]
    .filter(Boolean)
    .join(" · ");
}

/** Returns the pipelines to draw for a plan. The panel lists the whole scope. @param {Change} plan */
function selectPlanPipelines(plan) {
  const edited = new Set(plan.diff.map(({ node }) => getPipeline(node)));
  const all = new Set([...edited, ...plan.scope.pipelines]);
  return [...(all.size <= MAX_PLAN_PIPELINE_COUNT ? all : edited)].slice(0, MAX_PLAN_PIPELINE_COUNT);
}

/** @param {string[]} nodeIds @param {Map<string, string>} actions @param {Set<string>} gatedIds */
function markScope(nodeIds, actions, gatedIds) {
  const editedIds = nodeIds.filter((id) => actions.has(id));
  const gatedCount = nodeIds.filter((id) => gatedIds.has(id)).length;
  const isGroup = nodeIds.length > 1;
  if (editedIds.length > 0) {
    return { className: "edited", label: isGroup ? `${editedIds.length} edited` : actions.get(editedIds[0]) };
  }
  return gatedCount > 0
    ? { className: "gated", label: isGroup ? `${gatedCount} gated` : "gated" }
    : { className: "unaffected", label: "" };
}
