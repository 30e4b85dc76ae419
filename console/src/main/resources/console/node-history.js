// A node's metrics over time, and the changes that had it in their scope.

import { fetchJson } from "./api.js";

export const DAY_SECONDS = 86_400;
const REFRESH_INTERVAL_MILLISECONDS = 5000;
const CHANGE_PAGE_SIZE = 20;
const MAX_CHANGE_PAGE_COUNT = 50;
/** The steps on each side of a change whose rates are compared. */
const COMPARED_STEP_COUNT = 6;

/**
 * @param {import("./section-loader.js").SectionLoader} sections @param {string} nodeId
 * @param {number} rangeSeconds @param {number} revision the current one
 * @returns {{series?: MetricSeries, changes: NodeChange[], error?: string}}
 */
export function loadNodeHistory(sections, nodeId, rangeSeconds, revision) {
  const period = Math.floor(performance.now() / REFRESH_INTERVAL_MILLISECONDS);
  const series = sections.loadSection("metrics", `${nodeId} ${rangeSeconds}`, period, () =>
    fetchJson(`/v1/nodes/${nodeId}/metrics?seconds=${rangeSeconds}`),
  );
  const changes = sections.loadSection("changes", nodeId, `${revision} ${period}`, async (known) =>
    known?.revision === revision ? known : fetchNodeChanges(nodeId, revision, known),
  );
  return {
    series: series.value,
    changes: changes.value?.changes ?? [],
    error: series.error ?? changes.error,
  };
}

/**
 * Returns the node's changes of the last day, and at least one, newest first. It requests only those after `known`.
 * @param {string} nodeId @param {number} currentRevision @param {{revision: number, changes: NodeChange[]}} known
 */
async function fetchNodeChanges(nodeId, currentRevision, known = { revision: 0, changes: [] }) {
  /** @type {NodeChange[]} */
  const changes = [];
  let before = currentRevision + 1;
  for (let pageIndex = 0; pageIndex < MAX_CHANGE_PAGE_COUNT && before > known.revision + 1; pageIndex++) {
    const limit = Math.min(CHANGE_PAGE_SIZE, before - 1 - known.revision);
    /** @type {{changes: Change[]}} */
    const page = await fetchJson(
      `/v1/changes?pipeline=${nodeId.split(".")[0]}&before=${before}&limit=${limit}`,
    );
    for (const { revision, message, author, committedAt = "", diff, scope } of page.changes) {
      const isEdit = diff.some(({ node }) => node === nodeId);
      if (revision > known.revision && (isEdit || scope.gates.some(({ node }) => node === nodeId))) {
        changes.push({
          revision,
          message,
          author,
          committedAt,
          isEdit,
          time: Date.parse(committedAt) / 1000,
        });
      }
    }
    const oldest = page.changes[limit - 1];
    if (
      !oldest ||
      (changes.length > 0 && Date.parse(oldest.committedAt ?? "") < Date.now() - DAY_SECONDS * 1000)
    ) {
      break;
    }
    before = oldest.revision;
  }
  return { revision: currentRevision, changes: [...changes, ...known.changes] };
}

/**
 * Returns the mean output rates in the whole steps just before and just after `changes[index]`, up to the adjacent
 * changes. A rate is undefined if there is no such step.
 * @param {MetricSeries} series @param {NodeChange[]} changes newest first @param {number} index
 */
export function compareOutputRates({ times, stepSeconds, outputRecordsPerSecond }, changes, index) {
  const selectRates = (/** @type {number} */ start, /** @type {number} */ end) =>
    times.flatMap((time, step) =>
      time >= start && time + stepSeconds <= end ? (outputRecordsPerSecond[step] ?? []) : [],
    );
  const { time } = changes[index];
  return [
    selectRates(changes[index + 1]?.time ?? -Infinity, time).slice(-COMPARED_STEP_COUNT),
    selectRates(time, changes[index - 1]?.time ?? Infinity).slice(0, COMPARED_STEP_COUNT),
  ].map((rates) => (rates.length > 0 ? rates.reduce((sum, rate) => sum + rate) / rates.length : undefined));
}
