import {
  createElement,
  createLink,
  createOverflowNote,
  createStatistics,
  createTable,
  getElement,
  patchChildren,
} from "./dom.js";
import { formatCount, formatDuration, formatPercent, formatSize } from "./format.js";
import { createNodeUrl } from "./routes.js";

const MAX_INSTANCE_COUNT = 200;
const MAX_PIPELINE_COUNT = 10;

/** @param {StatusDocument} status @param {ServerStatus} server */
export function getServerState(status, { name, state }) {
  return state === "up" && status.unreachableServers.includes(name) ? "unreachable" : state;
}

/** @param {string | undefined} state */
function getSeverity(state) {
  return state === "up" ? "ok" : state === "down" ? "error" : "warning";
}

/** @param {import("./cluster-state.js").ClusterState} state */
export function renderServers(state) {
  const { status, leaderlessServers } = state;
  if (leaderlessServers) {
    patchChildren(getElement("servers"), [
      createElement("h2", "Servers, as seen without a leader"),
      createTable(
        ["Server", "Roles", "State"],
        leaderlessServers.map(({ name, roles, state }) => [
          name,
          roles.join(", "),
          createElement(`span.badge.${state === "up" ? "ok" : "error"}`, state),
        ]),
      ),
    ]);
    return;
  }
  if (!state.isLoaded()) {
    patchChildren(getElement("servers"), [createElement("p.muted", "The state of the servers is unknown.")]);
    return;
  }
  const states = new Map(status.servers.map((server) => [server.name, getServerState(status, server)]));
  const instances = status.nodes.flatMap((node) =>
    node.instances.map((instance, index) => ({ ...instance, nodeId: node.id, index })),
  );
  const degraded = instances.filter(
    ({ replicas, waitingFor }) => waitingFor.length > 0 || replicas.some((name) => states.get(name) !== "up"),
  );
  patchChildren(getElement("servers"), [
    createElement("h2", "Servers"),
    status.servers.some((server) => server.maxFeatureLevel > status.featureLevel) &&
      createElement(
        "p.notice.warning",
        "An upgrade is in progress. When all servers have the new version, run penstock admin finalize-upgrade.",
      ),
    ...status.servers.map(
      ({ name, slow }) =>
        slow &&
        createElement("p.notice.warning", `${name} is slow and gives up its primaries. ${slow.detail}.`),
    ),
    ...["data", "control"].flatMap((role) => [
      createElement("h3", role),
      createElement(
        "div.servers",
        ...status.servers
          .filter((server) => server.roles.includes(role))
          .map((server) => createServerCard(status, server, role)),
      ),
    ]),
    createElement("h3", "Busiest pipelines"),
    createUsageTable(status.pipelines),
    createElement("h3", "Replica health"),
    degraded.length === 0
      ? createElement(
          "p.notice.ok",
          `Every replica of ${formatCount(instances.length, "node instance")} is on a server that is up.`,
        )
      : createTable(
          ["Node", "Instance", "Primary", "Replicas", "Waiting for"],
          degraded
            .slice(0, MAX_INSTANCE_COUNT)
            .map(({ nodeId, index, primary, replicas, waitingFor }) => [
              createLink("", createNodeUrl(nodeId), false, nodeId),
              String(index),
              primary,
              createElement(
                "div.row",
                ...replicas.map((name) =>
                  createElement(`span.badge.${getSeverity(states.get(name))}`, `${name} ${states.get(name)}`),
                ),
              ),
              waitingFor.join(", "),
            ]),
        ),
    createOverflowNote(degraded.length, MAX_INSTANCE_COUNT),
  ]);
}

/** @param {PipelineUsage[]} pipelines */
function createUsageTable(pipelines) {
  const getCoreCount = (/** @type {PipelineUsage} */ usage) => usage.shardCores + usage.workerCores;
  return createTable(
    ["Pipeline", "Shard cores", "Worker cores", "Throttled", "Waiting requests", "State", "Lookup tables"],
    pipelines
      .toSorted((a, b) => getCoreCount(b) - getCoreCount(a) || b.stateBytes - a.stateBytes)
      .slice(0, MAX_PIPELINE_COUNT)
      .map((usage) => [
        createLink("", `#/graph/${usage.name}`, false, usage.name),
        usage.shardCores.toFixed(2),
        usage.workerCores.toFixed(2),
        formatPercent(usage.throttledRatio),
        String(usage.waitingRequests),
        formatSize(usage.stateBytes),
        formatSize(usage.tableBytes),
      ]),
  );
}

/** @param {StatusDocument} status @param {ServerStatus} server @param {string} role */
function createServerCard(status, server, role) {
  const state = getServerState(status, server);
  const shard = status.shards.find((entry) => entry.server === server.name);
  return createElement(
    "div.server",
    createElement(
      "div.row",
      createElement("strong.truncate", server.name),
      server.name === status.leader && createElement("span.badge.gated", "leader"),
      server.slow && createElement("span.badge.warning", `slow ${server.slow.cause}`),
      server.draining && createElement("span.badge.warning", "draining"),
      server.lost && createElement("span.badge.error", "lost"),
      createElement(`span.badge.${getSeverity(state)}`, state),
    ),
    createElement(
      "p.muted",
      [server.addresses.http, `version ${server.version}`, server.zone && `zone ${server.zone}`]
        .filter(Boolean)
        .join(" · "),
    ),
    role === "data" &&
      createStatistics({
        Primaries: String(server.primaryCount),
        Replicas: String(server.replicaCount),
        ...(shard && {
          "Shard utilization": formatPercent(shard.utilization),
          "Longest cycle": formatDuration(shard.longestCycleSeconds * 1000),
        }),
      }),
  );
}
