import { formatCount } from "./format.js";

/** @type {Health} */
export const HEALTHY = { severity: "ok", label: "", detail: "" };

/** Orders the most severe first. @param {Health} first @param {Health} second */
export function compareHealth(first, second) {
  const order = ["error", "warning", "ok"];
  return order.indexOf(first.severity) - order.indexOf(second.severity);
}

/**
 * Returns the problem that the server has named, or else its stored dead letters.
 * @param {NodeStatus} status
 * @param {Health | undefined} previous the result of the previous poll
 * @param {number} revision the graph's current revision
 * @returns {Health}
 */
export function assessNode(status, previous, revision) {
  const generations = status.instances.map(({ generation }) => generation).join();
  // A failover resets the counters, so the alarm stays until an output or a change.
  const isStillSilent =
    previous?.label === "no output" &&
    previous.generations !== generations &&
    previous.revision === revision &&
    status.outputRecords === 0 &&
    !status.removed;
  if (isStillSilent && status.problem?.severity !== "error" && previous.severity === "error") {
    return previous;
  }
  if (status.problem) {
    return { ...status.problem, generations, revision };
  }
  if (status.deadLetterCount) {
    const detail = `It has ${formatCount(status.deadLetterCount, "dead letter")} to replay or purge`;
    return { severity: "warning", label: "dead letters", detail };
  }
  return HEALTHY;
}
