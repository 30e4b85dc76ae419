import { formatCount } from "./format.js";

/** @type {Health} */
export const HEALTHY = { severity: "ok", label: "", detail: "" };

/** Orders the most severe first. @param {Health} first @param {Health} second */
export function compareHealth(first, second) {
  const order = ["error", "warning", "ok"];
  return order.indexOf(first.severity) - order.indexOf(second.severity);
}

/**
 * Returns a junction's alarm for having no output. The server reports no counts, or another problem, during a
 * failover, so the alarm lasts until the junction has an output.
 * @param {NodeStatus} status
 * @param {Health | undefined} previous the result of the previous poll
 */
export function trackSilence({ problem, outputRecords, removed }, previous) {
  if (problem?.label === "no output" && problem.severity === "error") {
    return problem;
  }
  return outputRecords === 0 && !removed ? previous : undefined;
}

/**
 * Returns a node's status with the backlogs and problems of the nodes that it has superseded.
 * @param {NodeStatus} status
 * @param {NodeStatus} superseded
 * @returns {NodeStatus}
 */
export function mergeStatus(status, superseded) {
  const isWorse = compareHealth(superseded.problem ?? HEALTHY, status.problem ?? HEALTHY) < 0;
  return {
    ...status,
    backlogRecords: status.backlogRecords + superseded.backlogRecords,
    backlogAgeSeconds: Math.max(status.backlogAgeSeconds, superseded.backlogAgeSeconds),
    problem: isWorse ? superseded.problem : status.problem,
  };
}

/**
 * Returns the problem that the server has named, or one that only a series of polls shows.
 * @param {NodeStatus} status
 * @param {Health | undefined} silence the result of `trackSilence`
 * @param {number} recentFailureCount
 * @returns {Health}
 */
export function assessNode(status, silence, recentFailureCount) {
  if (silence && status.problem?.severity !== "error") {
    return silence;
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
