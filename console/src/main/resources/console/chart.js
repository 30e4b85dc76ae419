import { applyStyle, createElement, createLink, patchChildren } from "./dom.js";
import { formatDuration, formatNumber, formatRate, formatTime } from "./format.js";
import { createHistoryUrl } from "./routes.js";

/** A marker that is closer to the previous label than this shares that label. */
const MIN_LABEL_DISTANCE_PIXELS = 64;
const AXIS_STYLE = { stroke: "#5d6b7e", grid: { stroke: "#eaeef3", width: 1 }, ticks: { show: false } };
const formatSeconds = (/** @type {number} */ seconds) => formatDuration(seconds * 1000);

/** @type {Record<"rate" | "backlog" | "latency", ChartDefinition>} */
export const CHARTS = {
  rate: {
    title: "Rate",
    formatValue: formatRate,
    lines: [
      { metric: "inputRecordsPerSecond", label: "Input", color: "#8795a8" },
      { metric: "failuresPerSecond", label: "Failures", color: "#c9252d" },
      { metric: "outputRecordsPerSecond", label: "Output", color: "#0f766e" },
    ],
  },
  backlog: {
    title: "Backlog",
    formatValue: formatNumber,
    lines: [{ metric: "backlogRecords", label: "Records", color: "#a85a05" }],
  },
  latency: {
    title: "Latency",
    formatValue: formatSeconds,
    lines: [
      { metric: "backlogAgeSeconds", label: "Backlog age", color: "#a85a05" },
      { metric: "maxLatencySeconds", label: "Ingest to delivery, maximum", color: "#8795a8" },
      { metric: "meanLatencySeconds", label: "Mean", color: "#2371d9" },
    ],
  },
};

/** A time series with a link at each change. Dragging zooms the charts of one group, and a double click resets them. */
export class Chart {
  #plot;
  #lines;
  #markers = createElement("div.markers");
  /** @type {MetricSeries | undefined} */
  #series;
  /** @type {NodeChange[]} */
  #changes = [];
  #subject = "";
  /** The bounds of the time axis without a zoom. */
  #fullRange = { min: 0, max: 0 };

  /** @param {HTMLElement} parent @param {ChartDefinition} definition @param {number} heightPixels */
  constructor(parent, { title, formatValue, lines }, heightPixels) {
    this.#lines = lines;
    const container = parent.appendChild(createElement("div.chart", createElement("h3", title)));
    this.#plot = new uPlot(
      {
        width: container.clientWidth,
        height: heightPixels,
        padding: [20, 16, 0, 0],
        cursor: { sync: { key: parent.id }, y: false },
        scales: { y: { range: (_plot, _min, max) => [0, 1.1 * max || 1] } },
        axes: [
          { ...AXIS_STYLE, space: 70 },
          { ...AXIS_STYLE, size: 64, values: (_, ticks) => ticks.map(formatValue) },
        ],
        series: [
          { value: (_, time) => (time === null ? "–" : new Date(time * 1000).toLocaleTimeString()) },
          ...lines.map(({ label, color }) => ({
            label,
            stroke: color,
            width: 1.5,
            value: (/** @type {unknown} */ _, /** @type {number | null} */ value) =>
              value === null ? "–" : formatValue(value),
          })),
        ],
        hooks: { draw: [() => this.#drawMarkers()] },
      },
      [[], ...lines.map(() => [])],
      container,
    );
    this.#plot.over.append(this.#markers);
    new ResizeObserver(() =>
      requestAnimationFrame(() => {
        if (container.clientWidth > 0 && container.clientWidth !== this.#plot.width) {
          this.#plot.setSize({ width: container.clientWidth, height: heightPixels });
        }
      }),
    ).observe(container);
  }

  /** A zoom stays until `subject` changes. @param {string} subject @param {MetricSeries | undefined} series @param {NodeChange[]} changes */
  drawSeries(subject, series, changes) {
    this.#changes = changes;
    if (series !== this.#series) {
      const { min, max } = this.#plot.scales.x;
      const isZoomed =
        subject === this.#subject &&
        this.#series &&
        (min !== this.#fullRange.min || max !== this.#fullRange.max);
      // A value is the mean of its step, so it is drawn at the middle.
      const times = series?.times.map((time) => time + series.stepSeconds / 2) ?? [];
      this.#series = series;
      this.#subject = subject;
      this.#fullRange = { min: times[0], max: times[times.length - 1] };
      this.#plot.setData([times, ...this.#lines.map(({ metric }) => series?.[metric] ?? [])], !isZoomed);
      if (isZoomed) {
        this.#plot.redraw();
      }
    } else {
      this.#drawMarkers();
    }
  }

  #drawMarkers() {
    const { min = 0, max = 0 } = this.#plot.scales.x;
    const changes = this.#changes
      .filter(({ time }) => this.#series && time >= min && time <= max)
      .toReversed()
      .map((change) => ({ ...change, offset: Math.round(this.#plot.valToPos(change.time, "x")), label: "" }));
    let labelled = changes[0];
    for (const change of changes) {
      labelled = change.offset - labelled.offset < MIN_LABEL_DISTANCE_PIXELS ? labelled : change;
      labelled.label = `#${labelled.revision}${change === labelled ? "" : `–${change.revision}`}`;
    }
    patchChildren(
      this.#markers,
      changes.map(({ revision, message, author, committedAt, offset, label }) => {
        const url = createHistoryUrl(String(revision), {});
        const marker = createLink(".marker", url, false, label !== "" && label);
        marker.title = `#${revision} ${message}\n${author}, ${formatTime(committedAt)}`;
        return applyStyle(marker, { left: `${offset}px` });
      }),
    );
  }
}
