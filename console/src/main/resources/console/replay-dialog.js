// Finds the records that an undone change has affected, and starts their replay.

import { createCommandId, fetchExactJson, fetchJson, getErrorMessage } from "./api.js";
import { confirmCommand, requestConfirmation } from "./dialog.js";
import { createElement, createField, createPagedList, createPagedTable } from "./dom.js";
import { SuffixFields } from "./suffix-fields.js";

const MAX_COMPARED_NODE_COUNT = 20;
const MAX_COMPARED_CHANGE_COUNT = 20;
const PAGE_SIZE = 8;

/**
 * Returns the oldest revision that `change` undoes, if any. The message of a revert can be edited, so its diff
 * is also compared with the earlier edits of its nodes.
 * @param {Change} change @returns {Promise<number | undefined>}
 */
export async function findUndoneRevision(change) {
  if (change.guard?.state === "reverted") {
    return undefined;
  }
  const statedRevision = readStatedRevision(change);
  if (statedRevision !== undefined) {
    return statedRevision;
  }
  const edits = change.diff.slice(0, MAX_COMPARED_NODE_COUNT);
  const nodes = new URLSearchParams(edits.map(({ node }) => ["node", node]));
  /** @type {{changes: Change[]}} */
  const { changes } = await fetchExactJson(
    `/v1/changes?before=${change.revision}&limit=${MAX_COMPARED_CHANGE_COUNT}&${nodes}`,
  );
  return inferUndoneRevision(change, changes);
}

/** @param {Change} change */
function readStatedRevision({ revision, message }) {
  const [, action, number] = /^(Revert|Roll back to) revision (\d+)/.exec(message) ?? [];
  const statedRevision = Number(number) + (action === "Revert" ? 0 : 1);
  return statedRevision < revision ? statedRevision : undefined;
}

/**
 * An earlier change is undone if `change` gives all its nodes their definitions from before it, unless it was itself
 * an undo: `change` then repeats the mistake.
 * @param {Change} change @param {Change[]} history newest first @returns {number | undefined}
 */
function inferUndoneRevision({ revision, diff }, history) {
  const definitions = new Map(diff.map(({ node, after }) => [node, JSON.stringify(after)]));
  const restored = history.filter(
    (earlier) =>
      earlier.revision < revision &&
      earlier.diff.every(
        ({ node, before }) => definitions.has(node) && definitions.get(node) === JSON.stringify(before),
      ),
  );
  const undone = new Set(
    diff.flatMap(
      ({ node }) => restored.find((earlier) => earlier.diff.some((edit) => edit.node === node)) ?? [],
    ),
  );
  const revisions = [...undone]
    .filter((earlier) => (readStatedRevision(earlier) ?? inferUndoneRevision(earlier, history)) === undefined)
    .map((earlier) => earlier.revision);
  return revisions.length > 0 ? Math.min(...revisions) : undefined;
}

/**
 * Asks for a range, shows the result of a dry run, and starts one replay for each emitter.
 * @param {string[]} emitterIds @param {number | undefined} fromRevision @param {number} [beforeRevision]
 */
export async function requestReplay(emitterIds, fromRevision, beforeRevision) {
  const createNumberField = (/** @type {string} */ text, /** @type {number | undefined} */ value) =>
    createField(text, { type: "number", min: "1", value: String(value ?? "") });
  const fields = {
    fromRevision: createNumberField("From revision", fromRevision),
    beforeRevision: createNumberField("Before revision (empty for all records until now)", beforeRevision),
    recordsPerSecond: createNumberField("Records per second (empty for the default)", undefined),
    warmUp: createField("Warm-up of stateful steps (empty for the default)", { placeholder: "1d" }),
    installState: createField("Replace the live state with the rebuilt one", { type: "checkbox" }),
    allowPartial: createField("Accept a partial or inexact result", { type: "checkbox" }),
  };
  fields.allowPartial.label.hidden = true;
  const suffixes = new SuffixFields();
  const title = `Replay to ${emitterIds.length === 1 ? emitterIds[0] : `${emitterIds.length} emitters`}?`;
  const form = [
    "Runs retained records through the current revision again.",
    ...Object.values(fields).map(({ label }) => label),
    suffixes.element,
  ];
  /** @type {Child} */
  let failure = false;
  while (await requestConfirmation(title, "Count the records", failure, ...form)) {
    if (fields.fromRevision.input.value === "") {
      failure = createElement("p.notice.error", "Enter the revision from which to replay.");
      continue;
    }
    try {
      const properties = Object.entries(fields).map(([name, { input }]) => [name, readInput(input)]);
      const request = { ...Object.fromEntries(properties), ...suffixes.getProperties(), rebuildState: true };
      /** @type {Replay[]} */
      const plans = [];
      for (const node of emitterIds) {
        plans.push(await fetchJson("/v1/replays?dryRun=true", JSON.stringify({ ...request, node })));
      }
      await confirmPlans(title, request, plans);
      return;
    } catch (error) {
      suffixes.showIfRequired(error);
      fields.allowPartial.label.hidden &&= !getErrorMessage(error).includes("allowPartial");
      failure = createElement("p.notice.error", getErrorMessage(error));
    }
  }
}

/** Returns undefined for an input that is empty or unchecked. @param {HTMLInputElement} input */
function readInput({ type, value, checked }) {
  if (type === "checkbox") {
    return checked || undefined;
  }
  return value === "" ? undefined : type === "number" ? Number(value) : value;
}

/** @param {string} title @param {object} request @param {Replay[]} plans */
function confirmPlans(title, request, plans) {
  const id = createCommandId();
  const content = [
    createPagedTable(["Emitter", "Records to read"], plans, PAGE_SIZE, ({ node, remainingRecords }) => [
      node,
      remainingRecords.toLocaleString("en"),
    ]),
    createPagedList([...new Set(plans.flatMap(({ notes }) => notes))], PAGE_SIZE, (note) =>
      createElement("p.notice.warning", note),
    ),
    createElement(
      "p.notice.neutral",
      "Every output in the range is delivered with its original id, also those that the sink already has, and after newer records. The replay continues if you close this tab.",
    ),
  ];
  return confirmCommand(title, "Replay", content, async () => {
    for (const [index, { node, revision }] of plans.entries()) {
      await fetchJson("/v1/replays", JSON.stringify({ ...request, node, revision, id: `${id}-${index}` }));
    }
    location.hash = "#/replays";
  });
}
