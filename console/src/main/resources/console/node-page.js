import { fetchJson } from "./api.js";
import { Chart, CHARTS } from "./chart.js";
import { DeadLettersView } from "./dead-letters-view.js";
import {
  addCommandListener,
  createElement,
  createLink,
  createTable,
  getControl,
  getElement,
  patchChildren,
} from "./dom.js";
import { formatPercent, formatRate, formatTime } from "./format.js";
import { compareOutputRates, DAY_SECONDS, loadNodeHistory } from "./node-history.js";
import { createLiveRecords } from "./records-view.js";
import { createDetailsUrl, createHistoryUrl, createNodeUrl, getPipeline, readRoute } from "./routes.js";
import { SectionLoader } from "./section-loader.js";

const TAB_TITLES = { charts: "Charts", records: "Live records", "dead-letters": "Dead letters" };
/** @type {Record<string, number>} */
const RANGE_SECONDS = { "15m": 900, "1h": 3600, "6h": 21_600, "24h": DAY_SECONDS };
const CHART_HEIGHT_PIXELS = 170;
const RECORD_COUNT = 30;
const MAX_SEARCHED_CHANGE_COUNT = 100;
/** An output rate that is lower by this share after a change is highlighted. */
const MIN_HIGHLIGHTED_DROP = 0.2;

/**
 * Returns a link to each tab of a node's page that the token may read.
 * @param {import("./cluster-state.js").ClusterState} state @param {string} nodeId @param {string} [currentTab]
 */
export function createTabLinks(state, nodeId, currentTab) {
  return Object.entries(TAB_TITLES)
    .filter(([tab]) => tab === "charts" || state.mayReadRecords(getPipeline(nodeId)))
    .map(([tab, title]) => createLink(".button", createDetailsUrl(nodeId, tab), tab === currentTab, title));
}

/** One node's charts, live records and dead letters. */
export class NodePage {
  #state;
  #sections = new SectionLoader(() => this.render());
  #deadLetters;
  /** @type {Chart[] | undefined} */
  #charts;
  /** The poll at which the shown records were requested. @type {unknown} */
  #recordsVersion;
  #shownNodeId = "";

  /** @param {import("./cluster-state.js").ClusterState} state */
  constructor(state) {
    this.#state = state;
    this.#deadLetters = new DeadLettersView(state, this.#sections, () => this.render());
    getElement("record-filter").addEventListener("change", () => this.render());
    addCommandListener("node-content", (command) => {
      const id = readRoute().subject;
      return this.#deadLetters.runCommand(command, state.getSamples(id).at(-1)?.status ?? { id });
    });
  }

  render() {
    const { page, subject: nodeId, parameters } = readRoute();
    if (page !== "node") {
      return;
    }
    if (nodeId !== this.#shownNodeId) {
      this.#shownNodeId = nodeId;
      getControl("record-key").value = "";
    }
    const sample = this.#state.getSamples(nodeId).at(-1);
    const tab = Object.hasOwn(TAB_TITLES, parameters.tab) ? parameters.tab : "charts";
    patchChildren(getElement("node-header"), [
      createElement("h2", nodeId),
      ...createTabLinks(this.#state, nodeId, tab),
      createLink(".button", createNodeUrl(nodeId), false, "Show in graph"),
    ]);
    getElement("node-charts").hidden = !sample || tab !== "charts";
    getElement("record-filter").hidden = !sample || tab !== "records";
    this.#recordsVersion = getControl("freeze-records").checked ? this.#recordsVersion : sample;
    const content = getElement("node-content");
    if (!sample) {
      patchChildren(content, [
        createElement("p.muted", this.#state.isLoaded() ? "The graph has no such node." : "Loading…"),
        ...(this.#state.isLoaded() && tab === "dead-letters"
          ? this.#createFormerLetters(nodeId, parameters)
          : []),
      ]);
    } else if (tab === "charts") {
      patchChildren(
        content,
        this.#drawCharts(nodeId, Object.hasOwn(RANGE_SECONDS, parameters.range) ? parameters.range : "1h"),
      );
    } else if (tab === "records") {
      const key = getControl("record-key").value;
      patchChildren(
        content,
        createLiveRecords(this.#sections, nodeId, this.#recordsVersion, RECORD_COUNT, key),
      );
    } else {
      patchChildren(content, [
        ...this.#createFormerNameLinks(nodeId),
        ...this.#deadLetters.createContent(sample.status, parameters),
      ]);
    }
  }

  /** Dead letters outlive their node and its name. @param {string} id @param {Record<string, string>} parameters */
  #createFormerLetters(id, parameters) {
    const { value } = this.#sections.loadSection("letter count", id, this.#state.status, () =>
      fetchJson(`/v1/dead-letters?node=${id}`),
    );
    return value ? this.#deadLetters.createContent({ id, deadLetterCount: value.count }, parameters) : [];
  }

  /** @param {string} nodeId */
  #createFormerNameLinks(nodeId) {
    const { value } = this.#sections.loadSection("former names", nodeId, this.#state.status.revision, () =>
      fetchJson(`/v1/changes?node=${nodeId}&limit=${MAX_SEARCHED_CHANGE_COUNT}`),
    );
    /** @type {Change[]} */
    const changes = value?.changes ?? [];
    const formerIds = changes.flatMap(
      ({ diff }) => diff.find(({ node }) => node === nodeId)?.renamedFrom ?? [],
    );
    return [...new Set(formerIds)].map((id) =>
      createElement(
        "p.muted",
        "Earlier dead letters are under its former name, ",
        createLink("", createDetailsUrl(id, "dead-letters"), false, id),
        ".",
      ),
    );
  }

  /** Returns the table of the changes that the charts mark. @param {string} nodeId @param {string} range */
  #drawCharts(nodeId, range) {
    const { series, changes, error } = loadNodeHistory(
      this.#sections,
      nodeId,
      RANGE_SECONDS[range],
      this.#state.status.revision,
    );
    patchChildren(getElement("chart-ranges"), [
      ...Object.keys(RANGE_SECONDS).map((name) =>
        createLink(".button", createDetailsUrl(nodeId, "charts", { range: name }), name === range, name),
      ),
      createElement(
        error ? "span.text-error" : "span.muted",
        error ?? "Drag to zoom, and double-click to reset. A marker links to its change.",
      ),
    ]);
    this.#charts ??= Object.values(CHARTS).map(
      (chart) => new Chart(getElement("node-charts"), chart, CHART_HEIGHT_PIXELS),
    );
    this.#charts.forEach((chart) => chart.drawSeries(`${nodeId} ${range}`, series, changes));
    if (!series) {
      return [];
    }
    const rows = changes
      .filter(({ time }) => time >= series.times[0])
      .map(({ revision, message, author, committedAt }, index) => {
        const rates = compareOutputRates(series, changes, index);
        const drop = 1 - Number(rates[1]) / Number(rates[0]);
        return [
          createElement(
            "div",
            createLink("", createHistoryUrl(String(revision), {}), false, `#${revision} ${message}`),
            createElement("div.muted", `${author} · ${formatTime(committedAt)}`),
          ),
          createElement(
            "div",
            createElement(
              "div",
              rates.map((rate) => (rate === undefined ? "–" : formatRate(rate))).join(" → "),
            ),
            drop >= MIN_HIGHLIGHTED_DROP && createElement("span.badge.error", `${formatPercent(drop)} lower`),
          ),
        ];
      });
    return [
      createElement("h3", "Changes of this node and upstream"),
      rows.length === 0
        ? createElement("p.muted", "There are none in this range.")
        : createTable(["Change", "Output before → after"], rows),
    ];
  }
}
