// The parts of a change document: its effects on state, its diff, its scope and the timeline of its gates.

import {
  applyStyle,
  createElement,
  createDetails,
  createOverflowNote,
  createPagedList,
  createPagedTable,
} from "./dom.js";
import { formatCount, formatDefinition, formatDuration, parseTime } from "./format.js";

const EFFECT_PAGE_SIZE = 20;
const DIFF_PAGE_SIZE = 200;
const OPEN_DIFF_COUNT = 10;
const GATE_PAGE_SIZE = 50;
const MAX_TIMELINE_ROW_COUNT = 50;
const MAX_NAME_COUNT = 5;
/** The cluster keeps the gate times of this many revisions. */
const TIMED_REVISION_COUNT = 256;

/** @type {Record<string, string>} */
const DISCARD_REASONS = {
  nodeRemoved: "the junction is removed",
  nodeReplaced: "the junction is replaced",
  stepRemoved: "no step has it any more",
  reset: "the state is reset",
};
/** The order of the diff, after the nodes that lose state. */
const ACTION_ORDER = ["remove", "replace", "rename", "edit", "add"];

/** Returns what the change does that a revert cannot undo. @param {Change} change @returns {Child[]} */
export function createStateEffects({ discards, keyMoves, warnings = [], windows, instances = [], diff }) {
  const listedIds = new Set(discards.map(({ node }) => node));
  const removedIds = diff
    .filter(({ action, renamedTo }) => action === "remove" && !renamedTo)
    .map(({ node }) => node);
  const notices = [
    ...discards.map(({ node, state, reason, keys }) => [
      "error",
      `Discards state: ${node} loses ${state.join(", ")}${keys === undefined ? "" : ` of ${formatCount(keys, "key")}`}, because ${DISCARD_REASONS[reason] ?? reason}. A revert does not restore it.`,
    ]),
    ...keyMoves.map(({ from, to }) => ["error", `Keys can move from ${from} to ${to} without their state.`]),
    // Changes of release 0.1.0 have only this flag.
    ...diff
      .filter(({ node, resetState }) => resetState && !listedIds.has(node))
      .map(({ node }) => ["error", `Discards state: ${node} is reset.`]),
    ...warnings.map((text) => ["warning", `${text}.`]),
    ...windows.map((entry) => [
      ["keep", "hold"].includes(entry.effect) ? "neutral" : "warning",
      describeWindows(entry) + describeWait(entry),
    ]),
    ...instances.map(({ node, before, after, reason }) => [
      "neutral",
      `${node} gets ${formatCount(after, "instance")}${before && before !== after ? ` instead of ${before}` : ""}${reason ? `, because ${reason}` : ""}.`,
    ]),
  ];
  return [
    createPagedList(notices, EFFECT_PAGE_SIZE, ([className, text]) =>
      createElement(`p.notice.${className}`, text),
    ),
    removedIds.length > 0 && createElement("p.notice.warning", `Removes ${formatNames(removedIds, "node")}.`),
  ];
}

/** @param {Change["windows"][number]} windows */
function describeWindows({ node, effect, count, emitters }) {
  const noun = ["drain", "hold"].includes(effect) ? "held record" : "open window";
  const subject = `${count === undefined ? `the ${noun}s` : formatCount(count, noun)} of ${node}`;
  if (effect === "drain") {
    return `Releases ${subject} at once. Older records that arrive later pass out of order.`;
  }
  if (effect === "hold") {
    return `Keeps ${subject} for the sinks of their own revision.`;
  }
  if (effect === "split") {
    return `Splits ${subject}: each is emitted as partial, and its later records follow in a second part.`;
  }
  return effect === "reroute"
    ? `Reroutes ${subject} to the sinks of the new revision, which changes the input of ${emitters.join(", ")}.`
    : `Keeps ${subject} open, to be emitted under the new revision.`;
}

/** @param {Change["windows"][number]} windows */
function describeWait({ waitMillis, estimatedWaitMillis }) {
  if (waitMillis !== undefined) {
    return ` Its inputs waited ${Math.round(waitMillis)} ms.`;
  }
  return estimatedWaitMillis === undefined ? "" : ` Its inputs wait about ${estimatedWaitMillis} ms.`;
}

/** @param {Change} change @returns {Child[]} */
export function createDiff({ diff }) {
  const definitions = new Map(diff.map(({ node, before }) => [node, before]));
  const mergeRename = (/** @type {NodeDiff} */ entry) =>
    entry.renamedFrom
      ? {
          ...entry,
          action: "rename",
          node: `${entry.renamedFrom} → ${entry.node}`,
          before: definitions.get(entry.renamedFrom),
        }
      : entry;
  const getRank = (/** @type {NodeDiff} */ node) =>
    node.resetState ? -1 : ACTION_ORDER.indexOf(node.action);
  return [
    createElement("h3", `Diff: ${formatCount(diff.length, "node")}`),
    createPagedList(
      diff
        .filter(({ renamedTo }) => !renamedTo)
        .map(mergeRename)
        .toSorted((a, b) => getRank(a) - getRank(b)),
      DIFF_PAGE_SIZE,
      ({ node, action, resetState, before, after }, index) =>
        createDetails(
          [
            createElement(
              `span.badge.${["remove", "replace"].includes(action) ? "warning" : "edited"}`,
              action,
            ),
            createElement("strong", node),
            resetState && createElement("span.badge.error", "discards state"),
          ],
          index < OPEN_DIFF_COUNT,
          () => [
            createElement(
              "pre",
              ...compareLines(formatDefinition(before ?? {}), formatDefinition(after ?? {})),
            ),
          ],
        ),
    ),
  ];
}

/** Lists a few names, and counts many. @param {string[]} names @param {string} noun */
function formatNames(names, noun) {
  return names.length > MAX_NAME_COUNT ? formatCount(names.length, noun) : names.join(", ");
}

/** Returns a line diff in which a moved line is deleted and added. @param {string[]} before @param {string[]} after */
function compareLines(before, after) {
  const lines = [];
  const createDeletion = (/** @type {string} */ line) => createElement("div.deleted", `- ${line}`);
  let beforeIndex = 0;
  for (const line of after) {
    while (beforeIndex < before.length && !after.includes(before[beforeIndex])) {
      lines.push(createDeletion(before[beforeIndex++]));
    }
    const matchIndex = before.indexOf(line, beforeIndex);
    if (matchIndex < 0) {
      lines.push(createElement("div.added", `+ ${line}`));
    } else {
      lines.push(
        ...before.slice(beforeIndex, matchIndex).map(createDeletion),
        createElement("div", `  ${line}`),
      );
      beforeIndex = matchIndex + 1;
    }
  }
  return [...lines, ...before.slice(beforeIndex).map(createDeletion)];
}

/** @param {Change} change @returns {Child[]} */
export function createScope({ scope }) {
  return [
    createElement(
      "h3",
      `Scope: ${formatCount(scope.gates.length, "gate")} in ${formatCount(scope.pipelines.length, "pipeline")}`,
    ),
    scope.gates.length === 0
      ? createElement("p.muted", "No flow pauses.")
      : createPagedTable(["Node", "For records of"], scope.gates, GATE_PAGE_SIZE, (gate) => [
          gate.node,
          formatNames(gate.ingestors, "ingestor"),
        ]),
  ];
}

/** @param {Change} change @param {number} currentRevision @returns {Child[]} */
export function createTimeline(change, currentRevision) {
  const createRow = (
    /** @type {string} */ label,
    /** @type {string[]} */ classNames,
    /** @type {(string | undefined)[]} */ times,
  ) => ({
    label,
    phases: classNames.flatMap((className, index) => {
      const [start, end] = times.slice(index);
      return start && end ? [{ className, start: parseTime(start), end: parseTime(end) }] : [];
    }),
  });
  const getPause = (/** @type {GateTimes} */ { drainedAt, reopenedAt }) =>
    drainedAt && reopenedAt ? parseTime(reopenedAt) - parseTime(drainedAt) : 0;
  const rows = [
    createRow("Prepare and commit", ["neutral"], [change.submittedAt, change.committedAt]),
    createRow("Activate", ["edited"], [change.committedAt, change.activeAt]),
    ...change.gateTimes
      .toSorted((a, b) => getPause(b) - getPause(a))
      .slice(0, MAX_TIMELINE_ROW_COUNT)
      .map((gate) =>
        createRow(
          `${gate.node} [${gate.partition}]`,
          ["gated", "warning"],
          [gate.closedAt, gate.drainedAt, gate.reopenedAt],
        ),
      ),
  ];
  const times = rows.flatMap((row) => row.phases.flatMap(({ start, end }) => [start, end]));
  const origin = Math.min(...times);
  const span = Math.max(1, Math.max(...times) - origin);
  const formatOffset = (/** @type {number} */ milliseconds) => `${(100 * Math.max(0, milliseconds)) / span}%`;
  return [
    createElement("h3", `Timeline: ${formatDuration(span)}`),
    createElement(
      "p.muted",
      ...(change.gateTimes.length === 0
        ? [explainMissingGateTimes(change, currentRevision)]
        : [
            "Each gate and partition:",
            createElement("i.swatch.gated"),
            "draining old records",
            createElement("i.swatch.warning"),
            "paused. Each time is from its own server's clock.",
          ]),
    ),
    createElement(
      "div.timeline",
      ...rows.flatMap(({ label, phases }) => [
        createElement("span", label),
        createElement(
          "div.track",
          ...phases.map(({ className, start, end }) =>
            applyStyle(createElement(`i.${className}`), {
              left: formatOffset(start - origin),
              width: formatOffset(end - start),
            }),
          ),
        ),
        createElement(
          "span.muted",
          phases.map(({ start, end }) => formatDuration(Math.max(0, end - start))).join(" + "),
        ),
      ]),
    ),
    createOverflowNote(change.gateTimes.length, MAX_TIMELINE_ROW_COUNT),
  ];
}

/** @param {Change} change @param {number} currentRevision */
function explainMissingGateTimes({ revision, state, scope }, currentRevision) {
  if (scope.gates.length === 0) {
    return "The change has no gates.";
  }
  if (currentRevision - revision >= TIMED_REVISION_COUNT) {
    return `Gate times are kept for the newest ${TIMED_REVISION_COUNT} changes only.`;
  }
  return state === "retired"
    ? "No gate has reported a pause. A flow that the change adds or removes has none to report."
    : "No gate has reopened yet.";
}
