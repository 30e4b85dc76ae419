import { ApiError, fetchExactJson, fetchJson } from "./api.js";
import { createDiff, createScope, createStateEffects, createTimeline } from "./change-view.js";
import {
  addCommandListener,
  createCommandButton,
  createElement,
  createLink,
  createStatistics,
  getControl,
  getElement,
  patchChildren,
} from "./dom.js";
import { formatDuration, formatTime, parseTime } from "./format.js";
import { createGuard, createGuardBadge } from "./guard-view.js";
import { findUndoneRevision, requestReplay } from "./replay-dialog.js";
import { createHistoryUrl, getPipeline, readRoute } from "./routes.js";
import { SectionLoader } from "./section-loader.js";

const PAGE_SIZE = 30;
const MAX_ACTION_COUNT = 500;
const MAX_REPLAY_BUTTON_COUNT = 6;
/** A filter that matches more names than this is sent as a search, which keeps the URL short. */
const MAX_MATCHED_NAME_COUNT = 50;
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
  /** The commit time of the last change on the previous page, in epoch milliseconds. */
  #pageEndTime = Infinity;
  /** The replay that the selected change offers. @type {{emitterIds: string[], fromRevision: number, beforeRevision: number} | undefined} */
  #offer;
  #sections = new SectionLoader(() => this.render());
  #state;

  /** @param {import("./cluster-state.js").ClusterState} state */
  constructor(state) {
    this.#state = state;
    addCommandListener(
      "change-summary",
      (target) =>
        this.#offer &&
        requestReplay(
          target === "all" ? this.#offer.emitterIds : [target],
          this.#offer.fromRevision,
          this.#offer.beforeRevision,
        ),
    );
    getElement("history-filter").addEventListener("input", () => {
      const values = FILTER_NAMES.map((name) => [name, getControl(`history-${name}`).value.trim()]);
      location.replace(createHistoryUrl("", Object.fromEntries(values)));
    });
  }

  async refresh() {
    const { hash } = location;
    const { subject, parameters } = readRoute();
    /** @type {{changes: Change[]}} */
    const { changes } = await fetchExactJson(`/v1/changes?${this.#createQuery(parameters)}`);
    const newer = parameters.before ? await findChange(Number(parameters.before)) : undefined;
    const selected = subject
      ? (changes.find((change) => String(change.revision) === subject) ?? (await findChange(Number(subject))))
      : changes.at(0);
    if (hash === location.hash) {
      this.#changes = changes.slice(0, PAGE_SIZE);
      this.#hasOlderChanges = changes.length > PAGE_SIZE;
      this.#selected = selected;
      this.#pageEndTime = newer ? parseTime(newer.committedAt) : Infinity;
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
      ...[
        ...changes.map((change) => ({
          time: change.committedAt,
          item: createChangeItem(change, parameters, change.id === selected?.id),
        })),
        ...(isListLoaded ? this.#selectActions(parameters) : []).map((action) => ({
          time: action.time,
          item: createActionItem(action),
        })),
      ]
        .sort((a, b) => parseTime(b.time ?? "") - parseTime(a.time ?? ""))
        .map(({ item }) => item),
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

  /** The API needs full names, so a part of a name selects the current names that contain it. @param {Record<string, string>} parameters */
  #createQuery(parameters) {
    const query = new URLSearchParams({ ...parameters, limit: String(PAGE_SIZE + 1) });
    for (const [filter, known] of Object.entries({
      pipeline: this.#state.nodeIdsByPipeline,
      node: this.#state.graph,
    })) {
      const text = parameters[filter];
      const matches =
        text && !known.has(text)
          ? [...known.keys()].filter((name) => name.toLowerCase().includes(text.toLowerCase()))
          : [];
      if (matches.length > MAX_MATCHED_NAME_COUNT) {
        query.delete(filter);
        query.set("search", `${query.get("search") ?? ""} ${text}`);
      } else {
        matches.forEach((name) => query.append(filter, name));
      }
    }
    return query;
  }

  /** Returns the operators' actions in the time span of the page that contain the filters' words. @param {Record<string, string>} parameters */
  #selectActions(parameters) {
    const { value } = this.#sections.loadSection("actions", "", this.#state.status, () =>
      fetchJson(`/v1/actions?limit=${MAX_ACTION_COUNT}`),
    );
    /** @type {OperatorAction[]} */
    const actions = value?.records ?? [];
    const startTime = this.#hasOlderChanges ? parseTime(this.#changes.at(-1)?.committedAt ?? "") : -Infinity;
    const words = FILTER_NAMES.flatMap((name) => (parameters[name] ?? "").toLowerCase().split(/\s+/));
    return actions.filter(
      ({ time, author, action }) =>
        parseTime(time) >= startTime &&
        parseTime(time) < this.#pageEndTime &&
        words.every((word) => `${author} ${action}`.toLowerCase().includes(word)),
    );
  }

  /** @param {Change} change @returns {Child} */
  #createReplayOffer(change) {
    const state = this.#state;
    const emitterIds = change.scope.gates
      .map(({ node }) => node)
      .filter(
        (id) =>
          state.graph.get(id)?.definition.kind === "emitter" && !state.getSamples(id).at(-1)?.status.removed,
      );
    if (emitterIds.length === 0) {
      return false;
    }
    const { value } = this.#sections.loadSection(
      "undone revision",
      change.id,
      state.status,
      async (known) => known ?? { revision: await findUndoneRevision(change) },
    );
    if (value?.revision === undefined) {
      return false;
    }
    const permittedIds = emitterIds.filter((id) => state.isCurrent() && state.mayEdit(getPipeline(id)));
    this.#offer = { emitterIds: permittedIds, fromRevision: value.revision, beforeRevision: change.revision };
    return createElement(
      "div.notice.warning.replay-offer",
      "This change undoes ",
      createLink("", createHistoryUrl(String(value.revision), {}), false, `revision ${value.revision}`),
      " for new records only. What that revision dropped or altered stays missing or wrong at the sinks, unless it is ",
      createLink("", "#/replays", false, "replayed"),
      ".",
      createElement(
        "div.commands",
        permittedIds.length > 1 &&
          createCommandButton("all", `Replay to all ${permittedIds.length} emitters…`, ".primary"),
        ...permittedIds
          .slice(0, MAX_REPLAY_BUTTON_COUNT)
          .map((id) => createCommandButton(id, `Replay to ${id}…`)),
      ),
    );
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
      this.#createReplayOffer(change),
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
      ...createGuard(change),
      ...createTimeline(change, state.status.revision),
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

/** @param {Change} change @param {Record<string, string>} parameters @param {boolean} isSelected */
function createChangeItem(change, parameters, isSelected) {
  return createLink(
    ".item",
    createHistoryUrl(String(change.revision), parameters),
    isSelected,
    createElement(
      "div.row",
      createElement("strong", `#${change.revision}`),
      createElement("span.truncate", change.message || change.diff.map(({ node }) => node).join(", ")),
      createStateBadge(change),
    ),
    createElement(
      "div.row",
      createElement("span.muted.truncate", `${change.author} · ${formatTime(change.committedAt)}`),
      createGuardBadge(change),
    ),
  );
}

/** @param {OperatorAction} action */
function createActionItem({ action, author, time }) {
  return createElement(
    "div.action",
    createElement("div", action),
    createElement("div.muted", `${author} · ${formatTime(time)}`),
  );
}
