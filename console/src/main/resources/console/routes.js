// The URL fragments: #/graph[/PIPELINE[/NODE_ID]], #/history[/REVISION][?FILTER], #/node/NODE_ID[?tab=TAB], #/replays,
// #/servers, #/revert/REVISION and #/rollback/REVISION.
// Names contain no character that needs escaping. The pipeline `*` is the whole graph.

export const ALL_PIPELINES = "*";

export function readRoute() {
  const [path, query] = location.hash.split("?");
  const [, page, subject, nodeId] = path.split("/");
  const parameters = Object.fromEntries(new URLSearchParams(query));
  return { page: page || "graph", subject: subject || "", nodeId: nodeId || "", parameters };
}

/** @param {string} revision empty for the newest match @param {Record<string, string>} parameters empty values are omitted */
export function createHistoryUrl(revision, parameters) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value));
  return `#/history${revision && `/${revision}`}${query.size > 0 ? `?${query}` : ""}`;
}

/** @param {string} nodeId */
export function getPipeline(nodeId) {
  return nodeId.split(".")[0];
}

/** @param {string} nodeId @param {string} [pipeline] the pipeline that stays on the canvas */
export function createNodeUrl(nodeId, pipeline = getPipeline(nodeId)) {
  return `#/graph/${pipeline}/${nodeId}`;
}

/** @param {string} nodeId @param {string} tab @param {Record<string, string>} [parameters] */
export function createDetailsUrl(nodeId, tab, parameters) {
  return `#/node/${nodeId}?${new URLSearchParams({ tab, ...parameters })}`;
}
