import { formatCount, formatDuration } from "./format.js";

/** A junction is reported once its earlier ratio of outputs to inputs predicts this many missing outputs. */
const MIN_MISSING_OUTPUT_COUNT = 10;
const MAX_BACKLOG_AGE_SECONDS = 10;

/** @type {Health} */
export const HEALTHY = { severity: "ok", label: "", detail: "" };

/** Orders the most severe first. @param {Health} first @param {Health} second */
export function compareHealth(first, second) {
  const order = ["error", "warning", "ok"];
  return order.indexOf(first.severity) - order.indexOf(second.severity);
}

/**
 * @param {NodeStatus} status
 * @param {Definition | undefined} definition
 * @param {number} recentFailureCount
 * @returns {Health}
 */
export function assessNode(status, definition, recentFailureCount) {
  if (status.error) {
    return { severity: "error", label: "error", detail: status.error };
  }
  const hasWindow = definition?.steps?.some((step) => "window" in step);
  const runLength = status.inputRecordsSinceOutput;
  const hasEverOutput = status.outputRecords > 0;
  const outputRatio = hasEverOutput ? status.outputRecords / (status.inputRecords - runLength) : 1;
  if (status.kind === "junction" && !hasWindow && runLength * outputRatio >= MIN_MISSING_OUTPUT_COUNT) {
    const cause = recentFailureCount > 0 ? "fails on" : "drops";
    return {
      severity: hasEverOutput ? "error" : "warning",
      label: "no output",
      detail: `${cause} every record: no output for the last ${formatCount(runLength, "record")}`,
    };
  }
  if (status.backlogAgeSeconds > MAX_BACKLOG_AGE_SECONDS) {
    const age = formatDuration(status.backlogAgeSeconds * 1000);
    const limit =
      status.secondsUntilFull === undefined
        ? ""
        : `; the log is full in ${formatDuration(status.secondsUntilFull * 1000)}`;
    return { severity: "warning", label: "lagging", detail: `has a backlog that is ${age} old${limit}` };
  }
  if (status.warning) {
    return { severity: "warning", label: "warning", detail: status.warning };
  }
  if (recentFailureCount > 0) {
    const detail = `sent ${formatCount(recentFailureCount, "record")} to the dead-letter log recently`;
    return { severity: "warning", label: "dead letters", detail };
  }
  if (!status.backlogComplete) {
    return { severity: "warning", label: "unknown", detail: "has a log that does not report its status" };
  }
  return HEALTHY;
}
