import { getPipeline } from "./routes.js";

/** A node with more inputs or consumers than this has them drawn as one group. */
const MAX_DEGREE = 12;
/** The number of pinned members that are drawn beside their group. */
const MAX_PINNED_COUNT = 5;

/** @param {Iterable<[string, Definition]>} definitions by node id @returns {Map<string, GraphNode>} */
export function createGraph(definitions) {
  /** @type {Map<string, GraphNode>} */
  const nodes = new Map();
  for (const [id, definition] of definitions) {
    const [pipeline, name] = id.split(".");
    const inputs = (definition.inputs ?? []).map((input) => {
      const [reference, route = ""] = input.split(":");
      return { id: reference.includes(".") ? reference : `${pipeline}.${reference}`, route };
    });
    nodes.set(id, { id, pipeline, name, definition, inputs, consumerIds: [] });
  }
  for (const node of nodes.values()) {
    getInputIds(node).forEach((id) => nodes.get(id)?.consumerIds.push(node.id));
  }
  return nodes;
}

/** @param {GraphNode} node */
export function getInputIds(node) {
  return [...new Set(node.inputs.map((input) => input.id))];
}

/** Returns the graph after `diff`, with its removed nodes. @param {Map<string, GraphNode>} graph @param {NodeDiff[]} diff */
export function applyDiff(graph, diff) {
  const definitions = new Map([...graph].map(([id, node]) => [id, node.definition]));
  diff.forEach(({ node, before, after }) =>
    definitions.set(node, /** @type {Definition} */ (after ?? before)),
  );
  return createGraph(definitions);
}

/**
 * Selects what to draw: the nodes of `pipelines` and their neighbours, with large fan-outs and fan-ins grouped.
 * @param {Map<string, GraphNode>} graph
 * @param {Set<string>} pipelines
 * @param {string[]} pinnedIds the nodes to keep out of groups, most important first
 * @returns {{vertices: Vertex[], edges: Edge[]}}
 */
export function selectSubgraph(graph, pipelines, pinnedIds) {
  /** @type {Map<string, Vertex>} */
  const vertexByNodeId = new Map();
  for (const node of graph.values()) {
    const ids = pipelines.has(node.pipeline) ? [node.id, ...getInputIds(node), ...node.consumerIds] : [];
    ids.filter((id) => graph.has(id)).forEach((id) => vertexByNodeId.set(id, { id, memberIds: [id] }));
  }
  const getConsumerIds = (/** @type {GraphNode} */ node) => node.consumerIds;
  groupNeighbours(graph, vertexByNodeId, pinnedIds, "consumers", getConsumerIds, getInputIds);
  groupNeighbours(graph, vertexByNodeId, pinnedIds, "inputs", getInputIds, getConsumerIds);

  /** @type {Map<string, Edge>} */
  const edges = new Map();
  for (const [id, target] of vertexByNodeId) {
    for (const input of graph.get(id)?.inputs ?? []) {
      const source = vertexByNodeId.get(input.id);
      if (source && source !== target && [id, input.id].some((end) => pipelines.has(getPipeline(end)))) {
        const key = `${source.id} ${target.id}`;
        const routes = source.group || target.group ? [] : [edges.get(key)?.label, input.route];
        edges.set(key, { source: source.id, target: target.id, label: routes.filter(Boolean).join(", ") });
      }
    }
  }
  return { vertices: [...new Set(vertexByNodeId.values())], edges: [...edges.values()] };
}

/**
 * Replaces the successors of each node above MAX_DEGREE, and the nodes that only they lead to, by a group.
 * @param {Map<string, GraphNode>} graph
 * @param {Map<string, Vertex>} vertexByNodeId
 * @param {string[]} pinnedIds
 * @param {string} noun
 * @param {(node: GraphNode) => string[]} getSuccessorIds
 * @param {(node: GraphNode) => string[]} getPredecessorIds
 */
function groupNeighbours(graph, vertexByNodeId, pinnedIds, noun, getSuccessorIds, getPredecessorIds) {
  const getNode = (/** @type {string} */ id) => /** @type {GraphNode} */ (graph.get(id));
  const isUngrouped = (/** @type {string} */ id) => vertexByNodeId.get(id)?.id === id;
  for (const hubId of vertexByNodeId.keys()) {
    const successorIds = new Set(getSuccessorIds(getNode(hubId)).filter(isUngrouped));
    if (!isUngrouped(hubId) || successorIds.size <= MAX_DEGREE) {
      continue;
    }
    // A pinned node keeps the successor that leads to it, so that its path stays visible.
    const keptIds = new Set();
    for (const pinnedId of pinnedIds) {
      const pathIds = new Set(vertexByNodeId.has(pinnedId) ? [pinnedId] : []);
      for (const id of pathIds) {
        if (successorIds.has(id)) {
          keptIds.add(id);
          break;
        }
        getPredecessorIds(getNode(id))
          .filter(isUngrouped)
          .forEach((other) => pathIds.add(other));
      }
      if (keptIds.size === MAX_PINNED_COUNT) {
        break;
      }
    }
    const memberIds = [...successorIds].filter((id) => !keptIds.has(id));
    const label = `${keptIds.size > 0 ? "+" : ""}${memberIds.length} ${noun}`;
    const vertex = { id: `${hubId}/${noun}`, memberIds, group: { hubId, label } };
    memberIds.forEach((id) => vertexByNodeId.set(id, vertex));
    // The loop also visits the members that it appends.
    for (const memberId of memberIds) {
      for (const id of getSuccessorIds(getNode(memberId)).filter(isUngrouped)) {
        if (
          getPredecessorIds(getNode(id)).every((other) => (vertexByNodeId.get(other) ?? vertex) === vertex)
        ) {
          vertexByNodeId.set(id, vertex);
          memberIds.push(id);
        }
      }
    }
  }
}
