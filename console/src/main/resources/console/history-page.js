import { ApiError, fetchExactJson } from "./api.js";
import { createDiff, createScope, createStateEffects, createTimeline } from "./change-view.js";
import { createElement, createLink, createStatistics, getControl, getElement, patchChildren } from "./dom.js";
import { formatDuration, formatTime } from "./format.js";
import { createHistoryUrl, getPipeline, readRoute } from "./routes.js";

const PAGE_SIZE = 30;
/** The parameters of the route and of the API that select changes. Each has the input `history-NAME`. */
const FILTER_NAMES = ["search", "pipeline", "node"];
/** The class and label of each state. The API's `retired` refers to the old logic. @type {Record<string, string[]>} */
const STATE_BADGES = {
  committed: ["warning", "not yet active"],
  active: ["gated", "draining"],
  retired: ["ok", "complete"],
};

/** A filtered page of the history, and the details of the selected change. */
export class HistoryPage {
  /** @type {Change[]} */
  #changes = [];
  /** @type {Change | undefined} */
  #selected;
  #hasOlderChanges = false;
  /** The route that `#changes` and `#selected` were loaded for. @type {ReturnType<typeof readRoute> | undefined} */
  #loadedRoute;
  /** The change whose diff is drawn. It is drawn once, so that opened nodes stay open. @type {string | undefined} */
  #drawnId;
  #state;

  /** @param {import("./cluster-state.js").ClusterState} state */
  constructor(state) {
    this.#state = state;
    getElement("history-filter").addEventListener("input", () => {
      const values = FILTER_NAMES.map((name) => [name, getControl(`history-${name}`).value.trim()]);
      location.replace(createHistoryUrl("", Object.fromEntries(values)));
    });
  }

  async refresh() {
    const { hash } = location;
    const { subject, parameters } = readRoute();
    /** @type {{changes: Change[]}} */
    const { changes } = await fetchExactJson(
      `/v1/changes?${new URLSearchParams({ ...parameters, limit: String(PAGE_SIZE + 1) })}`,
    );
    const selected = subject
      ? (changes.find((change) => String(change.revision) === subject) ?? (await findChange(Number(subject))))
      : changes.at(0);
    if (hash === location.hash) {
      this.#changes = changes.slice(0, PAGE_SIZE);
      this.#hasOlderChanges = changes.length > PAGE_SIZE;
      this.#selected = selected;
      this.#loadedRoute = readRoute();
    }
  }

  render() {
    const { subject, parameters } = readRoute();
    const isListLoaded = JSON.stringify(parameters) === JSON.stringify(this.#loadedRoute?.parameters);
    const isSelectionLoaded = isListLoaded && subject === this.#loadedRoute?.subject;
    const changes = isListLoaded ? this.#changes : [];
    const selected = isSelectionLoaded
      ? this.#selected
      : changes.find((change) => String(change.revision) === subject);
    for (const name of FILTER_NAMES) {
      if (getElement(`history-${name}`) !== document.activeElement) {
        getControl(`history-${name}`).value = parameters[name] ?? "";
      }
    }
    patchChildren(
      getElement("pipeline-names"),
      [...this.#state.nodeIdsByPipeline.keys()].map((name) => createElement("option", name)),
    );
    patchChildren(getElement("changes"), [
      "before" in parameters &&
        createLink(".item", createHistoryUrl("", { ...parameters, before: "" }), false, "↑ Newest changes"),
      ...changes.map((change) =>
        createLink(
          ".item",
          createHistoryUrl(String(change.revision), parameters),
          change.id === selected?.id,
          createElement(
            "div.row",
            createElement("strong", `#${change.revision}`),
            createElement("span.truncate", change.message || change.diff.map(({ node }) => node).join(", ")),
            createStateBadge(change),
          ),
          createElement("div.muted.truncate", `${change.author} · ${formatTime(change.committedAt)}`),
        ),
      ),
      isListLoaded &&
        this.#hasOlderChanges &&
        createLink(
          ".item",
          createHistoryUrl("", { ...parameters, before: String(this.#changes.at(-1)?.revision) }),
          false,
          "↓ Older changes",
        ),
    ]);
    patchChildren(
      getElement("change-summary"),
      selected
        ? this.#createSummary(selected)
        : [
            createElement(
              "p.muted",
              isSelectionLoaded ? "No change to show." : "The history has not been loaded yet.",
            ),
          ],
    );
    if (selected?.id !== this.#drawnId) {
      this.#drawnId = selected?.id;
      const parts = selected
        ? [...createStateEffects(selected), ...createDiff(selected), ...createScope(selected)]
        : [];
      getElement("change-plan").replaceChildren(createElement("div", ...parts));
    }
  }

  /** @param {Change} change */
  #createSummary(change) {
    const { revision, waitingMillis } = change;
    const state = this.#state;
    return [
      createElement(
        "div.row",
        createElement("h2", `Revision ${revision} `, createStateBadge(change)),
        state.isCurrent() &&
          state.mayEdit() &&
          createLink(".button", `#/rollback/${revision}`, false, "Roll back to here…"),
        state.isCurrent() &&
          change.diff.every(({ node }) => state.mayEdit(getPipeline(node))) &&
          createLink(".button.primary", `#/revert/${revision}`, false, "Revert…"),
      ),
      createElement("p", change.message),
      createElement("p.muted", `id ${change.id}`),
      waitingMillis !== undefined &&
        createElement(
          "p.notice.warning",
          "This change is committed, and becomes active when every partition in its scope is available. Until then it holds up delivery in its scope. ",
          createLink("", "#/servers", false, "Servers"),
        ),
      change.state === "active" &&
        createElement(
          "p.notice.neutral",
          `A backlog has needed the old logic since ${formatTime(change.activeAt)}. Newer records for the same sink wait behind it, which the pause does not count.`,
        ),
      createStatistics({
        Author: change.author,
        Committed: formatTime(change.committedAt),
        "Longest pause": formatPause(change),
      }),
      ...createTimeline(change),
    ];
  }
}

/** Returns the change of a revision, or undefined if the history lacks it. @param {number} revision */
function findChange(revision) {
  return fetchExactJson(`/v1/revisions/${revision}`).catch((error) => {
    if (!(error instanceof ApiError && [400, 404, 410].includes(error.status))) {
      throw error;
    }
  });
}

/** A gate reports its pause only when it reopens. @param {Change} change */
function formatPause({ state, waitingMillis, maxPauseMillis, gateTimes }) {
  if (waitingMillis !== undefined) {
    return `${formatDuration(waitingMillis)}, ongoing`;
  }
  if (state === "retired") {
    return formatDuration(maxPauseMillis);
  }
  return gateTimes.length === 0 ? "not yet reported" : `${formatDuration(maxPauseMillis)} so far`;
}

/** @param {Change} change */
function createStateBadge({ state }) {
  const [className, label] = STATE_BADGES[state] ?? ["neutral", state];
  return createElement(`span.badge.${className}`, label);
}
