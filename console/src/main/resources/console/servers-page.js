import { createCommandId, fetchJson } from "./api.js";
import { confirmCommand } from "./dialog.js";
import {
  createCommandButton,
  createElement,
  createLink,
  createOverflowNote,
  createStatistics,
  createTable,
  getElement,
  patchChildren,
} from "./dom.js";
import { formatCount, formatDuration, formatPercent, formatSize } from "./format.js";
import { createNodeUrl, getPipeline } from "./routes.js";

const MAX_INSTANCE_COUNT = 200;
const MAX_NAMED_SERVER_COUNT = 5;
const MAX_PIPELINE_COUNT = 10;
/** The class and label of each state of a drain. @type {Record<string, string[]>} */
const DRAIN_BADGES = {
  moving: ["gated", "draining"],
  blocked: ["warning", "drain blocked"],
  done: ["ok", "safe to stop"],
};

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
          .map((server) =>
            createServerCard(status, server, role, state.identity?.role === "admin" && state.isCurrent()),
          ),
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
              createServerBadges(status, replicas),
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

/** @param {StatusDocument} status @param {ServerStatus} server @param {string} role @param {boolean} mayDrain */
function createServerCard(status, server, role, mayDrain) {
  const [drainClass, drainLabel] = DRAIN_BADGES[server.drain?.state ?? "moving"];
  const state = getServerState(status, server);
  const shard = status.shards.find((entry) => entry.server === server.name);
  return createElement(
    "div.server",
    createElement(
      "div.row",
      createElement("strong.truncate", server.name),
      server.name === status.leader && createElement("span.badge.gated", "leader"),
      server.slow && createElement("span.badge.warning", `slow ${server.slow.cause}`),
      server.draining && createElement(`span.badge.${drainClass}`, drainLabel),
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
    server.drain && createElement(`p.notice.${drainClass}`, `${server.drain.detail}.`),
    role === "data" &&
      mayDrain &&
      createElement(
        "div.commands",
        server.draining
          ? createCommandButton(`${server.name}/undrain`, "Undrain…")
          : createCommandButton(`${server.name}/drain`, "Drain…"),
      ),
  );
}

/** Returns the names of servers, with the state of each that is not up. @param {StatusDocument} status @param {string[]} names */
export function createServerBadges(status, names) {
  return createElement(
    "div.badges",
    ...names.map((name) => {
      const server = status.servers.find((candidate) => candidate.name === name);
      const state = server ? getServerState(status, server) : "unassigned";
      return createElement(`span.badge.${getSeverity(state)}`, state === "up" ? name : `${name} ${state}`);
    }),
  );
}

/** Names the servers that are not up, and the pipelines that have a log with a bare majority. @param {StatusDocument} status */
export function describeOutage(status) {
  const impaired = status.servers.filter((server) => getServerState(status, server) !== "up");
  const impairedNames = new Set(impaired.map(({ name }) => name));
  const hasBareMajority = (/** @type {{replicas: string[]}} */ { replicas }) => {
    const upCount = replicas.filter((name) => !impairedNames.has(name)).length;
    return upCount < replicas.length && upCount === Math.floor(replicas.length / 2) + 1;
  };
  if (impaired.length === 0) {
    return undefined;
  }
  const pipelines = new Set(
    status.nodes.filter((node) => node.instances.some(hasBareMajority)).map(({ id }) => getPipeline(id)),
  );
  return [
    impaired
      .slice(0, MAX_NAMED_SERVER_COUNT)
      .map((server) => `${server.name} is ${getServerState(status, server)}`)
      .join(", "),
    impaired.length > MAX_NAMED_SERVER_COUNT
      ? `, and ${impaired.length - MAX_NAMED_SERVER_COUNT} more are not up.`
      : ".",
    pipelines.size > 0 ? ` One more server failure can stop ${formatCount(pipelines.size, "pipeline")}.` : "",
  ].join("");
}

/** @param {string} command `SERVER/drain` or `SERVER/undrain` */
export function runServerCommand(command) {
  const [name, action] = command.split("/");
  const body = JSON.stringify({ id: createCommandId() });
  const [label, effect] =
    action === "drain"
      ? [
          "Drain",
          "Moves its primaries and replicas to other servers while records flow. Its card says when it is safe to stop.",
        ]
      : ["Undrain", "It can receive primaries and replicas again."];
  return confirmCommand(`${label} ${name}?`, label, [effect], () =>
    fetchJson(`/v1/servers/${command}`, body),
  );
}
