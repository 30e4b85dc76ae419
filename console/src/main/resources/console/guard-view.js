import { createElement, createLink, createTable, getControl } from "./dom.js";
import { formatCount, formatPercent, formatTime } from "./format.js";
import { createHistoryUrl } from "./routes.js";

/** @type {Record<string, string>} */
const STATE_CLASSES = { watching: "gated", passed: "ok", reverted: "error", failed: "error" };

export const DEFAULT_GUARD_DROP = "0.2";

/** Returns the guard that the editor's controls describe, if any. */
export function readGuardControls() {
  const duration = getControl("guard-duration").value;
  return duration ? { duration, maxOutputDrop: Number(getControl("guard-drop").value) } : undefined;
}

/** @param {Change} change */
export function createGuardBadge({ guard }) {
  return guard && createElement(`span.badge.${STATE_CLASSES[guard.state]}`, `guard ${guard.state}`);
}

/** @param {Change} change @returns {Child[]} */
export function createGuard({ guard }) {
  if (!guard) {
    return [];
  }
  const {
    state,
    duration,
    maxOutputDrop,
    reason,
    endsAt,
    revertRevision,
    records = 0,
    emitters = [],
  } = guard;
  const period = endsAt ? `until ${formatTime(endsAt)}` : `for ${duration}`;
  const dropCondition =
    maxOutputDrop < 1
      ? `an emitter loses more than ${formatPercent(maxOutputDrop)} of its outputs, or if `
      : "";
  return [
    createElement("h3", `Guard: ${state}`),
    createElement(
      `p.notice.guard.${STATE_CLASSES[state]}`,
      reason ??
        `The cluster watches this change ${period}. It reverts it if ${dropCondition}new failures appear.`,
      revertRevision !== undefined &&
        createLink(
          "",
          createHistoryUrl(String(revertRevision), {}),
          false,
          ` See revision ${revertRevision}.`,
        ),
    ),
    emitters.length > 0 &&
      createTable(
        [
          `Emitter, on ${formatCount(records, "compared record")}`,
          "Outputs without the change",
          "Outputs with it",
        ],
        emitters.map(({ node, expectedOutputs, outputs }) => [
          node,
          String(expectedOutputs),
          String(outputs),
        ]),
      ),
  ];
}
