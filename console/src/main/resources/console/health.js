import { formatCount } from "./format.js";

/** @type {Health} */
export const HEALTHY = { severity: "ok", label: "", detail: "" };

/** Orders the most severe first. @param {Health} first @param {Health} second */
export function compareHealth(first, second) {
  const order = ["error", "warning", "ok"];
  return order.indexOf(first.severity) - order.indexOf(second.severity);
}

/**
 * Returns the problem that the server has named, or one that only a series of polls shows.
 * @param {NodeStatus} status
 * @param {Health | undefined} previous the result of the previous poll
 * @param {number} recentFailureCount
 * @returns {Health}
 */
export function assessNode(status, previous, recentFailureCount) {
  // A failover resets the counters, but only an output shows that the junction passes records again.
  const isStillSilent = previous?.label === "no output" && status.outputRecords === 0 && !status.removed;
  if (isStillSilent && status.problem?.severity !== "error" && previous.severity === "error") {
    return previous;
  }
  if (status.problem) {
    return status.problem;
  }
  if (recentFailureCount > 0) {
    const detail = `It sent ${formatCount(recentFailureCount, "record")} to the dead-letter log recently`;
    return { severity: "warning", label: "dead letters", detail };
  }
  return HEALTHY;
}
