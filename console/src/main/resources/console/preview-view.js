// A change's effect on recent records. A string in place of a preview is the reason that there is none.

import { createCodeBlock, createDetails, createElement, createPagedList, createPagedTable } from "./dom.js";
import { formatCount, formatDuration } from "./format.js";

const PAGE_SIZE = 20;
const NOTICE_PAGE_SIZE = 5;

/** Returns whether the preview has failed or reached a limit before any record was compared. @param {Preview} preview */
function isUnavailable({ complete, ingestors }) {
  return !complete && ingestors.every(({ records }) => records === 0);
}

/** @param {Preview | string} preview */
export function needsOverride(preview) {
  return typeof preview === "string" || !preview.complete || preview.refusals.length > 0;
}

/** @param {Preview | string} preview */
export function createRefusals(preview) {
  const notices =
    typeof preview === "string"
      ? [["error", `There is no preview: ${preview}`]]
      : [
          ...preview.refusals.map((text) => ["error", text]),
          ...preview.notes.map((text) =>
            isUnavailable(preview) ? ["error", `There is no preview. ${text}`] : ["error", text],
          ),
          ...preview.warnings.map((text) => ["warning", text]),
        ];
  return createPagedList(notices, NOTICE_PAGE_SIZE, ([className, text]) =>
    createElement(`p.notice.${className}`, text),
  );
}

/** Returns the backlogs in scope, those of moved emitters first. @param {Preview | string} preview */
export function createBacklogEffects(preview) {
  const backlogs =
    typeof preview === "string" ? [] : preview.backlogs.toSorted((a, b) => Number(b.moved) - Number(a.moved));
  return createPagedList(
    backlogs,
    NOTICE_PAGE_SIZE,
    ({ node, records, ageSeconds, moved, redirected, destination, error }) => {
      const backlog = `${node} has an input backlog of ${formatCount(records, "record")}, ${formatDuration(ageSeconds * 1000)} old`;
      if (destination) {
        return createElement(
          "p.notice.warning",
          `${backlog}, which stays at ${destination}${error ? ` (${error})` : ""} even with “Redirect backlogs”, because the new sink may have later records. The emitter's panel can redirect it out of order afterwards.`,
        );
      }
      if (redirected) {
        return createElement("p.notice.warning", `${backlog}, which is redirected to the new sink.`);
      }
      return moved
        ? createElement(
            "p.notice.warning",
            `${backlog}, which stays with the old sink${error ? ` (${error})` : ""}. Choose “Redirect backlogs” to deliver it to the new one.`,
          )
        : createElement("p.notice.neutral", `${backlog}, which finishes under the old logic.`);
    },
  );
}

/** @param {Preview | string} preview @returns {Child[]} */
export function createPreview(preview) {
  if (typeof preview === "string" || isUnavailable(preview)) {
    return [];
  }
  const getRank = (/** @type {SinkPreview} */ sink) =>
    sink.silenced ? Number.MAX_SAFE_INTEGER : sink.added + sink.dropped + sink.changed;
  const sinks = preview.sinks
    .filter((sink) => sink.before + sink.after > 0)
    .toSorted((a, b) => getRank(b) - getRank(a));
  return [
    createElement("h3", `Preview on recent records${preview.complete ? "" : " (incomplete)"}`),
    sinks.length === 0
      ? createElement(
          "p.muted",
          `No ${preview.complete ? "recent" : "previewed"} record reaches a sink in scope.`,
        )
      : createPagedTable(
          ["Sink", "Before", "After", "Added", "Dropped", "Changed"],
          sinks,
          PAGE_SIZE,
          createSinkCells,
        ),
    createPagedList(
      preview.costs ?? [],
      NOTICE_PAGE_SIZE,
      ({ node, beforeSecondsPerRecord, afterSecondsPerRecord, requiredCores }) =>
        createElement(
          "p.muted",
          `The steps cost ${(afterSecondsPerRecord * 1e6).toFixed(1)} µs for each record of ${node}; before: ${(beforeSecondsPerRecord * 1e6).toFixed(1)} µs.`,
          requiredCores !== undefined && ` At its current rate that needs ${requiredCores.toFixed(2)} cores.`,
        ),
    ),
    createPagedList(preview.errors, PAGE_SIZE, ({ node, before, after, samples }) =>
      createElement(
        "div",
        createElement(
          "p.notice.warning",
          `${node} fails on ${formatCount(after, "record")}; before: ${before}`,
        ),
        ...samples.map(({ error, data }) => createCodeBlock([error, JSON.stringify(data)])),
      ),
    ),
    createPagedList(
      sinks.filter((sink) => sink.samples.length > 0),
      PAGE_SIZE,
      ({ node, samples }, index) =>
        createDetails([`Samples at ${node}`], index === 0, () =>
          samples.map(({ id, before, after }) =>
            createElement(
              "pre",
              createElement("div.muted", id),
              before !== undefined && createElement("div.deleted", `- ${JSON.stringify(before)}`),
              after !== undefined && createElement("div.added", `+ ${JSON.stringify(after)}`),
            ),
          ),
        ),
    ),
  ];
}

/** @param {SinkPreview} sink @returns {Child[]} */
function createSinkCells({ node, before, after, added, dropped, changed, silenced, removed, newIngestors }) {
  const note = newIngestors.length > 0 && `and what the new ${newIngestors.join(", ")} will receive`;
  return [
    createElement("div", node, note && createElement("div.muted", note)),
    String(before),
    silenced ? createElement("span.badge.error", "silenced") : removed ? "removed" : String(after),
    ...[added, dropped, changed].map(String),
  ];
}
