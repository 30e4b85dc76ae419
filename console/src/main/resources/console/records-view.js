import { fetchExactJson } from "./api.js";
import { createElement } from "./dom.js";

/** @param {TapRecord & {error?: string}} record */
export function createRecord({ id, revision, data, error }) {
  return createElement(
    "pre.record",
    createElement("div.muted", `${id} · revision ${revision}`),
    error !== undefined && createElement("div.text-error", error),
    createElement("div", JSON.stringify(data)),
  );
}

/**
 * Returns a sample of the node's latest outputs, newest first. It is requested again when `version` changes.
 * @param {import("./section-loader.js").SectionLoader} sections @param {string} nodeId
 * @param {unknown} version @param {number} limit @param {string} key empty for all keys
 * @returns {Child[]}
 */
export function createLiveRecords(sections, nodeId, version, limit, key) {
  const path = `/v1/nodes/${nodeId}/tap?${new URLSearchParams({ limit: String(limit), ...(key && { key }) })}`;
  const { value, error } = sections.loadSection("records", path, version, () => fetchExactJson(path));
  if (!value) {
    return [createElement("p.muted", error ?? "Loading…")];
  }
  return value.records.length === 0
    ? [
        createElement(
          "p.muted",
          `The sample has no output ${key ? `with the key ${key}` : "since the node's last change"}.`,
        ),
      ]
    : value.records.toReversed().map(createRecord);
}
