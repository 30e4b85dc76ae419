import { createCommandId, fetchExactJson, fetchJson, getErrorMessage } from "./api.js";
import { confirmCommand } from "./dialog.js";
import { createCommandButton, createElement, createField, createLink, createTable } from "./dom.js";
import { formatCount, formatTime } from "./format.js";
import { createRecord } from "./records-view.js";
import { createDetailsUrl, getPipeline } from "./routes.js";
import { SuffixFields } from "./suffix-fields.js";

const PAGE_SIZE = 50;
const STATEFUL_STEPS = ["state", "deduplicate", "window", "sort", "silence", "resample"];

/** @typedef {import("./section-loader.js").SectionLoader} SectionLoader */
/** @typedef {Pick<NodeStatus, "id" | "deadLetterCount">} LetterOwner a node, which may have left the graph */

/** @param {SectionLoader} sections @param {LetterOwner} status @returns {Child[]} */
export function createLatestDeadLetter(sections, { id, deadLetterCount }) {
  const { value, error } = sections.loadSection("latest dead letter", id, deadLetterCount, () =>
    fetchExactJson(`/v1/dead-letters?node=${id}&latest=true`),
  );
  const latest = value?.records.at(-1);
  return latest || error
    ? [
        createElement("h3", "Latest dead letter"),
        latest ? createRecord(latest) : createElement("p.muted", error),
      ]
    : [];
}

/** A node's dead letters, oldest first, and the commands that replay and purge them. */
export class DeadLettersView {
  #state;
  #sections;
  #requestRender;
  /** The progress or the outcome of each node's latest replay. @type {Map<string, {className: string, text: string}>} */
  #outcomes = new Map();

  /** @param {import("./cluster-state.js").ClusterState} state @param {SectionLoader} sections @param {() => void} requestRender */
  constructor(state, sections, requestRender) {
    this.#state = state;
    this.#sections = sections;
    this.#requestRender = requestRender;
  }

  /**
   * @param {LetterOwner} status
   * @param {Record<string, string>} parameters `after` selects a page of the API, and `index` a part of that
   * @returns {Child[]}
   */
  createContent(status, { after = "0", index = "0" }) {
    const { id, deadLetterCount } = status;
    const path = `/v1/dead-letters?${new URLSearchParams({ node: id, after })}`;
    const { value, error } = this.#sections.loadSection("dead letters", path, deadLetterCount, async () => {
      const page = await fetchExactJson(path);
      const following = await fetchJson(`/v1/dead-letters?node=${id}&after=${page.next}`);
      return { ...page, hasNextPage: following.records.length > 0 };
    });
    /** @type {DeadLetter[]} */
    const records = value?.records ?? [];
    const start = Number(index) || 0;
    const shown = records.slice(start, start + PAGE_SIZE);
    const outcome = this.#outcomes.get(id);
    const mayRepair =
      this.#state.mayEdit(getPipeline(id)) &&
      this.#state.isCurrent() &&
      Boolean(deadLetterCount) &&
      value !== undefined &&
      outcome?.className !== "neutral";
    const obstacle = this.#findReplayObstacle(id);
    const errors = shown.map((record) => record.error.replace(record.id, "…"));
    const createPageLink = (/** @type {string} */ label, /** @type {Record<string, string>} */ parameters) =>
      createLink(".button", createDetailsUrl(id, "dead-letters", parameters), false, label);
    return [
      createElement(
        "div.row",
        createElement(
          "h2",
          deadLetterCount === undefined ? "Dead letters" : formatCount(deadLetterCount, "dead letter"),
        ),
        mayRepair && createCommandButton("purge", "Purge…"),
        mayRepair && !obstacle && createCommandButton("replay", "Replay…", ".primary"),
      ),
      mayRepair && obstacle && createElement("p.muted", `They cannot be replayed here: ${obstacle}`),
      outcome && createElement(`p.notice.${outcome.className}`, outcome.text),
      ...createLatestDeadLetter(this.#sections, status),
      createElement("h3", "Oldest first"),
      createElement(
        "div.commands",
        (after !== "0" || start > 0) && createPageLink("First page", {}),
        start + PAGE_SIZE < records.length
          ? createPageLink("Next page", { after, index: String(start + PAGE_SIZE) })
          : value?.hasNextPage && createPageLink("Next page", { after: value.next }),
      ),
      shown.length === 0
        ? createElement("p.muted", error ?? (value ? "There are none on this page." : "Loading…"))
        : createTable(
            ["Error", "On this page"],
            [...new Set(errors)].map((text) => [
              text,
              String(errors.filter((other) => other === text).length),
            ]),
          ),
      createElement("div.dead-letters", ...shown.map(createRecord)),
    ];
  }

  /** Returns why the cluster would refuse a replay of the node's dead letters, if it would. @param {string} nodeId */
  #findReplayObstacle(nodeId) {
    const ids = new Set([nodeId]);
    for (const id of ids) {
      const node = this.#state.graph.get(id);
      if (!node) {
        return `the graph has no node ${id}.`;
      }
      if (!this.#state.mayEdit(node.pipeline)) {
        return `they would reach ${id}, which your token may not edit.`;
      }
      if (node.definition.steps?.some((step) => STATEFUL_STEPS.some((name) => name in step))) {
        return `${id} is stateful. Use Replay in the panel of an emitter downstream.`;
      }
      node.consumerIds.forEach((consumerId) => ids.add(consumerId));
    }
    return undefined;
  }

  /** @param {string} command @param {LetterOwner} status */
  runCommand(command, { id: nodeId, deadLetterCount = 0 }) {
    const id = createCommandId();
    const count = formatCount(deadLetterCount, "dead letter");
    if (command === "purge") {
      return this.#confirmPurge(nodeId, id);
    }
    const purge = createField("Purge them afterwards, if none fails again", { type: "checkbox" });
    const suffixes = new SuffixFields();
    return confirmCommand(
      `Replay the dead letters of ${nodeId}?`,
      "Replay",
      [
        `Runs ${count} through the node and everything downstream, under the current revision. Keep this tab open.`,
        purge.label,
        suffixes.element,
      ],
      () =>
        this.#replayPages(nodeId, { id, ...suffixes.getProperties() }, purge.input.checked).catch((error) => {
          suffixes.showIfRequired(error);
          this.#showOutcome(nodeId, "error", `The replay has stopped: ${getErrorMessage(error)}`);
          throw error;
        }),
    );
  }

  /** Takes the count and the bound from one response. @param {string} nodeId @param {string} id */
  async #confirmPurge(nodeId, id) {
    let page;
    try {
      page = await fetchJson(`/v1/dead-letters?node=${nodeId}`);
    } catch (error) {
      this.#showOutcome(nodeId, "error", `Cannot count the dead letters: ${getErrorMessage(error)}`);
      return;
    }
    const count = formatCount(page.count, "dead letter");
    await confirmCommand(
      `Purge the dead letters of ${nodeId}?`,
      "Purge",
      [createElement("p.notice.error", `Deletes ${count}. That cannot be undone.`)],
      () => purgeDeadLetters(nodeId, id, page.end),
    );
  }

  /** Replays the dead letters that exist now. @param {string} nodeId @param {{id: string}} request @param {boolean} shouldPurge */
  async #replayPages(nodeId, request, shouldPurge) {
    const { end } = await fetchJson(`/v1/dead-letters?node=${nodeId}`);
    let [after, recordCount, failureCount, firstError] = ["0", 0, 0, ""];
    while (BigInt(after) < BigInt(end)) {
      this.#showOutcome(nodeId, "neutral", `Replaying: ${formatCount(recordCount, "dead letter")} so far…`);
      const step = await fetchJson(
        `/v1/nodes/${nodeId}/dead-letters/replay`,
        JSON.stringify({ ...request, after }),
      );
      if (step.next === after) {
        break;
      }
      after = step.next;
      recordCount += step.records;
      failureCount += step.failures;
      firstError ||= step.failureSamples[0]?.error ?? "";
    }
    const summary = `Replayed ${formatCount(recordCount, "dead letter")}`;
    if (failureCount > 0) {
      this.#showOutcome(
        nodeId,
        "error",
        `${summary}. ${failureCount} failed again, and none was purged: ${firstError}`,
      );
      return;
    }
    if (shouldPurge) {
      await purgeDeadLetters(nodeId, request.id, after);
    }
    this.#showOutcome(
      nodeId,
      "ok",
      shouldPurge
        ? `${summary}, and purged them. Any that are listed here are newer.`
        : `${summary}. They stay until you purge them.`,
    );
  }

  /** @param {string} nodeId @param {string} className @param {string} text */
  #showOutcome(nodeId, className, text) {
    this.#outcomes.set(nodeId, { className, text: `${formatTime(new Date().toISOString())}: ${text}` });
    this.#requestRender();
  }
}

/** @param {string} nodeId @param {string} id @param {string} before */
function purgeDeadLetters(nodeId, id, before) {
  return fetchJson(`/v1/nodes/${nodeId}/dead-letters/purge`, JSON.stringify({ id, before }));
}
